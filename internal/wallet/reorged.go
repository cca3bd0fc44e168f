package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The bytes of a request that a reorg has dropped are public, and stay valid. Nobody need have told
// the rider's wallet of that, so it looks before it signs (journal/bugs/B2-command-line-*.md).

// blockRef names a block on one fork.
type blockRef struct {
	Height protocol.Height `json:"height"`
	Hash   protocol.Hash   `json:"hash"`
}

// sighting is what the base chain shows of one request of the outbox.
type sighting struct {
	item   *outgoing
	found  bool // a block holds it
	fixed  bool // no reorg can reach that block
	spent  bool // no reorg can reach its UsedBy
	forked bool // a reorg has taken its UsedBy
	lapsed bool // no block can take it any more
	run    forcedRun
}

// forcedRun is what is known of a payment's or a burn's run from the queue. Its bytes are public, and stay valid
// if it fails. The rider may hear of that from her payee (journal/bugs/N92-*.md).
type forcedRun int

const (
	runAwaited   forcedRun = iota // it is in the queue
	runUnjudged                   // it has run, and may have failed
	runFailed                     // by a base node's word, or a follower's
	runNonceUsed                  // a base node shows that it can never run again
)

// checkBlocks looks on the base chain for the requests that an order may repeat. One that a reorg has
// dropped becomes declined, as does a forced one that has failed. On the base layer it also does what checkDeclined does on the rollup.
// While a forced one has run and no base node shows how, it waits.
func (w *Wallet) checkBlocks(ctx context.Context, signer account, order *Order) error {
	unjudged, err := w.checkBlocksOnce(ctx, signer, order, signer.onBase || order.Force)
	for unjudged != nil {
		awaited := unjudged
		select {
		case <-time.After(w.BlockTime()):
			unjudged, err = w.checkBlocksOnce(ctx, signer, order, true)
		case <-ctx.Done():
		}
		if ctx.Err() != nil && !errors.Is(err, CheckDeclined) {
			return protocol.Unavailable.With("nothing was signed: %s has run from the queue, and may have failed. So that you cannot be charged twice, this must wait "+
				"until a base node shows how it went, within %d blocks; payments to others need not wait", awaited.describe(w.Names()), protocol.MaxReorgDepth)
		}
	}
	return err
}

// checkBlocksOnce returns a forced request that has run and may have failed, if there is one.
// Unless the base chain is needed, it is not waited for.
func (w *Wallet) checkBlocksOnce(ctx context.Context, signer account, order *Order, needed bool) (unjudged *outgoing, err error) {
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	declined := box.declined(signer)
	box.remove(func(item *outgoing) bool {
		inDoubt := (item.Unfixed || item.Offered) && item.isRepeatedBy(order) || signer.onBase && len(declined.inSlot(item.slot)) > 0
		return item.slot.account != signer || !inDoubt
	})
	if len(box) == 0 {
		return nil, nil
	}
	if w.Base == nil {
		return nil, w.refuseUnseen(box)
	}
	sightings, err := w.lookFor(ctx, box, needed)
	if err != nil && !needed {
		return nil, w.refuseUnseen(box)
	}
	if err != nil {
		return nil, Unanswered("the base chain", err)
	}

	for i, seen := range sightings {
		if seen.run != runUnjudged || seen.item.isWrittenOff() {
			continue
		}
		sightings[i].run = w.reportedRun(ctx, seen.item)
		if sightings[i].run == runUnjudged {
			break // nothing will be signed yet
		}
	}

	var charged []string
	name := w.Names()
	for _, seen := range sightings {
		if signer.onBase && seen.found && declined.find(seen.item.id) != nil {
			charged = append(charged, seen.item.describe(name))
		}
	}
	err = w.Store.updateOutbox(func(box *outbox) error {
		for _, seen := range sightings {
			box.noteSighting(seen)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	if len(charged) > 0 {
		return nil, CheckDeclined.With("a request that was declined or reverted has been charged after all: %s. %s", strings.Join(charged, ", "), checkDeclinedRemedy)
	}
	for _, seen := range sightings {
		if seen.run == runUnjudged && !seen.item.isWrittenOff() {
			return seen.item, nil
		}
	}
	return nil, nil
}

// refuseUnseen fails if one of some forced requests, which no base node has answered for, may have failed without the wallet's knowing.
func (w *Wallet) refuseUnseen(forced outbox) error {
	for _, item := range forced {
		if !item.isWrittenOff() {
			return protocol.Unavailable.With("nothing was signed: %s was sent to the queue, and may have failed. So that you cannot be charged twice, "+
				"a base node (--base) must first show how it went; payments to others need not wait", item.describe(w.Names()))
		}
	}
	return nil
}

// lookFor asks the base chain about each of some requests of one account, and fails unless it answers for all.
func (w *Wallet) lookFor(ctx context.Context, items outbox, needed bool) ([]sighting, error) {
	ctx, cancel := optional(ctx, !needed)
	defer cancel()
	// The tip comes first: height never falls, so whatever is found is at least as deep as it then looks.
	_, tip, err := w.Base.Chain(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking for the tip: %w", err)
	}
	isFixed := func(height protocol.Height) bool { return height+protocol.MaxReorgDepth <= tip.Height }
	executed := sync.OnceValues(func() (executedNonces, error) { return w.executedNonces(ctx, items[0].slot.key) })
	var sightings []sighting
	for _, item := range items {
		at, err := w.Base.FindRequest(ctx, item.id)
		if err != nil && !errors.Is(err, protocol.NotFound) {
			return nil, fmt.Errorf("looking for %v: %w", item.id, err)
		}
		seen := sighting{item: item, found: err == nil, fixed: err == nil && isFixed(at.Height)}
		seen.lapsed = item.request.Expiry < tip.Settled.Clock
		if seen.found && !item.slot.onBase && at.Height <= tip.Inbox.Clock {
			nonces, err := executed()
			if err != nil {
				return nil, err
			}
			seen.run = nonces.judge(item, at.Height)
		}
		if item.UsedBy != nil && isFixed(item.UsedBy.Height) {
			header, err := w.Base.Header(ctx, item.UsedBy.Height)
			if err != nil {
				return nil, fmt.Errorf("asking for header %d: %w", item.UsedBy.Height, err)
			}
			seen.spent = header.Hash() == item.UsedBy.Hash
			seen.forked = !seen.spent
		}
		sightings = append(sightings, seen)
	}
	return sightings, nil
}

// executedNonces are an account's nonces, after a base node has executed at least all that was queued by a block.
type executedNonces struct {
	protocol.Nonces
	clock protocol.Height
}

func (w *Wallet) executedNonces(ctx context.Context, key protocol.Key) (executedNonces, error) {
	account, err := w.Base.RollupAccount(ctx, key)
	if err != nil {
		return executedNonces{}, fmt.Errorf("asking what has been executed: %w", err)
	}
	nonces, err := w.Base.Nonces(ctx, key)
	if err != nil {
		return executedNonces{}, fmt.Errorf("asking for the nonces: %w", err)
	}
	return executedNonces{Nonces: nonces, clock: account.Clock}, nil
}

// judge says how a forced request went, which the queue has got past.
func (e executedNonces) judge(item *outgoing, queuedAt protocol.Height) forcedRun {
	if !isFresh(e.Nonces, item.slot.nonce) {
		return runNonceUsed
	}
	if queuedAt <= e.clock {
		return runFailed
	}
	return runUnjudged
}

// reportedRun is the followers' word on a run that no base node has executed yet. Only a failure is believed:
// if that is a lie the repeat is refused, but a false success would have it charged beside the public bytes.
func (w *Wallet) reportedRun(ctx context.Context, item *outgoing) forcedRun {
	var questions []question[*Status]
	for _, follower := range w.followers() {
		questions = append(questions, func(ctx context.Context) (*Status, error) { return w.askFollower(ctx, follower, item.id) })
	}
	failed := func(report *Status) bool { return report.Failure != "" }
	reports, _ := askAll(ctx, questions, failed)
	if slices.ContainsFunc(reports, failed) {
		return runFailed
	}
	return runUnjudged
}

func (box *outbox) noteSighting(seen sighting) {
	item := box.find(seen.item.id)
	if item == nil {
		return
	}
	if item.slot.onBase && (seen.fixed || seen.spent) {
		box.forget(item.slot) // its nonce is used for good
		return
	}
	if seen.forked {
		item.UsedBy = nil
	}
	if item.Offered && (seen.found || seen.lapsed) {
		item.Offered = false
		item.Unfixed = item.Unfixed || seen.found
	}
	switch {
	case seen.found && item.slot.onBase:
		item.Unfixed = true
		item.Declined = false
	case seen.run == runFailed && item.Position != nil:
		item.Retracted = true // a gate may have taken it since
	case seen.run == runFailed:
		item.Declined = true
	case seen.found:
		item.Unfixed = seen.run != runNonceUsed
	case seen.item.Unfixed:
		item.Unfixed = false
		item.Declined = item.Declined || item.Position == nil // a gate's confirmation outlives a reorg
	}
}

// submit sends a request to the base chain. If that refuses a transfer or deposit because its
// nonce is used, submit also returns a block by which it was, if it can tell.
func (w *Wallet) submit(ctx context.Context, signed *Signed) (client.Result, *blockRef) {
	tip := func() (protocol.Header, error) {
		briefly, cancel := optional(ctx, true)
		defer cancel()
		_, header, err := w.Base.Chain(briefly)
		return header, err // as it is: it only means that no block is named
	}
	if signed.Kind.OnRollup() {
		_ = w.Store.updateOutbox(func(box *outbox) error { // a failing disk must not shut the way to the queue
			if item := box.find(signed.ID); item != nil {
				item.Offered = true
			}
			return nil
		})
		return w.Base.Submit(ctx, signed.Encoded)[0], nil
	}
	before, beforeErr := tip()
	result := w.Base.Submit(ctx, signed.Encoded)[0]
	if beforeErr != nil || !errors.Is(result.Err, protocol.NonceUsed) {
		return result, nil
	}
	after, err := tip()
	if err != nil || after.Fork != before.Fork { // the refusal may be of another fork
		return result, nil
	}
	return result, &blockRef{Height: after.Height, Hash: after.Hash()}
}
