//go:build linux

package main

import (
	"slices"
	"time"
)

func isLongOutage(f Fault) bool { return f.Name == "fallback" }

var outageCorruptions = []corruption{
	{name: "fares were confirmed all through an outage", breaks: noDoomedConfirmation, corrupt: func(r *Record) bool {
		const every = 100 * time.Millisecond
		outage := r.Faults[slices.IndexFunc(r.Faults, isLongOutage)]
		at := outage.Start
		for i := range r.Taps {
			if tap := &r.Taps[i]; tap.Code == "" && r.Requests[tap.Request].Story == "fare" && at < outage.End {
				tap.Span = Span{Start: at, End: at + time.Millisecond}
				at += every
			}
		}
		return at >= outage.End
	}},
}

// loseToAnOverload gives a confirmed fare an ID that no block has.
func loseToAnOverload(r *Record, t *Tap) {
	r.Faults = append(r.Faults, Fault{Span: t.Span, Name: overloadFault})
	lost := r.Requests[t.Request]
	lost.ID[0]++
	r.Requests = append(r.Requests, lost)
	t.Request = len(r.Requests) - 1
}
