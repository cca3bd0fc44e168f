package protocol

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
)

// KindAdvance is the kind of an [Op] that processes the queue.
const KindAdvance Kind = 0

// admittedPay is the form of a payment that has an [EncryptedAttempt]. Its Op has KindPay.
const admittedPay Kind = 10

// MaxOpSize bounds an encoded Op: a burn with every number at its longest, or the void of a refund, which is as long.
const MaxOpSize = 1 + binary.MaxVarintLen32 + KeySize + 3*binary.MaxVarintLen64 + len(Signature{})

// Mode is what the operator does with a request. Any but Plain needs version 5.
//
// An operation's first byte is 16 times its mode, plus its form: the request's [Request.WireKind], or admittedPay.
// Void and the two numbers above it stand for the three voidReasons.
type Mode uint8

const (
	Plain   Mode = iota // run it
	Covered             // run a payment, and have the float pay it if the payer's debit fails
	Draw                // run a payment from the float, on the authority of the batch. Its signature is all zeros
	Void                // use its try and move nothing. See [Op.Void]
)

var voidReasons = []Code{InsufficientFunds, UnknownPayee, BelowFee}

// Op is one operation of a sequencer batch. It is a payment or a burn with
// accounts named by index, which halves its size, or else an advance.
type Op struct {
	Kind   Kind
	Mode   Mode
	Refund bool  // as in Request
	reason uint8 // of a void, in voidReasons

	Clock Height // advance: process every queue entry up to this height

	From      AccountIndex
	To        AccountIndex // unless NamesKey
	Recipient Key          // if NamesKey
	Amount    Amount
	Nonce     Nonce
	Expiry    Height
	Sale      Order // refund only
	Signature Signature

	Attempt EncryptedAttempt // only of a Plain or Covered payment that is no refund. It is no part of the request
}

// Advance returns the operation that moves the rollup's clock up to clock.
func Advance(clock Height) Op { return Op{Kind: KindAdvance, Clock: clock} }

// Op returns a payment or burn as an operation, in which the caller has yet to set From, and a payment's To.
func (r *Request) Op() Op {
	op := Op{Kind: r.Kind, Refund: r.Refund, Amount: r.Amount, Nonce: r.Nonce, Expiry: r.Expiry, Sale: r.Sale, Signature: r.Signature}
	if r.Kind == KindBurn {
		op.Recipient = r.To
	}
	return op
}

// IsVoidable reports whether a [Void] can give c as its reason.
func (c Code) IsVoidable() bool { return slices.Contains(voidReasons, c) }

// Void turns a payment or burn into the operation that refuses it for good. The reason must be voidable. It
// is the operator's word, which receipts repeat and no rule checks. The key is the request's To.
func (op *Op) Void(reason Code, to Key) {
	if !reason.IsVoidable() {
		panic("protocol: no void has the reason " + string(reason))
	}
	op.Mode = Void
	op.reason = uint8(slices.Index(voidReasons, reason))
	op.Attempt = 0
	if op.NamesKey() {
		op.To = 0
		op.Recipient = to
	}
}

// Reason returns that of a void.
func (op *Op) Reason() Code { return voidReasons[op.reason] }

// NamesKey reports whether the request's To may have no index, and so is in Recipient.
func (op *Op) NamesKey() bool {
	return op.Kind == KindBurn || op.Mode == Void && op.Reason() == UnknownPayee
}

// NeedsVersion5 reports whether no earlier version has such an operation.
func (op *Op) NeedsVersion5() bool { return op.Mode != Plain || op.Refund }

func (op *Op) form() Kind {
	switch {
	case op.Refund:
		return kindRefund
	case op.Kind == KindPay && op.Attempt != 0 && op.Mode <= Covered:
		return admittedPay
	}
	return op.Kind
}

// Append appends the encoding of op.
func (op *Op) Append(b []byte) []byte {
	form := op.form()
	b = append(b, (byte(op.Mode)+op.reason)<<4|byte(form))
	switch form {
	case KindAdvance:
		return binary.AppendUvarint(b, uint64(op.Clock))
	case admittedPay:
		b = appendUint64(b, uint64(op.Attempt))
	}
	b = binary.AppendUvarint(b, uint64(op.From))
	if op.NamesKey() {
		b = append(b, op.Recipient[:]...)
	} else {
		b = binary.AppendUvarint(b, uint64(op.To))
	}
	b = binary.AppendUvarint(b, uint64(op.Amount))
	b = binary.AppendUvarint(b, uint64(op.Nonce))
	b = binary.AppendUvarint(b, uint64(op.Expiry))
	if op.Refund {
		b = binary.AppendUvarint(b, uint64(op.Sale))
	}
	return append(b, op.Signature[:]...)
}

// Ops is a run of encoded operations.
type Ops []byte

// All yields each operation with its offset, and stops at one that is
// malformed; [DecodeTx] has refused any batch that holds such a one. The Op is
// reused from step to step.
func (ops Ops) All() iter.Seq2[int, *Op] {
	return func(yield func(int, *Op) bool) {
		var op Op
		d := newDecoder(ops)
		for d.More() {
			offset := len(ops) - len(d.Rest())
			d.op(&op)
			if d.Failed() || !yield(offset, &op) {
				return
			}
		}
	}
}

// Shape is what the inbox needs to know about a run of operations.
type Shape struct {
	Requests     int    // payments and burns, of any mode
	LeadingClock Height // the greatest advance before the first of them
	ClosingClock Height // the greatest advance of all

	NeedsVersion5 bool   // some operation does,
	Version5Clock Height // and this is the greatest advance before the first such
}

// Add accounts for one more operation.
func (s *Shape) Add(op *Op) {
	if op.Kind != KindAdvance {
		s.Requests++
		if !s.NeedsVersion5 && op.NeedsVersion5() {
			s.NeedsVersion5 = true
			s.Version5Clock = s.ClosingClock
		}
		return
	}
	s.ClosingClock = max(s.ClosingClock, op.Clock)
	if s.Requests == 0 {
		s.LeadingClock = s.ClosingClock
	}
}

// Shape reads every operation, and fails if one is malformed.
func (ops Ops) Shape() (Shape, error) {
	var shape Shape
	var op Op
	d := newDecoder(ops)
	for d.More() {
		d.op(&op)
		shape.Add(&op)
	}
	return shape, d.finish("list of operations")
}

// isOperation reports whether an operation may start with a mode and a form.
func isOperation(mode Mode, form Kind) bool {
	switch mode {
	case Plain:
		return form <= KindBurn || form == admittedPay || form == kindRefund
	case Covered:
		return form == KindPay || form == admittedPay
	case Draw:
		return form == KindPay
	}
	return int(mode-Void) < len(voidReasons) && (form.OnRollup() || form == kindRefund)
}

func (d *decoder) op(op *Op) {
	first := d.Byte()
	mode := Mode(first >> 4)
	form := Kind(first & 15)
	*op = Op{Kind: form, Mode: min(mode, Void)}
	if !isOperation(mode, form) {
		d.Require(false)
		return
	}
	op.reason = uint8(mode - op.Mode)
	switch form {
	case KindAdvance:
		op.Clock = Height(d.Varint())
		return
	case admittedPay:
		op.Kind = KindPay
		op.Attempt = EncryptedAttempt(d.uint64())
		d.Require(op.Attempt != 0)
	case kindRefund:
		op.Kind = KindPay
		op.Refund = true
	}
	op.From = d.accountIndex()
	if op.NamesKey() {
		op.Recipient = d.key()
	} else {
		op.To = d.accountIndex()
	}
	op.Amount = Amount(d.Varint())
	op.Nonce = Nonce(d.Varint())
	op.Expiry = Height(d.Varint())
	if op.Refund {
		op.Sale = Order(d.Varint())
		d.Require(op.Amount <= maxRefundField && op.Expiry <= maxRefundField)
	}
	op.Signature = d.signature()
	d.Require(op.Mode != Draw || op.Signature == Signature{})
}

func (d *decoder) accountIndex() AccountIndex {
	index := d.Varint()
	d.Require(index <= math.MaxUint32)
	return AccountIndex(index)
}
