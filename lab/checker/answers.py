"""P7 and P8: was each sender told the truth?"""

from collections import Counter
from itertools import accumulate
from math import inf

import guarantees
import orders
import passages
import reads
from model import FINALITY
from record import ADMITS, BURNS, EMPTY, FARES, NO_VERDICT, PAID, REPEATS, TAPS, USED, proposed_at

HARMS = {"kill": "start", "wipe": "start", "restore": "start", "pause": "resume", "isolate": "heal"}
HEALINGS = ("start", "resume", "heal", "relent")
RECOVERY_US = 20_000_000  # after each fault or repair, a cluster that can work gets this long to answer
UNDER_WAY_US = 2_000_000  # a tap sent this long before a fault was recorded may have been caught by it


def rebased_span(r):
    """From the last confirmation before any that a rebase moved or lost, to the first after them all."""
    moved: list[int] = []
    kept: list[int] = []
    for row, answer in enumerate(r.answer):
        if answer == "confirmed":
            stayed = r.confirmed_position[row] == r.position[r.original(row)]
            if not stayed or r.kind[row] not in REPEATS:
                (kept if stayed else moved).append(row)
    if not moved:
        return -inf, inf  # so nothing shows when the order differed
    first, last = min(r.at[row] for row in moved), max(r.answered[row] for row in moved)
    return (max((r.answered[row] for row in kept if r.answered[row] < first), default=-inf),
            min((r.answered[row] for row in kept if r.at[row] > last), default=inf))


def spells_without_followers(faults, followers):
    """Each time that none could be reached, until one was healed. Being cut off outlasts a restart."""
    needs: dict[str, set[str]] = {f"follower:{n}": set() for n in range(followers)}
    since = None
    for at, do, node in faults:
        if node in needs:
            if do in HARMS:
                needs[node].add(HARMS[do])
            else:
                needs[node] -= {"start", "resume"} if do == "start" else {do}
            if all(needs.values()):
                since = at if since is None else since
            elif since is not None:
                yield since - UNDER_WAY_US, at
                since = None


def within(spells, start, end):
    return any(first <= start and end <= last for first, last in spells)


class Circumstances:
    """What the faults excuse. It is worked out from faults.csv, and only narrowed by the report."""

    def __init__(self, record):
        r = record
        self.sizes = dict(base=3, sequencer=3, gateway=2, follower=2)
        for key, size in (r.settings.get("cluster") or {}).items():
            if key.removesuffix("s") in self.sizes and size:
                self.sizes[key.removesuffix("s")] = size
        self.troubles = []  # [start, end] of each spell in which a tap may go without a verdict
        self.no_follower = list(spells_without_followers(r.faults, self.sizes["follower"]))
        self.down: dict[str, set[str]] = {}
        self.censoring, self.disks_lost_at, lost = False, -inf, set()
        self.disks_first_lost_at = inf
        for at, do, node in r.faults:
            if do in HARMS:
                self.down.setdefault(node, set()).add(HARMS[do])
            elif do == "start":
                self.down.pop(node, None)
            else:
                self.down.get(node, set()).discard(do)
            if do in ("censor", "relent"):
                self.censoring = do == "censor"
            if do in ("wipe", "restore") and node.startswith("sequencer"):
                lost.add(node)
                # Losses count together only while the earlier victim may not have caught up.
                recent = {f.node for f in r.faults if f.node in lost and f.do in ("wipe", "restore", "start")
                          and at - 3_000_000 <= f.at_us <= at} | {n for n in lost if self.down.get(n)}
                if 2 * len(recent) > self.sizes["sequencer"]:
                    self.disks_lost_at = at
                    self.disks_first_lost_at = min(self.disks_first_lost_at, at)
            if do != "reorg":  # those excuse nothing, and nor do faults from outside bench
                self.add_trouble(at)
        self.operator_gone = not self.has_quorum("sequencer") or self.censoring
        self.rebased = bool(r.faults) and r.report["cause_to_rebase"]
        self.one_order = not (self.rebased or self.operator_gone or self.disks_lost_at > -inf)
        self.unsteady = (inf, -inf) if self.one_order else (-inf, inf)
        if self.rebased and not self.operator_gone and self.disks_lost_at == -inf:
            self.unsteady = rebased_span(r)

    def add_trouble(self, at):
        """A spell lasts while the cluster cannot work, and then until it has had time to recover."""
        works = self.has_quorum("sequencer") and self.has_quorum("base") and self.up("gateway") and not self.censoring
        if not self.troubles or self.troubles[-1][1] < at - UNDER_WAY_US:
            self.troubles.append([at - UNDER_WAY_US, inf])
        self.troubles[-1][1] = at + RECOVERY_US if works else inf

    def steady(self, start, end):
        """Whether the sequencer's order during this time was the one that became final."""
        return end < self.unsteady[0] or start > self.unsteady[1]

    def up(self, role):
        return [node for n in range(self.sizes[role]) if not self.down.get(node := f"{role}:{n}")]

    def has_quorum(self, role):
        return 2 * len(self.up(role)) > self.sizes[role]


class RealTime:
    """Bounds the sequencer's position at a moment, from the taps on either side of it.

    After a rebase only those that kept their positions count: one that was dropped may have been sent again much later.
    """

    def __init__(self, record, facts, skew_ms):
        r = record
        self.margin = skew_ms + 1
        length = max(max(r.answered, default=0), max(r.at, default=0)) // 1000 + 2 * self.margin + 1
        answered, sent = [EMPTY] * length, [inf] * length
        for at, done, answer, position, given in zip(r.at, r.answered, r.answer, r.position, r.confirmed_position):
            if answer == "confirmed" and position != EMPTY and (facts.one_order or position == given):
                slot = done // 1000 + self.margin
                if position > answered[slot]:
                    answered[slot] = position
                if position < sent[at // 1000]:
                    sent[at // 1000] = position
        self.answered = list(accumulate(answered, max))
        self.sent = list(accumulate(reversed(sent), min))[::-1]

    def last_before(self, moment):
        return self.answered[moment // 1000]

    def first_after(self, moment):
        return self.sent[moment // 1000 + self.margin]


class Reasons:
    """Says whether a tap could have failed with a given code."""

    def __init__(self, record, timeline, clock):
        self.record, self.timeline, self.clock = record, timeline, clock
        r = record
        # The most that each sender can have spent, in any order that ever existed.
        self.spent = [0] * r.slots
        for row, (kind, sender, answer) in enumerate(zip(r.kind, r.sender, r.answer)):
            if kind not in ("resend", "readmit", "claim", "deposit"):
                if not answer.startswith("refused") or answer in USED or row in r.resends:
                    self.spent[sender] += r.amount[row] or (inf if kind in BURNS else 0)

    def ever(self, row, code):
        r = self.record
        sender, is_payment = r.sender[row], r.kind[row] in FARES
        if r.kind[row] == "forge":
            return code == "bad_signature"
        if code == "nonce_used":
            return r.may_be_closed(row)
        if code == "declined" and self.ever(row, "unknown_payee"):
            return True
        if code in ("insufficient_funds", "declined"):
            start = r.settings["balance"] if sender < r.open_at_genesis else 0
            return start - self.spent[sender] < (r.amount[row] or 1)
        return {
            "unknown_account": sender >= r.open_at_genesis,
            "unknown_payee": is_payment and r.to[row] >= r.open_at_genesis,
            "zero_amount": is_payment and r.amount[row] == 0,
        }.get(code, False)

    def while_waiting(self, row, code):
        """The same, at some position between the sending and the answer."""
        r, original = self.record, self.record.original(row)
        if code == "declined":  # P12.posted knows whether there was a void
            return r.position[original] < self.clock.first_after(r.answered[row])
        if code not in ("insufficient_funds", "unknown_account", "unknown_payee"):
            return True
        balances = self.timeline.between((r.to if code == "unknown_payee" else r.sender)[original],
                                         self.clock.last_before(r.at[row]), self.clock.first_after(r.answered[row]))
        if code == "insufficient_funds":
            return any(held is not None and held < (r.amount[original] or 1) for held in balances)
        return None in balances


def check(record, verdict, timeline, skew_ms=0, base_skew_ms=0):
    r, facts = record, Circumstances(record)
    clock = RealTime(r, facts, skew_ms)
    reasons = Reasons(r, timeline, clock)
    allowance_us = 1000 * max(skew_ms, base_skew_ms)
    lost = {}
    for row, (kind, answer) in enumerate(zip(r.kind, r.answer)):
        if answer == "confirmed":
            if kind in ADMITS:
                passages.check_opened(r, verdict, facts, row)
            original = r.original(row)
            if r.outcome[original] not in PAID:
                lost[original] = row
                continue
            if facts.one_order and r.confirmed_position[row] != r.position[original]:
                verdict.broken("P7.position", f"was given position {r.confirmed_position[row]}", row)
            if kind not in REPEATS and row not in r.resends and r.position[row] <= clock.last_before(r.at[row]):
                if facts.steady(r.at[row], r.answered[row]):
                    verdict.broken("P7.order", "ran before a tap that was confirmed before it was sent", row)
        elif kind in ADMITS and answer in USED:
            passages.check_used(r, verdict, facts, reasons, row, allowance_us)
        elif kind in TAPS:
            check_unconfirmed(r, verdict, facts, reasons, row, allowance_us)
        else:
            check_base_answer(r, verdict, facts, row)
    check_lost(r, verdict, facts, reasons, lost)
    orders.check(r, verdict, facts)
    guarantees.check(r, verdict, facts, allowance_us)
    check_deposit_refusals(r, verdict)
    check_young_deposits(r, verdict, facts, allowance_us)
    reads.check(r, verdict, facts, clock, timeline, allowance_us)
    for role in ("base", "sequencer", "follower"):
        if len(facts.up(role)) == facts.sizes[role]:
            for node in facts.up(role):
                verdict.require(node in r.report["state_roots"], "P8.caught-up", f"{node} gave no root")
    if not facts.one_order:
        verdict.notes["the order of confirmations was not checked from %.0f to %.0f us" % facts.unsteady] = 1


def check_lost(r, verdict, facts, reasons, lost):
    codes = ("insufficient_funds", "unknown_account", "unknown_payee", "nonce_used")
    for original, row in lost.items():
        if r.at[row] <= facts.disks_lost_at:
            excuse = "most sequencer disks were lost"
        elif facts.operator_gone:
            excuse = "the operator never came back"
        elif (facts.rebased or facts.disks_lost_at > -inf) and any(reasons.ever(original, c) for c in codes):
            excuse = "it could fail when run again"
            verdict.require(r.dropped[original] != 0, "P7.dropped",
                            "was lost, and the operator does not say so", row)
        else:
            verdict.broken("P7.kept", "was confirmed, and nothing excuses its loss", row)
            continue
        verdict.notes[f"confirmations lost because {excuse}"] += 1
    verdict.equal(r.report["confirmed_not_final"], len(lost), "run.report", "confirmed_not_final")
    overtaken = any(r.poster[row] != "sequencer" for row in r.queue)
    verdict.require(r.report["cause_to_rebase"] or not overtaken, "run.report", "a fallback landed, unreported")


def end_of_wait(r, row):
    """`unknown` comes with no time. The gate tried for at least bench's default timeout, after the last planned healing."""
    if r.answered[row] != EMPTY:
        return r.answered[row]
    healings = [1000 * fault["at_ms"] for fault in r.settings.get("faults") or () if fault["do"] in HEALINGS]
    return max([r.at[row], *healings]) + 30_000_000 + 5 * r.open_at_genesis


def may_lack_a_verdict(r, facts, row):
    """A gate keeps trying, so one calm moment in its wait is enough for a verdict.

    Only the resend of a final payment needs a follower too, and is told `outcome_unknown` without one.
    """
    start, end, original = r.at[row], end_of_wait(r, row), r.original(row)
    if r.kind[row] == "resend" and (r.answer[row], r.outcome[original]) == ("unknown", "applied"):
        final = r.reached.get(r.batch_height[original] + FINALITY, inf)
        if within(facts.no_follower, start, end):
            return final <= start + UNDER_WAY_US or within(facts.troubles, start, min(final, end))
    return within(facts.troubles, start, end)


def check_unconfirmed(r, verdict, facts, reasons, row, allowance_us):
    original, answer = r.original(row), r.answer[row]
    code = answer.removeprefix("refused:")
    if answer in NO_VERDICT:
        shed = code in ("busy", "backlog_full")  # no fault excuses these: the workloads overload nothing
        if shed or not may_lack_a_verdict(r, facts, row):
            verdict.broken("P8.answered", "got no verdict from a working cluster", row)
        verdict.notes["taps without a verdict"] += 1
    elif code == "nonce_used" and original != row and r.outcome[original] == "applied":
        verdict.broken("P8.resend", "a request that took effect was not given its confirmation again", row)
    elif not reasons.ever(original, code) or (facts.steady(r.at[row], r.answered[row])
                                              and not reasons.while_waiting(row, code)):
        verdict.broken("P8.reason", "that cannot have been true while it waited", row)

    if answer == "unknown" or r.outcome[original] != "applied":
        return
    attempts = r.attempts(row)
    if not any(passages.may_have_executed(r, facts, attempt, allowance_us) for attempt in attempts):
        verdict.broken("P8.refused", "took effect, though every attempt was refused", row)
    elif facts.one_order and answer not in NO_VERDICT and code != "nonce_used":
        if any(r.answer[a] == "confirmed" and r.answered[a] < r.at[row] - 1000 * reasons.clock.margin for a in attempts):
            verdict.broken("P8.resend", "was refused after the same bytes had been confirmed", row)


def check_base_answer(r, verdict, facts, row):
    kind, answer, included = r.kind[row], r.answer[row], r.height[row] != EMPTY
    if answer.startswith("refused"):
        verdict.require(not included, "P8.refused", "was refused, and is in a block", row)
    elif answer == "unknown":
        verdict.require(not facts.has_quorum("base"), "P8.answered", "the base chain never answered", row)
    elif not included:
        reorged = kind == "deposit" and any(f.do == "reorg" and f.at_us > r.at[row] for f in r.faults)
        verdict.require(reorged, "P8.accepted", "was accepted, and is in no block", row)
        verdict.notes["deposits that a reorg took back"] += 1


def check_deposit_refusals(r, verdict):
    spent: Counter[int] = Counter()
    deposits = r.rows("deposit")
    for row in deposits:
        spent[r.sender[row]] += r.amount[row] + r.fee + (r.opening_fee if r.to[row] >= r.open_at_genesis else 0)
    for row in deposits:
        if r.answer[row].startswith("refused"):
            possible = {
                "refused:zero_amount": r.amount[row] == 0,
                "refused:insufficient_funds": spent[r.sender[row]] > r.settings.get("base_balance", 0),
                "refused:overflow": r.chain[-1].locked + r.amount[row] >= 2**64,
                "refused:nonce_used": r.may_be_closed(row),
            }
            verdict.require(possible.get(r.answer[row]), "P8.reason", "that cannot be true", row)


def check_young_deposits(r, verdict, facts, allowance_us):
    """P2 at the gate: a confirmation must not stand on an entry that was not yet 64 deep."""
    verdict.notes["blocks made by a clock that was hours off"] = sum(
        block.height > 0 and proposed_at(block) != block.made_us for block in r.blocks)
    earliest, closest = -inf, inf
    for row in r.by_position:
        if row == EMPTY:
            continue
        if r.height[row] != EMPTY:
            earliest = r.reached.get(r.height[row] + FINALITY, inf)
        elif r.answer[row] == "confirmed" and r.answered[row] - earliest < max(0, closest):
            if facts.steady(r.at[row], r.answered[row]):
                closest = min(closest, r.answered[row] - earliest)
                verdict.require(r.answered[row] + allowance_us >= earliest, "P2.spendable",
                                "was confirmed on top of an entry under 64 blocks deep", row)
    if closest < inf:
        verdict.notes["least microseconds from an entry's 64th block to a confirmation on top of it"] = closest
