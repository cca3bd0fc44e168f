package sequencer

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxGroupBytes = 1 << 20
	// maxOpenGroups bounds one gateway's groups whose answers it has not been
	// sent. Beyond it the connection is not read, which pushes back on the gateway.
	maxOpenGroups = 4096
	// statusInterval lets a gateway tell a quiet replica from a dead connection.
	statusInterval = 50 * time.Millisecond
	// restPerGateway has all gateways together send some 8,000 groups a second at most. Each
	// costs the leader a packet and a wake-up, and more would only wait to be coalesced.
	restPerGateway = 125 * time.Microsecond
	longestRest    = 2 * time.Millisecond
)

// service is what gateways talk to.
type service struct {
	*sequencer
	order    Order
	gateways atomic.Int64 // connected now
	runID    uint64
}

// serveGateway serves a gateway's framed connection until either side ends it.
func (s *service) serveGateway(w http.ResponseWriter, r *http.Request) {
	conn, err := rpc.AcceptFramed(w, r, maxGroupBytes)
	if err != nil {
		return
	}
	rpc.ExpectBursts(conn.NetConn())
	s.gateways.Add(1)
	defer s.gateways.Add(-1)
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	open := make(chan struct{}, maxOpenGroups)
	answers := make(chan *kestrelv1.Verdicts, maxOpenGroups) // so that the apply goroutine never waits here
	heard := &lastHeard{opened: time.Now()}
	go func() {
		defer stop()
		err := s.receiveGroups(ctx, conn, heard, open, answers)
		if protocol.CodeOf(err).Class() == protocol.Refused {
			s.env.Log.Warn("hanging up on a gateway", "error", err)
		}
	}()

	ticker := time.NewTicker(statusInterval)
	defer ticker.Stop()
	var response kestrelv1.OrderResponse
	place := &kestrelv1.LogPlace{Run: s.runID}
	for {
		leadershipChanged := s.replica.Changed()
		_, caughtUpChanged := s.caughtUpTerm.get()
		response.Term, response.Accepting = s.accepting()
		response.Log = nil
		if status := s.group.Status(); response.Accepting && status.Leading && status.Term == response.Term {
			place.TermStart = status.TermStart
			place.Committed = status.Committed
			response.Log = place
		}
		response.Height = uint64(s.height())
		progress, _ := s.progress.get()
		response.Orders = progress.Orders
		response.DoubtsThrough = uint64(progress.DoubtsThrough)
		response.UnheardMs = uint64(heard.since().Milliseconds())
		response.RestUs = uint64(min(time.Duration(s.gateways.Load())*restPerGateway, longestRest).Microseconds())
		if s.Level() > level.Released {
			response.ClockMs = time.Since(heard.opened).Milliseconds()
		}
		if conn.Send(&response) != nil || conn.Flush() != nil {
			return
		}
		for range response.Verdicts {
			<-open
		}
		response.Verdicts = response.Verdicts[:0]
		select {
		case answer := <-answers:
			response.Verdicts = append(response.Verdicts, answer)
			for range len(answers) {
				response.Verdicts = append(response.Verdicts, <-answers)
			}
		case <-leadershipChanged:
		case <-caughtUpChanged:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// lastHeard is when a connection last brought anything. Any goroutine may use it.
type lastHeard struct {
	opened time.Time
	after  atomic.Int64
}

func (h *lastHeard) mark() { h.after.Store(int64(time.Since(h.opened))) }
func (h *lastHeard) since() time.Duration {
	return time.Since(h.opened.Add(time.Duration(h.after.Load())))
}

func (s *service) receiveGroups(ctx context.Context, conn *rpc.FramedConn, heard *lastHeard, open chan<- struct{}, answers chan<- *kestrelv1.Verdicts) error {
	var taps []ordering.Tap
	request := new(kestrelv1.OrderRequest)
	for {
		if err := conn.Receive(request); err != nil {
			return fmt.Errorf("receiving a group of taps: %w", err)
		}
		heard.mark()
		s.gatewayHeard.mark()
		if len(request.GetRequests()) == 0 {
			continue
		}
		var err error
		taps, err = ordering.DecodeTaps(taps[:0], request.GetRequests())
		if err != nil {
			return fmt.Errorf("decoding group %d: %w", request.GetGroup(), err)
		}
		select {
		case open <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		group := request.GetGroup()
		clock := time.Since(heard.opened).Milliseconds()
		deadlines := request.GetDeadlinesMs()
		late := func(place int) bool { return place < len(deadlines) && deadlines[place] < clock }
		s.order.Except(late, protocol.Busy, taps, func(verdicts ordering.Verdicts, err error) {
			s.whenQueueIsRead(verdicts.Each, func() {
				s.withholdForced(verdicts.Each)
				answers <- s.describeVerdicts(group, verdicts, err)
			})
		})
	}
}

func (s *service) describeVerdicts(group uint64, verdicts ordering.Verdicts, err error) *kestrelv1.Verdicts {
	described := &kestrelv1.Verdicts{
		Group:          group,
		Failure:        string(protocol.CodeOf(err)),
		Positions:      make([]uint64, len(verdicts.Each)),
		ForgottenBelow: uint64(verdicts.ForgottenBelow),
	}
	for i, verdict := range verdicts.Each {
		described.Positions[i] = uint64(verdict.Position)
		if verdict.Failure != "" {
			if described.Failures == nil {
				described.Failures = map[uint32]string{}
			}
			described.Failures[uint32(i)] = string(verdict.FailureWith(s.keys.all))
		}
		if s.doubted.wasShownBefore(verdict.Doubt) {
			described.ShownBefore = append(described.ShownBefore, uint32(i))
		}
		if verdict.UnlessFinal != "" {
			if described.UnlessFinal == nil {
				described.UnlessFinal = map[uint32]string{}
			}
			described.UnlessFinal[uint32(i)] = string(verdict.UnlessFinal)
		}
		if verdict.ConfirmIfPostedWith != 0 {
			if described.ConfirmIfPostedWith == nil {
				described.ConfirmIfPostedWith = map[uint32]uint64{}
				described.OrPostedWith = map[uint32]*kestrelv1.EncryptedAttempts{}
			}
			described.ConfirmIfPostedWith[uint32(i)] = uint64(verdict.ConfirmIfPostedWith)
			others := new(kestrelv1.EncryptedAttempts)
			for _, attempt := range verdict.OrPostedWith(s.keys.all) {
				others.Attempts = append(others.Attempts, uint64(attempt))
				described.OrPostedWith[uint32(i)] = others
			}
		}
	}
	return described
}

// checkLeading fails unless this replica's machine has all that has been confirmed.
func (s *service) checkLeading(ctx context.Context) error {
	// A leader that was paused still believes that it leads; a read index finds out (P8).
	if err := s.group.ReadIndex(ctx); err != nil {
		return membership.Err(err)
	}
	if _, accepting := s.accepting(); !accepting {
		return protocol.Unavailable.With("this replica does not lead, or is catching up with the base chain")
	}
	return nil
}

// Query implements kestrelv1.SequencerServiceHandler.
func (s *service) Query(ctx context.Context, query *kestrelv1.QueryRequest) (*kestrelv1.QueryResponse, error) {
	if asked := query.GetBill(); asked != nil {
		return s.watchBill(ctx, asked)
	}
	if err := s.checkLeading(ctx); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if asked := query.GetBalances(); asked != nil {
		return s.balances(asked.GetKeys())
	}
	if asked := query.GetAccount(); asked != nil {
		key, err := rpc.ParseKey(asked.GetKey())
		if err != nil {
			return nil, err // as it is: it is the answer to the client
		}
		if err := s.whyOutOfDate(); err != nil {
			return nil, err
		}
		account, err := s.machine.Account(&key)
		if err != nil {
			return nil, err // as it is: it is the answer to the client
		}
		var closed *bool
		if asked.GetOrder() != "" {
			order, err := protocol.ParseOrder(asked.GetOrder())
			if err != nil {
				return nil, err // as it is: it is the answer to the client
			}
			closed = new(s.machine.IsClosed(&key, order))
		}
		return &kestrelv1.QueryResponse{Account: &kestrelv1.GetConfirmedAccountResponse{
			OrderClosed: closed,
			Balance:     uint64(account.Balance),
			NextNonce:   uint64(account.NextNonce),
			Tier:        kestrelv1.Tier_TIER_CONFIRMED,
		}}, nil
	}
	id, err := protocol.ParseHash(query.GetConfirmation().GetId())
	if err != nil {
		return nil, err
	}
	found, err := s.machine.Confirmation(id)
	if err != nil {
		return nil, err // as it is: it is the answer to the client
	}
	if found.Dropped == "" && s.isKeptOut(found.Position) {
		found = ordering.Confirmation{Dropped: protocol.WrongParent, Provisional: true}
	}
	return &kestrelv1.QueryResponse{Confirmation: &kestrelv1.GetConfirmationResponse{
		Position:    uint64(found.Position),
		Dropped:     string(found.Dropped),
		Provisional: found.Provisional,
	}}, nil
}

// isKeptOut reports whether a confirmed request is long overdue on the chain, where another's batches take the place of
// ours. Nothing says that it will ever be posted, though the leader goes on trying (journal/bugs/C16). The caller holds the lock.
func (s *sequencer) isKeptOut(position protocol.Position) bool {
	if !s.hasRival() {
		return false
	}
	if tip, _ := s.tip.get(); tip != nil {
		s.measureBacklog(tip.Inbox.Batch)
	}
	postBy := s.machine.Progress(s.posted).PostBy
	return postBy != 0 && s.height() >= postBy && position >= s.machine.EndOf(s.posted)
}
