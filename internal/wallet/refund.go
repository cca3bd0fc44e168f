package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrRefundPending says that a refund's order is closed at the operator, and no base node shows that yet.
// Until one does, nobody can tell whether another device has paid it.
var ErrRefundPending = protocol.TooEarly.With("the refund's order has just been closed, perhaps by another device's refund; try again within %d blocks", protocol.MaxReorgDepth+postingBlocks)

// maxRefundsChecked is how many of the payments that a follower names are looked up at a base node.
const maxRefundsChecked = 16

// Refund pays a sale back in full. It keeps nothing, believes no follower, and pays at most once from any
// number of devices, and never beside an office (see [amends.Sale]).
type Refund struct {
	*Wallet
	Signer protocol.Signer
	Sale   *Status // which must be final

	closed bool // the operator has refused the order as closed
}

// CheckSale fails unless a request is a payment that a key could refund.
func CheckSale(sale *Status, payee protocol.Key) error {
	switch {
	case !sale.is(protocol.KindPay) || sale.From == sale.To:
		return protocol.WrongKind.With("only a payment from one key to another can be refunded")
	case sale.isSetback():
		return NoEffect.With("%v charged nothing, so there is nothing to refund", sale.ID)
	case sale.To != payee:
		return protocol.BadKey.With("%v paid %v, and only that key can refund it", sale.ID, sale.To)
	}
	return nil
}

// Try returns as Pay does. If a base node shows that the sale had been refunded already, it returns that refund's status and no request.
func (r *Refund) Try(ctx context.Context) (*Signed, *Status, error) {
	if r.Sale.Source != SourceBase || r.Sale.Tier != TierFinal || r.Sale.Unjudged { // or else a follower could name the key to pay
		return nil, nil, protocol.TooEarly.With("no base node shows %v as final yet", r.Sale.ID)
	}
	if err := CheckSale(r.Sale, r.Signer.Key()); err != nil {
		return nil, nil, err
	}
	nonces, err := r.Base.Nonces(ctx, r.Sale.To)
	if err != nil {
		return nil, nil, Unanswered("the base chain", err)
	}
	_, tip, err := r.Base.Chain(ctx)
	if err != nil {
		return nil, nil, Unanswered("the base chain", err)
	}
	sale := amends.Sale{ID: r.Sale.ID, Block: r.Sale.BatchHeight, Expiry: r.Sale.expiry}
	standing := sale.Judge(nonces.Orders(), tip.Height)
	if standing == amends.Refundable {
		return r.pay(ctx, sale)
	}
	if earlier, err := r.findEarlier(ctx); earlier != nil || err != nil {
		return nil, earlier, err
	}
	if standing == amends.Used {
		return nil, nil, RefundUnknown.With("nothing was sent. The base chain shows that this key has used the order %v, which refunds the sale, but no follower shows that refund. Ask another", sale.RefundOrder())
	}
	order := amends.LowestOpen(sale.ID, sale.Block, nonces.Orders())
	return nil, nil, &OrderError{Order: order, Err: RefundUnknown.With("nothing was sent, since the base chain can no longer show that nobody has refunded this sale. "+
		"If your own books have no refund, and no office has made one, `kestrel pay %s %v %v --order %v` pays it back", r.Names()(r.Sale.To), r.Sale.From, r.Sale.Amount, order)}
}

func (r *Refund) pay(ctx context.Context, sale amends.Sale) (*Signed, *Status, error) {
	if r.closed {
		return nil, nil, ErrRefundPending
	}
	purchase := Purchase{Kind: protocol.KindPay, To: r.Sale.From, Amount: r.Sale.Amount, Order: new(sale.RefundOrder()), Expiry: new(sale.RefundExpiry()), isRefund: true}
	signed, status, err := r.Pay(ctx, r.Signer, purchase, func(protocol.Amount) {})
	if _, ofOrder := errors.AsType[*OrderError](err); ofOrder || errors.Is(err, protocol.NonceUsed) {
		r.closed = true
		return nil, nil, ErrRefundPending
	}
	return signed, status, err
}

// Pause waits until another Try is worth making.
func (r *Refund) Pause(ctx context.Context) error { return light.Pause(ctx, r.BlockTime()) }

// findEarlier asks every follower where to look, and returns a refund that a base node has executed there, or nil.
func (r *Refund) findEarlier(ctx context.Context) (*Status, error) {
	var questions []question[*Status]
	for _, follower := range r.followers() {
		questions = append(questions, func(ctx context.Context) (*Status, error) {
			found, height, err := amends.Find(ctx, follower, r.Sale.ID, r.Sale.From, r.Sale.Amount, r.Sale.BatchHeight)
			if err != nil {
				return nil, err // as it is: it says what was asked
			}
			refunds := fromReceipts(found[:min(len(found), maxRefundsChecked)], uint64(height))
			_ = r.verify(ctx, refunds...) // what is false stays the follower's word
			if i := slices.IndexFunc(refunds, r.isRefund); i >= 0 {
				return refunds[i], nil
			}
			return nil, nil
		})
	}
	answers, failures := askAll(ctx, questions, func(refund *Status) bool { return refund != nil })
	if len(answers) == 0 {
		return nil, Unanswered("a follower", fmt.Errorf("looking for an earlier refund: %w", errors.Join(failures...)))
	}
	return cmp.Or(answers...), nil
}

// isRefund takes another key's payment for an office's, if it came when an office pays.
func (r *Refund) isRefund(s *Status) bool {
	if s.Source != SourceBase || !s.is(protocol.KindPay) || s.isSetback() {
		return false
	}
	isTied := s.To == r.Sale.From && s.Amount == r.Sale.Amount && s.Order.Number() == amends.Number(r.Sale.ID)
	return isTied && (s.From == r.Sale.To || s.From != s.To && s.BatchHeight > r.Sale.expiry)
}
