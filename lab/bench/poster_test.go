package bench

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Some of these take a day of blocks to come by on a real chain.
func TestOnlyFinalRefusalsAnswerExitsAndClaims(t *testing.T) {
	const exit, claim = 0, 1
	for _, c := range []struct {
		row   int
		code  protocol.Code
		final bool
	}{
		{row: exit, code: protocol.TurnPassed},
		{row: exit, code: protocol.Superseded},
		{row: exit, code: protocol.Expired},
		{row: exit, code: protocol.NotYetValid},
		{row: exit, code: protocol.ExitPending},
		{row: exit, code: protocol.UnknownAccount, final: true},
		{row: claim, code: protocol.StaleProof},
		{row: claim, code: protocol.AlreadyClaimed, final: true},
	} {
		r := newRun(Options{})
		r.workload = &workload.Workload{
			Spec: workload.Spec{Accounts: 1},
			Rows: []workload.Row{exit: {Kind: workload.Exit}, claim: {Kind: workload.Claim, From: exit}},
		}
		r.History = audit.NewHistory(r.workload, nil, 0)
		p := newPoster(r)
		stale := p.record([]post{{row: c.row}}, []client.Result{{Err: c.code}}, 0)
		answered := r.History.Answers[c.row].Reply == audit.Refused
		kept := len(stale)+len(p.deferred) == 1
		if answered != c.final || kept == c.final {
			t.Errorf("after %s, the row is answered: %v, and kept for another try: %v", c.code, answered, kept)
		}
	}
}
