package protocol

import "encoding/binary"

func appendUint64[T ~uint64](b []byte, v T) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(v))
}

// decoder reads fields off the front of a message. After the first failure it
// yields zeros, so that a caller checks once, at the end.
type decoder struct {
	rest   []byte
	failed bool
}

var zeros [64]byte

// take returns the next n bytes, for a fixed n no larger than a signature.
func (d *decoder) take(n int) []byte {
	d.failed = d.failed || len(d.rest) < n
	if d.failed {
		return zeros[:n]
	}
	field := d.rest[:n]
	d.rest = d.rest[n:]
	return field
}

// sized returns a field that is preceded by its length in four bytes.
func (d *decoder) sized() []byte {
	n := uint64(d.uint32())
	d.failed = d.failed || uint64(len(d.rest)) < n
	if d.failed {
		return nil
	}
	field := d.rest[:n:n]
	d.rest = d.rest[n:]
	return field
}

func (d *decoder) byte() byte           { return d.take(1)[0] }
func (d *decoder) uint32() uint32       { return binary.BigEndian.Uint32(d.take(4)) }
func (d *decoder) uint64() uint64       { return binary.BigEndian.Uint64(d.take(8)) }
func (d *decoder) height() Height       { return Height(d.uint64()) }
func (d *decoder) amount() Amount       { return Amount(d.uint64()) }
func (d *decoder) hash() Hash           { return Hash(d.take(len(Hash{}))) }
func (d *decoder) key() Key             { return Key(d.take(KeySize)) }
func (d *decoder) signature() Signature { return Signature(d.take(len(Signature{}))) }

// varint reads a LEB128 number, and accepts only its shortest form.
func (d *decoder) varint() uint64 {
	v, n := binary.Uvarint(d.rest)
	d.failed = d.failed || n <= 0 || (n > 1 && d.rest[n-1] == 0)
	if d.failed {
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// finish reports whether the message held exactly the fields that were read.
func (d *decoder) finish(what string) error {
	switch {
	case d.failed:
		return Malformed.With("the %s is cut short or has a bad field", what)
	case len(d.rest) > 0:
		return Malformed.With("the %s has %d bytes too many", what, len(d.rest))
	}
	return nil
}
