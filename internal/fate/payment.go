package fate

import (
	"cmp"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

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
