#!/usr/bin/env python3
"""Check a record of `kestrel-lab bench` against the promises, with a model of our own.

The exit status is 0 only if no rule is broken. promises.md explains the rules.
"""

import argparse
import itertools
import multiprocessing
import sys
from pathlib import Path

import answers
import chain
import money
import output
from address import key_of
from record import Record, Verdict, read_rows


def run_chain(record, export, pipe):
    verdict = Verdict(record)
    chain.check(record, verdict, export)
    pipe.send((verdict.counts, verdict.examples, verdict.notes))


def check(record, export=None, keys=None, skew_ms=0, base_skew_ms=0):
    verdict = Verdict(record)
    record.index()
    if not output.check_shape(record, verdict):
        return verdict
    if export:
        # It takes as long as all the rest, so a second process does it meanwhile.
        genesis = next(export)
        keys = chain.read_accounts(genesis)[0]
        results, pipe = multiprocessing.Pipe(duplex=False)
        arguments = record, itertools.chain([genesis], export), pipe
        multiprocessing.get_context("fork").Process(target=run_chain, args=arguments, daemon=True).start()
        pipe.close()
    accounts, timeline = money.execute(record, verdict)
    money.check_bridge(record, verdict)
    money.check_queue(record, verdict)
    money.check_exits(record, verdict)
    money.check_forks(record, verdict)
    money.check_claims(record, verdict)
    money.check_final_state(record, verdict, accounts, keys)
    answers.check(record, verdict, timeline, skew_ms, base_skew_ms)
    output.check_report(record, verdict)
    if export:
        verdict.absorb(*results.recv())
    return verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="the directory with workload.json and events.csv")
    parser.add_argument("output", type=Path, nargs="?", help="bench's --out (default: the same)")
    parser.add_argument("--chain", type=Path, help="a file from `kestrel replay --export`")
    parser.add_argument("--accounts", type=Path,
                        help="without a chain: the file from `bench --prepare`, to compute the final root")
    parser.add_argument("--skew-ms", type=int, default=0, help="how far apart several load generators' clocks may be")
    parser.add_argument("--base-skew-ms", type=int, default=0,
                        help="how far the base nodes' clocks may be from the load generator's, besides whole hours")
    arguments = parser.parse_args()

    record = Record(arguments.workload, arguments.output or arguments.workload)
    export = arguments.chain and chain.read_export(arguments.chain)
    keys = arguments.accounts and [key_of(cells[0]) for cells in read_rows(arguments.accounts)]
    verdict = check(record, export, keys, arguments.skew_ms, arguments.base_skew_ms)

    print(f"{len(record.kind)} rows, {len(record.blocks)} blocks, {len(record.faults)} faults")
    for note, count in sorted(verdict.notes.items()):
        print(f"  {note}: {count}")
    for rule, count in sorted(verdict.counts.items()):
        print(f"BROKEN {rule}, {count} times", *verdict.examples[rule], sep="\n  ")
    if not verdict.counts:
        print("no rule is broken")
    return bool(verdict.counts)


if __name__ == "__main__":
    sys.exit(main())
