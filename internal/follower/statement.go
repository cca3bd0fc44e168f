package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxLines    = 4096
	lineSize    = 250 // about what one adds to a page
	linesPerJob = 256
	// maxPending bounds the runs that are read only to be counted.
	maxPending = 1000
	// maxSalesTried bounds the search for a refund's sale, and ends a page whose searches have tried as many, since
	// a block waits for it. A number is shared by one request in 2^28, so this is ten years of a national network's.
	maxSalesTried = 4096

	// A statement's cursor is the positions that are left. They are final, so it needs no more.
	statementCursor = "%d-%d"
)

// GetStatement implements kestrelv1.FollowerServiceHandler.
func (f *follower) GetStatement(ctx context.Context, request *kestrelv1.GetStatementRequest) (*kestrelv1.GetStatementResponse, error) {
	key, err := rpc.ParseKey(request.Key)
	if err != nil {
		return nil, err // as it is: its code and text reach the client
	}
	query := func(core *Core) (*kestrelv1.GetStatementResponse, error) {
		return core.Statement(&key, request, node.Caller(ctx).PageLimit(int(min(cmp.Or(request.Limit, maxLines), maxLines)), lineSize))
	}
	if request.Cursor != "" {
		return askCurrent(ctx, f, 0, query)
	}
	return askLatest(ctx, f, 0, query)
}

// Statement returns a page of up to limit lines. Its cost depends on those alone, and not on what came before or after.
func (c *Core) Statement(key *protocol.Key, request *kestrelv1.GetStatementRequest, limit int) (*kestrelv1.GetStatementResponse, error) {
	return readTip(c, func() (response *kestrelv1.GetStatementResponse, err error) {
		s := statement{Core: c, holder: history.Holder{Key: *key}}
		if account, open := c.posted.Find(key); open {
			s.holder = history.Holder{Key: *key, Open: true, Account: account, Balance: c.posted.Balance(account)}
		}
		response = &kestrelv1.GetStatementResponse{}
		if request.Cursor == "" {
			response.Period, err = s.begin(request)
		} else {
			err = s.resume(request.Cursor)
		}
		if err != nil {
			return nil, err
		}
		return response, s.fill(response, limit)
	})
}

// statement is one call for a page, with the Core locked.
type statement struct {
	*Core
	holder      history.Holder
	from, below protocol.Position // what is left of the period
	salesTried  atomic.Int64
}

func (s *statement) resume(cursor string) error {
	_, err := fmt.Sscanf(cursor, statementCursor, &s.from, &s.below)
	switch {
	case err != nil || cursor != fmt.Sprintf(statementCursor, s.from, s.below):
		return protocol.Malformed.With("this is not a cursor of a statement")
	case s.below > s.settled.Position:
		return protocol.Unavailable.With("the cursor is ahead of this follower, which is at block %d", s.tip.Height)
	}
	return s.needFrom(s.from)
}

// blocks returns the one before a period, its last so far, and the one that fixes both.
func (s *statement) blocks(request *kestrelv1.GetStatementRequest) (before, last, decided protocol.Height, err error) {
	if request.ToMs != 0 && request.ToMs < request.FromMs || request.ToHeight != nil && *request.ToHeight < request.FromHeight {
		return 0, 0, 0, protocol.Malformed.With("the period ends before it begins")
	}
	var from history.Boundary
	to := history.Boundary{Last: s.tip.Height}
	if request.FromMs != 0 {
		from, err = s.boundaryAt(request.FromMs)
	}
	if request.ToMs != 0 && err == nil {
		to, err = s.boundaryAt(request.ToMs)
	}
	if err != nil {
		return 0, 0, 0, fmt.Errorf("finding a period's blocks: %w", err)
	}
	if request.ToHeight != nil && protocol.Height(*request.ToHeight) < to.Last {
		to = history.Boundary{Last: protocol.Height(*request.ToHeight)}
	}
	before = min(max(from.Last, protocol.Height(request.FromHeight).Minus(1)), s.tip.Height)
	if request.FromMs == 0 && request.FromHeight == 0 {
		before = min(s.history.Floor().Height, to.Last)
	}
	return before, max(to.Last, before), max(from.Decided, to.Decided), s.needAfter(before)
}

// boundaryAt gives the base nodes five minutes to put a wrong hour right, and a day for a wrong year.
func (c *Core) boundaryAt(timeMs uint64) (history.Boundary, error) {
	const day = 24 * time.Hour
	pace := c.genesis.Params.BlockTime
	boundary, err := c.history.BoundaryAt(timeMs,
		history.Leap{Over: 10 * time.Minute, Probation: protocol.Height(5 * time.Minute / pace)},
		history.Leap{Over: 7 * day, Probation: protocol.Height(day / pace)})
	if err == nil && boundary.Belied {
		err = protocol.OutcomeUnknown.With("for over a day, the blocks after %d were dated far ahead of the newest, so no date can be placed there; ask by height", boundary.Last)
	}
	return boundary, err
}

func (s *statement) begin(request *kestrelv1.GetStatementRequest) (*kestrelv1.StatementPeriod, error) {
	before, last, decided, err := s.blocks(request)
	if err != nil {
		return nil, err
	}
	closing := max(before, min(last, s.settled.Height))
	var positions [3]protocol.Position
	var balances [3]protocol.Amount
	for i, height := range [...]protocol.Height{before, closing, last} {
		positions[i], err = s.history.PositionAfter(height)
		if err == nil {
			balances[i], err = s.history.BalanceBefore(&s.holder, positions[i])
		}
		if err != nil {
			return nil, fmt.Errorf("finding the balance after block %d: %w", height, err)
		}
	}
	s.from = positions[0]
	s.below = positions[1]
	pending, err := s.history.Ledger(&s.holder, s.below, positions[2], maxPending, s.reading)
	if err != nil {
		return nil, fmt.Errorf("counting what is not final: %w", err)
	}
	return &kestrelv1.StatementPeriod{
		OpeningHeight:  uint64(before),
		OpeningBalance: uint64(balances[0]),
		ClosingHeight:  uint64(closing),
		ClosingBalance: uint64(balances[1]),
		Complete:       last <= s.settled.Height && last < s.tip.Height && decided <= s.settled.Height+1,
		Pending:        uint32(len(s.withLines(pending))),
		PostedBalance:  uint64(balances[2]),
	}, nil
}

// withLines leaves out the runs that failed. A covered one is no line of its payer's, whom it cost nothing.
func (s *statement) withLines(records []history.Record) []history.Record {
	return slices.DeleteFunc(records, func(r history.Record) bool { return !r.TookEffect() && r.Change(s.holder.Account) == 0 })
}

func (s *statement) fill(page *kestrelv1.GetStatementResponse, limit int) error {
	balance, balanceErr := s.history.BalanceBefore(&s.holder, s.from)
	records, err := s.history.Ledger(&s.holder, s.from, s.below, limit, s.reading)
	if err := errors.Join(balanceErr, err); err != nil {
		return fmt.Errorf("reading a statement from position %d: %w", s.from, err)
	}
	if len(records) == limit {
		page.Cursor = fmt.Sprintf(statementCursor, records[limit-1].Position+1, s.below)
	}
	records = s.withLines(records)
	page.Lines = make([]*kestrelv1.StatementLine, len(records))
	failures := make([]error, len(records))
	s.reading.Chunks(len(records), linesPerJob, func(from, to int) {
		for i := from; i < to && (i == 0 || s.salesTried.Load() < maxSalesTried); i++ {
			page.Lines[i], failures[i] = s.line(&records[i])
		}
	})
	if skipped := slices.Index(page.Lines, nil); skipped >= 0 {
		page.Lines = page.Lines[:skipped]
		page.Cursor = fmt.Sprintf(statementCursor, records[skipped].Position, s.below)
	}
	for _, line := range page.Lines {
		balance += protocol.Amount(line.Change)
		line.Balance = uint64(balance)
	}
	return cmp.Or(failures...)
}

var lineKinds = map[protocol.Kind]string{
	protocol.KindPay: "payment", protocol.KindDeposit: "top-up", protocol.KindBurn: "withdrawal", protocol.KindExit: "exit",
}

// line leaves out the balance.
func (s *statement) line(r *history.Record) (*kestrelv1.StatementLine, error) {
	other := &r.From
	switch {
	case r.Covered && r.To == s.holder.Key: // the money is the float's, and must never pass for its payer's
		other = &protocol.FloatKey
	case r.Covered, r.From == s.holder.Key:
		other = &r.To
	}
	line := &kestrelv1.StatementLine{
		Id:           r.ID.String(),
		TimeMs:       r.TimeMs,
		Height:       uint64(r.Height),
		Position:     uint64(r.Position),
		Kind:         lineKinds[r.Kind],
		Counterparty: other.String(),
		Amount:       uint64(r.Amount),
	}
	if r.Nonce != 0 {
		line.Order = r.Nonce.Order().String()
	}
	if r.IsGift() && r.From == s.holder.Key {
		line.Kind = "gift"
		return line, nil
	}
	line.Change = r.Change(s.holder.Account)
	var tried int
	var err error
	switch {
	case r.Covered:
		line.Kind = "covered"
	case r.Refund:
		line.Kind = "refund"
		line.Sale = r.Sale.String()
		line.RefundOf, tried, err = s.namedSale(r)
	case r.IsPayment() && r.Nonce != 0 && s.guessesRefunds(r.Height) && (r.To != s.holder.Key || r.MayRefund):
		line.RefundOf, tried, err = s.findSale(r)
	}
	s.salesTried.Add(int64(tried))
	if line.RefundOf != "" {
		line.Kind = "refund"
	}
	return line, err
}
