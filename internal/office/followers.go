package office

import (
	"context"
	"errors"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/fate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// hearing is one question to the followers. If nobody can tell, it says what kind of trouble that is.
type hearing struct {
	now moment

	mu      sync.Mutex
	pruned  protocol.Height // the highest block that a follower which answered has given up
	flooded bool            // one has more payments than it will list
}

// isPruned reports whether a follower has answered that lacks some of the blocks from a height on.
func (h *hearing) isPruned(from protocol.Height) bool { return h.pruned >= max(1, from) }

// askers returns whom to ask in turn: the usual follower, and then each by itself.
func (o *Office) askers(h *hearing) []fate.Asker {
	askers := []fate.Asker{{Followers: []fate.Follower{witness{o.config.Follower, h}}}}
	if o.config.Each == nil {
		return askers
	}
	var each fate.Asker
	for _, follower := range o.config.Each() {
		each.Followers = append(each.Followers, witness{follower, h})
	}
	if len(each.Followers) < 2 {
		return askers
	}
	return append(askers, each)
}

// witness is a follower whose answer does not count if it trails.
type witness struct {
	fate.Follower
	*hearing
}

func (w witness) Status(ctx context.Context, ids ...protocol.Hash) (*kestrelv1.GetStatusResponse, error) {
	status, err := w.Follower.Status(ctx, ids...)
	return status, w.note(status.GetHeight(), status.GetPrunedHeight(), err)
}

func (w witness) FindPayments(ctx context.Context, search client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error) {
	found, err := w.Follower.FindPayments(ctx, search)
	return found, w.note(found.GetHeight(), 0, err)
}

// note refuses an answer from so far back that it could lack a receipt which is final by now.
func (h *hearing) note(height, pruned uint64, err error) error {
	if err == nil && protocol.Height(height) < h.now.height.Minus(protocol.FinalityDepth-protocol.MaxReorgDepth) {
		return protocol.Unavailable.With("it is at block %d, and the chain at %d", height, h.now.height)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pruned = max(h.pruned, protocol.Height(pruned))
	h.flooded = h.flooded || errors.Is(err, protocol.TooLarge)
	return err
}

// whyUntold returns nil unless nobody could tell.
func whyUntold(answer fate.Answer) error {
	return fate.Match(answer, func(fate.Paid) error { return nil }, func(fate.Unpaid) error { return nil }, func(why error) error { return why })
}

// windows asks base nodes for accounts' nonces, as of a block that no reorg can reach. One that is unused there
// has paid nothing, whatever has been pruned. It asks no more after a failure, for each would take callTimeout.
type windows struct {
	base    Base
	failure error
}

func (w *windows) of(ctx context.Context, key protocol.Key) (nonces protocol.Nonces, isKnown bool) {
	if w.failure != nil {
		return nonces, false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nonces, err := w.base.Nonces(ctx, key)
	if err != nil && protocol.CodeOf(err).Class() != protocol.Refused { // a refusal is of that key alone
		w.failure = protocol.Unavailable.With("asking which orders are open: %v", err)
	}
	return nonces, err == nil
}
