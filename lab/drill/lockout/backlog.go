package lockout

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// The riders who tap. Every other one is a cheat, who has forced a burn of all that she has.
	fullTappers = 60_000
	// fullTapsPerBlock is 30,000 a second, with blocks of 2 s.
	fullTapsPerBlock = 60_000
	// tapFare lets a rider tap for as long as the drill lasts.
	tapFare protocol.Amount = 1
	// tapTimeout is how long a rider stands at a gate.
	tapTimeout = 3 * time.Second

	// The taps go on for so many blocks after the first batch, and again after the reorg.
	// The later the reorg that drops that batch, the more entries have fallen overdue behind it.
	tapsBeforeReorg protocol.Height = 32
	tapsAfterReorg  protocol.Height = 20
	fallbackPosters                 = 2
	// recoveryTimeout is in blocks, which may be short.
	recoveryTimeout protocol.Height = 2000
	// mostDescribed is how many lost taps a report describes.
	mostDescribed = 32
)

// BacklogReport is what [Backlog] saw.
type BacklogReport struct {
	Run
	Died, Returned    protocol.Header // the tips when the operator was killed, and started
	FirstConfirmation time.Duration   // from that start; 0 if there was none
	FirstBatch        protocol.Height // the block that took its first batch
	Reorg             Reorg

	Taps                 Verdicts
	ConfirmedBeforeReorg int
	// Final counts the confirmed taps that a follower shows as final, and as having taken effect.
	Final int
	// Lost describes the first few of the others.
	Lost []string
}

// Backlog kills the operator until so many requests have been forced, starts it again
// into a stream of taps, and then reorgs its first batches away.
func Backlog(ctx context.Context, config Config, requests int) (*BacklogReport, error) {
	cast := config.cast()
	cast.followers = fallbackPosters
	requestBytes := float64(config.Replicas)*float64(protocol.RequestSize+2*indexBytes) + fallbackPosters*2*historyBytes
	w, err := newWorld(ctx, config, cast, 1.5*float64(requests)*requestBytes)
	if err != nil {
		return nil, err
	}
	b := &backlog{world: w, tappers: config.scaled(fullTappers, 100), report: BacklogReport{Taps: Verdicts{}}}
	b.burns = map[protocol.Key]protocol.Hash{}
	w.start(deploy.Roles...)
	for _, act := range []func(){func() { b.outage(requests) }, b.recovery, b.audit} {
		if w.going() {
			act()
		}
	}
	b.report.Run = w.finish()
	return &b.report, nil
}

type backlog struct {
	*world
	tappers int

	mu        sync.Mutex // guards these, while taps are being answered
	confirmed []confirmedTap
	report    BacklogReport
	burns     map[protocol.Key]protocol.Hash // of the cheats
}

type confirmedTap struct {
	id     protocol.Hash
	rider  protocol.Key
	height protocol.Height // the tip's, when the answer came
}

func (b *backlog) outage(requests int) {
	// A sequencer that has confirmed and posted something has batches for fallbacks to overtake.
	gate := client.NewGate(b.net.File().Gateways)
	defer gate.Close()
	_, err := gate.Tap(b.ctx, b.encode(b.people.dust(0)))
	b.check("the tap before the outage", err)
	b.awaitRecord("the first batch", b.headers.tip().Height+recoveryTimeout, func(r *record) bool {
		return r.blocks[r.height()].Inbox.Batch.Number > 0
	})
	_, err = b.net.Do(b.ctx, "kill", "operator")
	b.check("killing the operator", err)
	b.report.Died = b.headers.tip()
	b.say("block %d: the operator is dead", b.report.Died.Height)

	flooding, stop := context.WithCancel(b.ctx)
	defer stop()
	b.launch(flooding, overfill(Forced, b.params.Space.Forced, b.forcedRequest), b.takeAddresses(2))
	b.launch(flooding, b.cheats(requests), b.takeAddresses(1))
	for done := 0; done < requests && b.going(); {
		b.awaitRecord("more forced requests", b.headers.tip().Height+timeout, func(r *record) bool {
			before := done
			done = r.total(Forced)
			return done > before
		})
	}
	// However few the requests, the outage lasts until fallbacks are processing them.
	b.awaitHeight(b.report.Died.Height + b.params.Deadline)
}

// cheats spreads the cheats' burns evenly among the requests. So on the operator's return
// some have been processed, some are eligible or nearly overdue, and some are too young.
func (b *backlog) cheats(requests int) *flood {
	cheats := b.tappers / 2
	var made atomic.Int64
	return &flood{name: "the cheats' burns", perBlock: cheats, burst: cheats, persistent: true, page: func(_, count int) (txs [][]byte) {
		due := int64(min(cheats, int(b.headers.tip().Queue.Length)*cheats/requests))
		for cheat := made.Load(); cheat < due && len(txs) < count; cheat = made.Load() {
			if made.CompareAndSwap(cheat, cheat+1) {
				rider := b.people.firstRider() + 2*int(cheat)
				txs = append(txs, b.burnAll(rider))
			}
		}
		return txs
	}}
}

func (b *backlog) burnAll(rider int) []byte {
	encoded := b.encode(order{kind: protocol.KindBurn, from: rider, to: rider, amount: protocol.Everything, forced: true})
	burn, err := protocol.DecodeRequest(b.chain, encoded)
	b.check("reading a burn back", err)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.burns[burn.From] = burn.ID(b.chain)
	return encoded
}

func (b *backlog) recovery() {
	report := &b.report
	report.Returned = b.headers.tip()
	b.say("block %d: the operator starts, with %d entries waiting", report.Returned.Height, report.Returned.Queue.Length-report.Returned.Inbox.Processed)
	started := time.Now()
	tapping, stop := context.WithCancel(b.ctx)
	var gates sync.WaitGroup
	defer gates.Wait()
	defer stop()
	gates.Go(func() {
		b.tap(tapping, tapper{
			perBlock: b.scaled(fullTapsPerBlock, leastShare),
			timeout:  tapTimeout,
			request:  b.fare,
			answered: func(request []byte, err error) { b.answered(request, err, time.Since(started)) },
		})
	})
	_, err := b.net.Start(b.ctx, "operator")
	b.check("starting the operator", err)

	b.awaitRecord("a batch of taps", report.Returned.Height+recoveryTimeout, func(r *record) bool {
		if r.height() <= report.Returned.Height {
			return false
		}
		first := slices.IndexFunc(r.blocks[report.Returned.Height:], func(b Block) bool { return b.BatchOps > 0 })
		report.FirstBatch = report.Returned.Height + protocol.Height(max(first, 0))
		return first >= 0
	})
	b.awaitHeight(report.FirstBatch + tapsBeforeReorg)
	b.mu.Lock()
	report.ConfirmedBeforeReorg = len(b.confirmed)
	b.mu.Unlock()
	reorg := b.reorgBehindItsBack()
	b.mu.Lock()
	report.Reorg = reorg
	b.mu.Unlock()
	b.awaitRecord("the batches to be posted again", reorg.Height+recoveryTimeout, func(r *record) bool {
		return slices.ContainsFunc(r.blocks[reorg.Height:], func(b Block) bool { return b.BatchOps > 0 })
	})
	b.awaitHeight(b.headers.tip().Height + tapsAfterReorg)
}

// reorgBehindItsBack keeps the sequencer still until a fallback is on the new fork. The two
// would otherwise race, and if the sequencer won, nothing would have overtaken its batches.
func (b *backlog) reorgBehindItsBack() Reorg {
	_, err := b.net.Do(b.ctx, "pause", deploy.Sequencer)
	b.check("pausing the sequencer", err)
	reorg := b.reorg()
	b.awaitRecord("a fallback on the new fork", reorg.Height+timeout, func(r *record) bool {
		return slices.ContainsFunc(r.blocks[reorg.Height:], func(b Block) bool { return b.Fallbacks > 0 })
	})
	_, err = b.net.Do(b.ctx, "resume", deploy.Sequencer)
	b.check("resuming the sequencer", err)
	return reorg
}

// fare returns the nth tap. The stride takes in cheats of every age from the first moment.
func (b *backlog) fare(n int) []byte {
	const stride = 7919 // a prime
	rider := b.people.firstRider() + n*stride%b.tappers
	// Nonce 0 is for a cheat's burn.
	return b.encode(order{kind: protocol.KindPay, from: rider, to: b.people.firstDuster(), amount: tapFare, nonce: 1 + n/b.tappers})
}

func (b *backlog) answered(encoded []byte, verdict error, after time.Duration) {
	request, err := protocol.DecodeRequest(b.chain, encoded)
	b.check("reading a tap back", err)
	id := request.ID(b.chain)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.report.Taps[protocol.CodeOf(verdict)]++
	if verdict != nil {
		return
	}
	if len(b.confirmed) == 0 {
		b.report.FirstConfirmation = after
		b.say("the first tap is confirmed, %.1f s after the start", after.Seconds())
	}
	b.confirmed = append(b.confirmed, confirmedTap{id: id, rider: request.From, height: b.headers.tip().Height})
}

// audit waits until all that was confirmed has had time to become final, and asks a
// follower, which has only the base chain to go by, what became of each.
func (b *backlog) audit() {
	b.say("waiting for %d confirmed taps to be final", len(b.confirmed))
	b.awaitHeight(b.headers.tip().Height + protocol.FinalityDepth)
	follower := client.NewFollower(b.net.File().Followers)
	defer follower.Close()
	open := b.confirmed
	for limit := b.headers.tip().Height + timeout; len(open) > 0 && b.going(); {
		ids := make([]protocol.Hash, len(open))
		for i, tap := range open {
			ids[i] = tap.id
		}
		status, err := follower.Status(b.ctx, ids...)
		if err != nil {
			b.check("asking a follower about the taps", err)
			return
		}
		var later []confirmedTap
		for i, receipt := range status.Receipts {
			switch final := receipt.Stage == kestrelv1.Stage_STAGE_FINAL; {
			case final && receipt.Failure == "":
				b.report.Final++
			case !final && protocol.Height(status.Height) <= limit:
				later = append(later, open[i])
			case len(b.report.Lost) < mostDescribed:
				b.report.Lost = append(b.report.Lost, b.describeLoss(follower, open[i], receipt))
			}
		}
		open = later
		if len(open) > 0 {
			b.awaitHeight(b.headers.tip().Height + tapsAfterReorg)
		}
	}
}

// describeLoss says whose a tap was, what a follower and the sequencer say of it, and what ran its rider's burn.
func (b *backlog) describeLoss(follower *client.Follower, tap confirmedTap, receipt *kestrelv1.Receipt) string {
	gate := client.NewGate(b.net.File().Gateways)
	defer gate.Close()
	confirmation, err := gate.Confirmation(b.ctx, tap.id)
	said := fmt.Sprintf("%+v", confirmation)
	if err != nil {
		said = err.Error()
	}
	loss := fmt.Sprintf("tap %v of %v was confirmed in block %d. Its receipt: %s. The sequencer: %s",
		tap.id, tap.rider, tap.height, describeReceipt(receipt), said)
	b.mu.Lock()
	burn, cheated := b.burns[tap.rider]
	b.mu.Unlock()
	if !cheated {
		return loss + ". She forced no burn"
	}
	status, err := follower.Status(b.ctx, burn)
	if err != nil {
		return fmt.Sprintf("%s. Her burn: %v", loss, err)
	}
	return fmt.Sprintf("%s. Her burn, queued in block %d: %s", loss, status.Receipts[0].GetQueueHeight(), describeReceipt(status.Receipts[0]))
}

func describeReceipt(receipt *kestrelv1.Receipt) string {
	if receipt.BatchHeight == nil {
		return receipt.Stage.String()
	}
	return fmt.Sprintf("%v, by a %s in block %d, failure %q", receipt.Stage, receipt.Poster, receipt.GetBatchHeight(), receipt.Failure)
}
