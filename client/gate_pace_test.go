package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// pacedBook is a tapBook for use in a synctest bubble.
type pacedBook struct{ tapBook }

// offer adds taps, and returns all that leave at once.
func (b *pacedBook) offer(count int) []*tap {
	for range count {
		b.add(&tap{deadline: time.Now().Add(time.Hour)})
	}
	return b.takeOutbox(nil)
}

// fly sends taps together, and has them confirmed after a while.
func (b *pacedBook) fly(count int, took time.Duration) {
	time.Sleep(gatherTime)
	sent := b.offer(count)
	time.Sleep(took)
	for _, t := range sent {
		b.answer(t.tag, nil, time.Now())
	}
}

func TestOnlyAStrainMakesTapsWaitForEachOther(t *testing.T) {
	const quick, slow = time.Millisecond, 2 * slowBy
	for name, c := range map[string]struct {
		flights []time.Duration
		gathers bool
	}{
		"a failover":             {[]time.Duration{quick, slow}, false},
		"a gate that is far":     {[]time.Duration{slow, slow, slow}, false},
		"packets that are lost":  {[]time.Duration{quick, slow, quick, slow}, true},
		"a way that grew longer": {append([]time.Duration{quick}, slices.Repeat([]time.Duration{slow}, 30)...), false},
		"an outage":              {[]time.Duration{quick, 2 * lateAfter}, true},
		"a strain that is over":  {[]time.Duration{quick, slow, slow, quick, quick, quick, quick, quick, quick, quick}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var book pacedBook
			for _, took := range c.flights {
				book.fly(3, took)
			}
			time.Sleep(gatherTime)
			if first, second := book.offer(1), book.offer(1); len(first) != 1 || (len(second) == 0) != c.gathers {
				t.Errorf("after %s, %d and then %d taps left", name, len(first), len(second))
			}
		})
	}
}

func TestAWaitForAFollowerIsNoStrain(t *testing.T) {
	for _, lookedUp := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			gate := &Gate{active: &line{}, timer: time.NewTimer(time.Hour)}
			for _, took := range []time.Duration{time.Millisecond, 2 * lateAfter} {
				gate.taps.add(&tap{deadline: time.Now().Add(time.Hour)})
				sent := gate.taps.takeOutbox(nil)[0]
				time.Sleep(took)
				if gate.heard(gate.active, &kestrelv1.TapResponse{Tag: sent.tag, LookedUp: lookedUp && took > lateAfter}, nil) != sent {
					t.Fatal("the verdict did not count")
				}
			}
			if strained := gate.taps.pace.strained(time.Now()); strained == lookedUp {
				t.Errorf("looked up is %v, and strained is %v", lookedUp, strained)
			}
		})
	}
}

func TestGatheredTapsLeaveInTimeOrWithAFullPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var book pacedBook
		book.fly(1, time.Millisecond)
		book.fly(1, 2*lateAfter)
		book.offer(1)
		if few, full := book.offer(tapsPerPacket-1), book.offer(1); len(few) != 0 || len(full) != tapsPerPacket {
			t.Fatalf("%d taps left before the packet was full, and then %d", len(few), len(full))
		}
		book.offer(2)
		time.Sleep(gatherTime)
		if len(book.offer(0)) != 2 {
			t.Fatal("taps were kept beyond their time")
		}
		book.add(&tap{deadline: time.Now().Add(gatherTime)})
		if len(book.offer(0)) != 1 {
			t.Fatal("a tap was kept that had no time to spare")
		}
	})
}
