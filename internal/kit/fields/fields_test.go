package fields

import (
	"bytes"
	"math"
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
