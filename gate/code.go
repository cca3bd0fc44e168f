package gate

import (
	"encoding/base32"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// MaxCodeAge is how far a ride code's time may be from the agency's, either way.
	MaxCodeAge = 30 * time.Second
	// MaxCodeLength is the length of the text of a ride code that has all its parts.
	MaxCodeLength = len(codePrefix) + ((codeSize+2+passSize+noticeSize+longestPermit)*8+4)/5
	// MaxCompanions is how many others one code can pay for.
	MaxCompanions = 7

	codePrefix    = "KR1:"
	partsPrefix   = "KR2:" // of a code that says which parts it has
	signatureSize = len(protocol.Signature{})
	codeSize      = protocol.TicketSize + 8 + signatureSize
	passSize      = 4 + signatureSize
)

// The parts of a code.
const (
	withPass = 1 << iota
	withNotice
	withPermit
)

// plainParts has those of a code that does not say, by their size.
var plainParts = map[int]byte{0: 0, passSize: withPass, noticeSize: withNotice, passSize + noticeSize: withPass | withNotice}

// codeAlphabet fits a QR code's alphanumeric mode, and has no space or sign for a scanner to mistype.
var codeAlphabet = base32.StdEncoding.WithPadding(base32.NoPadding)

// RideCode is what a phone shows at a gate: a ticket, and its payer's word that she is showing it now.
type RideCode struct {
	Ticket    protocol.Ticket
	Time      time.Time // to the millisecond
	Signature protocol.Signature
	Pass      *Pass  // without one, only the operator's confirmation opens a gate
	Notice    Notice // from the agency's file, if that has one

	Companions uint8        // whom the ticket pays for too, at one entry charge each
	Permit     SignedPermit // if the office has given her one
}

// NewRideCode signs a ticket and the time. The pass may be nil.
func NewRideCode(chain protocol.Hash, payer protocol.Signer, ticket protocol.Ticket, now time.Time, pass *Pass) RideCode {
	code := RideCode{Ticket: ticket, Time: time.UnixMilli(now.UnixMilli()), Pass: pass}
	code.Signature = payer.SignStatement(protocol.TopicRide, code.statement(chain))
	return code
}

func (c *RideCode) statement(chain protocol.Hash) []byte {
	return appendTime(append(make([]byte, 0, codeSize+passSize), c.Ticket.Encode(chain)...), c.Time)
}

// Text returns what the QR code holds.
func (c *RideCode) Text(chain protocol.Hash) string {
	encoded := append(c.statement(chain), c.Signature[:]...)
	prefix := codePrefix
	if c.Companions > 0 || len(c.Permit) > 0 {
		prefix = partsPrefix
		encoded = append(encoded, c.Companions, partIf(c.Pass != nil, withPass)|partIf(len(c.Notice) > 0, withNotice)|partIf(len(c.Permit) > 0, withPermit))
	}
	if c.Pass != nil {
		encoded = append(encoded, c.Pass.Encode()...)
	}
	encoded = append(append(encoded, c.Notice...), c.Permit...)
	return string(codeAlphabet.AppendEncode(append(make([]byte, 0, MaxCodeLength), prefix...), encoded))
}

func partIf(isThere bool, part byte) byte {
	if isThere {
		return part
	}
	return 0
}

var errDamagedCode = protocol.Malformed.With("the ride code is damaged")

// ParseRideCode reverses Text. It checks no signature.
func ParseRideCode(chain protocol.Hash, text string) (RideCode, error) {
	if len(text) > MaxCodeLength {
		return RideCode{}, protocol.TooLarge.With("a ride code has at most %d characters", MaxCodeLength)
	}
	namesParts := strings.HasPrefix(text, partsPrefix)
	if !namesParts && !strings.HasPrefix(text, codePrefix) {
		return RideCode{}, protocol.Malformed.With("a ride code starts with %s or %s", codePrefix, partsPrefix)
	}
	letters := text[len(codePrefix):]
	encoded, err := codeAlphabet.DecodeString(letters)
	if err != nil || string(codeAlphabet.AppendEncode(make([]byte, 0, MaxCodeLength), encoded)) != letters {
		return RideCode{}, errDamagedCode
	}
	d := fields.NewDecoder(encoded)
	ticket := d.Bytes(uint64(protocol.TicketSize))
	code := RideCode{Time: readTime(&d), Signature: protocol.Signature(d.Fixed(signatureSize))}
	parts := plainParts[len(encoded)-codeSize]
	if namesParts {
		code.Companions = d.Byte()
		parts = d.Byte()
		d.Require(code.Companions <= MaxCompanions && parts < 2*withPermit)
	}
	if parts&withPass != 0 {
		code.Pass, _ = DecodePass(d.Bytes(uint64(passSize))) // it fails only if the decoder has
	}
	if parts&withNotice != 0 {
		code.Notice = d.Bytes(uint64(noticeSize))
	}
	if parts&withPermit != 0 {
		code.Permit = d.TakeRest()
		d.Require(code.Permit.isWhole())
	}
	if d.Failed() || d.More() {
		return RideCode{}, errDamagedCode
	}
	code.Ticket, err = protocol.DecodeTicket(chain, ticket)
	if err != nil {
		return RideCode{}, err
	}
	return code, nil
}

// Pass is an agency's word that a key's account has an index. That never changes, so a pass
// never expires. It grants nothing, and only says which bit of the [Standing] is the rider's.
type Pass struct {
	Account   protocol.AccountIndex
	Signature protocol.Signature
}

// NewPass signs a pass.
func NewPass(chain protocol.Hash, agency protocol.Signer, rider protocol.Key, account protocol.AccountIndex) *Pass {
	return &Pass{Account: account, Signature: agency.SignStatement(protocol.TopicPass, passStatement(chain, rider, account))}
}

func passStatement(chain protocol.Hash, rider protocol.Key, account protocol.AccountIndex) []byte {
	return binary.BigEndian.AppendUint32(slices.Concat(chain[:], rider[:]), uint32(account))
}

// Verify reports whether the agency gave the pass to the rider.
func (p *Pass) Verify(chain protocol.Hash, agency, rider protocol.Key) bool {
	return agency.Stated(protocol.TopicPass, passStatement(chain, rider, p.Account), p.Signature)
}

// Encode returns the bytes that a wallet keeps.
func (p *Pass) Encode() []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(p.Account)), p.Signature[:]...)
}

// DecodePass reverses Encode.
func DecodePass(encoded []byte) (*Pass, error) {
	if len(encoded) != passSize {
		return nil, protocol.Malformed.With("a pass has %d bytes, not %d", passSize, len(encoded))
	}
	return &Pass{Account: protocol.AccountIndex(binary.BigEndian.Uint32(encoded)), Signature: protocol.Signature(encoded[4:])}, nil
}
