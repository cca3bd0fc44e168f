package gate

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-transit/kestrel/protocol"
)

const badgeScheme = "Gate "

// Badge shows an office which gate is asking for the standing, which says who owes. It is a secret between the two.
// It has no date, so a wrong clock shuts no gate out, and an office checks its signature once (journal/decisions/840).
type Badge struct {
	Gate      protocol.Key
	Signature protocol.Signature
}

func badgeContent(agency *Agency) []byte { return slices.Concat(agency.Chain[:], agency.Key[:]) }

// NewBadge returns that of a gate, which is good at no other agency.
func NewBadge(agency *Agency, gate protocol.Signer) Badge {
	return Badge{Gate: gate.Key(), Signature: gate.SignStatement(protocol.TopicBadge, badgeContent(agency))}
}

// Verify reports whether its gate has made it for an agency.
func (b Badge) Verify(agency *Agency) bool {
	return b.Gate.Stated(protocol.TopicBadge, badgeContent(agency), b.Signature)
}

// Header returns the value of HTTP's Authorization.
func (b Badge) Header() string {
	return badgeScheme + hex.EncodeToString(slices.Concat(b.Gate[:], b.Signature[:]))
}

// ParseBadge reverses Header, and does not check the signature.
func ParseBadge(header string) (Badge, bool) {
	text, isBadge := strings.CutPrefix(header, badgeScheme)
	decoded, err := hex.DecodeString(text)
	if !isBadge || err != nil || len(decoded) != protocol.KeySize+signatureSize {
		return Badge{}, false
	}
	return Badge{Gate: protocol.Key(decoded), Signature: protocol.Signature(decoded[protocol.KeySize:])}, true
}

type badgeKey struct{}

// WithBadge has the client of [NewOfficeClient] show a badge. A [Bulletin] does so by itself, with that of a gate that was opened on it.
func WithBadge(ctx context.Context, badge Badge) context.Context {
	return context.WithValue(ctx, badgeKey{}, badge)
}

// badges are those of the gates that share a bulletin.
type badges struct {
	mu  sync.Mutex
	all []Badge // the first is the one to show
}

func (b *badges) add(badge Badge) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(b.all, badge) {
		b.all = append(b.all, badge)
	}
}

// askForStanding turns to the next badge after a refusal, so that a gate which is revoked does not shut the others out.
func (b *badges) askForStanding(ctx context.Context, office Office, from Edition) ([]byte, error) {
	b.mu.Lock()
	if len(b.all) > 0 {
		ctx = WithBadge(ctx, b.all[0])
	}
	b.mu.Unlock()
	signed, err := office.Standing(ctx, from)
	b.mu.Lock()
	defer b.mu.Unlock()
	if errors.Is(err, protocol.Forbidden) && len(b.all) > 0 {
		b.all = append(b.all[1:], b.all[0])
	}
	return signed, err
}
