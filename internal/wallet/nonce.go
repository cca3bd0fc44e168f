package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/datadir"
	"github.com/kestrel-transit/kestrel/protocol"
)

// mostBelieved is the highest nonce that a wallet takes on the word of the operator or a
// follower. One who could choose any would have the rider use up the last ones, and let
// the window slide past all below: then she could never force a payment again.
const mostBelieved protocol.Nonce = 1 << 62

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
			return err
		}
		if nonce = max(nonce, reported); nonce > protocol.MaxNonce {
			return protocol.Overflow.With("the highest nonce has been used; choose an unused one with --nonce")
		}
		return datadir.WriteFile(path, func(w io.Writer) error {
			_, err := fmt.Fprintln(w, nonce+1)
			return err
		})
	})
	return nonce, err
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
		return min(nonce, mostBelieved), Unanswered("the operator; `kestrel force` works without it", err)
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
	hearsay := min(max(confirmed, posted), mostBelieved)
	return max(executed.Leaf.NextNonce, hearsay), nil
}
