//go:build linux

package main

import (
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/protocol"
)

var floatCorruptions = []corruption{
	{name: "every confirmation was called guaranteed", breaks: guaranteeIsKept, corrupt: guaranteeAll("fare", true)},
	{name: "no confirmation was called guaranteed", breaks: guaranteeIsKept, corrupt: guaranteeAll("fare", false)},
	{name: "a payer had no cap", breaks: floatIsCapped, corrupt: func(r *Record) bool {
		for i := range r.Requests {
			if r.Requests[i].Story == "spender" {
				r.Requests[i].Request.Amount *= 10 // however many periods a slow run takes over them
			}
		}
		return guaranteeAll("spender", true)(r)
	}},
	{name: "a payee that is not listed was guaranteed", breaks: floatIsCapped, corrupt: func(r *Record) bool {
		r.Guaranteed = nil
		return true
	}},
	{name: "the float paid a draw that nobody asked for", breaks: floatIsConserved, corrupt: func(r *Record) bool {
		before := len(r.Commands)
		r.Commands = slices.DeleteFunc(r.Commands, func(c Command) bool { return strings.HasPrefix(c.Name, "draw") && c.Status == 0 })
		return len(r.Commands) < before
	}},
	{name: "a fork had other bytes for a batch", breaks: batchIsUnchanged, corrupt: func(r *Record) bool {
		r.Faults = slices.DeleteFunc(r.Faults, func(f Fault) bool { return f.Name == "appoint" })
		return forgeFork(func(b *protocol.Block) {
			b.Txs = append(b.Txs, protocol.NewBatchBuilder(0).Seal(chainOf(b), usurper, b.Inbox.Batch, b.Queue))
		})(r)
	}},
}

// coverCorruptions need a run in which the float has paid.
var coverCorruptions = []corruption{
	{name: "a payment that was dropped had been guaranteed", breaks: guaranteeIsKept, corrupt: guaranteeAll("leaver", true)},
	{name: "a covered sale was refunded", breaks: coveredIsNotRefunded, corrupt: func(r *Record) (found bool) {
		for i := range r.Commands {
			if r.Commands[i].Name == "refund" {
				r.Commands[i].Status = 0
				found = true
			}
		}
		return found
	}},
}

func guaranteeAll(story string, guaranteed bool) func(*Record) bool {
	return func(r *Record) (found bool) {
		for i := range r.Taps {
			if tap := &r.Taps[i]; r.Requests[tap.Request].Story == story && tap.Code == "" && tap.Guaranteed != guaranteed {
				tap.Guaranteed = guaranteed
				found = true
			}
		}
		return found
	}
}
