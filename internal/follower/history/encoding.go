package history

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// An item begins with flags, which say what it has beside an ID, two parties and an amount.
// Those of a fare fit in one byte.
const (
	flagOpen   = 1 << iota // the sender is
	_                      // the payee is
	flagListed             // likewise
	_
	flagNonce
	flagAttempt
	flagUnusual // it is not a sequencer's payment that took effect
	flagAnchored
	_
	flagUsedTry
	flagQueued
	flagBurn
	flagMayRefund
	flagHadSale
	flagVoided
	flagCovered // the float follows as a third party, with flags of its own
	flagRefund

	// trailerFlags are those of no record, since only an open party is listed.
	trailerFlags = flagListed
)

// failures numbers the codes that execution can end in. The numbers are on disk,
// so the list may only grow. Any other code is stored as OutcomeUnknown.
var failures = []protocol.Code{
	"", protocol.OutcomeUnknown, protocol.BadSignature, protocol.BadKey, protocol.ZeroAmount, protocol.Overflow,
	protocol.Expired, protocol.NonceUsed, protocol.InsufficientFunds, protocol.UnknownAccount, protocol.UnknownPayee,
	protocol.BelowFee, protocol.Declined, protocol.WrongKind,
}

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

func (p *Party) flags() uint64 {
	return flagIf(p.Open, flagOpen) | flagIf(p.Listed, flagListed) | flagIf(p.anchored, flagAnchored)
}

// append appends the record as the item at an address.
func (r *Record) append(b []byte, at address) []byte {
	unusual := !r.IsPayment() || r.Poster != protocol.KindBatch
	b = binary.AppendUvarint(b, r.Parties[0].flags()|r.Parties[1].flags()<<1|
		flagIf(r.Nonce != 0, flagNonce)|flagIf(r.Attempt != 0, flagAttempt)|flagIf(unusual, flagUnusual)|
		flagIf(r.UsedTry, flagUsedTry)|flagIf(r.Queued, flagQueued)|flagIf(r.Burn != 0, flagBurn)|
		flagIf(r.MayRefund, flagMayRefund)|flagIf(r.HadSale, flagHadSale)|
		flagIf(r.Voided, flagVoided)|flagIf(r.Covered, flagCovered)|flagIf(r.Refund, flagRefund))
	b = append(b, r.ID[:]...)
	b = r.Parties[0].append(b, &r.From, at)
	b = r.Parties[1].append(b, &r.To, at)
	b = binary.AppendUvarint(b, uint64(r.Amount))
	if r.Nonce != 0 {
		b = binary.BigEndian.AppendUint64(b, uint64(r.Nonce))
	}
	if r.Attempt != 0 {
		b = binary.BigEndian.AppendUint64(b, uint64(r.Attempt))
	}
	if unusual {
		failure := slices.Index(failures, r.Failure)
		if failure < 0 {
			failure = slices.Index(failures, protocol.OutcomeUnknown)
		}
		b = append(b, byte(r.Step), byte(r.Kind), byte(r.Poster), byte(failure))
	}
	if r.Queued {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.QueueIndex)), uint64(r.QueuedAt))
	}
	if r.Burn != 0 {
		b = binary.AppendUvarint(b, uint64(r.Burn))
	}
	if float := &r.Parties[2]; r.Covered {
		b = float.append(binary.AppendUvarint(b, float.flags()), &protocol.FloatKey, at)
	}
	if r.Refund {
		b = binary.BigEndian.AppendUint64(b, uint64(r.Sale))
	}
	return b
}

func (p *Party) append(b []byte, key *protocol.Key, at address) []byte {
	if !p.Open {
		return append(b, key[:]...)
	}
	b = binary.AppendUvarint(b, uint64(p.Account))
	if p.Listed {
		b = binary.AppendUvarint(b, uint64(at-p.previous))
	}
	if p.anchored {
		b = binary.AppendUvarint(b, uint64(p.Balance))
	}
	return b
}

// decode reverses append, but leaves out the keys of open parties. It reports whether the item is a record.
func (r *Record) decode(found *item) bool {
	d := fields.NewDecoder(found.body)
	flags := d.Varint()
	*r = Record{Step: Executed, Kind: protocol.KindPay, Poster: protocol.KindBatch, Height: found.height, TimeMs: found.timeMs}
	r.ID = readHash(&d)
	r.Parties[0].decode(&d, flags, &r.From, found.at)
	r.Parties[1].decode(&d, flags>>1, &r.To, found.at)
	r.Amount = protocol.Amount(d.Varint())
	if flags&flagNonce != 0 {
		r.Nonce = protocol.Nonce(binary.BigEndian.Uint64(d.Fixed(8)))
	}
	if flags&flagAttempt != 0 {
		r.Attempt = protocol.EncryptedAttempt(binary.BigEndian.Uint64(d.Fixed(8)))
	}
	if flags&flagUnusual != 0 {
		r.Step = Step(d.Byte())
		r.Kind = protocol.Kind(d.Byte())
		r.Poster = protocol.Kind(d.Byte())
		failure := int(d.Byte())
		d.Require(r.Step >= Executed && r.Step <= Imported && failure < len(failures))
		r.Failure = failures[failure%len(failures)]
	}
	r.UsedTry = flags&flagUsedTry != 0
	r.MayRefund = flags&flagMayRefund != 0
	r.HadSale = flags&flagHadSale != 0
	r.Queued = flags&flagQueued != 0
	if r.Queued {
		r.QueueIndex = protocol.QueueIndex(d.Varint())
		r.QueuedAt = protocol.Height(d.Varint())
	}
	if flags&flagBurn != 0 {
		r.Burn = protocol.BurnIndex(d.Varint())
	}
	r.Voided = flags&flagVoided != 0
	r.Covered = flags&flagCovered != 0
	if r.Covered {
		r.Parties[2].decode(&d, d.Varint(), new(protocol.Key), found.at)
	}
	r.Refund = flags&flagRefund != 0
	if r.Refund {
		r.Sale = protocol.Order(binary.BigEndian.Uint64(d.Fixed(8)))
	}
	if r.Step == Executed {
		r.Position = found.position + protocol.Position(found.number)
	}
	return !d.Failed() && !d.More()
}

func (p *Party) decode(d *fields.Decoder, flags uint64, key *protocol.Key, at address) {
	p.Open = flags&flagOpen != 0
	p.Listed = flags&flagListed != 0
	p.anchored = flags&flagAnchored != 0
	d.Require((p.Open || !p.Listed) && (p.Listed || !p.anchored))
	if !p.Open {
		*key = protocol.Key(d.Fixed(protocol.KeySize))
		return
	}
	account := d.Varint()
	d.Require(account <= math.MaxUint32)
	p.Account = protocol.AccountIndex(account)
	if p.Listed {
		back := address(d.Varint())
		d.Require(back > 0 && back <= at)
		p.previous = at - back
	}
	if p.anchored {
		p.Balance = protocol.Amount(d.Varint())
	}
}

func readHash(d *fields.Decoder) protocol.Hash { return protocol.Hash(d.Fixed(len(protocol.Hash{}))) }

func (found *item) isTrailer() bool { return found.body[0] == trailerFlags }

func (block *Block) append(b []byte) []byte {
	b = append(append(append(b, trailerFlags), block.Hash[:]...), block.Parent[:]...)
	b = binary.AppendUvarint(b, uint64(block.first))
	return append(binary.BigEndian.AppendUint32(b, block.sum), byte(flagIf(block.Doubtful, 1)))
}

// decode reports whether the item is a trailer.
func (block *Block) decode(found *item) bool {
	d := fields.NewDecoder(found.body)
	d.Require(d.Byte() == trailerFlags)
	*block = Block{
		Height:   found.height,
		TimeMs:   found.timeMs,
		Records:  found.number,
		trailer:  found.at,
		Hash:     readHash(&d),
		Parent:   readHash(&d),
		first:    address(d.Varint()),
		sum:      binary.BigEndian.Uint32(d.Fixed(4)),
		Doubtful: d.Bool(),
	}
	return !d.Failed() && !d.More()
}
