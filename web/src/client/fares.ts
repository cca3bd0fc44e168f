// What became of the tickets that a phone has shown, by the office's books. A phone hears nothing from a gate, and the
// chain has neither a fare that a gate still holds nor the time of a ride. Nothing is signed or paid by it.

import { type FareNews, type Office, parseFares } from "./agency";
import type { Key } from "./bytes";
import { forgiving, Saved, type Store, toText } from "./store";
import { lifetime, type Request, type Signed } from "./transactions";

/** How many are kept that a gate has seen, and how many more that none is known to have. */
const ticketsKept = 16;

export type StoredRequest = Signed & Omit<Request, "from">;

export interface ShownTicket extends StoredRequest {
  news?: FareNews;
  /** What she has said of it: that it opened no gate, or that she wants another ride. */
  said?: "stuck" | "over";
}

export class ShownTickets {
  readonly #saved: Saved<ShownTicket[]>;

  constructor(store: Store, account: string) {
    this.#saved = new Saved(forgiving(store), `kestrel.shownTickets.${account}`, []);
  }

  /** Oldest first. */
  list(): ShownTicket[] {
    return this.#saved.get();
  }

  add(ticket: StoredRequest): void {
    const all = [...this.list(), ticket] as ShownTicket[];
    if (all.findIndex(({ id }) => id === ticket.id) < all.length - 1) return;
    const seen = all.filter(({ news }) => news).slice(-ticketsKept);
    const unseen = all.filter(({ news }) => !news).slice(-ticketsKept);
    this.#saved.set(all.filter((one) => seen.includes(one) || unseen.includes(one)));
  }

  say(said: ShownTicket["said"], isMeant: (ticket: ShownTicket) => boolean): void {
    this.#saved.update((all) => all.map((ticket) => (isMeant(ticket) ? { ...ticket, said } : ticket)));
  }

  /** The ticket that she may have paid and not ridden on, if she has not ridden since. Its gate still opens for it. */
  unfinished(height: bigint): ShownTicket | undefined {
    const all = this.list();
    const lastRide = all.findLastIndex(({ news, said }) => said === "over" || (news && news.state !== "kept_out"));
    const since = all.slice(lastRide + 1).filter(({ expiry }) => height <= expiry);
    return since.findLast(({ news }) => news) ?? since.findLast(({ said }) => said === "stuck");
  }

  /** Asks about those of which there can still be news. */
  async hear(office: Office, rider: Key, proof: () => URLSearchParams, height: bigint): Promise<void> {
    const asked = this.list().filter((ticket) => mayHaveNews(ticket, height));
    if (asked.length === 0 || !office.fares) return;
    const query = proof();
    for (const { id, expiry } of asked) query.append("ticket", `${id}.${expiry}`);
    const answers = parseFares(await office.fares(rider, query));
    const before = this.list();
    const after = before.map((ticket) =>
      asked.some(({ id }) => id === ticket.id) ? { ...ticket, news: answers.get(ticket.id) } : ticket,
    );
    if (toText(after) !== toText(before)) this.#saved.set(after);
  }
}

/** She may next open her wallet days after a ride, so one that nothing is known of is asked about for a week. */
function mayHaveNews({ news, expiry }: ShownTicket, height: bigint): boolean {
  if (!news) return height <= expiry + 7n * lifetime;
  return news.state === "waiting" || news.state === "kept_out" || news.countsTwice || height <= expiry + lifetime;
}
