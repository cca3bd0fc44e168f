package audit

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A rider's fare is declined, somebody pays her, and the fare is sent again.
func TestADeclinedTryThatIsChargedIsCaught(t *testing.T) {
	const declined, topUp, again = 0, 1, 2
	play := func(resent error, posted ...int) []string {
		w := &workload.Workload{
			Spec: workload.Spec{Accounts: 2, Balance: 100, BlockMs: 1000, Deadline: protocol.MinDeadline},
			Rows: []workload.Row{
				declined: {Kind: workload.Pay, From: 0, To: 1, Amount: 150},
				topUp:    {Kind: workload.Pay, From: 1, To: 0, Amount: 100},
				again:    {Kind: workload.Resend, From: declined, AtUs: 2 * blockUs},
			},
		}
		s := &story{T: t, History: newHistory(t, w, protocol.DefaultSpace)}
		s.mine(lastHeight, func(tip *protocol.Header, _ *settlement.Engine) []*protocol.Tx {
			switch height := tip.Height + 1; {
			case height == postedAt:
				return []*protocol.Tx{s.batch(tip, 1, posted...)}
			case height > postedAt && height%20 == 1:
				return []*protocol.Tx{s.batch(tip, height-protocol.FinalityDepth)}
			}
			return nil
		})
		s.Record(declined, blockUs, 0, protocol.InsufficientFunds)
		s.Record(again, 3*blockUs, 1, resent)
		auditor, _ := s.audit()
		return auditor.Violations()
	}
	if found := play(protocol.Declined, declined, topUp, declined); len(found) > 0 {
		t.Errorf("of a decline that was posted: %q", found)
	}
	if found := play(nil, topUp, declined); len(found) != 1 || found[0][:len(Orders)] != string(Orders) {
		t.Errorf("of a decline that was forgotten: %q", found)
	}
}
