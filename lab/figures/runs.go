package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
)

// A run is one line of runs.jsonl.
type run struct {
	Case    string `json:"case"`
	Commit  string `json:"commit"`
	Sitting string `json:"sitting"` // when the command began
	Seed    int64  `json:"seed"`
	Cores   int    `json:"cores"`
	IFMA    bool   `json:"ifma"`
	Rate    int    `json:"rate"`
	// Counts says that every check held, and that the lags were level.
	Counts bool `json:"counts"`

	P50     wait `json:"p50_ms,omitzero"`
	P99     wait `json:"p99_ms,omitzero"`
	Worst5s wait `json:"worst_5s_p99_ms,omitzero"`

	ServersCPU   float64 `json:"servers_us,omitzero"`
	GeneratorCPU float64 `json:"generator_us,omitzero"`
	Written      float64 `json:"written_bytes,omitzero"`
	Replayed     float64 `json:"replayed_per_s,omitzero"`
	Connections  int     `json:"connections,omitzero"` // to PostgreSQL
}

// A wait is in milliseconds. As in bench's report, an infinite one is written null.
type wait float64

func (w wait) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(w), 1) {
		return []byte("null"), nil
	}
	return fmt.Append(nil, float64(w)), nil
}

func (w *wait) UnmarshalJSON(text []byte) error {
	*w = wait(math.Inf(1))                     // which null leaves as it is
	return json.Unmarshal(text, (*float64)(w)) // as it is: the decoder adds the place
}

// readRuns returns the runs in the order in which they were made.
func readRuns(path string) (runs []run, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the runs: %w", err)
	}
	for line := range bytes.Lines(text) {
		var r run
		if err := json.Unmarshal(line, &r); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(runs)+1, err)
		}
		runs = append(runs, r)
	}
	return runs, nil
}

func appendRun(path string, r run) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return fmt.Errorf("recording a run: %w", err)
	}
	return errors.Join(json.NewEncoder(file).Encode(r), file.Close())
}

func where(runs []run, keep func(run) bool) (kept []run) {
	for _, r := range runs {
		if keep(r) {
			kept = append(kept, r)
		}
	}
	return kept
}
