package gate

import (
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Event is what a journal's record says has happened.
type Event uint8

// A tap whose code passes the gate's checks ends in one of the first four.
const (
	Opened       Event = iota + 1 // the operator confirmed the fare
	OpenedAtRisk                  // it gave no verdict
	Declined                      // it refused
	Shut                          // the gate refused by itself, and keeps any attempt
	Sent                          // an admit is about to leave, so the rider may be charged
	Passed                        // the barrier has been told to open
	Settled                       // the operator has given its verdict on a fare that was at risk
	Held                          // the balance does not cover such a fare, perhaps because it is paid and the gate never learnt that
)

// maxReasonLength bounds a record's code, which may be a gateway's.
const maxReasonLength = 32

// Record is one entry of a gate's journal.
type Record struct {
	Event   Event
	Time    time.Time
	ID      protocol.Hash
	Payment protocol.Request // only its Expiry, for Passed, Settled and Held
	Code    protocol.Code    // the reason, for Declined, Shut and a Settled that was refused
}

// HasPayment reports whether a record of this event holds the payment, and not just its ID and expiry.
func (e Event) HasPayment() bool { return e < Passed }

func (r *Record) append(b []byte) []byte {
	b = appendTime(append(b, byte(r.Event)), r.Time)
	if r.Event.HasPayment() {
		b = r.Payment.AppendBody(b)
	} else {
		b = appendUint64(append(b, r.ID[:]...), r.Payment.Expiry)
	}
	return append(append(b, byte(len(r.Code))), r.Code...)
}

func readRecord(d *fields.Decoder, chain protocol.Hash) Record {
	r := Record{Event: Event(d.Byte()), Time: readTime(d)}
	d.Require(r.Event >= Opened && r.Event <= Held)
	if r.Event.HasPayment() {
		var err error
		r.Payment, err = protocol.DecodeRequestBody(d.Bytes(uint64(protocol.RequestBodySize)))
		d.Require(err == nil && r.Payment.Kind == protocol.KindPay && r.Payment.Amount <= protocol.MaxFee)
		r.ID = r.Payment.ID(chain)
	} else {
		r.ID = protocol.Hash(d.Fixed(len(r.ID)))
		r.Payment.Expiry = protocol.Height(readUint64(d))
	}
	r.Code = protocol.Code(d.Bytes(uint64(d.Byte())))
	d.Require(isPlainCode(r.Code))
	return r
}

func isPlainCode(code protocol.Code) bool {
	return len(code) <= maxReasonLength && strings.Trim(string(code), "abcdefghijklmnopqrstuvwxyz_") == ""
}

// codeOf is [protocol.CodeOf], except that what could be no code is no answer.
func codeOf(err error) protocol.Code {
	if code := protocol.CodeOf(err); isPlainCode(code) && (code == "") == (err == nil) {
		return code
	}
	return protocol.OutcomeUnknown
}

// entry is a record with what it takes to admit its payment again. That part never leaves the gate.
type entry struct {
	Record
	attempt client.Attempt     // for Sent and OpenedAtRisk
	proof   protocol.Signature // for OpenedAtRisk
}

func (e *entry) encode() []byte {
	b := e.append(make([]byte, 0, maxEntrySize))
	if e.Event == Sent || e.Event == OpenedAtRisk {
		b = appendUint64(b, e.attempt)
	}
	if e.Event == OpenedAtRisk {
		b = append(b, e.proof[:]...)
	}
	return b
}

func decodeEntry(chain protocol.Hash, encoded []byte) (e entry, whole bool) {
	d := fields.NewDecoder(encoded)
	e.Record = readRecord(&d, chain)
	if e.Event == Sent || e.Event == OpenedAtRisk {
		e.attempt = client.Attempt(readUint64(&d))
	}
	if e.Event == OpenedAtRisk {
		e.proof = protocol.Signature(d.Fixed(signatureSize))
	}
	return e, !d.Failed() && !d.More()
}

func (e *entry) ticket(chain protocol.Hash) []byte {
	ticket := protocol.Ticket{Request: e.Payment, PayerProof: e.proof}
	return ticket.Encode(chain)
}
