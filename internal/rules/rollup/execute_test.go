package rollup_test

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// process runs requests through the queue, as entries of the next height.
func process(state *rollup.State, requests ...protocol.Request) (receipts []rollup.Receipt) {
	height := state.Clock() + 1
	var entries []protocol.Entry
	for _, r := range requests {
		entries = append(entries, protocol.Entry{Height: height, Request: r})
	}
	state.Enqueue(entries)
	state.Advance(height, func(r rollup.Receipt) { receipts = append(receipts, r) })
	return receipts
}

const alice, bob, opened protocol.AccountIndex = 0, 1, 2

func TestAnExitBurnsAllThatItsAccountHoldsAndPaysItsSigner(t *testing.T) {
	state := rollup.New(genesis)
	var burns []protocol.Burn
	state.OnBurn(func(burn protocol.Burn) { burns = append(burns, burn) })
	first := protocol.NewExit(genesis.Chain, scenario.Alice, 0)
	second := protocol.NewExit(genesis.Chain, scenario.Bob, 0)

	receipts := process(state, protocol.NewExit(genesis.Chain, scenario.Dave, 0), first, second, protocol.NewExit(genesis.Chain, scenario.Bob, 1))

	if receipts[0].Failure != protocol.UnknownAccount || receipts[3].Failure != protocol.InsufficientFunds {
		t.Errorf("with no account an exit gets %+v, and with no money %+v", receipts[0], receipts[3])
	}
	wantReceipt := rollup.Receipt{Position: 2, Request: second, Moved: 500, Burn: 1, Sender: bob, Queued: true, QueueIndex: 2, QueuedAt: 1}
	if receipts[2] != wantReceipt {
		t.Errorf("the receipt is %+v", receipts[2])
	}
	wantBurns := []protocol.Burn{
		{Exit: true, Sender: alice, Recipient: scenario.Alice.Key(), Amount: 1000, Request: first.ID(genesis.Chain)},
		{Exit: true, Sender: bob, Recipient: scenario.Bob.Key(), Amount: 500, Request: second.ID(genesis.Chain)},
	}
	if !slices.Equal(burns, wantBurns) {
		t.Errorf("the burns are %+v", burns)
	}
	if state.Balance(alice)+state.Balance(bob) != 0 || state.Burned() != 1500 || state.Nonces(bob).Next != 0 {
		t.Errorf("%v and %v are left, %v is burned, and the nonces are %v", state.Balance(alice), state.Balance(bob), state.Burned(), state.Nonces(bob))
	}
}

func TestReceiptsNameTheAccounts(t *testing.T) {
	dave := scenario.Dave.Key()
	receipts := process(rollup.New(genesis),
		protocol.Request{Kind: protocol.KindDeposit, From: scenario.Carol.Key(), To: dave, Amount: 5},
		protocol.Request{Kind: protocol.KindPay, From: scenario.Bob.Key(), To: dave, Amount: 5, Expiry: scenario.Never},
	)
	if receipts[0].Payee != opened || receipts[1].Sender != bob || receipts[1].Payee != opened {
		t.Errorf("the receipts are %+v", receipts)
	}
}

func TestABurnToAnotherKeyMustCoverTheOpeningFee(t *testing.T) {
	state := rollup.New(scenario.Genesis(scenario.WithFees(0, 100, 0)))
	for i, step := range []struct {
		to     protocol.Signer
		amount protocol.Amount
		nonce  protocol.Nonce
		late   bool
		want   protocol.Code
	}{
		{to: scenario.Dave, amount: 99, want: protocol.BelowFee},
		{to: scenario.Dave, amount: 99, late: true, want: protocol.Expired},
		{to: scenario.Dave, amount: 100},
		{to: scenario.Dave, amount: 99, want: protocol.NonceUsed},
		{to: scenario.Alice, amount: 1, nonce: 1},
	} {
		burn := protocol.Request{Kind: protocol.KindBurn, From: scenario.Alice.Key(), To: step.to.Key(), Amount: step.amount, Nonce: step.nonce}
		burn.Expiry = state.Clock() + 1
		if step.late {
			burn.Expiry--
		}
		if got := process(state, burn)[0].Failure; got != step.want {
			t.Errorf("step %d gives %q, not %q", i, string(got), string(step.want))
		}
	}
	if state.Burned() != 101 || state.Balance(alice) != 899 {
		t.Errorf("%v is burned, and %v is left", state.Burned(), state.Balance(alice))
	}
}
