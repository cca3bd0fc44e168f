package legacy

import (
	"encoding/binary"
	"errors"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A packed tap has its purpose and kind, its attempt and nonce in 8 bytes each, its height, amount and expiry as varints, its sender and
// payee, and its signature. An account of the genesis is named by its account.Hint, and any other by a 0 and its key.
// No other numbers are sure to hold by the time that the entry is applied, since a rebase may come between (journal/decisions/188).

var errBadPacking = errors.New("a group of packed taps is malformed")

// findParties looks for the accounts of each tap in the genesis, in order.
func findParties(genesis *account.Genesis, taps []Tap, found func(i int, parties rollup.Parties)) {
	var keys [account.WarmAtOnce]*protocol.Key
	for first := 0; first < len(taps); first += tapsPerWarming {
		some := taps[first:min(first+tapsPerWarming, len(taps))]
		for i := range some {
			keys[2*i] = &some[i].Request.From
			keys[2*i+1] = &some[i].Request.To
		}
		hints := genesis.Hints(keys[:2*len(some)])
		for i := range some {
			found(first+i, rollup.Parties{From: hints[2*i], To: hints[2*i+1]})
		}
	}
}

func (p *Prepared) unpack(genesis *account.Genesis, packed []byte) error {
	d := fields.NewDecoder(packed)
	party := func(key *protocol.Key) account.Hint {
		hint := d.Varint()
		d.Require(hint <= uint64(len(genesis.Balances)))
		if hint == 0 {
			copy(key[:], d.Fixed(len(key)))
		}
		return account.Hint(hint)
	}
	for d.More() {
		p.taps = append(p.taps, Tap{Purpose: Purpose(d.Byte())})
		tap := &p.taps[len(p.taps)-1]
		r := &tap.Request
		r.Kind = protocol.Kind(d.Byte())
		tap.Attempt = binary.BigEndian.Uint64(d.Fixed(8))
		r.Nonce = protocol.Nonce(binary.BigEndian.Uint64(d.Fixed(8)))
		tap.Height = protocol.Height(d.Varint())
		r.Amount = protocol.Amount(d.Varint())
		r.Expiry = protocol.Height(d.Varint())
		p.facts = append(p.facts, facts{parties: rollup.Parties{From: party(&r.From), To: party(&r.To)}})
		copy(r.Signature[:], d.Fixed(len(r.Signature)))
		d.Require(tap.Check() == nil)
	}
	if d.Failed() {
		return errBadPacking
	}
	for i := range p.taps { // in a loop of its own, so that the cache misses overlap
		if from := p.facts[i].parties.From; from != 0 {
			p.taps[i].Request.From = genesis.Keys[from.Index()]
		}
		if to := p.facts[i].parties.To; to != 0 {
			p.taps[i].Request.To = genesis.Keys[to.Index()]
		}
	}
	return nil
}
