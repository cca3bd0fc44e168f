//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// restart stops a node cleanly, and starts it again with this release's program.
func (in *injection) restart(m *machine) {
	release := own(m)
	overdue := time.AfterFunc(30*time.Second, func() { m.signal(syscall.SIGQUIT) }) // which counts as a death
	m.stop(syscall.SIGTERM)
	overdue.Stop()
	m.released.Store(false)
	in.start(m)
	release()
	time.Sleep(in.between(0, 1500*time.Millisecond))
}

// upgrade takes a cluster from the last release to version 5 under load, by the steps of CHANGELOG.md.
func (in *injection) upgrade() {
	defer in.begin("")()
	leader := in.awaitLeaderAmong(in.sequencers)
	for _, m := range slices.Concat(in.base, in.followers, others(in.sequencers, leader)) {
		in.restart(m)
		if m.role != "follower" {
			in.awaitNode(m, true)
		}
	}
	in.runCommand(in.living, time.Minute, Command{Name: "premature finalize"}, "upgrade", "finalize")
	in.restart(leader)
	for _, m := range in.gateways {
		in.restart(m)
	}
	in.changeKeys(true, "--cold-key", in.coldKey, "--upgrade")
	in.awaitBlocks(in.living, 20)
	in.upgraded.Store(true)
	in.note(func(r *Record) { r.Upgraded = in.now() })
	funder := in.riders[0]
	in.submit(in.random, in.sign("first deposit", funder, in.draft(protocol.KindDeposit, funder, floatKey, 900_00)))
}
