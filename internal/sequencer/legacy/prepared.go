package legacy

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	tapsPerWarming = account.WarmAtOnce / 2
	mostUpcoming   = 512
)

// Prepared is a log entry of taps, with all that can be worked out from it without the machine. That is a third
// of the work, and any core can do it while the entry is synced (journal/decisions/188). It may be filled again and again.
type Prepared struct {
	kind  byte
	now   protocol.Height
	key   protocol.Key
	taps  []Tap
	facts []facts
	err   error
}

// facts are what follows from one request, whatever the state. Each is used only for the
// input that it was worked out from, so the machine's results are the same without them.
type facts struct {
	request *protocol.Request
	id      protocol.Hash
	parties rollup.Parties

	attempt     uint64 // noAttempt if there is no fingerprint
	fingerprint fingerprint

	padKey *protocol.Key             // nil if there is no pad
	pad    protocol.EncryptedAttempt // what attempt 0 would be encrypted to
}

// HoldsTaps reports whether a log entry is one for [Prepared.Fill].
func HoldsTaps(entry []byte) bool {
	if len(entry) < prefixSize || entry[0] != FormatVersion {
		return false
	}
	kind := entry[1]
	return kind == kindTaps || kind == kindTapsOutOfDate || kind == kindPackedTaps || kind == kindTapsCrowded
}

// Fill takes an entry, and the key that will probably sign by the time that it is applied, or nil.
func (p *Prepared) Fill(genesis *account.Genesis, signer *protocol.Signer, entry []byte) {
	*p = Prepared{kind: entry[1], taps: p.taps[:0], facts: p.facts[:0]}
	p.err = p.decode(genesis, entry[prefixSize:])
	if p.err != nil {
		return
	}
	if signer != nil {
		p.key = signer.Key()
	}
	request := func(i int) *protocol.Request { return &p.taps[i].Request }
	protocol.RequestIDs(genesis.Chain, len(p.taps), request, func(i int, id protocol.Hash) { p.facts[i].id = id })
	for i := range p.taps {
		f := &p.facts[i]
		f.request = request(i)
		if p.taps[i].Purpose == Admit && signer != nil {
			f.attempt = p.taps[i].Attempt
			f.fingerprint = fingerprintOf(f.id, f.attempt)
			f.padKey = &p.key
			f.pad = signer.EncryptAttempt(f.id, 0)
		}
	}
}

func (p *Prepared) decode(genesis *account.Genesis, body []byte) (err error) {
	if len(body) < heightSize {
		return errors.New("a group of taps has no height")
	}
	p.now = protocol.Height(binary.BigEndian.Uint64(body))
	if p.kind == kindPackedTaps || p.kind == kindTapsCrowded {
		return p.unpack(genesis, body[heightSize:])
	}
	p.taps, err = DecodeTaps(p.taps, body[heightSize:])
	findParties(genesis, p.taps, func(_ int, parties rollup.Parties) { p.facts = append(p.facts, facts{parties: parties}) })
	return err
}

func (m *Machine) partiesOf(request *protocol.Request) rollup.Parties {
	if m.facts.request != request {
		return rollup.Parties{}
	}
	return m.facts.parties
}

func (m *Machine) fingerprintOf(id protocol.Hash, attempt uint64) fingerprint {
	if f := &m.facts; f.id == id && f.attempt == attempt && attempt != noAttempt {
		return f.fingerprint
	}
	return fingerprintOf(id, attempt)
}

func (m *Machine) encryptAttempt(id protocol.Hash, attempt uint64) protocol.EncryptedAttempt {
	if f := &m.facts; f.id == id && f.padKey != nil && *f.padKey == m.key {
		return f.pad ^ protocol.EncryptedAttempt(attempt)
	}
	return m.signer.EncryptAttempt(id, attempt)
}

// withEach calls execute for each request, with its facts at hand. It fetches the accounts of the next few
// meanwhile: waiting for memory would be most of what executing costs, and one goroutine executes everything.
func (m *Machine) withEach(all []facts, execute func(i int)) {
	for i := range all {
		if i%tapsPerWarming == 0 {
			m.warm(all[i:min(i+tapsPerWarming, len(all))])
		}
		if i%mostUpcoming == 0 {
			m.listUpcoming(all[i:min(i+mostUpcoming, len(all))])
		}
		m.unsafeState.Prefetch(m.upcoming, i%mostUpcoming, nil)
		m.facts = all[i]
		execute(i)
	}
	m.facts = facts{}
}

// listUpcoming sets as much of each operation as prefetching reads. Account 0 stands in for one that has no hint.
func (m *Machine) listUpcoming(some []facts) {
	m.upcoming = slices.Grow(m.upcoming[:0], len(some))[:len(some)]
	for i := range some {
		m.upcoming[i].From = max(some[i].parties.From, 1).Index()
		m.upcoming[i].To = max(some[i].parties.To, 1).Index()
		m.upcoming[i].Nonce = some[i].request.Nonce
	}
}

// warm is for the requests whose accounts have to be looked for.
func (m *Machine) warm(some []facts) {
	keys := make([]*protocol.Key, 0, account.WarmAtOnce)
	for i := range some {
		if f := &some[i]; f.parties.From == 0 || f.parties.To == 0 {
			keys = append(keys, &f.request.From, &f.request.To)
		}
	}
	m.unsafeState.Warm(keys)
}
