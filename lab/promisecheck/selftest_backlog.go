//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

func isLongOutage(f Fault) bool { return f.Name == "fallback" }

var outageCorruptions = []corruption{
	{name: "fares were confirmed all through an outage", breaks: noDoomedConfirmation, corrupt: func(r *Record) bool {
		return confirmThroughout(r, r.Faults[slices.IndexFunc(r.Faults, isLongOutage)].Span)
	}},
	{name: "a leader confirmed on though it knew of 64 blocks with nothing posted", breaks: noDoomedConfirmation, corrupt: func(r *Record) bool {
		outage := r.Faults[slices.IndexFunc(r.Faults, isLongOutage)]
		at := (outage.Start + outage.End) / 2
		r.Knowledge = nil
		for i, height := range []protocol.Height{100, 165, 165} { // in far less time than 84 blocks take
			moment := at + time.Duration(2*i+1)*150*time.Millisecond
			r.Knowledge = append(r.Knowledge, Knowledge{Span: Span{Start: moment, End: moment}, Term: 1, Height: height})
		}
		return confirmThroughout(r, Span{Start: at, End: at + time.Second})
	}},
}

// confirmThroughout moves confirmations of fares into a span.
func confirmThroughout(r *Record, span Span) bool {
	const every = 100 * time.Millisecond
	at := span.Start
	for i := range r.Taps {
		if tap := &r.Taps[i]; tap.Code == "" && r.Requests[tap.Request].Story == "fare" && at < span.End {
			tap.Span = Span{Start: at, End: at + time.Millisecond}
			tap.Guaranteed = false
			at += every
		}
	}
	return at >= span.End
}

func loseToAnOverload(r *Record, t *Tap) {
	r.Faults = append(r.Faults, Fault{Span: t.Span, Name: overloadFault})
	vanish(r, t)
}

// vanish gives a confirmed fare an ID that no block has.
func vanish(r *Record, t *Tap) {
	lost := r.Requests[t.Request]
	lost.ID[0]++
	r.Requests = append(r.Requests, lost)
	t.Request = len(r.Requests) - 1
}
