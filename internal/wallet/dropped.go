package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// confirmationsChecked is how many of the newest confirmations, and of the newest tickets, are asked about before a repeat is signed.
	confirmationsChecked = 32
	// secondTimeout is how long the operator gets when it is asked about a confirmation again, unless the command has less than twice that left.
	secondTimeout = 15 * time.Second
)

// findings is what has been heard of the requests that an order may repeat.
type findings struct {
	gone       outbox // dropped or lost
	unanswered outbox // confirmed, and the operator is now silent about them
	// unexecuted says that a base node shows that of all of them, so the operator cannot have forgotten one for being final.
	unexecuted bool
}

// checkConfirmed retracts the confirmed requests that an order may repeat, and that the operator has since dropped or lost.
// Whoever was given a request's bytes may have had it confirmed without the wallet's hearing of it, so those are asked about too.
// The rider may have heard that from her payee, who has the bytes. Forcing must work without the operator,
// so its silence retracts nothing (journal/bugs/N260-*.md).
func (w *Wallet) checkConfirmed(ctx context.Context, terms *Terms, payer account, order *Order) (findings, error) {
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	box.remove(func(item *outgoing) bool {
		forcedOnly := item.Position == nil && item.Unfixed // a block holds it, so checkBlocks has judged it
		return item.slot.account != payer || !item.isRepeatedBy(order) || forcedOnly || item.isWrittenOff() || item.Warned || item.request.Expiry < terms.deadBelow()
	})
	var found findings
	if len(box) == 0 || w.Gate == nil || payer.onBase {
		return found, nil
	}
	if terms.fromBase {
		briefly, cancel := optional(ctx, true)
		nonces, err := w.Base.Nonces(briefly, payer.key)
		cancel()
		found.unexecuted = err == nil
		box.remove(func(item *outgoing) bool { return found.unexecuted && !isFresh(nonces, item.slot.nonce) })
	}

	wait := optionalTimeout
	if order.Force {
		wait = followerWait(ctx)
	}
	confirmed := slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool { return item.Position == nil })
	tickets := slices.DeleteFunc(box, func(item *outgoing) bool { return item.Position != nil })
	w.askConfirmations(ctx, slices.Concat(confirmed.newest(confirmationsChecked), tickets.newest(confirmationsChecked)), wait, &found)
	return found, w.Store.retract(found.gone)
}

func (w *Wallet) askConfirmations(ctx context.Context, items outbox, wait time.Duration, found *findings) {
	briefly, cancel := context.WithTimeout(client.WithHedging(ctx), wait)
	defer cancel()
	answers := make([]client.Confirmation, len(items))
	failures := make([]error, len(items))
	var questions sync.WaitGroup
	for i, item := range items {
		questions.Go(func() { answers[i], failures[i] = w.Gate.Confirmation(briefly, item.id) })
	}
	questions.Wait()
	for i, item := range items {
		denied := errors.Is(failures[i], protocol.NotFound) || errors.Is(failures[i], client.ErrRecordsLost)
		switch {
		case answers[i].Dropped != "", denied && found.unexecuted && item.Position != nil: // it denies an unspent ticket too
			found.gone = append(found.gone, item)
		case failures[i] != nil && !denied && item.Position != nil && item.canStop():
			found.unanswered = append(found.unanswered, item)
		}
	}
}

func (s *Store) retract(gone outbox) error {
	if len(gone) == 0 {
		return nil
	}
	err := s.updateOutbox(func(box *outbox) error {
		for _, item := range *box {
			item.Retracted = item.Retracted || gone.find(item.id) != nil
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return nil
}

// checkUnanswered is for an order that needs the operator, once that has shown that it is there. It asks again about the
// confirmations that the operator was silent about. Any of them may be lost, so each that still has no answer stops one order.
func (w *Wallet) checkUnanswered(ctx context.Context, payer account, order *Order, first findings) error {
	doubtful := slices.DeleteFunc(first.unanswered, func(item *outgoing) bool { return item.Doubted })
	if doubtful.stopperOf(order) == nil {
		return nil
	}
	wait := secondTimeout
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/2)
	}
	found := findings{unexecuted: first.unexecuted}
	w.askConfirmations(ctx, doubtful, wait, &found)
	if found.unexecuted && len(found.gone) > 0 { // one may have become final, and been forgotten, since the base node was asked
		nonces, err := askTimed(ctx, w.timed(lookOptional), w.Base.Nonces, payer.key)
		found.gone.remove(func(item *outgoing) bool { return err == nil && !isFresh(nonces, item.slot.nonce) })
	}
	if ctx.Err() != nil { // she would not read of the stop
		return Unanswered("the operator", ctx.Err())
	}
	if err := w.Store.retract(found.gone); err != nil || len(found.unanswered) == 0 {
		return err
	}
	var stopper *outgoing
	err := w.Store.updateOutbox(func(box *outbox) error {
		silent := slices.DeleteFunc(slices.Clone(*box), func(item *outgoing) bool { return item.Doubted || found.unanswered.find(item.id) == nil })
		stopper = silent.stopperOf(order)
		if stopper != nil {
			stopper.Doubted = true
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if stopper == nil {
		return nil
	}
	return CheckUnanswered.With("the operator confirmed %s, and now does not answer about it. It can still be charged, even if it has not arrived. %s", stopper.describe(w.Names()), checkDeclinedRemedy)
}
