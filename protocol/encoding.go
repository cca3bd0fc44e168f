package protocol

import (
	"encoding/binary"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
)

func appendUint64[T ~uint64](b []byte, v T) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(v))
}

// decoder adds the protocol's types, whose numbers are big-endian, to a fields.Decoder.
// A caller reads straight through a message, and then calls finish.
type decoder struct{ fields.Decoder }

func newDecoder(message []byte) decoder { return decoder{Decoder: fields.NewDecoder(message)} }

// sized returns a field that is preceded by its length in four bytes.
func (d *decoder) sized() []byte { return d.Bytes(uint64(d.uint32())) }

func (d *decoder) uint32() uint32       { return binary.BigEndian.Uint32(d.Fixed(4)) }
func (d *decoder) uint64() uint64       { return binary.BigEndian.Uint64(d.Fixed(8)) }
func (d *decoder) height() Height       { return Height(d.uint64()) }
func (d *decoder) amount() Amount       { return Amount(d.uint64()) }
func (d *decoder) hash() Hash           { return Hash(d.Fixed(len(Hash{}))) }
func (d *decoder) key() Key             { return Key(d.Fixed(KeySize)) }
func (d *decoder) signature() Signature { return Signature(d.Fixed(len(Signature{}))) }

// finish reports whether the message held exactly the fields that were read.
func (d *decoder) finish(what string) error {
	switch {
	case d.Failed():
		return Malformed.With("the %s is cut short or has a bad field", what)
	case len(d.Rest()) > 0:
		return Malformed.With("the %s has %d bytes too many", what, len(d.Rest()))
	}
	return nil
}
