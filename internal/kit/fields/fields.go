// Package fields decodes a flat message that is already in memory, and copies nothing.
// It does the bounds checks for package protocol and for Raft's frames, each of which
// adds its own types and byte order. Streams that do not fit in memory use package codec.
package fields

import (
	"encoding/binary"
	"math/bits"
)

// MaxFixed is the longest field of a fixed size: a signature.
const MaxFixed = 64

var zeros [MaxFixed]byte

// Decoder reads fields off the front of a message. After the first failure it yields
// zeros, so that a caller reads straight through and checks once, at the end.
type Decoder struct {
	rest   []byte
	failed bool
}

// NewDecoder starts at the front of message. All that it returns points into message.
func NewDecoder(message []byte) Decoder { return Decoder{rest: message} }

// Failed reports whether a field was cut short, or a requirement was not met.
func (d *Decoder) Failed() bool { return d.failed }

// Rest returns the bytes that have not been read.
func (d *Decoder) Rest() []byte { return d.rest }

// More reports whether nothing has failed, and there is something left to read.
func (d *Decoder) More() bool { return !d.failed && len(d.rest) > 0 }

// Require fails the message unless condition holds.
func (d *Decoder) Require(condition bool) {
	if !condition {
		d.failed = true
	}
}

// Fixed returns the next n bytes, or n zeros that the caller must not change. The size
// must not come from the message, and is at most MaxFixed.
func (d *Decoder) Fixed(n int) []byte {
	if d.failed || len(d.rest) < n {
		d.failed = true
		return zeros[:n]
	}
	field := d.rest[:n]
	d.rest = d.rest[n:]
	return field
}

// Bytes returns the next n bytes, or nil. The size may be any that the message claims.
func (d *Decoder) Bytes(n uint64) []byte {
	if d.failed || uint64(len(d.rest)) < n {
		d.failed = true
		return nil
	}
	field := d.rest[:n:n]
	d.rest = d.rest[n:]
	return field
}

// TakeRest returns all that has not been read, as a message's last field.
func (d *Decoder) TakeRest() []byte { return d.Bytes(uint64(len(d.rest))) }

// Byte reads one byte.
func (d *Decoder) Byte() byte { return d.Fixed(1)[0] }

// Bool reads a byte that must be 0 or 1.
func (d *Decoder) Bool() bool {
	value := d.Byte()
	d.Require(value <= 1)
	return value == 1
}

// Varint reads a LEB128 number, and accepts only its shortest form.
// It takes eight bytes at once: a loop would mispredict the length of most indexes and amounts.
func (d *Decoder) Varint() uint64 {
	var short [binary.MaxVarintLen64]byte
	front := &short
	if len(d.rest) < len(short) {
		copy(short[:], d.rest) // so one that is cut short ends in a zero, like one that is padded
	} else {
		front = (*[len(short)]byte)(d.rest)
	}
	const more = 0x8080808080808080
	word := binary.LittleEndian.Uint64(front[:])
	ends := more &^ word
	last := bits.TrailingZeros64(ends) / 8 // which is 8 if none of them ends it
	value := word & (ends ^ (ends - 1))
	value = value&0x007f007f007f007f | value&0x7f007f007f007f00>>1
	value = value&0x00003fff00003fff | value&0x3fff00003fff0000>>2
	value = value&0x000000000fffffff | value&0x0fffffff00000000>>4
	if last == 8 {
		value |= uint64(front[8]) << 56 // its top bit is the one that a tenth byte must hold
		last += int(front[8] >> 7)
		d.Require(last == 8 || front[9] == 1)
	}
	if d.failed || last >= len(d.rest) || front[last] == 0 && last > 0 {
		d.failed = true
		return 0
	}
	d.rest = d.rest[last+1:]
	return value
}
