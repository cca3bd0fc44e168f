//go:build linux

package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/hosts"
)

const (
	siteFault         = "site"
	twoMachinesFault  = "two-machines"
	deadAndCrashFault = "dead-and-crash"

	siteCount = 3
)

// site returns the machines of one site. Each role's are dealt out in turn, so five are 2, 2 and 1.
func (c *cluster) site(number int) (machines []*machine) {
	for _, group := range [][]*machine{c.base, c.sequencers, c.gateways, c.followers} {
		for place := number; place < len(group); place += siteCount {
			machines = append(machines, group[place])
		}
	}
	return machines
}

func siteName(number int) string { return fmt.Sprint("site-", number) }

// setUpSites names them in the cluster file, and parts them. Clients are near every site.
func (w *world) setUpSites() {
	w.editClusterFile(func(file *deploy.File) {
		file.RoundTripMs = uint16(w.siteTrip.Milliseconds())
		file.Sites = map[string]string{}
		for number := range siteCount {
			for _, m := range w.site(number) {
				file.Sites[m.member()] = siteName(number)
			}
		}
	})
	for number := 0; number < siteCount && w.siteTrip > 0; number++ {
		var far []*hosts.Host
		for _, m := range others(slices.Concat(w.base, w.sequencers, w.gateways, w.followers), w.site(number)...) {
			far = append(far, m.host)
		}
		for _, m := range w.site(number) {
			must(w.network.Delay(m.host, far, w.siteTrip/2))
		}
	}
}

func signalAll(machines []*machine, signal syscall.Signal) {
	for _, m := range machines {
		m.signal(signal)
	}
}

// loseSite takes a site away, mostly one with a leader. Half the time it has both.
func (in *injection) loseSite() {
	m := in.victim(in.base, in.sequencers, in.sequencers)
	number := max(slices.Index(in.base, m), slices.Index(in.sequencers, m)) % siteCount
	if in.random.IntN(2) == 0 {
		in.offerLead(in.base[number])
		in.offerLead(in.sequencers[number])
	}
	in.lose(in.site(number))
}

// twoMachines takes away any two nodes. Mostly they are of one group, and one of them leads it.
func (in *injection) twoMachines() {
	lost := in.minority(pick(in.random, [][]*machine{in.base, in.sequencers}))
	if in.random.IntN(4) == 0 {
		lost[1] = pick(in.random, others(in.all, lost[0]))
	}
	in.lose(lost)
}

// lose takes machines away at one instant, and helps with nothing.
func (in *injection) lose(lost []*machine) {
	elsewhere := slices.DeleteFunc(in.everyone(), func(host string) bool { return slices.Contains(hostsOf(lost...), host) })
	how := pick(in.random, []string{"killed", "paused", "cut off"})
	in.fault.Bearable = !in.fault.Alone
	defer in.begin("%s are %s", nameAll(lost), how)()
	switch how {
	case "killed":
		in.killAll(lost...)
		defer in.startAll(lost...)
	case "paused":
		signalAll(lost, syscall.SIGSTOP)
		defer signalAll(lost, syscall.SIGCONT)
	default:
		defer in.cut(bothWays(hostsOf(lost...), elsewhere)...)()
	}
	if in.fault.Alone {
		in.aWhile()
	} else {
		time.Sleep(in.longEnoughToJudge())
	}
}

// siteAndCrash loses one of the larger sites, and then a member elsewhere crashes. The administrator gives one command.
func (in *injection) siteAndCrash() {
	number := in.random.IntN(2)
	lost := in.site(number)
	crashed := pick(in.random, others(slices.Concat(in.base, in.sequencers), lost...))
	end := in.begin("%s is dead, and %s crashes", siteName(number), crashed.name)
	in.killAll(lost...)
	defer in.startAll(lost...)
	time.Sleep(2 * time.Second)
	in.killAll(crashed)
	in.start(crashed)
	in.awaitNode(crashed, false)
	in.administer("members", "excuse", siteName(number))
	end()
	in.fault.Membership = true
	in.bear("%s is excused", siteName(number))
}

// deadAndCrash leaves one member dead, and helps with nothing while others come back in turn, on any kind of disk.
func (in *injection) deadAndCrash() {
	group := pick(in.random, [][]*machine{in.base, in.sequencers})
	dead := in.victim(group)
	in.takeDisk(dead.role)
	for _, m := range others(group, dead) {
		backUp(m)
	}
	in.fault.Bearable = true
	defer in.begin("with %s dead", dead.name)()
	in.killAll(dead)
	defer in.start(dead)
	for range 2 + in.random.IntN(2) {
		in.target = nil // or it could choose the dead one
		in.crashAndReturn(in.victim(others(group, dead)))
	}
	time.Sleep(in.longEnoughToJudge())
}

func (in *injection) crashAndReturn(m *machine) {
	disk := pick(in.random, []string{"its own", "an old", "an empty"})
	restart := injection{world: in.world, fault: Fault{Name: "kill"}}
	if disk != "its own" {
		restart.fault.Restored = m.name
	}
	end := restart.begin("%s, which returns on %s disk", m.name, disk)
	in.killAll(m)
	switch disk {
	case "an old":
		restore(m)
	case "an empty":
		m.empty()
	}
	in.start(m)
	end()
	in.awaitNode(m, true)
}

// impostor leaves the only copies of some commits with a minority that is dead. The one other member that had them comes back without.
func (in *injection) impostor() {
	group := pick(in.random, [][]*machine{in.base, in.sequencers})
	holders := in.minority(group)
	impostor := pick(in.random, others(group, holders...))
	leftOut := others(others(group, holders...), impostor)
	in.takeDisk(impostor.role)
	in.fault.Restored = impostor.name
	defer in.begin("%s, beside %s", impostor.name, nameAll(leftOut))()

	impostor.stop(syscall.SIGTERM)
	backUp(impostor)
	in.start(impostor)
	in.awaitNode(impostor, true)

	heal := in.cut(bothWays(hostsOf(leftOut...), hostsOf(group...))...)
	time.Sleep(in.between(time.Second, 3*time.Second))
	in.killAll(holders...)
	impostor.doom(pick(in.random, []syscall.Signal{syscall.SIGTERM, syscall.SIGTERM, syscall.SIGKILL}))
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
	in.startAll(holders...)
}
