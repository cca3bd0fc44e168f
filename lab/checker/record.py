"""Reads a workload and what bench recorded of it (lab/bench/README.md), and judges nothing.

Rows are held as columns of machine integers, so that 15 million take about 2 GB.
Accounts are renumbered by their place in the genesis: the open ones, the float, then the others as rows first name them.
"""

import csv
import json
from array import array
from bisect import bisect
from collections import Counter, defaultdict, namedtuple
from functools import cached_property
from itertools import islice
from sys import intern

from model import FINALITY, MOST_GAPS, height_of

EMPTY = -1  # a cell that does not apply
FARES = frozenset(("pay", "admit"))
ADMITS = frozenset(("admit", "readmit"))
REPEATS = frozenset(("resend", "readmit"))
TAPS = FARES | REPEATS | {"burn", "forge"}
FORCED = frozenset(("force-pay", "force-burn"))
BURNS = frozenset(("burn", "force-burn", "exit"))
QUEUED = FORCED | {"deposit", "exit"}
NAMES_A_ROW = REPEATS | {"claim"}
NO_VERDICT = ("unknown", "refused:unavailable", "refused:busy", "refused:backlog_full", "refused:too_early")  # the tap timed out
# What ends a payment's wait: a confirmation, or a refusal that is the payment's own fault. `nonce_used` is not, since
# each row has a nonce of its own: the window slid past it while the system kept it waiting.
JUDGED = frozenset(("confirmed", "refused:insufficient_funds", "refused:unknown_account", "refused:unknown_payee",
                    "refused:zero_amount", "refused:overflow", "refused:declined"))
PAID = frozenset(("applied", "covered"))  # the outcomes in which the payee has the money
VOIDABLE = frozenset(("failed:insufficient_funds", "failed:unknown_payee"))
USED = frozenset(("refused:already_used", "refused:spent"))  # only an admit is told so
CHUNK = 1 << 16
HOUR_US = 3_600_000_000

Block = namedtuple("Block", "seen_us height hash parent canonical locked claimed supply state_root made_us")
Fault = namedtuple("Fault", "at_us do node")


def read_columns(path, **types):
    """Return the named columns: a list for the type str, or else an array of that type code."""
    columns = {name: [] if code is str else array(code) for name, code in types.items()}
    with open(path) as file:
        header = file.readline().strip().split(",")
        while lines := list(islice(file, CHUNK)):
            cells = "".join(lines).rstrip("\n").replace("\n", ",").split(",")
            if len(cells) != len(lines) * len(header):
                raise ValueError(f"{path}: a line has the wrong number of cells")
            for name, code in types.items():
                texts = cells[header.index(name)::len(header)]
                if code is str:
                    columns[name].extend(map(intern, texts))
                else:
                    blank = EMPTY if code == "q" else 0
                    columns[name].extend([int(text) if text else blank for text in texts])
    return columns.values()


def read_rows(path):
    with open(path) as file:
        return list(csv.reader(file))[1:]


def read_blocks(output):
    return [Block(int(c[0]), int(c[1]), c[2], c[3], c[4] == "1", int(c[5]), int(c[6]), int(c[7]), c[8], int(c[9]))
            for c in read_rows(output / "blocks.csv")]


def proposed_at(block):
    """No block exists before this, so on one machine it needs no allowance.

    A base node's clock may be set whole hours off, which shows against when bench saw the block, and is undone.
    """
    return block.made_us - round((block.made_us - block.seen_us) / HOUR_US) * HOUR_US


def read_lines(path):
    """What reader.py wrote, if it ran."""
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


class Record:
    def __init__(self, workload, output):
        self.settings = json.loads((workload / "workload.json").read_text())
        self.open_at_genesis = self.settings["accounts"]
        self.deadline = self.settings.get("deadline", 900)
        self.fee = self.settings.get("fee", 0)
        self.opening_fee = self.settings.get("opening_fee", 0)
        # The rollup's, of the accounts that are open at genesis. The float is the last.
        self.first_balances = [self.settings["balance"]] * self.open_at_genesis + [self.settings.get("float", 0)]
        self.at, self.kind, self.sender, self.to, self.amount = read_columns(
            workload / "events.csv", at_us="q", kind=str, **{"from": "Q"}, to="Q", amount="Q")
        self.number_accounts()
        self.link_rows()
        self.nonce, self.guaranteed = read_columns(output / "history.csv", nonce="Q", guaranteed="Q")

        (self.row, self.answered, self.answer, self.outcome, self.moved, self.height,
         self.batch_height, self.position, self.queue_index, self.poster,
         self.confirmed_position, self.dropped) = read_columns(
            output / "history.csv", row="q", answered_us="q", answer=str, outcome=str, amount="Q",
            height="q", batch_height="q", position="q", queue_index="q", poster=str, confirmed_position="q", dropped="q")
        self.listed, self.rollup_balance, self.base_balance = read_columns(
            output / "balances.csv", account="Q", rollup="Q", base="Q")
        self.blocks = read_blocks(output)
        self.faults = [Fault(int(c[0]), c[1], c[2]) for c in read_rows(output / "faults.csv")]
        self.report = json.loads((output / "report.json").read_text())
        self.reads, self.events = read_lines(output / "reads.jsonl"), read_lines(output / "watch.jsonl")

    def number_accounts(self):
        """Fill in `accounts`, the workload's numbers, and `slots`, which counts ours."""
        first = self.open_at_genesis
        places: dict[int, int] = {}
        for row, (kind, sender, to) in enumerate(zip(self.kind, self.sender, self.to)):
            if (sender >= first or to >= first) and kind not in NAMES_A_ROW:
                for column in (self.sender,) if kind in BURNS else (self.sender, self.to):
                    if column[row] >= first:
                        column[row] = places.setdefault(column[row], len(self.first_balances) + len(places))
        self.accounts = array("Q", [*range(first), *places])
        self.slots = len(self.first_balances) + len(places)
        self.places = places

    def place(self, number):
        return self.places.get(number, number)

    def link_rows(self):
        """Fill in each row's `claims` and `resends`, readmits among them, and the `busy_senders`."""
        rollup, base = [0] * self.slots, [0] * self.slots
        self.resends: dict[int, list[int]] = defaultdict(list)
        self.claims: dict[int, list[int]] = defaultdict(list)
        for row, (kind, sender) in enumerate(zip(self.kind, self.sender)):
            if kind in NAMES_A_ROW:
                (self.resends if kind in REPEATS else self.claims)[sender].append(row)
            elif kind == "exit":
                self.amount[row] = 0  # it has no nonce and no amount, whatever the row says
            else:
                series = base if kind == "deposit" else rollup
                series[sender] += 1
        self.busy_senders = {sender for series in (rollup, base) for sender, count in enumerate(series) if count > MOST_GAPS}

    @cached_property
    def busy_nonces(self) -> dict[tuple[int, bool], list[int]]:
        """In ascending order, by sender and by whether they are of the base chain."""
        nonces = defaultdict(list)
        for row, (kind, sender) in enumerate(zip(self.kind, self.sender)):
            if sender in self.busy_senders and kind not in NAMES_A_ROW and kind != "exit":
                nonces[sender, kind == "deposit"].append(self.nonce[row])
        return {window: sorted(listed) for window, listed in nonces.items()}

    def may_be_closed(self, row: int) -> bool:
        """Whether a row's nonce can count as used, though the row never took effect."""
        sender, nonce, on_base = self.sender[row], self.nonce[row], self.kind[row] == "deposit"
        if not on_base and sender in self.opened_at and height_of(nonce) < self.opened_at[sender] + FINALITY:
            return True
        nonces = self.busy_nonces.get((sender, on_base), [])
        # Each gap that is kept takes a later order.
        return len(nonces) - bisect(nonces, nonce) >= MOST_GAPS

    def index(self):
        """Derive the views that the checks share."""
        self.chain = sorted((b for b in self.blocks if b.canonical), key=lambda b: b.height)
        self.tip = len(self.chain) - 1
        # When each height was first reached, on any fork.
        self.reached = {b.height: proposed_at(b) for b in sorted(self.blocks, key=proposed_at, reverse=True)}
        self.rare = [row for row, kind in enumerate(self.kind) if kind not in FARES]
        self.queue = sorted((row for row in self.rows(*QUEUED) if self.height[row] != EMPTY),
                            key=self.queue_index.__getitem__)
        self.opened_at = {self.to[row]: self.height[row] for row in reversed(self.queue)
                          if self.kind[row] == "deposit" and self.to[row] >= self.open_at_genesis}
        self.by_position = array("q", [EMPTY]) * (max(self.position, default=EMPTY) + 1)
        for row, position in enumerate(self.position):
            if position != EMPTY:
                self.by_position[position] = row

    def rows(self, *kinds):
        """The rows of the given kinds, other than pay and admit."""
        return [row for row in self.rare if self.kind[row] in kinds]

    def original(self, row):
        return self.sender[row] if self.kind[row] in REPEATS else row

    def attempts(self, row):
        """All the rows that send the same bytes as this one."""
        original = self.original(row)
        return [original, *self.resends.get(original, ())]

    def signed_kind(self, row):
        """The chain does not show a payment's purpose."""
        return "pay" if self.kind[row] == "admit" else self.kind[row]

    def describe(self, row):
        return (f"row {row} ({self.kind[row]} at {self.at[row]} us, {self.answer[row]} "
                f"at {self.answered[row]} us, {self.outcome[row]})")


class Verdict:
    """Counts violations by rule, and keeps the first few of each. Rules are in promises.md."""

    EXAMPLES = 3

    def __init__(self, record):
        self.record = record
        self.counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)
        self.notes: Counter[str] = Counter()

    def broken(self, rule, text, row=None):
        self.counts[rule] += 1
        if self.counts[rule] <= self.EXAMPLES:
            self.examples[rule].append(text if row is None else f"{self.record.describe(row)}: {text}")

    def absorb(self, counts, examples, notes):
        self.counts.update(counts)
        self.notes.update(notes)
        for rule, texts in examples.items():
            self.examples[rule] += texts

    def require(self, condition, rule, text, row=None):
        if not condition:
            self.broken(rule, text, row)

    def equal(self, found, expected, rule, what, row=None):
        if found != expected:
            self.broken(rule, f"{what} is {found}, and should be {expected}", row)
