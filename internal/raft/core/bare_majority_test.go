package core_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// bareMajorities is a random history in which member 1 is in every majority, and all who are outside
// it are frozen. So member 1 often holds the only copy in reach, and it is the one that gets bad disks.
// When it restarts, those who were left out often wake, and those who know the most are frozen.
type bareMajorities struct {
	chaos
	frozen  map[*node]*core.Core
	stops   []*disktest.Disk // a backup from each stop of member 1
	bad     bool             // member 1 has a bad disk, and has not recovered since
	resumed int              // polls that only a fresh entry can have ended
}

func (b *bareMajorities) play(seed uint64, options ...func(*world)) (failure any) {
	defer func() { failure = recover() }()
	b.world = newWorld(seed, b.size, options...)
	b.frozen = map[*node]*core.Core{}
	b.run(50, everything)
	for range 40 {
		b.thaw()
		if b.random.IntN(4) > 0 {
			for _, i := range b.random.Perm(b.size - 1)[:b.size/2] {
				b.freeze(b.nodes[1+i])
			}
		}
		b.act(b.nodes[0])
		b.work()
	}
	b.thaw()
	b.heal()
	return nil
}

func (b *bareMajorities) freeze(n *node) {
	b.frozen[n] = n.Core
	n.Core = nil
}

func (b *bareMajorities) thaw() {
	for n, frozen := range b.frozen {
		n.Core = frozen
	}
	clear(b.frozen)
}

func (b *bareMajorities) act(first *node) {
	b.bad = b.bad && first.Status().Recovering != ""
	switch choice := b.random.IntN(10); {
	case choice < 5:
		b.restartFirst(first)
	case choice == 5:
		n := b.up()[1]
		b.crash(n)
		b.run(1, everything)
		b.start(n)
	case choice == 6 && b.reshape && b.leader() != nil:
		toggled := b.members[1+b.random.IntN(b.size-1)]
		if now := b.leader().Membership(); len(now.Members) > 3 || !now.Has(toggled.ID) {
			b.toggleMember(b.leader(), toggled)
		}
	}
}

func (b *bareMajorities) restartFirst(n *node) {
	b.crash(n)
	b.stops = append(b.stops, n.disk.AfterPowerCut(b.random))
	if b.random.IntN(3) == 0 {
		n.disk = b.stops[max(0, len(b.stops)-2-b.random.IntN(2))].AfterPowerCut(b.random)
		b.bad = true
	} else if b.random.IntN(10) == 0 {
		n.disk = &disktest.Disk{}
		b.bad = true
	}
	b.start(n)
	if len(b.frozen) > 0 && b.random.IntN(4) > 0 {
		awake := b.up()[1:]
		b.thaw()
		b.random.Shuffle(len(awake), func(i, j int) { awake[i], awake[j] = awake[j], awake[i] })
		for _, other := range awake[:1+b.random.IntN(len(awake))] {
			b.freeze(other)
		}
	}
	for range 30 {
		if n.Status().Polling {
			b.run(core.TicksPerHeartbeat, everything)
		}
	}
	isFrozen := func(m wire.Member) bool { return b.nodes[m.ID-1].Core == nil }
	switch {
	case !n.Status().Polling && slices.ContainsFunc(n.Status().Members, isFrozen):
		b.resumed++
	case n.Status().Polling && !b.bad:
		must(n.Vouch())
		b.collect(n)
	}
}

// work ends at the first commit, so that few members hold it when the next fault comes.
func (b *bareMajorities) work() {
	before := b.furthest
	for ticks := 0; ticks < 120 && b.furthest == before; ticks += core.TicksPerHeartbeat {
		if leader := b.leader(); leader != nil {
			b.propose(leader)
		}
		b.run(core.TicksPerHeartbeat, everything)
	}
}

func TestRandomHistoriesOfBareMajorities(t *testing.T) {
	for _, kind := range []chaos{{size: 3}, {size: 5}, {size: 5, reshape: true}} {
		t.Run(fmt.Sprint(kind.size, " members, changing ", kind.reshape), func(t *testing.T) {
			t.Parallel()
			resumed := 0
			for seed := range *seeds {
				b := bareMajorities{chaos: kind}
				if failure := b.play(seed); failure != nil {
					t.Errorf("seed %d: %v", seed, failure)
				}
				resumed += b.resumed
			}
			t.Log(resumed, "polls were ended by a fresh entry")
			if kind.size > 3 && resumed < int(*seeds) {
				t.Error("too little happened for these histories to show anything")
			}
		})
	}
}

// In this history a removed member asks for votes again and again, with a shorter log than three others.
func TestAStaleCandidateDoesNotSplitEveryVote(t *testing.T) {
	b := bareMajorities{chaos: chaos{size: 5, reshape: true}}
	if failure := b.play(334); failure != nil {
		t.Error(failure)
	}
}
