package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Of two requests with one nonce at most one is paid, so at most one of their commands may end well. The wallet
// therefore never chooses the nonce of a rival, which is a request that may yet be paid with no word to the contrary,
// unless whoever gets the new request has taken the rival, and so will refuse it. A repeat needs that very nonce, and
// so stops, every time: only --nonce shows that the rider has been told (journal/bugs/N276-*.md).

// comeback is what a look has just shown of a payment or burn that was written off.
type comeback int

const (
	notBack     comeback = iota
	backPassed           // the next nonce is said to be above its own, which it or another may have used
	backTaken            // the operator says that it has confirmed it, or a batch has run it and no base node has judged that
	backInQueue          // the queue has it, and nobody has said that it failed there
)

// isRival reports whether a request may be paid, as far as the rider has been told or a look has shown.
func (o *outgoing) isRival(terms *Terms) bool {
	mayBePaid := !o.isWrittenOff() || o.Offered || o.Reissued && !o.Declined || o.back != notBack
	return mayBePaid && o.request.Expiry >= terms.deadBelow() || o.back == backPassed
}

// bars reports whether an order with a rival's nonce will be refused, if the rival has truly been taken.
func (o *outgoing) bars(order *Order) bool {
	switch {
	case order.isUnanswered():
		return false
	case o.slot.onBase:
		return o.Unfixed && !o.isWrittenOff()
	case o.isWrittenOff():
		return o.back == backTaken
	}
	return o.Position != nil && !o.Unfixed && !o.Offered // it may have been forced because its confirmation was dropped
}

// isUnanswered reports whether an order's command ends well before anybody has checked its nonce.
func (order *Order) isUnanswered() bool { return order.SignOnly || order.Force }

// rivalOf returns a rival in a slot that keeps the wallet from giving it to an order, or nil.
func (box outbox) rivalOf(order *Order, s slot, terms *Terms) *outgoing {
	for _, item := range box.inSlot(s) {
		if item.isRival(terms) && !item.bars(order) {
			return item
		}
	}
	return nil
}

// stopFor says why an order is not signed. If the rival is the very request that the order may repeat, and is in the
// queue, the rider has now been told so. It is then no longer written off, and a further order is a payment of its own.
func (w *Wallet) stopFor(rival *outgoing, order *Order) error {
	name := rival.describe(w.Names())
	if rival.back == backInQueue && rival.isRepeatedBy(order) && rival.Position == nil {
		rival.Declined = false
		rival.Retracted = false
		rival.Offered = false
		rival.Unfixed = true
		return CheckDeclined.With("a request that was missing, declined or reverted has entered the queue after all: %s. %s", name, checkDeclinedRemedy)
	}
	replace := fmt.Sprintf("To sign this in its place, so that only one of the two can be paid, add --nonce %d", rival.slot.nonce)
	if rival.SignedOnly {
		replace = fmt.Sprintf("If it has been used, `kestrel status %v` can end the wait. %s", rival.id, replace)
	}
	if rival.back == backPassed {
		return CheckDeclined.With("this repeats %s, and so that you cannot be charged twice it needs that one's nonce, which may have been used since. Nothing was signed. "+
			"If it has, a base node (--base) shows that some %d blocks after it has run. %s", name, protocol.MaxReorgDepth, replace)
	}
	if rival.isWrittenOff() && rival.back == notBack {
		return CheckDeclined.With("%s has not been seen in a block, and may still be on its way. Nothing was signed. If it is still to be sent, wait until a block has it. %s", name, replace)
	}
	return CheckDeclined.With("this repeats a declined or reverted request to the same payee, and so that you cannot be charged twice it needs that one's nonce. "+
		"But %s has the nonce, and may be paid. Nothing was signed. Wait until a base node (--base) shows which request used the nonce, some %d blocks after it has run. %s",
		name, protocol.MaxReorgDepth, replace)
}

// findComebacks asks about the written-off payments and burns whose nonce an order would take. Anybody who has
// their bytes may have sent them again. On the base layer checkBlocks has done so.
func (w *Wallet) findComebacks(ctx context.Context, payer account, order *Order, reported protocol.Nonce, how lookKind) (map[protocol.Hash]comeback, error) {
	if payer.onBase {
		return nil, nil
	}
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	found := map[protocol.Hash]comeback{}
	asked := map[slot]bool{}
	for {
		replaced := box.replacedBy(payer, order, 0)
		if replaced == nil || asked[replaced.slot] {
			return found, nil
		}
		asked[replaced.slot] = true
		holders := box.inSlot(replaced.slot)
		holders.remove(func(item *outgoing) bool { return !item.isWrittenOff() || item == replaced })
		holders = append(holders.newest(declinedPerNonce), replaced)
		failures := make([]error, len(holders))
		var questions sync.WaitGroup
		for i, item := range holders {
			questions.Go(func() { item.back, failures[i] = w.askIfBack(ctx, item, order, how) })
		}
		questions.Wait()
		if err := cmp.Or(failures...); err != nil && how == lookNeeded {
			return nil, Unanswered("the base chain", err)
		}
		for _, item := range holders {
			if order.isUnanswered() && item.slot.nonce < reported {
				item.back = max(item.back, backPassed)
			}
			found[item.id] = item.back
		}
	}
}

// askIfBack asks the base chain, and the operator too unless that is about to judge the order. Its silence shows nothing.
func (w *Wallet) askIfBack(ctx context.Context, item *outgoing, order *Order, how lookKind) (comeback, error) {
	var confirmed comeback
	var question sync.WaitGroup
	if w.Gate != nil && order.isUnanswered() {
		question.Go(func() {
			briefly, cancel := context.WithTimeout(client.WithHedging(ctx), followerWait(ctx))
			defer cancel()
			confirmation, err := w.Gate.Confirmation(briefly, item.id)
			if err == nil && confirmation.Dropped == "" {
				confirmed = backTaken
			}
		})
	}
	queued, err := w.askIfQueued(ctx, item, how)
	question.Wait()
	return max(queued, confirmed), err
}

func (w *Wallet) askIfQueued(ctx context.Context, item *outgoing, how lookKind) (comeback, error) {
	if w.Base == nil {
		return notBack, nil
	}
	b := w.timed(how)
	at, err := askTimed(ctx, b, b.base.FindRequest, item.id)
	if errors.Is(err, protocol.NotFound) {
		return notBack, nil
	}
	if err != nil {
		return notBack, fmt.Errorf("looking for %v: %w", item.id, err)
	}
	tip, err := b.tip(ctx)
	if err != nil {
		return notBack, fmt.Errorf("asking for the tip: %w", err)
	}
	run, err := judgeRun(ctx, b, item, at, &tip)
	switch {
	case err != nil || run == runFailed:
		return notBack, err
	case run == runUnjudged && item.Declined && at.Height <= tip.Inbox.Clock:
		return backTaken, nil // this may be the run that she was told had failed
	}
	return backInQueue, nil
}

// noteReplacement puts a request whose nonce the rider chose in the outbox, if it takes the place of one that is there.
// It reports whether the very same bytes were there already.
func (w *Wallet) noteReplacement(terms *Terms, order *Order, encoded []byte, toBase bool) (known bool) {
	item := &outgoing{Encoded: encoded}
	box, _ := w.Store.readOutbox() // --nonce must work whatever the disk does
	if item.decode() != nil || len(box.inSlot(item.slot)) == 0 || len(box) >= outboxLimit {
		return box.find(item.id) != nil
	}
	if toBase {
		item.offer(terms.fork)
	}
	_ = w.Store.updateOutbox(func(box *outbox) error {
		same := box.find(item.id)
		if same != nil && !same.isWrittenOff() {
			return nil
		}
		if order.SignOnly {
			item.handOut(same != nil)
		}
		return box.put(item)
	})
	return box.find(item.id) != nil
}
