// The passages that this page has shown, and that its gate has yet to hear of: gate/README.md.

const retryMs = 500;

export class Passages {
  readonly #prefix: string;
  /** The browser's store has them too, so that they outlast a reload, unless it blocks site data. */
  readonly #owed = new Set<string>();

  constructor(
    gate: string,
    private readonly tell: (id: string) => Promise<unknown>,
  ) {
    this.#prefix = `kestrel-passed/${encodeURIComponent(gate)}/`;
    this.#keepReporting();
  }

  add(id: string): void {
    this.#owed.add(id);
    withStore((store) => store.setItem(this.#prefix + id, ""));
    this.#keepReporting();
  }

  /** Fails unless the gate has noted them all, with those of other tabs. */
  async report(): Promise<void> {
    for (const key of withStore(Object.keys) ?? []) {
      if (key.startsWith(this.#prefix)) this.#owed.add(key.slice(this.#prefix.length));
    }
    for (const id of this.#owed) {
      await this.tell(id);
      this.#owed.delete(id);
      withStore((store) => store.removeItem(this.#prefix + id));
    }
  }

  #keepReporting(): void {
    this.report().catch(() => setTimeout(() => this.#keepReporting(), retryMs));
  }
}

function withStore<Result>(use: (store: Storage) => Result): Result | undefined {
  try {
    return use(localStorage);
  } catch {
    return undefined;
  }
}
