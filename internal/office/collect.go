package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// The office collects a fare so long before it expires, if its gate has not. Below version 5 it forces it if that fails too.
	collectBefore protocol.Height = 1_500
	forceBefore   protocol.Height = 900
	// collectBatch is the most that the office has on its way to the operator, so that live taps hardly notice.
	collectBatch = 300
	tapTimeout   = 5 * time.Second
	// maxUnanswered bounds the riders who are asked about again at once. Any more wait for their turn.
	maxUnanswered = 1 << 16
	// collecting names the duty that is stuck while the office has fares for the operator, and no gateway.
	collecting = "collecting fares"
)

var errNoGateway = protocol.Unavailable.With("no gateway is in service")

func isLapsing(f *clerk.Fare, tip protocol.Height) bool { return f.Expiry <= tip+collectBefore }

// reviewFares looks at every rider who is due. An errand that fails comes up again at her next turn.
func (o *Office) reviewFares(ctx context.Context) (failure error) {
	if o.config.Operator.InService() {
		o.noteOutcome(collecting, nil)
	}
	tip := o.anyHeight(ctx)
	failure = o.lookAgain(ctx)
	for isLookingUp := true; tip > 0; {
		sheets, err := o.reviewDue(ctx, tip)
		if err != nil || len(sheets) == 0 {
			return cmp.Or(err, failure)
		}
		open := openFares(sheets)
		answers := make([]client.OrderAnswer, len(open))
		if isLookingUp { // followers that are down must not hold up the fares behind these
			answers, err = o.lookUp(ctx, open, sheets[0].Horizon.Prices.Payees())
			isLookingUp = err == nil || slices.ContainsFunc(answers, func(a client.OrderAnswer) bool { return a.State != client.OrderUnknown })
		}
		for i, f := range open {
			if answers[i].State == client.OrderUnknown && len(o.unanswered) < maxUnanswered {
				o.unanswered[f.Payment.From] = true
			}
		}
		failure = cmp.Or(o.collect(ctx, uncollected(open, answers, tip), tip), err, failure)
	}
	return failure
}

func openFares(sheets []*clerk.Sheet) (open []*clerk.Fare) {
	for _, sheet := range sheets {
		for i := range sheet.Fares {
			if f := &sheet.Fares[i]; f.IsOpen() {
				open = append(open, f)
			}
		}
	}
	return open
}

// lookAgain asks about the fares that got no answer, since their riders' next turn may be an hour away.
func (o *Office) lookAgain(ctx context.Context) error {
	for riders := range slices.Chunk(sortedKeys(o.unanswered), collectBatch) {
		sheets, err := o.clerk.Sheets(ctx, riders...)
		if err != nil {
			return fmt.Errorf("reading riders' accounts: %w", err)
		}
		if _, err := o.lookUp(ctx, openFares(sheets), sheets[0].Horizon.Prices.Payees()); err != nil {
			return err
		}
		for _, rider := range riders {
			delete(o.unanswered, rider)
		}
	}
	return nil
}

// anyHeight takes the operator's word while no base node answers. It only says when to look and to collect.
func (o *Office) anyHeight(ctx context.Context) protocol.Height {
	view := o.view.Load()
	if view != nil && o.config.Now().Sub(view.Time).Abs() <= 2*o.Agency().Round() || !o.config.Operator.InService() {
		return o.Height()
	}
	ctx, cancel := context.WithTimeout(ctx, tapTimeout)
	defer cancel()
	_, height, _ := o.config.Operator.Terms(ctx) // if it fails, the last height stands
	return max(height, o.Height())
}

// lookUp notes in the log which fares will never be paid. Without it they would become debts only when they expire.
func (o *Office) lookUp(ctx context.Context, fares []*clerk.Fare, payees []protocol.Key) (answers []client.OrderAnswer, failure error) {
	answers = make([]client.OrderAnswer, len(fares))
	var asked []int
	var questions []client.OrderQuestion
	for i, f := range fares {
		if f.Order.IsPlain() { // nobody can be asked, and the same bytes move money at most once
			answers[i].State = client.OrderOpen
		} else {
			asked = append(asked, i)
			questions = append(questions, client.OrderQuestion{Payer: f.Payment.From, Order: f.Order})
		}
	}
	if len(questions) == 0 {
		return answers, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var failed []*ledger.Facts
	for n, answer := range o.config.Orders.Look(ctx, questions...) {
		f := fares[asked[n]]
		answers[asked[n]] = answer
		if answer.Err != nil {
			failure = fmt.Errorf("looking up the fare %v: %w", f.ID, answer.Err)
		} else if hasFailed(f, &answer, payees) {
			failed = append(failed, &ledger.Facts{Rider: f.Payment.From, Failed: []protocol.Hash{f.ID}})
		}
	}
	return answers, errors.Join(failure, o.clerk.Note(ctx, failed...))
}

// hasFailed leaves her payments to the agency for the statements to show, or she would seem to owe until they had.
func hasFailed(f *clerk.Fare, answer *client.OrderAnswer, payees []protocol.Key) bool {
	switch paid := answer.Paid; {
	case paid != nil:
		return answer.Final && (paid.Kind != protocol.KindPay || !slices.Contains(payees, paid.To))
	case answer.State == client.OrderOpen:
		return answer.Next > f.Try
	}
	return answer.Final && (answer.State == client.OrderCovered || answer.State == client.OrderForgotten)
}

// uncollected returns the fares that no gate will settle: those that were confirmed and have vanished, and those that are about to expire.
func uncollected(fares []*clerk.Fare, answers []client.OrderAnswer, tip protocol.Height) (due []*clerk.Fare) {
	for i, f := range fares {
		answer := &answers[i]
		isUnpaid := answer.State == client.OrderOpen && max(answer.Next, answer.PostedNext) <= f.Try
		mayBeUnpaid := isUnpaid || answer.State == client.OrderUnknown
		if tip <= f.Expiry && !f.IsRefused && (f.IsConfirmed && isUnpaid || isLapsing(f, tip) && mayBeUnpaid) {
			due = append(due, f)
		}
	}
	return due
}

func (o *Office) collect(ctx context.Context, fares []*clerk.Fare, tip protocol.Height) error {
	verdicts, unreached := o.offer(ctx, fares, tip)
	if view := o.view.Load(); view == nil || !view.mayForce { // only she can, so a fare that expires is a debt
		return unreached
	}
	var unpaid [][]byte
	for _, f := range fares {
		verdict, isAnswered := verdicts[f.ID]
		if f.Expiry <= tip+forceBefore && (!isAnswered || verdict == protocol.TooOld || verdict == "" && f.IsConfirmed) {
			unpaid = append(unpaid, f.Payment.Encode(o.chain))
		}
	}
	if len(unpaid) > 0 {
		return o.force(ctx, unpaid)
	}
	return unreached
}

// offer returns the operator's verdicts. It does not go on waiting for one that is down, which would hold up all the fares behind these.
func (o *Office) offer(ctx context.Context, fares []*clerk.Fare, tip protocol.Height) (map[protocol.Hash]protocol.Code, error) {
	verdicts := map[protocol.Hash]protocol.Code{}
	for batch := range slices.Chunk(fares, collectBatch) {
		if !o.config.Operator.InService() {
			o.noteOutcome(collecting, errNoGateway)
			return verdicts, fmt.Errorf("collecting %d fares: %w", len(fares), errNoGateway)
		}
		batch, err := gate.WorthSending(ctx, o.config.Operator, tip, batch, func(f *clerk.Fare) *protocol.Request { return &f.Payment })
		if err != nil {
			return verdicts, fmt.Errorf("collecting %d fares: %w", len(fares), err)
		}
		before := len(verdicts)
		for i, err := range o.send(len(batch), func(i int) *protocol.Request { return &batch[i].Payment }) {
			if isVerdict(err) {
				verdicts[batch[i].ID] = protocol.CodeOf(err)
			}
		}
		if len(batch) == collectBatch && len(verdicts) == before {
			return verdicts, protocol.Unavailable.With("collecting %d fares: the operator gives no verdict", len(fares))
		}
	}
	return verdicts, nil
}

func isVerdict(err error) bool { return err == nil || protocol.CodeOf(err).Class() == protocol.Refused }

// send has n requests on their way at once, and returns the operator's answers.
func (o *Office) send(n int, requestAt func(i int) *protocol.Request) []error {
	answers := make([]error, n)
	var pending sync.WaitGroup
	pending.Add(n)
	for i := range n {
		o.config.Operator.Send(requestAt(i).Encode(o.chain), time.Now().Add(tapTimeout), func(_ protocol.Position, err error) {
			answers[i] = err
			pending.Done()
		})
	}
	pending.Wait()
	return answers
}

func (o *Office) force(ctx context.Context, payments [][]byte) error {
	o.config.Log.Warn("forcing fares that are about to expire", "fares", len(payments))
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, result := range o.config.Base.Post(ctx, payments...) {
		if result.Err != nil && !errors.Is(result.Err, protocol.NonceUsed) { // base nodes do not queue what has been paid
			return fmt.Errorf("forcing the fare %v: %w", result.ID, result.Err)
		}
	}
	return nil
}
