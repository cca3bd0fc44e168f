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

// leaderSplit leaves the sequencer's leader with the gateways and one replica of another site. The two must commit nothing.
func (in *injection) leaderSplit() {
	var heal func()
	in.unseat(func(m *machine) {
		few := []*machine{m, in.sequencers[0]} // the first two sites have the gateways
		if slices.Contains(in.site(0), m) {
			few[1] = in.sequencers[1]
		}
		heal = in.cut(bothWays(hostsOf(few...), hostsOf(others(in.sequencers, few...)...))...)
	}, func(*machine) { heal() })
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

// leaveUnseen has riders exit, and pay while the sequencer is cut off, until a fallback has run their exits ahead of those payments.
// The listed vendors are then asked to refund what the float has paid them, and the office must refund none of it.
func (in *injection) leaveUnseen() {
	const leavers = 8
	var gone []*person
	for range leavers {
		leaver := in.leavers[int(in.nextLeaver.Add(1))%len(in.leavers)]
		exit := in.keepRequest(Signed{Request: protocol.NewExit(in.chain, leaver.Signer, in.tip().Minus(1)), Story: "exit"})
		if in.submit(in.random, exit) == "" {
			gone = append(gone, leaver)
		}
	}
	end := in.begin("")
	heal := in.cutOffSequencer()
	overdue := in.tip() + deadline + 1
	for i, leaver := range gone {
		if in.agency != nil {
			ride := in.newRide("leaver", in.random, leaver)
			ride.HasPass = false
			in.agency.rides.Go(func() { in.show(in.agency.turnstiles[i%turnstileCount], ride) })
		}
		vendor := pick(in.random, in.listedVendors())
		unlisted := in.vendors[len(in.vendors)-1]
		in.tap(pick(in.random, in.gates), admitOf(in.pay("leaver", leaver, unlisted, 100)))
		sale := in.pay("leaver", leaver, vendor, 3_21)
		if in.tap(pick(in.random, in.gates), admitOf(sale)).Guaranteed {
			in.stories.Go(func() { in.refundCoveredSale(vendor, sale) })
		}
	}
	for limit := in.now() + 10*in.blocks(deadline); in.tip() < overdue && in.now() < limit; {
		time.Sleep(in.blocks(1))
	}
	heal()
	end()
}

// refundCoveredSale asks for the refund once the sale is final.
func (w *world) refundCoveredSale(vendor *person, sale int) {
	signed := w.request(sale)
	if w.awaitBlocks(w.living, deadline+int(protocol.FinalityDepth)) {
		w.runCommand(w.living, time.Minute, Command{Name: "refund", ID: signed.ID, Key: vendor.Key()}, "refund", signed.ID.String(), w.keyFile(vendor))
		w.runCommand(w.living, time.Minute, Command{Name: "status", ID: signed.ID}, "status", signed.ID.String())
	}
}

// unposted loses the sequencer's batches on their way to the base chain, whose blocks it still hears.
func (in *injection) unposted() {
	defer in.begin("")()
	defer in.cut(hosts.From(hostsOf(in.sequencers...), hostsOf(in.base...)) + " ip length > 1000")()
	time.Sleep(in.blocks(2 * int(protocol.FinalityDepth)))
}
