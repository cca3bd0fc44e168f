package oldbooks

import (
	"errors"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The flags of a fare, in its first byte.
const (
	judged   = 1 << 1 // it was refused, and a follower then showed no payment
	paid     = 1 << 2
	repays   = 1 << 4 // it was taken as the repayment of another fare
	refunded = 1 << 5
	passed   = 1 << 6
)

// outlived is in the second byte of flags: a refund was due, and a gate may have deleted a passage that only lost books had.
const outlived = 1 << 2

// fare is what is needed of a row of tableFares.
type fare struct {
	flags, laterFlags byte

	arrival, record uint64 // where its payment is in tableLog
	isRepaid        bool
	refundExpiry    protocol.Height
	searched, block protocol.Height
}

func (f *fare) is(flag byte) bool { return f.flags&flag != 0 }

// decodeFare reads formats 1 to 3. Each added fields at the end, which are always shorter than a refund.
func decodeFare(row []byte) (f fare, err error) {
	d := fields.NewDecoder(row)
	skip := func(varints int) {
		for range varints {
			d.Varint()
		}
	}
	f.flags = d.Byte()
	f.arrival = d.Varint()
	f.record = d.Varint()
	skip(10)
	f.isRepaid = kestrelv1.Stage(d.Varint()) == kestrelv1.Stage_STAGE_FINAL
	skip(1)
	d.Bytes(d.Varint())
	isCut := d.Failed()
	rest := d.TakeRest()
	d = fields.NewDecoder(rest)
	if len(rest) >= protocol.RequestBodySize {
		refund, err := protocol.DecodeRequestBody(d.Bytes(uint64(protocol.RequestBodySize)))
		d.Require(err == nil)
		f.refundExpiry = refund.Expiry
	}
	if d.More() {
		f.laterFlags = d.Byte()
		f.searched = protocol.Height(d.Varint())
		skip(2)
	}
	if d.More() {
		skip(1)
	}
	if d.More() {
		f.block = protocol.Height(d.Varint())
	}
	if isCut || d.Failed() || d.More() {
		return f, errors.New("a fare is damaged")
	}
	return f, nil
}
