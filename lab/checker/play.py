#!/usr/bin/env python3
"""Write a workload and play it, leaving a record and a chain for check.py.

    play.py KESTREL_LAB NAME DIR
"""

import subprocess
import sys
from pathlib import Path

import workloads

BENCH_SECONDS = 400  # no workload here lasts two minutes, so beyond this the run has hung


def play(kestrel_lab, name, directory):
    """Return bench's exit status, or None if it hung."""
    workloads.write(name, directory)
    with open(directory / "bench.log", "w") as log:
        bench = subprocess.Popen([kestrel_lab, "bench", "--workload", directory, "--out", directory, "--export"],
                                 stdout=log, stderr=log)
        try:
            return bench.wait(BENCH_SECONDS)
        except subprocess.TimeoutExpired:
            bench.terminate()
            bench.wait()
            return None


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    status = play(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
    print(sys.argv[2], "hung" if status is None else f"bench exited with {status}")
    sys.exit(status != 0)
