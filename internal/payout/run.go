package payout

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// blocksPerLook is how long a payout waits before it sends again what is not yet final. It is just over half of finality.
const blocksPerLook = protocol.FinalityDepth/2 + 3

// maxLooks is how many of those waits base nodes get to agree that an order is closed.
const maxLooks = 3

// Progress is how far a payout has got, in rows.
type Progress struct {
	Rows  int `json:"rows"`
	Paid  int `json:"paid"` // confirmed by the operator, or in the queue
	Final int `json:"final"`
}

// Outcome is what has become of a row.
type Outcome struct {
	Line    int             `json:"line"`
	To      protocol.Key    `json:"to"`
	Amount  protocol.Amount `json:"amount"`
	Kind    string          `json:"kind"`
	Order   protocol.Order  `json:"order"`
	ID      protocol.Hash   `json:"id"`
	Final   bool            `json:"final"`
	Failure protocol.Code   `json:"failure,omitempty"`
}

// Outcomes yields each row's, after Run.
func (p *Payout) Outcomes(yield func(Outcome) bool) {
	for _, row := range p.rows {
		outcome := Outcome{Line: row.line, To: row.To, Amount: row.Amount, Kind: row.Kind.String(), Order: row.nonce().Order(), ID: row.id, Final: row.Final}
		if row.failure != nil {
			outcome.Failure = protocol.CodeOf(row.failure)
		}
		if !yield(outcome) {
			return
		}
	}
}

// Progress counts the rows.
func (p *Payout) Progress() Progress {
	return Progress{Rows: len(p.rows), Paid: len(p.rows) - len(where(p.rows, (*Row).isUnpaid)), Final: len(where(p.rows, func(row *Row) bool { return row.Final }))}
}

func (r *Row) isUnpaid() bool { return r.failure != nil }

// Run sends every row that is not known to be final. It returns nil once all are paid, and if asked, final.
func (p *Payout) Run(ctx context.Context, untilFinal bool, show func(Progress)) error {
	if err := cmp.Or(p.checkAnchor(ctx), p.noteRunning()); err != nil {
		for _, row := range p.rows {
			row.failure = errUnsent
		}
		return p.cutShort(err)
	}
	p.encode(p.rows)
	p.recall(ctx)
	err := p.run(ctx, untilFinal, show)
	for _, row := range p.rows {
		row.Idle = row.isIdle
	}
	p.moveAnchor(ctx)
	isRefused := func(row *Row) bool { return row.isUnpaid() && !isUnanswered(row.failure) }
	p.Complete = err == nil || p.Complete && !slices.ContainsFunc(p.rows, isRefused) // silence undoes nothing
	_ = p.write(p.path(p.Name))                                                      // without it, the next run only has more to ask
	return err
}

// noteRunning stores that any row may be on its way, in case this run is killed.
func (p *Payout) noteRunning() error {
	wasIdle := false
	for _, row := range p.rows {
		wasIdle = wasIdle || row.Idle
		row.isIdle = row.Idle || row.isNew
		row.Idle = false
	}
	if !wasIdle {
		return nil
	}
	return p.write(p.path(p.Name))
}

func (p *Payout) run(ctx context.Context, untilFinal bool, show func(Progress)) error {
	pending := where(p.rows, func(row *Row) bool { return !row.Final && row.paidBy == 0 })
	for {
		p.send(ctx, pending, show)
		renewed, undecided, err := p.renew(ctx)
		if err != nil {
			return p.cutShort(err)
		}
		if pending = renewed; pending != nil {
			continue
		}
		if unpaid := where(p.rows, (*Row).isUnpaid); len(unpaid) > len(undecided) {
			return p.explain(unpaid)
		}
		if untilFinal {
			pending, err = p.settle(ctx)
			show(p.Progress())
		}
		if err == nil && undecided == nil && (!untilFinal || p.Progress().Final == len(p.rows)) {
			return nil
		}
		if err == nil {
			err = p.awaitBlocks(ctx, blocksPerLook)
		}
		if err != nil {
			return p.cutShort(err)
		}
		pending = append(pending, undecided...)
	}
}

// cutShort restates a failure that came after sending, and so is no refusal.
func (p *Payout) cutShort(err error) error {
	return protocol.OutcomeUnknown.With("the payout %s was cut short (%v). Run it again with --name %[1]s: no row is paid twice", p.Name, err)
}

// explain has the code of the row of which least is known.
func (p *Payout) explain(unpaid []*Row) error {
	worst := unpaid[0]
	for _, row := range unpaid {
		if protocol.CodeOf(row.failure).Class() > protocol.CodeOf(worst.failure).Class() {
			worst = row
		}
	}
	return protocol.CodeOf(worst.failure).With("%d of %d rows are not known to be paid, such as line %d (%v). Run it again with --name %s: no row is paid twice",
		len(unpaid), len(p.rows), worst.line, worst.failure, p.Name)
}

func (p *Payout) awaitBlocks(ctx context.Context, blocks protocol.Height) error {
	var until protocol.Height
	for {
		_, tip, err := p.wallet.Base.Chain(ctx)
		if err != nil {
			return fmt.Errorf("waiting for blocks: %w", err)
		}
		if until = cmp.Or(until, tip.Height+blocks); tip.Height >= until {
			return nil
		}
		if err := light.Pause(ctx, p.terms.Params.BlockTime); err != nil {
			return fmt.Errorf("waiting for blocks: %w", err)
		}
	}
}

// settle marks the paid rows that a base node shows as final. It returns those that the node has not executed where
// they were said to be, since a reorg or a lost disk may have taken them.
func (p *Payout) settle(ctx context.Context) (unseen []*Row, err error) {
	_, tip, err := p.wallet.Base.Chain(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking what is final: %w", err)
	}
	for _, row := range p.rows {
		row.Final = row.Final || row.paidBy != 0 && row.paidBy <= tip.Settled.Height
	}
	unseen = where(p.rows, func(row *Row) bool { return row.isByHand })
	rows := where(p.rows, func(row *Row) bool { return !row.Final && !row.isUnpaid() && row.paidBy == 0 && !row.isByHand })
	for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindDeposit} {
		some := ofKind(rows, kind)
		var receipts []client.Receipt
		if kind == protocol.KindPay {
			receipts, err = p.wallet.Base.Receipts(ctx, places[protocol.Position](some)...)
		} else {
			receipts, err = p.wallet.Base.QueueReceipts(ctx, places[protocol.QueueIndex](some)...)
		}
		if err != nil {
			return nil, fmt.Errorf("asking for receipts: %w", err)
		}
		for i, receipt := range receipts {
			if receipt.ID != some[i].id || receipt.Failure != "" {
				unseen = append(unseen, some[i])
			} else {
				some[i].Final = receipt.Tip >= receipt.BatchHeight+protocol.FinalityDepth
			}
		}
	}
	return unseen, nil
}

func places[Place ~uint64](rows []*Row) (all []Place) {
	for _, row := range rows {
		all = append(all, Place(row.place))
	}
	return all
}
