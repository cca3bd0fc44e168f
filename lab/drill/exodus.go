package drill

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	exodusRiders                    = 1_000_000
	exodusForgeries                 = 10_000
	duplicateOneIn                  = 10
	exodusBalance   protocol.Amount = 5000
	// stampede is the blocks in which the exits arrive, and later the claims: at
	// full size, about twice as fast as the chain can take them.
	stampede protocol.Height = 10

	queuedTarget   protocol.Height = 60
	paidTarget     protocol.Height = 60
	paidTargetCalm protocol.Height = 30
)

// exodus destroys the operator, and has a quarter of all riders leave without it.
type exodus struct {
	Config
	faults              bool
	lull, burns, claims time.Duration // on the clock: the end of the fares, and the two stampedes
	riders              []uint64
	firstBurn           int // its row

	burnsFrom, claimsFrom protocol.Height // the tips when they began
	rebuilding            time.Duration
	refusedForgeries      int
	unwound               protocol.Amount // payouts that the reorg took back
	killed                time.Duration
}

func exodusFaulty(c Config) *script {
	_, s := newExodus(c, true, " When half are paid, a 40-block reorg takes back every payout, and the base chain's leader dies.")
	return s
}

func exodusCalm(c Config) *script {
	_, s := newExodus(c, false, "")
	return s
}

func newExodus(c Config, faults bool, twist string) (*exodus, *script) {
	e := &exodus{Config: c, faults: faults, riders: c.riders(c.scaled(exodusRiders)), lull: max(c.blocks(2), time.Second)}
	spec := c.city(protocol.MinDeadline)
	spec.Balance = exodusBalance
	// These only keep the clock close to the chain: both are cues.
	queueing := max(stampede, protocol.Height(len(e.riders)/int(protocol.DefaultSpace.Exits)))
	e.burns = e.lull + c.blocks(postingTime+1)
	e.claims = e.burns + c.blocks(queueing+spec.Deadline-protocol.FallbackLead+protocol.FinalityDepth+stampede)

	for range c.fares(0, e.lull) {
		e.firstBurn++
	}
	burns := evenly(len(e.riders), e.burns, e.burns+c.blocks(stampede), func(i int) workload.Event {
		return workload.Event{Kind: workload.Exit, From: e.riders[i]}
	})
	return e, &script{
		story: fmt.Sprintf("The operator's machines and disks are destroyed. %s riders each send an exit, with D = %d, and fallback "+
			"batches make those final. The followers are wiped too, and rebuilt from the base chain to serve the proofs. Every rider then sends a claim, "+
			"one in %d sends a second through another base node, and a thief sends %s forged ones.%s",
			commas(len(e.riders)), spec.Deadline, duplicateOneIn, commas(c.scaled(exodusForgeries)), twist),
		spec:   spec,
		events: merged(c.fares(0, e.lull), burns, e.claimRows()),
		cues:   []time.Duration{e.burns, e.claims},
		direct: e.direct,
		judge:  e.judge,
	}
}

// claimRows puts each duplicate right after its twin, which bench sends through another node.
func (e *exodus) claimRows() iter.Seq[workload.Event] {
	claims := evenly(len(e.riders), e.claims, e.claims+e.blocks(stampede), func(i int) workload.Event {
		return workload.Event{Kind: workload.Claim, From: uint64(e.firstBurn + i)}
	})
	return func(yield func(workload.Event) bool) {
		for claim := range claims {
			if !yield(claim) || (int(claim.From)-e.firstBurn)%duplicateOneIn == 0 && !yield(claim) {
				return
			}
		}
	}
}

func (e *exodus) direct(ctx context.Context, s *stage) error {
	for _, act := range []func(context.Context, *stage) error{e.destroy, e.burn, e.rebuild, e.claim} {
		if err := act(ctx, s); err != nil {
			return err
		}
	}
	return s.finish(ctx)
}

// destroy lets the last fares be posted first. Those that were not would be lost, as P7 allows.
func (e *exodus) destroy(ctx context.Context, s *stage) error {
	if err := s.await(ctx, "the last fares", s.answered(e.lull)); err != nil {
		return err
	}
	if err := s.await(ctx, "the last batch", reaches(s.tip().Height+postingTime)); err != nil {
		return err
	}
	return s.Do(ctx, workload.Wipe, workload.Operator)
}

func (e *exodus) burn(ctx context.Context, s *stage) error {
	e.burnsFrom = s.tip().Height
	s.Cue()
	if err := s.await(ctx, "the exits to be queued", e.queued); err != nil {
		return err
	}
	return s.idle(ctx, "fallback batches, and their finality", func(tip *protocol.Header) bool {
		return tip.Settled.Clock >= tip.Inbox.Clock && tip.Inbox.Processed == tip.Queue.Length
	})
}

func (e *exodus) queued(tip *protocol.Header) bool { return int(tip.Queue.Length) >= len(e.riders) }

func paid(tip *protocol.Header) bool { return tip.Claimed > 0 && tip.Claimed == tip.Settled.Burned }

func (e *exodus) rebuild(ctx context.Context, s *stage) error {
	s.Announce("rebuilding the followers")
	began := time.Now()
	if err := errors.Join(s.Do(ctx, workload.Wipe, workload.Follower), s.Do(ctx, workload.Start, workload.Follower)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*leastTimeout)
	defer cancel()
	err := s.Net.WaitReady(ctx)
	e.rebuilding = time.Since(began)
	if err != nil {
		return fmt.Errorf("waiting for the wiped follower: %w", err)
	}
	return nil
}

func (e *exodus) claim(ctx context.Context, s *stage) error {
	forgeries, err := e.forge(ctx, s)
	if err != nil {
		return err
	}
	e.claimsFrom = s.tip().Height
	s.Cue()
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		for _, result := range s.Base.Submit(ctx, forgeries...) {
			if code := protocol.CodeOf(result.Err); code == protocol.BadProof || code == protocol.UnknownBurnRoot {
				e.refusedForgeries++
			}
		}
		return nil
	})
	both.Go(func() error {
		if e.faults {
			if err := e.strike(ctx, s); err != nil {
				return err
			}
		}
		return s.await(ctx, "every burn to be paid", func(tip *protocol.Header) bool { return paid(tip) && e.faults == (tip.Fork > 0) })
	})
	return both.Wait()
}

// forge doctors true claims of the last riders in line, which nobody has sent yet.
func (e *exodus) forge(ctx context.Context, s *stage) ([][]byte, error) {
	h := s.History
	rows := make([]int, e.scaled(exodusForgeries))
	for i := range rows {
		rows[i] = e.firstBurn + len(e.riders) - 1 - i
	}
	var ids []protocol.Hash
	for _, claim := range s.Auditor.Prove(rows) { // an exit's ID depends on when it was signed
		ids = append(ids, claim.Burn.Request)
	}
	follower := client.NewFollower(s.File.Followers)
	defer follower.Close()
	ctx, cancel := context.WithTimeout(ctx, leastTimeout)
	defer cancel()
	claims, err := follower.Claims(ctx, ids...)
	tricks := []func(*protocol.Claim){
		func(c *protocol.Claim) { c.Burn.Amount++ },
		func(c *protocol.Claim) { c.Burn.Recipient = h.Genesis.Keys[0] },
		func(c *protocol.Claim) { c.Burn.Exit = false },
		func(c *protocol.Claim) { c.Burn.Sender ^= 1 },
		func(c *protocol.Claim) { c.Proof.Path[0][0] ^= 1 },
		func(c *protocol.Claim) { c.Proof.Index ^= 1 },
		func(c *protocol.Claim) { c.Proof.Size++ },
	}
	var forgeries [][]byte
	for i, claim := range claims {
		if claim.Err != nil {
			return nil, fmt.Errorf("a rebuilt follower has no proof of a final burn: %w", claim.Err)
		}
		tricks[i%len(tricks)](&claim.Claim)
		forgeries = append(forgeries, claim.Encode(h.Genesis.Chain))
	}
	if err != nil {
		return nil, fmt.Errorf("asking the rebuilt follower for proofs: %w", err)
	}
	return forgeries, nil
}

// strike drops the orphans, so that every rider who had been paid has to claim again.
func (e *exodus) strike(ctx context.Context, s *stage) error {
	if err := s.await(ctx, "half to be paid", func(tip *protocol.Header) bool { return tip.Claimed >= tip.Settled.Burned/2 }); err != nil {
		return err
	}
	oldTip, newTip, err := s.reorg(ctx, client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansDrop})
	if err != nil {
		return err
	}
	e.unwound = oldTip.Claimed - newTip.Claimed
	if err := s.Do(ctx, workload.Kill, "base:leader"); err != nil {
		return fmt.Errorf("killing the base chain's leader: %w", err)
	}
	e.killed = s.Now()
	return nil
}

// unpaidAtKill goes by the last block that the leader can have made.
func (e *exodus) unpaidAtKill(out *outcome) protocol.Amount {
	last := &out.chain[0]
	for i := range out.chain {
		if out.Clock(int64(out.chain[i].TimeMs)*1000) <= e.killed {
			last = &out.chain[i]
		}
	}
	return last.Settled.Burned - last.Claimed
}

func (e *exodus) judge(out *outcome) {
	out.focus = [2]time.Duration{e.burns, out.seen(e.claimsFrom + out.blocksUntil(e.claimsFrom, paid) + 1)}
	riders := len(e.riders)
	total := out.chain[len(out.chain)-1].Settled.Burned
	journeys := e.judgePayouts(out)
	out.judgeConfirmations()
	out.promise(exactly("Forged claims refused for their proofs", e.scaled(exodusForgeries), e.refusedForgeries))
	out.happened(exactly("Exits that fallback batches processed", riders, out.count(workload.Exit, func(o *audit.Outcome) bool {
		return applied(o) && o.Poster != protocol.KindBatch
	})))
	out.happened(exactly("Claims whose proof did not come from a rebuilt follower", 0, out.Report.OwnProofs))

	limit := paidTargetCalm
	if e.faults {
		limit = paidTarget
		out.happened(atLeast("Percent of the money that the reorg took back", 50, int((100*e.unwound+total-1)/total)))
		out.happened(atLeast("Percent of the money still to be paid when the leader died", 1, int(100*e.unpaidAtKill(out)/total)))
	}
	out.speed(within("From the first exit until all were queued", queuedTarget, out.blocksUntil(e.burnsFrom, e.queued)))
	out.figure("Exits left to the last call", commas(out.count(workload.Exit, func(o *audit.Outcome) bool { return o.Poster == protocol.KindLastCall })))
	out.figure("Rebuilding the followers from nothing", fmt.Sprintf("%.1f s", e.rebuilding.Seconds()))
	out.speed(within("From the first claim until all were paid", limit, out.blocksUntil(e.claimsFrom, paid)))
	out.judgeBlockGaps()
	out.figure("From the first exit to the last cash", atUsualPace(out.blocksUntil(e.burnsFrom, paid)))
	slices.Sort(journeys)
	if len(journeys) > 0 {
		out.figure("From a rider's own exit in a block to their cash: the median", atUsualPace(journeys[len(journeys)/2]))
	}
}

// judgePayouts returns, for each rider who was paid, the blocks from burn to payout.
func (e *exodus) judgePayouts(out *outcome) (journeys []protocol.Height) {
	h := out.History
	payouts := make([]int, len(e.riders))
	turnedAway := 0
	for row := e.firstBurn + len(e.riders); row < len(h.Rows); row++ {
		burn := h.Original(row)
		answer := &h.Answers[row]
		if claim := &h.Outcomes[row]; applied(claim) {
			payouts[burn-e.firstBurn]++
			journeys = append(journeys, protocol.Height(claim.Height-h.Outcomes[burn].Height))
		} else if answer.Reply == audit.Refused && h.Code(answer.Reason) == protocol.AlreadyClaimed {
			turnedAway++
		}
	}
	once := 0
	var longest protocol.Height
	for i, rider := range e.riders {
		burn := &h.Outcomes[e.firstBurn+i]
		if payouts[i] == 1 && out.Rollup[rider] == 0 && out.Base[rider] == burn.Moved {
			once++
		}
		longest = max(longest, protocol.Height(burn.BatchHeight-burn.Height))
	}
	out.promise(exactly("Riders paid exactly once, with their whole balance now on the base chain", len(e.riders), once))
	out.promise(exactly(`Second claims refused as "already claimed"`, (len(e.riders)+duplicateOneIn-1)/duplicateOneIn, turnedAway))
	out.promise(within("The longest that an exit waited for its batch", h.Deadline, longest))
	return journeys
}

func atUsualPace(n protocol.Height) string {
	if n == never {
		return blockCount(n)
	}
	return fmt.Sprintf("%s: %v at 2 s", blockCount(n), time.Duration(n)*protocol.DefaultBlockTime)
}
