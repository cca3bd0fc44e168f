package phase

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Small groups are quick here and large ones slow, so the mean is right only if each tap has the same chance.
func TestEveryTapCountsAlikeWhateverItsGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		recorder := NewRecorder(registry)
		const tapsOfEach = 640_000
		for size, took := range map[int]time.Duration{1: time.Millisecond, 40: 2 * time.Millisecond, 1000: 6 * time.Millisecond} {
			for range tapsOfEach / size {
				watch := recorder.Sample(size)
				watch.EndAt(Executing, time.Now().Add(took))
			}
		}
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		times := families[0].GetMetric()[0].GetHistogram()
		count := float64(times.GetSampleCount())
		if mean := times.GetSampleSum() / count; math.Abs(count/(3*tapsOfEach/oneIn)-1) > 0.05 || math.Abs(mean/0.003-1) > 0.05 {
			t.Errorf("%v taps were timed, at %v s each", count, mean)
		}
	})
}
