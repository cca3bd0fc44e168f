package lockout

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
)

const (
	watchdogInterval = 100 * time.Millisecond
	sampleInterval   = time.Second
	scrapeTimeout    = 10 * time.Second
)

// AdvisedMemory returns the least that docs/bounds.md advises for each role's machine, in bytes.
func AdvisedMemory() map[string]uint64 {
	return map[string]uint64{
		deploy.Base:      24 << 30,
		deploy.Sequencer: 16 << 30,
		deploy.Gateway:   2 << 30,
		deploy.Follower:  8 << 30,
	}
}

// softMemoryLimits returns each role's GOMEMLIMIT: the 85% that a node
// takes for itself when a container or a service gives it that much memory.
func softMemoryLimits(hard map[string]uint64) map[string]uint64 {
	limits := map[string]uint64{}
	for role, limit := range hard {
		limits[role] = limit * 85 / 100
	}
	return limits
}

// Sample is a node's memory at one moment, in bytes.
type Sample struct {
	At       time.Duration // since the nodes were ready
	Resident uint64
	LiveHeap uint64 // as of the latest garbage collection
}

// NodeMemory is one node's samples, oldest first.
type NodeMemory struct {
	Name    string
	Samples []Sample
}

// Peak returns the greatest of each figure from one time until another. They are
// zero if there is no sample.
func (m *NodeMemory) Peak(from, to time.Duration) Sample {
	peak := Sample{At: from}
	for _, sample := range m.Samples {
		if from <= sample.At && sample.At < to {
			peak.Resident = max(peak.Resident, sample.Resident)
			peak.LiveHeap = max(peak.LiveHeap, sample.LiveHeap)
		}
	}
	return peak
}

// watchdog stands in for the kernel of a machine that has only the advised memory.
type watchdog struct {
	w     *world
	mu    sync.Mutex
	nodes []NodeMemory // in the order of Net.Nodes
}

func newWatchdog(w *world) *watchdog {
	d := &watchdog{w: w}
	for _, node := range w.net.Nodes() {
		d.nodes = append(d.nodes, NodeMemory{Name: node.Name})
	}
	return d
}

// enforce kills the nodes of a role once one has passed its limit, and ends the run
// then, or if any node dies, or the disk fills. It reads the kernel's high-water
// mark, so no peak between two looks escapes it.
func (d *watchdog) enforce() {
	w := d.w
	for await.Sleep(w.ctx, watchdogInterval) {
		for role, used := range w.net.Usage() {
			if used.PeakRSS > w.Memory[role] {
				w.fail("a %s node took %d MiB, over its limit of %d, and was killed", role, used.PeakRSS>>20, w.Memory[role]>>20)
				_, _ = w.net.Do(w.ctx, "kill", role) // it fails only if they are gone already
			}
		}
		if len(w.net.Crashes()) > 0 {
			w.fail("a node has died")
		}
		free, err := freeDisk(w.Dir)
		if err == nil && free < diskReserve {
			w.fail("the disk is nearly full")
		}
	}
}

// sample reads the metrics of every running node, until the run ends.
func (d *watchdog) sample() {
	w := d.w
	began := time.Now()
	var samplers sync.WaitGroup
	for i, node := range w.net.Nodes() {
		samplers.Go(func() {
			caller := rpc.Caller(rpc.NewTransport(nil))
			defer caller.CloseIdleConnections()
			for await.Sleep(w.ctx, sampleInterval) {
				sample, err := scrape(w.ctx, caller, node.API)
				if err != nil {
					continue // it is not running, or too busy; the judge counts the samples
				}
				sample.At = time.Since(began)
				d.mu.Lock()
				d.nodes[i].Samples = append(d.nodes[i].Samples, sample)
				d.mu.Unlock()
			}
		})
	}
	samplers.Wait()
}

func scrape(ctx context.Context, caller *http.Client, address string) (Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, rpc.URL(address)+"/metrics", nil)
	if err != nil {
		return Sample{}, fmt.Errorf("making a request for the metrics of %s: %w", address, err)
	}
	response, err := caller.Do(request)
	if err != nil {
		return Sample{}, fmt.Errorf("fetching the metrics of %s: %w", address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Sample{}, fmt.Errorf("%s answered %s", address, response.Status)
	}
	var sample Sample
	fields := map[string]*uint64{"process_resident_memory_bytes": &sample.Resident, "go_gc_heap_live_bytes": &sample.LiveHeap}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		series, text, _ := strings.Cut(lines.Text(), " ")
		if field := fields[series]; field != nil {
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return Sample{}, fmt.Errorf("reading %s: %w", series, err)
			}
			*field = uint64(value)
		}
	}
	return sample, lines.Err()
}

// latest describes the newest samples, for a line of progress.
func (d *watchdog) latest() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	var parts []string
	for _, node := range d.nodes {
		if len(node.Samples) > 0 {
			sample := node.Samples[len(node.Samples)-1]
			parts = append(parts, fmt.Sprintf("%s %d/%d", node.Name, sample.LiveHeap>>20, sample.Resident>>20))
		}
	}
	return "MiB live/resident: " + strings.Join(parts, ", ")
}
