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

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These bound the nonce that a wallet takes on the word of the operator or a follower. One who could choose any
// would have the rider use up the last ones, and let the window slide past all below: then she could never force a payment again.
const (
	// maxNonceLead is how far that may be above the next nonce that a base node shows.
	maxNonceLead protocol.Nonce = 1 << 32
	// maxReportedNonce is the highest that it may be if no base node answers.
	maxReportedNonce protocol.Nonce = 1 << 62
)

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

// signWithNextNonce chooses a nonce and signs. The request takes the nonce of a declined one
// if there is any, whatever the network reports, and is in the outbox when this returns.
// It reports whether the very same bytes were there already, written off, as those of a quick repeat can be.
func (w *Wallet) signWithNextNonce(ctx context.Context, terms *Terms, signer protocol.Signer, order *Order, request *protocol.Request) (known bool, err error) {
	chain := terms.Params.Chain()
	payer := accountOf(chain, signer.Key(), order.Kind)
	toBase := payer.onBase || order.Force
	how := lookOptional
	if toBase {
		how = lookNeeded
	}
	var found findings
	if !order.NewNonce {
		if err := w.adoptForced(ctx, terms, payer, order, how); err != nil {
			return false, err
		}
		if err := w.checkBlocks(ctx, payer, order, how); err != nil {
			return false, err
		}
		if found, err = w.checkConfirmed(ctx, terms, payer, order); err != nil {
			return false, err
		}
		if err := w.checkDeclined(ctx, payer, order); err != nil {
			return false, err
		}
		if err := w.checkMissed(payer, order); err != nil {
			return false, err
		}
	}
	reported, err := w.reportedNonce(ctx, payer.key, order)
	if err != nil {
		return false, explain(err, &Signed{Request: *request})
	}
	if !order.Force {
		if err := w.checkUnanswered(ctx, payer, order, found); err != nil {
			return false, err
		}
	}
	if err := w.makeRoom(ctx, terms, payer); err != nil {
		return false, err
	}
	var comebacks map[protocol.Hash]comeback
	if !order.NewNonce {
		comebacks, err = w.findComebacks(ctx, payer, order, reported, how)
		if err != nil {
			return false, err
		}
	}
	fork := terms.fork
	if toBase { // the terms are older than any wait for a passphrase, or for a forced request
		if tip, err := w.timed(lookOptional).tip(ctx); err == nil {
			fork = tip.Fork
		}
	}
	var stop error
	err = w.Store.updateOutbox(func(box *outbox) error {
		for _, item := range *box {
			item.back = comebacks[item.id]
		}
		if first, second := box.twinsOf(payer, order, terms); first != nil {
			stop = w.stopForTwins(first, second)
			return nil
		}
		request.Nonce, err = w.Store.chooseNonce(*box, payer, order, reported)
		if err != nil {
			return err
		}
		request.Sign(chain, signer)
		same := box.find(request.ID(chain))
		for same != nil && same.isWrittenOff() && order.SignOnly && order.Expiry == nil {
			request.Expiry-- // so that the outbox can tell the ticket from the request that it replaces
			request.Sign(chain, signer)
			same = box.find(request.ID(chain))
		}
		if same != nil && !same.isWrittenOff() && !same.SignedOnly {
			// Paid bytes are confirmed as often as they are sent, so a second purchase would pass for paid.
			return errRepeatMustWait(request.Nonce)
		}
		if rival := box.rivalOf(order, slot{account: payer, nonce: request.Nonce}, terms); rival != nil {
			stop = w.stopFor(rival, order)
			return nil
		}
		box.noteLetBy(payer, order)
		known = same != nil
		item := &outgoing{Encoded: request.Encode(chain)}
		if order.SignOnly {
			item.handOut(known)
		}
		if toBase {
			item.offer(fork) // whoever is given the bytes can submit them
		}
		return box.put(item)
	})
	if err != nil {
		return false, fmt.Errorf("nothing was sent: %w", err)
	}
	return known, stop
}

// makeRoom forgets requests that can no longer be charged, if the outbox is full. It forgets no others, so it
// fails if the outbox is at its limit and no base node has answered.
func (w *Wallet) makeRoom(ctx context.Context, terms *Terms, payer account) error {
	box, _ := w.Store.readOutbox() // whoever adds to it reads it again, and reports a failure
	box.remove(func(item *outgoing) bool { return item.slot.chain != payer.chain })
	if len(box) >= outboxLimit && !terms.fromBase {
		return protocol.Unavailable.With("this command sent nothing: the wallet remembers %d requests, and only a base node (--base) can show which of them can no longer be charged", len(box))
	}
	if len(box) < outboxSize || !terms.fromBase {
		return nil
	}
	if w.Store.noteForgetting(anyRequests) != nil {
		return nil // which only makes the outbox longer
	}
	isDead := w.findDead(ctx, terms, payer)
	_ = w.Store.updateOutbox(func(box *outbox) error { // a failure only makes the outbox longer
		box.shrink(outboxSize, isDead)
		return nil
	})
	return nil
}

// findDead returns a test for the requests that a base node shows can no longer be charged. The terms must be a base node's.
func (w *Wallet) findDead(ctx context.Context, terms *Terms, payer account) func(*outgoing) bool {
	var nonces protocol.Nonces // none of which is used
	if w.Base != nil && !payer.onBase {
		briefly, cancel := optional(ctx, true)
		defer cancel()
		nonces, _ = w.Base.Nonces(briefly, payer.key) // silence only makes the outbox longer
	}
	return func(item *outgoing) bool {
		if item.slot.chain != payer.chain {
			return false
		}
		unjudged := item.Unfixed || item.Offered // it may have failed in the queue, and been charged since
		return item.request.Expiry < terms.deadBelow() || item.slot.account == payer && !isFresh(nonces, item.slot.nonce) && !unjudged && !item.Missed
	}
}

// replacedBy returns the declined request that an order most likely replaces, or nil.
// A nonce that is no longer open goes only to a repeat.
func (box outbox) replacedBy(payer account, order *Order, reported protocol.Nonce) *outgoing {
	const unrelated, samePayeeTaken, samePayeeOpen, sameAmountTaken, sameAmountOpen = 0, 1, 2, 3, 4
	isOpen := func(item *outgoing) bool {
		// On the base layer nothing shows whether a nonce below the next is in a gap.
		return box.isOpen(item.slot) && (!payer.onBase || item.slot.nonce >= reported)
	}
	likeness := func(item *outgoing) int {
		switch sameAmount := item.request.Amount == order.Amount; {
		case !item.isRepeatedBy(order):
			return unrelated
		case sameAmount && isOpen(item):
			return sameAmountOpen
		case sameAmount:
			return sameAmountTaken
		case isOpen(item):
			return samePayeeOpen
		}
		return samePayeeTaken
	}
	declined := box.declined(payer)
	declined.remove(func(item *outgoing) bool { return !item.isRepeatedBy(order) && !isOpen(item) })
	if len(declined) == 0 || order.NewNonce {
		return nil
	}
	return slices.MaxFunc(declined, func(a, b *outgoing) int { return cmp.Compare(likeness(a), likeness(b)) })
}

// chooseNonce returns the nonce of the request that an order replaces, or else a new one.
func (s *Store) chooseNonce(box outbox, payer account, order *Order, reported protocol.Nonce) (protocol.Nonce, error) {
	if replaced := box.replacedBy(payer, order, reported); replaced != nil {
		return replaced.slot.nonce, nil
	}
	for { // the counter knows nothing of nonces that were chosen by hand
		nonce, err := s.Reserve(payer.chain, payer.key, order.Kind, reported)
		if err != nil || len(box.inSlot(slot{account: payer, nonce: nonce})) == 0 {
			return nonce, err
		}
	}
}

// checkDeclined lets go of the declined nonces of the rollup that a base node shows to be used. Each may
// have been used by the very payment that the rider is about to replace, so it then fails, once,
// unless a base node also shows that it was used by a payment which she was told was taken.
// Those that this order does not stand for keep a stop for a later one.
func (w *Wallet) checkDeclined(ctx context.Context, payer account, order *Order) error {
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	declined := box.declined(payer)
	if len(declined) == 0 || w.Base == nil || payer.onBase {
		return nil
	}
	nonces, err := askTimed(ctx, w.timed(lookOptional), w.Base.Nonces, payer.key)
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
	var news string
	if len(declined) > 0 {
		news = w.newsOf(ctx, declined)
	}
	var stopper *outgoing
	// They stay in the outbox, or `status` would take them for another wallet's, and deny them, and adoptForced would find a forced one again.
	err = w.Store.updateOutbox(func(box *outbox) error {
		for _, item := range *box {
			if item.isWrittenOff() && used[item.slot] {
				item.Declined = false
				item.Retracted = false
				item.Unfixed = false
				item.Offered = false
				item.Warned = true
			}
		}
		if news != "" {
			box.noteMissed(declined)
			stopper = box.spendStop(payer, order)
		}
		return nil
	})
	switch {
	case news == "":
		return err
	case err != nil:
		return fmt.Errorf("%w (and the outbox cannot be written: %v)", w.warnOf(news, stopper), err)
	}
	return w.warnOf(news, stopper)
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

const checkDeclinedRemedy = "Nothing was signed. If this is a new payment, and not the same one again, run the command once more"

// warnOf stops an order for some news. It names the request whose stop that spends, if any, though the news is of others.
func (w *Wallet) warnOf(news string, stopper *outgoing) error {
	if stopper != nil && !strings.Contains(news, stopper.id.String()) {
		return CheckDeclined.With("%s was declined or reverted, and may have been charged since. Also, %s. %s", stopper.describe(w.Names()), news, checkDeclinedRemedy)
	}
	return CheckDeclined.With("%s. %s", news, checkDeclinedRemedy)
}

// newsOf says which of some declined requests, whose nonces are used, were charged, and which may have been.
func (w *Wallet) newsOf(ctx context.Context, declined outbox) string {
	var news []string
	charged := strings.Join(w.charged(ctx, declined), ", ")
	if charged != "" {
		news = append(news, "a request that was declined, or failed in the queue, has been charged after all: "+charged)
	}
	isCharged := func(item *outgoing) bool { return strings.Contains(charged, item.id.String()) }
	name := w.Names()
	for _, item := range declined {
		sharers := declined.inSlot(item.slot)
		if item != sharers[0] || slices.ContainsFunc(sharers, isCharged) {
			continue
		}
		var names []string
		for _, sharer := range sharers {
			names = append(names, sharer.describe(name))
		}
		sentence := "%s was declined, but its nonce has been used. Unless that was by another request, as from another device with this key, it was charged after all; see `kestrel balance`"
		if len(sharers) > 1 {
			sentence = "%s were declined, but the nonce that they share has been used. At most one of them was charged after all; `kestrel history` shows which, with a follower (--follower)"
		}
		news = append(news, fmt.Sprintf(sentence, strings.Join(names, ", and ")))
	}
	return strings.Join(news, ". Also, ")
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
		if err != nil {
			return 0, Unanswered("the operator; `kestrel force` works without it", err)
		}
		return w.believeNonce(ctx, key, nonce), nil
	}

	// Forcing must work with the operator and the followers dead. They are asked all the
	// same, since what a base node has executed is 40 blocks old.
	briefly, cancel := context.WithTimeout(client.WithHedging(ctx), followerWait(ctx))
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
	hearsay := min(max(confirmed, posted), executed.Leaf.NextNonce+maxNonceLead)
	return max(executed.Leaf.NextNonce, hearsay), nil
}

// believeNonce bounds the operator's word on an account's next nonce. It asks a base node only of one that is far beyond any honest count.
func (w *Wallet) believeNonce(ctx context.Context, key protocol.Key, reported protocol.Nonce) protocol.Nonce {
	if reported > maxNonceLead && w.Base != nil {
		executed, err := askTimed(ctx, w.timed(lookOptional), w.Base.RollupAccount, key)
		if err == nil {
			return min(reported, executed.Leaf.NextNonce+maxNonceLead)
		}
	}
	return min(reported, maxReportedNonce)
}
