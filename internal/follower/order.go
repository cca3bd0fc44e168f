package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxOrderQuestions = 1024
	maxRenewals       = 32
	maxPayersFound    = 64
	// An answer ends with the question that brings it to so many receipts, or to so many records read, since a block waits for it.
	maxOrderReceipts = 2048
	maxOrderReads    = 8192
)

// OrderQuestion asks about one key's order, or about everybody's if it has no payer.
type OrderQuestion struct {
	Payer    *protocol.Key
	Order    protocol.Order
	Renewals bool
}

// GetOrder implements kestrelv1.FollowerServiceHandler.
func (f *follower) GetOrder(ctx context.Context, request *kestrelv1.GetOrderRequest) (*kestrelv1.GetOrderResponse, error) {
	questions, err := parseOrderQuestions(request.Questions)
	if err != nil {
		return nil, err
	}
	return askLatest(ctx, f, len(questions), func(core *Core) (*kestrelv1.GetOrderResponse, error) {
		return core.Orders(questions, node.Caller(ctx).PageLimit(maxOrderReceipts, receiptSize))
	})
}

func parseOrderQuestions(asked []*kestrelv1.OrderQuestion) ([]OrderQuestion, error) {
	if len(asked) > maxOrderQuestions {
		return nil, protocol.TooLarge.With("a request asks about at most %d orders, not %d", maxOrderQuestions, len(asked))
	}
	questions := make([]OrderQuestion, len(asked))
	for i, question := range asked {
		order, err := protocol.ParseOrder(question.Order)
		if err != nil {
			return nil, err
		}
		if order.IsPlain() {
			return nil, errPlainOrder
		}
		questions[i] = OrderQuestion{Order: order, Renewals: question.WithRenewals}
		if question.Payer == "" && len(asked) > 1 {
			return nil, protocol.Malformed.With("a question with no payer must be the only one")
		} else if question.Payer == "" {
			continue
		}
		payer, err := rpc.ParseKey(question.Payer)
		if err != nil {
			return nil, err // as it is: its code and text reach the client
		}
		questions[i].Payer = &payer
	}
	return questions, nil
}

var errPlainOrder = protocol.BadOrder.With("a plain nonce stands for this order, and no receipt has one")

// Orders answers the first of some questions, and as many more as have room in about so many receipts.
func (c *Core) Orders(questions []OrderQuestion, receipts int) (*kestrelv1.GetOrderResponse, error) {
	return readTip(c, func() (*kestrelv1.GetOrderResponse, error) {
		final := c.final.State
		response := &kestrelv1.GetOrderResponse{
			Height:          uint64(c.tip.Height),
			FinalClock:      uint64(final.Clock()),
			FinalBatchClock: uint64(final.BatchClock()),
		}
		if final.Version5From() == protocol.Never { // an upgrade will begin by moving the batch clock up to the clock
			response.FinalBatchClock = response.FinalClock
		}
		search := orderSearch{Core: c}
		for _, question := range questions {
			if question.Payer == nil {
				return response, search.findPayers(question, response)
			}
			status, err := search.answer(question)
			if err != nil {
				return nil, fmt.Errorf("looking for order %v: %w", question.Order, err)
			}
			response.Orders = append(response.Orders, status)
			if search.receipts >= receipts || search.reads >= maxOrderReads {
				break
			}
		}
		return response, nil
	})
}

// triesOf is [history.History.Tries] from the first block in which an order can have run.
func (c *Core) triesOf(payer *protocol.AccountIndex, order protocol.Order) (history.Tries, error) {
	return c.history.Tries(payer, order, min(order.Try(0).FirstBlock().Minus(1), c.tip.Height))
}

// orderSearch is one call's work, with the Core locked.
type orderSearch struct {
	*Core
	receipts, reads int
}

// orderFacts is all that decides where an order stands.
type orderFacts struct {
	next, finalNext         int // the lowest try that is fresh in each state; protocol.Tries if none is
	paid, covered, declined *history.Record
	lacking                 error // why a run of it may have been missed; nil if none can
	finalHeight             protocol.Height
}

// state never says that a closed order is unpaid unless every block that could have paid it was searched.
func (f *orderFacts) state() (state kestrelv1.OrderState, isFinal bool) {
	switch {
	case f.next < protocol.Tries:
		return kestrelv1.OrderState_ORDER_STATE_OPEN, f.finalNext == f.next
	case f.paid != nil:
		return kestrelv1.OrderState_ORDER_STATE_PAID, f.paid.Height <= f.finalHeight
	case f.covered != nil && (f.covered.Failure != protocol.NonceUsed || f.lacking == nil):
		return kestrelv1.OrderState_ORDER_STATE_COVERED, f.covered.Height <= f.finalHeight
	case f.lacking == nil:
		return kestrelv1.OrderState_ORDER_STATE_FORGOTTEN, f.finalNext == protocol.Tries
	case errors.Is(f.lacking, protocol.Pruned):
		return kestrelv1.OrderState_ORDER_STATE_PRUNED, f.finalNext == protocol.Tries
	}
	return kestrelv1.OrderState_ORDER_STATE_UNSPECIFIED, false
}

func (f *orderFacts) add(run *history.Record) {
	switch {
	case run.TookEffect():
		f.paid = run
	case !run.Covered:
		f.declined = run
	case f.covered == nil:
		f.covered = run
	}
}

// nextTry returns the lowest try of a key's order that is fresh, or protocol.Tries if it is closed.
func nextTry(state *rollup.State, payer *protocol.Key, order protocol.Order) int {
	account, open := state.Find(payer)
	if !open {
		return 0
	}
	return state.Nonces(account).NextTry(order)
}

var errCrowded = protocol.TooLarge.With("too many orders have that number")

func (s *orderSearch) answer(question OrderQuestion) (*kestrelv1.OrderStatus, error) {
	order := question.Order
	status := &kestrelv1.OrderStatus{Payer: question.Payer.String(), Order: order.String()}
	facts := orderFacts{
		next:        nextTry(s.posted, question.Payer, order),
		finalNext:   nextTry(s.final.State, question.Payer, order),
		lacking:     s.needAfter(order.Try(0).FirstBlock().Minus(1)),
		finalHeight: s.settled.Height,
	}
	var tries history.Tries
	account, open := s.posted.Find(question.Payer)
	if open && (facts.next > 0 || question.Renewals) {
		var err error
		tries, err = s.triesOf(&account, order)
		if err != nil {
			return nil, err
		}
		s.reads += tries.Read
	}
	if tries.IsCut {
		facts.lacking = errCrowded
	}
	for i := range tries.Records {
		switch run := &tries.Records[i]; {
		case run.Nonce.Order() == order:
			facts.add(run)
		case !question.Renewals || !run.TookEffect() || run.Nonce.Order() < order:
		case len(status.Renewals) == maxRenewals:
			status.RenewalsIncomplete = true
		default:
			status.Renewals = append(status.Renewals, s.receipt(run))
		}
	}
	status.RenewalsIncomplete = status.RenewalsIncomplete || question.Renewals && open && facts.lacking != nil
	state, isFinal := facts.state()
	status.State = state
	status.Tier = kestrelv1.Tier_TIER_POSTED
	if isFinal {
		status.Tier = kestrelv1.Tier_TIER_FINAL
	}
	status.NextTry = uint32(facts.next % protocol.Tries)
	status.Paid = s.receipt(facts.paid)
	status.Covered = s.receipt(facts.covered)
	status.Declined = s.receipt(facts.declined)
	if facts.paid != nil && facts.paid.Burned() {
		traces, err := s.history.Trace([]protocol.Hash{facts.paid.ID})
		if err != nil {
			return nil, fmt.Errorf("looking for its claim: %w", err)
		}
		status.Paid = s.status(facts.paid.ID, traces[0], s.tip.Height)
	}
	return status, nil
}

func (s *orderSearch) receipt(run *history.Record) *kestrelv1.Receipt {
	if run == nil {
		return nil
	}
	s.receipts++
	receipt := describe(&s.genesis.Params, run, s.tip.Height)
	receipt.EncryptedAttempt = uint64(run.Attempt)
	return receipt
}

// findPayers answers for each key that has run or queued a try of an order, or with renewals, of a higher one with its number.
func (s *orderSearch) findPayers(question OrderQuestion, response *kestrelv1.GetOrderResponse) error {
	order := question.Order
	tries, err := s.triesOf(nil, order)
	if err != nil {
		return fmt.Errorf("looking for the payers of order %v: %w", order, err)
	}
	response.Incomplete = tries.IsCut || s.needAfter(order.Try(0).FirstBlock().Minus(1)) != nil
	var payers []protocol.Key
	queued := map[protocol.Key][]protocol.Hash{}
	for _, run := range tries.Records {
		switch isNew := !slices.Contains(payers, run.From); {
		case run.Nonce.Order() < order, run.Nonce.Order() > order && !question.Renewals:
			continue
		case isNew && len(payers) == maxPayersFound:
			response.Incomplete = true
			continue
		case isNew:
			payers = append(payers, run.From)
		}
		if ids := queued[run.From]; run.Queued && run.Nonce.Order() == order && !slices.Contains(ids, run.ID) && len(ids) < maxRenewals/2 {
			queued[run.From] = append(ids, run.ID)
		}
	}
	for _, payer := range payers {
		status, err := s.answer(OrderQuestion{Payer: &payer, Order: order, Renewals: question.Renewals})
		traces, traceErr := s.history.Trace(queued[payer])
		if err := errors.Join(err, traceErr); err != nil {
			return fmt.Errorf("looking for order %v: %w", order, err)
		}
		for _, trace := range traces {
			if r := trace.Outcome; r != nil && (r.Kind == protocol.KindDeposit || r.Step == history.Observed) {
				status.Queued = append(status.Queued, s.receipt(r))
			}
		}
		response.Orders = append(response.Orders, status)
	}
	return nil
}
