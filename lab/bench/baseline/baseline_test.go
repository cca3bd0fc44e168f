package baseline

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"
)

func TestSyncsLeaveNothingBehind(t *testing.T) {
	dir := t.TempDir()
	appends, overwrites, err := Syncs(t.Context(), dir, time.Second)
	if err != nil || len(overwrites) == 0 || len(overwrites) > len(appends) {
		t.Fatalf("%d appends, %d overwrites, %v", len(appends), len(overwrites), err)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Fatalf("it left %v", left)
	}
}

type pinger func(done func(error))

func (p pinger) Ping(done func(error)) { p(done) }

func TestEchoesSpareEachGateAndCountWhatIsLost(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	unanswered := 0
	gates := []Pinger{
		pinger(func(done func(error)) { done(nil) }),
		pinger(func(done func(error)) { done(errors.New("the stream ended")) }),
		pinger(func(func(error)) {
			unanswered++
			if unanswered == PingsPerGate {
				cancel()
			}
		}),
	}
	times := Echoes(ctx, gates, make([]time.Duration, 1000), time.Sleep)
	answered := slices.DeleteFunc(slices.Clone(times), func(d time.Duration) bool { return d == Lost })
	if len(times) != 3*PingsPerGate || len(answered) != PingsPerGate {
		t.Fatalf("%d pings, %d answered", len(times), len(answered))
	}
	if times := Echoes(t.Context(), gates[:1], make([]time.Duration, 1000), time.Sleep); len(times) != PingsPerGate {
		t.Fatalf("one gate was pinged %d times", len(times))
	}
}
