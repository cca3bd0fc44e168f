// Making a wallet, and looking after its key.

import {
  type Activity,
  addressOf,
  type Network,
  newWords,
  parseWords,
  Saved,
  Seed,
  type Signer,
} from "@kestrel-transit/client";
import { toHex } from "@kestrel-transit/client/bytes";
import { addressesThrough, splitWords } from "@kestrel-transit/client/seed";
import { forgiving } from "@kestrel-transit/client/store";
import { sha256 } from "@noble/hashes/sha2.js";
import { useSignal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { InstallFirst, mustInstallFirst } from "../offline/install";
import { readFields } from "../ui/backup";
import { Dialog, download, Form, Mistake, useAction, useFocus } from "../ui/controls";
import { Icon } from "../ui/icons";
import type { LiveAccount } from "../ui/live";
import { canUsePasskeys } from "../ui/passkey";
import { ownTopUps, phoneBookOf } from "../ui/phonebook";
import { BackupFields, LockChoice, Restore, SaveBackupFile } from "../ui/restore";
import { flushAndReload, storage } from "../ui/storage";
import * as vault from "../ui/vault";

/** The hashes of the words that earlier loads of this page have shown, with no wallet made. The words are never stored. */
const shownBefore = new Saved<string[]>(forgiving(storage), "kestrel.shownWords", []);
const maxShownBefore = 8;

function fingerprint(words: string): string {
  return toHex(sha256(new TextEncoder().encode(`kestrel shown words ${words}`)));
}

export function Welcome({ network }: { network: Network }) {
  const dialog = useSignal<"create" | "resume" | "restore" | undefined>(undefined);
  // They outlast the dialog, so that closing it by mistake does not void what she has written down.
  const words = useMemo(newWords, []);
  const earlier = useMemo(() => shownBefore.get(), []);
  const close = () => (dialog.value = undefined);
  function create() {
    shownBefore.update((all) => [...new Set([fingerprint(words), ...all])].slice(0, maxShownBefore));
    dialog.value = "create";
  }
  return (
    <div class="narrow welcome stack">
      <h1>Your fare money, and nobody else’s</h1>
      <ul>
        <li>
          <span class="disc good">
            <Icon name="ride" />
          </span>
          <p>
            <b>Ride with no signal.</b> Show your code at a gate, or scan a vendor’s to pay.
          </p>
        </li>
        <li>
          <span class="disc good">
            <Icon name="key" />
          </span>
          <p>
            <b>No sign-up.</b> Your key is made on this device, and is never sent anywhere.
          </p>
        </li>
        <li>
          <span class="disc good">
            <Icon name="exit" />
          </span>
          <p>
            <b>Leave when you like.</b> One button gets your money out, even if the operator is gone.
          </p>
        </li>
      </ul>
      {mustInstallFirst && <InstallFirst />}
      {earlier.length > 0 && (
        <div class="notice info stack tight">
          You were shown twelve words, and did not finish. Creating a wallet now gives you new ones.
          <button onClick={() => (dialog.value = "resume")}>Go on with the words I have</button>
        </div>
      )}
      <button class={mustInstallFirst ? "large" : "primary large"} onClick={create}>
        Create my wallet
      </button>
      <button class="large" onClick={() => (dialog.value = "restore")}>
        Restore from a backup
      </button>
      {dialog.value === "create" && (
        <Dialog title="First, your backup" close={close}>
          <Create words={words} />
        </Dialog>
      )}
      {dialog.value === "resume" && (
        <Dialog title="Check your backup" close={close}>
          <Resume earlier={earlier} />
        </Dialog>
      )}
      {dialog.value === "restore" && (
        <Dialog title="Restore from a backup" close={close}>
          <Restore network={network} />
        </Dialog>
      )}
    </div>
  );
}

/** There is no key, and so no address and no top-up, until she has given back the whole of her backup. */
function Create({ words }: { words: string }) {
  const checking = useSignal(false);
  async function check(fields: FormData) {
    const { text, typed } = await readFields(fields);
    if (!typed && text !== words) throw new Mistake("That file is the backup of another wallet.");
    const given = splitWords(text);
    const wrong = words.split(" ").findIndex((word, i) => word !== given[i]);
    if (wrong >= 0) {
      const fault = wrong < given.length ? "wrong" : "missing";
      throw new Mistake(`Word ${wrong + 1} is ${fault}. Look at the words again, and correct your copy.`);
    }
    await makeWallet(parseWords(text), fields);
  }
  if (!checking.value) return <ShowWords words={words} done={() => (checking.value = true)} />;
  return (
    <>
      <Form verb="Open my wallet" act={check}>
        <p>Show that your backup works. This phone then forgets the words, and cannot show them again.</p>
        <BackupFields />
        <LockChoice />
      </Form>
      <button onClick={() => (checking.value = false)}>See the words again</button>
    </>
  );
}

function Resume({ earlier }: { earlier: string[] }) {
  async function check(fields: FormData) {
    const words = parseWords((await readFields(fields)).text);
    if (!earlier.includes(fingerprint(words))) {
      throw new Mistake("Those are not the words that you were shown. Check each of them, or create a new wallet.");
    }
    await makeWallet(words, fields);
  }
  return (
    <Form verb="Open my wallet" act={check}>
      <BackupFields />
      <LockChoice />
    </Form>
  );
}

async function makeWallet(words: string, fields: FormData): Promise<void> {
  const seed = await Seed.fromWords(words);
  const [signer, addresses] = await Promise.all([seed.phone(0), addressesThrough(seed, 0)]);
  if (vault.hasWallet()) throw new Mistake("Another tab has just made a wallet. Reload this page.");
  await vault.adopt(signer, 0, fields.has("lock"));
  phoneBookOf(signer.key).set({ addresses, used: [], kept: [] });
  shownBefore.set([]);
  await flushAndReload();
}

function ShowWords({ words, done }: { words: string; done: () => void }) {
  return (
    <>
      <p tabIndex={-1} autofocus ref={useFocus<HTMLParagraphElement>()}>
        If this phone is lost or its browser is cleared, only these words bring your money back. Write them down, in
        order.
      </p>
      <ol class="words" aria-label="Your words" translate={false}>
        {words.split(" ").map((word) => (
          <li>{word}</li>
        ))}
      </ol>
      <p class="notice warn">
        Whoever has them can spend your money. Keep them away from this phone, and give them to nobody.
      </p>
      <SaveBackupFile words={words} label="Save a backup file" />
      <button class="primary large" onClick={done}>
        I have my backup
      </button>
    </>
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
  function saveKey() {
    download(`kestrel-key-${addressOf(signer.key).slice(0, 12)}.txt`, "text/plain", `${signer.secret()}\n`);
  }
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
          <button onClick={saveKey}>Save a copy</button>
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
      {vault.isLockLate() && (
        <div class="notice warn stack tight">
          The browser’s files may keep your key from before the lock. Move your money to one that they never had.
          <button onClick={lock}>Finish locking</button>
        </div>
      )}
      {fault}
    </>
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
