package gate

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// MaxStandingSize is room for 268 million accounts.
	MaxStandingSize = 32 << 20
	// StandingPiece is how much of the standing, or of its flips, a gate that lacks much fetches at a time.
	StandingPiece = 64 << 10
	// MaxUpdateSize bounds a signed [Update].
	MaxUpdateSize = updateHeadSize + MaxStandingSize + signatureSize

	updateHeadSize = len(protocol.Hash{}) + 5*8 + 4
)

// Standing has a bit for each account, by its index, which is set if gates may open for it at the
// agency's risk. journal/decisions/169 weighs it against a filter of keys, and against passes that expire.
type Standing []byte

// Has reports whether an account is in good standing.
func (s Standing) Has(account protocol.AccountIndex) bool {
	return uint64(account/8) < uint64(len(s)) && s[account/8]&(1<<(account%8)) != 0
}

// Flip changes the bit of an account, for which there must be room.
func (s Standing) Flip(account protocol.AccountIndex) { s[account/8] ^= 1 << (account % 8) }

// Since returns the flips that turn an earlier standing, which must be no longer, into s. They
// are varints, each the distance from the last, and then 0. Such lists can be joined end to end.
func (s Standing) Since(earlier Standing) []byte {
	var flips []byte
	last := -1
	for i := 0; i < len(s); i++ {
		const stride = 256
		if i%stride == 0 && i+stride <= len(earlier) && bytes.Equal(s[i:i+stride], earlier[i:i+stride]) {
			i += stride - 1
			continue
		}
		changed := s[i]
		if i < len(earlier) {
			changed ^= earlier[i]
		}
		for ; changed != 0; changed &= changed - 1 {
			account := 8*i + bits.TrailingZeros8(changed)
			flips = binary.AppendUvarint(flips, uint64(account-last))
			last = account
		}
	}
	return append(flips, 0)
}

// eachFlip reports whether flips are well formed, and within a standing of a size.
func eachFlip(flips []byte, size uint32, visit func(protocol.AccountIndex)) bool {
	d := fields.NewDecoder(flips)
	for next := uint64(0); d.More(); {
		distance := d.Varint()
		switch {
		case distance == 0:
			next = 0
		case distance > 8*uint64(size)-next:
			return false
		default:
			next += distance
			visit(protocol.AccountIndex(next - 1))
		}
	}
	return !d.Failed()
}

// Edition is the office's name for the standing at some time. Zero is none. It is random, since an office from a backup would count the same numbers again.
type Edition uint64

// Update takes a gate from one edition of the standing to the newest, and tells it the height. One that is bulky may take it only part of the way.
type Update struct {
	Chain    protocol.Hash
	Time     time.Time // at which the chain was at Height
	Height   protocol.Height
	Serial   uint64 // of the agency's file
	From, To Edition
	Size     uint32 // of the standing, in bytes
	Body     []byte // the standing itself if From is zero, and otherwise flips
}

// isBulky reports whether it may be long out of date, so that the gate should ask again at once.
func (u *Update) isBulky() bool { return len(u.Body) >= StandingPiece }

func (u *Update) encode() []byte {
	b := append(make([]byte, 0, updateHeadSize+len(u.Body)+signatureSize), u.Chain[:]...)
	b = appendUint64(appendTime(b, u.Time), u.Height)
	b = appendUint64(b, u.Serial)
	b = appendUint64(appendUint64(b, u.From), u.To)
	return append(binary.BigEndian.AppendUint32(b, u.Size), u.Body...)
}

// Sign returns what the office sends.
func (u *Update) Sign(agency protocol.Signer) []byte {
	return appendSignature(u.encode(), agency, protocol.TopicStanding)
}

// ParseUpdate reverses Sign, and checks the signature. The result points into signed.
func ParseUpdate(agency *Agency, signed []byte) (*Update, error) {
	if len(signed) > MaxUpdateSize {
		return nil, protocol.TooLarge.With("an update of the standing has at most %d bytes", MaxUpdateSize)
	}
	content, valid := cutSignature(signed, agency.Key, protocol.TopicStanding)
	if !valid {
		return nil, protocol.BadSignature.With("the agency did not sign this standing")
	}
	return decodeUpdate(agency.Chain, content)
}

func decodeUpdate(chain protocol.Hash, content []byte) (*Update, error) {
	d := fields.NewDecoder(content)
	u := &Update{
		Chain:  protocol.Hash(d.Fixed(len(chain))),
		Time:   readTime(&d),
		Height: protocol.Height(readUint64(&d)),
		Serial: readUint64(&d),
		From:   Edition(readUint64(&d)),
		To:     Edition(readUint64(&d)),
		Size:   binary.BigEndian.Uint32(d.Fixed(4)),
		Body:   d.TakeRest(),
	}
	d.Require(u.Size <= MaxStandingSize && u.Height <= protocol.MaxOrderHeight)
	if u.From == 0 {
		d.Require(uint64(len(u.Body)) == uint64(u.Size))
	} else {
		d.Require(eachFlip(u.Body, u.Size, func(protocol.AccountIndex) {}))
	}
	switch {
	case d.Failed():
		return nil, protocol.Malformed.With("the update of the standing is damaged")
	case u.Chain != chain:
		return nil, protocol.WrongChain.With("the standing is of chain %v", u.Chain)
	}
	return u, nil
}

// Apply returns the edition To, given the edition From. It may change both s and the update's body.
func (u *Update) Apply(s Standing) Standing {
	size := int(u.Size)
	if u.From == 0 {
		return u.Body[:size:size]
	}
	s = append(s, make([]byte, max(0, size-len(s)))...)[:size]
	eachFlip(u.Body, u.Size, s.Flip)
	return s
}
