/** Somewhere to keep text. A browser's localStorage is one. */
export interface Store {
  getItem(name: string): string | null;
  setItem(name: string, text: string): void;
}

/** A store that lasts as long as the program. */
export function memoryStore(): Store {
  const items = new Map<string, string>();
  return { getItem: (name) => items.get(name) ?? null, setItem: (name, text) => items.set(name, text) };
}

/** One stored value, which may hold bigints. It is read afresh each time, since another tab may have changed it. */
export class Saved<Value> {
  constructor(
    private readonly store: Store,
    private readonly name: string,
    private readonly initial: Value,
  ) {}

  get(): Value {
    const text = this.store.getItem(this.name);
    if (text === null) return this.initial;
    return JSON.parse(text, (_, value) => (value?.bigint === undefined ? value : BigInt(value.bigint)));
  }

  set(value: Value): void {
    const text = JSON.stringify(value, (_, value) => (typeof value === "bigint" ? { bigint: `${value}` } : value));
    this.store.setItem(this.name, text);
  }

  update(change: (value: Value) => Value): void {
    this.set(change(this.get()));
  }
}
