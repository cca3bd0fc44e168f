#!/usr/bin/env python3
"""Play bursts and faults through a link that has little to spare, and print what each cost.

It needs Linux, `tc` and root, and keeps to a network namespace of its own. The load is a third of the
city: 3,000 gates and 10,000 taps a second, which is 30,000 packets, and 50,000 in a burst.
Only the waits are of interest, so it stops when the load does and checks no promise.
"""

import argparse
import csv
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ACCOUNTS, VENDORS, GATES, RATE, SECONDS = 200_000, 100, 3000, 10_000, 84
BURSTS = (5, 41, 42)  # seconds with two thirds more
QUEUE = 667  # packets
PACKET = 1500  # bytes; a smaller one costs the link as much
FAULTS = [(12, "pause", "sequencer:leader"), (14, "resume", "sequencer"), (20, "kill", "gateway:0"), (23, "start", "gateway"),
          (32, "pause", "gateway:1"), (35, "resume", "gateway"), (41.5, "kill", "sequencer:leader"), (44, "start", "sequencer"),
          (58, "pause", "sequencer"), (62, "resume", "sequencer")]
EPISODES = {"a burst": range(4, 12), "the leader is paused": range(12, 19), "a gateway is killed": range(19, 31),
            "a gateway is paused": range(31, 40), "the leader is killed in a burst": range(40, 57),
            "every replica is paused for 4 s": range(57, SECONDS)}


def write_workload(directory, seed):
    draw, at = random.Random(seed), 0.0
    with open(directory / "events.csv", "w") as file:
        file.write("at_us,kind,gate,from,to,amount\n")
        while (at := at + draw.expovariate(RATE * (5 / 3 if int(at) in BURSTS else 1))) < SECONDS:
            file.write(f"{int(at * 1e6)},pay,{draw.randrange(GATES)},{draw.randrange(VENDORS, ACCOUNTS)},{draw.randrange(VENDORS)},5\n")
    faults = [dict(at_ms=int(at * 1000), do=action, target=target) for at, action, target in FAULTS]
    (directory / "workload.json").write_text(json.dumps(
        dict(name="narrow", accounts=ACCOUNTS, balance=10**6, base_balance=0, gates=GATES, faults=faults)))


def run(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def narrow(gateways, packets):
    """Queue the gateways' packets as they arrive, so that a sender is not told of a drop."""
    run("ip link add link0 type ifb", "ip link set link0 up", "tc qdisc add dev lo ingress",
        f"tc qdisc add dev link0 root handle 1: tbf rate {8 * PACKET * packets}bit burst {100 * PACKET} mpu {PACKET} limit 1",
        f"tc qdisc add dev link0 parent 1:1 pfifo limit {QUEUE}")
    run(*(f"tc filter add dev lo parent ffff: protocol ip u32 match ip {end} {address.split(':')[-1]} 0xffff"
          " action mirred egress redirect dev link0" for address in gateways for end in ("sport", "dport")))


def play(kestrel_lab, directory, packets):
    bench = subprocess.Popen([kestrel_lab, "bench", "--workload", directory, "--out", directory, "--timeout", "2m", "--baselines=false"],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert bench.stdout
    try:
        if not any("playing" in line for line in bench.stdout):
            raise SystemExit("bench did not start")
        narrow(json.loads(next(directory.rglob("cluster.json")).read_text())["gateways"], packets)
        time.sleep(SECONDS + 2)
    finally:
        bench.send_signal(signal.SIGINT)
        bench.communicate()
    return [float(second["max_ms"]) / 1000 for second in list(csv.DictReader(open(directory / "seconds.csv")))[:SECONDS]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kestrel_lab", help="the kestrel-lab program, with a kestrel beside it")
    parser.add_argument("packets", type=int, help="what the link carries in a second, both ways together")
    parser.add_argument("--seed", type=int, default=1)
    # The script sets this when it runs itself again in its own namespace, and nobody else should. It gains nothing
    # by itself, and has no journal entry.
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", *sys.argv, "--inside"])
    run("ip link set lo up")
    with tempfile.TemporaryDirectory() as directory:
        write_workload(Path(directory), options.seed)
        longest = play(options.kestrel_lab, Path(directory), options.packets)
    for name, seconds in EPISODES.items():
        print(f"{name:32} the longest wait was {max(longest[s] for s in seconds):.2f} s")
    print(f"{sum(wait > 0.5 for wait in longest)} of {SECONDS} seconds had a wait over 500 ms")


if __name__ == "__main__":
    main()
