package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
)

// replayCores is how many cores `kestrel replay` is given.
const replayCores = 8

func (s *sitting) playKestrel(ctx context.Context, c benchmark, dir string) ([]run, error) {
	failed := s.bench(ctx, c, dir)
	if ctx.Err() != nil {
		return nil, failed
	}
	r, err := readReport(filepath.Join(dir, "report.json"))
	if err != nil {
		return nil, errors.Join(failed, err)
	}
	r.Rate = c.rate
	return []run{r}, failed
}

// readReport reads what lab/bench/README.md describes.
func readReport(path string) (run, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return run{}, fmt.Errorf("reading the report: %w", err)
	}
	var report struct {
		OK      bool                    `json:"ok"`
		Level   bool                    `json:"lags_level"`
		Wait    struct{ P50, P99 wait } `json:"wait_ms"`
		Worst5s wait                    `json:"worst_5s_p99_ms"`
		CPU     map[string]float64      `json:"steady_cpu_us_per_row"`
		Written map[string]float64      `json:"written_bytes_per_payment"`
	}
	if err := json.Unmarshal(text, &report); err != nil {
		return run{}, fmt.Errorf("%s: %w", path, err)
	}
	const generator = "player"
	return run{
		Counts:       report.OK && report.Level,
		P50:          report.Wait.P50,
		P99:          report.Wait.P99,
		Worst5s:      report.Worst5s,
		ServersCPU:   math.Round(total(report.CPU) - report.CPU[generator]),
		GeneratorCPU: math.Round(report.CPU[generator]),
		Written:      math.Round(total(report.Written)),
	}, nil
}

func total(byRole map[string]float64) (sum float64) {
	for _, value := range byRole {
		sum += value
	}
	return sum
}

func (s *sitting) playReplay(ctx context.Context, c benchmark, dir string) ([]run, error) {
	if err := s.bench(ctx, c, dir, "--export"); err != nil {
		return nil, err
	}
	cores := []string{fmt.Sprint("GOMAXPROCS=", replayCores)}
	printed, err := s.output(ctx, cores, "kestrel", "replay", filepath.Join(dir, "chain.bin"), "--measure", "--json")
	if err != nil {
		return nil, err
	}
	var report struct {
		Speed struct {
			Replay float64 `json:"replay_per_second"`
		}
	}
	if err := json.Unmarshal(printed, &report); err != nil {
		return nil, fmt.Errorf("reading what replay printed: %w", err)
	}
	return []run{{Rate: c.rate, Counts: true, Replayed: math.Round(report.Speed.Replay)}}, nil
}
