//go:build linux

package main

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/hosts"
)

const (
	second = time.Second
	// fewCores is what all the nodes together get when the gates must be able to outrun them.
	fewCores = 4
)

type stressCase struct {
	name, about string
	duration    time.Duration
	steps       func(*options) []step // in place of one rate for the duration
	gateways    string                // a letter for each one's site, if the first site has several
	leastCores  int
	isCrowded   bool // the nodes have fewCores, unless -node-cores says otherwise
	patience    time.Duration
	run         func(*script)
}

var cases = []stressCase{
	{name: "quiet", about: "no fault", duration: 40 * second, run: quiet},
	{name: "site-1gw", about: "the site with both leaders loses power", duration: 45 * second, run: siteLost},
	{name: "site-2gw", about: "the same, with two gateways that are next to each other in the gates' list", duration: 45 * second, gateways: "aabc", run: siteLost},
	{name: "site-2gw-drift", about: "the same, with two that are not, after the one between them was restarted", duration: 45 * second, gateways: "abac", run: siteLostAfterRestart},
	{name: "site-d3", about: "site-1gw, and then a restart of a replica elsewhere, and `members excuse`", duration: 45 * second, run: restartAfterSiteLost(deploy.Sequencer)},
	{name: "site-d3-base", about: "site-1gw, and then a restart of a base node elsewhere, and `members excuse`", duration: 45 * second, run: restartAfterSiteLost(deploy.Base)},
	{name: "site-cuts", about: "every 8 s the site with both leaders is cut off for 3 s", duration: 42 * second, run: cutsInTurn(wholeSite)},
	{name: "two-cuts", about: "or the sequencer's leader and another replica", duration: 42 * second, run: cutsInTurn(twoReplicas)},
	{name: "gateway-kill", about: "each gateway in turn is dead for 3 s", duration: 52 * second, run: inTurn(deploy.Gateway, kill)},
	{name: "gateway-pause", about: "or paused", duration: 52 * second, run: inTurn(deploy.Gateway, pause)},
	{name: "gateway-cut", about: "or cut off", duration: 52 * second, run: inTurn(deploy.Gateway, cutOff)},
	{name: "leader-kill", about: "four times, the sequencer's leader is dead for 3 s", duration: 52 * second, run: inTurn(deploy.Sequencer, kill)},
	{name: "leader-pause", about: "or paused", duration: 52 * second, run: inTurn(deploy.Sequencer, pause)},
	{name: "leader-cut", about: "or cut off", duration: 52 * second, run: inTurn(deploy.Sequencer, cutOff)},
	{name: "rolling", about: "each gateway and replica is restarted, as for an upgrade", duration: 80 * second, run: rolling},
	{name: "leader-starved", about: "for 30 s the leader shares one core with three busy loops", duration: 43 * second, leastCores: 2, run: starved},
	{name: "leader-loss-2", about: "for 30 s the leader loses 2% of its packets, each way", duration: 43 * second, run: lossyLeader},
	{name: "gate-loss-1", about: "for 30 s the gates lose 1% of their packets, each way", duration: 43 * second, run: lossyGates(1)},
	{name: "gate-loss-5", about: "or 5%", duration: 43 * second, run: lossyGates(5)},
	{name: "all-restart", about: "every node is killed 40 s before the end, and started 4 s later", duration: 70 * second, run: allRestart},
	{name: "gate-gap", about: "for 3 s the gates lose all of their packets", duration: 16 * second, patience: gate.DefaultPatience, run: gap},
	{name: "storm", about: "every gateway is killed, and started 1 s later", duration: 50 * second, patience: gate.DefaultPatience, run: storm},
	{name: "capacity", about: "the nodes share -node-cores, and every 6 s the rate rises by a part of -capacity", steps: ramp, patience: gate.DefaultPatience, isCrowded: true, run: capacity},
	{name: "overload", about: "the same cores get half of -capacity, -times it for 15 s, and half again", steps: surge, patience: gate.DefaultPatience, isCrowded: true, run: overload},
	{name: "backlog", about: "they get half of -capacity, and within one second the collects of -times seconds", steps: flood, patience: gate.DefaultPatience, isCrowded: true, run: backlog},
}

func quiet(s *script) {
	const cpu = "process_cpu_seconds_total"
	replicas := s.group(deploy.Sequencer)
	all := s.rise(cpu, s.nodes...)
	gateways := s.rise(cpu, s.group(deploy.Gateway)...)
	sequencer := s.rise(cpu, replicas...)
	rounds := s.rise("kestrel_replica_committed_index", replicas[0])
	terms := s.rise("kestrel_replica_term", replicas[0], s.group(deploy.Base)[0])
	seconds := (s.end - s.stage.Now()).Seconds()
	s.at(s.end)
	scale := 1e6 / (s.traffic.Rate * seconds)
	s.note("cpu=%.0f gateways=%.0f sequencer=%.0f rounds=%.0f elections=%.0f", all()*scale, gateways()*scale, sequencer()*scale, rounds()/seconds, terms())
}

// A fault is done to one node, until it is undone.
type fault func(*script, *node) (undo func())

func kill(s *script, n *node) func() {
	n.signal(syscall.SIGKILL)
	return func() {
		<-n.ended
		s.check(s.start(n))
	}
}

func pause(_ *script, n *node) func() {
	n.signal(syscall.SIGSTOP)
	return func() { n.signal(syscall.SIGCONT) }
}

func cutOff(s *script, n *node) func() { return s.cut(packetsOf(n)...) }

func packetsOf(nodes ...*node) (rules []string) {
	for _, n := range nodes {
		rules = append(rules, "ip saddr "+n.Address, "ip daddr "+n.Address)
	}
	return rules
}

func restart(s *script, n *node) {
	n.stop(syscall.SIGTERM)
	s.event("start %v", n)
	s.check(s.start(n))
}

// loseSite cuts the first site's power, so that no packet leaves it, not even a reset.
// The site returns after the load, for the audit to compare every node's state.
func loseSite(s *script, at time.Duration) (restore func()) {
	site := s.where(func(n *node) bool { return n.site == firstSite })
	s.at(at - second)
	s.note("leading: %v and %v", s.leader(deploy.Sequencer), s.leader(deploy.Base))
	s.at(at)
	s.measure(at-inFlight, s.end)
	s.event("lose %v", site)
	undo := []func(){s.cut(packetsOf(site...)...)}
	for _, n := range site {
		undo = append(undo, kill(s, n))
	}
	return func() {
		s.at(s.end + second)
		for _, step := range undo {
			step()
		}
		s.check(s.awaitReady(s.ctx, s.nodes...))
	}
}

func siteLost(s *script) { loseSite(s, 5*second)() }

func siteLostAfterRestart(s *script) {
	s.at(2 * second)
	restart(s, s.group(deploy.Gateway)[1])
	loseSite(s, 15*second)()
}

func restartAfterSiteLost(role string) func(*script) {
	return func(s *script) {
		defer loseSite(s, 5*second)()
		s.at(15 * second)
		leader := s.leader(role)
		n := s.where(func(n *node) bool { return n.role == role && n.site != firstSite && n != leader })[0]
		s.event("stop %v", n)
		restart(s, n)
		excuseSite(s)
		s.addFigure("ready", s.noteReady(n).Seconds)
		s.noteStatus()
	}
}

// excuseSite is an administrator who repeats the runbook's command until the restarted member answers her.
func excuseSite(s *script) {
	for await.Sleep(s.ctx, second/10) {
		if output, err := s.command(s.ctx, "members", "excuse", string(firstSite)); err == nil && strings.Contains(output, "Nobody waits") {
			s.event("excused")
			return
		}
	}
}

func inTurn(role string, do fault) func(*script) {
	const first, interval, length, rest = 4 * second, 12 * second, 3 * second, 8 * second
	return func(s *script) {
		s.measure(first-inFlight, s.end)
		for at := first; at < s.end-rest; at += interval {
			s.at(at - second/2)
			s.check(s.awaitReady(s.ctx, s.nodes...))
			n := s.leader(deploy.Sequencer)
			if group := s.group(role); role == deploy.Gateway {
				n = group[int(at/interval)%len(group)]
			}
			s.at(at)
			s.event("fault at %v", n)
			undo := do(s, n)
			await.Sleep(s.ctx, length)
			s.event("undone")
			undo()
		}
	}
}

func rolling(s *script) {
	const first, gap = 4 * second, 2 * second
	s.at(first)
	replicas := s.group(deploy.Sequencer)
	for _, n := range slices.Concat(s.group(deploy.Gateway), replicas) {
		s.event("stop %v", n)
		if n == s.leader(deploy.Sequencer) {
			_, err := s.command(s.ctx, "members", "lead", replicas[(n.number+len(replicas)-1)%len(replicas)].String())
			s.check(err)
		}
		restart(s, n)
		for await.Sleep(s.ctx, gap) {
			_, err := s.command(s.ctx, "status", "--check")
			if err == nil || s.stage.Now() > s.end {
				s.check(err)
				break
			}
		}
	}
	s.measure(first-inFlight, s.stage.Now()+gap)
}

// lasting keeps a fault up for most of the load.
func lasting(s *script, do func() (undo func())) {
	const first, rest = 5 * second, 8 * second
	s.measure(first, s.end-rest)
	s.at(first)
	s.event("fault")
	undo := do()
	s.at(s.end - 2*rest)
	s.noteStatus()
	s.note("leading: %v", s.leader(deploy.Sequencer))
	s.at(s.end - rest)
	s.event("undone")
	undo()
}

func starved(s *script) {
	others := s.cores[:len(s.cores)-1]
	last := s.cores[len(others):]
	s.confine(others, others)
	lasting(s, func() func() {
		leader := s.leader(deploy.Sequencer)
		var ends []func() error
		for range 3 {
			loop := onCores(last, "sh", "-c", "while :; do :; done")
			err := leader.Start(loop)
			s.check(err)
			if err == nil {
				ends = append(ends, loop.Process.Kill)
			}
		}
		pin(leader.process.Pid, last)
		return func() {
			for _, end := range ends {
				s.check(end())
			}
			pin(leader.process.Pid, others)
		}
	})
}

func lossyLeader(s *script) {
	lasting(s, func() func() { return s.cut(sometimes(packetsOf(s.leader(deploy.Sequencer)), 2)...) })
}

func sometimes(rules []string, percent int) (narrowed []string) {
	for _, rule := range rules {
		narrowed = append(narrowed, hosts.Sometimes(rule, percent))
	}
	return narrowed
}

func allRestart(s *script) {
	at := s.end - 40*second
	s.measure(at-inFlight, s.end)
	s.at(at)
	s.event("kill all")
	for _, n := range s.nodes {
		n.signal(syscall.SIGKILL)
	}
	s.halt()
	s.at(at + 4*second)
	s.event("start all")
	started := s.stage.Now()
	s.addFigure("slow_for", func() float64 { return s.slowFor(started, s.end).Seconds() })
	s.check(s.start(s.nodes...))
	s.noteReady(s.group(deploy.Base)...)
	s.noteReady(s.group(deploy.Gateway)...)
}
