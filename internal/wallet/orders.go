package wallet

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/internal/wallet/send"
	"github.com/kestrel-transit/kestrel/protocol"
)

// NewOrder draws an order that any wallet can pay.
func (w *Wallet) NewOrder(ctx context.Context) (protocol.Order, error) {
	terms, err := w.Terms(ctx)
	if err != nil {
		return 0, err
	}
	w.keepTerms()
	return purchase.Draw(purchase.Drawing{OrdersOn: terms.Orders, Height: terms.Height, Random: rand.Uint32()}), nil
}

// TakeOrders draws count orders in a row, and returns the first. The wallet counts on from the last.
func (w *Wallet) TakeOrders(ctx context.Context, account outbox.Account, kind protocol.Kind, count int) (*protocol.Order, error) {
	w.terms = nil // she may have thought for a while
	if _, err := w.Terms(ctx); err != nil {
		return nil, err
	}
	return w.drawOrders(ctx, account, !kind.OnRollup(), false, count)
}

// drawOrders gathers what [purchase.Draw] needs. A ticket or a forced request is blind: it hears no verdict in time to take another order.
func (w *Wallet) drawOrders(ctx context.Context, account outbox.Account, onBase, isBlind bool, count int) (first *protocol.Order, err error) {
	terms := w.terms
	var before outbox.Run
	_ = w.Outbox().View(func(tx *outbox.Tx) { before = tx.Run(account, onBase) }) // the update reports a failure
	var said opening
	mustDraw := count > 1
	if terms.HeardAt.IsZero() {
		if isBlind && !onBase && terms.Orders && !isSeenOpen(&before, terms) {
			said = w.askOpening(ctx, terms, account.Payer)
		}
		mustDraw = mustDraw || before.Last != nil && !before.Ended && w.isSaidClosed(ctx, account.Payer, before.Last.Next(), onBase)
	}
	err = w.Outbox().Update(func(tx *outbox.Tx) {
		run := tx.Run(account, onBase)
		isAsAsked := run.Last != nil && before.Last != nil && *run.Last == *before.Last // or else another command has drawn since
		first = new(purchase.Draw(purchase.Drawing{
			Last: run.Last, RunEnded: run.Ended || mustDraw && (isAsAsked || count > 1),
			OrdersOn: terms.Orders, Height: terms.Height, Opening: learn(&run, terms, said, isBlind), Random: rand.Uint32(),
		}))
		run.Last = new(*first + protocol.Order(count-1)*(first.Next()-*first))
		run.Ended = false
		tx.PutRun(run)
	})
	if err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	return first, nil
}

// secondOpinionTime is how long a wallet waits for an operator that may be down.
const secondOpinionTime = time.Second

// isSaidClosed asks about the order that the wallet would count to. The key's other devices may have crowded it out, and an
// older wallet takes the next plain nonce. Silence costs at most a refusal, and a lie one draw.
func (w *Wallet) isSaidClosed(ctx context.Context, key protocol.Key, order protocol.Order, onBase bool) bool {
	ctx, cancel := context.WithTimeout(client.WithHedging(ctx), shareOfTime(ctx, 4))
	defer cancel()
	if onBase {
		accounts, err := w.Base.Accounts(ctx, key)
		return err == nil && accounts[0].NextNonce > order.Try(0)
	}
	if w.terms.fromBase {
		nonces, err := w.Base.Nonces(ctx, key)
		if isClosed := err == nil && !nonces.Unused(order.Try(protocol.Tries-1)); isClosed || w.Gate == nil {
			return isClosed
		}
	}
	ctx, cancel = context.WithTimeout(ctx, secondOpinionTime) // the operator knows 40 blocks more
	defer cancel()
	if order.IsPlain() {
		_, next, err := w.Gate.Account(ctx, key)
		return err == nil && next > order.Try(0)
	}
	isClosed, err := w.Gate.OrderClosed(ctx, key, order)
	return err == nil && isClosed
}

// noteOpening keeps what an accepted purchase shows of when an account opened. Losing that costs a draw.
func (w *Wallet) noteOpening(job *send.Job) {
	switch {
	case job.Answer != nil || job.IsResent || job.Press.Type == "":
	case job.State == purchase.Confirmed && !job.Order.IsPlain():
		var run outbox.Run
		if w.Outbox().View(func(tx *outbox.Tx) { run = tx.Run(job.Account, false) }) == nil && run.Opening == nil && run.Last != nil && *run.Last == job.Order {
			w.changeRun(job.Account, func(run *outbox.Run) { run.Opening = new(job.Order.Height()) })
		}
	case job.State == purchase.Included && job.Kind == protocol.KindDeposit:
		w.changeRun(outbox.Account{Chain: job.Chain, Payer: job.To}, func(run *outbox.Run) {
			run.Floor = cmp.Or(run.Floor, job.Inclusion.Height+protocol.FinalityDepth)
		})
	}
}

func (w *Wallet) changeRun(account outbox.Account, change func(*outbox.Run)) {
	_ = w.Outbox().Update(func(tx *outbox.Tx) {
		run := tx.Run(account, false)
		change(&run)
		tx.PutRun(run)
	})
}

// checkOtherLayer refuses an order that nodes show as used on the other layer, since payees hand out orders as well as bills. It
// asks once, and silence stops nothing: no node knows of a request that is on its way, so only a bill is safe on any number of devices.
func (w *Wallet) checkOtherLayer(ctx context.Context, payer protocol.Key, p *Purchase) error {
	if !w.terms.fromBase {
		return nil
	}
	ctx, cancel := context.WithTimeout(client.WithHedging(ctx), shareOfTime(ctx, 4))
	defer cancel()
	isClosedOnBase, _, _ := w.Base.OrderClosed(ctx, payer, *p.Order)
	if isClosedOnBase && p.Kind.OnRollup() {
		return WrongLayer.With("the order %v is closed on the base chain, perhaps by a transfer or deposit. If none has paid it, `kestrel pay` takes it as %s", p.Order, p.Order.Bill())
	}
	if isClosedOnBase || p.Kind.OnRollup() { // base money that may have been paid hears that from its own layer
		return nil
	}
	var isSaidClosed bool
	var operator sync.WaitGroup
	if w.Gate != nil {
		operator.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, secondOpinionTime)
			defer cancel()
			isSaidClosed, _ = w.Gate.OrderClosed(ctx, payer, *p.Order)
		})
	}
	answer := w.orders().Look(ctx, client.OrderQuestion{Payer: payer, Order: *p.Order})[0]
	operator.Wait()
	isUnpaid := answer.State == client.OrderForgotten || answer.Paid != nil && answer.Paid.Returned
	if !isUnpaid && (isSaidClosed || answer.Closed || answer.Paid != nil || answer.Covered != nil) {
		return WrongLayer.With("the order %v is closed on the rollup, perhaps by its payment; see `kestrel history`. If this is another purchase, take a new order", p.Order)
	}
	return nil
}
