package drill

import (
	"context"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/bench"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The audit finds nothing wrong with an exodus that was spared its faults, so the judge has to.
func TestADrillWithoutItsDisasterFails(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	spared := Drill{Name: "spared", script: func(c Config) *script {
		e, s := newExodus(c, false, "")
		s.direct = func(ctx context.Context, s *stage) error {
			defer func() { e.faults = true }()
			return e.direct(ctx, s)
		}
		return s
	}}
	verdict, err := spared.Run(t.Context(), small(t))
	if err != nil {
		t.Fatal(err)
	}
	missed := slices.ContainsFunc(verdict.Targets, func(target Target) bool { return target.Class == Intent && !target.Met })
	if verdict.OK || !missed || len(verdict.Violations) > 0 {
		t.Error(verdict.Summary())
	}
}

func TestSpeedIsJudgedOnlyAtFullSizeAndNeverFailsADrill(t *testing.T) {
	full := Config{Scale: 1, BlockTime: protocol.DefaultBlockTime}
	for _, c := range []struct {
		config Config
		class  Class
		ok     bool
		missed int
	}{
		{full, Speed, true, 1},
		{Config{Scale: 0.5, BlockTime: full.BlockTime}, Speed, true, 0},
		{Config{Scale: 1, BlockTime: full.BlockTime / 2}, Speed, true, 0},
		{Config{Scale: 0.5}, Promise, false, 0},
		{Config{Scale: 0.5}, Intent, false, 0},
	} {
		o := &outcome{Result: &bench.Result{}, config: c.config, targets: []Target{{Class: c.class}}}
		if v := o.verdict("", 0); v.OK != c.ok || v.SpeedMissed != c.missed {
			t.Errorf("a missed %s at scale %g with %v blocks gave %+v", c.class, c.config.Scale, c.config.BlockTime, v)
		}
	}
}

func TestASubscriberNoticesNonsense(t *testing.T) {
	observed := &kestrelv1.Receipt{Stage: kestrelv1.Stage_STAGE_OBSERVED, QueueHeight: new(uint64(10))}
	posted := &kestrelv1.Receipt{Stage: kestrelv1.Stage_STAGE_POSTED, BatchHeight: new(uint64(74))}
	early := &kestrelv1.Receipt{Stage: kestrelv1.Stage_STAGE_POSTED, BatchHeight: new(uint64(73))}
	final := &kestrelv1.Receipt{Stage: kestrelv1.Stage_STAGE_FINAL}
	undo := func(r *kestrelv1.Receipt) *kestrelv1.Receipt {
		return &kestrelv1.Receipt{Stage: kestrelv1.Stage_STAGE_REVERTED, Reverts: r.Stage}
	}
	for name, c := range map[string]struct {
		events   []*kestrelv1.Receipt
		nonsense int
	}{
		"two reorgs":               {[]*kestrelv1.Receipt{observed, undo(observed), observed, posted, undo(posted), posted, final}, 0},
		"a credit at 63":           {[]*kestrelv1.Receipt{observed, early}, 1},
		"two credits":              {[]*kestrelv1.Receipt{observed, posted, posted}, 1},
		"a silent reorg":           {[]*kestrelv1.Receipt{observed, observed}, 1},
		"a credit after reverting": {[]*kestrelv1.Receipt{observed, undo(observed), posted}, 1},
		"a credit that is removed": {[]*kestrelv1.Receipt{observed, posted, undo(observed)}, 1},
		"finality taken back":      {[]*kestrelv1.Receipt{observed, posted, final, undo(final)}, 1},
	} {
		s := newSubscriber("")
		if err := s.handle(&kestrelv1.WatchResponse{Events: c.events}); err != nil || s.nonsense != c.nonsense {
			t.Errorf("%s: %d events made no sense, not %d (%v)", name, s.nonsense, c.nonsense, err)
		}
	}
}
