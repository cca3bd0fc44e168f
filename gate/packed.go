package gate

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// AppendPacked appends some of an upload's records, which must be of one ticket, as an office stores them: the
// ticket once, and then each with its number. It is given those numbers, in order.
func (u *Upload) AppendPacked(b []byte, numbers []int) []byte {
	shown := slices.IndexFunc(numbers, func(n int) bool { return u.Records[n].Event.HasPayment() })
	if shown >= 0 {
		b = u.Records[numbers[shown]].appendTicket(append(b, 1))
	} else {
		b = u.Records[numbers[0]].appendTicket(append(b, 0))
	}
	var last int64
	for _, n := range numbers {
		r := &u.Records[n]
		b = binary.AppendUvarint(append(b, r.eventByte()), uint64(n))
		b = r.appendRest(binary.AppendUvarint(b, uint64(r.Time.UnixMilli()-last)))
		last = r.Time.UnixMilli()
	}
	return b
}

// ReadPacked reverses [Upload.AppendPacked], and reports whether it could. It reads each record into the room that it is given for its number.
func ReadPacked(chain protocol.Hash, packed []byte, room func(number uint32) *Record) bool {
	d := fields.NewDecoder(packed)
	var ticket Record
	hasPayment := d.Bool()
	ticket.readTicket(&d, chain, hasPayment)
	d.Require(d.More())
	for at := int64(0); d.More(); {
		event := d.Byte()
		r := room(uint32(d.Varint()))
		at += int64(d.Varint())
		*r = Record{Event: Event(event &^ withDetails), Time: time.UnixMilli(at), ID: ticket.ID}
		r.Payment.Expiry = ticket.Payment.Expiry
		if r.Event.HasPayment() {
			d.Require(hasPayment)
			r.Payment = ticket.Payment
		}
		r.readRest(&d, event)
	}
	return !d.Failed()
}
