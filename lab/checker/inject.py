#!/usr/bin/env python3
"""Inject a fault into the node on this machine, heal it, and log both. Run it as root, on a machine that you can spare.

DIR is the machine's folder from `kestrel init --topology`, on a file system of its own, which
`hang` freezes and `fill` fills. Faults that need a second machine or a power switch are not here.
SPARE, on another file system, gets the node's log, its backup, and injected.csv.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

PORTS = dict(base=7400, gateway=7403, follower=7405, sequencer=7407)
READY_WITHIN_S = 300


class Machine:
    def __init__(self, options):
        self.options, self.role = options, options.node.split(":")[0]
        self.directory, self.spare, self.data = options.dir, options.spare, options.dir / "data"
        # The log must not follow the clock when that is skewed.
        if not (epoch := self.spare / "epoch").exists():
            epoch.write_text(str(time.time() - time.monotonic()))
        self.epoch = float(epoch.read_text())

    def log(self, what, detail=""):
        with open(self.spare / "injected.csv", "a") as file:
            print(f"{self.epoch + time.monotonic():.3f}", self.options.node, what, detail, sep=",", file=file)

    def get(self, path):
        try:
            url = f"http://127.0.0.1:{self.options.port or PORTS[self.role]}/{path}"
            return urllib.request.urlopen(url, timeout=2).read().decode()
        except OSError:
            return ""

    def leads(self):
        return "kestrel_replica_leading 1" in self.get("metrics").splitlines()

    def process(self):
        """The node's process ID, if it runs."""
        try:
            pid = int((self.spare / "pid").read_text())
            return pid if self.options.kestrel in Path(f"/proc/{pid}/cmdline").read_text() else None
        except OSError:
            return None

    def send(self, number):
        if pid := self.process():
            os.kill(pid, number)

    def stop(self):
        self.send(signal.SIGKILL)
        while self.process():
            time.sleep(0.01)
        time.sleep(max(0.5, self.options.amount))  # its files outlast its command line

    def start(self, disk="own"):
        began = time.monotonic()
        self.log("healed", "started")
        with open(self.spare / "node.log", "a") as log:
            node = subprocess.Popen([self.options.kestrel, self.role, "--dir", self.directory],
                                    stdout=log, stderr=log, start_new_session=True)
        (self.spare / "pid").write_text(str(node.pid))
        while not self.get("healthz"):
            if node.poll() is not None or time.monotonic() > began + READY_WITHIN_S:
                return self.log("never ready", f"{disk} status {node.poll()}")
            time.sleep(0.1)
        self.log("ready", f"{disk} {time.monotonic() - began:.1f}")

    def kill(self):
        self.stop()
        self.start()

    def pause(self):
        self.send(signal.SIGSTOP)
        time.sleep(self.options.amount)
        self.send(signal.SIGCONT)
        self.log("healed")

    def wipe(self):
        self.stop()
        shutil.rmtree(self.data, ignore_errors=True)
        self.start("empty")

    def backup(self):
        self.send(signal.SIGSTOP)
        subprocess.run(["cp", "-aT", self.data, self.spare / "backup"])
        self.send(signal.SIGCONT)
        self.log("healed")

    def restore(self):
        self.stop()
        shutil.rmtree(self.data)
        subprocess.run(["cp", "-aT", self.spare / "backup", self.data], check=True)
        subprocess.run(["sync", "-f", self.data])
        self.start("old")

    def hang(self):
        mount = subprocess.check_output(["findmnt", "-no", "TARGET", "-T", self.directory], text=True).strip()
        if mount == "/":
            raise SystemExit("DIR is on the root file system")
        subprocess.run(["fsfreeze", "--freeze", mount], check=True)
        time.sleep(self.options.amount)
        subprocess.run(["fsfreeze", "--unfreeze", mount], check=True)
        self.log("healed")

    def fill(self):
        """Take each byte that is or becomes free, until the node stops or the time is up."""
        end = time.monotonic() + self.options.amount
        with open(self.directory / "filler", "wb") as filler:
            while time.monotonic() < end and self.process():
                for size in (1 << 28, 1 << 22, 1 << 16, 1 << 12):
                    try:
                        while True:
                            os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
                    except OSError:
                        pass
                time.sleep(0.05)
        time.sleep(1)
        (self.directory / "filler").unlink()
        if self.process():
            self.log("healed", "still running")
        else:
            self.start()

    def skew(self):
        """Set the clock off for a while. Give base nodes whole hours: see record.py."""
        time.clock_settime(time.CLOCK_REALTIME, self.epoch + time.monotonic() + self.options.by)
        time.sleep(self.options.amount)
        time.clock_settime(time.CLOCK_REALTIME, self.epoch + time.monotonic())
        self.log("healed")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kestrel")
    parser.add_argument("dir", type=Path)
    parser.add_argument("spare", type=Path)
    parser.add_argument("node", help="such as sequencer:1")
    parser.add_argument("fault", choices="start kill pause wipe backup restore hang fill skew".split())
    parser.add_argument("amount", type=float, nargs="?", default=0, help="seconds until it is healed")
    # It aims a fault at whoever leads. It is off so that a named node always gets its fault. Turn it on to force a
    # failover. Nothing was measured, and there is no journal entry.
    parser.add_argument("--leader", action="store_true", help="do nothing unless this node leads its group")
    parser.add_argument("--by", type=float, default=0, help="seconds that a skew sets the clock forward")
    parser.add_argument("--port", type=int)
    options = parser.parse_args()
    machine = Machine(options)
    leads = machine.leads()
    if options.leader and not leads:
        return
    time.sleep(options.leader)  # so that its peers have looked, before one of them takes over
    if options.fault != "start":
        machine.log(options.fault, " ".join(["leader"] * leads + [f"{options.by:+g} s"] * bool(options.by)))
    getattr(machine, options.fault)()


if __name__ == "__main__":
    main()
