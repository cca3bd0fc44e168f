//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// liveBackup backs up a running base node as the runbook says, and later restores it from that.
func (in *injection) liveBackup() {
	m := pick(in.random, in.base)
	if !in.takeDisk(m.role) {
		return
	}
	defer own(m)()
	backup := filepath.Join(filepath.Dir(in.dir), fmt.Sprint("live-backup-", m.number))
	m.backup = ""
	must(os.RemoveAll(backup))
	if in.runCommand(in.living, time.Minute, Command{Name: "backup"}, m.role, fmt.Sprint(m.number), "--data", m.data, "--backup", backup).Status != 0 {
		return
	}
	m.backup = backup
	in.aWhile()
	in.fault.Restored = m.name
	defer in.begin("%s", m.name)()
	m.stop(syscall.SIGKILL)
	restore(m)
	in.start(m)
}

// copiedDisks puts back a copy of every replica's files, and tells nobody. They must notice by themselves.
func (in *injection) copiedDisks() {
	if !in.takeDisk("sequencer") {
		return
	}
	defer own(in.sequencers...)()
	in.fault.DisksLost = true
	defer in.begin("of every replica")()
	for _, m := range in.sequencers {
		backUp(m)
	}
	time.Sleep(in.between(time.Second, 2*time.Second))
	in.killAll(in.sequencers...)
	for _, m := range in.sequencers {
		restore(m)
	}
	in.startAll(in.sequencers...)
}

// snapshots takes every replica's whole volume back some seconds, in which nothing was posted.
// Nobody can notice that, until the administrator at last says so.
func (in *injection) snapshots() {
	if !in.takeDisk("sequencer") {
		return
	}
	defer own(in.sequencers...)()
	in.fault.DisksLost = true
	defer in.begin("of every replica")()
	reconnect := in.cutOffSequencer()
	time.Sleep(in.blocks(3)) // for the batches that were on their way
	for _, m := range in.sequencers {
		backUp(m)
	}
	time.Sleep(in.between(time.Second, 2*time.Second))
	in.killAll(in.sequencers...)
	for _, m := range in.sequencers {
		// Unlike a copy, a snapshot keeps the time of birth of the file `origin`.
		origin := filepath.Join(m.data, "origin")
		must(os.Rename(origin, m.data+".origin"))
		restore(m)
		must(os.Rename(m.data+".origin", origin))
	}
	reconnect()
	in.startAll(in.sequencers...)
	time.Sleep(in.between(5*time.Second, 10*time.Second))
	in.administer("members", "restored")
}
