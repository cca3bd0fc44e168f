package clerk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrFinalityLost ends an office whose log may call paid, repaid or refunded what the chain has undone.
var ErrFinalityLost = errors.New("the base chain has lost final blocks")

// reading is where the log stands with one account of the agency's.
type reading struct {
	account protocol.Key
	epoch   booklog.Epoch
	payees  []protocol.Key
	last    chainMark
	holes   []hole
	isNew   bool // the log has neither any account nor any older books

	hasFares bool // some payment has been read
}

// ReadChain copies what has finally moved the agency's money into the log, where it outlasts the followers' history.
// It skips the blocks that the follower no longer has, and asks for those again each time.
func (c *Clerk) ReadChain(ctx context.Context) error {
	readings, err := c.readings(ctx)
	if err != nil {
		return err
	}
	state, err := c.Base.State(ctx)
	if err != nil {
		return fmt.Errorf("asking for the tip: %w", err)
	}
	if state.Params.Chain() != c.Chain {
		return protocol.WrongChain.With("the base nodes are of chain %v", state.Params.Chain())
	}
	final := chainMark{Height: state.Tip.Height.Minus(protocol.FinalityDepth)}
	final.Clock, err = FinalClock(ctx, c.Base, &state)
	if err != nil {
		return err
	}
	final.Hash, err = c.hashAt(ctx, final.Height)
	if err != nil {
		return err
	}
	for _, r := range readings { // after the new mark, so that a loss between the two is seen too
		if err := c.checkFinality(ctx, r.last, state.Tip.Height); err != nil {
			return err
		}
	}
	for _, r := range readings {
		if err := c.readAccount(ctx, r, final); err != nil {
			return fmt.Errorf("reading the statement of %v from block %d: %w", r.account, r.last.Height+1, err)
		}
	}
	return nil
}

func (c *Clerk) readings(ctx context.Context) (readings []*reading, err error) {
	err = c.read(ctx, func(view booklog.View) error {
		prices, err := readPrices(view)
		if err != nil {
			return err
		}
		_, isCarried, err := first(view, shelfCarried.name())
		if err != nil {
			return err
		}
		_, isBegun, err := first(view, shelfChain.name())
		if err != nil {
			return err
		}
		for _, account := range c.accounts(prices) {
			r := &reading{account: account, epoch: view.Epoch(), payees: prices.Payees()}
			r.last, err = readChainMark(view, account)
			if err != nil {
				return err
			}
			r.holes, err = readHoles(view, account)
			if err != nil {
				return err
			}
			r.isNew = !isCarried && !isBegun
			readings = append(readings, r)
		}
		return nil
	})
	return readings, err
}

func (c *Clerk) hashAt(ctx context.Context, height protocol.Height) (protocol.Hash, error) {
	header, err := c.Base.Header(ctx, height)
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("asking for the header of block %d: %w", height, err)
	}
	return header.Hash(), nil
}

func (c *Clerk) checkFinality(ctx context.Context, last chainMark, tip protocol.Height) error {
	lost := fmt.Errorf("%w, block %d among them", ErrFinalityLost, last.Height)
	if tip < last.Height {
		return lost
	}
	hash, err := c.hashAt(ctx, last.Height)
	if err == nil && last.Height > 0 && hash != last.Hash {
		return lost
	}
	return err
}

func (c *Clerk) readAccount(ctx context.Context, r *reading, final chainMark) error {
	if final.Height <= r.last.Height {
		return nil
	}
	from := r.last.Height + 1
	var entries []booklog.Entry
	_, err := c.copyStatement(ctx, r, blocks{from, final.Height})
	if errors.Is(err, protocol.Pruned) {
		var floor protocol.Height
		floor, err = c.copyStatement(ctx, r, blocks{0, final.Height})
		if floor >= from {
			entries = append(entries, booklog.Entry{Name: shelfSkipped.name(r.account[:], number(from), number(floor)), Body: number(r.last.Clock)})
		}
	}
	if err != nil {
		return err
	}
	if r.isNew && (r.hasFares || len(entries) > 0) { // so books may have been lost, and the gates of these tickets may have been retired or emptied since
		entries = append(entries, gapEntry(ledger.Gap{Through: final.Height}))
	}
	body, _ := json.Marshal(final) // it is plain data
	if err := c.append(ctx, r.epoch, append(entries, booklog.Entry{Name: shelfChain.name(r.account[:], mark(final.Height)), Body: body})...); err != nil {
		return err
	}
	return c.fillHoles(ctx, r)
}

func (c *Clerk) fillHoles(ctx context.Context, r *reading) error {
	for _, hole := range r.holes {
		_, err := c.copyStatement(ctx, r, hole.blocks)
		if errors.Is(err, protocol.Pruned) {
			c.Follower.Skip() // another may keep more
			continue
		} else if err != nil {
			return err
		}
		if err := c.append(ctx, r.epoch, booklog.Entry{Name: shelfFilled.name(r.account[:], number(hole.from), number(hole.through))}); err != nil {
			return err
		}
	}
	return nil
}

// FinalClock returns the expiry below which every request has run by the final block, or never will. From version 5 that of a tap goes by the batch clock.
func FinalClock(ctx context.Context, base Base, state *client.ChainState) (protocol.Height, error) {
	if state.FinalMandate.Version5From == protocol.Never {
		return state.Tip.Settled.Clock, nil
	}
	final := state.Tip.Height.Minus(protocol.FinalityDepth)
	header, err := base.Header(ctx, final)
	if err != nil {
		return 0, fmt.Errorf("asking for the header of block %d: %w", final, err)
	}
	return min(header.Inbox.BatchClock, state.Tip.Settled.Clock), nil
}

// copyStatement begins with the follower's oldest block, if it is given 0. It returns the one before its first.
func (c *Clerk) copyStatement(ctx context.Context, r *reading, span blocks) (before protocol.Height, err error) {
	request := &kestrelv1.GetStatementRequest{Key: r.account.String(), FromHeight: uint64(span.from), ToHeight: new(uint64(span.through))}
	for request != nil {
		page, err := c.Follower.Statement(ctx, request)
		if err != nil {
			return 0, err // as it is: the caller says which statement
		}
		if request.Cursor == "" {
			before = protocol.Height(page.GetPeriod().GetOpeningHeight())
			if closing := page.GetPeriod().GetClosingHeight(); closing != request.GetToHeight() {
				c.Follower.Skip()
				return 0, protocol.Unavailable.With("the follower's final block is only %d", closing)
			}
		}
		var entries []booklog.Entry
		for _, line := range page.GetLines() {
			facts, err := c.factsOf(r, line)
			if err != nil {
				return 0, err
			}
			r.hasFares = r.hasFares || len(facts.Payments) > 0
			entries = append(entries, entriesOf(facts)...)
		}
		if len(entries) > 0 {
			if err := c.append(ctx, r.epoch, entries...); err != nil {
				return 0, err
			}
		}
		request = nil
		if page.GetCursor() != "" {
			request = &kestrelv1.GetStatementRequest{Key: r.account.String(), Cursor: page.GetCursor()}
		}
	}
	return before, nil
}

// factsOf reads a line of the statement of one of the agency's accounts. What the float has covered is left out: it is the operator's advance, and no rider's credit.
func (c *Clerk) factsOf(r *reading, line *kestrelv1.StatementLine) (*ledger.Facts, error) {
	isIn := line.GetChange() > 0
	if kind := line.GetKind(); kind == "top-up" || kind == "exit" || isIn && !slices.Contains(r.payees, r.account) {
		return &ledger.Facts{}, nil
	}
	other, keyErr := protocol.ParseKey(line.GetCounterparty())
	id, idErr := protocol.ParseHash(line.GetId())
	var order protocol.Order
	var sale protocol.Hash
	var orderErr, saleErr error
	if line.GetOrder() != "" {
		order, orderErr = protocol.ParseOrder(line.GetOrder())
	}
	if line.GetRefundOf() != "" {
		sale, saleErr = protocol.ParseHash(line.GetRefundOf())
	}
	if err := errors.Join(keyErr, idErr, orderErr, saleErr); err != nil {
		return nil, fmt.Errorf("the line at position %d: %w", line.GetPosition(), err)
	}
	facts := &ledger.Facts{Rider: other}
	amount := ledger.Cents(line.GetAmount())
	switch {
	case other == c.Key || slices.Contains(r.payees, other), other == protocol.FloatKey:
	case isIn:
		facts.Payments = []ledger.Payment{{ID: id, Order: order, Amount: amount, Height: protocol.Height(line.GetHeight())}}
	default:
		facts.Payouts = []ledger.Payout{{ID: id, Order: order, Amount: amount, RefundOf: sale}}
	}
	return facts, nil
}
