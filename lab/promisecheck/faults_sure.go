//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/lab/hosts"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These faults leave neither their victim nor their effect to chance, so that a short run is sure to meet them.

// awaitLeaderAmong returns whichever of these replicas leads, or nil if none does in the time that recovery may take.
func (in *injection) awaitLeaderAmong(replicas []*machine) *machine {
	for limit := in.now() + readyFromOwnDisk; in.now() < limit; time.Sleep(100 * time.Millisecond) {
		for _, m := range replicas {
			if node, _ := in.describe(m); node.GetReplica().GetLeading() { // one that is silent does not
				return m
			}
		}
	}
	return nil
}

// unseat keeps the sequencer's leader away until another replica leads.
func (in *injection) unseat(away, back func(*machine)) {
	m := in.awaitLeaderAmong(in.sequencers)
	if m == nil {
		return
	}
	defer own(m)()
	defer in.begin("%s", m.name)()
	away(m)
	if next := in.awaitLeaderAmong(others(in.sequencers, m)); next != nil {
		in.say("    %s: %s has taken over", in.fault.Name, next.name)
	}
	in.aWhile()
	back(m)
}

func (in *injection) leaderKilled() {
	in.unseat(func(m *machine) { in.killAll(m) }, in.start)
}

func (in *injection) leaderPaused() {
	in.unseat(func(m *machine) { m.signal(syscall.SIGSTOP) }, func(m *machine) { m.signal(syscall.SIGCONT) })
}

// fallback keeps every replica dead until the queue is overdue, however slowly the blocks come.
func (in *injection) fallback() {
	in.fault.SequencerDown = true
	defer own(in.sequencers...)()
	in.killAll(in.sequencers...)
	end := in.begin("")
	overdue := in.tip() + deadline + protocol.MaxReorgDepth
	for limit := in.now() + 10*in.blocks(deadline); in.tip() < overdue && in.now() < limit; {
		time.Sleep(in.blocks(1))
	}
	end()
	in.startAll(in.sequencers...)
}

// unposted loses the sequencer's batches on their way to the base chain, whose blocks it still hears.
func (in *injection) unposted() {
	defer in.begin("")()
	defer in.cut(hosts.From(hostsOf(in.sequencers...), hostsOf(in.base...)) + " ip length > 1000")()
	time.Sleep(in.blocks(2 * int(protocol.FinalityDepth)))
}

// inTurn reports whether the faults are all lone, and so each gets a round.
func (m *mix) inTurn() bool {
	return !slices.ContainsFunc(m.kinds, func(kind faultKind) bool { return !kind.lone })
}
