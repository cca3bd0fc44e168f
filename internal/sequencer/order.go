package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/phase"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Order asks for a group of taps to be judged. It returns at once and does
// not keep the taps, and done must be quick.
type Order func(taps []machine.Tap, done func(machine.Verdicts, error))

// Except is o for all but the taps at some places, which get a verdict of the caller's. It may write over taps.
func (o Order) Except(excepted func(place int) bool, instead machine.Verdict, taps []machine.Tap, done func(machine.Verdicts, error)) {
	var places []int
	for i := range taps {
		if excepted(i) {
			places = append(places, i)
		} else if len(places) > 0 {
			taps[i-len(places)] = taps[i]
		}
	}
	finish := func(verdicts machine.Verdicts, err error) {
		for i := 0; i < len(places) && err == nil; i++ {
			verdicts.Each = slices.Insert(verdicts.Each, places[i], instead)
		}
		done(verdicts, err)
	}
	o(taps[:len(taps)-len(places)], finish)
}

// order is the honest Order. A tap is replicated first and judged after. So there is nothing to undo
// when a leader is deposed, and a verdict exists only once most replicas have the tap on disk (P7).
func (s *replica) order(taps []machine.Tap, done func(machine.Verdicts, error)) {
	decided := s.decide()
	if decided.closed != nil {
		done(machine.Verdicts{}, decided.closed)
		return
	}
	// What a standby has answered waits for nobody. A leader that goes on falling behind it gives way.
	if s.unanswered.Load() >= s.peak().Unanswered() && !(s.group.Status().Outrun && slices.ContainsFunc(taps, isNamed)) {
		done(machine.Verdicts{}, protocol.Busy)
		return
	}
	proposed := time.Now()
	watch := s.metrics.phases.Sample(len(taps))
	count := int64(len(taps))
	s.unanswered.Add(count)
	billed := s.bills.match(s.Genesis.Chain, taps)
	s.group.Propose(machine.Pack(s.Genesis, s.accountKeys.Load(), taps, decided.stance), func(result any, err error) {
		s.unanswered.Add(-count)
		s.metrics.commit.Observe(time.Since(proposed).Seconds())
		if began := s.applyBegan.Load(); err == nil && began != nil {
			watch.EndAt(phase.Replicating, *began)
			watch.End(phase.Executing)
		}
		verdicts, _ := result.(machine.Verdicts)
		s.bills.note(billed, verdicts.Each)
		refused, _ := result.(error)
		done(verdicts, cmp.Or(membership.Err(err), refused))
	})
}

func isNamed(tap machine.Tap) bool { return tap.Origin != nil }
