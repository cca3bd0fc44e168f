//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"
)

// upgradeSteps take a cluster from the last release to this one, one in each of the first rounds of faults.
func (w *world) upgradeSteps() []faultKind {
	if w.released == "" {
		return nil
	}
	return []faultKind{
		{name: "rolling upgrade", inject: (*injection).upgradeSome},
		{name: "rolling upgrade", inject: (*injection).upgradeAll},
		{name: "finalize", inject: (*injection).finalize},
	}
}

// duringUpgrade returns the faults that may share a round with a step of the upgrade.
func (m *mix) duringUpgrade() *mix {
	return &mix{kinds: slices.DeleteFunc(slices.Clone(m.kinds), func(kind faultKind) bool { return kind.lone || kind.newest })}
}

// restart stops a node cleanly, and starts one of the two programs in its directory.
func (in *injection) restart(m *machine, released func() bool) {
	release := own(m)
	overdue := time.AfterFunc(30*time.Second, func() { m.signal(syscall.SIGQUIT) }) // which counts as a death
	m.stop(syscall.SIGTERM)
	overdue.Stop()
	m.released.Store(released())
	in.start(m)
	release()
	time.Sleep(in.between(0, 1500*time.Millisecond))
}

func (in *injection) switchTo(released bool, m *machine) {
	if m.released.Load() != released {
		in.say("%s now runs %s", m.name, in.program(released))
		in.restart(m, func() bool { return released })
	}
}

// upgradeSome leaves each role with nodes of both releases.
func (in *injection) upgradeSome() {
	defer in.begin("of some nodes")()
	for _, group := range [][]*machine{in.followers, in.gateways, in.sequencers, in.base} {
		for _, i := range in.random.Perm(len(group))[:1+in.random.IntN(len(group)-1)] {
			in.switchTo(false, group[i])
		}
	}
	in.finalizeTooSoon()
}

// upgradeAll swaps the releases, so that every node that had the new one goes back, and then upgrades those again.
func (in *injection) upgradeAll() {
	defer in.begin("of all nodes, after some have gone back")()
	for _, i := range in.random.Perm(len(in.all)) {
		in.switchTo(!in.all[i].released.Load(), in.all[i])
	}
	last := pick(in.random, slices.DeleteFunc(slices.Clone(in.all), func(m *machine) bool { return !m.released.Load() }))
	for _, m := range others(in.all, last) {
		in.switchTo(false, m)
	}
	in.finalizeTooSoon()
	in.switchTo(false, last)
}

func (in *injection) finalizeTooSoon() {
	in.runCommand(in.living, time.Minute, Command{Name: "premature finalize"}, "upgrade", "finalize")
	in.newThief().tryKeys(true)
}

func (in *injection) finalize() {
	defer in.begin("and an appointment")()
	if !in.administer("upgrade", "finalize") {
		return
	}
	in.newThief().tryKeys(true)
	in.replaceKeys(true)
	in.awaitBlocks(in.living, 20)
	in.note(func(r *Record) { r.Upgraded = in.now() })
}
