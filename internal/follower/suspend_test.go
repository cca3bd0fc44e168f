package follower

import (
	"testing"
	"time"
	"unsafe"

	"github.com/kestrel-transit/kestrel/protocol"
)

// afterSuspend returns what time.Now does on a machine that was suspended at t for a
// while: the wall clock has gone on, and the monotonic one has not (see package time).
func afterSuspend(t time.Time, asleep time.Duration) time.Time {
	type readings struct {
		wall      uint64
		monotonic int64
	}
	woken := t.Add(asleep)
	(*readings)(unsafe.Pointer(&woken)).monotonic -= int64(asleep)
	return woken
}

func TestAFollowerThatWasSuspendedKnowsThatItIsBehind(t *testing.T) {
	freshness := NewFreshness(2 * time.Second)
	progress := &Progress{Tip: protocol.Header{Height: 100}}
	asked := time.Now()
	freshness.RecordTip(&progress.Tip, asked)
	woken := afterSuspend(asked, 8*time.Hour)
	if freshness.Behind(progress, woken) == "" {
		t.Errorf("it last heard from the base chain %v ago, and says that it is current", woken.Round(0).Sub(asked))
	}
}

func TestAFollowerThatWasSuspendedReachesTheTipBeforeItAnswers(t *testing.T) {
	freshness := NewFreshness(2 * time.Second)
	progress := &Progress{Tip: protocol.Header{Height: 100}}
	asked := time.Now()
	freshness.RecordTip(&progress.Tip, asked)
	woken := afterSuspend(asked.Add(time.Millisecond), 2*staleAfter)
	freshness.RecordTip(&protocol.Header{Height: 103}, woken)
	if freshness.Behind(progress, woken) == "" {
		t.Error("after a silence it answers from below the tip")
	}
	progress.Tip.Height = 103
	if why := freshness.Behind(progress, woken); why != "" {
		t.Errorf("at the tip it says %q", why)
	}
}
