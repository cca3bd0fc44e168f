#!/usr/bin/env python3
"""Hostile workloads for `kestrel-lab bench`, in the format of lab/bench/README.md.

    workloads.py            list the names
    workloads.py NAME DIR   write one

The name is the random seed too, so it always gives the same files. `chaos-N`
is a random fault schedule, for any N. With `rich-` before a name, its traffic has
amounts so small that no payment can fail, and a fallback excuses no lost confirmation.
The float guarantees payments to the hot accounts.
"""

import json
import random
import sys
from collections.abc import Callable
from pathlib import Path

LARGEST_AMOUNT = 2**63 - 1
SCENARIOS: dict[str, Callable[["Plan"], None]] = {}


class Plan:
    """A workload in the making. Times are seconds. A resend, readmit or claim holds its original row."""

    def __init__(self, name):
        self.random = random.Random(name)
        self.rich = name.startswith("rich-")
        self.rows = []
        self.settings = dict(name=name, accounts=2000, balance=2000, base_balance=5000,
                             gates=16, block_ms=40, deadline=192, float=10**9, guaranteed=[0, 3], faults=[])

    def row(self, at, kind, sender, to=0, amount=0):
        at_gate = kind in ("pay", "admit", "burn", "forge", "resend", "readmit")
        gate = self.random.randrange(self.settings["gates"]) if at_gate else 0
        self.rows.append((round(at * 1e6), kind, gate, sender, to, amount))
        return self.rows[-1]

    def fault(self, at, do, target, **more):
        self.settings["faults"].append(dict(at_ms=round(at * 1000), do=do, target=target, **more))

    def outage(self, start, end, do, target):
        heal = {"pause": "resume", "isolate": "heal"}.get(do, "start")
        self.fault(start, do, target)
        self.fault(end, heal, target.removesuffix(":leader"))

    def reorg(self, at, depth=40, growth=None, orphans=None):
        self.fault(at, "reorg", "base", depth=depth,
                   growth=self.random.randrange(9) if growth is None else growth,
                   orphans=orphans or self.random.choice(("remine", "shuffle", "drop")))

    def account(self):
        """One pick in five is a hot account, and one in ten is not open at genesis."""
        draw, accounts = self.random.random(), self.settings["accounts"]
        if self.rich:
            return self.random.randrange(accounts)
        if draw < 0.2:
            return self.random.randrange(4)
        if draw < 0.3:
            return accounts + 3 * self.random.randrange(accounts // 10 + 1)
        return self.random.randrange(accounts)

    def amount(self):
        draw = self.random.random()
        if draw < 0.02:
            return self.random.choice((0, LARGEST_AMOUNT, 2**32, self.settings["balance"]))
        return self.random.randint(1, self.settings["balance"] // (1 if draw < 0.2 else 10))

    def traffic(self, seconds, rate=2000):
        """Every kind of row, among accounts poor enough that order decides outcomes."""
        kinds = {"pay": 84, "burn": 2, "forge": 1, "deposit": 5, "force-pay": 3, "force-burn": 1}
        draw, at = self.random.random, 0.0
        while (at := at + self.random.expovariate(rate)) < seconds:
            kind = self.random.choices(list(kinds), list(kinds.values()))[0]
            burns = kind.endswith("burn")
            amount = 0 if burns and draw() < 0.3 else self.amount()
            amount = 1 if self.rich else amount
            row = self.row(at, kind, self.account(), 0 if burns else self.account(), amount)
            if kind in ("pay", "burn") and draw() < 0.08:
                for _ in range(self.random.randint(1, 3)):
                    self.row(at + (seconds - at) * draw() ** 3 * (draw() < 0.8), "resend", row)
            if burns:
                for _ in range(self.random.choice((0, 1, 1, 2, 7))):
                    self.row(at + (seconds - at) * draw() * (draw() < 0.3), "claim", row)

    def admits(self, seconds, rate=500):
        """Admits, of which half are shown again or resent: at once, soon after, or at any later time."""
        draw, at = self.random.random, 0.0
        while (at := at + self.random.expovariate(rate)) < seconds:
            row = self.row(at, "admit", self.account(), self.account(), 1 if self.rich else self.amount())
            for _ in range(self.random.choice((0, 0, 0, 1, 2, 4))):
                delay = self.random.choice((0, 0.3, seconds - at)) * draw()
                self.row(at + delay, self.random.choice(("readmit", "readmit", "resend")), row)

    def exits(self, seconds, count):
        """Exits by any account, and fees. A third of the riders leave twice, so the second has to wait."""
        self.settings.update(fee=7, opening_fee=900)
        for account in sorted({self.account() for _ in range(count)}):
            for _ in range(self.random.choice((1, 1, 2))):
                at = self.random.uniform(0, seconds)
                row = self.row(at, "exit", account)
                for _ in range(self.random.choice((0, 1, 1, 3))):
                    self.row(at, "claim", row)

    def write(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        self.settings["faults"].sort(key=lambda fault: fault["at_ms"])
        (directory / "workload.json").write_text(json.dumps(self.settings, indent=1))
        self.rows.sort(key=lambda row: row[0])
        numbers = {id(row): number for number, row in enumerate(self.rows)}
        with open(directory / "events.csv", "w") as file:
            file.write("at_us,kind,gate,from,to,amount\n")
            for at, kind, gate, sender, to, amount in self.rows:
                sender = numbers[id(sender)] if kind in ("resend", "readmit", "claim") else sender
                file.write(f"{at},{kind},{gate},{sender},{to},{amount}\n")


def scenario(function):
    SCENARIOS[function.__name__.replace("_", "-")] = function
    return function


@scenario
def specimen(plan):
    """A little of everything, for selftest.py to doctor."""
    plan.settings.update(accounts=100)
    plan.traffic(8, 300)
    plan.reorg(2, 10, 2, "remine")
    plan.exits(8, 12)
    plan.admits(8, 60)


@scenario
def calm(plan):
    """Hostile rows and no faults."""
    plan.traffic(15, 5000)


@scenario
def fare_dodgers(plan):
    """Fares are shown again through failovers, a restart of the operator, a lost disk and a time without followers."""
    plan.traffic(24, 500)
    plan.admits(24, 1000)
    plan.outage(2, 3, "kill", "sequencer:leader")
    plan.outage(5, 9, "pause", "gateway:0")
    plan.outage(7, 8, "isolate", "sequencer:leader")
    plan.reorg(10)
    plan.outage(12, 13, "kill", "operator")
    plan.outage(16, 16.5, "wipe", "sequencer:1")
    plan.outage(18, 22, "pause", "follower")


@scenario
def reorg_storm(plan):
    """Reorgs of every kind, often deeper than the time since the last."""
    plan.traffic(20)
    for step in range(60):
        plan.reorg(1 + step * 0.4, plan.random.choice((1, 7, 39, 40, 40)))


@scenario
def reorg_starvation(plan):
    """Every block is dropped before it is 40 deep, for longer than the deadline."""
    plan.traffic(20)
    for step in range(14):
        plan.reorg(5 + step, 40, 8, "drop")


@scenario
def censorship(plan):
    """The sequencer ignores hot accounts, then the queue, while reorgs undo the fallbacks."""
    plan.traffic(25)
    plan.fault(2, "censor", "sequencer", accounts=[0, 200])
    plan.fault(4, "censor", "sequencer", queue=True)
    for at in (9, 11, 14, 17, 18.5):
        plan.reorg(at)
    plan.fault(18, "relent", "sequencer")


@scenario
def censored_for_good(plan):
    """Only last calls move the queue, and the sequencer never relents."""
    plan.settings["cluster"] = dict(no_fallbacks=True)
    plan.traffic(15)
    plan.fault(3, "censor", "sequencer", accounts=[0, 100], queue=True)
    plan.reorg(12, orphans="drop")


@scenario
def long_outage(plan):
    """The operator's last batches are dropped as it dies, and it returns after the deadline."""
    plan.traffic(25)
    plan.outage(5, 17, "kill", "operator")
    for at in (5.1, 12, 17.5, 18.5):
        plan.reorg(at, orphans="drop")


@scenario
def frozen_operator(plan):
    """The operator wakes with an old view, just as the queue becomes overdue."""
    plan.traffic(30)
    plan.outage(4, 7.3, "pause", "operator")
    plan.outage(12, 20, "isolate", "sequencer")
    for at in (4.05, 7.8, 12.05, 20.4, 21):
        plan.reorg(at, orphans="drop")


@scenario
def vanished(plan):
    """Operator and followers go for good, and everyone forces an exit."""
    plan.traffic(6)
    plan.fault(4, "wipe", "operator")
    plan.fault(5, "kill", "follower")
    for account in range(plan.settings["accounts"]):
        burn = plan.row(6 + account / 1000, "force-burn", account)
        for _ in range(3):
            plan.row(8, "claim", burn)
    for at in (4.1, 7.5, 13, 16, 17, 18):
        plan.reorg(at)


@scenario
def exits_in_a_storm(plan):
    """Exits and fees under reorgs, some of which move or drop the deposit that opened the account."""
    plan.traffic(12, 1000)
    plan.exits(12, 600)
    for step in range(300):
        at, newcomer = step / 30, 100_000 + step
        plan.row(at, "deposit", step, newcomer, 50)
        plan.row(at, "claim", plan.row(at + plan.random.uniform(0, 0.5), "exit", newcomer))
    for step in range(30):
        plan.reorg(1 + step * 0.7, plan.random.choice((1, 7, 39, 40, 40)))


@scenario
def exits_alone(plan):
    """The sequencer censors, then the operator and followers go for good. Everyone exits, through floods."""
    plan.traffic(6, 1000)
    plan.exits(6, 300)
    plan.fault(1, "censor", "sequencer", accounts=[0, 500], queue=True)
    plan.fault(4, "wipe", "operator")
    plan.fault(5, "kill", "follower")
    for step in range(20_000):
        plan.row(5, "force-burn" if step % 2 else "force-pay", step % 5, 6, 1)
    for account in range(plan.settings["accounts"]):
        plan.row(8, "claim", plan.row(6 + account / 1000, "exit", account))
    for at in (4.1, 7.5, 13, 16, 17, 18):
        plan.reorg(at)


@scenario
def one_disk_at_a_time(plan):
    """Each node in turn loses its disk or gets an old one. No confirmation may be lost."""
    plan.traffic(32)
    for role in ("base", "sequencer", "follower"):
        plan.fault(2, "backup", role)
    for step in range(6):
        do, at = ("restore", "wipe")[step // 3], 4 + step * 4.5
        plan.outage(at, at + 0.2, do, f"sequencer:{step % 3}")
        plan.outage(at + 1, at + 1.2, do, f"base:{step % 3}")
        plan.outage(at, at + 0.2, do, f"follower:{step % 2}")
        plan.reorg(at + 3)


@scenario
def stale_voter(plan):
    """One replica misses writes, the leader loses them, and the only witness is asleep."""
    plan.traffic(25)
    for role, at in (("sequencer", 1), ("base", 12)):
        plan.fault(at, "backup", f"{role}:1")
        plan.outage(at + 1, at + 4.1, "isolate", f"{role}:0")
        plan.outage(at + 4, at + 4.1, "restore", f"{role}:1")
        plan.outage(at + 4, at + 8, "pause", f"{role}:2")


@scenario
def all_sequencers_wiped(plan):
    """The sequencer starts again from the base chain alone, and a reorg takes its last batches."""
    plan.traffic(20)
    plan.outage(6, 6.2, "wipe", "sequencer")
    plan.reorg(7.2, orphans="drop")
    plan.outage(13, 13.1, "wipe", "sequencer")
    plan.reorg(13.6, orphans="shuffle")


@scenario
def all_sequencers_restored(plan):
    """Every replica goes back to a time before batches that are now final."""
    plan.traffic(20)
    plan.fault(3, "backup", "sequencer")
    plan.outage(9, 9.2, "restore", "sequencer")
    plan.reorg(10, orphans="drop")


@scenario
def blackouts(plan):
    """Every process is killed at once, again and again, each time just after a reorg."""
    plan.traffic(25)
    for at in (3, 8, 13, 18):
        plan.reorg(at - 0.05)
        for role in ("base", "operator", "follower"):
            plan.outage(at, at + 0.5, "kill", role)


@scenario
def leaders(plan):
    """Both leaders fail together, in each way."""
    plan.traffic(30, 4000)
    for step, do in enumerate(("kill", "pause", "isolate") * 2):
        plan.reorg(1.9 + step * 4.5)
        for role in ("base", "sequencer"):
            plan.outage(2 + step * 4.5, 4 + step * 4.5, do, f"{role}:leader")


@scenario
def nonce_windows(plan):
    """Overdrafts leave thousands of gaps, and are resent once they could be paid."""
    plan.settings.update(accounts=10, balance=10_000, base_balance=10**9)
    overdrafts = []
    for step in range(4000):
        at = step / 1000
        overdrafts.append(plan.row(at, "pay", 0, 1, 20_000))
        plan.row(at, "pay", 0, 2, 1)
        if step % 100 == 0:
            plan.row(at, "claim", plan.row(at, "force-burn", 0, 0, 1))
    plan.row(2, "deposit", 0, 0, 10**8)
    for step, row in enumerate(overdrafts):
        plan.row(7 + step / 2000, "resend", row)
        plan.row(14 + step / 2000, "resend", row)
    plan.outage(7.5, 8, "kill", "sequencer:leader")


@scenario
def whales(plan):
    """Very nearly 2^64 cents, going round and round through the bridge."""
    plan.settings.update(accounts=3, balance=2**62, base_balance=2**60)
    amounts = (0, 1, 2**60, 2**62, LARGEST_AMOUNT)
    for step in range(3000):
        kind = plan.random.choices(("pay", "force-pay", "deposit", "burn", "force-burn"),
                                   (200, 20, 40, 1, 1))[0]
        to = 0 if kind.endswith("burn") else plan.random.randrange(3)
        row = plan.row(step / 150, kind, plan.random.randrange(3), to, plan.random.choice(amounts))
        if kind.endswith("burn"):
            plan.row(step / 150, "claim", row)
    plan.reorg(9)


@scenario
def floods(plan):
    """Bursts beyond the pool and the quotas, with reorgs that put them all back."""
    plan.settings.update(accounts=30_000, block_ms=100)
    plan.traffic(15)
    for account in range(30_000):
        plan.row(2, "deposit", account, 40_000 + account, 5)
        plan.row(3, "claim", plan.row(3, "force-burn", account))
    for _ in range(1500):
        plan.row(1, "force-pay", 5, 6, 1)
    contested = plan.row(4, "burn", 40_001)
    for _ in range(500):
        plan.row(12, "resend", contested)
        plan.row(12, "claim", contested)
    for at in (3.5, 5, 11, 19, 21):
        plan.reorg(at)


@scenario
def five_and_one(plan):
    """Five base nodes lose two at a time, over an operator with no spare."""
    plan.settings["cluster"] = dict(base=5, sequencers=1, gateways=1, followers=1)
    plan.traffic(25)
    for step, do in enumerate(("kill", "isolate", "wipe", "pause")):
        at = 2 + step * 5
        plan.outage(at, at + 2, do, f"base:{step}")
        plan.outage(at, at + 2, do, f"base:{step + 1}")
        plan.outage(at + 1, at + 3, "kill", ("sequencer", "gateway")[step % 2])
        plan.reorg(at + 4)


@scenario
def flapping(plan):
    """Nodes are killed again while they recover from a wipe, so that none finishes starting."""
    plan.traffic(25)
    for role, start in (("sequencer", 2.0), ("base", 3.0), ("follower", 4.0)):
        for node, at in ((0, start), (1, start + 11)):
            plan.outage(at, at + 0.05, "wipe", f"{role}:{node}")
            for step in range(20):
                at += 0.1 + step * 0.02
                plan.outage(at, at + 0.05, "kill", f"{role}:{node}")
    for at in range(3, 25, 3):
        plan.reorg(at)


@scenario
def two_disks_lost(plan):
    """Two sequencers of three lose their disks at once, and later two get old ones."""
    plan.traffic(25)
    plan.fault(9, "backup", "sequencer")
    for node in (0, 1):
        plan.outage(4, 4.3, "wipe", f"sequencer:{node}")
        plan.outage(15, 15.3, "restore", f"sequencer:{node + 1}")
    plan.reorg(4.4, orphans="drop")
    plan.reorg(15.4, orphans="drop")


@scenario
def two_base_disks_lost(plan):
    """Beyond what is promised: two base nodes of three lose their disks. It must not lie."""
    plan.traffic(12)
    for node in (0, 1):
        plan.outage(6, 6.3, "wipe", f"base:{node}")


@scenario
def stale_survivor(plan):
    """Two base disks are lost, and the third has missed 100 blocks. Better to halt than to fork."""
    plan.traffic(12)
    plan.outage(2, 6.1, "isolate", "base:2")
    for node in (0, 1):
        plan.outage(6, 6.3, "wipe", f"base:{node}")


@scenario
def stale_sequencer_survivor(plan):
    """The one sequencer disk that is left is older than batches that are final."""
    plan.traffic(15)
    plan.outage(2, 6.1, "isolate", "sequencer:2")
    for node in (0, 1):
        plan.outage(6, 6.3, "wipe", f"sequencer:{node}")
    plan.reorg(7.5, orphans="drop")


@scenario
def one_dead_one_restarted(plan):
    """Most nodes are up in the end, but one of them has restarted while a peer was dead."""
    plan.traffic(10, 500)
    for role in ("base", "sequencer"):
        plan.fault(2, "kill", f"{role}:0")
        plan.outage(4, 4.2, "kill", f"{role}:1")


@scenario
def forgotten_resends(plan):
    """Final payments are resent to sequencers that have lost their disks, with no follower to ask."""
    plan.traffic(25, 1000)
    plan.fault(5, "kill", "follower:0")
    plan.fault(5, "backup", "follower:1")
    plan.outage(10, 10.2, "wipe", "sequencer")
    plan.fault(11, "isolate", "follower:1")
    plan.outage(16, 16.1, "restore", "follower:1")
    plan.outage(20, 20.1, "wipe", "follower:1")
    for row in [row for row in plan.rows if row[1] in ("pay", "burn")][:15_000]:
        plan.row(max(row[0] / 1e6, plan.random.uniform(9, 25)), "resend", row)


@scenario
def reorg_in_failover(plan):
    """Each reorg is ordered as the base leader falls."""
    plan.traffic(25)
    for step, do in enumerate(("kill", "isolate", "pause") * 2):
        plan.outage(2 + step * 4, 5 + step * 4, do, "base:leader")
        plan.reorg(2 + step * 4)


@scenario
def base_node_frozen_for_good(plan):
    """Two base nodes of five stop answering without closing a connection, and never come back."""
    plan.settings["cluster"] = dict(base=5)
    plan.traffic(10, 500)
    plan.fault(2, "isolate", "base:leader")
    plan.reorg(2)
    plan.fault(5, "pause", "base:leader")
    for at in (5, 7, 9):
        plan.reorg(at)


@scenario
def base_outage(plan):
    """The sequencer has no base chain to post to, and fails over meanwhile."""
    plan.traffic(35, 5000)
    plan.outage(3, 28, "kill", "base")
    plan.outage(10, 11, "wipe", "sequencer:leader")
    plan.outage(20, 21, "kill", "operator")
    plan.reorg(31, orphans="drop")


@scenario
def never_mended(plan):
    """The run ends with the base chain frozen, the followers cut off and one sequencer alone."""
    plan.traffic(8)
    plan.fault(4, "isolate", "follower")
    plan.fault(5, "pause", "sequencer:0")
    plan.fault(5, "isolate", "sequencer:1")
    plan.reorg(5.1, orphans="drop")
    plan.fault(6, "pause", "base")


@scenario
def tiny_blocks(plan):
    """A whole deadline passes in less time than an election takes."""
    plan.settings.update(block_ms=2)
    plan.traffic(15)
    for step in range(4):
        plan.outage(2 + step * 3, 3 + step * 3, ("kill", "pause")[step % 2], "sequencer:leader")
        plan.reorg(2.5 + step * 3)


@scenario
def edge_of_overdue(plan):
    """Outages of 30 to 130 blocks, so that the returning sequencer races the fallbacks."""
    plan.settings.update(block_ms=15, accounts=200, balance=50_000)
    plan.traffic(50, 1000)
    at = 2.0
    for blocks in range(30, 131, 7):
        back = at + blocks * 0.015
        plan.outage(at, back, plan.random.choice(("kill", "pause", "isolate")), "sequencer")
        plan.reorg(at + 0.01, orphans="drop")
        plan.reorg(back + plan.random.uniform(0.1, 0.6), plan.random.choice((5, 40)))
        at = back + 2


@scenario
def heavy(plan):
    """Enough log for snapshots; then lost disks, and resends of payments that are long final."""
    plan.settings.update(accounts=100_000, balance=20_000, block_ms=200, gates=64)
    plan.traffic(110, 20_000)
    for step, row in enumerate([row for row in plan.rows[:3000] if row[1] == "pay"]):
        plan.row(10 + step / 27, "resend", row)
    plan.fault(10, "backup", "sequencer")
    plan.fault(10, "backup", "base")
    plan.outage(85, 86, "wipe", "sequencer:leader")
    plan.outage(88, 89, "wipe", "base:leader")
    plan.outage(100, 101, "restore", "sequencer:leader")
    plan.outage(102, 103, "restore", "base:leader")
    plan.outage(90, 91, "wipe", "follower:0")
    for at in (40, 95, 108):
        plan.reorg(at)


def chaos(plan):
    """Each role suffers a random series of its own, with reorgs and censorship on top."""
    choice, uniform, seconds = plan.random.choice, plan.random.uniform, 30
    plan.settings.update(accounts=choice((50, 2000, 20_000)), block_ms=choice((15, 25, 50)),
                         cluster=dict(no_fallbacks=choice((False, False, True))))
    plan.traffic(seconds, choice((1000, 3000, 6000)))
    for role, size in (("base", 3), ("sequencer", 3), ("gateway", 2), ("follower", 2)):
        if role != "gateway":
            plan.fault(uniform(0.5, 2), "backup", role)
        at = uniform(2, 6)
        while at < seconds - 3:
            whole = plan.random.random() < (0.4 if role == "sequencer" else 0.15)
            harms = ["kill", "pause", "isolate"]
            if role != "gateway" and not whole:
                harms += ["wipe", "restore"]
            end = at + choice((0.1, 0.5, 2, 1 if role == "base" else 6))
            plan.outage(at, end, choice(harms), role if whole else f"{role}:{choice(range(size))}")
            at = end + uniform(1, 5)
    for _ in range(choice((3, 10, 25))):
        plan.reorg(uniform(1, seconds + 5), choice((1, 20, 40, 40)))
    if choice((False, True)):
        plan.fault(1, "censor", "sequencer", accounts=[0, 10], queue=choice((False, True)))
        plan.fault(uniform(5, seconds), "relent", "sequencer")
    if not plan.rich:  # where no payment may fail, no account may be emptied
        plan.exits(seconds, plan.settings["accounts"] // 10)
    plan.admits(seconds)


def write(name, directory):
    plan = Plan(name)
    name = name.removeprefix("rich-")
    (chaos if name.startswith("chaos-") else SCENARIOS[name])(plan)
    if plan.rich:
        plan.settings["balance"] = 10**9
    plan.write(directory)


if __name__ == "__main__":
    if len(sys.argv) == 3:
        write(sys.argv[1], Path(sys.argv[2]))
    else:
        for name, function in [*SCENARIOS.items(), ("chaos-N", chaos)]:
            print(f"{name:25} {function.__doc__}")
