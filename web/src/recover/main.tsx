// The exit page that needs no other file and nothing of the operator's. A backup file is this page with a rider's
// words in it. Base nodes serve it without, and then it asks for them. It stores neither the words nor a key.

import {
  findPhones,
  KestrelError,
  type Network,
  parseWords,
  type Phone,
  Saved,
  Seed,
  type Signer,
  sleep,
} from "@kestrel-transit/client";
import { fetchParams, parseNodeUrl } from "@kestrel-transit/client/basenodes";
import { toHex } from "@kestrel-transit/client/bytes";
import { signal } from "@preact/signals";
import { render } from "preact";
import { useRef } from "preact/hooks";
import { LiveExit } from "../exit/live";
import { ExitPanel } from "../exit/panel";
import { readFields } from "../ui/backup";
import { type Backup, backupElementId, parseBackup } from "../ui/backupfile";
import { BaseAccount, LiveBase } from "../ui/base";
import { BaseNodes, noBaseNode } from "../ui/basenodes";
import { type Connection, networkOf, paramsOf, siteConnection } from "../ui/connection";
import { Form, Mistake, textOf } from "../ui/controls";
import { shortAddress } from "../ui/format";
import { awaitGlance, guardButtons } from "../ui/guard";
import icon from "../ui/icon.svg";
import { exitStorage, storage } from "../ui/storage";
import { isBrowserTooOld, TooOld } from "../ui/tooold";
import { explain } from "../ui/words";
import "../ui/style.css";
import "../ui/account.css";

const searchPauseMs = 2000;

const recovered = storage.open();
const isFile = location.protocol === "file:";
const embedded = parseBackup(document.getElementById(backupElementId)?.textContent ?? "");

interface Session {
  words: string;
  network: Network;
  connection: Connection;
}

interface Accounts {
  exit: LiveExit;
  phones: { phone: Phone; base: LiveBase }[];
}

const session = signal<Session | undefined>(undefined);
const accounts = signal<Accounts | undefined>(undefined);
/** Why no account has been found so far. */
const searchTrouble = signal("");

function chosenBaseNodes(connection: Connection): Saved<string[]> {
  return new Saved(storage, `kestrel.recover.${paramsOf(connection).chain}`, connection.baseNodes);
}

async function open(words: string, offered: Connection): Promise<void> {
  const seed = await Seed.fromWords(words);
  await recovered;
  const connection = { params: offered.params, baseNodes: chosenBaseNodes(offered).get() };
  const network = networkOf(connection);
  session.value = { words, network, connection };
  void search(network, seed);
}

/** Looks until it finds something, since the rider may have to name another base node first. */
async function search(network: Network, seed: Seed): Promise<void> {
  while (session.value?.network === network) {
    try {
      const phones = await findPhones(network, seed);
      if (phones.length > 0 && session.value?.network === network) return show(network, seed, phones);
      searchTrouble.value = embedded
        ? "No phone of this backup has held money yet."
        : "These words have never held money on this chain. Check each word, and the base node.";
    } catch (error) {
      searchTrouble.value = `${explain(error)} If you know another base node’s address, give it below.`;
    }
    await sleep(searchPauseMs);
  }
}

function show(network: Network, seed: Seed, found: Phone[]): void {
  let phones: Accounts["phones"] = [];
  /** Lists any of some phones that are new, and returns the keys of all. */
  function add(found: Phone[]): Signer[] {
    const added = found.filter(({ number }) => !phones.some(({ phone }) => phone.number === number));
    phones = [...phones, ...added.map((phone) => ({ phone, base: new LiveBase(network, phone.signer, exitStorage) }))];
    return phones.map(({ phone }) => phone.signer);
  }
  async function findAgain(): Promise<Signer[]> {
    const signers = add(await findPhones(network, seed));
    accounts.value = { exit, phones };
    return signers;
  }
  const exit: LiveExit = new LiveExit(network, add(found), findAgain);
  exit.dismiss(); // one that ended at an earlier visit says nothing of today's money
  awaitGlance();
  accounts.value = { exit, phones };
}

function Page() {
  return (
    <>
      <header class="masthead">
        <span class="brand row">
          <img src={icon} alt="" width={28} height={28} />
          Kestrel
        </span>
      </header>
      <main>{isBrowserTooOld ? <TooOld /> : session.value ? <Opened {...session.value} /> : <AskForBackup />}</main>
    </>
  );
}

function Opened({ words, network, connection }: Session) {
  const save = ({ baseNodes }: Connection) => chosenBaseNodes(connection).set(baseNodes);
  return (
    <div class="narrow stack">
      {embedded && <p class="notice warn">This file is your backup. Whoever has it can spend your money.</p>}
      {accounts.value ? <Found {...accounts.value} /> : <Searching />}
      {embedded && (
        <details class="card">
          <summary>Show my words, to restore the wallet on a new phone</summary>
          <code class="secret selectable">{words}</code>
        </details>
      )}
      <BaseNodes network={network} connection={connection} save={save} />
    </div>
  );
}

function Searching() {
  function startAgain() {
    session.value = undefined;
    searchTrouble.value = "";
  }
  return (
    <>
      <h1>Get my money out</h1>
      <p class={searchTrouble.value ? "notice warn" : "muted"} role="status">
        {searchTrouble.value || "Looking for your phones on the base chain…"}
      </p>
      {!embedded && <button onClick={startAgain}>Start again</button>}
    </>
  );
}

function Found({ exit, phones }: Accounts) {
  return (
    <>
      <ExitPanel exit={exit} />
      <p class="small muted">
        This backup has {phones.length === 1 ? "one phone" : `${phones.length} phones`}. Each one’s money goes to its
        own base account, from which you can send it on.
      </p>
      {phones.map(({ phone, base }, i) => (
        <BaseAccount base={base} title={`Phone ${i + 1}`} note={`Base account ${shortAddress(phone.signer.key)}`} />
      ))}
    </>
  );
}

function AskForBackup() {
  // Using one empties the other, so what she sees is what is read.
  const [words, file] = [useRef<HTMLTextAreaElement>(null), useRef<HTMLInputElement>(null)];
  async function read(fields: FormData) {
    const backup = await readForm(fields);
    const address = textOf(fields, "address").trim();
    const connection = await findConnection(backup, address);
    if (backup.params && backup.params !== connection.params) {
      throw new Mistake("That base node serves another chain than your backup is for.");
    }
    await open(backup.words, connection);
  }
  return (
    <div class="narrow stack">
      <h1>Get my money out</h1>
      <p class="muted">
        This works even if the operator is gone. Your backup stays on this device, but give it only to a page whose
        address you trust. A backup file also opens by itself, as a page like this one.
      </p>
      <Form verb="Find my money" act={read}>
        {!embedded && (
          <>
            <label class="stack tight">
              Choose your backup file
              <input type="file" name="file" ref={file} onChange={() => (words.current!.value = "")} />
            </label>
            <label class="stack tight">
              Or type your words
              <textarea
                name="words"
                rows={3}
                autocomplete="off"
                autocapitalize="none"
                spellcheck={false}
                ref={words}
                onInput={() => (file.current!.value = "")}
              />
            </label>
          </>
        )}
        {isFile && (
          <label class="stack tight">
            A base node’s address
            <input name="address" autocomplete="off" autocapitalize="none" spellcheck={false} />
          </label>
        )}
      </Form>
    </div>
  );
}

async function readForm(fields: FormData): Promise<Backup> {
  const { text, backup } = embedded ? { text: embedded.words, backup: embedded } : await readFields(fields);
  try {
    return { ...backup, version: 1, words: parseWords(text) };
  } catch (error) {
    throw error instanceof KestrelError ? new Mistake(error.detail) : error;
  }
}

/** The address that she gave, or else whoever served this page, or else the backup's own base nodes. */
async function findConnection(backup: Backup, address: string): Promise<Connection> {
  if (address) return connectionAt(parseNodeUrl(address));
  if (!isFile) return (await siteConnection()) ?? connectionAt(location.origin);
  const connection = connectionIn(backup);
  if (!connection) throw new Mistake("Give a base node’s address.");
  return connection;
}

async function connectionAt(url: string): Promise<Connection> {
  try {
    return { params: toHex(await fetchParams(url)), baseNodes: [url] };
  } catch {
    throw new Mistake(noBaseNode);
  }
}

function connectionIn({ params, baseNodes = [] }: Backup): Connection | undefined {
  return params ? { params, baseNodes } : undefined;
}

const ownConnection = embedded && connectionIn(embedded);
// If the file is damaged, the form is shown, and says what is wrong with it.
const opening = ownConnection ? open(embedded!.words, ownConnection).catch(() => {}) : Promise.resolve();
void opening.then(() => {
  guardButtons();
  document.body.replaceChildren();
  render(<Page />, document.body);
});
