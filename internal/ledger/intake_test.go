package ledger

import (
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Copies of one waiting transaction cost a stranger nothing, and each is a waiter.
func TestAnExitReachesThePoolWhenNobodyMoreCanWait(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	waiters := &n.inside(0).waiters
	waiters.mutex.Lock()
	waiters.count = maxWaiters
	waiters.mutex.Unlock()

	exit := n.request(protocol.KindBurn, alice, alice, protocol.Everything)
	response := must(n.stub(0).Submit(n.ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{exit}}))(t)
	if code := response.Results[0].GetFailure().GetCode(); code != string(protocol.OutcomeUnknown) {
		t.Errorf("a call that could not wait was answered with %q", code)
	}
	tip := n.reach(n.tip().Height + 1)
	if result := n.base.Submit(n.ctx, exit)[0]; result.Err != nil || result.Height != tip.Height {
		t.Errorf("P5: the exit is not in block %d: %+v", tip.Height, result)
	}
}
