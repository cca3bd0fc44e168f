package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// cuttableRoute is one machine's way to the base nodes.
type cuttableRoute struct {
	mutex sync.Mutex
	down  bool
	conns []net.Conn
}

func (r *cuttableRoute) set(down bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.down = down
	for _, conn := range r.conns {
		_ = conn.Close()
	}
	r.conns = nil
}

// to returns an address that leads to target while the route is up.
func (r *cuttableRoute) to(w *world, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			r.mutex.Lock()
			far, err := net.Dial("tcp", target)
			if err == nil {
				r.conns = append(r.conns, near, far)
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			}
			if err != nil || r.down {
				_ = near.Close()
			}
			r.mutex.Unlock()
		}
	}()
	return listener.Addr().String()
}

// clusterFile writes a cluster file in which the base nodes are at the end of this route.
func (r *cuttableRoute) clusterFile(w *world, replica int) (path string) {
	own := *w.net.File()
	own.Base = slices.Clone(own.Base)
	for n := range own.Base {
		own.Base[n].API = r.to(w, own.Base[n].API)
	}
	encoded, err := json.Marshal(&own)
	w.must(err)
	path = filepath.Join(w.net.File().Dir(), fmt.Sprintf("cluster-%d.json", replica))
	w.must(os.WriteFile(path, encoded, 0o644))
	return path
}

// P8. One replica of three starts with no route to the base chain. Whoever wins the election, the other two can serve.
func TestOneReplicaThatNeverReachesTheBaseChainStopsNoGate(t *testing.T) {
	w := newWorld(t, devnet.Config{}, "base")
	w.do("start", "gateway")
	cutOff := (&cuttableRoute{down: true}).clusterFile(w, 0)
	for election := range 12 {
		replicas := []*byHand{w.startByHand("sequencer:0", "--cluster", cutOff), w.startByHand("sequencer:1"), w.startByHand("sequencer:2")}
		ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
		_, err := w.gate.Admit(ctx, w.sign(protocol.KindPay, w.alice, w.metro, 275).ticket(), client.NewAttempt())
		cancel()
		if err != nil {
			t.Fatalf("30 s after election %d a tap gets %q. The replica that is cut off leads (%v), and the others are ready (%v)",
				election, protocol.CodeOf(err), w.describe("sequencer:0").GetReplica().GetLeading(),
				w.describe("sequencer:1").GetNotReady()+w.describe("sequencer:2").GetNotReady() == "")
		}
		for _, replica := range replicas {
			replica.kill()
		}
	}
}

// P7 and P8. One machine, the leader's, loses its route to the base chain. The other two replicas keep
// theirs, and see every block go by without a batch. Alice takes all her money out, and goes on riding.
func TestOneReplicaThatLosesTheBaseChainCostsNoConfirmation(t *testing.T) {
	w := newWorld(t, devnet.Config{}, "base")
	routes := []*cuttableRoute{{}, {}, {}}
	for i, route := range routes {
		w.startByHand(fmt.Sprint("sequencer:", i), "--cluster", route.clusterFile(w, i))
	}
	w.do("start", "gateway")
	w.do("start", "follower")
	first := w.sign(protocol.KindPay, w.bob, w.metro, 1)
	w.tap(first)
	w.final(first)
	leader := -1
	w.until("a leader", func() bool {
		leader = slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { return w.describe(fmt.Sprint("sequencer:", i)).GetReplica().GetLeading() })
		return leader >= 0
	})

	routes[leader].set(true)
	cutAt := w.tip().Height
	exit := protocol.NewExit(w.chain, w.alice.Signer, cutAt)
	w.post(exit.Encode(w.chain))
	var opened []signed
	var lastOpened protocol.Height
	for tip := w.tip(); tip.Height < cutAt+protocol.MinDeadline+2*protocol.FinalityDepth; tip = w.tip() {
		fare := w.sign(protocol.KindPay, w.alice, w.metro, 275)
		answered := make(chan error)
		w.gate.SendAdmit(fare.ticket(), client.NewAttempt(), time.Now().Add(500*time.Millisecond), func(_ protocol.Position, err error) { answered <- err })
		if <-answered == nil {
			opened = append(opened, fare)
			lastOpened = tip.Height - cutAt
		}
		time.Sleep(2 * testBlockTime)
	}
	burned := w.tip().Settled.Burned
	described := w.describe(fmt.Sprint("sequencer:", leader))

	routes[leader].set(false)
	w.waitBlocks(protocol.FinalityDepth)
	dropped := 0
	for _, fare := range opened {
		status, _ := w.gate.Confirmation(w.ctx, fare.id) // not_found means final
		if status.Dropped != "" {
			dropped++
		}
	}
	if dropped > 0 {
		t.Fatalf("%d of %d fares that opened a gate were dropped. The last opened %d blocks after the cut, when Alice's exit of %v was final; "+
			"the replica that was cut off still led (%v), and called itself ready (%v)",
			dropped, len(opened), lastOpened, burned, described.GetReplica().GetLeading(), described.GetNotReady() == "")
	}
}
