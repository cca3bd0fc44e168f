package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	ms             = time.Millisecond
	ridersPatience = 400 * ms
)

func newSlowRig(t *testing.T, verdicts int, commit func() time.Duration) *rig {
	return &rig{
		sharedGateway: newSharedGateway(), gate: caller{ctx: t.Context(), tokens: newTokenBucket()},
		checks: 16, verdicts: verdicts, commit: commit, dueAt: map[uint64]time.Time{},
	}
}

// ride is run for admits that say by when they must be answered.
func (r *rig) ride(span time.Duration, perMillisecond int, patience time.Duration) (all []*outcome) {
	ticket := ticketOf(1)
	message := &kestrelv1.TapRequest{Request: ticket.Encode(r.chain), Attempt: 1, Purpose: kestrelv1.Purpose_PURPOSE_ADMIT, TimeLeftMs: uint32(patience / ms)}
	for range span.Milliseconds() {
		message.AnswerByMs = uint64((r.clock(time.Now()) + patience) / ms)
		for range perMillisecond {
			all = append(all, r.send(message))
		}
		r.step()
	}
	return all
}

// J3.
func TestSlowCommitsChargeFewTapsLate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		verdicts, offered, leastServed int // in a millisecond, and in all
		commit                         func() time.Duration
		warmUp                         time.Duration
	}{
		"an overload of a small sequencer": {1, 3, 3600, nil, 0},
		"whose commits vary":               {1, 3, 2400, func() time.Duration { return time.Duration(min(random.ExpFloat64()*30, 200)) * ms }, 0},
		"an overload far away":             {2, 6, 4000, func() time.Duration { return 200 * ms }, time.Second},
		"slow commits, and no overload":    {100, 1, 4000, func() time.Duration { return 300 * ms }, 3 * time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := newSlowRig(t, c.verdicts, c.commit)
			r.ride(c.warmUp, c.offered, ridersPatience)
			all := r.ride(4*time.Second, c.offered, ridersPatience)
			r.ride(time.Second, 0, 0)
			served := countOutcomes(all, "", ridersPatience)
			if late := countOutcomes(all, "", time.Hour) - served; late > len(all)/1000 || served < c.leastServed {
				t.Errorf("%s: of %d taps, %d were served and %d charged late", name, len(all), served, late)
			}
		})
	}
}

// J3. Those that it has when it falls behind cannot be helped, and nor can one group in each commit, which finds out when that ends.
func TestALeaderThatIsTooLateForRidersIsSentFewOfThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		commit := 5 * ms
		r := newSlowRig(t, 100, func() time.Duration { return commit })
		r.ride(time.Second, 4, ridersPatience)
		commit = 600 * ms
		r.ride(2*time.Second, 4, ridersPatience)
		during := r.ride(3*time.Second, 4, ridersPatience)
		commit = 5 * ms
		r.ride(2*time.Second, 4, ridersPatience)
		after := r.ride(time.Second, 4, ridersPatience)
		r.ride(100*ms, 0, 0)
		if late, served := countOutcomes(during, "", time.Hour), countOutcomes(after, "", 100*ms); late > len(during)/30 || served < len(after) {
			t.Errorf("%d of %d were charged late, and afterwards %d of %d were served", late, len(during), served, len(after))
		}
	})
}

func TestALeaderThatStallsIsNotTakenForAnOverload(t *testing.T) {
	for _, stall := range []time.Duration{250 * ms, 570 * ms, 900 * ms} {
		bubble.Test(t, func(t *testing.T) {
			r := newSlowRig(t, 100, nil)
			r.ride(time.Second, 5, time.Minute)
			ends := time.Now().Add(stall)
			r.commit = func() time.Duration { return time.Until(ends) }
			all := r.ride(3*time.Second, 5, time.Minute)
			r.ride(time.Second, 0, 0)
			if served := countOutcomes(all, "", stall+2*patience); served < len(all) {
				t.Errorf("with a stall of %v, of %d taps %d were served in time, and %d told busy", stall, len(all), served, countOutcomes(all, protocol.Busy, time.Hour))
			}
		})
	}
}

func TestATapThatALostPacketHasHeldUpIsServedIfCommitsAreQuick(t *testing.T) {
	for commit, want := range map[time.Duration]protocol.Code{5 * ms: "", 40 * ms: protocol.Busy} {
		bubble.Test(t, func(t *testing.T) {
			r := newSlowRig(t, 100, func() time.Duration { return commit })
			r.ride(time.Second, 1, ridersPatience)
			const left = 60 * ms
			r.honest.TimeLeftMs = uint32(ridersPatience / ms)
			r.honest.AnswerByMs = uint64((r.clock(time.Now()) + left) / ms)
			late := r.send(r.honest)
			r.ride(left, 1, ridersPatience)
			if late.answers != 1 || late.code != want {
				t.Errorf("with commits of %v it has had %+v", commit, *late)
			}
		})
	}
}
