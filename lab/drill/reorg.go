package drill

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	reorgDeposits                 = 50_000
	depositAmount protocol.Amount = 2000 // all that a depositor has on the base chain
	newAccountIn                  = 4    // one deposit in so many opens an account

	// The plan, in blocks. The first reorg comes reorgDelay after the first deposit,
	// and so finds 40 blocks full of payments, and every deposit among them.
	depositsFrom, depositsTo = 12, 32
	reorgDelay               = 30
	calmBetween              = 5 // from the end of its repair to the next reorgs
	reorgRush                = 70

	repostTarget protocol.Height = 10
	// subscriberTimeout is how long after the chain is at rest a subscriber may still be catching up.
	subscriberTimeout = time.Minute
)

// fate is what the first reorg does to a deposit. They are dealt out in turn.
type fate int

const (
	remined fate = iota
	forgotten
	doubleSpent
	fates
)

// reorg unwinds 40 blocks at the height of the rush hour, and then does it three more times in a row.
type reorg struct {
	Config
	end time.Duration

	rows        []int // of the deposits
	ids         []protocol.Hash
	subscribers [2]*subscriber // the second is away during the reorgs
	batches     batchLog
	forks       []fork
}

// fork is a reorg that was carried out.
type fork struct {
	at             time.Duration
	oldTip, newTip protocol.Header
	unposted       int // payments whose batches it dropped
}

func reorgScript(c Config) *script {
	r := &reorg{Config: c, end: c.blocks(reorgRush)}
	spec := c.city(protocol.DefaultDeadline)
	spec.BaseBalance = depositAmount
	riders := c.riders(c.scaled(reorgDeposits) + c.scaled(fullLeavers))
	leavers := riders[c.scaled(reorgDeposits):]
	riders = riders[:c.scaled(reorgDeposits)]
	deposits := evenly(len(riders), c.blocks(depositsFrom), c.blocks(depositsTo), func(i int) workload.Event {
		deposit := workload.Event{Kind: workload.Deposit, From: riders[i], To: riders[i], Amount: depositAmount}
		if i%newAccountIn == 0 {
			deposit.To = spec.Accounts + uint64(i)
		}
		return deposit
	})
	return &script{
		story: fmt.Sprintf("At %s payments a second, a 40-block reorg drops every batch in those blocks, and unwinds %s deposits that two subscribers "+
			"have been shown. A third are gone for good, a third are double-spent on the base chain, and a third are mined again at other heights. "+
			"Soon after, three more 40-block reorgs come back to back. One subscriber is disconnected through all four.",
			commas(c.scaled(fullRate)), commas(len(riders))),
		spec:   spec,
		events: merged(c.fares(0, r.end), deposits, c.tapsAndExits(leavers, c.blocks(depositsTo), r.end)),
		direct: r.direct,
		judge:  r.judge,
	}
}

func (r *reorg) direct(ctx context.Context, s *stage) error {
	defer r.batches.follow(ctx, s.Base)()
	for i := range r.subscribers {
		r.subscribers[i] = newSubscriber(s.File.Followers[i])
		r.subscribers[i].connect(ctx)
		defer func() { r.subscribers[i].disconnect() }()
	}
	attack := r.prepareAttack(s.History)
	err := s.await(ctx, "the subscribers to be shown every deposit", func(*protocol.Header) bool {
		return r.everySubscriber(func(shown, _ int) bool { return shown == len(r.ids) })
	})
	if err != nil {
		return err
	}
	away := r.subscribers[1]
	away.disconnect()
	_, _, first := away.counts()
	if err := s.await(ctx, "the reorg", reaches(first+reorgDelay)); err != nil {
		return err
	}
	if err := r.strike(ctx, s, attack); err != nil {
		return err
	}
	if err := r.backToBack(ctx, s); err != nil {
		return err
	}
	away.connect(ctx)
	if err := s.finish(ctx); err != nil {
		return err
	}
	began := time.Now()
	return s.await(ctx, "the subscribers to catch up", func(*protocol.Header) bool {
		return time.Since(began) > subscriberTimeout || r.everySubscriber(func(_, final int) bool { return final >= r.dealt(remined) })
	})
}

func (r *reorg) everySubscriber(test func(shown, final int) bool) bool {
	return !slices.ContainsFunc(r.subscribers[:], func(s *subscriber) bool {
		shown, final, _ := s.counts()
		return !test(shown, final)
	})
}

// dealt returns how many deposits have a fate.
func (r *reorg) dealt(f fate) int { return (len(r.ids) + int(fates-1-f)) / int(fates) }

// prepareAttack finds the deposits, and makes the order that deals out their fates.
func (r *reorg) prepareAttack(h *audit.History) (order client.Reorg) {
	order.Orphans = client.OrphansShuffle
	for row := range h.Rows {
		if h.Rows[row].Kind != workload.Deposit {
			continue
		}
		signer := signerOf(h, row)
		request := h.Sign(row, signer)
		id := request.ID(h.Genesis.Chain)
		switch fate(len(r.ids)) % fates {
		case forgotten:
			order.Forget = append(order.Forget, id)
		case doubleSpent: // the same money and nonce, to an accomplice
			request.Kind = protocol.KindTransfer
			request.To = h.Genesis.Keys[0]
			request.Sign(h.Genesis.Chain, signer)
			order.Inject = append(order.Inject, request.Encode(h.Genesis.Chain))
		}
		r.rows = append(r.rows, row)
		r.ids = append(r.ids, id)
	}
	return order
}

// backToBack lets the sequencer repair the first reorg. Then come two at once, and a third during their repair.
func (r *reorg) backToBack(ctx context.Context, s *stage) error {
	if err := s.await(ctx, "the batches to be posted again", r.forks[0].repaired); err != nil {
		return err
	}
	if err := s.await(ctx, "the next reorgs", reaches(s.tip().Height+calmBetween)); err != nil {
		return err
	}
	shuffle := client.Reorg{Orphans: client.OrphansShuffle}
	if err := r.strike(ctx, s, shuffle); err != nil {
		return err
	}
	if err := r.strike(ctx, s, client.Reorg{Orphans: client.OrphansRemine, Growth: protocol.MaxReorgGrowth}); err != nil {
		return err
	}
	if err := s.await(ctx, "the repair to begin", reaches(r.forks[2].newTip.Height+1)); err != nil {
		return err
	}
	return r.strike(ctx, s, shuffle)
}

// strike carries out an order at the greatest depth, and has it drop every batch.
func (r *reorg) strike(ctx context.Context, s *stage, order client.Reorg) error {
	at := s.Now()
	order.Depth = protocol.MaxReorgDepth
	order.Seed = r.Seed + uint64(len(r.forks))
	order.Forget = slices.Concat(order.Forget, r.batches.all())
	oldTip, newTip, err := s.reorg(ctx, order)
	if err == nil {
		r.forks = append(r.forks, fork{
			at:       at,
			oldTip:   oldTip,
			newTip:   newTip,
			unposted: r.batches.payments(newTip.Inbox.Batch.Number, oldTip.Inbox.Batch.Number),
		})
	}
	return err
}

// repaired is true of a block, on this fork or a later one, that has every batch that was dropped.
func (f *fork) repaired(tip *protocol.Header) bool {
	return tip.Fork >= f.newTip.Fork && tip.Inbox.Batch.Number >= f.oldTip.Inbox.Batch.Number
}

// repairTime counts the blocks from a reorg until the chain has the batches of another's old tip.
func (f *fork) repairTime(out *outcome, lost *fork) protocol.Height {
	for i := range out.Blocks {
		if block := &out.Blocks[i].Header; block.Fork >= f.newTip.Fork && lost.repaired(block) {
			return block.Height.Minus(f.newTip.Height)
		}
	}
	return never
}

func (r *reorg) judge(out *outcome) {
	r.judgeDeposits(out)
	r.judgeSubscriber(out, r.subscribers[0], "the subscriber that stayed")
	r.judgeSubscriber(out, r.subscribers[1], "the subscriber that was away")
	out.judgeConfirmations()
	out.happened(exactly("Riders who tapped before the reorgs, and exited after them", r.scaled(fullLeavers), out.count(workload.Exit, applied)))

	first := &r.forks[0]
	second := &r.forks[1]
	last := &r.forks[len(r.forks)-1]
	window := int(float64(r.scaled(fullRate)) * r.blocks(protocol.MaxReorgDepth).Seconds())
	out.happened(atLeast(fmt.Sprintf("Payments that it unposted, of some %s in 40 blocks", commas(window)), window*9/10, first.unposted))
	struck := 0
	for _, f := range r.forks {
		if f.at < r.end && f.newTip.Fork == f.oldTip.Fork+1 {
			struck++
		}
	}
	out.happened(exactly("Reorgs of 40 blocks during the rush", 4, struck))

	out.speed(within("Until those payments were all posted again", repostTarget, first.repairTime(out, first)))
	out.speed(unnoticed("Taps' p99 in the worst 5 s, from the start until the back-to-back reorgs", out.worstP99(0, second.at)))
	out.figure("Payments that the back-to-back reorgs unposted", commas(second.unposted))
	out.speed(within("From the last of them until those were all posted again", repostTarget, last.repairTime(out, second)))
	out.speed(unnoticed("Taps' p99 in the worst 5 s, from the back-to-back reorgs on", out.worstP99(second.at, r.end)))
	out.figure("Taps' p99 over the whole rush", fmt.Sprintf("%.1f ms", out.Report.Wait.P99))
	out.judgeBlockGaps()
}

func (r *reorg) judgeDeposits(out *outcome) {
	h := out.History
	var right [fates]int
	moved := 0
	shortest := never
	for i, row := range r.rows {
		outcome := &h.Outcomes[row]
		left := out.Base[h.Rows[row].From]
		switch f := fate(i) % fates; {
		case f == remined && applied(outcome) && outcome.Moved == depositAmount && left == 0,
			f == forgotten && outcome.Effect == audit.Absent && left == depositAmount,
			f == doubleSpent && outcome.Effect == audit.Absent && left == 0:
			right[f]++
		}
		if applied(outcome) {
			shortest = min(shortest, protocol.Height(outcome.BatchHeight-outcome.Height))
		}
		shown := r.subscribers[0].deposits[r.ids[i].String()]
		if shown != nil && applied(outcome) && shown.firstHeight != protocol.Height(outcome.Height) {
			moved++
		}
	}
	out.promise(exactly("Deposits mined again: credited once, in full", r.dealt(remined), right[remined]))
	out.promise(exactly("Deposits gone for good: not credited, and the money still its owner's", r.dealt(forgotten), right[forgotten]))
	out.promise(exactly("Deposits double-spent: not credited, and the money spent elsewhere", r.dealt(doubleSpent), right[doubleSpent]))
	out.promise("The least that any deposit waited for its credit", "at least "+blockCount(protocol.FinalityDepth), blockCount(shortest), shortest >= protocol.FinalityDepth)

	first := &r.forks[0]
	unwound := first.oldTip.Queue.Length - out.chain[first.oldTip.Height-protocol.MaxReorgDepth].Queue.Length
	out.happened(exactly("Observed deposits that the first reorg unwound", len(r.ids), int(unwound)))
	out.happened(atLeast("Deposits that ended at another height than the one first shown", r.dealt(remined)*4/5, moved))
}

func (r *reorg) judgeSubscriber(out *outcome, s *subscriber, who string) {
	told := 0
	wrong := s.nonsense
	for i, row := range r.rows {
		shown := s.deposits[r.ids[i].String()]
		outcome := &out.History.Outcomes[row]
		if shown == nil {
			continue
		}
		if shown.reverted {
			told++
		}
		credited := shown.stage == kestrelv1.Stage_STAGE_FINAL && shown.height == protocol.Height(outcome.Height)
		if gone := shown.stage == kestrelv1.Stage_STAGE_UNSPECIFIED; applied(outcome) && !credited || !applied(outcome) && !gone {
			wrong++
		}
	}
	out.promise(exactly(`Deposits called "reverted" to `+who, len(r.ids), told))
	out.promise(exactly("Events out of turn, or last words that are false, to "+who, 0, wrong))
}

// batchLog remembers every sequencer batch that has been in a block, on any fork.
type batchLog struct {
	mu       sync.Mutex
	ids      []protocol.Hash
	requests map[uint64]int // by number
}

func (l *batchLog) follow(ctx context.Context, base *client.Base) (stop func()) {
	l.requests = map[uint64]int{}
	ctx, cancel := context.WithCancel(ctx)
	var stream sync.WaitGroup
	stream.Go(func() {
		// A batch that it misses is not dropped, and the verdict counts those that were.
		_ = base.Subscribe(ctx, client.Subscription{}, func(event client.Event) error {
			if event.Block != nil {
				l.add(event.Block)
			}
			return nil
		})
	})
	return func() {
		cancel()
		stream.Wait()
	}
}

func (l *batchLog) add(block *protocol.Block) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, tx := range block.Txs {
		if tx.Batch != nil {
			l.ids = append(l.ids, tx.ID)
			l.requests[uint64(tx.BatchRef().Number)] = tx.Batch.Shape.Requests
		}
	}
}

func (l *batchLog) all() []protocol.Hash {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.ids)
}

// payments counts those in the batches after one, up to another.
func (l *batchLog) payments(after, through uint64) (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for number := after + 1; number <= through; number++ {
		count += l.requests[number]
	}
	return count
}

// reorg has the base chain carry out an order, and marks the moment at which it was given.
func (s *stage) reorg(ctx context.Context, order client.Reorg) (oldTip, newTip protocol.Header, err error) {
	s.Note(workload.Reorg, "base")
	response, err := s.Reorg(ctx, order)
	if err != nil {
		return oldTip, newTip, fmt.Errorf("a reorg of %d blocks: %w", order.Depth, err)
	}
	return response.OldTip, response.NewTip, nil
}
