package follower

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxRequestSize  = 512 << 10
	maxNames        = 4096 // IDs or keys in one request
	maxAccounts     = 64 << 10
	maxReceipts     = 1000
	defaultReceipts = 100
	maxEvents       = 2048 // in one message, which makes it less than 1 MB

	// About what one item adds to a page.
	accountSize = protocol.KeySize + 8
	receiptSize = 400
	claimSize   = 1400

	// maxQueries bounds the calls being worked on, and so the memory of their
	// answers and how long a block waits for them. Others wait, and take turns by address.
	maxQueries = 16
	// maxWaiting bounds the calls that wait for a turn, by the IDs that they hold. Each
	// call counts as callWeight more, so there is room for 16,384 small ones or 252 large.
	maxWaiting = 1 << 20
	callWeight = 64
	// maxWatchers bounds the streams, each of which reads every record.
	maxWatchers = 1024
	// gracePeriod is how long an address's only call or stream is safe from eviction by a new one, when there is no room for both.
	gracePeriod = time.Minute
	// A stream sits out a reorg or a hiccup for this long before it gives up, and
	// sends its subscriber to another follower.
	watchTimeout = 5 * time.Second
	watchRetry   = 50 * time.Millisecond
	// trailTimeout is how long a read waits for the blocks that the follower has heard of.
	// One that keeps up at the peak is two blocks behind.
	trailTimeout = 5 * time.Second
)

// GetProgress implements kestrelv1.FollowerServiceHandler.
func (f *follower) GetProgress(context.Context, *kestrelv1.GetProgressRequest) (*kestrelv1.GetProgressResponse, error) {
	progress := f.progress()
	return &kestrelv1.GetProgressResponse{
		Tip:            rpc.Header(&progress.Tip),
		BaseHeight:     uint64(f.freshness.baseHeight(progress)),
		PostedPosition: uint64(progress.Position),
		FinalHeight:    uint64(progress.Tip.Settled.Height),
		StateRoot:      progress.Tip.Settled.StateRoot.String(),
	}, nil
}

// GetAccount implements kestrelv1.FollowerServiceHandler.
func (f *follower) GetAccount(ctx context.Context, request *kestrelv1.GetAccountRequest) (*kestrelv1.GetAccountResponse, error) {
	key, err := rpc.ParseKey(request.Key)
	if err != nil {
		return nil, err // as it is: its code and text reach the client
	}
	return askLatest(ctx, f, 0, func(core *Core) (*kestrelv1.GetAccountResponse, error) { return core.Account(&key) })
}

// ListAccounts implements kestrelv1.FollowerServiceHandler.
func (f *follower) ListAccounts(ctx context.Context, request *kestrelv1.ListAccountsRequest) (*kestrelv1.ListAccountsResponse, error) {
	limit := int(min(cmp.Or(request.Limit, maxAccounts), maxAccounts))
	return askLatest(ctx, f, 0, func(core *Core) (*kestrelv1.ListAccountsResponse, error) {
		if request.Changed != nil {
			return core.ChangedAccounts(request.Changed, node.Caller(ctx).PageLimit(limit, accountSize))
		}
		return core.Accounts(request.FromIndex, node.Caller(ctx).PageLimit(limit, accountSize))
	})
}

// GetStatus implements kestrelv1.FollowerServiceHandler.
func (f *follower) GetStatus(ctx context.Context, request *kestrelv1.GetStatusRequest) (*kestrelv1.GetStatusResponse, error) {
	ids, err := parseNames(request.Ids, protocol.ParseHash)
	if err != nil {
		return nil, err
	}
	return f.status(ctx, ids, request.NoWait)
}

// status needs no word of the tip if all the requests are settled, and so does not wait for it.
func (f *follower) status(ctx context.Context, ids []protocol.Hash, noWait bool) (*kestrelv1.GetStatusResponse, error) {
	query := func(core *Core, behind string) (*kestrelv1.GetStatusResponse, error) { return core.Status(ids, behind) }
	if noWait {
		return ask(ctx, f, len(ids), query)
	}
	settled, err := ask(ctx, f, len(ids), func(core *Core, behind string) (*kestrelv1.GetStatusResponse, error) {
		return core.Status(ids, cmp.Or(behind, tipUnconfirmed))
	})
	if !errors.Is(err, protocol.Unavailable) {
		return settled, err
	}
	if err := f.reachTip(ctx, len(ids)); err != nil {
		return nil, err
	}
	return ask(ctx, f, len(ids), query)
}

// GetHistory implements kestrelv1.FollowerServiceHandler.
func (f *follower) GetHistory(ctx context.Context, request *kestrelv1.GetHistoryRequest) (*kestrelv1.GetHistoryResponse, error) {
	key, err := rpc.ParseKey(request.Key)
	if err != nil {
		return nil, err // as it is: its code and text reach the client
	}
	limit := int(min(cmp.Or(request.Limit, defaultReceipts), maxReceipts))
	return askLatest(ctx, f, 0, func(core *Core) (*kestrelv1.GetHistoryResponse, error) {
		if request.WithRefunds {
			return core.historyPage(&key, request.Cursor, node.Caller(ctx).PageLimit(limit, receiptSize), core.describeWithSale)
		}
		return core.History(&key, request.Cursor, node.Caller(ctx).PageLimit(limit, receiptSize))
	})
}

// GetClaims implements kestrelv1.FollowerServiceHandler.
func (f *follower) GetClaims(ctx context.Context, request *kestrelv1.GetClaimsRequest) (*kestrelv1.GetClaimsResponse, error) {
	ids, err := parseNames(request.Ids, protocol.ParseHash)
	if err != nil {
		return nil, err
	}
	if request.Recipient == "" {
		return askLatest(ctx, f, len(ids), func(core *Core) (*kestrelv1.GetClaimsResponse, error) { return core.Claims(ids) })
	}
	if len(ids) > 0 {
		return nil, protocol.Malformed.With("give either IDs or a recipient")
	}
	recipient, err := rpc.ParseKey(request.Recipient)
	if err != nil {
		return nil, err // as it is: its code and text reach the client
	}
	return askLatest(ctx, f, 0, func(core *Core) (*kestrelv1.GetClaimsResponse, error) {
		return core.ClaimsFor(&recipient, protocol.BurnIndex(request.FromIndex), node.Caller(ctx).PageLimit(maxNames, claimSize))
	})
}

// Watch implements kestrelv1.FollowerServiceHandler. While it waits for a slow
// subscriber it holds one page and no lock.
func (f *follower) Watch(ctx context.Context, request *kestrelv1.WatchRequest, stream *connect.ServerStream[kestrelv1.WatchResponse]) error {
	keys, err := parseNames(request.Keys, rpc.ParseKey)
	if err != nil {
		return err
	}
	filter := Filter{}
	for _, key := range keys {
		filter[key] = true
	}
	ctx, leave, err := acquireQuota(ctx, &f.watchers, 1)
	if err != nil {
		return err
	}
	defer leave()
	cursor := request.Cursor
	var sent string // the cursor of the last message
	for ctx.Err() == nil {
		outdated := f.progress().Outdated
		page, err := f.nextPage(ctx, cursor, request.FromMs, filter)
		if err != nil {
			return err
		}
		cursor = page.Cursor
		if sent == "" || len(page.Events) > 0 || page.VoidAbove != nil || page.CaughtUp && cursor != sent {
			if err := stream.Send(page.WatchResponse); err != nil {
				return err // as it is: Connect goes by its type
			}
			sent = cursor
		}
		if page.CaughtUp {
			pause(ctx, outdated, staleAfter) // and then check that the silence is the chain's
		}
	}
	return whyEnded(ctx)
}

func (f *follower) nextPage(ctx context.Context, cursor string, fromMs *uint64, filter Filter) (Page, error) {
	deadline := time.Now().Add(watchTimeout)
	for {
		page, err := askCurrent(ctx, f, 0, func(core *Core) (Page, error) {
			if cursor == "" && fromMs != nil {
				return core.EventsAt(*fromMs)
			}
			return core.Events(cursor, filter, uint64(node.Caller(ctx).PageLimit(maxEvents, receiptSize)))
		})
		if !errors.Is(err, protocol.Unavailable) || ctx.Err() != nil || time.Now().After(deadline) {
			return page, err
		}
		pause(ctx, nil, watchRetry)
	}
}

// pause waits until wake is closed, the time has passed, or ctx ends.
func pause(ctx context.Context, wake <-chan struct{}, atMost time.Duration) {
	select {
	case <-wake:
	case <-time.After(atMost):
	case <-ctx.Done():
	}
}

var errOverQuota = protocol.Busy.With("this follower is full, and your address has had its share")

// acquireQuota takes room for a call until leave is called. The context that it returns ends
// if the room is taken away again, for an address that has less.
func acquireQuota(call context.Context, room *fair.Quota, size int) (ctx context.Context, leave func(), err error) {
	ctx, cancel := context.WithCancelCause(call)
	hold := room.Take(node.Caller(call).Source(), size, func() { cancel(errOverQuota) })
	if hold == nil {
		cancel(nil)
		return nil, nil, errOverQuota
	}
	return ctx, func() {
		hold.Release()
		cancel(nil)
	}, nil
}

// whyEnded is the answer to a call whose context has ended.
func whyEnded(ctx context.Context) error {
	if context.Cause(ctx) == errOverQuota {
		return errOverQuota
	}
	return protocol.Unavailable.With("the call was ended")
}

// ask gives a query about so many IDs its turn, and tells it why the follower is behind, if it is.
func ask[Answer any](call context.Context, f *follower, ids int, query func(core *Core, behind string) (Answer, error)) (answer Answer, err error) {
	ctx, leave, err := acquireQuota(call, &f.waiting, callWeight+ids)
	if err != nil {
		return answer, err
	}
	defer leave()
	endTurn, err := f.scheduler.Begin(ctx, node.Caller(ctx).Source())
	if err != nil {
		return answer, whyEnded(ctx)
	}
	defer endTurn()
	core := f.answering()
	if core == nil {
		return answer, errRebuilding
	}
	return query(core, f.freshness.Behind(core.Progress(), time.Now()))
}

// askCurrent is ask for a query whose answer would mislead if it were old.
func askCurrent[Answer any](ctx context.Context, f *follower, ids int, query func(*Core) (Answer, error)) (Answer, error) {
	return ask(ctx, f, ids, func(core *Core, behind string) (answer Answer, err error) {
		if behind != "" {
			return answer, protocol.Unavailable.With("%s", behind)
		}
		return query(core)
	})
}

// askLatest is askCurrent, from a block no older than the base chain's tip when the call began.
func askLatest[Answer any](ctx context.Context, f *follower, ids int, query func(*Core) (Answer, error)) (answer Answer, err error) {
	if err := f.reachTip(ctx, ids); err != nil {
		return answer, err
	}
	return askCurrent(ctx, f, ids, query)
}

const tipUnconfirmed = "has not heard from the base chain since the call began"

// awaitTip has a call about so many IDs wait, with no turn, until the base chain has been asked for its tip and has answered.
func (f *follower) awaitTip(call context.Context, ids int) error {
	ctx, leave, err := acquireQuota(call, &f.waiting, callWeight+ids)
	if err != nil {
		return err
	}
	defer leave()
	switch {
	case f.freshness.awaitAnswer(ctx, time.Now()):
		return nil
	case ctx.Err() != nil:
		return whyEnded(ctx)
	}
	return protocol.Unavailable.With("%s", tipUnconfirmed)
}

// reachTip is awaitTip, and then waits until the follower has executed that tip.
func (f *follower) reachTip(call context.Context, ids int) error {
	if err := f.awaitTip(call, ids); err != nil {
		return err
	}
	height := f.freshness.baseTip().Height
	ctx, leave, err := acquireQuota(call, &f.waiting, callWeight+ids)
	if err != nil {
		return err
	}
	defer leave()
	deadline := time.Now().Add(trailTimeout)
	for progress := f.progress(); progress.Tip.Height < height; progress = f.progress() {
		if ctx.Err() != nil {
			return whyEnded(ctx)
		}
		if behind := f.freshness.Behind(progress, time.Now()); behind != "" {
			return protocol.Unavailable.With("%s", behind)
		}
		if time.Now().After(deadline) {
			return protocol.Unavailable.With("catching up: at block %d of %d", progress.Tip.Height, height)
		}
		pause(ctx, progress.Outdated, pollInterval) // another Core may take over
	}
	return nil
}

func parseNames[Name any](texts []string, parse func(string) (Name, error)) ([]Name, error) {
	if len(texts) > maxNames {
		return nil, protocol.TooLarge.With("a request lists at most %d IDs or keys, not %d", maxNames, len(texts))
	}
	return rpc.ParseEach(texts, parse)
}
