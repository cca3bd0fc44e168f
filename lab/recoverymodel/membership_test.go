package recoverymodel

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/raft/recovery"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// The model leaves out changes of membership, so this search has nothing else. It tries every series of
// changes, committed by every quorum. Then machine 0 starts the real rule on each disk that it ever had,
// beside every mix of sound, old, dead and unreachable machines. Only the present members' faults are limited.
func TestNoBackupJoinsWithoutTheLastChangeOfMembership(t *testing.T) {
	bounds := changeSearch{t: t, machines: 4, changes: 4}
	if *deep {
		bounds.machines = 5
	}
	pasts := map[string]past{}
	for _, first := range []set{0b11, 0b111} {
		bounds.extend(past{memberships: []set{first}}, pasts)
	}
	var polls, joins atomic.Int64
	var searches errgroup.Group
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range pasts {
		searches.Go(func() error {
			search := bounds
			search.befall(p, []fate{old})
			polls.Add(search.polls)
			joins.Add(search.joins)
			return nil
		})
	}
	_ = searches.Wait() // each reports to t
	t.Logf("%d pasts, %d polls, of which %d ended", len(pasts), polls.Load(), joins.Load())
	if joins.Load() < polls.Load()/10 {
		t.Error("too few polls ended for this to show anything")
	}
}

// past is a group's committed memberships, and how many changes each machine's log holds.
type past struct {
	memberships []set
	held        [maxMembers]int
}

// fate is what has become of a machine.
type fate string

const (
	sound       fate = "sound" // and recovered
	old         fate = "old"   // it is polling, on a disk with only the group's first entry
	excused     fate = "excused"
	unreachable fate = "unreachable"
)

type changeSearch struct {
	t                 *testing.T
	machines, changes int
	polls, joins      int64
}

func mostOf(members, some set) bool { return 2*(members&some).size() > members.size() }

// afterChange is where a log ends that holds so many changes, each of which was made in a term of its own.
func afterChange(change int) wire.Position { return position(opening(uint8(change))) }

// key is the same for pasts that differ only in what the machines other than 0 are called.
func (s *changeSearch) key(p past) string {
	lives := make([]int, s.machines)
	for machine := range lives {
		lives[machine] = p.held[machine]
		for _, members := range p.memberships {
			lives[machine] = lives[machine]<<1 | int(bit(members.has(machine)))
		}
	}
	slices.Sort(lives[1:])
	return fmt.Sprint(len(p.memberships), lives)
}

// freshEntry returns what a sound machine offers if it takes itself for the leader, rightly or not. It commits by
// the membership that it knows to be in force, with every sound machine that has seen no later term.
func (s *changeSearch) freshEntry(p past, fates []fate, leader int, report wire.Report) wire.Position {
	acknowledges := func(member wire.ID) bool { return fates[member-1] == sound && p.held[member-1] <= p.held[leader] }
	if !report.Current.Has(id(leader)) || !wire.Most(report.Current.Members, acknowledges) {
		return wire.Position{}
	}
	return wire.Position{Term: report.Durable.Term, Index: report.Durable.Index + 1}
}

func (s *changeSearch) extend(p past, pasts map[string]past) {
	key := s.key(p)
	if _, seen := pasts[key]; seen {
		return
	}
	pasts[key] = p
	if len(p.memberships) > s.changes {
		return
	}
	now := p.memberships[len(p.memberships)-1]
	for toggled := range s.machines {
		next := now ^ 1<<toggled
		for holders := range now + 1 {
			removal := next < now
			if next.size() < 2 || holders&^now != 0 || !mostOf(now, holders) || removal && !mostOf(next, holders) {
				continue
			}
			later := past{memberships: append(slices.Clip(p.memberships), next), held: p.held}
			for machine := range s.machines {
				if holders.has(machine) {
					later.held[machine] = len(p.memberships)
				}
			}
			s.extend(later, pasts)
		}
	}
}

// befall tries every fate for the machines that have none yet.
func (s *changeSearch) befall(p past, fates []fate) {
	if len(fates) < s.machines {
		for _, next := range []fate{sound, old, excused, unreachable} {
			s.befall(p, append(fates, next))
		}
		return
	}
	now := p.memberships[len(p.memberships)-1]
	var bad, dead int
	for machine, f := range fates {
		if now.has(machine) && f == old {
			bad++
		} else if now.has(machine) && f == excused {
			dead++
		}
	}
	if minority := (now.size() - 1) / 2; dead > minority || dead+bad > max(minority, 1) {
		return
	}
	for backup := range p.held[0] + 1 {
		for _, lastIsKnown := range []bool{false, true} {
			if s.poll(p, fates, backup, lastIsKnown, true) {
				s.poll(p, fates, backup, lastIsKnown, false)
			}
		}
	}
}

func (s *changeSearch) members(of set) (members []wire.Member) {
	for machine := range s.machines {
		if of.has(machine) {
			members = append(members, wire.Member{ID: id(machine)})
		}
	}
	return members
}

// report is the answer of a log with so many changes. All but the last are always known to be committed.
func (s *changeSearch) report(p past, held int, lastIsKnown bool) wire.Report {
	membership := func(change int) wire.Membership {
		return wire.Membership{BootstrapID: 1, Index: afterChange(change).Index, Members: s.members(p.memberships[change])}
	}
	end := afterChange(held)
	if lastIsKnown || held == 0 {
		return wire.Report{Log: end, Durable: end, Current: membership(held)}
	}
	return wire.Report{Log: end, Durable: end, Current: membership(held - 1), Proposed: membership(held)}
}

// poll reports whether a fresh entry was offered. If none was, the poll without them would go the same way.
func (s *changeSearch) poll(p past, fates []fate, backup int, lastIsKnown, fresh bool) (offered bool) {
	s.polls++
	own := s.report(p, backup, lastIsKnown)
	local := recovery.Local{Committed: own.Current, Newest: own.Proposed}
	rule, _ := recovery.Start(recovery.Config{ID: id(0), Members: s.members(^set(0)), Incarnation: 2}, own.Durable, local)
	for machine, f := range fates {
		if f == excused {
			rule.Excuse(id(machine))
		}
	}
	var answered [maxMembers]uint64
	const rounds = 3 // one more than it takes, since a peer may be learned of late
	for turn := range rounds * s.machines {
		machine := turn % s.machines
		if machine == 0 || fates[machine] == excused || fates[machine] == unreachable {
			continue
		}
		report := s.report(p, 0, true)
		if fates[machine] == sound {
			report = s.report(p, p.held[machine], lastIsKnown)
			report.Recovered = true
		}
		if fresh && fates[machine] == sound {
			report.Fresh = s.freshEntry(p, fates, machine, report)
			offered = offered || report.Fresh.Index > 0
		}
		round, _ := rule.Polls(own.Current)
		if answered[machine] == round { // the same answer again would change nothing
			continue
		}
		answered[machine] = round
		if !rule.Receive(id(machine), round, report).Join {
			continue
		}
		s.joins++
		if answer, _ := rule.Answer(local); answer.Log.Before(afterChange(len(p.memberships) - 1)) {
			s.t.Errorf("the memberships were %05b, and the logs held %v changes. With the fates %v, a backup that held %d joined and waits for no more than %v",
				p.memberships, p.held, fates, backup, answer.Log)
		}
		break
	}
	return offered
}
