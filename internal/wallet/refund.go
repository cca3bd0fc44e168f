package wallet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/light"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrRefundPending says that a refund's order is closed at the operator, and no base node shows that yet.
// Until one does, nobody can tell whether another device has paid it.
var ErrRefundPending = protocol.TooEarly.With("the refund's order has just been closed, perhaps by another device's refund; try again within %d blocks", protocol.MaxReorgDepth+postingBlocks)

// ErrOfficesTurn says that the sale has expired, and that for now only an office may refund it.
var ErrOfficesTurn = protocol.TooEarly.With("nothing was sent, since the sale has expired, and it is an office's turn to refund it, should you have one. Yours comes within %d blocks", amends.LongestWait)

// maxRunsAudited is how much of the chain a refund reads from base nodes: a thousand calls.
const maxRunsAudited = 1 << 18

// Refund pays a sale back in full. It keeps nothing, believes no follower, and pays at most once from any
// number of devices, and never beside her office (see [amends.Sale]).
type Refund struct {
	*Wallet
	Signer protocol.Signer
	Sale   *Status      // which must be final
	Office protocol.Key // the key with which the payee's office refunds, if she has one

	closed protocol.Order  // the operator has refused it as closed
	began  protocol.Height // the tip at the first Try, or the first after a wait for her turn
	tip    protocol.Height // and at the last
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
	sale, err := r.withTwins(ctx)
	if err != nil {
		return nil, nil, err
	}
	_, tip, err := r.Base.Chain(ctx)
	if err != nil {
		return nil, nil, Unanswered("the base chain", err)
	}
	nonces, height, err := r.Base.NoncesAndHeight(ctx, r.Sale.To)
	if err != nil {
		return nil, nil, Unanswered("the base chain", err)
	}
	r.began = cmp.Or(r.began, tip.Height)
	r.tip = tip.Height
	standing := sale.Judge(nonces.Orders(), tip.Height)
	if standing == amends.Refundable {
		return r.pay(ctx, sale.RefundOrder(), sale.RefundExpiry())
	}

	// Every device chooses this order until a base node shows it closed, and then sees what closed it.
	order := amends.LowestOpen(sale.ID, sale.RefundOrder().Height(), nonces.Orders())
	earlier := refundSearch{Refund: r, sale: sale}
	earlier.askFollowers(ctx)
	isLate := tip.Height > sale.RefundExpiry()
	turn := amends.TurnAt(sale.Expiry, tip.Settled.Clock)
	isHerTurn := !turn.IsOffices && turn.IsOpen(tip.Height)
	var isRuledOut bool
	switch {
	case earlier.own != nil:
	case isLate && !isHerTurn && earlier.isEmpty():
		r.began = 0
		return nil, nil, ErrOfficesTurn
	case isLate: // only an audit shows that followers hide no payment of another key, but it may have too much to read
		isRuledOut = earlier.audit(ctx, max(height, tip.Settled.Height)) || earlier.silence == nil && earlier.wentElsewhere(ctx, order)
	default:
		isRuledOut = earlier.wentElsewhere(ctx, order) || earlier.audit(ctx, height)
	}
	isOwnOrder, _ := sale.Claims(order)
	why := "the base chain can no longer show that nobody has refunded this sale"
	switch {
	case earlier.own != nil:
		return nil, r.statusOf(ctx, *earlier.own), nil
	case earlier.unproved != nil && height < min(earlier.unproved.Height, r.began+protocol.MaxReorgDepth):
		return nil, nil, ErrRefundPending
	case earlier.unproved != nil:
		why = fmt.Sprintf("a follower says that %v is its refund, and no base node shows that", earlier.unproved.ID)
	case earlier.doubtful != nil:
		why = fmt.Sprintf("%v, from %v, may be its refund (--agency says which key is your office's)", earlier.doubtful.ID, earlier.doubtful.From)
	case isRuledOut && isOwnOrder && isLate && !isHerTurn:
		r.began = 0
		return nil, nil, ErrOfficesTurn
	case isRuledOut && isOwnOrder:
		if err := earlier.checkBaseMoney(ctx, order); err != nil {
			return nil, nil, err
		}
		if isLate {
			return r.pay(ctx, order, turn.Expiry(tip.Height))
		}
		return r.pay(ctx, order, sale.RefundExpiry())
	case earlier.silence != nil:
		return nil, nil, fmt.Errorf("nothing was sent, since nobody shows whether it has been refunded: %w", earlier.silence)
	case !isRuledOut && standing == amends.Used:
		return nil, nil, RefundUnknown.With("nothing was sent. The base chain shows that this key has used the order %v, which refunds the sale, but no follower shows that refund. Ask another", sale.RefundOrder())
	}
	return nil, nil, &OrderError{Order: order, Err: RefundUnknown.With("nothing was sent, since %s. "+
		"If your own books have no refund, and no office has made one, `kestrel pay %s %v %v --order %v` pays it back", why, r.Names()(r.Sale.To), r.Sale.From, r.Sale.Amount, order)}
}

func (r *Refund) pay(ctx context.Context, order protocol.Order, expiry protocol.Height) (*Signed, *Status, error) {
	if r.closed == order {
		return nil, nil, ErrRefundPending
	}
	purchase := Purchase{Kind: protocol.KindPay, To: r.Sale.From, Amount: r.Sale.Amount, Order: &order, Expiry: &expiry}
	signed, status, err := r.Pay(ctx, r.Signer, purchase, func(protocol.Amount) {})
	if errors.Is(err, ErrClosedElsewhere) && r.tip <= r.began+protocol.MaxReorgDepth {
		return nil, nil, ErrRefundPending
	} else if IsHeld(err) {
		return nil, nil, err
	}
	if _, ofOrder := errors.AsType[*OrderError](err); ofOrder || errors.Is(err, protocol.NonceUsed) {
		r.closed = order
		return nil, nil, ErrRefundPending
	}
	return signed, status, err
}

// IsLate reports whether the sale had expired at the last Try. Its refund then expires within minutes, so an outage can drop it until it is final.
func (r *Refund) IsLate() bool { return r.tip > r.Sale.expiry }

// Pause waits until another Try is worth making.
func (r *Refund) Pause(ctx context.Context) error { return light.Pause(ctx, r.BlockTime()) }

// withTwins has a follower name the sale's twins, and a base node show each. One that is hidden
// can make this refund a twin's, but never makes more refunds than there were sales.
func (r *Refund) withTwins(ctx context.Context) (amends.Sale, error) {
	sale := amends.Sale{ID: r.Sale.ID, Block: r.Sale.BatchHeight, Expiry: r.Sale.expiry}
	request := &kestrelv1.GetStatementRequest{Key: r.Sale.From.Hex(), FromHeight: uint64(sale.Block), ToHeight: new(uint64(sale.Block))}
	named := map[protocol.Position]bool{}
	for {
		page, err := r.Follower.Statement(ctx, request)
		if err != nil {
			return sale, Unanswered("a follower", err)
		}
		if page.Period != nil && page.Period.ClosingHeight < uint64(sale.Block) { // it is a block behind
			if err := r.Pause(ctx); err != nil {
				return sale, protocol.Unavailable.With("no follower shows the sale as final yet")
			}
			continue
		}
		for _, line := range page.Lines {
			if id, _ := protocol.ParseHash(line.Id); id != sale.ID && amends.Number(id) == amends.Number(sale.ID) {
				named[protocol.Position(line.Position)] = true
			}
		}
		if page.Cursor == "" {
			break
		}
		request.Cursor = page.Cursor
	}
	receipts, err := r.Base.Receipts(ctx, slices.Collect(maps.Keys(named))...)
	for _, twin := range receipts {
		paid := &twin.Request
		isAlike := paid.Kind == protocol.KindPay && paid.From == r.Sale.From && paid.To == r.Sale.To && paid.Amount == r.Sale.Amount
		if isAlike && twin.Failure == "" && twin.BatchHeight == sale.Block && twin.ID != sale.ID && amends.Number(twin.ID) == amends.Number(sale.ID) {
			sale.Twins++
			if bytes.Compare(twin.ID[:], sale.ID[:]) < 0 {
				sale.LowerTwins++
			}
		}
	}
	return sale, Unanswered("the base chain", err)
}
