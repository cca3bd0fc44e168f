package office

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const fareKeySize = 8 + len(protocol.Hash{})

func (k fareKey) append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(b, k.period), k.id[:]...)
}

// row returns the fare's key in the store.
func (k fareKey) row() []byte {
	return k.append(append(make([]byte, 0, 1+fareKeySize), byte(tableFares)))
}

func decodeKey(encoded []byte) fareKey {
	return fareKey{binary.BigEndian.Uint64(encoded), protocol.Hash(encoded[8:])}
}

// compare orders keys as their encodings are.
func (k fareKey) compare(other fareKey) int {
	if k.period != other.period {
		return cmp.Compare(k.period, other.period)
	}
	return bytes.Compare(k.id[:], other.id[:])
}

func (f *fare) flags() [8]*bool {
	return [...]*bool{&f.confirmed, &f.judged, &f.paid, &f.dead, &f.repays, &f.refunded, &f.passed, &f.noRide}
}

// laterFlags are those that format 2 added. With its other fields they end the row, and are always shorter than a refund.
func (f *fare) laterFlags() [6]*bool {
	return [...]*bool{&f.unplaced, &f.untraced, &f.outlived, &f.inferred, &f.untold, &f.sought}
}

func packFlags(flags []*bool) (packed byte) {
	for i, flag := range flags {
		if *flag {
			packed |= 1 << i
		}
	}
	return packed
}

func unpackFlags(packed byte, flags []*bool) {
	for i, flag := range flags {
		*flag = packed&(1<<i) != 0
	}
}

func (f *fare) encode() []byte {
	flags := f.flags()
	b := append(make([]byte, 0, 64), packFlags(flags[:]))
	for _, n := range [...]uint64{
		uint64(f.shown.arrival), uint64(f.shown.record), uint64(f.amount), uint64(f.expiry),
		uint64(f.account), uint64(f.openings), uint64(f.atRisk), uint64(f.first.arrival - f.shown.arrival), uint64(f.first.record),
		uint64(f.doubts), uint64(f.billed), uint64(f.repayFrom), uint64(f.amends), uint64(f.due), uint64(len(f.refusal)),
	} {
		b = binary.AppendUvarint(b, n)
	}
	b = append(b, f.refusal...)
	if f.refund.Kind != 0 {
		b = f.refund.AppendBody(b)
	}
	later := f.laterFlags()
	if packed := packFlags(later[:]); packed != 0 || f.searched != 0 || f.shut != (tapRef{}) || f.unpassed != 0 || f.block != 0 {
		b = append(b, packed)
		for _, n := range [...]uint64{uint64(f.searched), uint64(f.shut.arrival), uint64(f.shut.record), uint64(f.unpassed), uint64(f.block)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	return b
}

func (f *fare) decode(encoded []byte) error {
	d := fields.NewDecoder(encoded)
	flags := f.flags()
	unpackFlags(d.Byte(), flags[:])
	f.shown.arrival = arrival(d.Varint())
	f.shown.record = uint32(d.Varint())
	f.amount = protocol.Amount(d.Varint())
	f.expiry = protocol.Height(d.Varint())
	f.account = account(d.Varint())
	f.openings = uint32(d.Varint())
	f.atRisk = uint32(d.Varint())
	f.first.arrival = f.shown.arrival + arrival(d.Varint())
	f.first.record = uint32(d.Varint())
	f.doubts = uint32(d.Varint())
	f.billed = protocol.Height(d.Varint())
	f.repayFrom = protocol.Height(d.Varint())
	f.amends = kestrelv1.Stage(d.Varint())
	f.due = protocol.Height(d.Varint())
	f.refusal = protocol.Code(d.Bytes(d.Varint()))
	isCut := d.Failed()
	rest := d.TakeRest()
	d = fields.NewDecoder(rest)
	if len(rest) >= protocol.RequestBodySize {
		f.refund = readRequest(&d)
	}
	if d.More() {
		later := f.laterFlags()
		unpackFlags(d.Byte(), later[:])
		f.searched = protocol.Height(d.Varint())
		f.shut = tapRef{arrival(d.Varint()), uint32(d.Varint())}
	}
	if d.More() {
		f.unpassed = uint32(d.Varint())
	}
	if d.More() {
		f.block = protocol.Height(d.Varint())
	}
	if isCut || d.Failed() || d.More() {
		return errors.New("a fare is damaged")
	}
	return nil
}

func readRequest(d *fields.Decoder) protocol.Request {
	request, err := protocol.DecodeRequestBody(d.Bytes(uint64(protocol.RequestBodySize)))
	d.Require(err == nil)
	return request
}
