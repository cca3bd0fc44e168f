package wallet

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/light"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Status asks the follower about a request, then the base chain, then the
// operator, until one knows it. It says protocol.NotFound only if all answered.
func (w *Wallet) Status(ctx context.Context, id protocol.Hash) (*Status, error) {
	return w.status(ctx, id, nil)
}

// status is Status, spared from downloading a block if the request is known.
func (w *Wallet) status(ctx context.Context, id protocol.Hash, known *Signed) (*Status, error) {
	type source struct {
		party   string
		present bool
		ask     func(context.Context, protocol.Hash, *Signed) (*Status, error)
	}
	sources := slices.DeleteFunc([]source{
		{"the follower", w.Follower != nil, w.askFollower},
		{"the base chain", w.Base != nil && (known == nil || known.ToBase), w.askBase},
		{"the operator", w.Gate != nil && (known == nil || !known.ToBase), w.askOperator},
	}, func(s source) bool { return !s.present })

	var reverted *Status
	var silence error
	for _, source := range sources {
		ctx, cancel := optional(ctx, len(sources) > 1)
		status, err := source.ask(ctx, id, known)
		cancel()
		switch {
		case err == nil && status.State == StateReverted:
			reverted = status // it may be back on the chain already, or still confirmed
		case err == nil:
			return status.advise(), nil
		case !errors.Is(err, protocol.NotFound):
			silence = cmp.Or(silence, Unanswered(source.party, err))
		}
	}
	if reverted != nil {
		return reverted.advise(), nil
	}
	if w.Follower == nil {
		return nil, cmp.Or(silence, protocol.NotFound.With("%v was not found, but only a follower (--follower) knows of final payments", id))
	}
	return nil, cmp.Or(silence, protocol.NotFound.With("nothing is known of %v", id))
}

func (w *Wallet) askFollower(ctx context.Context, id protocol.Hash, _ *Signed) (*Status, error) {
	response, err := w.Follower.Status(ctx, id)
	if err != nil {
		return nil, err
	}
	status := fromReceipt(response.Receipts[0], response.Height)
	if status.State == "" {
		return nil, protocol.NotFound
	}
	return status, nil
}

func (w *Wallet) askBase(ctx context.Context, id protocol.Hash, known *Signed) (*Status, error) {
	params, tip, err := w.Base.Chain(ctx)
	if err != nil {
		return nil, err
	}
	at, err := w.Base.FindRequest(ctx, id)
	if err != nil {
		return nil, err
	}
	if known == nil {
		block, err := w.Base.Block(ctx, at.Height)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.ID == id && tx.Request != nil })
		if i < 0 {
			return nil, protocol.Unavailable.With("a reorg has just moved it")
		}
		known = &Signed{Request: *block.Txs[i].Request}
	}
	status := describe(id, &known.Request)
	status.Height = max(tip.Height, at.Height)
	status.includedAt(at, &params)
	if known.Kind.Queued() && at.Height <= tip.Inbox.Clock {
		processed, err := light.ProcessedAt(ctx, w.Base, &tip, at.Height)
		if err != nil {
			return nil, err
		}
		status.postedAt(processed)
		status.Unjudged = known.Kind != protocol.KindDeposit
	}
	if status.burns() && status.State == StateFinal {
		return status, w.judgeBurn(ctx, status)
	}
	return status, nil
}

// judgeBurn tells from the base chain alone how a final burn or exit went.
func (w *Wallet) judgeBurn(ctx context.Context, status *Status) error {
	burn, err := w.findBurn(ctx, status)
	switch {
	case errors.Is(err, protocol.TooLarge):
		return nil // it stays unjudged
	case errors.Is(err, protocol.NotFound) && status.is(protocol.KindExit):
		status.Failure = protocol.InsufficientFunds // the only way for one to fail
	case errors.Is(err, protocol.NotFound):
		status.Failure = NoEffect
	case err != nil:
		return err
	}
	status.Unjudged = false
	status.Amount = cmp.Or(burn.Amount, status.Amount)
	if burn.paid != 0 {
		status.State = StateClaimed
		status.ClaimHeight = burn.paid
	}
	return nil
}

func (w *Wallet) askOperator(ctx context.Context, id protocol.Hash, known *Signed) (*Status, error) {
	response, err := w.Gate.Confirmation(ctx, id)
	if err != nil {
		return nil, err
	}
	status := &Status{ID: id}
	if known != nil {
		status = describe(id, &known.Request)
	}
	if response.Dropped == "" {
		status.State, status.Position = StateConfirmed, new(protocol.Position(response.Position))
	} else {
		status.State, status.Failure, status.Provisional = StateDropped, protocol.Code(response.Dropped), response.Provisional
	}
	return status, nil
}

// CanAwait fails if the wallet could never see a request get as far as a tier.
func (w *Wallet) CanAwait(toBase bool, tier Tier) error {
	if toBase || tier == TierConfirmed {
		return nil
	}
	return w.NeedFollower()
}

// revertedPatience is how many blocks a reverted request gets to come back, from
// the pool or from whoever holds its bytes.
const revertedPatience = 16

// Await reports a request's status until it reaches a tier, or is dropped for
// good. Given the signed request, it puts back one that a reorg takes off the
// base chain. Without it, it gives up on one that stays reverted. The last status
// seen comes with any error.
func (w *Wallet) Await(ctx context.Context, last *Status, signed *Signed, tier Tier, report func(*Status)) (*Status, error) {
	for unreverted := time.Now(); !last.Reached(tier) && (last.State != StateDropped || last.Provisional); {
		if last.State != StateReverted || signed != nil {
			unreverted = time.Now()
		} else if time.Since(unreverted) > revertedPatience*w.BlockTime() {
			return last, protocol.OutcomeUnknown.With("%v was reverted, and has not come back in %d blocks; it still can, if the same bytes are sent again", last.ID, revertedPatience)
		}
		report(last)
		if light.Pause(ctx, w.BlockTime()) != nil {
			return last, protocol.OutcomeUnknown.With("%v is %s, and not yet %s; keep waiting with `kestrel status %[1]v --wait=%[3]s`", last.ID, last.State, tier)
		}
		status, err := w.status(ctx, last.ID, signed)
		if errors.Is(err, protocol.NotFound) && (last.QueueHeight != 0 || last.is(protocol.KindTransfer)) {
			gone := *last
			gone.State, gone.Depth, gone.BlocksLeft = StateReverted, 0, 0
			status, err = gone.advise(), nil
		}
		if err != nil {
			continue // silence costs only time
		}
		if last = status; last.State == StateReverted && signed != nil && signed.ToBase {
			report(last)
			if status, err = w.Send(ctx, signed); err == nil {
				last = status
			} else if protocol.CodeOf(err).Class() == protocol.Refused {
				return last, err
			}
		}
	}
	return last, last.Err()
}

// History returns a page of an account's requests, newest first, and the cursor
// of the next page if there is one.
func (w *Wallet) History(ctx context.Context, key protocol.Key, cursor string, limit int) ([]*Status, string, error) {
	if err := w.NeedFollower(); err != nil {
		return nil, "", err
	}
	page, err := w.Follower.History(ctx, key, cursor, limit)
	if err != nil {
		return nil, "", Unanswered("the follower", err)
	}
	// A history is of the rollup alone, and does not say which burns were claimed.
	var burns []protocol.Hash
	var places []int
	for i, status := range fromReceipts(page.Receipts, 0) {
		if status.burns() && status.State == StateFinal && status.Failure == "" {
			burns, places = append(burns, status.ID), append(places, i)
		}
	}
	latest, err := w.Follower.Status(ctx, burns...)
	if err != nil {
		return nil, "", Unanswered("the follower", err)
	}
	for n, receipt := range latest.Receipts {
		page.Receipts[places[n]] = receipt
	}
	return fromReceipts(page.Receipts, latest.Height), page.Cursor, nil
}

// Update is one message of a follower's stream.
type Update struct {
	Height protocol.Height `json:"height"`
	// VoidAbove, if set, takes back all that was said of the blocks above it, except that something is final.
	VoidAbove *uint64   `json:"void_above,omitempty"`
	Events    []*Status `json:"events"`
	Cursor    string    `json:"cursor"`
}

// Watch hands over the events of some accounts, or everyone's, after a cursor.
func (w *Wallet) Watch(ctx context.Context, cursor string, keys []protocol.Key, handle func(Update) error) error {
	if err := w.NeedFollower(); err != nil {
		return err
	}
	return w.Follower.Watch(ctx, cursor, keys, func(m *kestrelv1.WatchResponse) error {
		return handle(Update{protocol.Height(m.Height), m.VoidAbove, fromReceipts(m.Events, m.Height), m.Cursor})
	})
}

func fromReceipts(receipts []*kestrelv1.Receipt, height uint64) []*Status {
	list := make([]*Status, len(receipts))
	for i, receipt := range receipts {
		list[i] = fromReceipt(receipt, height).advise()
	}
	return list
}
