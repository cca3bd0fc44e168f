#!/usr/bin/env python3
"""Say what each fault cost riders, as CSV: the worst second's p99 wait, and the longest, until the next fault.

    costs.py RUN HURTS...

RUN is bench's --out, with reader.py's files. HURTS are logs in hurt.py's format: `Unix time,node,what,detail`.
Lines that tell of a mending keep their place, and have no cost.
"""

import sys
from math import floor
from pathlib import Path
from types import SimpleNamespace

from reads import clock_start
from record import read_blocks, read_lines, read_rows

MENDINGS = ("start", "ready", "never ready", "disk freed", "backup", "heal")


def main(run, logs):
    start = clock_start(SimpleNamespace(blocks=read_blocks(run), reads=read_lines(run / "reads.jsonl"))) / 1e6
    lines = [(float(at) - start, *rest) for log in logs for at, *rest in
             (line.split(",") for line in log.read_text().splitlines())]
    lines += [(int(at) / 1e6, node, do, "") for at, do, node in read_rows(run / "faults.csv")]
    lines = sorted(line for line in lines if line[0] >= 0)
    faults = [line for line in lines if line[2] not in MENDINGS and line[2:] != ("skew", "0")]
    seconds = read_rows(run / "seconds.csv")
    print("second,node,what,detail,p99_ms,max_ms")
    for line in lines:
        span = []
        if line in faults:
            end = next((later[0] for later in faults if later[0] > line[0] + 3), len(seconds))
            span = [cells for cells in seconds[floor(line[0]):floor(end)] if cells[3]]
        waits = (f"{max(float(cells[column]) for cells in span):.0f}" if span else "" for column in (3, 5))
        print(f"{line[0]:.1f}", *line[1:], *waits, sep=",")


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), map(Path, sys.argv[2:])) if len(sys.argv) > 2 else __doc__)
