// Making, backing up and restoring the key. A backup is what `kestrel key export` prints and `kestrel key import` reads.

import { signal, useSignal } from "@preact/signals";
import { Signer } from "../client";
import { CopyButton, Dialog, download, Form, Mistake, useAction } from "../ui/controls";
import { Icon } from "../ui/icons";
import { savedKey } from "../ui/session";

const largestBackup = 1024;

export const backedUp = signal(savedKey.get()?.backedUp ?? false);

function adopt(signer: Signer, backedUp: boolean): void {
  savedKey.set({ secret: signer.secret(), backedUp });
  location.reload();
}

export function Welcome() {
  const restoring = useSignal(false);
  const { fault, run } = useAction();
  return (
    <div class="narrow welcome stack">
      <h1>Your fare money, and nobody else’s</h1>
      <ul>
        <li>
          <span class="disc good">
            <Icon name="send" />
          </span>
          <p>
            <b>Pay in a moment.</b> Scan a vendor’s code, or open their link.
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
      {fault}
      <button
        class="primary large"
        onClick={() => run(() => (savedKey.get() ? location.reload() : adopt(new Signer(), false)))}
      >
        Create my wallet
      </button>
      <button class="large" onClick={() => (restoring.value = true)}>
        Restore from a backup
      </button>
      {restoring.value && (
        <Dialog title="Restore from a backup" close={() => (restoring.value = false)}>
          <Restore />
        </Dialog>
      )}
    </div>
  );
}

export function Backup({ signer }: { signer: Signer }) {
  const shown = useSignal(false);
  function markBackedUp() {
    savedKey.update((saved) => saved && { ...saved, backedUp: true });
    backedUp.value = true;
  }
  function save() {
    download(`kestrel-key-${signer.key.slice(0, 8)}.txt`, "text/plain", `${signer.secret()}\n`);
    markBackedUp();
  }
  return (
    <>
      <p>If this browser’s data is cleared or the device is lost, only a backup brings your money back.</p>
      <p class="notice warn">Whoever has your key can spend your money. Nobody from Kestrel will ever ask for it.</p>
      <button class="primary large" onClick={save}>
        Save it as a file
      </button>
      <button aria-expanded={shown.value} onClick={() => (shown.value = !shown.value)}>
        {shown.value ? "Hide it" : "Show it, to write down"}
      </button>
      {shown.value && (
        <>
          <code class="secret selectable">{signer.secret().match(/.{4}/g)!.join(" ")}</code>
          <form method="dialog" class="row even">
            <CopyButton text={signer.secret()} label="Copy" />
            <button onClick={markBackedUp}>I have kept it</button>
          </form>
        </>
      )}
    </>
  );
}

export function Restore() {
  const replacing = savedKey.get() !== null;
  async function restore(fields: FormData) {
    const file = fields.get("file") as File;
    const text = file.size > 0 ? await file.slice(0, largestBackup).text() : `${fields.get("secret")}`;
    let signer: Signer;
    try {
      signer = new Signer(text);
    } catch {
      throw new Mistake("That is not a key. A key is 64 characters: digits, and the letters a to f.");
    }
    if (savedKey.get() && !fields.has("replace")) throw new Mistake("First back up the key that you have now.");
    adopt(signer, true);
  }
  return (
    <Form verb="Restore" act={restore}>
      <label class="stack tight">
        Choose your backup file
        <input type="file" name="file" />
      </label>
      <label class="stack tight">
        Or type the key
        <textarea name="secret" rows={3} autocomplete="off" autocapitalize="none" spellcheck={false} />
      </label>
      {replacing && (
        <label class="notice warn consent">
          <input type="checkbox" name="replace" />
          This replaces the key that is in this browser now. I have a backup of that one.
        </label>
      )}
    </Form>
  );
}
