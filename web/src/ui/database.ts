// The pages' store. IndexedDB has the only copy, since only it says when the disk has a write. Each tab reads from a
// cache in memory, which it fills again when another tab has written, and at the start of each turn.

import type { Store, Turn } from "@kestrel-transit/client/store";
import { forgetReleased, readReleased, releasedTable } from "./released";

const databaseName = "kestrel";
/** The releases opened version 1, so a tab that still runs one can no longer send anything. */
const version = 2;
const tableName = "items";
/** How long IndexedDB may take before it counts as broken. */
const timeoutMs = 15_000;
/** How long a tab waits for another, which may be frozen, to end its turn. */
const turnTimeoutMs = 15_000;

/** Is told of each name that another tab has written, and of what this one had under it before. */
export type Listener = (name: string, before: string | null) => void;

export class Database implements Store {
  readonly #items = new Map<string, string>();
  #names?: string[];
  /** The writes that may not be on the disk. A removal's text is null. */
  readonly #unflushed = new Map<string, { text: string | null }>();
  readonly #listeners = new Set<Listener>();
  #tabs?: BroadcastChannel;
  #connection?: IDBDatabase;
  #isFlushDue = false;
  /** A tab that could not read the store may have missed a payment, so it never flushes. */
  isOpen = false;

  /** It never fails. Without IndexedDB it shows what a release left in localStorage, with which she can still exit. */
  async open(): Promise<void> {
    try {
      await this.#transact("readonly", (table) => this.#readAll(table));
      this.isOpen = true;
    } catch {
      for (const [name, text] of readReleased([])) this.#cache(name, text);
      return;
    }
    this.#tabs = new BroadcastChannel("kestrel.store");
    this.#tabs.addEventListener("message", () => void this.#refresh());
    document.addEventListener("visibilitychange", () => void this.#refresh()); // a frozen tab may miss a message
    // An upgrade cannot ask for strict durability, so a write that does comes before the originals are removed.
    await forgetReleased(() => this.#transact("readwrite", (table) => table.put("", "upgraded"))).catch(() => {});
  }

  getItem(name: string): string | null {
    return this.#items.get(name) ?? null;
  }

  key(index: number): string | null {
    this.#names ??= [...this.#items.keys()];
    return this.#names[index] ?? null;
  }

  setItem(name: string, text: string): void {
    this.#write(name, text);
  }

  removeItem(name: string): void {
    if (this.#items.has(name)) this.#write(name, null);
  }

  /** Returns the function that ends the listening. */
  listen(listener: Listener): () => void {
    this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  }

  /** The lock is kept until the disk has what the turn wrote, so the next turn begins by reading that. */
  async takeTurn(name: string): Promise<Turn> {
    const release = await lock(name);
    const isSure = (await this.#refresh()) && release !== undefined;
    return { isSure, end: () => void this.flush().then(release, release) };
  }

  async flush(): Promise<void> {
    if (!this.isOpen) throw new Error("IndexedDB could not be read");
    if (this.#unflushed.size === 0) return;
    let writes: [string, { text: string | null }][] = [];
    await this.#transact("readwrite", (table) => {
      writes = [...this.#unflushed];
      for (const [name, { text }] of writes) {
        if (text === null) table.delete(name);
        else table.put(text, name);
      }
      table.transaction.commit(); // so that it outlasts a page which is being left
    });
    for (const [name, write] of writes) {
      if (this.#unflushed.get(name) === write) this.#unflushed.delete(name);
    }
    this.#tabs?.postMessage(null);
  }

  #write(name: string, text: string | null): void {
    this.#cache(name, text);
    this.#unflushed.set(name, { text });
    if (this.#isFlushDue) return;
    this.#isFlushDue = true;
    queueMicrotask(() => {
      this.#isFlushDue = false;
      this.flush().catch(() => {}); // the next flush tries again, and whoever must know awaits one
    });
  }

  #cache(name: string, text: string | null): void {
    if (text === null) this.#items.delete(name);
    else this.#items.set(name, text);
    this.#names = undefined;
  }

  async #refresh(): Promise<boolean> {
    try {
      if (this.isOpen) await this.#transact("readonly", (table) => this.#readAll(table));
      return this.isOpen;
    } catch {
      return false;
    }
  }

  /** Transactions run in the order in which they began, so whatever this tab wrote later is still among the unflushed. */
  #readAll(table: IDBObjectStore): void {
    const [names, texts] = [table.getAllKeys(), table.getAll()];
    texts.onsuccess = () => {
      const stored = new Map<string, string>(names.result.map((name, i) => [name as string, texts.result[i]]));
      const changed = [...new Set([...stored.keys(), ...this.#items.keys()])]
        .filter((name) => !this.#unflushed.has(name) && stored.get(name) !== this.#items.get(name))
        .map((name) => ({ name, before: this.getItem(name) }));
      for (const { name } of changed) this.#cache(name, stored.get(name) ?? null);
      if (!this.isOpen) return;
      for (const { name, before } of changed) this.#listeners.forEach((listener) => listener(name, before));
    };
  }

  /** Runs one transaction, and returns once the disk has it. After a failure the next one connects again. */
  async #transact(mode: IDBTransactionMode, work: (table: IDBObjectStore) => void): Promise<void> {
    try {
      const connection = this.#connection ?? (await this.#connect());
      const transaction = connection.transaction(tableName, mode, { durability: "strict" });
      await inTime<void>((resolve, reject) => {
        transaction.oncomplete = () => resolve();
        transaction.onabort = () => reject(new Error(`IndexedDB has failed: ${transaction.error}`));
        work(transaction.objectStore(tableName));
      });
    } catch (error) {
      this.#disconnect();
      throw error;
    }
  }

  async #connect(): Promise<IDBDatabase> {
    const connection = await inTime<IDBDatabase>((resolve, reject) => {
      const opening = indexedDB.open(databaseName, version);
      opening.onupgradeneeded = () => upgrade(opening.result, opening.transaction!);
      opening.onerror = () => reject(new Error(`IndexedDB cannot be opened: ${opening.error}`));
      opening.onsuccess = () => resolve(opening.result);
    });
    this.#disconnect(); // two calls may have connected at once
    connection.onversionchange = () => this.#disconnect();
    connection.onclose = () => this.#disconnect();
    this.#connection = connection;
    return connection;
  }

  #disconnect(): void {
    this.#connection?.close(); // which lets its transactions finish
    this.#connection = undefined;
  }
}

/** Takes over what a release has stored. It is one transaction, so it happens whole, and once. */
function upgrade(database: IDBDatabase, transaction: IDBTransaction): void {
  const table = database.createObjectStore(tableName);
  if (!database.objectStoreNames.contains(releasedTable)) database.createObjectStore(releasedTable);
  const copies = transaction.objectStore(releasedTable).getAll();
  copies.onsuccess = () => {
    for (const [name, text] of readReleased(copies.result)) table.put(text, name);
    database.deleteObjectStore(releasedTable);
  };
}

function inTime<Answer>(work: (resolve: (answer: Answer) => void, reject: (error: Error) => void) => void) {
  let timer: ReturnType<typeof setTimeout>;
  return new Promise<Answer>((resolve, reject) => {
    timer = setTimeout(() => reject(new Error("IndexedDB does not answer")), timeoutMs);
    work(resolve, reject);
  }).finally(() => clearTimeout(timer));
}

/** Returns the function that releases a lock, or nothing if there is none to be had, as without HTTPS. */
function lock(name: string): Promise<(() => void) | undefined> {
  return new Promise((resolve) => {
    if (!navigator.locks) return resolve(undefined);
    const hold = () => new Promise<void>((release) => resolve(release));
    navigator.locks.request(name, { signal: AbortSignal.timeout(turnTimeoutMs) }, hold).catch(() => resolve(undefined));
  });
}
