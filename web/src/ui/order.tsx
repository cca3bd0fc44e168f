// Gives a form its order, and keeps a rider who gave up on "One moment…" from beginning another unawares.
//
// What is not yet signed when its form goes, or when another form opens in any tab, is never signed. What has been
// signed leaves a note, which stays until a page has shown her the answer. A form with no order that finds a note
// for its payee shows that request first. One with an order is that purchase, and asks about no other. journal/bugs/B3-a-rider-who-gave-up-waiting-paid-twice.md has the argument.

import {
  type Activity,
  type Hash,
  type Intent,
  type Key,
  type Network,
  type Order,
  Repeat,
} from "@kestrel-transit/client";
import type { Terms } from "@kestrel-transit/client/purchase";
import { fromText, namesIn, toText } from "@kestrel-transit/client/store";
import { lifetime } from "@kestrel-transit/client/transactions";
import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useMemo } from "preact/hooks";
import { putInAddress } from "./address";
import { Mistake, useFocus } from "./controls";
import { money } from "./format";
import { awaitGlance, isSeen } from "./guard";
import { type Bill, rememberName } from "./links";
import { storage } from "./storage";
import { WaitingBills } from "./waiting";

const notePrefix = "kestrel.unanswered.";
/** When a form that sends money last came before the rider, in any tab. */
const latestFormName = "kestrel.form";
/** The requests that this tab is sending again. What a receipt shows of one meanwhile is its old answer. */
const beingResent = new Set<Hash>();
const when = new Intl.DateTimeFormat(undefined, { weekday: "long", hour: "numeric", minute: "2-digit" });

/** A request whose answer the rider has not seen. Each is stored under its own name, as in the outbox. */
export interface Note extends Terms {
  id: Hash;
  /** The releases noted none. */
  order?: Order;
  chain: Hash;
  from: Key;
  pressedMs: number;
}

/** A request that is shown in place of a form, because it is the form's purchase, or may be. */
interface EarlierRequest extends EarlierTerms {
  why: "unseen" | "already_sent" | "no_verdict";
  pressedMs?: number;
}

type EarlierTerms = Pick<Activity, "id" | "kind" | "to" | "amount" | "order">;

interface Form {
  network: Network;
  from: Key;
  kind: Terms["kind"];
  /** What the form opens with. */
  bill: Bill;
  /** The request that has paid an order to this payee, or is on its way to. */
  findSent: (order: Order) => EarlierTerms | undefined;
  /** Whether a request is still on its way, as opposed to final or forgotten. */
  isUnderWay: (id: Hash) => boolean;
}

/** For a form that sends money. While there is an `earlier`, show that in place of the form. */
export function useOrder({ network, from, kind, bill, findSent, isUnderWay }: Form) {
  const { to, amount } = bill;
  const isNew = useSignal(false);
  const { chain, blockMs } = network.params;
  const form = useMemo(() => ({ shownMs: Date.now(), sending: false, hasSent: false, gone: false }), []);
  useLayoutEffect(() => {
    function shown() {
      if (form.sending || document.hidden) return;
      form.shownMs = Date.now();
      storage.setItem(latestFormName, `${form.shownMs}`);
    }
    shown();
    addEventListener("focus", shown);
    document.addEventListener("visibilitychange", shown); // a phone may switch tabs with no word of the focus
    return () => {
      form.gone = true;
      removeEventListener("focus", shown);
      document.removeEventListener("visibilitychange", shown);
    };
  }, []);

  /** A note that is newer than this form is another tab's, which is waiting for its own answer. */
  function findNote(matches: (note: Note) => boolean): EarlierRequest | undefined {
    if (bill.order !== undefined) return undefined;
    const note = readNotes(Number(lifetime) * blockMs)
      .filter((note) => note.chain === chain && note.from === from && note.kind === kind && note.to === to)
      .filter(({ pressedMs }) => !isSince(form.shownMs, pressedMs))
      .find(matches);
    return note && { ...note, why: "unseen" };
  }
  const earlier = useSignal(useMemo(() => findNote((note) => note.amount === amount), []));
  useLayoutEffect(() => {
    // Tabs see each other's writes late, so another may have shown the answer already.
    return storage.listen((name) => {
      const isOfEarlier = earlier.value?.why === "unseen" && name === notePrefix + earlier.value.id;
      if (isOfEarlier && storage.getItem(name) === null) earlier.value = undefined;
    });
  }, []);

  /** Gives undefined if it sent nothing new, because there is an earlier request to show. */
  async function send<Answer>(amount: bigint, buy: (intent: Intent) => Promise<Answer>) {
    earlier.value = findNote((note) => note.amount === amount || isUnderWay(note.id));
    if (earlier.value) return undefined;
    const pressedMs = Date.now();
    const note = new NoteKeeper({ chain, from, kind, to, amount, pressedMs });
    form.sending = true;
    try {
      return await buy({
        order: bill.order,
        isNew: isNew.value,
        mayBeReplaced: true,
        checkStillWanted() {
          if (form.gone || isSince(pressedMs, Number(storage.getItem(latestFormName)))) {
            throw new Mistake("Nothing was sent, because you opened another form meanwhile.");
          }
        },
        willSend(id, order) {
          form.hasSent = true;
          putInAddress(kind, from, { ...bill, amount, order });
          rememberName(bill, order);
          new WaitingBills(chain, from).forget({ ...bill, amount });
          note.keep(id, order);
        },
      });
    } catch (error) {
      note.drop(); // nothing is in doubt
      if (!(error instanceof Repeat)) throw error;
      earlier.value = { ...error.earlier, why: bill.order === undefined ? "no_verdict" : "already_sent" };
      return undefined;
    } finally {
      form.sending = false;
    }
  }

  const sent = bill.order === undefined || form.hasSent ? undefined : findSent(bill.order);
  const shown = sent ? ({ ...sent, why: "already_sent" } as const) : earlier.value;
  /** She says that this is another purchase. A form that has an order is never another. */
  function goOn() {
    storage.removeItem(notePrefix + shown!.id);
    isNew.value = true;
    earlier.value = undefined;
  }
  return { earlier: shown, send, goOn: bill.order === undefined ? goOn : undefined };
}

/** The note of one press. It moves from each try to the next. */
class NoteKeeper {
  id?: Hash;

  constructor(private readonly note: Omit<Note, "id" | "order">) {}

  keep(id: Hash, order: Order): void {
    this.drop();
    this.id = id;
    storage.setItem(notePrefix + id, toText({ id, order, ...this.note } satisfies Note));
  }

  drop(): void {
    if (this.id) storage.removeItem(notePrefix + this.id);
  }
}

/** Sending again puts a request in doubt anew, so it leaves a note too, unless she is there to see the answer. */
export async function sendNoted(
  chain: Hash,
  { id, from, kind, to, amount }: Activity,
  send: (willSend: Intent["willSend"]) => Promise<Activity>,
  isInSight: () => boolean,
): Promise<Activity> {
  const note = new NoteKeeper({ chain, from, kind: kind as Terms["kind"], to, amount, pressedMs: Date.now() });
  beingResent.add(id);
  const answer = await send((id, order) => note.keep(id, order)).finally(() => beingResent.delete(id));
  if (answer.state !== "sending" && isSeen.value && isInSight()) note.drop();
  return answer;
}

/** A time that is still to come shows that the clock was set back, and so is an old one. */
function isSince(startMs: number, timeMs: number): boolean {
  return startMs < timeMs && timeMs <= Date.now();
}

/** It drops those that are older than any request can be. */
function readNotes(lifetimeMs: number): Note[] {
  return namesIn(storage, notePrefix).flatMap((name) => {
    const text = storage.getItem(name);
    const note = text === null ? undefined : fromText<Note>(text);
    if (note && Date.now() < note.pressedMs + lifetimeMs) return [note];
    storage.removeItem(name);
    return [];
  });
}

/** For whatever shows a request's state. Once that is an answer, and the rider is looking, the note has done its work. */
export function useAnswerShown(id: Hash, state: string): void {
  const shown = state !== "sending" && isSeen.value;
  const heardMs = useMemo(() => Date.now(), [id, state]);
  useLayoutEffect(() => {
    const text = storage.getItem(notePrefix + id);
    if (!shown || beingResent.has(id) || text === null) return;
    // A note that is newer than this state is of another tab's try, whose answer this is not.
    if (!isSince(heardMs, fromText<Note>(text).pressedMs)) storage.removeItem(notePrefix + id);
  }, [id, state, shown]);
}

interface EarlierProps {
  earlier: EarlierRequest;
  /** Whether it may still be sent at any moment, or nothing has been heard of it yet. */
  inDoubt: boolean;
  /** Whether what is shown of it can no longer change. Once she has read that, she is not told again. */
  isSettled?: boolean;
  goOn?: () => void;
  /** Where it stands, if that is known. */
  children: ComponentChildren;
}

/** Takes the place of a form. "Done" is where the form's own button was, so that a second tap sends nothing. */
export function Earlier({ earlier, inDoubt, isSettled, goOn, children }: EarlierProps) {
  useLayoutEffect(awaitGlance, []); // the press that passes this must come after she has read it
  return (
    <>
      <p class="notice warn" role="alert" tabIndex={-1} ref={useFocus<HTMLParagraphElement>()}>
        You already sent {money(earlier.amount)} {describe(earlier)} Nothing more has been sent.
      </p>
      {children || (!inDoubt && goOn && <p class="muted">Look for it in your activity before you send another.</p>)}
      {!inDoubt && goOn && <button onClick={goOn}>This is another purchase</button>}
      <form method="dialog" class="stack">
        <button class="large" onClick={() => isSettled && storage.removeItem(notePrefix + earlier.id)}>
          Done
        </button>
      </form>
    </>
  );
}

function describe({ why, pressedMs }: EarlierRequest): string {
  switch (why) {
    case "unseen":
      return `on ${when.format(pressedMs)}, and left before its answer. It may have gone through.`;
    case "already_sent":
      return "for this.";
    case "no_verdict":
      return "to this address, and that can still be charged. If this is the same purchase, send that one again.";
  }
}
