//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"
)

const (
	siteFault     = "site"
	farewellFault = "farewell"
)

// farewellLifetime is as docs/operating.md gives it.
func (w *world) farewellLifetime() time.Duration {
	return min(max(w.blocks(30), 10*time.Second), time.Minute)
}

// site returns the machines that have the same place in their groups as m has in its own.
func (c *cluster) site(m *machine) (machines []*machine) {
	place := max(slices.Index(c.base, m), slices.Index(c.sequencers, m))
	for _, group := range [][]*machine{c.base, c.sequencers, c.gateways, c.followers} {
		if place < len(group) {
			machines = append(machines, group[place])
		}
	}
	return machines
}

func signalAll(machines []*machine, signal syscall.Signal) {
	for _, m := range machines {
		m.signal(signal)
	}
}

// loseSite takes a node of each role away at one instant.
func (in *injection) loseSite() {
	m := in.victim(in.base, in.sequencers, in.sequencers)
	site := in.site(m)
	elsewhere := slices.DeleteFunc(in.everyone(), func(host string) bool { return slices.Contains(hostsOf(site...), host) })
	how := pick(in.random, []string{"killed", "paused", "cut off"})
	in.fault.Bearable = !in.fault.Alone
	defer in.begin("of %s is %s", m.name, how)()
	switch how {
	case "killed":
		in.killAll(site...)
		defer in.startAll(site...)
	case "paused":
		signalAll(site, syscall.SIGSTOP)
		defer signalAll(site, syscall.SIGCONT)
	default:
		defer in.cut(bothWays(hostsOf(site...), elsewhere)...)()
	}
	if in.fault.Alone {
		in.aWhile()
	} else {
		time.Sleep(in.longEnoughToJudge())
	}
}

// farewell restarts the survivors of a group cleanly, each once the last is ready, and helps with nothing.
func (in *injection) farewell() {
	group := pick(in.random, [][]*machine{in.base, in.sequencers})
	dead := in.victim(group)
	in.fault.Bearable = true
	defer in.begin("with %s dead", dead.name)()
	in.killAll(dead)
	defer in.start(dead)
	for range 1 + in.random.IntN(3) {
		m := pick(in.random, others(group, dead))
		in.say("%s restarts", m.name)
		in.restart(m, m.released.Load)
		in.awaitNode(m, true)
	}
	time.Sleep(in.longEnoughToJudge())
}

// deadAndCrash leaves one member dead, while another is killed and starts again on its own disk. A majority then runs.
func (in *injection) deadAndCrash() {
	group := pick(in.random, [][]*machine{in.base, in.sequencers})
	dead := in.victim(group)
	crashed := pick(in.random, others(group, dead))
	in.killAll(dead)
	defer in.start(dead)
	time.Sleep(2 * time.Second)
	in.killAll(crashed)
	in.start(crashed)
	in.bear("%s is dead, and %s has crashed", dead.name, crashed.name)
}

// falseFarewell leaves the only copy of some commits with a dead member. The other
// that had them has lately said a farewell or two, and comes back without them.
func (in *injection) falseFarewell() {
	group := pick(in.random, [][]*machine{in.base, in.sequencers})
	order := in.random.Perm(len(group))
	impostor := group[order[0]]
	keeper := group[order[1]]
	holder := group[order[2]]
	in.takeDisk(impostor.role)
	in.fault.Restored = impostor.name
	defer in.begin("of %s, kept by %s", impostor.name, keeper.name)()

	heal := in.cut(bothWays(hostsOf(impostor), hostsOf(holder))...) // so that no other can be the keeper
	impostor.stop(syscall.SIGTERM)
	heal()
	backUp(impostor)
	in.start(impostor)
	in.awaitNode(impostor, true)

	heal = in.cut(bothWays(hostsOf(keeper), hostsOf(group...))...)
	time.Sleep(in.between(time.Second, 3*time.Second))
	in.killAll(holder)
	signal := pick(in.random, []syscall.Signal{syscall.SIGTERM, syscall.SIGTERM, syscall.SIGKILL})
	impostor.doom(signal)
	heal()
	<-impostor.process.ended
	restore(impostor)
	if in.random.IntN(4) == 0 {
		impostor.empty()
	}

	in.start(impostor)
	in.awaitNode(impostor, false)
	start := in.now()
	joined := false
	for ; in.now() < start+5*time.Second; time.Sleep(100 * time.Millisecond) {
		node, _ := in.describe(impostor) // then it has no replica
		joined = joined || node.GetReplica() != nil && !node.GetReplica().GetPolling()
	}
	in.note(func(r *Record) {
		r.Impostors = append(r.Impostors, Impostor{Span: in.since(start), Node: impostor.name, Joined: joined})
	})
	in.start(holder)
}
