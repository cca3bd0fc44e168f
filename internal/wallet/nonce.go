package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxReportedNonce is the highest nonce that a wallet takes on the word of the operator or a
// follower. One who could choose any would have the rider use up the last ones, and let
// the window slide past all below: then she could never force a payment again.
const maxReportedNonce protocol.Nonce = 1 << 62

// Reserve hands out the greater of reported and the next nonce that this store
// has not handed out. The network lags behind a request that is still being
// sent, or is waiting in the queue; the counter lags behind other devices.
func (s *Store) Reserve(chain protocol.Hash, key protocol.Key, kind protocol.Kind, reported protocol.Nonce) (protocol.Nonce, error) {
	layer := "base"
	if kind.OnRollup() {
		layer = "rollup"
	}
	dir := filepath.Join(s.Dir, "nonces", chain.String())
	path := filepath.Join(dir, fmt.Sprintf("%s.%s", key.Hex(), layer))
	var nonce protocol.Nonce
	err := locked(dir, func() error {
		text, err := os.ReadFile(path)
		if err == nil {
			if _, err := fmt.Sscan(string(text), &nonce); err != nil {
				return protocol.Malformed.With("the nonce counter %s is damaged; delete it", path)
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("reading the nonce counter: %w", err)
		}
		nonce = max(nonce, reported)
		if nonce > protocol.MaxNonce {
			return protocol.Overflow.With("the highest nonce has been used; choose an unused one with --nonce")
		}
		return disk.WriteFile(path, func(w io.Writer) error {
			_, err := fmt.Fprintln(w, nonce+1)
			return err
		})
	})
	return nonce, err
}

// signWithNextNonce chooses a nonce and signs. A payment or burn takes the nonce of a declined
// one if there is any, whatever the operator reports, and is in the outbox when this returns.
func (w *Wallet) signWithNextNonce(ctx context.Context, chain protocol.Hash, signer protocol.Signer, order *Order, request *protocol.Request) error {
	key := signer.Key()
	if order.Kind.OnRollup() {
		if err := w.checkDeclined(ctx, chain, key); err != nil {
			return err
		}
	}
	reported, err := w.reportedNonce(ctx, key, order)
	if err != nil {
		return explain(err, &Signed{Request: *request})
	}
	if !order.Kind.OnRollup() {
		request.Nonce, err = w.Store.Reserve(chain, key, order.Kind, reported)
		request.Sign(chain, signer)
		return err
	}
	err = w.Store.updateOutbox(func(box *outbox) error {
		request.Nonce, err = w.Store.chooseNonce(*box, chain, key, order, reported)
		if err != nil {
			return err
		}
		request.Sign(chain, signer)
		return box.put(&outgoing{Encoded: request.Encode(chain)})
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return nil
}

// chooseNonce returns the nonce of the declined request that an order most likely replaces, or else a new one.
// A nonce that is no longer open goes only to a repeat of the very payment that was declined.
func (s *Store) chooseNonce(box outbox, chain protocol.Hash, key protocol.Key, order *Order, reported protocol.Nonce) (protocol.Nonce, error) {
	const unrelated, samePayee, repeatOfTaken, repeatOfOpen = 0, 1, 2, 3
	likeness := func(item *outgoing) int {
		switch {
		case item.request.Kind != order.Kind || item.request.To != order.To:
			return unrelated
		case item.request.Amount != order.Amount:
			return samePayee
		case !box.isOpen(item.slot):
			return repeatOfTaken
		}
		return repeatOfOpen
	}
	declined := box.declined(chain, key)
	declined.remove(func(item *outgoing) bool { return likeness(item) != repeatOfTaken && !box.isOpen(item.slot) })
	if len(declined) > 0 {
		replaced := slices.MaxFunc(declined, func(a, b *outgoing) int { return cmp.Compare(likeness(a), likeness(b)) })
		return replaced.slot.nonce, nil
	}
	for { // the counter knows nothing of nonces that were chosen by hand
		nonce, err := s.Reserve(chain, key, order.Kind, reported)
		if err != nil || len(box.inSlot(slot{chain: chain, key: key, nonce: nonce})) == 0 {
			return nonce, err
		}
	}
}

// checkDeclined lets go of the declined nonces that a base node shows to be used. Each may
// have been used by the very payment that the rider is about to replace, so it then fails, once,
// unless a base node also shows that it was used by a payment which she was told was taken.
func (w *Wallet) checkDeclined(ctx context.Context, chain protocol.Hash, key protocol.Key) error {
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	declined := box.declined(chain, key)
	if len(declined) == 0 || w.Base == nil {
		return nil
	}
	briefly, cancel := optional(ctx, true)
	defer cancel()
	nonces, err := w.Base.Nonces(briefly, key)
	if err != nil {
		return nil // nothing is proved, so the nonces are used again
	}
	declined.remove(func(item *outgoing) bool { return isFresh(nonces, item.slot.nonce) })
	if len(declined) == 0 {
		return nil
	}
	used := map[slot]bool{}
	for _, item := range declined {
		used[item.slot] = true
	}
	for s := range used {
		taken := box.inSlot(s)
		taken.remove(box.awaitsRepeat)
		if len(w.charged(ctx, taken)) > 0 {
			declined.forget(s)
		}
	}
	var warning error
	if len(declined) > 0 {
		warning = w.warnOf(ctx, declined)
	}
	err = w.Store.updateOutbox(func(box *outbox) error {
		box.remove(func(item *outgoing) bool { return item.Declined && used[item.slot] })
		return nil
	})
	if err != nil && warning != nil {
		return fmt.Errorf("%w (and the outbox cannot be written: %v)", warning, err)
	}
	return cmp.Or(warning, err)
}

// charged describes those of some requests that a base node shows to have taken effect.
func (w *Wallet) charged(ctx context.Context, requests outbox) []string {
	name := w.Names()
	var questions []question[string]
	for _, item := range requests {
		questions = append(questions, func(ctx context.Context) (string, error) {
			status, err := w.status(ctx, item.id, &Signed{Request: item.request})
			if err != nil || status.rank() != rankSuccess {
				return "", protocol.NotFound
			}
			return fmt.Sprintf("%s %v to %s (%v)", status.Kind, status.Amount, name(status.To), item.id), nil
		})
	}
	charged, _ := askAll(ctx, questions, func(string) bool { return false })
	return charged
}

// warnOf says which of some declined requests, whose nonces are used, were charged.
func (w *Wallet) warnOf(ctx context.Context, declined outbox) error {
	name := w.Names()
	charged := w.charged(ctx, declined)
	const remedy = "Nothing was signed. If this is a new payment, and not the same one again, run the command once more"
	if len(charged) > 0 {
		return CheckDeclined.With("a request that was declined has been charged after all: %s. %s", strings.Join(charged, ", "), remedy)
	}
	last := declined[len(declined)-1]
	return CheckDeclined.With("%s %v to %s (%v) was declined, but its nonce has been used. Unless that was by another device with this key, it was charged after all; see `kestrel balance`. %s",
		last.request.Kind, last.request.Amount, name(last.request.To), last.id, remedy)
}

// reportedNonce returns the lowest nonce above all that the network knows to be used.
func (w *Wallet) reportedNonce(ctx context.Context, key protocol.Key, order *Order) (protocol.Nonce, error) {
	switch {
	case !order.Kind.OnRollup():
		accounts, err := w.Base.Accounts(ctx, key)
		if err != nil {
			return 0, Unanswered("the base chain", err)
		}
		return accounts[0].NextNonce, nil
	case !order.Force:
		_, nonce, err := w.Gate.Account(ctx, key)
		if errors.Is(err, protocol.UnknownAccount) {
			return 0, protocol.UnknownAccount
		}
		return min(nonce, maxReportedNonce), Unanswered("the operator; `kestrel force` works without it", err)
	}

	// Forcing must work with the operator and the followers dead. They are asked all the
	// same, since what a base node has executed is 40 blocks old.
	briefly, cancel := optional(ctx, true)
	defer cancel()
	var confirmed, posted protocol.Nonce
	var questions sync.WaitGroup
	if w.Gate != nil {
		questions.Go(func() {
			_, nonce, err := w.Gate.Account(briefly, key)
			if err == nil {
				confirmed = nonce
			}
		})
	}
	if w.Follower != nil {
		questions.Go(func() {
			account, err := w.Follower.Account(briefly, key, nil)
			if err == nil {
				posted = protocol.Nonce(account.GetPosted().GetNextNonce())
			}
		})
	}
	executed, err := w.Base.RollupAccount(ctx, key)
	questions.Wait()
	if err != nil {
		return 0, Unanswered("the base chain", err)
	}
	hearsay := min(max(confirmed, posted), maxReportedNonce)
	return max(executed.Leaf.NextNonce, hearsay), nil
}
