//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These follow the runbook's procedures under load. Each ends with one member dead, to show that the group is whole again.

// administer runs a command of the runbook, which must work.
func (in *injection) administer(arguments ...string) (worked bool) {
	change := in.persist(time.Minute, arguments...)
	in.note(func(r *Record) { r.Changes = append(r.Changes, change) })
	return change.Status == 0
}

// persist runs a command, and again for as long as it says to try again, or that a node which it must ask is down.
func (in *injection) persist(limit time.Duration, arguments ...string) Command {
	const tryAgain, outcomeUnknown = 3, 4
	for start := in.now(); ; {
		ctx, cancel := context.WithTimeout(in.living, limit)
		command := in.execute(in.command(ctx, arguments...), Command{Name: strings.Join(arguments, " ")})
		cancel()
		command.Start = start
		var out printed
		_ = json.Unmarshal([]byte(command.Output), &out) // then the exit status says enough
		time.Sleep(200 * time.Millisecond)
		if again := command.Status == tryAgain || command.Status == outcomeUnknown || out.Error.Code == "not_upgraded"; !again || in.now() > start+limit {
			in.say("kestrel %s ended with %d", command.Name, command.Status)
			return command
		}
	}
}

// awaitNode waits until a node answers or, if ready is set, until it is ready.
func (in *injection) awaitNode(m *machine, ready bool) {
	for start := in.now(); in.now() < start+readyFromEmptyDisk && !m.dead(); time.Sleep(100 * time.Millisecond) {
		if node, err := in.describe(m); err == nil && node.GetReplica() != nil && (!ready || node.GetNotReady() == "") {
			return
		}
	}
}

func (c *cluster) editClusterFile(edit func(*deploy.File)) {
	file, err := deploy.Load(c.dir)
	must(err)
	edit(file)
	encoded, err := json.Marshal(file)
	must(err)
	path := filepath.Join(c.dir, deploy.FileName)
	must(os.WriteFile(path+".new", encoded, 0o644))
	must(os.Rename(path+".new", path))
}

// appendMember lists and certifies a new node, on the host of the one that it is to replace.
func (in *injection) appendMember(old *machine) *machine {
	m := &machine{role: old.role, name: old.name, host: old.host, flags: old.flags, newFlags: old.newFlags}
	in.editClusterFile(func(file *deploy.File) {
		group := &file.Sequencers
		if m.role == "base" {
			group = &file.Base
		}
		m.number = len(*group)
		m.api = fmt.Sprintf("%s:%d", m.host.Address, 8000+m.number)
		*group = append(*group, deploy.WithPeerPorts([]string{m.api})...)
		file.Sites[m.member()] = file.Sites[old.member()]
		m.data = file.DataDir(m.role, m.number)
	})
	in.giveDisk(m)
	in.administer("certify", m.member())
	return m
}

func (in *injection) markRetired(member string) {
	in.editClusterFile(func(file *deploy.File) { file.Revoked = append(file.Revoked, member) })
}

// takeOver gives a machine, whose node has stopped for good, to its successor.
func (m *machine) takeOver(successor *machine) {
	m.empty()
	m.disk.discard()
	m.disk = successor.disk
	m.number = successor.number
	m.data = successor.data
	m.process = successor.process
	m.backup = ""
	m.newAPI.Store(&successor.api)
}

// leaving chooses a member to replace. One base node always stays, for commands that were started with the old addresses.
func (in *injection) leaving() (m *machine, group []*machine) {
	if in.random.IntN(2) == 0 {
		return pick(in.random, in.base[1:]), in.base
	}
	return in.victim(in.sequencers), in.sequencers
}

func others(group []*machine, but ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(group), func(m *machine) bool { return slices.Contains(but, m) })
}

func nameAll(machines []*machine) string {
	var names []string
	for _, m := range machines {
		names = append(names, m.name)
	}
	return strings.Join(names, " and ")
}

// minority chooses as many members as a group can lose, mostly with its leader among them.
func (in *injection) minority(group []*machine) []*machine {
	chosen := []*machine{in.victim(group)}
	for len(chosen) < len(group)/2 {
		chosen = append(chosen, pick(in.random, others(group, chosen...)))
	}
	return chosen
}

// outliveOne kills a member once all is well. The group must go on, which it cannot if it still counts a retired one.
func (in *injection) outliveOne(group []*machine) {
	if !in.awaitHealth(readyFromEmptyDisk) {
		return
	}
	m := in.victim(group)
	m.stop(syscall.SIGKILL)
	in.fault = Fault{Name: in.fault.Name, Membership: true}
	in.bear("is followed by the death of %s", m.name)
	in.start(m)
}

// vouch restarts one member while a minority is dead, and vouches for its disk, which is as it left it.
func (in *injection) vouch() {
	group := pick(in.random, [][]*machine{in.base, in.sequencers})
	dead := in.minority(group)
	restarted := pick(in.random, others(group, dead...))
	end := in.begin("%s restarts with %s dead", restarted.name, nameAll(dead))
	in.killAll(append(dead, restarted)...)
	in.start(restarted)
	in.awaitNode(restarted, false)
	in.administer("members", "vouch", restarted.member())
	end()
	in.fault.Membership = true
	in.bear("for %s, with %s still dead", restarted.name, nameAll(dead))
	in.startAll(dead...)
}

func (in *injection) replace() {
	m, group := in.leaving()
	in.replaceDead(m, group)
	in.outliveOne(group)
}

// replaceDead replaces a member that is dead for good. Sometimes another has restarted, and waits for it.
func (in *injection) replaceDead(m *machine, group []*machine) {
	in.takeDisk(m.role)
	in.fault.Restored = m.name
	defer in.begin("%s, which is %s, is dead for good", m.name, m.member())()
	dead := m.member()
	m.stop(syscall.SIGKILL)
	if in.random.IntN(2) == 0 {
		restarted := pick(in.random, others(group, m))
		in.say("%s restarts", restarted.name)
		restarted.stop(syscall.SIGKILL)
		in.start(restarted)
		in.awaitNode(restarted, false)
	}
	in.markRetired(dead)
	m.takeOver(in.appendMember(m))
	in.start(m)
	in.awaitNode(m, false)
	in.administer("members", "replace", dead, m.member())
}

// retire adds a new member, and then removes one that still works.
func (in *injection) retire() {
	m, group := in.leaving()
	in.retireLive(m)
	in.outliveOne(group)
}

func (in *injection) retireLive(m *machine) {
	in.takeDisk(m.role)
	end := in.begin("%s, which is %s", m.name, m.member())
	successor := in.appendMember(m)
	in.start(successor)
	in.awaitNode(successor, false)
	in.administer("members", "add", successor.member())
	in.awaitNode(successor, true)
	in.administer("members", "remove", m.member())
	m.stop(syscall.SIGKILL)
	in.markRetired(m.member())
	m.takeOver(successor)
	end()
}

// shaken changes a group's members while the others are cut off in turn and the chain reorganizes.
// Those that stay also lose power, if the one that leaves still works. Then everyone does.
func (in *injection) shaken() {
	m, group := in.leaving()
	alive := in.random.IntN(2) == 0
	staying := others(group, m)
	shaker := &injection{world: in.world, round: in.round, random: split(in.random)}
	changing, changed := context.WithCancel(context.Background())
	var shakes sync.WaitGroup
	shakes.Go(func() {
		for sleep(changing, shaker.between(0, 1500*time.Millisecond)) {
			shaker.shake(pick(shaker.random, staying), alive)
		}
	})
	if alive {
		in.retireLive(m)
	} else {
		in.replaceDead(m, group)
	}
	changed()
	shakes.Wait()
	in.fault = Fault{Name: "power-cut"}
	in.powerCut()
	in.fault = Fault{Name: "shaken"}
	in.outliveOne(group)
}

func (in *injection) shake(m *machine, mayRestart bool) {
	switch choice := in.random.IntN(4); {
	case choice == 0:
		in.fault.Name = "reorg"
		in.order(protocol.Height(1+in.random.IntN(int(protocol.MaxReorgDepth))), "remine")
	case choice == 1 || !mayRestart:
		in.fault.Name = "isolate"
		defer in.begin("%s from all but clients", m.name)()
		defer in.cut(bothWays(hostsOf(m), hostsOf(in.all...))...)()
		time.Sleep(in.between(100*time.Millisecond, 1500*time.Millisecond))
	default:
		in.fault.Name = "kill"
		defer in.begin("%s", m.name)()
		in.killAll(m)
		in.start(m)
	}
}

// rebuild loses every disk of a sequencer that has had a member replaced.
func (in *injection) rebuild() {
	in.replaceDead(pick(in.random, in.sequencers), in.sequencers)
	if !in.awaitHealth(readyFromEmptyDisk) {
		return
	}
	in.fault.Restored = ""
	in.sequencerDisks()
	in.outliveOne(in.sequencers)
}
