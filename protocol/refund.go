package protocol

import "math"

// maxRefundField bounds a refund's amount and its expiry. They have four bytes each, which leaves eight for its
// sale, so that every request has one size (journal/decisions/502).
const maxRefundField = math.MaxUint32

// NewRefund returns a payment, not yet signed, that names the sale which it pays back. The sale is
// its payer and its order, since an order is charged to a key at most once (P12).
func NewRefund(payer Key, amount Amount, sale Order, nonce Nonce, expiry Height) (Request, error) {
	r := Request{Kind: KindPay, Refund: true, To: payer, Amount: amount, Sale: sale, Nonce: nonce, Expiry: expiry}
	if !r.fitsRefund() {
		return Request{}, Overflow.With("a refund is at most %v, and expires by block %d", Amount(maxRefundField), Height(maxRefundField))
	}
	return r, nil
}

func (r *Request) fitsRefund() bool { return r.Amount <= maxRefundField && r.Expiry <= maxRefundField }
