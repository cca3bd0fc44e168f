// Keeps a rider who gave up on "One moment…" from paying again without knowing of the first try.
//
// What is not yet signed when its form goes, or when another form opens in any tab, is never signed. What has been
// signed leaves a note, which stays until a page has shown her the answer. A form that finds a note for the same
// payee shows that request first. journal/bugs/B3-a-rider-who-gave-up-waiting-paid-twice.md has the argument.

import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useMemo } from "preact/hooks";
import type { Activity, Hash, Key, Network, Sender } from "../client";
import type { Purpose } from "../client/nonces";
import { forgiving, fromText, namesIn, toText } from "../client/store";
import { lifetime } from "../client/transactions";
import { LostTransfer } from "../client/transfers";
import { Mistake, useFocus } from "./controls";
import { money } from "./format";
import { isSeen } from "./guard";
import { storage } from "./storage";

const notePrefix = "kestrel.unanswered.";
/** When a form that sends money last came before the rider, in any tab. */
const latestFormName = "kestrel.form";
const store = forgiving(storage);
/** The requests that this tab is sending again. What a receipt shows of one meanwhile is its old answer. */
const beingResent = new Set<Hash>();
const when = new Intl.DateTimeFormat(undefined, { weekday: "long", hour: "numeric", minute: "2-digit" });

/** A request whose answer the rider has not seen. Each is stored under its own name, as in the outbox. */
export interface Note extends Purpose {
  id: Hash;
  chain: Hash;
  from: Key;
  pressedMs: number;
  /** It was found on the base chain, so she may have seen its answer after all. */
  lost?: boolean;
}

interface Form extends Pick<Purpose, "kind" | "to"> {
  network: Network;
  from: Key;
  /** The amount that the form opens with. */
  amount?: bigint;
  /** Whether a request is still on its way, as opposed to final or forgotten. */
  isUnderWay: (id: Hash) => boolean;
}

/** For a form that sends money. While there is an `earlier`, show that in place of the form. */
export function useOrder({ network, from, kind, to, amount, isUnderWay }: Form) {
  const { chain, blockMs } = network.params;
  const form = useMemo(() => ({ shownMs: Date.now(), sending: false, gone: false }), []);
  useLayoutEffect(() => {
    function shown() {
      if (form.sending || document.hidden) return;
      form.shownMs = Date.now();
      store.setItem(latestFormName, `${form.shownMs}`);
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
  function findNote(matches: (note: Note) => boolean): Note | undefined {
    return readNotes(Number(lifetime) * blockMs)
      .filter((note) => note.chain === chain && note.from === from && note.kind === kind && note.to === to)
      .filter(({ pressedMs }) => !isSince(form.shownMs, pressedMs))
      .find(matches);
  }
  const earlier = useSignal(useMemo(() => findNote((note) => note.amount === amount), []));
  useLayoutEffect(() => {
    // Tabs see each other's writes late, so another may have shown the answer already.
    function dropIfShown({ key, newValue }: StorageEvent) {
      if (earlier.value && key === notePrefix + earlier.value.id && newValue === null) earlier.value = undefined;
    }
    addEventListener("storage", dropIfShown);
    return () => removeEventListener("storage", dropIfShown);
  }, []);

  /** Gives undefined if it sent nothing, because there is an earlier request to show. */
  async function send<Answer>(amount: bigint, order: (sender: Sender) => Promise<Answer>) {
    earlier.value = findNote((note) => note.amount === amount || isUnderWay(note.id));
    if (earlier.value) return undefined;
    const pressedMs = Date.now();
    let noted: Hash | undefined;
    const sender: Sender = {
      checkStillWanted() {
        if (form.gone || isSince(pressedMs, Number(store.getItem(latestFormName)))) {
          throw new Mistake("Nothing was sent, because you opened another form meanwhile.");
        }
      },
      isWatching: () => isSeen.value,
      willSend(id) {
        noted = id;
        store.setItem(notePrefix + id, toText({ id, chain, from, kind, to, amount, pressedMs } satisfies Note));
      },
    };
    form.sending = true;
    try {
      return await order(sender);
    } catch (error) {
      if (noted) store.removeItem(notePrefix + noted); // nothing was sent
      if (!(error instanceof LostTransfer)) throw error;
      earlier.value = noteLost(error, { chain, from, kind, to, amount });
      return undefined;
    } finally {
      form.sending = false;
    }
  }

  function goOn() {
    store.removeItem(notePrefix + earlier.value!.id);
    earlier.value = undefined;
  }
  return { earlier: earlier.value, send, goOn };
}

/** Leaves a note in place of one that was lost with its transfer's record. */
export function noteLost({ id, timeMs }: LostTransfer, order: Purpose & Pick<Note, "chain" | "from">): Note {
  const note = { ...order, id, pressedMs: Math.min(timeMs, Date.now()), lost: true };
  store.setItem(notePrefix + id, toText(note));
  return note;
}

/** Sending again puts a request in doubt anew, so it leaves a note too, unless she is there to see the answer. */
export async function sendNoted(chain: Hash, item: Activity, send: () => Promise<Activity>, isInSight: () => boolean) {
  const { id, from, kind, to, amount } = item;
  store.setItem(notePrefix + id, toText({ id, chain, from, kind, to, amount, pressedMs: Date.now() }));
  beingResent.add(id);
  const { state } = await send().finally(() => beingResent.delete(id));
  if (state !== "sending" && isSeen.value && isInSight()) store.removeItem(notePrefix + id);
}

/** A time that is still to come shows that the clock was set back, and so is an old one. */
function isSince(startMs: number, timeMs: number): boolean {
  return startMs < timeMs && timeMs <= Date.now();
}

/** It drops those that are older than any request can be. */
function readNotes(lifetimeMs: number): Note[] {
  return namesIn(store, notePrefix).flatMap((name) => {
    const text = store.getItem(name);
    const note = text === null ? undefined : fromText<Note>(text);
    if (note && Date.now() < note.pressedMs + lifetimeMs) return [note];
    store.removeItem(name);
    return [];
  });
}

/** For whatever shows a request's state. Once that is an answer, and the rider is looking, the note has done its work. */
export function useAnswerShown(id: Hash, state: string): void {
  const shown = state !== "sending" && isSeen.value;
  const heardMs = useMemo(() => Date.now(), [id, state]);
  useLayoutEffect(() => {
    const text = store.getItem(notePrefix + id);
    if (!shown || beingResent.has(id) || text === null) return;
    // A note that is newer than this state is of another tab's try, whose answer this is not.
    if (!isSince(heardMs, fromText<Note>(text).pressedMs)) store.removeItem(notePrefix + id);
  }, [id, state, shown]);
}

interface EarlierProps {
  note: Note;
  /** Whether it may still be sent at any moment, or nothing has been heard of it yet. */
  inDoubt: boolean;
  goOn: () => void;
  /** Where it stands, if that is known. */
  children: ComponentChildren;
}

/** Takes the place of a form. "Done" is where the form's own button was, so that a second tap sends nothing. */
export function Earlier({ note, inDoubt, goOn, children }: EarlierProps) {
  return (
    <>
      <p class="notice warn" role="alert" tabIndex={-1} ref={useFocus<HTMLParagraphElement>()}>
        You already sent {money(note.amount)} on {when.format(note.pressedMs)}, and{" "}
        {note.lost ? "this browser had no record of it." : "left before its answer. It may have gone through."} Nothing
        more has been sent.
      </p>
      {children || (!inDoubt && <p class="muted">Look for it in your activity before you send another.</p>)}
      {!inDoubt && <button onClick={goOn}>I want to send another</button>}
      <form method="dialog" class="stack">
        <button class="large">Done</button>
      </form>
    </>
  );
}
