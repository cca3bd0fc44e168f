package bench

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench/floor"
)

const (
	syncTime = time.Second // for each of two passes
	echoTime = 2 * time.Second
	// floorTime bounds all of it, and floorLead is what must be left before Options.StartAt.
	floorTime = 6 * time.Second
	floorLead = floorTime + 4*time.Second
)

// Floors is what the bare disk and network cost just before the clock started.
// The disk is measured only for a cluster that the run started.
type Floors struct {
	Echo      Floor `json:"echo,omitzero"`
	Append    Floor `json:"append_sync,omitzero"`
	Overwrite Floor `json:"overwrite_sync,omitzero"`
}

// Floor describes the times of one bare operation.
type Floor struct {
	Samples int `json:"samples"`
	Spread
}

func floorOf(times []time.Duration) Floor {
	us := make([]int64, len(times))
	for i, took := range times {
		us[i] = took.Microseconds()
		if took == floor.Lost {
			us[i] = forever
		}
	}
	return Floor{len(times), spreadOf(us)}
}

// measureFloors does nothing unless they were asked for, mean something, and fit in before the start.
func (r *run) measureFloors(ctx context.Context) error {
	if !r.Floors || r.Deputies > 0 || !r.aboutSpeed() || !r.StartAt.IsZero() && time.Until(r.StartAt) < floorLead {
		return nil
	}
	r.enter("measuring the floors")
	defer r.keepOutOfTheWay()()
	ctx, cancel := context.WithTimeout(ctx, floorTime)
	defer cancel()
	if r.scratch != "" { // first, so that the disk is quiet again by the start
		appends, overwrites, err := floor.Syncs(ctx, r.scratch, syncTime)
		if err != nil {
			return err
		}
		r.floors.Append, r.floors.Overwrite = floorOf(appends), floorOf(overwrites)
	}
	var gates []floor.Pinger
	for _, gate := range r.gates {
		if gate != nil {
			gates = append(gates, gate)
		}
	}
	r.floors.Echo = floorOf(floor.Echoes(ctx, gates, r.firstTaps(), await.Nap))
	return nil
}

// firstTaps returns when the share's taps are due, for echoTime from the first of them.
func (r *run) firstTaps() (schedule []time.Duration) {
	w := r.workload
	var first time.Duration
	for i := range w.Rows {
		if row := &w.Rows[i]; row.Kind.AtGate() && r.Share.Plays(w, i) {
			if schedule == nil {
				first = row.At()
			}
			if row.At()-first >= echoTime {
				break
			}
			schedule = append(schedule, row.At()-first)
		}
	}
	return schedule
}
