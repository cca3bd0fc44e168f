package test

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestWithTheBaseChainStoppedTheSequencerConfirmsUpToItsBacklog(t *testing.T) {
	const (
		backlog = 16 << 10
		// A posted payment is its signature and a little more.
		fewest, most = backlog / 128, backlog / 64
	)
	w := newWorld(t, devnet.Config{Genesis: patientGenesis()})
	w.do("kill", deploy.Sequencer)
	replicas := []string{"sequencer:0", "sequencer:1", "sequencer:2"}
	for _, name := range replicas {
		w.startByHand(name, "--max-backlog=16384")
	}
	w.untilReady(replicas...)
	w.do("kill", deploy.Base)

	var confirmed []signed
	var next signed
	for full := false; !full; {
		next = w.sign(protocol.KindPay, w.alice, w.metro, 1)
		w.until("a confirmation or a full backlog", func() bool {
			ctx, cancel := context.WithTimeout(w.ctx, time.Second)
			defer cancel()
			_, err := w.gate.Tap(ctx, next.bytes)
			full = protocol.CodeOf(err) == protocol.BacklogFull
			return err == nil || full
		})
		if confirmed = append(confirmed, next); len(confirmed) > most {
			t.Fatalf("%d payments were confirmed into a backlog of %d bytes", len(confirmed), backlog)
		}
	}
	if len(confirmed) < fewest {
		t.Fatalf("the backlog was full after only %d payments", len(confirmed))
	}
	w.do("start", deploy.Base)
	w.tap(next)
	w.final(confirmed...)
	w.wantFinal(w.metro, startRollup+protocol.Amount(len(confirmed)))
}

// flood is gates that send as fast as a gateway reads, and never back off.
type flood struct {
	route           narrowRoute
	confirmed, shed atomic.Int64
	busy            atomic.Int64 // of those that were shed
}

// Sending bytes again costs the gateway as much as new ones, and the test far less.
func (f *flood) pour(ctx context.Context, w *world, request signed) {
	conn, err := rpc.DialFramed(ctx, rpc.NewFramedTransport(nil), rpc.URL(w.api("gateway:0"))+rpc.FramedTapPath, 1<<10)
	if err != nil {
		w.Error(err)
		return
	}
	go func() {
		for tag := uint64(1); conn.Send(&kestrelv1.TapRequest{Tag: tag, Request: request.bytes, Protocol: protocol.Version}) == nil; tag++ {
			if tag%64 != 0 {
				continue
			}
			if conn.Flush() != nil {
				return
			}
			f.route.offer(64)
		}
	}()
	for answer := new(kestrelv1.TapResponse); conn.Receive(answer) == nil; {
		switch err := rpc.Err(answer.GetFailure()); {
		case err == nil:
			f.confirmed.Add(1)
		case protocol.CodeOf(err).Class() == protocol.TryAgain:
			f.shed.Add(1)
			if protocol.CodeOf(err) == protocol.Busy {
				f.busy.Add(1)
			}
		case protocol.CodeOf(err).Class() == protocol.Refused:
			w.Errorf("P8: under a flood, a good payment was refused: %v", err)
			return
		}
	}
}

// A flood comes only as fast as the gateway reads, and how that compares with its verifiers depends on the machine.
// So they are the limit first, and then the way to the sequencer is, whose share is known (journal/incidents/812).
func TestThreeTimesCapacityIsShed(t *testing.T) {
	const (
		gates = 16
		// If the gateway kept what it cannot serve, this many would not fit in memoryLimit.
		toShed      = 2_000_000
		memoryLimit = 384 << 20
		// A gateway that confirms so many before half of those are shed is checking nearly all that it can read.
		keptUp = 4 * toShed
	)
	if devnettest.RaceDetector() {
		t.Skip("the race detector's own memory would be measured")
	}
	genesis := testGenesis()
	genesis.Params.BlockTime = protocol.DefaultBlockTime / 4 // so that the sequencer remembers the payments for 32 s, and only then has to refuse their repeats
	dir := t.TempDir()
	routed := filepath.Join(dir, "routed.json")
	config := devnet.Config{Dir: dir, Genesis: genesis, Gateways: 1, Flags: map[string][]string{deploy.Gateway: {"--cluster", routed}}}
	w := newWorld(t, config, deploy.Base, deploy.Sequencer, deploy.Follower)
	var f flood
	f.route.writeClusterFile(w, routed)
	w.do("start", deploy.Gateway)
	w.untilReady("gateway:0")
	pouring, stop := context.WithCancel(w.ctx)
	var gatesDone sync.WaitGroup
	for range gates {
		request := w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 1))
		defer gatesDone.Wait()
		gatesDone.Go(func() { <-time.After(time.Second); f.pour(pouring, w, request) })
	}
	defer stop()
	// Each stage counts afresh.
	stage := func(what string, isOver func(confirmed, shed int64) bool) {
		defer func() {
			t.Logf("%d confirmed, %d told to try again, %d of them busy", f.confirmed.Swap(0), f.shed.Swap(0), f.busy.Swap(0))
		}()
		w.until(what, func() bool { return f.confirmed.Load() > 0 && isOver(f.confirmed.Load(), f.shed.Load()) })
	}
	stage("what cannot be checked to be turned away", func(confirmed, shed int64) bool { return shed >= toShed/2 || confirmed >= keptUp })
	f.route.isNarrow.Store(true)
	stage("two thirds of a flood to be turned away", func(confirmed, shed int64) bool { return shed >= max(toShed, 2*confirmed) })
	f.route.isNarrow.Store(false)
	stop()
	gatesDone.Wait()
	t.Logf("memory: %+v", w.net.Usage())

	w.tap(w.sign(protocol.KindPay, w.bob, w.metro, 100))
	w.wantConfirmed(w.metro, startRollup+gates+100)
	for role, used := range w.net.Usage() {
		if used.PeakRSS > memoryLimit {
			t.Errorf("a %s took %d MiB", role, used.PeakRSS>>20)
		}
	}
}
