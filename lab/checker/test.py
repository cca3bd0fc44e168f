#!/usr/bin/env python3
"""Test the checker, and test Kestrel with it. `make test` runs this.

    test.py KESTREL_LAB

It plays a specimen for selftest.py to doctor, and then for check.py a workload full of faults.
The records are kept if anything fails.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
FAULTY = "fare-dodgers"  # kills, pauses, a partition, a reorg and a lost disk, in 24 s


def passes(script, *arguments):
    print(script, *arguments, flush=True)
    return subprocess.run([sys.executable, "-B", HERE / script, *arguments]).returncode == 0


def plays(kestrel_lab, name, directory):
    if passes("play.py", kestrel_lab, name, directory):
        return True
    log = directory / "bench.log"
    if log.exists():
        print(log.read_text())
    return False


def holds(kestrel_lab: str, name: str, directory: Path) -> bool:
    return plays(kestrel_lab, name, directory) and passes("check.py", directory, "--chain", directory / "chain.bin")


def main(kestrel_lab):
    records = Path(tempfile.mkdtemp(prefix="kestrel-checker-"))
    specimen = records / "specimen"
    passed = plays(kestrel_lab, "specimen", specimen) and passes("selftest.py", specimen) and holds(kestrel_lab, FAULTY, records / FAULTY)
    if not passed:
        return f"FAILED: the records are in {records}"
    shutil.rmtree(records)
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
