package ordering

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestDeclinesKeepAFewForEachOfTheLatestSenders(t *testing.T) {
	key := func(number int) *protocol.Key {
		key := new(protocol.Key)
		binary.BigEndian.PutUint64(key[:], uint64(number))
		return key
	}
	d := newDeclines()
	for sender := range maxDeclinedSenders {
		d.add(key(sender), attempt{}, protocol.Expired)
	}
	for number := range uint64(2 * declinesPerSender) {
		d.add(key(0), attempt{number: number}, protocol.Expired)
	}
	d.add(key(maxDeclinedSenders), attempt{}, protocol.Expired)
	d.add(key(maxDeclinedSenders+1), attempt{}, protocol.Spent)
	if first := d.of(key(0)); len(first) != declinesPerSender || first[0].Key.number != declinesPerSender {
		t.Errorf("the sender that was declined again and again has %v", first)
	}
	if d.of(key(1)) != nil || d.of(key(2)) == nil || len(d.bySender) != maxDeclinedSenders {
		t.Errorf("of %d senders, the two oldest have %v and %v", len(d.bySender), d.of(key(1)), d.of(key(2)))
	}
}
