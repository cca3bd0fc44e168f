package office

import (
	"crypto/subtle"
	"net/http"
	"sync"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// readers has the signature of each badge that has been found good, by its gate.
type readers struct{ sync.Map }

// admitReader lets in the gates that may hand in their journals now, and whomever admit does.
func (o *Office) admitReader(r *http.Request, admit func(*http.Request) error) error {
	badge, isBadge := gate.ParseBadge(r.Header.Get("Authorization"))
	switch {
	case !isBadge && admit(r) == nil:
		return nil
	case !isBadge:
		return protocol.Forbidden.With("the standing is only for the agency's gates and its administrator; a gate of an earlier release must be upgraded")
	case o.config.Gates()[badge.Gate] == "":
		return protocol.Forbidden.With("the gate %v is not enrolled", badge.Gate)
	}
	if good, isKnown := o.readers.Load(badge.Gate); isKnown && subtle.ConstantTimeCompare(good.(*protocol.Signature)[:], badge.Signature[:]) == 1 {
		return nil
	}
	if !badge.Verify(o.Agency()) {
		return protocol.Forbidden.With("the gate did not sign this badge")
	}
	o.readers.Store(badge.Gate, new(badge.Signature))
	return nil
}
