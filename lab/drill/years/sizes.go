package years

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// A run has so many samples of each node, if that leaves leastSampleGap blocks between them.
	samples        = 400
	leastSampleGap = 256
	// samplesPerLine is how many go by for a line of progress.
	samplesPerLine = 8
)

// lasting names the files that a node keeps for ever. None grows with fares. Any other file counts as passing.
var lasting = []struct{ role, pattern, what string }{
	{role: deploy.Base, pattern: "archive/*.index", what: "headers"},
	{role: deploy.Base, pattern: "burns/*", what: "burns"},
	{role: deploy.Base, pattern: "index/*", what: "the index of deposits, forced requests and payouts"},
	{role: deploy.Follower, pattern: "burns/*", what: "burns"},
	{role: deploy.Follower, pattern: "burned/*", what: "burns"},
	{role: deploy.Follower, pattern: "spans", what: "where each block was"},
}

// Sample is what one node held at one height, in bytes.
type Sample struct {
	Node, Role         string
	Height             protocol.Height
	Resident, LiveHeap uint64
	Passing            uint64            // of disk
	Lasting            map[string]uint64 // of disk, by what it is
}

// sample measures every node that answers, at even steps of height, until ctx ends.
func (w *world) sample(ctx context.Context) {
	gap := max(w.Blocks/samples, leastSampleGap)
	for height := gap; w.witness.awaitHeight(ctx, height) == nil; height += gap {
		var line []string
		numbers := map[string]int{}
		for _, node := range w.net.Nodes() {
			dir := w.net.File().DataDir(node.Role, numbers[node.Role])
			numbers[node.Role]++
			w.describe(ctx, node)
			metrics := scrape(ctx, node)
			if metrics == nil {
				continue
			}
			sample := Sample{
				Node:     node.Name,
				Role:     node.Role,
				Height:   height,
				Resident: uint64(metrics["process_resident_memory_bytes"]),
				LiveHeap: uint64(metrics["go_gc_heap_live_bytes"]),
				Lasting:  map[string]uint64{},
			}
			sample.addDisk(dir)
			w.report.Samples = append(w.report.Samples, sample)
			line = append(line, fmt.Sprintf("%s %d/%d", node.Name, sample.LiveHeap>>20, sample.Passing>>20))
		}
		if height/gap%samplesPerLine == 0 {
			w.say("block %d; MiB of live heap/passing disk: %s", height, strings.Join(line, ", "))
		}
	}
}

// addDisk counts the room that files take, without their holes, and once for all of a file's names.
func (s *Sample) addDisk(dir string) {
	const statBlockSize = 512
	counted := map[uint64]bool{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error { // a running node's files come and go
		if err != nil || entry.IsDir() {
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return nil
		}
		if stat := info.Sys().(*syscall.Stat_t); !counted[stat.Ino] {
			counted[stat.Ino] = true
			s.addFile(name, uint64(stat.Blocks)*statBlockSize)
		}
		return nil
	})
}

func (s *Sample) addFile(name string, size uint64) {
	for _, kind := range lasting {
		if matches, _ := path.Match(kind.pattern, name); matches && kind.role == s.Role {
			s.Lasting[kind.what] += size
			return
		}
	}
	s.Passing += size
}

// describe returns nil if a node does not answer. It checks any root that the node gives.
func (w *world) describe(ctx context.Context, node devnet.Node) *kestrelv1.GetNodeResponse {
	asking, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	found, err := client.Describe(asking, node.API, w.net.File().Trust(node.Role))
	if err != nil {
		return nil
	}
	if found.StateRoot != "" {
		w.witness.checkRoot(ctx, node.Name, protocol.Height(found.FinalHeight), found.StateRoot)
	}
	return found
}

// scrape returns a node's metrics by their series, or nil if it does not answer.
func scrape(ctx context.Context, node devnet.Node) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	caller := rpc.Caller(rpc.NewTransport(nil))
	defer caller.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, rpc.URL(node.API)+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := caller.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	metrics := map[string]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		series, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[series] = value
		}
	}
	if lines.Err() != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return metrics
}
