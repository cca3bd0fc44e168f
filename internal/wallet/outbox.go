package wallet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// outboxSize is how many requests are remembered, beside those whose nonce is to be used again.
	outboxSize = 256
	// declinedPerNonce is how many of those are remembered for one nonce.
	declinedPerNonce = 32
)

// outbox is the payments and burns that a wallet has lately signed or sent, oldest first.
//
// A declined request stays valid until its nonce is used, and whoever declined it has its
// bytes. So a nonce all of whose requests were declined is open: the next request takes
// it, and then at most one of them can be charged. If that one is a different payment, its
// confirmation may be false, so a repeat of the declined one still takes the nonce (journal/decisions/078).
type outbox []*outgoing

// outgoing is one request, and what the rider was last told of it.
type outgoing struct {
	Encoded []byte `json:"request"`
	// Declined says that the rider heard that it had no effect, and so may replace it.
	Declined bool               `json:"declined,omitempty"`
	Position *protocol.Position `json:"position,omitempty"` // where the operator confirmed it

	request protocol.Request
	id      protocol.Hash
	slot    slot
}

// slot is a nonce of one account. At most one request takes effect in each.
type slot struct {
	chain protocol.Hash
	key   protocol.Key
	nonce protocol.Nonce
}

func (o *outgoing) decode() (err error) {
	var chain protocol.Hash
	copy(chain[:], o.Encoded)
	o.request, err = protocol.DecodeRequest(chain, o.Encoded)
	o.id = o.request.ID(chain)
	o.slot = slot{chain: chain, key: o.request.From, nonce: o.request.Nonce}
	return err
}

// order returns what a request is for. Requests with equal orders are the same payment to the rider.
func (o *outgoing) order() Order {
	return Order{Kind: o.request.Kind, To: o.request.To, Amount: o.request.Amount}
}

// find returns the request with an ID, or nil.
func (box outbox) find(id protocol.Hash) *outgoing {
	for _, item := range box {
		if item.id == id {
			return item
		}
	}
	return nil
}

func (box outbox) inSlot(s slot) outbox {
	return slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool { return item.slot != s })
}

func (box outbox) isOpen(s slot) bool {
	return !slices.ContainsFunc(box, func(item *outgoing) bool { return item.slot == s && !item.Declined })
}

// awaitsRepeat reports whether a request was declined, and the same payment has not been taken in its slot.
func (box outbox) awaitsRepeat(item *outgoing) bool {
	return item.Declined && !slices.ContainsFunc(box, func(other *outgoing) bool {
		return !other.Declined && other.slot == item.slot && other.order() == item.order()
	})
}

// declined returns an account's requests that await a repeat.
func (box outbox) declined(chain protocol.Hash, key protocol.Key) outbox {
	return slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool {
		return item.slot.chain != chain || item.slot.key != key || !box.awaitsRepeat(item)
	})
}

// put adds a request, or replaces what is known of it, and forgets the oldest if need be.
func (box *outbox) put(item *outgoing) error {
	if err := item.decode(); err != nil {
		return err
	}
	box.remove(func(other *outgoing) bool { return other.id == item.id })
	rivals := box.inSlot(item.slot)
	if spare := rivals.leastNeeded(); len(rivals) >= declinedPerNonce && spare != nil {
		box.remove(func(other *outgoing) bool { return other == spare })
	}
	kept := map[slot]bool{item.slot: true}
	for _, other := range *box {
		kept[other.slot] = kept[other.slot] || box.awaitsRepeat(other)
	}
	// A slot is forgotten whole, or its declined requests would open it again.
	for len(*box) >= outboxSize {
		oldest := slices.IndexFunc(*box, func(other *outgoing) bool { return !kept[other.slot] })
		if oldest < 0 {
			break
		}
		box.forget((*box)[oldest].slot)
	}
	*box = append(*box, item)
	return nil
}

// leastNeeded returns the oldest declined request of a slot that has been repeated, or else the oldest
// declined one, or nil. So refusing one payment again and again cannot push out another.
func (box outbox) leastNeeded() *outgoing {
	var oldest *outgoing
	for i, item := range box {
		if !item.Declined {
			continue
		}
		if slices.ContainsFunc(box[i+1:], func(later *outgoing) bool { return later.order() == item.order() }) {
			return item
		}
		oldest = cmp.Or(oldest, item)
	}
	return oldest
}

func (box *outbox) forget(s slot) { box.remove(func(item *outgoing) bool { return item.slot == s }) }

func (box *outbox) remove(unwanted func(*outgoing) bool) { *box = slices.DeleteFunc(*box, unwanted) }

func (s *Store) outboxPath() string { return filepath.Join(s.Dir, "outbox", "requests.json") }

// readOutbox needs no lock, since the file is replaced in one step.
func (s *Store) readOutbox() (outbox, error) {
	text, err := os.ReadFile(s.outboxPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("reading the outbox: %w", err)
	}
	var box outbox
	err = json.Unmarshal(text, &box)
	if err != nil || slices.ContainsFunc(box, func(item *outgoing) bool { return item == nil || item.decode() != nil }) {
		return nil, fmt.Errorf("the outbox %s is damaged; delete it, and look in `kestrel history` before you repeat a declined payment", s.outboxPath())
	}
	return box, nil
}

// updateOutbox changes the outbox while no other process can, and returns once that is on disk.
func (s *Store) updateOutbox(change func(*outbox) error) error {
	return locked(filepath.Dir(s.outboxPath()), func() error {
		box, err := s.readOutbox()
		if err != nil {
			return err
		}
		if err := change(&box); err != nil {
			return err
		}
		return disk.WriteFile(s.outboxPath(), func(w io.Writer) error { return json.NewEncoder(w).Encode(box) })
	})
}

// noteFailures is noteDeclined for those of some statuses that say that a request has had no effect.
func (s *Store) noteFailures(statuses ...*Status) error {
	var failed []protocol.Hash
	for _, status := range statuses {
		if status.Failure != "" || status.RunFailure != "" || status.State == StateReverted && status.Reverts != StateClaimed {
			failed = append(failed, status.ID)
		}
	}
	return s.noteDeclined(failed...)
}

// noteDeclined opens the nonces of the wallet's own requests, if the rider is about to be
// told that they had no effect. That may be a lie, and the same bytes may yet succeed.
func (s *Store) noteDeclined(failed ...protocol.Hash) error {
	if len(failed) == 0 {
		return nil
	}
	isNews := func(item *outgoing) bool { return !item.Declined && slices.Contains(failed, item.id) }
	box, err := s.readOutbox()
	if err == nil && slices.ContainsFunc(box, isNews) {
		err = s.updateOutbox(func(box *outbox) error {
			for _, item := range *box {
				item.Declined = item.Declined || isNews(item)
			}
			return nil
		})
	}
	if err != nil {
		return errUnrecorded(failed[0], err)
	}
	return nil
}

// errUnrecorded stands in for a refusal that the wallet could not write down. A rider
// who took it for one would pay again under a new nonce, and might be charged for both.
func errUnrecorded(id protocol.Hash, err error) error {
	return protocol.OutcomeUnknown.With("%v is said to have had no effect, but it is still valid, and the wallet could not note that (%v)", id, err)
}
