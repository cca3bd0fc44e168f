package protocol

import (
	"encoding/binary"
	"iter"
	"math"
)

// KindAdvance is the kind of an [Op] that processes the queue.
const KindAdvance Kind = 0

// admittedPay is the first byte of a payment that has an [EncryptedAttempt]. Its Op has KindPay.
const admittedPay = 10

// MaxOpSize bounds an encoded Op: a burn with every number at its longest.
const MaxOpSize = 1 + binary.MaxVarintLen32 + KeySize + 3*binary.MaxVarintLen64 + len(Signature{})

// Op is one operation of a sequencer batch. It is a payment or a burn with
// accounts named by index, which halves its size, or else an advance.
type Op struct {
	Kind Kind

	Clock Height // advance: process every queue entry up to this height

	From      AccountIndex
	To        AccountIndex // pay only
	Recipient Key          // burn only: a base account, which has no index
	Amount    Amount
	Nonce     Nonce
	Expiry    Height
	Signature Signature

	Attempt EncryptedAttempt // pay only, and no part of the request
}

// Advance returns the operation that moves the rollup's clock up to clock.
func Advance(clock Height) Op { return Op{Kind: KindAdvance, Clock: clock} }

// Append appends the encoding of op.
func (op *Op) Append(b []byte) []byte {
	if op.Kind == KindPay && op.Attempt != 0 {
		b = appendUint64(append(b, admittedPay), uint64(op.Attempt))
	} else {
		b = append(b, byte(op.Kind))
	}
	if op.Kind == KindAdvance {
		return binary.AppendUvarint(b, uint64(op.Clock))
	}
	b = binary.AppendUvarint(b, uint64(op.From))
	if op.Kind == KindPay {
		b = binary.AppendUvarint(b, uint64(op.To))
	} else {
		b = append(b, op.Recipient[:]...)
	}
	b = binary.AppendUvarint(b, uint64(op.Amount))
	b = binary.AppendUvarint(b, uint64(op.Nonce))
	b = binary.AppendUvarint(b, uint64(op.Expiry))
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
	Requests     int    // payments and burns
	LeadingClock Height // the greatest advance before the first of them
	ClosingClock Height // the greatest advance of all
}

// Add accounts for one more operation.
func (s *Shape) Add(op *Op) {
	if op.Kind != KindAdvance {
		s.Requests++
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

func (d *decoder) op(op *Op) {
	*op = Op{Kind: Kind(d.Byte())}
	if op.Kind == admittedPay {
		op.Kind = KindPay
		op.Attempt = EncryptedAttempt(d.uint64())
		d.Require(op.Attempt != 0)
	}
	switch op.Kind {
	case KindAdvance:
		op.Clock = Height(d.Varint())
		return
	case KindPay:
		op.From = d.accountIndex()
		op.To = d.accountIndex()
	case KindBurn:
		op.From = d.accountIndex()
		op.Recipient = d.key()
	default:
		d.Require(false)
	}
	op.Amount = Amount(d.Varint())
	op.Nonce = Nonce(d.Varint())
	op.Expiry = Height(d.Varint())
	op.Signature = d.signature()
}

func (d *decoder) accountIndex() AccountIndex {
	index := d.Varint()
	d.Require(index <= math.MaxUint32)
	return AccountIndex(index)
}
