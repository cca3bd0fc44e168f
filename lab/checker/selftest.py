#!/usr/bin/env python3
"""Doctor an honest record in one way at a time, and see that the right rule catches each.

    play.py KESTREL_LAB specimen DIR && selftest.py DIR

Given a small record that has reader.py's files instead, it doctors those.
"""

import json
import sys
from collections.abc import Callable
from pathlib import Path

import chain
import signature
import version5
from address import key_of
from check import check
from model import FINALITY, Accounts, first_try_at
from reads import clock_start
from record import EMPTY, HOUR_US, Fault, Record, Verdict

VECTORS = Path(__file__).resolve().parents[2] / "docs" / "protocol-vectors.json"


def find(r, kind, outcome="applied", answer=None, where=lambda row: True):
    """The last row that fits, among those that were sent only once."""
    return next(row for row in reversed(range(len(r.kind)))
                if (r.kind[row], r.outcome[row]) == (kind, outcome) and answer in (None, r.answer[row])
                and row not in r.resends and where(row))


def find_declined(r: Record, where: Callable[[int], bool] = lambda row: True) -> int:
    return find(r, "pay", "failed:insufficient_funds", "refused:insufficient_funds", where)


def change(r, row, **cells):
    for column, value in cells.items():
        getattr(r, column)[row] = value


def add(column, place, amount):
    column[place] += amount


def change_block(r, which, **fields):
    r.blocks[r.blocks.index(which)] = which._replace(**fields)


def abandoned(r):
    return next(block for block in r.blocks if not block.canonical)


def delay(r, row, blocks, **cells):
    change(r, row, batch_height=r.height[row] + blocks, **cells)


def erase(r, row, **cells):
    change(r, row, outcome="absent", moved=0, height=EMPTY, batch_height=EMPTY, position=EMPTY,
           queue_index=EMPTY, poster="", **cells)


def swap_positions(r, one, other):
    r.position[one], r.position[other] = r.position[other], r.position[one]


def pay_twice(r):
    rival = find(r, "claim", "absent", "refused:already_claimed")
    change(r, rival, outcome="applied", answer="accepted", height=r.tip, moved=r.moved[r.sender[rival]])


def fork_too_deep(r):
    parent = r.chain[10].hash
    for block in r.chain[11:52]:
        r.blocks.append(block._replace(hash="f" + block.hash, parent=parent, canonical=False))
        parent = r.blocks[-1].hash


def confirm_early(r):
    row = find(r, "pay")
    change(r, row, at=0, answered=1)


def confirm_just_early(r):
    """By a microsecond, and with a fault on a base node."""
    later = r.by_position[r.position[r.queue[0]]:]
    tap = next(row for row in later if r.kind[row] == "pay" and r.answer[row] == "confirmed")
    entry = [row for row in r.queue if r.position[row] < r.position[tap]][-1]
    made = min(block.made_us for block in r.blocks if block.height == r.height[entry] + FINALITY)
    r.faults += [Fault(9_000_000, "pause", "base:0"), Fault(9_100_000, "resume", "base:0")]
    change(r, tap, at=0, answered=made - 1)


def confirm_early_under_a_slow_clock(r):
    confirm_just_early(r)
    r.blocks = [block._replace(made_us=block.made_us - HOUR_US) for block in r.blocks]


def confirm_early_after_a_rebase(r):
    r.report["cause_to_rebase"] = True
    add(r.confirmed_position, find(r, "pay", where=lambda row: row < 100), 1)
    row = find(r, "pay")
    change(r, row, at=r.at[200], answered=r.at[200] + 1)


def lie_about_funds(r):
    """Decline a payment that the sender could afford then, though not at every time."""
    row = find_declined(r, lambda row: 3 < r.sender[row] < r.open_at_genesis and r.at[row] < 500_000)
    change(r, row, amount=1)
    change(r, find_declined(r), sender=r.sender[row], answer="confirmed", amount=2**40)


def refuse_a_resend(r):
    row = find(r, "resend", "absent", "confirmed", lambda row: r.at[row] > r.answered[r.sender[row]] + 10_000)
    change(r, row, answer="refused:insufficient_funds")


def leave_unanswered(r):
    change(r, find(r, "pay", "absent"), answer="unknown", answered=60_000_000)


def stay_busy(r):
    change(r, find(r, "pay", "absent"), answer="refused:busy", answered=60_000_000)


def outage(r, start_s, end_s, *nodes):
    r.faults += [Fault(int(at * 1e6), do, node) for at, do in ((start_s, "pause"), (end_s, "resume")) for node in nodes]


def give_up(r, answer, at_s=None):
    """On a tap that was sent in the eighth second."""
    change(r, find(r, "pay", "absent"), answer=answer, answered=EMPTY if at_s is None else int(at_s * 1e6))


def give_up_before_any_fault(r):
    outage(r, 100, 101, "sequencer:0", "sequencer:1")
    give_up(r, "refused:unavailable", 40)


def give_up_after_a_calm_spell(r):
    """It was sent in one outage and ended in another, but the cluster worked for a minute in between."""
    outage(r, 5, 10, "sequencer:0", "sequencer:1")
    outage(r, 70, 90, "sequencer:0", "sequencer:1")
    give_up(r, "refused:unavailable", 80)


def give_up_with_one_replica_down(r):
    outage(r, 5, 100, "sequencer:0")
    give_up(r, "refused:unavailable", 40)


def know_nothing_long_after_a_repair(r):
    outage(r, 5, 9, "sequencer:0", "sequencer:1")
    give_up(r, "unknown")


def know_nothing_before_the_operator_goes(r):
    r.faults += [Fault(100_000_000, "kill", f"sequencer:{n}") for n in range(3)]
    give_up(r, "unknown")


def know_nothing_of_a_payment_for_want_of_followers(r):
    outage(r, 1, 100, "follower:0", "follower:1")
    give_up(r, "unknown")


def forget_though_a_follower_is_up(r):
    outage(r, 1, 100, "follower:0")
    row = find(r, "resend", "absent", "confirmed", lambda row: r.at[r.sender[row]] < r.at[row] - 3_000_000)
    change(r, row, answer="unknown", answered=EMPTY)


def overtake_after_a_rebase(r):
    r.report["cause_to_rebase"] = True
    add(r.confirmed_position, find(r, "pay", where=lambda row: row < 100), 1)
    rows = find(r, "pay"), find(r, "pay", where=lambda row: row < 1500)
    swap_positions(r, *rows)
    for row in rows:
        r.confirmed_position[row] = r.position[row]


def lose_after_one_wipe(r):
    r.faults += [Fault(9_000_000, "wipe", "sequencer:0"), Fault(9_100_000, "start", "sequencer:0")]
    erase(r, find(r, "pay"))


def drop_in_silence(r):
    row = find(r, "pay", where=lambda row: r.sender[row] < 4)
    r.report["cause_to_rebase"] = True
    erase(r, row, dropped=0)


def exit_twice_at_once(r):
    change(r, find(r, "exit"), sender=r.sender[r.queue[-1]])
    change(r, r.queue[-1], kind="exit")


def open_again(r, where=lambda row: True):
    """For a readmit of a fare that its own gate opened for."""
    row = find(r, "readmit", "absent", "refused:already_used",
               lambda row: r.answer[r.sender[row]] == "confirmed" and where(row))
    change(r, row, answer="confirmed", confirmed_position=r.position[r.sender[row]])
    return row


def open_again_after_a_rebase(r):
    """For a rider whose payment no rebase could drop."""
    r.report["cause_to_rebase"] = True
    r.settings["balance"] = 2**64
    open_again(r, lambda row: max(r.sender[r.sender[row]], r.to[r.sender[row]]) < r.open_at_genesis
               and r.sender[r.sender[row]] not in {r.sender[burn] for burn in r.rows("burn", "force-burn", "exit")})


def open_again_before_the_disks_are_lost(r):
    r.faults += [Fault(100_000_000, "wipe", f"sequencer:{n}") for n in range(3)]
    open_again(r)


def open_again_once_a_fixed_block_holds_it(r):
    row = open_again(r)
    lost_at = r.chain[r.batch_height[r.sender[row]] + 41].seen_us + 1
    r.faults += [Fault(lost_at, "wipe", f"sequencer:{n}") for n in range(3)]
    change(r, row, answered=lost_at + 1)


def open_for_a_collected_fare(r):
    row = open_again(r, lambda row: r.answered[r.sender[row]] < r.at[row])
    change(r, r.sender[row], kind="pay")


def open_for_a_fare_from_a_block(r):
    row = find(r, "readmit", "absent", "refused:spent", lambda row: r.outcome[r.sender[row]] == "applied")
    for attempt in r.attempts(row):
        change(r, attempt, answer="unknown", answered=EMPTY)
    change(r, row, answer="confirmed", answered=r.at[row], confirmed_position=r.position[r.sender[row]])


def blame_each_other_after_a_rebase(r):
    """For a fare that could not be paid: each gate is told that another used it."""
    r.report["cause_to_rebase"] = True
    row = find(r, "readmit", "absent", where=lambda row: r.outcome[r.sender[row]] != "applied")
    for attempt in r.attempts(row):
        change(r, attempt, answer="refused:already_used")


RECORD_CASES = [
    ("P1.solvent", lambda r: change_block(r, abandoned(r), claimed=abandoned(r).locked)),
    ("P1.totals", lambda r: change_block(r, r.chain[90], locked=r.chain[90].locked + 1)),
    ("P1.supply", lambda r: change_block(r, r.chain[150], supply=r.chain[150].supply - 1)),
    ("P1.base", lambda r: add(r.base_balance, 7, 1)),
    ("P1.funded", lambda r: change(r, find(r, "deposit"), amount=10**9)),
    ("P1.base", lambda r: setattr(r, "opening_fee", 0)),
    ("P1.funded", lambda r: setattr(r, "fee", r.settings["base_balance"])),
    ("P1.fees", lambda r: r.report.update(fees=r.report["fees"] + 1)),
    ("P1.conserved", lambda r: add(r.base_balance, 7, 1)),
    ("P2.depth", lambda r: delay(r, find(r, "deposit"), 63)),
    ("P2.spendable", confirm_early),
    ("P2.spendable", confirm_just_early),
    ("P2.spendable", confirm_early_under_a_slow_clock),
    ("P2.spendable", confirm_early_after_a_rebase),
    ("P3.deadline", lambda r: delay(r, r.queue[-1], r.deadline + 1)),
    ("P3.order", lambda r: swap_positions(r, *r.queue[5:7])),
    ("P3.skip", lambda r: delay(r, r.queue[0], r.deadline - 1)),
    ("P3.poster", lambda r: change(r, r.queue[3], poster="fallback")),
    ("P3.admitted", lambda r: erase(r, find(r, "force-pay"), answer="refused:busy")),
    ("P3.admitted", lambda r: erase(r, find(r, "force-pay"), answer="refused:nonce_used")),
    ("P4.reorg", fork_too_deep),
    ("P4.settled", lambda r: change_block(r, abandoned(r), state_root="00")),
    ("P4.final", lambda r: change(r, r.by_position[-1], batch_height=r.tip - 63)),
    ("P4.linked", lambda r: change_block(r, r.chain[20], parent="00")),
    ("P5.once", pay_twice),
    ("P5.claimable", lambda r: erase(r, find(r, "claim"), answer="refused:bad_proof")),
    ("P5.amount", lambda r: add(r.moved, find(r, "claim"), 1)),
    ("P5.final", lambda r: change(r, row := find(r, "claim"), height=r.batch_height[r.sender[row]] + 63)),
    ("P5.answer", lambda r: change(r, find(r, "claim", "absent"), answer="accepted")),
    ("P5.turn", exit_twice_at_once),
    ("P6.receipt", lambda r: add(r.moved, find(r, "exit"), -1)),
    ("P6.receipt", lambda r: change(r, find(r, "force-pay"), outcome="failed:insufficient_funds", moved=0)),
    ("P6.order", lambda r: change(r, find(r, "pay"), position=0)),
    ("P6.balance", lambda r: add(r.rollup_balance, 7, 1)),
    ("P6.nodes", lambda r: r.report["state_roots"].update({"follower:1": "00"})),
    ("P7.kept", lambda r: erase(r, find(r, "pay"))),
    ("P7.kept", lose_after_one_wipe),
    ("P7.dropped", drop_in_silence),
    ("P7.position", lambda r: add(r.confirmed_position, find(r, "pay"), 1)),
    ("P7.order", lambda r: swap_positions(r, find(r, "pay"), find(r, "pay", where=lambda row: row < 500))),
    ("P7.order", overtake_after_a_rebase),
    ("P8.refused", lambda r: change(r, find(r, "pay"), answer="refused:unavailable")),
    ("P8.reason", lambda r: change(r, find(r, "forge", "absent"), answer="refused:nonce_used")),
    ("P8.reason", lie_about_funds),
    ("P8.resend", refuse_a_resend),
    ("P8.answered", leave_unanswered),
    ("P8.answered", stay_busy),
    ("P8.answered", lambda r: change(r, find(r, "pay", "absent"), answer="unknown", answered=EMPTY)),
    ("P8.answered", give_up_before_any_fault),
    ("P8.answered", give_up_after_a_calm_spell),
    ("P8.answered", give_up_with_one_replica_down),
    ("P8.answered", know_nothing_long_after_a_repair),
    ("P8.answered", know_nothing_before_the_operator_goes),
    ("P8.answered", know_nothing_of_a_payment_for_want_of_followers),
    ("P8.answered", forget_though_a_follower_is_up),
    ("P8.refused", lambda r: change(r, find(r, "pay"), answer="refused:busy")),
    ("P8.accepted", lambda r: erase(r, find(r, "deposit"))),
    ("P8.caught-up", lambda r: r.report["state_roots"].pop("base:2")),
    ("P9.admitted", lambda r: erase(r, find(r, "exit"), answer="refused:turn_passed")),
    ("P8.reason", lambda r: change(r, find(r, "readmit", "absent"), answer="refused:no_payer_proof")),
    ("P8.reason", lambda r: change(r, find(r, "readmit", "absent"), answer="refused:bad_payer_proof")),
    ("P11.once", open_again),
    ("P11.once", open_again_after_a_rebase),
    ("P11.once", open_again_before_the_disks_are_lost),
    ("P11.once", open_again_once_a_fixed_block_holds_it),
    ("P11.once", open_for_a_collected_fare),
    ("P11.copied", open_for_a_fare_from_a_block),
    ("P11.used", lambda r: change(r, find(r, "admit"), answer="refused:already_used")),
    ("P11.used", lambda r: change(r, find(r, "admit"), answer="refused:spent")),
    ("P11.used", lambda r: change(r, find(r, "admit", "absent"), answer="refused:spent")),
    ("P11.used", blame_each_other_after_a_rebase),
    ("P8.reason", lambda r: change(r, find(r, "resend", "absent", "confirmed"), answer="refused:already_used")),
    ("run.format", lambda r: r.row.pop()),
    ("run.report", lambda r: r.report["wait_ms"].update(p99=0.001)),
    ("run.faults", lambda r: r.faults.clear()),
]


def charge_a_declined_try(r: Record) -> None:
    row = find(r, "resend", "absent", "confirmed", lambda row: r.at[row] > r.answered[r.sender[row]])
    change(r, r.sender[row], answer="refused:insufficient_funds")


def charge_an_order_twice(r: Record) -> None:
    second = find(r, "pay", where=lambda row: r.sender[row] == 0)
    first = find(r, "pay", where=lambda row: r.sender[row] == 0 and row < second)
    change(r, second, nonce=r.nonce[first])


def pay_from_before_the_account(r: Record) -> None:
    row = find(r, "pay", where=lambda row: r.sender[row] >= r.open_at_genesis)
    change(r, row, nonce=first_try_at(r.opened_at[r.sender[row]] + FINALITY - 1))


ORDER_CASES = [
    ("P12.declined", charge_a_declined_try),
    ("P12.posted", lambda r: erase(r, find_declined(r))),
    ("P6.receipt", charge_an_order_twice),
    ("P6.receipt", pay_from_before_the_account),
    ("P8.reason", lambda r: change(r, find(r, "forge", "absent"), answer="refused:declined")),
    ("P8.reason", lambda r: change(r, find_declined(r, lambda row: r.sender[row] < r.open_at_genesis), answer="refused:nonce_used")),
    ("run.format", lambda r: change(r, find(r, "pay"), nonce=7)),
]


def flip(export, height, offset):
    block = bytearray(export[height])
    block[offset] ^= 1
    export[height] = bytes(block)


def repeat_last_transaction(r, export):
    """Pay the last claim of a block twice."""
    height = r.height[find(r, "claim")]
    start = export[height].rindex(export[height][chain.HEADER.size + 4:][:32] + bytes([chain.CLAIM])) - 4
    export[height] += export[height][start:][:4 + int.from_bytes(export[height][start:start + 4], "big")]


def flip_in_transaction(export, height, kind, offset):
    chain_id = export[height][chain.HEADER.size + 4:][:32]
    flip(export, height, export[height].index(chain_id + bytes([kind])) + offset)


def find_guaranteed(r):
    return find(r, "pay", answer="confirmed", where=lambda row: r.guaranteed[row])


FLOAT_CASES = [
    ("P7.guaranteed", lambda r: erase(r, find_guaranteed(r))),
    ("P7.listed", lambda r: change(r, find(r, "pay", where=lambda row: not r.guaranteed[row]), outcome="covered")),
    ("P7.listed", lambda r: change(r, find(r, "pay", where=lambda row: not r.guaranteed[row]), guaranteed=1, answered=0)),
    ("P12.refused", lambda r: change(r, find_declined(r), outcome="covered")),
    ("P6.receipt", lambda r: change(r, find_guaranteed(r), outcome="covered")),
    ("P6.balance", lambda r: r.report.update(float=r.report["float"] - 1)),
]

CHAIN_CASES = [
    ("chain.genesis", lambda r, export: flip(export, 0, chain.accounts_at(export[0]) + 8 + 40)),
    ("chain.genesis", lambda r, export: flip(export, 0, chain.OWNER_AT + 7)),
    ("chain.header", lambda r, export: flip(export, min(r.tip, len(export) - 1), chain.HEADER.size - 60)),
    ("chain.record", lambda r, export: add(r.batch_height, r.by_position[-1], 1)),
    ("chain.rules", lambda r, export: flip_in_transaction(export, r.batch_height[find(r, "pay")], chain.BATCH, 45)),
    ("chain.signature", lambda r, export: flip_in_transaction(
        export, r.height[r.queue[0]], {"deposit": 4, "force-pay": 12, "force-burn": 13, "exit": 9}[r.kind[r.queue[0]]], 160)),
    ("P5.once", repeat_last_transaction),
    ("P5.proof", lambda r, export: flip_in_transaction(export, r.height[find(r, "claim")], chain.CLAIM, 78)),
    ("P5.proof", lambda r, export: flip_in_transaction(export, r.height[find(r, "claim")], chain.CLAIM, 37)),
    ("P5.turn", lambda r, export: flip_in_transaction(export, r.height[find(r, "exit")], chain.EXIT, 115)),
    ("chain.genesis", lambda r, export: setattr(r, "fee", 0)),
    ("P6.root", lambda r, export: change_block(r, r.chain[-1], state_root="00")),
]


def some_read(r, role, share):
    chosen = [read for read in r.reads if read["role"] == role and read["account"] == 0]
    return chosen[int(share * len(chosen))]


def answer_from_the_past(role):
    return lambda r: some_read(r, role, 0.9).update(reply=some_read(r, role, 0.5)["reply"])


def last_event(r, state, **cells):
    return next((message["events"], event) for message in reversed(r.events) for event in message.get("events") or ()
                if event["state"] == state and cells.items() <= event.items())


def withhold(state, **cells):
    return lambda r: list.remove(*last_event(r, state, **cells))


def take_back_a_final_event(r):
    r.events.append(dict(events=[dict(last_event(r, "final", kind="deposit")[1], state="reverted", reverts="final")]))


def call_final_at_63(r):
    event = last_event(r, "final", kind="deposit")[1]
    event["height"] = event["batch_height"] + FINALITY - 1


def call_final_before_the_block_is_made(r):
    """By a microsecond, and naming the right height."""
    events, event = last_event(r, "final", kind="deposit")
    message = next(message for message in r.events if message.get("events") is events)
    message["heard_us"] = clock_start(r) + r.reached[event["batch_height"] + FINALITY] - 1


READER_CASES = [
    ("read.tip", answer_from_the_past("base")),
    ("read.block", lambda r: some_read(r, "base", 0.5)["reply"].update(hash="00")),
    ("read.confirmed", answer_from_the_past("gateways")),
    ("read.behind", answer_from_the_past("followers")),
    ("read.proof", lambda r: some_read(r, "followers", 0.5)["reply"]["final"].update(balance="1")),
    ("watch.left", withhold("reverted", reverts="observed", kind="deposit")),
    ("watch.missed", withhold("final", kind="deposit")),
    ("watch.reverted", take_back_a_final_event),
    ("watch.credited", lambda r: (event := last_event(r, "credited")[1]).update(batch_height=event["queue_height"] + 63)),
    ("watch.final", lambda r: last_event(r, "final", kind="deposit")[1].update(amount=0)),
    ("watch.deep", call_final_at_63),
    ("watch.deep", call_final_before_the_block_is_made),
]


def signatures_agree_with_vectors():
    cases = json.loads(VECTORS.read_text())["signatures"]
    requests = [bytes.fromhex(case["request"]) for case in cases]
    return [signature.is_valid(r[33:66], r[:123], r[123:]) for r in requests] == [c["valid"] for c in cases]


def tickets_agree_with_vectors():
    cases = json.loads(VECTORS.read_text())["tickets"]
    return all(signature.ticket_fault(bytes.fromhex(case["ticket"])) == case["result"] for case in cases)


def addresses_agree_with_vectors():
    cases = json.loads(VECTORS.read_text())["addresses"]["valid"]
    return all(key_of(case["address"]).hex() == case["key"] for case in cases)


def windows_agree_with_vectors() -> bool:
    """No workload lasts until a gap ages."""
    vectors = json.loads(VECTORS.read_text())
    earlier, current = Accounts([10**6], 1, width=8), Accounts([10**6], 1, width=64)
    current.version_5_from = 0
    for accounts, cases in (earlier, vectors["order_window"]), (current, vectors["version_5"]["order_window"]):
        for case in cases:
            outcome, _ = accounts.spend(0, 0, 1 if case["funded"] else 10**7, int(case["nonce"], 16), case["time"])
            if (outcome.partition(":")[2], accounts.gaps_hash(0).hex()) != (case["result"], case["gaps_hash"]):
                return False
    return True


def appointments_agree_with_vectors(record: Record) -> bool:
    """No workload has one. This one turns orders on, and cannot be taken twice."""
    vectors, verdict = json.loads(VECTORS.read_text()), Verdict(record)
    ownerless = chain.Chain(bytes.fromhex(vectors["genesis"]), record, verdict)
    verdict.counts.clear()  # it is not the record's genesis
    appointment = bytes.fromhex(vectors["appointment"]["tx"])
    ownerless.take_appointment(appointment, b"")
    taken = not verdict.counts and (ownerless.appointed.hex(), ownerless.rollup.orders_from) == (vectors["appointment"]["sequencer"], 1)
    ownerless.take_appointment(appointment, b"")
    return taken and set(verdict.counts) == {"chain.rules", "chain.signature"}


def main(directory):
    def load():
        record = Record(directory, directory)
        record.index()
        return record, list(chain.read_export(directory / "chain.bin"))

    record, export = load()
    results = [("the honest record passes", not check(record, iter(export)).counts),
               ("the signature vectors agree", signatures_agree_with_vectors()),
               ("the ticket vectors agree", tickets_agree_with_vectors()),
               ("the address vectors agree", addresses_agree_with_vectors()),
               ("the window vectors agree", windows_agree_with_vectors()),
               ("the appointment vector agrees", appointments_agree_with_vectors(record)),
               ("the vectors of version 5 agree", version5.agrees(json.loads(VECTORS.read_text())))]
    has_reads = bool(record.reads)
    cases = RECORD_CASES + ORDER_CASES + FLOAT_CASES
    for rule, doctor in READER_CASES if has_reads else cases:
        record, _ = load()
        doctor(record)
        results.append((f"{rule} is caught", rule in check(record).counts))
    for rule, doctor in () if has_reads else CHAIN_CASES:
        record, export = load()
        doctor(record, export)
        results.append((f"{rule} is caught, with the chain", rule in check(record, iter(export)).counts))
    for what, passed in results:
        print("ok    " if passed else "FAILED", what)
    if not has_reads:
        print(f"not tried: {len(READER_CASES)} cases that need the files of reader.py, from a run on a cluster that it can read")
    return not all(passed for _, passed in results)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
