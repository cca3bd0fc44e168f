package machine

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/protocol"
)

// An entry of taps has the leader's stance in a byte, any shares, and then the taps. Each has its flags, its attempt and nonce in 8 bytes each, its amount,
// its expiry and a refund's sale as varints, its sender and payee, and its signature. An account of the genesis
// is named by its account.Hint, and any other by a 0 and its key (journal/decisions/188).
const (
	usualPackedSize = 100
	tapsPerWarming  = account.WarmAtOnce / 2

	stanceUnsure  = 1
	stanceCrowded = 2
	hasShares     = 4

	tapAdmits  = 1
	tapBurns   = 2
	tapRefunds = 4
)

var errBadPacking = errors.New("a group of taps is malformed")

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// Pack returns the log entry that judges some taps, each of which has passed its Check.
func Pack(genesis *account.Genesis, taps []Tap, stance Stance) []byte {
	shares := sharesOf(taps)
	entry := make([]byte, 0, prefixSize+1+len(shares)*usualShareSize+len(taps)*usualPackedSize)
	entry = append(entry, FormatVersion, kindTaps, flagIf(stance.Unsure, stanceUnsure)|flagIf(stance.Crowded, stanceCrowded)|flagIf(len(shares) > 0, hasShares))
	entry = appendShares(entry, shares)
	var keys [account.WarmAtOnce]*protocol.Key
	for first := 0; first < len(taps); first += tapsPerWarming {
		some := taps[first:min(first+tapsPerWarming, len(taps))]
		for i := range some {
			keys[2*i] = &some[i].Request.From
			keys[2*i+1] = &some[i].Request.To
		}
		hints := genesis.Hints(keys[:2*len(some)])
		for i := range some {
			entry = appendTap(entry, &some[i], rollup.Parties{From: hints[2*i], To: hints[2*i+1]})
		}
	}
	return entry
}

func appendTap(entry []byte, tap *Tap, parties rollup.Parties) []byte {
	r := &tap.Request
	entry = append(entry, flagIf(tap.Purpose == tapwire.Admit, tapAdmits)|flagIf(r.Kind == protocol.KindBurn, tapBurns)|flagIf(r.Refund, tapRefunds))
	entry = binary.BigEndian.AppendUint64(entry, tap.Attempt)
	entry = binary.BigEndian.AppendUint64(entry, uint64(r.Nonce))
	entry = binary.AppendUvarint(entry, uint64(r.Amount))
	entry = binary.AppendUvarint(entry, uint64(r.Expiry))
	if r.Refund {
		entry = binary.AppendUvarint(entry, uint64(r.Sale))
	}
	entry = appendParty(entry, parties.From, &r.From)
	entry = appendParty(entry, parties.To, &r.To)
	return append(entry, r.Signature[:]...)
}

func appendParty(entry []byte, hint account.Hint, key *protocol.Key) []byte {
	entry = binary.AppendUvarint(entry, uint64(hint))
	if hint == 0 {
		entry = append(entry, key[:]...)
	}
	return entry
}

// Prepared is a log entry of taps, with all that can be worked out from it without the machine. That is a third
// of the work, and any core can do it while the entry is synced (journal/decisions/188). It may be filled again and again.
type Prepared struct {
	stance Stance
	shares []Share
	key    protocol.Key // under which the attempts are encrypted
	taps   []preparedTap
	err    error
}

type preparedTap struct {
	Tap
	id        protocol.Hash
	parties   rollup.Parties
	guesses   [2]account.Guess // for the sender and the payee, where the entry has no hint
	encrypted protocol.EncryptedAttempt
}

// HoldsTaps reports whether a log entry is one for [Prepared.Fill].
func HoldsTaps(entry []byte) bool {
	return len(entry) > prefixSize && entry[0] == FormatVersion && entry[1] == kindTaps
}

// Fill takes an entry, and the key that will probably sign by the time that it is applied, or nil.
func (p *Prepared) Fill(genesis *account.Genesis, signer *protocol.Signer, entry []byte) {
	*p = Prepared{taps: p.taps[:0]}
	p.err = p.unpack(genesis, entry[prefixSize:])
	if p.err != nil {
		return
	}
	request := func(i int) *protocol.Request { return &p.taps[i].Request }
	protocol.RequestIDs(genesis.Chain, len(p.taps), request, func(i int, id protocol.Hash) { p.taps[i].id = id })
	p.guess(genesis)
	if signer == nil {
		return
	}
	p.key = signer.Key()
	for i := range p.taps {
		if tap := &p.taps[i]; tap.Purpose == tapwire.Admit {
			tap.encrypted = signer.EncryptAttempt(tap.id, tap.Attempt)
		}
	}
}

// guess looks for the accounts that deposits have opened, so that the goroutine that executes need not.
func (p *Prepared) guess(genesis *account.Genesis) {
	keys := make([]*protocol.Key, 0, account.WarmAtOnce)
	into := make([]*account.Guess, 0, account.WarmAtOnce)
	for some := range slices.Chunk(p.taps, tapsPerWarming) {
		keys = keys[:0]
		into = into[:0]
		for i := range some {
			tap := &some[i]
			if tap.parties.From == 0 {
				keys = append(keys, &tap.Request.From)
				into = append(into, &tap.guesses[0])
			}
			if tap.parties.To == 0 {
				keys = append(keys, &tap.Request.To)
				into = append(into, &tap.guesses[1])
			}
		}
		guesses := genesis.Guesses(keys)
		for i := range into {
			*into[i] = guesses[i]
		}
	}
}

// confirm gives each tap the hints that its guesses come to in a state.
func (p *Prepared) confirm(state *rollup.State) {
	for i := range p.taps {
		tap := &p.taps[i]
		if guess := tap.guesses[0]; guess != (account.Guess{}) {
			tap.parties.From = state.Confirm(guess)
		}
		if guess := tap.guesses[1]; guess != (account.Guess{}) {
			tap.parties.To = state.Confirm(guess)
		}
	}
}

func (p *Prepared) unpack(genesis *account.Genesis, packed []byte) error {
	d := fields.NewDecoder(packed)
	stance := d.Byte()
	d.Require(stance <= stanceUnsure|stanceCrowded|hasShares)
	p.stance = Stance{Unsure: stance&stanceUnsure != 0, Crowded: stance&stanceCrowded != 0}
	if stance&hasShares != 0 {
		p.shares = readShares(&d)
	}
	for d.More() {
		p.taps = append(p.taps, preparedTap{})
		p.taps[len(p.taps)-1].unpack(genesis, &d)
	}
	if d.Failed() || slices.ContainsFunc(p.shares, func(s Share) bool { return s.First+s.Taps > len(p.taps) }) {
		return errBadPacking
	}
	for i := range p.taps { // in a loop of its own, so that the cache misses overlap
		tap := &p.taps[i]
		if from := tap.parties.From; from != 0 {
			tap.Request.From = genesis.Keys[from.Index()]
		}
		if to := tap.parties.To; to != 0 {
			tap.Request.To = genesis.Keys[to.Index()]
		}
	}
	return nil
}

func (t *preparedTap) unpack(genesis *account.Genesis, d *fields.Decoder) {
	party := func(key *protocol.Key) account.Hint {
		hint := d.Varint()
		d.Require(hint <= uint64(len(genesis.Balances)))
		if hint == 0 {
			copy(key[:], d.Fixed(len(key)))
		}
		return account.Hint(hint)
	}
	r := &t.Request
	flags := d.Byte()
	d.Require(flags <= tapAdmits|tapRefunds)
	if flags&tapAdmits != 0 {
		t.Purpose = tapwire.Admit
	}
	r.Kind = protocol.KindPay
	if flags&tapBurns != 0 {
		r.Kind = protocol.KindBurn
	}
	t.Attempt = binary.BigEndian.Uint64(d.Fixed(8))
	r.Nonce = protocol.Nonce(binary.BigEndian.Uint64(d.Fixed(8)))
	r.Amount = protocol.Amount(d.Varint())
	r.Expiry = protocol.Height(d.Varint())
	r.Refund = flags&tapRefunds != 0
	if r.Refund {
		r.Sale = protocol.Order(d.Varint())
	}
	t.parties = rollup.Parties{From: party(&r.From), To: party(&r.To)}
	copy(r.Signature[:], d.Fixed(len(r.Signature)))
	d.Require(t.Check() == nil)
}
