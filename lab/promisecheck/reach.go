//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheus "github.com/prometheus/common/model"
)

// Reach shows that a run took the paths that only distant sites and a large state have. No verdict rests on it.
type Reach struct {
	EarlyAnswers int // that the gateways have had from a standby, since they last started
	ImageStarts  int // of a base node or follower that had an incremental image
}

func (r Reach) String() string {
	return fmt.Sprintf("%d taps answered by a standby, %d starts from an image", r.EarlyAnswers, r.ImageStarts)
}

// hasImage says nothing of a replica, whose blobs hold its batches too.
func (m *machine) hasImage() bool {
	pattern, canTell := map[string]string{"base": "raft-blobs-*", "follower": "image/*"}[m.role]
	names, _ := filepath.Glob(filepath.Join(m.data, pattern)) // the pattern is well formed
	return canTell && len(names) > 0
}

func (w *world) countEarlyAnswers() {
	for _, m := range w.gateways {
		count, err := w.counter(m, "kestrel_gateway_early_answers_total")
		if err != nil {
			w.say("%s: %v", m.name, err)
		}
		w.note(func(r *Record) { r.Reach.EarlyAnswers += count })
	}
}

func (w *world) counter(m *machine, name string) (int, error) {
	ctx, cancel := context.WithTimeout(w.living, 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+m.address()+"/metrics", nil)
	must(err)
	response, err := w.operatorHTTP.Do(request)
	if err != nil {
		return 0, fmt.Errorf("asking for its metrics: %w", err)
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prometheus.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return 0, fmt.Errorf("reading its metrics: %w", err)
	}
	count := 0
	for _, metric := range families[name].GetMetric() {
		count += int(metric.GetCounter().GetValue())
	}
	return count, nil
}
