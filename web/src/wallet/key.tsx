// Looking after a wallet's key, and its backup.

import { type Activity, addressOf, type Key, type Network, Saved, type Signer } from "@kestrel-transit/client";
import { forgiving } from "@kestrel-transit/client/store";
import { useSignal } from "@preact/signals";
import { Dialog, download, useAction } from "../ui/controls";
import type { LiveAccount } from "../ui/live";
import { canUsePasskeys } from "../ui/passkey";
import { ownTopUps } from "../ui/phonebook";
import { Restore } from "../ui/restore";
import { storage } from "../ui/storage";
import * as vault from "../ui/vault";

export type Backup = "file" | "passkey";

/** A backup that took one press, until she has said that it is safe. */
export function backupToMind(key: Key): Saved<Backup | null> {
  return new Saved<Backup | null>(forgiving(storage), `kestrel.backupToMind.${key}`, null);
}

function saveKey(signer: Signer): void {
  download(`kestrel-key-${addressOf(signer.key).slice(0, 12)}.txt`, "text/plain", `${signer.secret()}\n`);
}

/** No page can tell that a file was saved, or has left the phone. The words are gone, but this phone's key is all its money. */
export function MindBackup({ network, signer }: { network: Network; signer: Signer }) {
  const backup = useSignal(backupToMind(signer.key).get());
  const isHelping = useSignal(false);
  if (!backup.value) return null;
  const isFile = backup.value === "file";
  return (
    <div class="notice info stack tight" role="status">
      {isFile
        ? "Your backup is in your downloads. Move it somewhere safe, off this phone."
        : "Your passkey works only at this site. A backup file works even if this site closes."}
      <div class="row even">
        <button onClick={() => backupToMind(signer.key).set((backup.value = null))}>
          {isFile ? "I have moved it" : "OK"}
        </button>
        <button onClick={() => (isHelping.value = true)}>{isFile ? "I cannot find it" : "Save a file too"}</button>
      </div>
      {isHelping.value && (
        <Dialog title="Your backup" close={() => (isHelping.value = false)}>
          {isFile ? (
            <>
              <p>
                It is called kestrel-backup.html. If it was not saved, save a copy of this wallet now. “Restore from a
                backup” takes that too.
              </p>
              <button class="primary large" onClick={() => saveKey(signer)}>
                Save a copy
              </button>
            </>
          ) : (
            <Restore network={network} ownOnly />
          )}
        </Dialog>
      )}
    </div>
  );
}

const keyDialogs = {
  phones: "Your other phones",
  restore: "Restore from a backup",
  lock: "Lock with a passkey",
  part: "Take another key",
};

export function KeyCard({ network, signer }: { network: Network; signer: Signer }) {
  const dialog = useSignal<keyof typeof keyDialogs | undefined>(undefined);
  const close = () => (dialog.value = undefined);
  const hasSeed = vault.savedPhone() !== undefined;
  return (
    <section class="card stack">
      <div class="stack tight">
        <h2>Your key</h2>
        <p class="small muted">
          {hasSeed
            ? "This phone holds only its own key. Your backup opens all your phones."
            : "This key has no words. Only a copy of it brings your money back."}
        </p>
      </div>
      <div class="row">
        {hasSeed ? (
          <button onClick={() => (dialog.value = "phones")}>Other phones</button>
        ) : (
          <button onClick={() => saveKey(signer)}>Save a copy</button>
        )}
        <button onClick={() => (dialog.value = "restore")}>Restore</button>
      </div>
      {hasSeed && <button onClick={() => (dialog.value = "part")}>Another phone has this key</button>}
      {hasSeed && canUsePasskeys() && <Lock lock={() => (dialog.value = "lock")} />}
      {dialog.value && (
        <Dialog title={keyDialogs[dialog.value]} close={close}>
          <Restore
            network={network}
            ownOnly={dialog.value !== "restore"}
            renew={dialog.value === "lock" || dialog.value === "part" ? dialog.value : undefined}
          />
        </Dialog>
      )}
    </section>
  );
}

/** A browser's files keep what has been overwritten, so only a new key can be locked. */
function Lock({ lock }: { lock: () => void }) {
  const { busy, fault, run } = useAction();
  const locked = vault.hasLock();
  return (
    <>
      <button aria-disabled={busy || undefined} onClick={() => run(locked ? vault.removeLock : lock)}>
        {locked ? "Remove the lock" : "Lock with a passkey"}
      </button>
      <p class="small muted" role="status">
        {locked
          ? "The wallet asks for your passkey each time it opens. Your backup works without it."
          : "Anyone who can open this browser can spend from it. A lock moves your money to a new key, which only your passkey opens."}
      </p>
      {fault}
    </>
  );
}

/** A release could lock a key that it had stored in the clear. */
export function LateLock({ network }: { network: Network }) {
  const isAsking = useSignal(false);
  if (!vault.isLockLate() || vault.savedPhone() === undefined || !canUsePasskeys()) return null;
  return (
    <div class="notice warn stack tight">
      The browser’s files may keep your key from before the lock. Move your money to one that they never had.
      <button onClick={() => (isAsking.value = true)}>Finish locking</button>
      {isAsking.value && (
        <Dialog title={keyDialogs.lock} close={() => (isAsking.value = false)}>
          <Restore network={network} ownOnly renew="lock" />
        </Dialog>
      )}
    </div>
  );
}

/** A restored phone draws its key from twenty, so another may have drawn the same. A top-up that it did not make shows that. */
export function SharedKey({ account }: { account: LiveAccount }) {
  const isAsking = useSignal(false);
  const isDismissed = useSignal(false);
  const saved = ownTopUps(account.key);
  const own = saved.get();
  const isAnothers = ({ kind, from, order }: Activity) =>
    kind === "deposit" && from === account.key && order !== undefined && own?.includes(order) === false;
  function dismiss() {
    saved.set(null);
    isDismissed.value = true;
  }
  if (isDismissed.value || !account.activity.value?.some(isAnothers)) return null;
  return (
    <div class="notice warn stack tight" role="status">
      Another device has topped up with this phone’s key, and can spend its money.
      <div class="row">
        <button onClick={() => (isAsking.value = true)}>Take another key</button>
        <button onClick={dismiss}>Keep sharing it</button>
      </div>
      {isAsking.value && (
        <Dialog title={keyDialogs.part} close={() => (isAsking.value = false)}>
          <Restore network={account.network} ownOnly renew="part" />
        </Dialog>
      )}
    </div>
  );
}
