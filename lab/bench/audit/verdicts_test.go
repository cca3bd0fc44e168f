package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestABrokenGuaranteeOrRefusalIsCaught(t *testing.T) {
	covered := Outcome{Effect: Failed, Covered: true}
	for name, c := range map[string]struct {
		payee   uint32
		refusal error
		outcome Outcome
		want    string
	}{
		"covered":              {outcome: covered},
		"guaranteed, dropped":  {outcome: Outcome{Effect: Failed}, want: "its payee was not paid"},
		"guaranteed, absent":   {want: "its payee was not paid"},
		"covered, not listed":  {payee: 2, outcome: covered, want: "its payee is not guaranteed"},
		"refused, voided":      {refusal: protocol.InsufficientFunds, outcome: Outcome{Effect: Failed}},
		"refused, and covered": {refusal: protocol.InsufficientFunds, outcome: covered, want: "its bytes paid their payee"},
	} {
		w := &workload.Workload{
			Spec: workload.Spec{Accounts: 3, BlockMs: 1000, Deadline: protocol.MinDeadline, Guaranteed: []uint64{0, 0}},
			Rows: []workload.Row{{Kind: workload.Admit, From: 1, To: c.payee, Amount: 5}},
		}
		h := newHistory(t, w, protocol.DefaultSpace)
		h.Record(0, 1, 0, c.refusal)
		h.Answers[0].Guaranteed = c.refusal == nil
		h.Outcomes[0] = c.outcome
		check := answerCheck{Auditor: &Auditor{history: h}}
		check.verdict(0)
		found := check.violations.list()
		isWanted := func(violation string) bool { return strings.Contains(violation, c.want) }
		if (len(found) == 0) != (c.want == "") || c.want != "" && !slices.ContainsFunc(found, isWanted) {
			t.Errorf("%s: the audit finds %q", name, found)
		}
	}
}
