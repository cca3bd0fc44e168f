// Package phase times the steps that a tap takes inside a node, as the metric kestrel_tap_phase_seconds.
//
// Only a sample of the taps is timed, so the others do not pay for reading the clock.
package phase

import (
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Phase is a step, and the value of the metric's label.
type Phase string

// A gateway's steps follow each other. The leader's lie inside Sequencer, which leaves the way there and back.
const (
	Queued    Phase = "queued"    // from its arrival until a verifier takes it
	Verifying Phase = "verifying" // its group's signatures
	Held      Phase = "held"      // until its group leaves for the leader
	Sequencer Phase = "sequencer" // until the verdict is back
	Answering Phase = "answering" // until the answer is handed to its connection

	Gathering   Phase = "gathering"   // from reaching the leader until its command is proposed
	Replicating Phase = "replicating" // until most replicas have that on disk, and it is the next to run
	Executing   Phase = "executing"   // its whole command
)

const oneIn = 64

// Recorder holds a node's times. A nil one times nothing.
type Recorder struct{ seconds *prometheus.HistogramVec }

// NewRecorder registers the metric.
func NewRecorder(registry prometheus.Registerer) *Recorder {
	return &Recorder{promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "kestrel_tap_phase_seconds", Help: "How long each step of a tap takes, for one tap in 64.",
		Buckets: prometheus.ExponentialBucketsRange(0.00002, 2, 52),
	}, []string{"phase"})}
}

// Sample starts a watch with the chance that one of so many taps is in the sample, and otherwise returns nil.
func (r *Recorder) Sample(taps int) *Watch {
	if r == nil || rand.IntN(oneIn) >= taps {
		return nil
	}
	return &Watch{recorder: r, since: time.Now(), weight: max((taps+rand.IntN(oneIn))/oneIn, 1)}
}

// Watch follows one tap, or one group. It is for one goroutine at a time, and a nil one does nothing.
type Watch struct {
	recorder *Recorder
	since    time.Time
	weight   int // a large group stands for several taps of the sample
}

// End records a step that ends now, and begins the next.
func (w *Watch) End(step Phase) {
	if w != nil {
		w.EndAt(step, time.Now())
	}
}

// EndAt is End for a step that has ended earlier.
func (w *Watch) EndAt(step Phase, at time.Time) {
	if w == nil {
		return
	}
	series := w.recorder.seconds.WithLabelValues(string(step))
	for range w.weight {
		series.Observe(at.Sub(w.since).Seconds())
	}
	w.since = at
}
