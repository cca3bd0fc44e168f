//go:build linux

package main

import (
	"slices"
	"sync"
	"time"
)

const (
	overloadFault = "overload"
	surgeFares    = 120_000
	// surgeBurst fares leave every surgePause, which is 62,500 a second.
	surgeBurst    = 500
	surgePause    = 8 * time.Millisecond
	surgePatience = 400 * time.Millisecond
)

// overload adds impatient taps, which are signed beforehand. One in 20 of those that get no verdict is asked about again.
func (in *injection) overload() {
	fares := make([]int, surgeFares)
	for i := range fares {
		fares[i] = in.newFare("fare", in.random)
	}
	defer in.begin("")()
	var taps sync.WaitGroup
	for burst := range slices.Chunk(fares, surgeBurst) {
		for _, fare := range burst {
			gate := pick(in.random, in.gates)
			asksAgain := in.random.IntN(20) == 0
			taps.Go(func() {
				tap := admitOf(fare)
				tap.Patience = surgePatience
				if !isVerdict(in.tap(gate, tap).Code) && asksAgain {
					tap.Patience = patience
					in.tap(gate, tap)
				}
			})
		}
		time.Sleep(surgePause)
	}
	taps.Wait()
}
