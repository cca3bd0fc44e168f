package clerk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ReadChain copies what has finally moved the agency's money into the log, where it outlasts the followers' history.
// It reads on from where the log ends, and fails if the follower no longer has that block.
func (c *Clerk) ReadChain(ctx context.Context) error { return c.readChain(ctx, false) }

// ReadKeptChain is ReadChain, but begins an empty log with the follower's oldest block. The caller must supply what came before.
func (c *Clerk) ReadKeptChain(ctx context.Context) error { return c.readChain(ctx, true) }

func (c *Clerk) readChain(ctx context.Context, mayBeginLate bool) error {
	var epoch booklog.Epoch
	var read uint64
	err := c.read(ctx, func(view booklog.View) (err error) {
		epoch = view.Epoch()
		read, _, err = highest(view, shelfChain.name())
		return err
	})
	if err != nil {
		return err
	}
	final, clock, err := c.finalBlock(ctx)
	if err != nil || uint64(final) <= read {
		return err
	}
	accounts := c.Payees
	if !slices.Contains(accounts, c.Key.Key()) {
		accounts = append(slices.Clip(accounts), c.Key.Key())
	}
	for _, key := range accounts {
		request := &kestrelv1.GetStatementRequest{Key: key.String(), FromHeight: read + 1, ToHeight: new(uint64(final))}
		if read == 0 && mayBeginLate {
			request.FromHeight = 0
		}
		if err := c.copyStatement(ctx, epoch, key, request); err != nil {
			return fmt.Errorf("reading the statement of %v from block %d: %w", key, read+1, err)
		}
	}
	return c.append(ctx, epoch, booklog.Entry{Name: shelfChain.name(mark(final)), Body: number(clock)})
}

func (c *Clerk) finalBlock(ctx context.Context) (height, clock protocol.Height, err error) {
	state, err := c.Base.State(ctx)
	if err != nil {
		return 0, 0, fmt.Errorf("asking for the tip: %w", err)
	}
	if state.Params.Chain() != c.Chain {
		return 0, 0, protocol.WrongChain.With("the base nodes are of chain %v", state.Params.Chain())
	}
	clock, err = FinalClock(ctx, c.Base, &state)
	return state.Tip.Height.Minus(protocol.FinalityDepth), clock, err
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

func (c *Clerk) copyStatement(ctx context.Context, epoch booklog.Epoch, key protocol.Key, request *kestrelv1.GetStatementRequest) error {
	for request != nil {
		page, err := c.Follower.Statement(ctx, request)
		if err != nil {
			return err // as it is: the caller says which statement
		}
		if closing := page.GetPeriod().GetClosingHeight(); request.Cursor == "" && closing != request.GetToHeight() {
			return protocol.Unavailable.With("the follower's final block is only %d", closing)
		}
		var entries []booklog.Entry
		for _, line := range page.GetLines() {
			facts, err := c.factsOf(key, line)
			if err != nil {
				return err
			}
			entries = append(entries, entriesOf(facts)...)
		}
		if err := c.append(ctx, epoch, entries...); err != nil {
			return err
		}
		request = nil
		if page.GetCursor() != "" {
			request = &kestrelv1.GetStatementRequest{Key: key.String(), Cursor: page.GetCursor()}
		}
	}
	return nil
}

// factsOf reads a line of the statement of one of the agency's accounts. What the float has covered is under the float's own key.
func (c *Clerk) factsOf(key protocol.Key, line *kestrelv1.StatementLine) (*ledger.Facts, error) {
	isIn := line.GetChange() > 0
	if kind := line.GetKind(); kind == "top-up" || kind == "exit" || isIn && !slices.Contains(c.Payees, key) {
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
	case other == c.Key.Key() || slices.Contains(c.Payees, other):
	case isIn:
		facts.Payments = []ledger.Payment{{ID: id, Order: order, Amount: amount, Height: protocol.Height(line.GetHeight()), Covered: other == protocol.FloatKey}}
	default:
		facts.Payouts = []ledger.Payout{{ID: id, Order: order, Amount: amount, RefundOf: sale}}
	}
	return facts, nil
}
