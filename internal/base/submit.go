package base

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A call is checked, screened and proposed in pieces, each in a turn of its address.
// A piece holds nobody else's transactions, so a forgery spoils only its sender's group.
const (
	pieceTxs   = protocol.VerifyGroupSize
	pieceBytes = 1 << 20
)

// Submit implements kestrelv1.BaseServiceHandler.
func (s *service) Submit(ctx context.Context, request *kestrelv1.SubmitRequest) (*kestrelv1.SubmitResponse, error) {
	if len(request.Transactions) > maxTxsPerCall {
		return nil, protocol.TooLarge.With("a call holds at most %d transactions", maxTxsPerCall)
	}
	room, err := hold(ctx, &s.sharesOf(ctx).transactions, len(request.Transactions), "transactions waiting for an answer")
	if err != nil {
		return nil, err
	}
	defer room.Release()
	txs, faults, err := s.check(ctx, request.Transactions)
	if err != nil {
		return nil, err
	}
	request.Transactions = nil // the wait may be long, and the pool will have its own copy

	call := newSubmission(len(txs), try{series: request.Series, number: request.Try}, !request.NoWait)
	var sound []int
	firsts := make(map[protocol.Hash]int, len(txs))
	copies := map[int]int{} // from a place to the first with the same transaction
	for i, tx := range txs {
		call.results[i].Err = cmp.Or(faults[i], error(protocol.OutcomeUnknown))
		if tx != nil {
			call.results[i].ID = tx.ID
		}
		if faults[i] != nil {
			continue
		}
		if first, repeated := firsts[tx.ID]; repeated {
			copies[i] = first
			continue
		}
		firsts[tx.ID] = i
		sound = append(sound, i)
	}
	if len(sound) > 0 {
		// A node that is cut off, or far behind, sends its caller on at once.
		if _, err := s.current(ctx); err != nil {
			return nil, err
		}
		s.offerAll(ctx, call, txs, sound)
		releaseRequest(ctx)
		s.await(ctx, call)
	}
	for place, first := range copies {
		call.results[place] = call.results[first]
	}
	return describeResults(ctx, call.results), nil
}

func describeResults(ctx context.Context, results []chain.Result) *kestrelv1.SubmitResponse {
	if len(results) > pieceTxs {
		_ = takeTurn(ctx) // if the call was displaced, what it has been told is still worth sending
	}
	response := &kestrelv1.SubmitResponse{Results: make([]*kestrelv1.SubmitResult, len(results))}
	for i, result := range results {
		response.Results[i] = &kestrelv1.SubmitResult{
			Failure:    rpc.Failure(result.Err),
			Height:     uint64(result.Inclusion.Height),
			QueueIndex: uint64(result.Inclusion.QueueIndex),
		}
		if result.ID != (protocol.Hash{}) { // one that cannot be decoded has none
			response.Results[i].Id = result.ID.String()
		}
	}
	return response
}

// check decodes transactions and verifies their signatures, which no other node
// will do. One that is forged gets a Tx as well as its fault.
func (s *service) check(ctx context.Context, encoded [][]byte) (txs []*protocol.Tx, faults []error, err error) {
	endTurn(ctx)
	txs = make([]*protocol.Tx, len(encoded))
	faults = make([]error, len(encoded))
	bounds := []int{0}
	size := 0
	for i := range encoded {
		size += len(encoded[i])
		if i+1 == len(encoded) || i+1-bounds[len(bounds)-1] == pieceTxs || size >= pieceBytes {
			bounds = append(bounds, i+1)
			size = 0
		}
	}
	turns := s.sharesOf(ctx).turns
	if isBrief(encoded) {
		turns = s.sharesOf(ctx).briefTurns
	}
	s.workers(len(bounds)-1, func(i int) {
		from := bounds[i]
		to := bounds[i+1]
		// A piece goes unchecked only if ctx has ended, which is seen below.
		_ = turns.Do(ctx, sourceOf(ctx), func() { s.checkGroup(encoded[from:to], txs[from:to], faults[from:to]) })
	})
	if ctx.Err() != nil {
		return nil, nil, errNoTurn
	}
	return txs, faults, nil
}

// isBrief reports whether a call is as small as those that an exit depends on.
func isBrief(encoded [][]byte) bool {
	size := 0
	for _, tx := range encoded {
		size += len(tx)
	}
	return len(encoded) <= freeLookups && size <= smallMessage
}

func (s *service) checkGroup(encoded [][]byte, txs []*protocol.Tx, faults []error) {
	var group []*protocol.Tx
	var places []int
	for i := range encoded {
		txs[i], faults[i] = protocol.DecodeTx(s.genesis.Chain, encoded[i])
		if faults[i] == nil {
			group = append(group, txs[i])
			places = append(places, i)
		}
	}
	for n, valid := range protocol.VerifyTxs(s.genesis.Chain, s.genesis.Params.Sequencer, group) {
		if !valid {
			faults[places[n]] = protocol.BadSignature
		}
	}
}

// offerAll screens a call's transactions at the given places, and proposes those that the
// pool would take. If it has to stop, it gives the rest the reason.
func (s *service) offerAll(ctx context.Context, call *submission, txs []*protocol.Tx, places []int) {
	// A first try has no earlier one to shut out.
	fenced := call.try.number == 0 || call.try.series == 0
	for len(places) > 0 {
		next := nextPiece(txs, places)
		admissible, err := s.screen(ctx, call, txs, next, fenced)
		if err == nil && admissible == nil {
			err = s.fence(ctx, call.try)
			fenced = true
			if err == nil {
				continue
			}
		}
		if err != nil {
			s.giveUp(call, places, err)
			return
		}
		places = places[len(next):]
		if len(admissible.txs) == 0 {
			continue
		}
		if err := s.intake.offer(ctx, sourceOf(ctx), admissible); err != nil {
			s.giveUp(call, append(admissible.places, places...), err)
			return
		}
	}
}

// nextPiece returns the first few places: of one batch, or of other transactions.
func nextPiece(txs []*protocol.Tx, places []int) []int {
	count := 1
	for txs[places[0]].Batch == nil && count < min(len(places), pieceTxs) && txs[places[count]].Batch == nil {
		count++
	}
	return places[:count]
}

func (s *service) giveUp(call *submission, places []int, err error) {
	s.waiters.expect(call)
	s.waiters.fail(&piece{call: call, places: places}, err)
}

// screen answers from this node's own state whatever would not change the pool: what is on
// the chain or waits already, what the next block would refuse, and what a full pool would.
// None of that reaches the log. It returns the rest.
//
// But a refusal, now or from a block, must not be overtaken by an earlier try of the same
// call. If one is possible and the call is not yet fenced, it does nothing and returns nil.
func (s *service) screen(ctx context.Context, call *submission, all []*protocol.Tx, places []int, fenced bool) (*piece, error) {
	if len(all) > freeLookups { // not of the piece: a caller can make every piece small
		if err := takeTurn(ctx); err != nil {
			return nil, err
		}
		defer endTurn(ctx)
	}
	txs := make([]*protocol.Tx, len(places))
	for i, place := range places {
		txs[i] = all[place]
	}
	recalled, checked := s.recall(txs)
	rest := &piece{offering: offering{try: call.try, checked: checked}, call: call}
	err := s.readTip(func(*bridge.Bridge) {
		var answered []int
		var outcomes []outcome
		for i, tx := range txs {
			o, admissible := s.screenTx(tx, recalled[i], checked)
			if admissible {
				rest.txs = append(rest.txs, tx)
				rest.places = append(rest.places, places[i])
				continue
			}
			if !fenced && (o.waiting || o.Err != nil && protocol.CodeOf(o.Err).Class() == protocol.Refused) {
				rest = nil
				return
			}
			answered = append(answered, places[i])
			outcomes = append(outcomes, o)
		}
		s.waiters.note(call, answered, outcomes)
	})
	return rest, err
}

// screenTx takes what recall returned, and needs the tip to stand still.
func (m *machine) screenTx(tx *protocol.Tx, recalled *chain.Result, checked protocol.Height) (o outcome, admissible bool) {
	if recalled != nil {
		return outcome{Result: *recalled}, false
	}
	if height, found := m.findBatch(tx); found {
		return outcome{Result: chain.Result{ID: tx.ID, Inclusion: chain.Inclusion{Height: height}}}, false
	}
	if m.checkedTooLongAgo(tx, checked) { // blocks go on while recall waits for the disk
		return outcome{Result: chain.Result{ID: tx.ID, Err: errCheckedLongAgo}}, false
	}
	screened, waiting, admissible := m.chain.Precheck(tx)
	o = outcome{Result: screened, waiting: waiting}
	if errors.Is(o.Err, protocol.StaleProof) && m.isPaidLately(tx.Claim) {
		o.Err = errPaidLately
	}
	return o, admissible
}

// fence returns once the log holds a call's try, after which its earlier tries do nothing.
func (s *service) fence(ctx context.Context, try try) error {
	marker := newSubmission(0, try, false)
	if err := s.intake.offer(ctx, sourceOf(ctx), &piece{offering: offering{try: try}, call: marker}); err != nil {
		return err
	}
	if !s.await(ctx, marker) || marker.failure != nil {
		return protocol.Unavailable.With("this node could not get a retry into the log")
	}
	return nil
}

// await reports whether a call got all its results. It gives up if this node stays without a
// leader for longer than an election takes: the others may be making blocks, and the caller
// should ask them.
func (s *service) await(ctx context.Context, call *submission) bool {
	s.waiters.finish(call)
	defer s.waiters.leave(call)
	for {
		changed := s.group.Changed()
		var cutOff <-chan time.Time
		if s.group.Status().Leader == 0 {
			cutOff = time.After(2 * electionTimeout)
		}
		select {
		case <-changed:
		case <-call.done:
			return true
		case <-cutOff:
			return false
		case <-ctx.Done():
			return false
		}
	}
}
