package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The bytes of a request that a reorg has dropped are public, and stay valid. Nobody need have told
// the rider's wallet of that, so it looks before it signs (journal/bugs/B2-command-line-*.md).

// lookTimeout ends a call that a base node leaves unanswered, so that the next look can begin.
const lookTimeout = 30 * time.Second

// lookKind is what a look at the base chain is for.
type lookKind int

const (
	lookOptional lookKind = iota // an order that goes to the operator
	lookNeeded                   // an order that goes to the base chain
	lookWaiting                  // AwaitForced, which tells the rider nothing
)

// blockRef names a block on one fork.
type blockRef struct {
	Height protocol.Height `json:"height"`
	Hash   protocol.Hash   `json:"hash"`
}

// sighting is what the base chain shows of one request of the outbox.
type sighting struct {
	item   *outgoing
	found  bool   // a block holds it
	fixed  bool   // no reorg can reach that block
	spent  bool   // no reorg can reach its UsedBy
	forked bool   // a reorg has taken its UsedBy
	lapsed bool   // no block can take it any more
	fork   uint64 // of the tip
	run    forcedRun
}

// endsSlot reports whether the nonce of a transfer or deposit is used for good, so that the outbox can forget it.
func (s sighting) endsSlot() bool { return s.item.slot.onBase && (s.fixed || s.spent) }

// forcedRun is what is known of a payment's or a burn's run from the queue. Its bytes are public, and stay valid
// if it fails. The rider may hear of that from her payee. So from the moment that it may have run, on any fork, nothing
// that may repeat it is signed until a base node has executed that run. Unless the receipt then shows a success,
// it is a declined request like any other (journal/bugs/N92-*.md).
type forcedRun int

const (
	runAwaited   forcedRun = iota // no fork has run it
	runUnjudged                   // it may have run, and no base node has executed that
	runFailed                     // or else the receipt is lost
	runSucceeded                  // or else the rider knows that a gate took it first
)

// ErrForcedUnjudged says that an order may repeat a forced request that may have failed. AwaitForced waits until that is known.
var ErrForcedUnjudged = protocol.Unavailable.With("nothing was signed")

func (w *Wallet) errForcedUnjudged(forced *outgoing) error {
	return fmt.Errorf("%w: %s may have run from the queue, and failed. So that you cannot be charged twice, this must wait "+
		"until a base node shows how it went, %d blocks after its batch; payments to others need not wait", ErrForcedUnjudged, forced.describe(w.Names()), protocol.MaxReorgDepth)
}

// AwaitForced returns once Sign would no longer refuse an order with ErrForcedUnjudged. It reports whether that was before ctx ended.
func (w *Wallet) AwaitForced(ctx context.Context, key protocol.Key, order Order) bool {
	signer := accountOf(w.terms.Params.Chain(), key, order.Kind)
	for light.Pause(ctx, w.BlockTime()) == nil {
		err := w.checkBlocks(ctx, signer, &order, lookWaiting)
		if !errors.Is(err, protocol.Unavailable) { // silence costs only time
			return true
		}
	}
	return false
}

// checkBlocks looks on the base chain for the requests that an order may repeat, and their rivals. One that a reorg has
// dropped becomes declined, as does a forced one that has failed. On the base layer it also does what checkDeclined does on the rollup.
// Unless the base chain is needed, its silence stops only a repeat that it leaves unguarded.
func (w *Wallet) checkBlocks(ctx context.Context, signer account, order *Order, how lookKind) error {
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	declined := box.declined(signer)
	needed := map[slot]bool{}
	for _, item := range declined {
		needed[item.slot] = needed[item.slot] || item.isRepeatedBy(order)
	}
	box.remove(func(item *outgoing) bool {
		matters := item.isRepeatedBy(order) || needed[item.slot]
		inDoubt := (item.Unfixed || item.Offered) && matters || signer.onBase && len(declined.inSlot(item.slot)) > 0
		return item.slot.account != signer || !inDoubt
	})
	if len(box) == 0 {
		return nil
	}
	if w.Base == nil {
		return w.refuseUnseen(box)
	}
	sightings, unanswered := lookFor(ctx, w.timed(how), box)
	if slices.ContainsFunc(sightings, sighting.endsSlot) {
		if err := w.Store.noteForgetting(baseRequests); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
	}

	var charged []string
	var missed outbox
	name := w.Names()
	for _, seen := range sightings {
		if signer.onBase && seen.found && declined.find(seen.item.id) != nil {
			charged = append(charged, seen.item.describe(name))
			missed = append(missed, seen.item)
		}
	}
	var stopper *outgoing
	// What was answered is kept, so that the next look has less to ask.
	err := w.Store.updateOutbox(func(box *outbox) error {
		if len(missed) > 0 {
			box.noteMissed(missed)
			stopper = box.spendStop(signer, order)
		}
		for _, seen := range sightings {
			box.noteSighting(seen)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if len(charged) > 0 {
		return w.warnOf("a request that was declined or reverted has been charged after all: "+strings.Join(charged, ", "), stopper)
	}
	if unanswered != nil && how != lookOptional {
		return Unanswered("the base chain", unanswered)
	}
	for _, seen := range sightings {
		if seen.run == runUnjudged && !seen.item.isWrittenOff() {
			return w.errForcedUnjudged(seen.item)
		}
	}
	return w.refuseUnseen(box[len(sightings):])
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

// timedBase gives each call to the base chain a timeout of its own, unless that is 0. One for a whole
// look would never be met by a rider who is far away and has many requests to ask about.
type timedBase struct {
	base    *client.Base
	timeout time.Duration
	// silent says that the base chain has let its head start pass, and that this look can do without it.
	// Only then is it given less time for a short command, so no check is skipped for a node that is merely slow.
	silent bool
}

func (w *Wallet) timed(how lookKind) timedBase {
	timeouts := map[lookKind]time.Duration{lookOptional: optionalTimeout, lookWaiting: lookTimeout}
	return timedBase{base: w.Base, timeout: timeouts[how], silent: how == lookOptional && !w.terms.fromBase}
}

func (b timedBase) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if b.silent {
		return context.WithTimeout(client.WithHedging(ctx), followerWait(ctx))
	}
	if b.timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(client.WithHedging(ctx), b.timeout)
}

func (b timedBase) tip(ctx context.Context) (protocol.Header, error) {
	ctx, cancel := b.limit(ctx)
	defer cancel()
	_, tip, err := b.base.Chain(ctx)
	return tip, err // as it is: the caller says what was asked
}

// askTimed makes one call of a timedBase.
func askTimed[Question, Answer any](ctx context.Context, b timedBase, call func(context.Context, Question) (Answer, error), question Question) (Answer, error) {
	ctx, cancel := b.limit(ctx)
	defer cancel()
	return call(ctx, question)
}

// lookFor asks the base chain about each of some requests of one account, in their order.
// If it does not answer for one, the sightings of those before it come with the error.
func lookFor(ctx context.Context, b timedBase, items outbox) ([]sighting, error) {
	// The tip comes first: height never falls, so whatever is found is at least as deep as it then looks.
	tip, err := b.tip(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking for the tip: %w", err)
	}
	isFixed := func(height protocol.Height) bool { return height+protocol.MaxReorgDepth <= tip.Height }
	var sightings []sighting
	for _, item := range items {
		at, err := askTimed(ctx, b, b.base.FindRequest, item.id)
		if err != nil && !errors.Is(err, protocol.NotFound) {
			return sightings, fmt.Errorf("looking for %v: %w", item.id, err)
		}
		seen := sighting{item: item, found: err == nil, fixed: err == nil && isFixed(at.Height)}
		seen.lapsed = item.request.Expiry < tip.Settled.Clock
		seen.fork = tip.Fork
		if seen.found && !item.slot.onBase {
			seen.run, err = judgeRun(ctx, b, item, at, &tip)
			if err != nil {
				return sightings, err
			}
		}
		if item.UsedBy != nil && isFixed(item.UsedBy.Height) {
			header, err := askTimed(ctx, b, b.base.Header, item.UsedBy.Height)
			if err != nil {
				return sightings, fmt.Errorf("asking for header %d: %w", item.UsedBy.Height, err)
			}
			seen.spent = header.Hash() == item.UsedBy.Hash
			seen.forked = !seen.spent
		}
		sightings = append(sightings, seen)
	}
	return sightings, nil
}

// judgeRun says how far a request that is in the queue has got. Nobody but a base node is asked.
func judgeRun(ctx context.Context, b timedBase, item *outgoing, at client.Inclusion, tip *protocol.Header) (forcedRun, error) {
	if at.Height > tip.Inbox.Clock {
		// A reorg can take back the batch that ran it, but cannot by then reach its own block.
		header, err := askTimed(ctx, b, b.base.Header, at.Height)
		if err != nil {
			return 0, fmt.Errorf("asking for header %d: %w", at.Height, err)
		}
		if header.Fork == tip.Fork {
			return runAwaited, nil
		}
		return runUnjudged, nil
	}
	receipt, err := askTimed(ctx, b, b.base.QueueReceipt, at.QueueIndex)
	switch {
	case err != nil:
		return 0, fmt.Errorf("asking for the receipt of queue entry %d: %w", at.QueueIndex, err)
	case receipt.Missing:
		return runFailed, nil
	case receipt.ID != item.id:
		return runUnjudged, nil
	case receipt.Failure == "", receipt.Failure == protocol.NonceUsed && item.Position != nil:
		return runSucceeded, nil
	}
	return runFailed, nil
}

func (box *outbox) noteSighting(seen sighting) {
	item := box.find(seen.item.id)
	if item == nil {
		return
	}
	if seen.endsSlot() {
		// Its nonce is used for good, and only the stop of the request that used it is worth keeping.
		kept := seen.fixed && item.Missed
		box.remove(func(other *outgoing) bool { return other.slot == item.slot && (other != item || !kept) })
		if !kept {
			return
		}
	}
	if seen.found {
		item.SignedOnly = false
	}
	if seen.forked {
		item.UsedBy = nil
	}
	switch {
	case !item.Offered:
	case seen.found || seen.lapsed:
		item.Offered = false
		item.Unfixed = item.Unfixed || seen.found
	case seen.fork != item.OfferedOn:
		// A block may have had it. With no reorg it is only not there yet, like that of a command which runs beside this one.
		item.Offered = !item.Unfixed && item.Position == nil
		item.Retracted = item.Retracted || item.Position == nil
	}
	switch {
	case seen.found && item.slot.onBase:
		item.Unfixed = true
		item.Declined = false
		item.Retracted = false
	case seen.run == runFailed && item.Position != nil:
		item.Retracted = true // a gate may have taken it since
	case seen.run == runFailed:
		item.Declined = true
	case seen.found:
		item.Unfixed = seen.run != runSucceeded
	case seen.item.Unfixed:
		item.Unfixed = false
		item.Declined = item.Declined || item.Position == nil // a gate's confirmation outlives a reorg
	}
}

// submit sends a request to the base chain. If that refuses a transfer or deposit because its
// nonce is used, submit also returns a block by which it was, if it can tell.
func (w *Wallet) submit(ctx context.Context, terms *Terms, signed *Signed) (client.Result, *blockRef) {
	tip := func() (protocol.Header, error) {
		briefly, cancel := optional(ctx, true)
		defer cancel()
		_, header, err := w.Base.Chain(briefly)
		return header, err // as it is: it only means that no block is named
	}
	if box, _ := w.Store.readOutbox(); box.find(signed.ID) == nil || !box.find(signed.ID).Offered {
		_ = w.Store.updateOutbox(func(box *outbox) error { // a failing disk must not shut the way to the base chain
			item := cmp.Or(box.find(signed.ID), &outgoing{Encoded: signed.Encoded})
			item.offer(terms.fork)
			return box.put(item)
		})
	}
	if signed.Kind.OnRollup() {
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
