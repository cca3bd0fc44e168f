"""Decodes an exported chain from docs/protocol.md alone, runs it, and compares it with the record.

Every header field is worked out again. State roots and signatures cost too much in Python to
check them all, so each gets a budget, spread over the chain.
"""

from collections import Counter, deque, namedtuple
from math import inf
from struct import Struct, pack, unpack_from

import signature
from model import (
    EXIT_LIFETIME,
    FINALITY,
    FLOAT_KEY,
    GRACE,
    LATE_BLOCKS,
    ZERO_HASH,
    Accounts,
    follow_path,
    is_try,
    merkle_root,
    tagged_hash,
)
from record import BURNS, EMPTY, FORCED

PAY, BURN, TRANSFER, DEPOSIT, BATCH, FALLBACK, LAST_CALL, CLAIM, EXIT = range(1, 10)
LEAF_BUDGET = 1_000_000
SIGNATURE_BUDGET = 200

ADMITTED_PAY, APPOINTMENT, FORCED_PAY, FORCED_BURN, REFUND, FORCED_REFUND, UPGRADE = range(10, 17)
FORCED_KINDS = {FORCED_PAY: PAY, FORCED_BURN: BURN, FORCED_REFUND: PAY}
COVERED, DRAW = 16, 32  # modes, as are these:
VOIDS = {48: "insufficient_funds", 64: "unknown_payee", 80: "below_fee"}
MAGIC = b"kestrel genesis 5\n"
# How many bytes lie between the parameters and the accounts: the owner, and the byte 5.
BEFORE_ACCOUNTS = {b"kestrel genesis 3\n": 0, b"kestrel genesis 4\n": 33, MAGIC: 34}
PARAMETERS = Struct(">32s?33sQQ44s33sQQQ32s")
Parameters = namedtuple("Parameters", """salt development sequencer block_time deadline space
    fee_account fee opening_fee gap_bond allocations""")
OWNER_AT = len(MAGIC) + PARAMETERS.size
BURN_LEAF = Struct(">BI33sQ32s")  # kind, sender, recipient, amount, request
HEADER = Struct(">Q32sQQ32sQQQ32sQ32sQQQQQ32sQQQ32sQ32sQQ")
Header = namedtuple("Header", """height parent fork time transactions locked claimed queue_length queue_hash
    batch_number batch_id batch_clock clock processed settled_height settled_number settled_id settled_clock
    position accounts state_root burns burn_root supply burned""")
Entry = namedtuple("Entry", "height kind sender to amount nonce expiry id")
Operation = namedtuple("Operation", "mode kind sender to amount nonce expiry sale signature")  # `to` is an index or a key


def read_export(path):
    """Yield the genesis and then each block (docs/cli.md, "Replay")."""
    with open(path, "rb") as file:
        if file.readline() != b"kestrel export 1\n":
            raise ValueError(f"{path} is not an export")
        while length := int.from_bytes(file.read(8), "big"):
            yield file.read(length)


def read_varint(data, at):
    value = shift = 0
    while (byte := data[at]) >= 128:
        value |= (byte - 128) << shift
        shift, at = shift + 7, at + 1
    return value | byte << shift, at + 1


def accounts_at(genesis: bytes) -> int:
    if genesis[:len(MAGIC)] not in BEFORE_ACCOUNTS:
        raise ValueError("the export's genesis is not of version 3, 4 or 5")
    return OWNER_AT + BEFORE_ACCOUNTS[genesis[:len(MAGIC)]]


def read_accounts(genesis):
    """The columns of keys, base balances and rollup balances."""
    return tuple(zip(*Struct(">33sQQ").iter_unpack(genesis[accounts_at(genesis) + 8:])))


def read_operation(batch, at):
    """Return an operation other than an advance, and where it ends."""
    mode, kind, at = batch[at] // 16 * 16, batch[at] % 16, at + 1
    forms = {0: (PAY, BURN, ADMITTED_PAY, REFUND), COVERED: (PAY, ADMITTED_PAY), DRAW: (PAY,)}
    if kind not in ((PAY, BURN, REFUND) if mode in VOIDS else forms.get(mode, ())):
        raise ValueError(f"no operation starts with {mode + kind}")
    if kind == ADMITTED_PAY:
        if not any(batch[at:at + 8]):
            raise ValueError("an encrypted attempt of 0")
        kind, at = PAY, at + 8
    sender, at = read_varint(batch, at)
    if kind == BURN or VOIDS.get(mode) == "unknown_payee":
        to, at = batch[at:at + 33], at + 33
    else:
        to, at = read_varint(batch, at)
    amount, at = read_varint(batch, at)
    nonce, at = read_varint(batch, at)
    expiry, at = read_varint(batch, at)
    sale, at = read_varint(batch, at) if kind == REFUND else (None, at)
    signed = batch[at:at + 64]
    if mode == DRAW and any(signed) or kind == REFUND and max(amount, expiry) >= 2**32:
        raise ValueError("a draw with a signature, or a refund that does not fit")
    return Operation(mode, kind, sender, to, amount, nonce, expiry, sale, signed), at + 64


class Chain:
    """A second implementation of sections 4 to 10, for blocks that claim to be valid."""

    def __init__(self, genesis, record, verdict, strangers=()):
        """The strangers are keys that blocks may name, and that the genesis lacks."""
        self.record, self.verdict = record, verdict
        start = accounts_at(genesis)
        encoded, owner = genesis[len(MAGIC):OWNER_AT], genesis[OWNER_AT:start][:33]
        self.parameters = parameters = Parameters(*PARAMETERS.unpack(encoded))
        self.id, self.sequencer = tagged_hash(10, encoded), parameters.sequencer
        self.epoch, self.appointed, self.owner = int(bool(owner)), self.sequencer, owner or self.sequencer
        opened, = unpack_from(">I", genesis, start + 4)
        self.keys, base, rollup = read_accounts(genesis)
        self.keys += tuple(strangers)
        count = len(self.keys)
        self.number = {key: number for number, key in enumerate(self.keys)}
        self.deadline = parameters.deadline
        verdict.equal(parameters.allocations, tagged_hash(9, genesis[OWNER_AT:]), "chain.genesis", "the allocations hash")
        orders_from = 0 if owner else inf
        self.base, self.rollup = Accounts(base, count, orders_from), Accounts(rollup[:opened], count, orders_from)
        for layer in self.base, self.rollup:
            layer.version_5_from = 0 if genesis.startswith(MAGIC) else inf
            layer.gap_bond = parameters.gap_bond
        self.late_blocks = 0
        self.locked, self.claimed, self.height = self.rollup.supply, 0, 0
        self.index = list(range(opened)) + [None] * (count - opened)  # on the rollup, from when a deposit is queued
        self.announced = opened
        self.turn: Counter[int] = Counter()
        self.last_exit: Counter[int] = Counter()
        self.waiting: deque[Entry] = deque()
        self.queue, self.marks = [], [(0, ZERO_HASH)]
        self.batch, self.batch_clock, self.clock, self.position = (0, ZERO_HASH), 0, 0, 0
        self.burns, self.burn_rows, self.burn_roots, self.paid = [], [], {0: ZERO_HASH}, {}
        self.unlisted = []  # what ran at positions that no row has
        self.settlements = []
        self.rooted: tuple[int | None, bytes | None] = None, None
        self.root_every, self.verify_every, self.last_rooted = 1, 1, 0
        if record:
            self.compare_genesis()
        self.settle()

    def compare_genesis(self):
        r, p = self.record, self.parameters
        self.verdict.equal((p.fee, p.opening_fee, p.gap_bond), (r.fee, r.opening_fee, 0),
                           "chain.genesis", "(fee, opening fee, gap bond)")
        self.verdict.equal((len(self.keys), len(self.rollup.opened), self.deadline),
                           (r.slots, len(r.first_balances), r.deadline), "chain.genesis", "(accounts, open, D)")
        self.root_every = 1 + r.tip * len(self.keys) // LEAF_BUDGET
        self.verify_every = 1 + len(r.by_position) // SIGNATURE_BUDGET
        self.last_rooted = r.tip - FINALITY

    def is_version_5(self):
        return self.height >= self.rollup.version_5_from

    def overdue(self):
        return max(0, self.height - (self.deadline - GRACE))

    def rule(self, condition, rule, text):
        self.verdict.require(condition, rule, f"block {self.height}: {text}")

    def run_block(self, block):
        self.height += 1
        self.sequencer = self.appointed
        self.mark, ids, at, batch_before = self.marks[-1], [], HEADER.size, self.batch
        while at < len(block):
            length, = unpack_from(">I", block, at)
            transaction, at = block[at + 4:at + 4 + length], at + 4 + length
            self.rule(transaction[:32] == self.id, "chain.rules", "a transaction of another chain")
            ids.append(tagged_hash(4, transaction[:209] if transaction[32] == BATCH else transaction))
            take = {BATCH: self.take_batch, FALLBACK: self.take_fallback, LAST_CALL: self.take_fallback,
                    CLAIM: self.take_claim, APPOINTMENT: self.take_appointment,
                    UPGRADE: self.take_appointment}.get(transaction[32], self.take_request)
            take(transaction, ids[-1])
        self.marks.append(self.mark)
        self.move_batch_clock(took_batch=self.batch != batch_before)
        self.rule(not self.waiting or self.waiting[0].height + self.deadline > self.height,
                  "P3.deadline", "an entry is past its deadline")
        credited = self.locked - sum(entry.amount for entry in self.waiting if entry.kind == DEPOSIT)
        self.rule(self.rollup.supply + self.rollup.burned == credited, "P1.supply", "money is not conserved")
        self.settle()
        self.compare_header(block[:HEADER.size], ids)

    def move_batch_clock(self, took_batch):
        """Sections 10.7 and 10.9."""
        if took_batch:
            self.late_blocks = self.late_blocks + 1 if self.batch_clock < self.overdue() else 0
        if self.late_blocks == LATE_BLOCKS:
            self.late_blocks, self.batch_clock = 0, self.overdue()
            self.clock = max(self.clock, self.batch_clock)
        if self.rollup.version_5_from == self.height + 1:
            self.batch_clock = self.clock

    def settle(self):
        """Note what the header 64 blocks from now must say. A root of None is not checked."""
        if self.rooted[0] != self.position:
            wanted = self.height % self.root_every == 0 or self.height == self.last_rooted
            self.rooted = (self.position, self.rollup.root(self.keys)) if wanted else (None, None)
        if len(self.burns) not in self.burn_roots:
            self.burn_roots[len(self.burns)] = merkle_root(self.burns)
        self.settlements.append((self.height, *self.batch, self.clock, self.position, len(self.rollup.opened),
                                 self.rooted[1], len(self.burns), self.burn_roots[len(self.burns)],
                                 self.rollup.supply, self.rollup.burned))

    def settled(self):
        return self.settlements[max(0, self.height - FINALITY)]

    def header(self, parent, ids):
        """What the latest block's header must say. Fields of None are not known."""
        return Header(self.height, parent, None, None, tagged_hash(7, b"".join(ids)),
                      self.locked, self.claimed, *self.mark, *self.batch, self.batch_clock, self.clock,
                      len(self.queue) - len(self.waiting), *self.settled())

    def compare_header(self, encoded, ids):
        found, seen = Header(*HEADER.unpack(encoded)), self.record.chain[self.height]
        expected = self.header(bytes.fromhex(seen.parent), ids)
        for name, value, truth in zip(Header._fields, found, expected):
            if truth is not None:
                value, truth = (cell.hex() if isinstance(cell, bytes) else cell for cell in (value, truth))
                self.verdict.equal(value, truth, "chain.header", f"{name} in block {self.height}")
        self.verdict.notes["headers whose state root was computed again"] += expected.state_root is not None
        self.verdict.equal((seen.hash, seen.locked, seen.claimed, seen.supply, seen.state_root),
                           (tagged_hash(8, encoded).hex(), found.locked, found.claimed, found.supply,
                            found.state_root.hex()), "chain.record", f"block {self.height} in blocks.csv")

    def verify(self, key, message, signed):
        self.rule(signature.is_valid(key, message, signed), "chain.signature", "a signature is not valid")
        self.verdict.notes["signatures verified"] += 1

    def take_request(self, request, request_id):
        kind, sender, to, amount, nonce, expiry = unpack_from(">B33s33sQQQ", request, 32)
        if kind in (REFUND, FORCED_REFUND):
            amount, _, nonce, expiry = unpack_from(">IQQI", request, 99)
        if kind not in (TRANSFER, DEPOSIT, EXIT):
            self.rule(kind in (FORCED_KINDS if self.is_version_5() else (PAY, BURN)), "chain.rules", "a request at the wrong door")
        kind = FORCED_KINDS.get(kind, kind)
        if len(self.queue) % self.verify_every == 0:
            self.verify(sender, request[:123], request[123:])
        entry = Entry(self.height, kind, self.number[sender], self.number[to], amount, nonce, expiry, request_id)
        self.rule(kind != TRANSFER, "chain.record", "a transfer, which no row sends")
        self.rule(expiry >= self.height, "chain.rules", "an expired request")
        if kind == DEPOSIT:
            self.take_deposit(entry)
        else:
            self.rule(self.index[entry.sender] is not None, "chain.rules", "a request from no account")
            if is_try(nonce) and self.height >= self.rollup.orders_from:
                self.rule(self.rollup.in_force(nonce, self.height), "chain.rules", "a try that is not in force")
        if kind == EXIT:
            self.take_exit(entry)
        self.queue.append(entry)
        self.waiting.append(entry)
        self.mark = len(self.queue), tagged_hash(6, self.mark[1] + pack(">Q", self.height) + request_id)

    def take_deposit(self, entry):
        """Every account of a workload has a base account from the genesis, so only the rollup's is ever opened."""
        fee = self.parameters.fee
        if self.index[entry.to] is None:
            fee += self.parameters.opening_fee
            self.index[entry.to] = self.announced
            self.announced += 1
            self.turn[entry.to] = self.height
        outcome, _ = self.base.spend(entry.sender, None, entry.amount + fee, entry.nonce, self.height)
        self.rule(entry.amount > 0 and outcome == "applied", "P1.funded", f"a deposit that {outcome}")
        self.locked += entry.amount

    def take_exit(self, entry):
        account, signed_at, settled_clock = entry.sender, entry.expiry - EXIT_LIFETIME, self.settled()[3]
        self.rule((entry.to, entry.amount, entry.nonce) == (account, 0, 0), "chain.rules", "a malformed exit")
        self.rule(self.turn[account] <= signed_at < self.height, "P5.turn",
                  f"an exit signed at {signed_at}, with its turn at {self.turn[account]}")
        self.rule(self.last_exit[account] <= settled_clock, "P5.turn", "an exit while the last one is pending")
        self.turn[account] = self.last_exit[account] = self.height

    def take_appointment(self, appointment: bytes, _: bytes) -> None:
        epoch, sequencer, owner = unpack_from(">Q33s33s", appointment, 33)
        self.rule(epoch == self.epoch + 1, "chain.rules", f"an appointment of epoch {epoch}, after {self.epoch}")
        self.rule(sequencer != owner, "chain.rules", "a cold key that is the sequencer's")
        self.verify(self.owner, appointment[:107], appointment[107:])
        self.epoch, self.appointed, self.owner = epoch, sequencer, owner
        self.base.orders_from = self.rollup.orders_from = min(self.rollup.orders_from, self.height + 1)
        if appointment[32] == UPGRADE:
            self.base.version_5_from = self.rollup.version_5_from = min(self.rollup.version_5_from, self.height + 1)

    def take_fallback(self, transaction, _):
        clock, = unpack_from(">Q", transaction, 33)
        age, is_last_call = self.height - clock, transaction[32] == LAST_CALL
        self.rule(any(entry.height == clock for entry in self.waiting), "chain.rules", "a fallback for no entry")
        self.rule(age == self.deadline if is_last_call else age >= self.deadline - GRACE,
                  "P3.poster", f"a fallback or last call at age {age}")
        self.advance(clock, "last-call" if is_last_call else "fallback")

    def take_batch(self, batch, batch_id):
        number, parent, length, queue_hash, operations_hash = unpack_from(">Q32sQ32s32s", batch, 33)
        self.rule((number, parent) == self.batch, "chain.rules", "a batch with the wrong parent")
        self.rule(operations_hash == tagged_hash(5, batch[209:]), "chain.rules", "a wrong operations hash")
        if number % 16 == 0:
            self.verify(self.sequencer, batch[:145], batch[145:209])
        clock_before, leading, at = self.clock, None, 209
        while at < len(batch):
            if batch[at] == 0:
                clock, at = read_varint(batch, at + 1)
                self.batch_clock = max(self.batch_clock, clock)
                self.advance(clock, "sequencer")
            else:
                leading = self.batch_clock if leading is None else leading
                operation, at = read_operation(batch, at)
                self.run_tap(operation)
        closing = self.batch_clock
        self.rule(closing <= max(0, self.height - FINALITY), "P2.depth", "a batch's clock is too young")
        self.rule(not self.waiting or self.waiting[0].height > self.overdue(), "P3.skip", "a batch leaves an overdue entry")
        if not self.is_version_5():
            self.rule(closing >= self.overdue(), "P3.skip", "a batch's clock is too old")
            self.rule((closing if leading is None else leading) >= clock_before, "P3.skip", "a batch behind a fallback")
        if closing > clock_before or not self.is_version_5():
            self.rule(self.marks[closing:closing + 1] == [(length, queue_hash)], "P3.order", "a wrong queue mark")
        self.batch = number + 1, batch_id

    def run_tap(self, op):
        if op.mode or op.kind == REFUND:
            self.rule(self.batch_clock >= self.rollup.version_5_from, "chain.rules", "an operation that needs version 5")
        opened = self.rollup.opened
        sender, to = opened[op.sender], opened[op.to] if isinstance(op.to, int) else self.number[op.to]
        request_id, sampled = None, self.position % self.verify_every == 0 and op.mode != DRAW
        if op.kind == BURN or sampled:
            message = self.message(op, self.keys[sender], self.keys[to])
            request_id = tagged_hash(4, message + op.signature)
            if sampled:
                self.verify(self.keys[sender], message, op.signature)
        self.rule(op.mode != DRAW or self.keys[sender] == FLOAT_KEY, "chain.signature", "a draw on another than the float")
        self.execute("burn" if op.kind == BURN else "pay", sender, to, op.amount, op.nonce, op.expiry, self.batch_clock,
                     request_id, ("sequencer", EMPTY, EMPTY), op.mode)

    def message(self, op, sender, to):
        """What the payer of an operation signed."""
        if op.kind == REFUND:
            return self.id + pack(">B33s33sIQQI", REFUND, sender, to, op.amount, op.sale, op.nonce, op.expiry)
        return self.id + pack(">B33s33sQQQ", op.kind, sender, to, op.amount, op.nonce, op.expiry)

    def advance(self, clock, poster):
        self.clock = max(self.clock, clock)
        while self.waiting and self.waiting[0].height <= clock:
            index, entry = len(self.queue) - len(self.waiting), self.waiting.popleft()
            kind = {PAY: "force-pay", BURN: "force-burn", DEPOSIT: "deposit", EXIT: "exit"}[entry.kind]
            self.execute(kind, entry.sender, entry.to, entry.amount, entry.nonce, entry.expiry, entry.height,
                         entry.id, (poster, entry.height, index))

    def execute(self, kind, sender, to, amount, nonce, expiry, time, request_id, origin, mode=0):
        is_burn = kind in BURNS
        if kind == "deposit":
            result = self.rollup.deposit(to, amount, time)
        elif kind == "exit":
            result = self.rollup.exit(sender, time)
        elif mode in VOIDS:
            result = self.rollup.void(sender, not is_burn, amount, nonce, time, expiry, VOIDS[mode])
        elif mode == COVERED:
            result = self.rollup.cover(sender, to, amount, nonce, time, expiry, self.number.get(FLOAT_KEY))
        else:
            result = self.rollup.spend(sender, None if is_burn else to, amount, nonce, time, expiry, kind in FORCED)
        if is_burn and result[1]:
            leaf = BURN_LEAF.pack(EXIT if kind == "exit" else BURN, self.index[sender], self.keys[to], result[1], request_id)
            self.burns.append(tagged_hash(2, leaf))
        self.position += 1
        self.compare_run(kind, sender, to, amount, nonce, result, origin)

    def compare_run(self, kind, sender, to, amount, nonce, result, origin):
        r, is_burn = self.record, kind in BURNS
        row = r.by_position[self.position - 1] if self.position <= len(r.by_position) else EMPTY
        if is_burn and result[1]:
            self.burn_rows.append(row)
        # A record calls a void a failure, and does not say why a payment was covered.
        outcome = "covered" if result[0].startswith("covered") else result[0].replace("voided", "failed")
        result = outcome, result[1]
        if row == EMPTY:
            self.rule(not result[1], "chain.record", f"money moved at position {self.position - 1}, which no row has")
            self.unlisted.append((kind, sender, nonce))
            return
        found = (r.signed_kind(row), r.sender[row], r.sender[row] if is_burn else r.to[row], r.amount[row], r.nonce[row],
                 (r.outcome[row], r.moved[row]), r.batch_height[row], (r.poster[row], r.height[row], r.queue_index[row]))
        truth = (kind, sender, to, amount, nonce, result, self.height, origin)
        if found != truth:
            self.verdict.equal(found, truth, "chain.record", "the row", row)

    def take_claim(self, claim, _):
        leaf, proof = claim[33:33 + BURN_LEAF.size], claim[33 + BURN_LEAF.size:]
        _, _, recipient, amount, _ = BURN_LEAF.unpack(leaf)
        _, index, size = unpack_from(">QQQ", proof)
        path = [proof[at:at + 32] for at in range(24, len(proof), 32)]
        root = follow_path(tagged_hash(2, leaf), index, size, path)
        self.rule(size <= self.settled()[7], "P5.final", "a claim on a burn that is not final")
        self.rule(root is not None and root == self.burn_roots.get(size), "P5.proof", "a claim with a bad proof")
        self.rule(index not in self.paid, "P5.once", f"burn {index} is paid again")
        self.paid[index] = self.height
        self.claimed += amount
        self.base.credit(self.number[recipient], amount)

    def compare_rest(self):
        r, verdict = self.record, self.verdict
        verdict.notes["blocks of the record that the export lacks"] = r.tip - self.height
        verdict.require(self.position >= len(r.by_position), "chain.record", "rows have positions beyond the chain's")
        verdict.equal(len(r.queue), len(self.queue), "chain.record", "the number of rows in the queue")
        verdict.equal(len({entry.id for entry in self.queue}), len(self.queue), "chain.rules", "distinct entries")
        recorded = Counter((r.sender[row], r.height[row]) for row in r.rows("claim") if r.outcome[row] == "applied")
        paid = Counter((self.burn_rows[index], height) for index, height in self.paid.items()
                       if index < len(self.burn_rows))
        verdict.require(recorded == paid, "chain.record", "the claims in the blocks are not those in the history")
        if strangers := set(self.unlisted):
            verdict.notes["second inclusions, which failed"] = len(self.unlisted)
            strangers -= {(r.signed_kind(row), r.sender[row], r.nonce[row]) for row in r.by_position if row != EMPTY}
            verdict.require(not strangers, "chain.record", f"{len(strangers)} requests ran that no row shows")


def check(record, verdict, export):
    """Check the genesis and blocks that `export` yields."""
    chain = Chain(next(export), record, verdict)
    try:
        for _, block in zip(range(record.tip), export):
            chain.run_block(block)
    except ValueError as error:
        chain.rule(False, "chain.rules", f"it is malformed: {error}")
    except (IndexError, KeyError) as error:
        chain.rule(False, "chain.record", f"it is malformed, or names an account that no row does: {error!r}")
    chain.compare_rest()
