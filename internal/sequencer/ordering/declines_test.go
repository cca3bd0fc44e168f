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
	d := newDeclines(maxDeclined, maxDeclinedSenders, maxDeclinedStrangers)
	for sender := range maxDeclinedSenders {
		d.add(attempt{}, refusal{failure: protocol.Expired, sender: *key(sender)})
	}
	for number := range uint64(2 * declinesPerSender) {
		d.add(attempt{number: number}, refusal{failure: protocol.Expired, sender: *key(0)})
	}
	d.add(attempt{}, refusal{failure: protocol.Expired, sender: *key(maxDeclinedSenders)})
	d.add(attempt{}, refusal{failure: protocol.Spent, sender: *key(maxDeclinedSenders + 1)})
	if first := d.accounts.of(key(0)); len(first) != declinesPerSender || first[0].Key.number != declinesPerSender {
		t.Errorf("the sender that was declined again and again has %v", first)
	}
	if d.accounts.of(key(1)) != nil || d.accounts.of(key(2)) == nil || len(d.accounts.bySender) != maxDeclinedSenders {
		t.Errorf("of %d senders, the two oldest have %v and %v", len(d.accounts.bySender), d.accounts.of(key(1)), d.accounts.of(key(2)))
	}
}
