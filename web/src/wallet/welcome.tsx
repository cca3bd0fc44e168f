// Making a wallet. There is no key, and so no address and no top-up, until she has a backup.

import { type Network, newWords, parseWords, Saved, Seed, type Signer } from "@kestrel-transit/client";
import { toHex } from "@kestrel-transit/client/bytes";
import { addressesThrough, splitWords } from "@kestrel-transit/client/seed";
import { forgiving, storageFailed } from "@kestrel-transit/client/store";
import { sha256 } from "@noble/hashes/sha2.js";
import { useSignal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { InstallFirst, mustInstallFirst } from "../offline/install";
import { readFields, saveBackupFile } from "../ui/backup";
import { Dialog, Form, Mistake, useAction, useFocus } from "../ui/controls";
import { Icon, type IconName } from "../ui/icons";
import { canUsePasskeys, createBackupPasskey } from "../ui/passkey";
import { phoneBookOf } from "../ui/phonebook";
import { BackupFields, LockChoice, Restore, SaveBackupFile } from "../ui/restore";
import { flushAndReload, storage } from "../ui/storage";
import * as vault from "../ui/vault";
import { type Backup, backupToMind } from "./key";

/** The hashes of the words that earlier loads of this page have shown, with no wallet made. The words are never stored. */
const shownBefore = new Saved<string[]>(forgiving(storage), "kestrel.shownWords", []);
const maxShownBefore = 8;

const reasons: [IconName, string, string][] = [
  ["ride", "Ride with no signal.", "Hold your phone to the gate, or scan a shop’s code to pay."],
  ["key", "No sign-up.", "We ask for no name, email or password."],
  ["exit", "Leave when you like.", "One button gets your money out."],
];

function fingerprint(words: string): string {
  return toHex(sha256(new TextEncoder().encode(`kestrel shown words ${words}`)));
}

export function Welcome({ network, made }: { network: Network; made: (signer: Signer) => void }) {
  const dialog = useSignal<"choose" | "words" | "resume" | "restore" | undefined>(undefined);
  // They outlast the dialog, so that closing it by mistake does not void what she has written down.
  const words = useMemo(newWords, []);
  const earlier = useMemo(() => shownBefore.get(), []);
  const close = () => (dialog.value = undefined);
  function showWords() {
    shownBefore.update((all) => [...new Set([fingerprint(words), ...all])].slice(0, maxShownBefore));
    dialog.value = "words";
  }
  return (
    <div class="narrow welcome stack">
      <h1>Your fare money, and nobody else’s</h1>
      <ul>
        {reasons.map(([icon, title, text]) => (
          <li>
            <span class="disc good">
              <Icon name={icon} />
            </span>
            <p>
              <b>{title}</b> {text}
            </p>
          </li>
        ))}
      </ul>
      {mustInstallFirst && <InstallFirst />}
      {earlier.length > 0 && (
        <div class="notice info stack tight">
          You were shown twelve words, and did not finish. Creating a wallet now gives you new ones.
          <button onClick={() => (dialog.value = "resume")}>Go on with the words I have</button>
        </div>
      )}
      <button class={mustInstallFirst ? "large" : "primary large"} onClick={() => (dialog.value = "choose")}>
        Create my wallet
      </button>
      <button class="large" onClick={() => (dialog.value = "restore")}>
        Restore from a backup
      </button>
      {(dialog.value === "choose" || dialog.value === "words") && (
        <Dialog title="First, your backup" close={close}>
          {dialog.value === "choose" ? <ChooseBackup {...{ words, made, showWords }} /> : <Create words={words} />}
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

/** The page is not loaded again afterwards, since the browser may still be asking where to save the file. */
function ChooseBackup(props: { words: string; made: (signer: Signer) => void; showWords: () => void }) {
  const { busy, fault, run } = useAction();
  async function finish(backup: Backup, words: string, fields: FormData) {
    const signer = await makeWallet(words, fields);
    backupToMind(signer.key).set(backup);
    await storage.flush().catch((error) => Promise.reject(storageFailed(error)));
    props.made(signer);
  }
  async function withFile(fields: FormData) {
    await saveBackupFile(props.words);
    await finish("file", props.words, fields);
  }
  function withPasskey({ currentTarget }: { currentTarget: HTMLButtonElement }) {
    const fields = new FormData(currentTarget.form!);
    void run(async () => finish("passkey", await createBackupPasskey(), fields));
  }
  const others = (
    <div class="stack alternatives">
      {canUsePasskeys() && (
        <button type="button" aria-disabled={busy || undefined} onClick={withPasskey}>
          Use a passkey
        </button>
      )}
      <button type="button" onClick={props.showWords}>
        Write a backup on paper
      </button>
    </div>
  );
  return (
    <Form verb="Save a backup file" act={withFile} instead={others}>
      <p tabIndex={-1} autofocus>
        If you lose this phone, only your backup brings your money back. Whoever has it can spend your money, so give it
        to nobody.
      </p>
      <LockChoice />
      {fault}
    </Form>
  );
}

/** Words are easily miscopied, so she must give them all back. */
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
    await flushAndReload();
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
    await flushAndReload();
  }
  return (
    <Form verb="Open my wallet" act={check}>
      <BackupFields />
      <LockChoice />
    </Form>
  );
}

async function makeWallet(words: string, fields: FormData): Promise<Signer> {
  const seed = await Seed.fromWords(words);
  const [signer, addresses] = await Promise.all([seed.phone(0), addressesThrough(seed, 0)]);
  if (vault.hasWallet()) throw new Mistake("Another tab has just made a wallet. Reload this page.");
  await vault.adopt(signer, 0, fields.has("lock"));
  phoneBookOf(signer.key).set({ addresses, used: [], kept: [] });
  shownBefore.set([]);
  return signer;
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
