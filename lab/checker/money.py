"""P1 to P6 and P9, from the record alone: runs the rows in their recorded order, and compares."""

from bisect import bisect_left
from collections import Counter, defaultdict
from math import inf

from model import DEEPEST_REORG, FINALITY, GRACE, Accounts
from record import BURNS, EMPTY, FARES, FORCED, VOIDABLE


class Timeline(dict):
    """Lists (position, balance afterwards) for each account that a refusal or a reader was about."""

    def between(self, account, last, first):
        """The balances that it had after position `last` had run, and before `first` did."""
        steps = self[account]
        start, end = (bisect_left(steps, place, key=lambda step: step[0]) for place in (last + 1, first))
        return [balance for _, balance in steps[start - 1:max(start, end)]]


def execute(record, verdict):
    """Check each receipt and header. Return the final accounts, and a Timeline."""
    r = record
    accounts = Accounts(r.first_balances, r.slots)
    doubted = [r.original(row) for row, answer in enumerate(r.answer)
               if answer.startswith(("refused:insufficient", "refused:unknown"))]
    watched = {account for row in doubted for account in (r.sender[row], r.to[row])}
    watched.update(read["account"] for read in r.reads)
    timeline = Timeline((account, [(EMPTY, accounts.balance[account])]) for account in watched)
    supply_before: list[int] = []  # each block
    height = 0
    for position, row in enumerate(r.by_position):
        if row == EMPTY:
            continue
        if r.batch_height[row] != height:
            verdict.require(r.batch_height[row] > height, "P6.order", "ran after a later batch", row)
            height = r.batch_height[row]
            supply_before += [accounts.supply] * (height + 1 - len(supply_before))
        kind, sender, to = r.kind[row], r.sender[row], r.to[row]
        if kind == "deposit":
            result = accounts.deposit(to, r.amount[row], r.height[row])
        elif kind == "exit":
            result = accounts.exit(sender)
        elif kind == "forge":
            result = "failed:bad_signature", 0
        else:
            # The record lacks a batch's clock, so take the latest that it can have. chain.py has the true one.
            time = r.height[row] if kind in FORCED else max(0, height - FINALITY)
            result = spend(r, accounts, row, time)
        if result != (r.outcome[row], r.moved[row]):
            verdict.broken("P6.receipt", f"moved {r.moved[row]}, but the model gives {result}", row)
        for account in (sender, to):
            if account in timeline:
                timeline[account].append((position, accounts.balance[account]))
    supply_before += [accounts.supply] * (r.tip + 2 - len(supply_before))
    for block in r.chain:
        verdict.equal(block.supply, supply_before[max(0, block.height - FINALITY) + 1],
                      "P1.supply", f"the settled supply in block {block.height}")
    return accounts, timeline


def spend(r, accounts, row, time):
    """The record does not show an operation's mode, so this goes by its outcome. chain.py has the true one."""
    kind, sender, amount, nonce = r.kind[row], r.sender[row], r.amount[row], r.nonce[row]
    to = None if kind in BURNS else r.to[row]
    if kind not in FORCED and r.outcome[row] in VOIDABLE:
        outcome, moved = accounts.void(sender, to is not None, amount, nonce, time, inf, r.outcome[row].removeprefix("failed:"))
        return outcome.replace("voided", "failed"), moved
    if kind in FARES and r.outcome[row] == "covered":
        outcome, moved = accounts.cover(sender, to, amount, nonce, time, inf, r.open_at_genesis)
        return "covered" if outcome.startswith("covered") else outcome, moved
    return accounts.spend(sender, to, amount, nonce, time, forced=kind in FORCED)


def check_bridge(record, verdict):
    r = record
    for block in r.blocks:
        verdict.require(block.supply + block.claimed <= block.locked, "P1.solvent",
                        f"block {block.height} {block.hash} owes more than is locked")
    moves = defaultdict(list)
    for row in r.rows("deposit", "claim"):
        if r.height[row] != EMPTY:
            moves[r.height[row]].append(row)
    locked, claimed = sum(r.first_balances), 0
    base = [r.settings.get("base_balance", 0)] * r.slots
    base[r.open_at_genesis] = 0
    began = locked + sum(base)
    fees, opened = 0, set()
    for block in r.chain:
        # A claim's place within a block is not recorded, so let its claims fund its deposits.
        for row in sorted(moves[block.height], key=r.queue_index.__getitem__):
            if r.kind[row] == "claim":
                claimed += r.moved[row]
                base[r.sender[r.sender[row]]] += r.moved[row]
            else:
                opens = r.to[row] >= r.open_at_genesis and r.to[row] not in opened
                opened.add(r.to[row])
                fee = r.fee + (r.opening_fee if opens else 0)
                fees += fee
                locked += r.amount[row]
                base[r.sender[row]] -= r.amount[row] + fee
                verdict.require(base[r.sender[row]] >= 0, "P1.funded", "locked money it lacked", row)
        verdict.equal((block.locked, block.claimed), (locked, claimed), "P1.totals",
                      f"(locked, claimed) in block {block.height}")
    for number, found in zip(r.listed, r.base_balance):
        if found != (expected := base[r.place(number)]):
            verdict.equal(found, expected, "P1.base", f"the base balance of {number}")
    verdict.equal(r.report["fees"], fees, "P1.fees", "the fee account's balance")
    held = sum(r.base_balance) + r.report["fees"] + r.chain[-1].locked - r.chain[-1].claimed
    verdict.equal(held, began, "P1.conserved", "the money in base accounts and the bridge")


def check_queue(record, verdict):
    r, overdue_after = record, record.deadline - GRACE
    for index, row in enumerate(r.queue):
        verdict.equal(r.queue_index[row], index, "P3.order", "its queue index", row)
        if r.position[row] == EMPTY:
            verdict.broken("P3.deadline", "is in the queue, and was never processed", row)
            continue
        age = r.batch_height[row] - r.height[row]
        verdict.require(age >= FINALITY, "P2.depth", f"was processed after {age} blocks", row)
        verdict.require(age <= r.deadline, "P3.deadline", f"was processed after {age} blocks", row)
        earliest = {"fallback": overdue_after, "last-call": r.deadline}.get(r.poster[row], 0)
        verdict.require(age >= earliest, "P3.poster", f"a {r.poster[row]} took it at age {age}", row)
    for earlier, row in zip(r.queue, r.queue[1:]):
        verdict.require(r.height[earlier] <= r.height[row] and r.position[earlier] < r.position[row],
                        "P3.order", f"overtook row {earlier}", row)

    sequencer_blocks = {height for height, poster in zip(r.batch_height, r.poster) if poster == "sequencer"}
    for height, batch_height in {(r.height[row], r.batch_height[row]) for row in r.queue}:
        verdict.require(sequencer_blocks.isdisjoint(range(height + overdue_after, batch_height)),
                        "P3.skip", f"a sequencer batch passed over the overdue entries of block {height}")

    deposited: dict[int, int] = {}  # when each account's first deposit was known to be in the queue
    for row in r.queue:
        if r.kind[row] == "deposit":
            deposited.setdefault(r.to[row], r.answered[row])
    reorgs = any(fault.do == "reorg" for fault in r.faults)
    for row in r.rows(*FORCED, "exit"):
        if r.height[row] == EMPTY:
            sender, is_exit = r.sender[row], r.kind[row] == "exit"
            known = sender < r.open_at_genesis or (not reorgs and deposited.get(sender, r.at[row]) < r.at[row])
            possible = {
                "refused:unknown_account": not known,
                "refused:nonce_used": not is_exit and r.may_be_closed(row),
            }
            verdict.require(possible.get(r.answer[row]), "P9.admitted" if is_exit else "P3.admitted",
                            "was validly signed, and is not in the queue", row)


def check_exits(record, verdict):
    """An account's exit is queued only once its last one is final."""
    r = record
    last: dict[int, int] = {}
    for row in r.queue:
        if r.kind[row] == "exit":
            earlier = last.get(r.sender[row])
            verdict.require(earlier is None or r.height[row] >= r.batch_height[earlier] + FINALITY, "P5.turn",
                            f"was queued while the exit in row {earlier} was pending", row)
            last[r.sender[row]] = row


def check_forks(record, verdict):
    r = record
    by_hash = {block.hash: block for block in r.blocks}
    ordered = max((fault["depth"] for fault in r.settings.get("faults") or () if fault["do"] == "reorg"), default=0)
    for block in r.blocks:
        if block.canonical:
            continue
        ancestor = block
        while not ancestor.canonical and ancestor.parent in by_hash:
            ancestor = by_hash[ancestor.parent]
        verdict.require(ordered and block.height - ancestor.height <= DEEPEST_REORG, "P4.reorg",
                        f"block {ancestor.height + 1} was replaced under block {block.height}")
        if block.height > r.tip:
            verdict.broken("P4.reorg", f"the height fell from {block.height}")
            continue
        rival = r.chain[block.height]
        verdict.equal((block.supply, block.state_root), (rival.supply, rival.state_root),
                      "P4.settled", f"the final state in abandoned block {block.height}")
    last_batch = max(r.batch_height, default=EMPTY)
    verdict.require(last_batch == EMPTY or last_batch + FINALITY <= r.tip, "P4.final",
                    f"the batch in block {last_batch} is reported as final at height {r.tip}")


def check_claims(record, verdict):
    r = record
    for burn, claims in r.claims.items():
        paid = [row for row in claims if r.outcome[row] == "applied"]
        burned = r.outcome[burn] == "applied"
        verdict.require(len(paid) <= burned, "P5.once", f"was paid {len(paid)} times", burn)
        verdict.require(paid or not burned, "P5.claimable", "was claimed, and never paid", burn)
        for row in paid:
            verdict.equal(r.moved[row], r.moved[burn], "P5.amount", "the payout", row)
            verdict.require(r.height[row] >= r.batch_height[burn] + FINALITY, "P5.final",
                            "was paid before the burn was final", row)
        for row in claims:
            truth = "refused:already_claimed" if paid else "refused:not_found"
            truth = "accepted" if row in paid else truth
            if r.answer[row] != "unknown":
                verdict.equal(r.answer[row], truth, "P5.answer", "the answer", row)


def check_final_state(record, verdict, accounts, keys):
    r = record
    for number, found in zip(r.listed, r.rollup_balance):
        if found != (expected := accounts.balance[r.place(number)] or 0):
            verdict.equal(found, expected, "P6.balance", f"the rollup balance of {number}")
    verdict.equal(r.report["float"], accounts.balance[r.open_at_genesis], "P6.balance", "the float")
    root = r.chain[-1].state_root
    if keys:
        verdict.equal(root, accounts.root(keys).hex(), "P6.root", "the last header's state root")
    verdict.require(r.report["state_roots"], "P6.nodes", "no node gave a root")
    for node, found in r.report["state_roots"].items():
        verdict.equal(found, root, "P6.nodes", f"the state root of {node}")
    verdict.notes.update(Counter(f"entries processed by {r.poster[row]}" for row in r.queue))
