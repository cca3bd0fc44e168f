package client

import (
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Payment is a run of a try that paid its payee.
type Payment struct {
	ID       protocol.Hash
	Kind     protocol.Kind // pay or burn, even if it was forced or a refund
	From, To protocol.Key
	Amount   protocol.Amount // as signed, so 0 for a burn of everything, if a base node has shown it; otherwise as Moved
	Moved    protocol.Amount // for a burn of everything, this is a follower's word
	Nonce    protocol.Nonce
	Sale     *protocol.Order // that it names, if it is a refund
	Failure  protocol.Code   // why its payer was not charged, if it was covered
	Queued   bool            // it was forced

	Position protocol.Position
	Height   protocol.Height           // of its batch
	Attempt  protocol.EncryptedAttempt // that admitted it, or 0. This is a follower's word
	Proved   bool                      // by a base node, or a trusted follower
	Final    bool                      // it is proved, and its batch is final

	Claimed  protocol.Height // the block that paid out a burn, by a base node's word; 0 if none has, or none could say
	Returned bool            // that paid its sender, since the chain had no room for its recipient

	Receipt *kestrelv1.Receipt // as a follower gave it
}

// orderEvidence is all that has been heard of one order.
type orderEvidence struct {
	OrderQuestion
	reports      []*orderReport // of followers that are not believed, less those that the base chain contradicts
	vouched      *orderReport   // of one that is
	window       *orderWindow
	silence      error // of the last party that is believed and gave no answer
	isBaseSilent bool
}

// orderWindow is an order in a base node's state, after a block that no reorg can reach.
type orderWindow struct {
	height            protocol.Height
	next              int // protocol.Tries if it is closed
	batchClock, clock protocol.Height
}

// orderReport is one follower's answer.
type orderReport struct {
	state             kestrelv1.OrderState
	isFinal           bool
	paid, covered     *Payment
	renewals          []*Payment
	allRenewals       bool
	next              int
	declined          protocol.Code
	height            protocol.Height
	batchClock, clock protocol.Height
}

// readOrderReport returns a report that cannot tell if the answer is not to the question.
func readOrderReport(question OrderQuestion, status *kestrelv1.OrderStatus, response *kestrelv1.GetOrderResponse) *orderReport {
	report := &orderReport{
		state:       status.State,
		isFinal:     status.Tier == kestrelv1.Tier_TIER_FINAL,
		paid:        readPayment(status.Paid),
		covered:     readPayment(status.Covered),
		allRenewals: question.Renewals && !status.RenewalsIncomplete,
		next:        int(min(status.NextTry, protocol.Tries-1)),
		declined:    protocol.Code(status.Declined.GetFailure()),
		height:      protocol.Height(response.Height),
		batchClock:  protocol.Height(response.FinalBatchClock),
		clock:       protocol.Height(response.FinalClock),
	}
	for _, renewal := range status.Renewals {
		report.renewals = append(report.renewals, readPayment(renewal))
	}
	isPaid := status.State == kestrelv1.OrderState_ORDER_STATE_PAID
	lacksCover := status.State == kestrelv1.OrderState_ORDER_STATE_COVERED && report.covered == nil
	if !report.isOf(question) || isPaid != (report.paid != nil) || lacksCover {
		return &orderReport{}
	}
	return report
}

// readPayment leaves out what cannot be read.
func readPayment(r *kestrelv1.Receipt) *Payment {
	if r == nil {
		return nil
	}
	p := &Payment{
		Kind:     protocol.KindPay,
		Amount:   protocol.Amount(r.Amount),
		Moved:    protocol.Amount(r.Amount),
		Failure:  protocol.Code(r.Failure),
		Queued:   r.QueueHeight != nil,
		Position: protocol.Position(r.GetPosition()),
		Height:   protocol.Height(r.GetBatchHeight()),
		Attempt:  protocol.EncryptedAttempt(r.EncryptedAttempt),
		Receipt:  r,
	}
	if r.Kind == protocol.KindBurn.String() {
		p.Kind = protocol.KindBurn
	}
	p.ID, _ = protocol.ParseHash(r.Id)
	p.From, _ = rpc.ParseKey(r.From)
	p.To, _ = rpc.ParseKey(r.To)
	if order, err := protocol.ParseOrder(r.Order); err == nil {
		p.Nonce = order.Try(int(r.Try % protocol.Tries))
	}
	if sale, err := protocol.ParseOrder(r.Sale); err == nil {
		p.Sale = &sale
	}
	return p
}

func (r *orderReport) runs() []*Payment {
	return slices.DeleteFunc(append([]*Payment{r.paid, r.covered}, r.renewals...), func(p *Payment) bool { return p == nil })
}

// isOf reports whether each run is what the report gives it for.
func (r *orderReport) isOf(question OrderQuestion) bool {
	return !slices.ContainsFunc(r.runs(), func(p *Payment) bool {
		order := p.Nonce.Order()
		fits := order == question.Order
		if p != r.paid && p != r.covered {
			fits = order > question.Order && order.Number() == question.Order.Number()
		}
		return !fits || p.From != question.Payer || (p.Failure != "") != (p == r.covered)
	})
}

// tells reports whether there is a report, and it knows where the order stands.
func (r *orderReport) tells() bool {
	return r != nil && r.state >= kestrelv1.OrderState_ORDER_STATE_OPEN && r.state <= kestrelv1.OrderState_ORDER_STATE_FORGOTTEN
}

// check replaces a follower's word by base nodes' receipts. It returns false if the base chain contradicts any of it.
func (r *orderReport) check(question OrderQuestion, window *orderWindow, receipts map[protocol.Position]*Receipt) bool {
	for _, p := range r.runs() {
		switch receipt := receipts[p.Position]; {
		case receipt == nil || receipt.Missing:
		case receipt.ID == protocol.Hash{} && p.Height <= window.height: // base nodes have run that block, and it had no such position
			return false
		case receipt.ID == protocol.Hash{}:
		case receipt.ID != p.ID || receipt.Covered != (p == r.covered) || !receipt.Request.Kind.OnRollup() || receipt.Request.Kind == protocol.KindExit:
			return false
		default:
			p.adopt(receipt)
		}
		if p.Nonce.Order() == question.Order && window.next < protocol.Tries && p.Height <= window.height {
			return false
		}
	}
	return r.isOf(question)
}

func (p *Payment) adopt(receipt *Receipt) {
	request := &receipt.Request
	p.Kind = request.Kind
	p.From = request.From
	p.To = request.To
	p.Amount = request.Amount
	p.Moved = cmp.Or(request.Amount, p.Moved)
	p.Nonce = request.Nonce
	p.Sale = nil
	if request.Refund {
		p.Sale = new(request.Sale)
	}
	p.Failure = receipt.Failure
	p.Queued = receipt.QueueHeight != 0
	p.Height = receipt.BatchHeight
	p.Proved = true
	p.Final = receipt.Tip.Minus(receipt.BatchHeight) >= protocol.FinalityDepth
}

// needsVouching reports whether a follower that is believed could add to the answer.
func (e *orderEvidence) needsVouching() bool {
	if e.isBaseSilent || e.vouched.tells() && (!e.Renewals || e.vouched.allRenewals) {
		return false
	}
	answer := e.judge()
	switch {
	case e.Renewals || len(e.reports) == 0:
		return true
	case answer.Closed:
		return !answer.Proved
	}
	return answer.State == OrderUnknown
}

// judge is pure. A base node can prove that an order is open, and which run paid or covered it.
// That it was closed by none of them is an absence, which only a party that is believed can vouch for.
func (e *orderEvidence) judge() OrderAnswer {
	if e.Order.IsPlain() {
		return OrderAnswer{Err: protocol.OutcomeUnknown.With("a plain nonce stands for this order, so only its request's ID can find it")}
	}
	if e.vouched.tells() {
		return e.vouched.believed()
	}
	var answer OrderAnswer
	answer.Closed = e.window != nil && e.window.next == protocol.Tries
	if w := e.window; w != nil && !answer.Closed {
		answer = OrderAnswer{Height: w.height, Next: w.next, BatchClock: w.batchClock, Clock: w.clock}
	}
	for _, report := range e.reports {
		answer.Paid = better(answer.Paid, report.paid)
		answer.Covered = better(answer.Covered, report.covered)
		answer.addRenewals(report.renewals)
		if report.state == kestrelv1.OrderState_ORDER_STATE_OPEN && report.height >= answer.PostedHeight {
			answer.PostedHeight = report.height
			answer.PostedNext = report.next
			answer.Declined = report.declined
		}
	}
	// Unless it failed for that reason, a covered run found the order open, and closed it.
	isCoverProved := answer.Covered != nil && answer.Covered.Proved && answer.Covered.Failure != protocol.NonceUsed
	// Once base nodes have run the block that closed it, a run that they do not show is not believed for being new.
	counts := func(p *Payment) bool { return p != nil && (p.Proved || !answer.Closed) }
	switch {
	case isCoverProved:
		answer.State = OrderCovered
		answer.Paid = nil
		answer.Proved = true
		answer.Final = answer.Covered.Final
	case counts(answer.Paid):
		answer.State = OrderPaid
		answer.Proved = answer.Paid.Proved
		answer.Final = answer.Paid.Final
	case counts(answer.Covered) && !answer.Closed:
		answer.State = OrderCovered
	case e.window != nil && !answer.Closed:
		answer.State = OrderOpen
		answer.Proved = true
	case e.vouched != nil && e.vouched.state == kestrelv1.OrderState_ORDER_STATE_PRUNED:
		answer.State = OrderPruned
		answer.Proved = true
		answer.Closed = true
	default:
		answer.Err = e.whyUnknown(answer.Closed)
	}
	answer.Closed = answer.Closed || answer.Proved && answer.State != OrderOpen
	if answer.State != OrderPaid {
		answer.Paid = nil
	}
	if !counts(answer.Covered) {
		answer.Covered = nil
	}
	return answer
}

func (e *orderEvidence) whyUnknown(isClosed bool) error {
	text := "no node that is believed says where the order stands"
	if isClosed {
		text = "the order is closed, and no node that is believed says whether by its payment"
	}
	if e.silence != nil {
		return protocol.OutcomeUnknown.With("%s (%v)", text, e.silence)
	}
	return protocol.OutcomeUnknown.With("%s", text)
}

// better prefers a run that is proved, and then the one that was reported first.
func better(held, offered *Payment) *Payment {
	if held == nil || offered != nil && offered.Proved && !held.Proved {
		return offered
	}
	return held
}

func (a *OrderAnswer) addRenewals(renewals []*Payment) {
	for _, renewal := range renewals {
		known := slices.IndexFunc(a.Renewals, func(p Payment) bool { return p.ID == renewal.ID })
		if known < 0 {
			a.Renewals = append(a.Renewals, *renewal)
		} else if renewal.Proved {
			a.Renewals[known] = *renewal
		}
	}
}

// believed is the answer of a follower that needs no check.
func (r *orderReport) believed() OrderAnswer {
	for _, p := range r.runs() {
		p.Proved = true
		p.Final = p.Receipt.Stage == kestrelv1.Stage_STAGE_FINAL || p.Receipt.Stage == kestrelv1.Stage_STAGE_CLAIMED
	}
	answer := OrderAnswer{Proved: true, Final: r.isFinal, Closed: true, Paid: r.paid, Covered: r.covered, AllRenewals: r.allRenewals}
	answer.addRenewals(r.renewals)
	switch r.state {
	case kestrelv1.OrderState_ORDER_STATE_PAID:
		answer.State = OrderPaid
	case kestrelv1.OrderState_ORDER_STATE_COVERED:
		answer.State = OrderCovered
	case kestrelv1.OrderState_ORDER_STATE_FORGOTTEN:
		answer.State = OrderForgotten
	default:
		answer.State = OrderOpen
		answer.Final = false
		answer.Closed = false
		answer.Height = r.height.Minus(protocol.FinalityDepth)
		answer.BatchClock = r.batchClock
		answer.Clock = r.clock
		answer.PostedHeight = r.height
		answer.PostedNext = r.next
		answer.Declined = r.declined
		if r.isFinal {
			answer.Next = r.next
		}
	}
	return answer
}
