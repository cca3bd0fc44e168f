package test

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
)

// offeredPerCarried is one more than three, since some of what has been offered is always still on its way.
const offeredPerCarried = 4

// narrowRoute is a gateway's way to the sequencer. While it is narrow, it carries the bytes of one tap
// for each offeredPerCarried that gates have sent. So capacity is a share of the load, on any machine.
type narrowRoute struct {
	isNarrow         atomic.Bool
	offered, carried atomic.Int64 // taps and bytes, while it is narrow
}

func (r *narrowRoute) offer(taps int64) {
	if r.isNarrow.Load() {
		r.offered.Add(taps)
	}
}

// Write only waits until there is room for the bytes.
func (r *narrowRoute) Write(bytes []byte) (int, error) {
	if r.isNarrow.Load() {
		end := r.carried.Add(int64(len(bytes)))
		for r.isNarrow.Load() && end > r.offered.Load()/offeredPerCarried*int64(tapwire.TapSize) {
			time.Sleep(time.Millisecond)
		}
	}
	return len(bytes), nil
}

// to returns an address that leads to target. Answers are never held up.
func (r *narrowRoute) to(w *world, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { r.isNarrow.Store(false); _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				_ = near.Close()
				continue
			}
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
			go func() { _, _ = io.Copy(far, io.TeeReader(near, r)); _ = far.Close() }()
		}
	}()
	return listener.Addr().String()
}

// writeClusterFile writes a cluster file in which the sequencer is at the end of this route.
func (r *narrowRoute) writeClusterFile(w *world, path string) {
	own := *w.net.File()
	own.Sequencers = slices.Clone(own.Sequencers)
	for n := range own.Sequencers {
		own.Sequencers[n].API = r.to(w, own.Sequencers[n].API)
	}
	encoded, err := json.Marshal(&own)
	w.must(err)
	w.must(os.WriteFile(path, encoded, 0o644))
}
