package payout

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// paymentsAtOnce keeps a gateway busy, and its queue short for the gates.
	paymentsAtOnce = 1024
	// depositsAtOnce is a block's usual share.
	depositsAtOnce = 32 << 10
	// An answer may take answerTime, and for a deposit answerBlocks more.
	answerTime   = 30 * time.Second
	answerBlocks = 16
	signedAtOnce = 256
)

// errUnsent stands for the answer to a row until it has one. An earlier run may have sent it.
var errUnsent = protocol.OutcomeUnknown.With("it was not sent this time")

var errClosed = protocol.OutcomeUnknown.With("its order is closed, and no base node shows whether by its payment; ask its payee before you put it in another list")

var errClosedElsewhere = protocol.OutcomeUnknown.With("its order is closed on the other layer, and no base node shows whether by its payment; ask its payee before you put it in another list")

func (p *Payout) request(row *Row, signed terms) protocol.Request {
	request := protocol.Request{Kind: row.Kind, To: row.To, Amount: row.Amount, Nonce: signed.Nonce, Expiry: signed.Expiry}
	request.Sign(p.chain, p.signer)
	return request
}

func (p *Payout) encode(rows []*Row) {
	parallel.EveryCore().Chunks(len(rows), signedAtOnce, func(from, to int) {
		for _, row := range rows[from:to] {
			request := p.request(row, row.Signed[len(row.Signed)-1])
			row.id = *cmp.Or(row.PaidWith, new(request.ID(p.chain)))
			row.encoded = request.Encode(p.chain)
		}
	})
}

// answer is a verdict on a row, or the lack of one.
type answer struct {
	row     *Row
	place   uint64
	isFinal bool
	failure error
}

// send sends payments and deposits side by side, each in the order of their nonces, which leaves no gaps in the payer's windows.
func (p *Payout) send(ctx context.Context, rows []*Row, show func(Progress)) {
	p.encode(where(rows, func(row *Row) bool { return row.isByHand }))
	for _, row := range rows {
		row.failure = errUnsent
		row.isByHand = false
		if row.isClosed {
			row.failure = errClosed
		}
	}
	rows = p.release(ctx, where(rows, func(row *Row) bool { return !row.isClosed }))
	slices.SortFunc(rows, func(a, b *Row) int { return cmp.Compare(a.nonce(), b.nonce()) })
	progress := p.Progress()
	answers := make(chan answer, len(rows))
	go func() {
		defer close(answers)
		var both sync.WaitGroup
		both.Go(func() { p.sendPayments(ctx, ofKind(rows, protocol.KindPay), answers) })
		both.Go(func() { p.sendDeposits(ctx, ofKind(rows, protocol.KindDeposit), answers) })
		both.Wait()
	}()
	for a := range answers {
		if errors.Is(a.failure, protocol.NonceUsed) {
			a.failure = errClosed
		}
		a.row.place = a.place
		a.row.failure = a.failure
		a.row.Final = a.isFinal
		if !isUnanswered(a.failure) {
			a.row.Confirmed = a.failure == nil
			a.row.isIdle = a.failure != nil
		}
		if a.failure == nil {
			progress.Paid++
			show(progress)
		}
	}
}

func isUnanswered(err error) bool {
	return err != nil && protocol.CodeOf(err).Class() != protocol.Refused
}

// sendPayments stops when the operator is silent, or the money has run out. Each decline leaves a gap,
// and an empty account would forget all but a few, which closes their orders. So what the balance does not cover goes one at a time.
func (p *Payout) sendPayments(ctx context.Context, rows []*Row, answers chan<- answer) {
	if rows == nil {
		return
	}
	left, err := p.balance(ctx)
	if err != nil {
		answers <- answer{row: rows[0], failure: protocol.OutcomeUnknown.With("it was not sent this time (%v)", err)}
		return
	}
	defer context.AfterFunc(ctx, p.wallet.Gate.Close)() // which answers all that is on its way
	sending, stop := context.WithCancel(ctx)
	defer stop()
	var open sync.WaitGroup
	defer open.Wait()
	room := semaphore.NewWeighted(paymentsAtOnce)
	for _, row := range rows {
		var share int64 = 1
		isShort := !row.isPosted && row.Amount > left
		if isShort {
			share = paymentsAtOnce
		} else if !row.isPosted {
			left -= row.Amount
		}
		if room.Acquire(sending, share) != nil || sending.Err() != nil {
			return
		}
		open.Add(1)
		row.isIdle = false
		p.wallet.Gate.Send(row.encoded, time.Now().Add(answerTime), func(position protocol.Position, err error) {
			if protocol.IsWithheld(err) {
				err = protocol.Declined // the row keeps its order, so it is paid once whichever try does that
			}
			if isUnanswered(err) || errors.Is(err, protocol.InsufficientFunds) || isShort && errors.Is(err, protocol.Declined) {
				stop()
			}
			answers <- answer{row: row, place: uint64(position), failure: err}
			room.Release(share)
			open.Done()
		})
	}
}

func (p *Payout) sendDeposits(ctx context.Context, rows []*Row, answers chan<- answer) {
	for page := range slices.Chunk(rows, depositsAtOnce) {
		deposits := make([][]byte, len(page))
		for i, row := range page {
			deposits[i] = row.encoded
			row.isIdle = false
		}
		briefly, cancel := context.WithTimeout(ctx, answerTime+answerBlocks*p.terms.Params.BlockTime)
		results := p.wallet.Base.Submit(briefly, deposits...)
		silent := briefly.Err() != nil
		cancel()
		for i, result := range results {
			isFinal := result.Err == nil && result.Height <= p.finalClock
			answers <- answer{row: page[i], place: uint64(result.QueueIndex), isFinal: isFinal, failure: result.Err}
		}
		if silent {
			return
		}
	}
}
