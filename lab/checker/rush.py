#!/usr/bin/env python3
"""Write a rush hour with every kind of row, for a cluster into whose machines faults are injected from outside.

Unlike workloads.py it streams its rows, so it can make millions. The name is the random seed.
Traffic swells and ebbs by a fifth, with bursts of two thirds more, and averages --rate.
"""

import argparse
import json
import random
from bisect import bisect
from heapq import heappop, heappush
from itertools import accumulate, count
from math import sin
from pathlib import Path

from model import FINALITY

BALANCE = 20_000
HOT = 16  # accounts below this pay all the time; the vendors come next, and then the poor
# Of all that riders begin, these shares are not plain fares.
SHARES = dict(hot=.01, poor=.01, forge=.003, vendor=.001, burn=.0012, forced=.0012, deposit=.002, newcomer=.0005)
FOLLOW_UPS = 0.015  # rows that follow from others, for each that is begun


class Rush:
    def __init__(self, options, file):
        self.options, self.file = options, file
        self.random = random.Random(options.name)
        self.vendors = list(accumulate(rank**-1.1 for rank in range(1, options.accounts // 400 + 2)))
        self.first_poor = HOT + len(self.vendors)
        self.first_rider = self.first_poor + options.accounts // 200 + 1
        self.finality_s = FINALITY * options.block_ms / 1000
        self.rows, self.newcomers, self.later = count(), count(options.accounts), []

    def emit(self, at, kind, sender, to=0, amount=0):
        """Eight gates carry a tenth of the taps."""
        draw, gate = self.random.random, 0
        if kind in ("pay", "admit", "burn", "forge", "resend", "readmit"):
            gate = int(draw() * (8 if draw() < 0.1 else self.options.gates))
        self.file.write(f"{int(at * 1e6)},{kind},{gate},{sender},{to},{amount}\n")
        return next(self.rows)

    def defer(self, at, *row):
        if at < self.options.seconds:
            heappush(self.later, (at, *row))

    def any_vendor(self):
        return HOT + bisect(self.vendors, self.random.random() * self.vendors[-1])

    def any_rider(self):
        return self.first_rider + int(self.random.random() * (self.options.accounts - self.first_rider))

    def any_poor(self):
        return self.random.randrange(self.first_poor, self.first_rider)

    def resend(self, at, row, kind="resend"):
        """While the first is in flight, soon after, or once it is final."""
        self.defer(at + self.random.choice((0.002, 5, 3 * self.finality_s)) * self.random.random(), kind, row)

    def claim(self, at, row):
        for _ in range(self.random.choice((0, 1, 1, 1, 2, 4))):
            self.defer(at, "claim", row)

    def fare(self, at):
        draw = self.random.random
        row = self.emit(at, "admit", self.any_rider(), self.any_vendor(), 100 + int(draw() * 400))
        if draw() < 0.006:
            self.resend(at, row, "readmit" if row % 2 else "resend")

    def hot(self, at):
        self.emit(at, "pay", self.random.randrange(HOT), self.any_vendor(), 1)

    def poor(self, at):
        """They pay each other so much that the order decides who is declined."""
        row = self.emit(at, "pay", self.any_poor(), self.any_poor(), self.random.randint(1, BALANCE))
        if self.random.random() < 0.3:
            self.resend(at, row)

    def forge(self, at):
        self.emit(at, "forge", self.any_rider(), self.any_vendor(), 275)

    def vendor(self, at):
        self.emit(at, "pay", self.any_vendor(), self.any_poor(), self.random.randint(1, BALANCE))

    def burn(self, at, kind="burn"):
        sender = self.random.choice((self.any_rider, self.any_poor))()
        row = self.emit(at, kind, sender, 0, self.random.choice((0, self.random.randint(1, BALANCE))))
        self.claim(at, row)
        if kind == "burn" and self.random.random() < 0.2:
            self.resend(at, row)

    def forced(self, at):
        if self.random.random() < 0.5:
            self.burn(at, "force-burn")
        else:
            self.emit(at, "force-pay", self.any_poor(), self.any_poor(), self.random.randint(1, BALANCE))

    def deposit(self, at):
        self.emit(at, "deposit", self.any_rider(), self.any_poor(), self.random.randint(1, BALANCE))

    def newcomer(self, at):
        """A deposit opens an account, whose owner taps just before and just after it may be credited."""
        account = next(self.newcomers)
        self.emit(at, "deposit", account, account, BALANCE)
        for share in (0.5, 0.8, 0.9, 1, 1.1):
            self.defer(at + share * self.finality_s, "pay", account, self.any_vendor(), 275)

    def write_rows(self):
        o, draw, gap = self.options, self.random.random, self.random.expovariate
        phase = 7 * draw()
        shape = [(1 + sin(phase + second / 9) / 5) * (5 / 3 if draw() < 0.05 else 1) for second in range(o.seconds)]
        scale = o.rate / (1 + FOLLOW_UPS) * o.seconds / sum(shape)
        kinds, bounds = [getattr(self, kind) for kind in SHARES] + [self.fare], list(accumulate(SHARES.values()))
        at = 0.0
        self.file.write("at_us,kind,gate,from,to,amount\n")
        while (at := at + gap(scale * shape[int(at)])) < o.seconds:
            while self.later and self.later[0][0] <= at:
                self.emit(*heappop(self.later))
            kinds[bisect(bounds, draw())](at)

    def reorgs(self):
        """Only two of the deepest drop their orphans, or no deposit would live to be credited."""
        pick = self.random.choice
        kinds = [(40, "drop")] * 2 + [(40, "shuffle"), (40, "remine"), (39, "shuffle")]
        kinds += [(pick((1, 2, 5, 12, 25)), pick(("drop", "shuffle", "remine"))) for _ in range(7)]
        self.random.shuffle(kinds)
        slot = 1000 * self.options.seconds / len(kinds)
        return [dict(at_ms=int((n + self.random.random()) * slot), do="reorg", target="base", depth=depth,
                     growth=self.random.randrange(9), orphans=orphans) for n, (depth, orphans) in enumerate(kinds)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name")
    parser.add_argument("directory", type=Path)
    for flag, default in dict(accounts=4_000_000, gates=9000, rate=30_000, seconds=420, block_ms=2000,
                              deadline=900).items():
        parser.add_argument("--" + flag.replace("_", "-"), type=int, default=default)
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    with open(options.directory / "events.csv", "w") as file:
        rush = Rush(options, file)
        rush.write_rows()
    settings = {key: getattr(options, key) for key in ("name", "accounts", "gates", "block_ms", "deadline")}
    settings.update(balance=BALANCE, base_balance=2 * BALANCE, faults=rush.reorgs())
    (options.directory / "workload.json").write_text(json.dumps(settings, indent=1))


if __name__ == "__main__":
    main()
