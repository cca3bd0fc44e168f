package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// reorgHold is how long a reorg that is under way may hold up the next fault.
// It cannot be for ever: that fault may be what gives the base chain a majority.
const reorgHold = 2 * time.Second

// Injected is something that was really done to a node.
type Injected struct {
	AtUs int64
	Do   workload.Action
	Node string // or the role, for a reorg or censorship
}

// Note records a fault that has just been injected, for hooks that make their own.
func (s *Stage) Note(do workload.Action, nodes ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, node := range nodes {
		s.faults = append(s.faults, Injected{AtUs: s.nowUs(), Do: do, Node: node})
	}
}

// Do acts on the processes of a cluster that the run started, and records it.
func (s *Stage) Do(ctx context.Context, do workload.Action, target string) error {
	nodes, err := s.Net.Do(ctx, string(do), target)
	s.Note(do, nodes...)
	return err // as it is: the callers name the fault
}

func (s *Stage) injected() []Injected {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.faults)
}

// startHeight returns a height from which the chain will be long enough for each
// reorg when it is due, even if blocks come at half their pace.
func (r *run) startHeight() (height protocol.Height) {
	for _, fault := range r.workload.Faults {
		if fault.Do == workload.Reorg {
			height = max(height, fault.Depth.Minus(protocol.Height(fault.At()/r.workload.BlockTime()/2)))
		}
	}
	return max(height, 1)
}

// injectAll goes through the workload's faults in order. Of several load generators, the first does.
func (r *run) injectAll(ctx context.Context) {
	if r.Share.Index > 0 {
		return
	}
	var censor censorship
	reorged := make(chan struct{}) // closed once the latest reorg is over
	close(reorged)
	var holdUntil time.Time
	defer func() { <-reorged }()
	for i, fault := range r.workload.Faults {
		if _, ok := r.awaitTime(ctx, fault.At()); !ok {
			return
		}
		if fault.Do == workload.Reorg {
			earlier := reorged
			done := make(chan struct{})
			reorged = done
			holdUntil = time.Now().Add(reorgHold)
			go func() {
				defer close(done)
				<-earlier
				r.checkApplied(&fault, r.reorg(ctx, &fault, uint64(i)))
			}()
			continue
		}
		select {
		case <-reorged:
		case <-time.After(time.Until(holdUntil)):
		}
		r.checkApplied(&fault, r.inject(ctx, &fault, &censor))
	}
}

func (r *run) checkApplied(fault *workload.Fault, err error) {
	if err != nil {
		r.Auditor.Violate(audit.Run, "could not %v: %v", fault, err)
	}
}

func (r *run) inject(ctx context.Context, fault *workload.Fault, censor *censorship) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	switch fault.Do {
	case workload.Censor:
		censor.add(r.History, fault)
	case workload.Relent:
		*censor = censorship{}
	default:
		return r.Do(ctx, fault.Do, fault.Target)
	}
	if err := r.Net.Censor(ctx, censor.keys, censor.queue); err != nil {
		return fmt.Errorf("ordering the sequencer to censor: %w", err)
	}
	r.Note(fault.Do, deploy.Sequencer)
	return nil
}

// censorship adds up orders to censor, since only relenting ends one.
type censorship struct {
	keys  []protocol.Key
	queue bool
}

func (c *censorship) add(h *audit.History, fault *workload.Fault) {
	c.queue = c.queue || fault.Queue
	for slot := 0; slot < h.Slots() && len(fault.Accounts) > 0; slot++ {
		if account := h.Account(uint32(slot)); fault.Accounts[0] <= account && account <= fault.Accounts[1] && !h.IsFloat(uint32(slot)) {
			c.keys = append(c.keys, h.Opened.Keys[slot])
		}
	}
}

func (r *run) reorg(ctx context.Context, fault *workload.Fault, seed uint64) error {
	if err := r.awaitHeight(ctx, fault.Depth); err != nil {
		return err
	}
	// Like a tap, it waits for a base chain that the workload is going to bring back.
	deadlines := tapDeadlines{faults: r.workload.Faults, timeout: r.Timeout}
	ctx, cancel := context.WithDeadline(ctx, r.wallTime(deadlines.of(r.Now())))
	defer cancel()
	_, err := r.Reorg(ctx, client.Reorg{Depth: fault.Depth, Growth: fault.Growth, Orphans: client.OrphansNamed(fault.Orphans), Seed: seed})
	if err == nil {
		r.Note(workload.Reorg, deploy.Base)
	}
	return err
}

// heal undoes whatever keeps nodes from serving, so that the results can be read.
func (r *run) heal(ctx context.Context, role string) {
	if r.Net == nil || r.whole(role) {
		return
	}
	for _, do := range []workload.Action{workload.Resume, workload.Heal, workload.Start} {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		r.checkApplied(&workload.Fault{AtMs: float64(r.nowUs() / 1000), Do: do, Target: role}, r.Do(ctx, do, role))
		cancel()
	}
}

// disksLostUs returns the first and the last time at which most of the sequencer's disks
// were empty or old, or zeros if they never were. A replica that has been started again
// counts as lost for as long as it might still be catching up.
func (r *run) disksLostUs() (firstUs, lastUs int64) {
	const never = 1<<63 - 1
	lostUntil := map[string]int64{}
	for _, fault := range r.injected() {
		switch {
		case !strings.HasPrefix(fault.Node, deploy.Sequencer):
		case fault.Do == workload.Start && lostUntil[fault.Node] == never:
			lostUntil[fault.Node] = fault.AtUs + r.Timeout.Microseconds()
		case fault.Do == workload.Wipe || fault.Do == workload.Restore:
			lostUntil[fault.Node] = never
			lost := 0
			for _, until := range lostUntil {
				if until > fault.AtUs {
					lost++
				}
			}
			if 2*lost > len(r.File.Sequencers) {
				firstUs = cmp.Or(firstUs, fault.AtUs)
				lastUs = fault.AtUs + answerInFlight.Microseconds()
			}
		}
	}
	return firstUs, lastUs
}

// answerInFlight is how long after a replica's end a confirmation that it gave may still arrive.
const answerInFlight = time.Second

// heldBackUntilUs returns until when a gateway may have been delivering answers that it had
// before some time, because it was paused or cut off then. It is 0 if none was.
func heldBackUntilUs(faults []Injected, atUs int64) (untilUs int64) {
	type hindrance struct {
		node     string
		healedBy workload.Action
	}
	hindered := map[hindrance]bool{}
	for _, fault := range faults {
		switch {
		case !strings.HasPrefix(fault.Node, deploy.Gateway):
		case fault.Do == workload.Pause && fault.AtUs < atUs:
			hindered[hindrance{node: fault.Node, healedBy: workload.Resume}] = true
		case fault.Do == workload.Isolate && fault.AtUs < atUs:
			hindered[hindrance{node: fault.Node, healedBy: workload.Heal}] = true
		case hindered[hindrance{node: fault.Node, healedBy: fault.Do}]:
			delete(hindered, hindrance{node: fault.Node, healedBy: fault.Do})
			untilUs = fault.AtUs + answerInFlight.Microseconds()
		}
	}
	if untilUs <= atUs {
		return 0
	}
	return untilUs
}
