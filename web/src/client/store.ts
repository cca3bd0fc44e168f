import { KestrelError } from "./errors";

/** Somewhere to keep text. A browser's localStorage is one. */
export interface Store {
  getItem(name: string): string | null;
  setItem(name: string, text: string): void;
  removeItem(name: string): void;
  /** The name of the item at an index, or null past the last. */
  key(index: number): string | null;
  /** Returns once no crash can lose what has been written, and fails if that cannot be. */
  flush?(): Promise<void>;
  /** For a store that others share: waits until none of them has a turn of this name. */
  takeTurn?(name: string): Promise<Turn>;
}

export interface Turn {
  /** Whether nobody else has the turn, and the store shows all that was written in earlier ones. */
  isSure: boolean;
  end(): void;
}

export function storageFailed(error: unknown): KestrelError {
  return new KestrelError("storage_failed", `nothing was sent, because it could not be stored: ${error}`);
}

/** A store that lasts as long as the program. */
export function memoryStore(): Store {
  const items = new Map<string, string>();
  return {
    getItem: (name) => items.get(name) ?? null,
    setItem: (name, text) => items.set(name, text),
    removeItem: (name) => items.delete(name),
    key: (index) => [...items.keys()][index] ?? null,
  };
}

/** The names in a store that start with a prefix. */
export function namesIn(store: Store, prefix: string): string[] {
  const names: string[] = [];
  for (let index = 0; ; index++) {
    const name = store.key(index);
    if (name === null) return names;
    if (name.startsWith(prefix)) names.push(name);
  }
}

/** JSON that may hold bigints. */
export function toText(value: unknown): string {
  return JSON.stringify(value, (_, value) => (typeof value === "bigint" ? { bigint: `${value}` } : value));
}

export function fromText<Value>(text: string): Value {
  return JSON.parse(text, (_, value) => (value?.bigint === undefined ? value : BigInt(value.bigint)));
}

/** One stored value. It is read afresh each time, since another tab may have changed it. */
export class Saved<Value> {
  constructor(
    private readonly store: Store,
    private readonly name: string,
    private readonly initial: Value,
  ) {}

  get(): Value {
    const text = this.store.getItem(this.name);
    return text === null ? this.initial : fromText(text);
  }

  set(value: Value): void {
    this.store.setItem(this.name, toText(value));
  }

  update(change: (value: Value) => Value): void {
    this.set(change(this.get()));
  }
}

/** What each store has failed to write. It outlasts whoever wrote it, as it would have in the store. */
const unsavedOf = new WeakMap<Store, Map<string, string | null>>();

/** Keeps in memory what a store fails to write, for work that must go on when the store is full. */
export function forgiving(store: Store): Store {
  const unsaved = unsavedOf.get(store) ?? new Map<string, string | null>();
  unsavedOf.set(store, unsaved);
  function write(name: string, text: string | null): void {
    try {
      if (text === null) store.removeItem(name);
      else store.setItem(name, text);
      unsaved.delete(name);
    } catch {
      unsaved.set(name, text);
    }
  }
  return {
    getItem: (name) => (unsaved.has(name) ? (unsaved.get(name) ?? null) : store.getItem(name)),
    setItem: write,
    removeItem: (name) => write(name, null),
    key: (index) => store.key(index),
  };
}
