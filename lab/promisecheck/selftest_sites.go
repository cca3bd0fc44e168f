//go:build linux

package main

import "time"

var siteCorruptions = []corruption{
	{name: "a lost site shut the gates", breaks: siteCanBeLost, corrupt: stopEverything(siteFault)},
	{name: "a lost site cost a fare 600 ms", breaks: lostSiteIsCheap, corrupt: changeTap("fare", "", func(r *Record, t *Tap) {
		t.Span = stallAfterTheRun(r, 0, 600*time.Millisecond)
		r.Faults = append(r.Faults, Fault{Span: t.Span, Name: siteFault, Alone: true})
	})},
	{name: "a rider was still waiting three minutes after the load", breaks: comesBack, corrupt: func(r *Record) bool {
		r.Unsettled = append(r.Unsettled, "some stories did not end")
		return true
	}},
	{name: "a death and a crash stopped a group of five", breaks: twoMachinesNeedNobody, corrupt: stopEverything(deadAndCrashFault)},
	{name: "a backup joined with no majority beside it", breaks: impostorWaits, corrupt: func(r *Record) bool {
		r.Impostors = append(r.Impostors, Impostor{Joined: true})
		return true
	}},
}

// stopEverything adds a bearable fault during which nothing at all happened.
func stopEverything(fault string) func(*Record) bool {
	return func(r *Record) bool {
		end := r.Tips[len(r.Tips)-1].End
		r.Faults = append(r.Faults, Fault{Span: Span{Start: end, End: end + bearableFor}, Name: fault, Bearable: true})
		return true
	}
}
