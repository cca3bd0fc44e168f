package fields

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
)

func TestFieldsAreReadInOrder(t *testing.T) {
	d := NewDecoder([]byte{7, 1, 0xac, 0x02, 'a', 'b', 'c', 'd'})
	if d.Byte() != 7 || !d.Bool() || d.Varint() != 300 || string(d.Fixed(1)) != "a" || string(d.Bytes(2)) != "bc" || !d.More() {
		t.Fatal("a field is wrong")
	}
	if string(d.TakeRest()) != "d" || d.More() || d.Failed() {
		t.Fatal("the message does not end after its last field")
	}
}

func TestAfterAFailureEveryFieldIsZero(t *testing.T) {
	for name, test := range map[string]struct {
		message []byte
		read    func(*Decoder)
	}{
		"a short field":      {message: []byte{1, 1}, read: func(d *Decoder) { d.Fixed(3) }},
		"a huge length":      {message: []byte{1, 1}, read: func(d *Decoder) { d.Bytes(math.MaxUint64) }},
		"a bool of 2":        {message: []byte{2, 1}, read: func(d *Decoder) { d.Bool() }},
		"a padded varint":    {message: []byte{0x81, 0, 1}, read: func(d *Decoder) { d.Varint() }},
		"a varint cut short": {message: []byte{0x81}, read: func(d *Decoder) { d.Varint() }},
		"a varint too large": {message: bytes.Repeat([]byte{0xff}, 11), read: func(d *Decoder) { d.Varint() }},
		"a requirement":      {message: []byte{1, 1}, read: func(d *Decoder) { d.Require(false) }},
	} {
		d := NewDecoder(test.message)
		test.read(&d)
		d.Require(true)
		if !d.Failed() || d.More() || d.Byte() != 0 || d.Varint() != 0 || d.Bytes(1) != nil {
			t.Errorf("%s: the decoder goes on", name)
		}
	}
}

func TestVarintsAreTheShortestOfThoseThatTheLibraryReads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for continued := range 12 {
		for end := range 256 {
			var message [14]byte
			for i := range message {
				message[i] = []byte{0, 0x7f, byte(random.Uint32())}[random.IntN(3)]
				if i < continued {
					message[i] |= 0x80
				}
			}
			message[continued] = byte(end)
			for length := range len(message) + 1 {
				want, size := binary.Uvarint(message[:length])
				valid := size == len(binary.AppendUvarint(nil, want))
				d := NewDecoder(message[:length])
				got := d.Varint()
				if d.Failed() == valid || valid && (got != want || len(d.Rest()) != length-size) || !valid && got != 0 {
					t.Fatalf("%x is read as %d, with %d bytes left, and failing is %v", message[:length], got, len(d.Rest()), d.Failed())
				}
			}
		}
	}
}
