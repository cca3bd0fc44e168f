#!/usr/bin/env python3
"""Write a workload, play it, and export its chain, ready for check.py.

    play.py KESTREL NAME DIR

Bench does not export the chain, so this keeps the cluster, starts its base
nodes again, and asks them. The cluster is deleted if bench said ok.
"""

import shutil
import subprocess
import sys
from pathlib import Path

import workloads

BENCH_SECONDS = 400  # no workload here lasts two minutes, so beyond this the run has hung
EXPORT_SECONDS = 60


def play(kestrel, name, directory):
    """Return bench's exit status, or None if it hung."""
    workloads.write(name, directory)
    with open(directory / "bench.log", "w") as log:
        bench = subprocess.Popen([kestrel, "bench", "--workload", directory, "--out", directory,
                                  "--keep"], stdout=log, stderr=log)
        try:
            status = bench.wait(BENCH_SECONDS)
        except subprocess.TimeoutExpired:
            bench.terminate()
            bench.wait()
            return None
        for cluster in directory.glob("cluster-*"):
            export(kestrel, cluster, directory / "chain.bin", log)
            if status == 0:
                shutil.rmtree(cluster)
    return status


def export(kestrel, cluster, file, log):
    count = len(list(cluster.glob("data/base-*")))
    nodes = [subprocess.Popen([kestrel, "base", str(n), "--dir", cluster], stderr=subprocess.DEVNULL)
             for n in range(count)]
    try:
        subprocess.run([kestrel, "replay", "--dir", cluster, "--export", file, "--workers", "4",
                        "--timeout", f"{EXPORT_SECONDS}s"], stdout=log, stderr=log)
    finally:
        for node in nodes:
            node.kill()
            node.wait()


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    status = play(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
    print(sys.argv[2], "hung" if status is None else f"bench exited with {status}")
    sys.exit(status != 0)
