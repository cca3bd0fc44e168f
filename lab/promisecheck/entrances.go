//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// entrance is a gate or a gateway. Each is tried by itself after a round, since the others would hide one that is stuck.
type entrance struct {
	name string
	try  func(*rand.Rand) Tap
	last protocol.Code // empty once it has confirmed a tap
}

func (w *world) entrances() (all []*entrance) {
	for i, gate := range w.gates {
		all = append(all, &entrance{name: fmt.Sprint("gate ", i), last: protocol.Unavailable, try: func(random *rand.Rand) Tap {
			return w.tap(gate, Tap{Request: w.newFare("probe", random), Patience: time.Second})
		}})
	}
	for _, m := range w.gateways {
		all = append(all, &entrance{name: m.name, last: protocol.Unavailable, try: func(random *rand.Rand) Tap {
			return w.payAt(w.newFare("single call", random), m)
		}})
	}
	return all
}

// tryEach taps wherever none has been confirmed yet, and names a place where that is still so.
func (w *world) tryEach(entrances []*entrance) (trouble string) {
	random := w.random(uint64(w.now()))
	var taps sync.WaitGroup
	for _, e := range entrances {
		if own := split(random); e.last != "" {
			taps.Go(func() { e.last = e.try(own).Code })
		}
	}
	taps.Wait()
	for _, e := range entrances {
		if e.last != "" {
			return fmt.Sprintf("a tap at %s gets %s", e.name, e.last)
		}
	}
	return ""
}
