package fate

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// receiptsPerCall is how many receipts a base node gets callTimeout for.
const receiptsPerCall = 256

func hasRun(r *kestrelv1.Receipt) bool {
	return r != nil && r.Position != nil && r.Stage != kestrelv1.Stage_STAGE_REVERTED
}

func tookEffect(r *kestrelv1.Receipt) bool { return hasRun(r) && r.Failure == "" }

// reported reads a follower's receipt of a run that took effect. What cannot be read is left out.
func reported(r *kestrelv1.Receipt) Payment {
	p := Payment{
		Amount:   protocol.Amount(r.Amount),
		Position: protocol.Position(r.GetPosition()),
		Height:   protocol.Height(r.GetBatchHeight()),
		Final:    r.Stage == kestrelv1.Stage_STAGE_FINAL || r.Stage == kestrelv1.Stage_STAGE_CLAIMED,
		Attempt:  protocol.EncryptedAttempt(r.GetEncryptedAttempt()),
		Receipt:  r,
	}
	p.ID, _ = protocol.ParseHash(r.Id)
	p.From, _ = rpc.ParseKey(r.From)
	p.To, _ = rpc.ParseKey(r.To)
	for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindBurn, protocol.KindDeposit, protocol.KindExit} {
		if r.Kind == kind.String() {
			p.Kind = kind
		}
	}
	if order, err := protocol.ParseOrder(r.Order); err == nil {
		p.Order = &order
	}
	return p
}

// adopt overwrites a follower's word with a base node's receipt. That does not say what a burn of everything moved.
func (p *Payment) adopt(receipt *client.Receipt) {
	request := &receipt.Request
	p.ID = receipt.ID
	p.Kind = request.Kind
	p.From = request.From
	p.To = cmp.Or(request.To, p.To)
	p.Amount = cmp.Or(request.Amount, p.Amount)
	p.Order = nil
	if request.Kind != protocol.KindExit {
		p.Order = new(request.Nonce.Order())
	}
	p.Height = receipt.BatchHeight
	p.Final = receipt.Tip.Minus(receipt.BatchHeight) >= protocol.FinalityDepth
	p.Proved = true
}

// receipts returns what base nodes have executed at some positions. What they do not show is missing.
func (a Asker) receipts(ctx context.Context, positions []protocol.Position) []client.Receipt {
	all := make([]client.Receipt, 0, len(positions))
	for page := range slices.Chunk(positions, receiptsPerCall) {
		if a.Base == nil {
			break
		}
		ctx, cancel := briefly(ctx)
		receipts, err := a.Base.KeptReceipts(ctx, page...)
		cancel()
		if err != nil {
			break
		}
		all = append(all, receipts...)
	}
	return append(all, slices.Repeat([]client.Receipt{{Missing: true}}, len(positions)-len(all))...)
}

// check looks up at a base node the payments that one follower has shown.
func (a Asker) check(ctx context.Context, evidence []Evidence) {
	var positions []protocol.Position
	for _, e := range evidence {
		for _, payment := range e.Payments {
			positions = append(positions, payment.Position)
		}
	}
	receipts := a.receipts(ctx, positions)
	for i := range evidence {
		e := &evidence[i]
		for n := range e.Payments {
			payment := &e.Payments[n]
			switch receipt := &receipts[n]; {
			case receipt.Missing:
			case receipt.ID == protocol.Hash{}: // the base node was asked last, and has executed all that was final by then
				e.Contradicted = e.Contradicted || payment.Final
			case receipt.ID != payment.ID || receipt.Failure != "":
				e.Contradicted = true
			default:
				payment.adopt(receipt)
			}
		}
		receipts = receipts[len(e.Payments):]
	}
}

// checkFound is the evidence of payments that a follower says are wanted. It has lied if a base node shows one that is not.
func (a Asker) checkFound(ctx context.Context, payments []Payment, isWanted func(Payment) bool) Evidence {
	evidence := []Evidence{{Payments: payments}}
	a.check(ctx, evidence)
	if slices.ContainsFunc(payments, func(p Payment) bool { return !isWanted(p) }) {
		return Evidence{Contradicted: true}
	}
	return evidence[0]
}

// paymentsIn returns those of a follower's receipts that took effect, and are wanted.
func paymentsIn(receipts []*kestrelv1.Receipt, isWanted func(Payment) bool) (payments []Payment) {
	for _, receipt := range receipts {
		if !tookEffect(receipt) {
			continue
		}
		if payment := reported(receipt); isWanted(payment) {
			payments = append(payments, payment)
		}
	}
	return payments
}
