package sequencer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	orderSeeds = flag.Uint64("seeds", 12, "how many histories TestRandomHistoriesOfOrders tries")
	orderFrom  = flag.Uint64("from", 0, "the seed of the first")
)

// P7, P11 and P12. Any try that was ever signed may come to a gate or the queue at any time, among outages, fallbacks, reorgs,
// crashes and appointments. Every third chain begins at the released level, and in every fourth history backups are put back.
func TestRandomHistoriesOfOrders(t *testing.T) { playOrderHistories(t, level.Newest) }

// A cluster of 8ffac259 stays at this level until its upgrade is finalized.
func TestRandomHistoriesAtLevel2(t *testing.T) { playOrderHistories(t, level.Orders) }

func playOrderHistories(t *testing.T, top level.Level) {
	reached := map[string]int{}
	for seed := *orderFrom; seed < *orderFrom+*orderSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newOrderHistory(t, seed, reached)
			for range 200 {
				h.move(seed%4 == 3, top)
				h.askAboutAll()
			}
			h.run(3 * untilFinal)
			h.askAboutAll()
			h.judge()
		})
	}
	t.Log(reached)
	for _, what := range []string{"paid", "paid by a later try", "declined", "dropped for certain", "new key", "restore"} {
		if reached[what] == 0 {
			t.Errorf("the histories were too tame: none has %q", what)
		}
	}
}

type orderHistory struct {
	*world
	*rand.Rand
	reached map[string]int
	tries   []*toldOfTry
	byQueue map[protocol.Hash]bool
	backup  []byte
}

// toldOfTry is what the sequencer has said of one try.
type toldOfTry struct {
	*protocol.Request
	id        protocol.Hash
	confirmed bool
	gate      uint64 // that it opened
	declined  bool
	expired   bool
	rebases   int // before it was declined
	dropped   bool
	certain   bool
	doubted   bool // a backup has been put back since it was signed
}

func newOrderHistory(t *testing.T, seed uint64, reached map[string]int) *orderHistory {
	owner := coldKey.Key()
	if seed%3 == 0 {
		owner = protocol.Key{}
	}
	h := &orderHistory{
		world:   newWorldOwnedBy(t, owner, protocol.MinDeadline),
		Rand:    rand.New(rand.NewPCG(seed, 35)),
		reached: reached,
		byQueue: map[protocol.Hash]bool{},
	}
	record := h.chain.Observe
	h.chain.Observe = func(tx *protocol.Tx, r rollup.Receipt) {
		record(tx, r)
		if r.Failure == "" {
			h.byQueue[r.Request.ID(h.genesis.Chain)] = r.Queued
		}
	}
	h.keys = append(h.keys, successor, protocol.NewSigner([32]byte{96}))
	h.limits.CheckpointAfter = seed % 2
	h.restart(nil)
	return h
}

func (h *orderHistory) move(withBackups bool, top level.Level) {
	if h.IntN(4) == 0 {
		h.crashAfter(1 + h.IntN(6))
	}
	switch percent := h.IntN(100); {
	case percent < 30:
		if h.IntN(4) > 0 {
			h.runUntilOpen()
		}
		for range 6 {
			h.tapAny()
		}
	case percent < 38:
		h.submit(h.anyTry().Request)
	case percent < 44:
		rider := h.IntN(3)
		h.submit(h.request([]protocol.Kind{deposit, burn}[h.IntN(2)], rider, rider, protocol.Amount(1+h.IntN(900))))
	case percent < 48:
		if h.IntN(2) == 0 {
			h.apply(ordering.RaiseLevel(top))
		}
		h.Post(h.t.Context(), h.appointment(h.keys[h.IntN(len(h.keys))]).Encoded)
	case percent < 54: // entries that a rebase will put ahead of the taps
		h.runUntilOpen()
		h.submit(h.request(burn, h.IntN(3), dave, protocol.Everything))
		h.submit(h.request(deposit, dave, h.IntN(3), 900))
		for range 8 {
			h.tapAny()
		}
		h.mine(150 + h.IntN(50))
		if withBackups && h.IntN(2) == 0 { // one that holds the drops as confirmed, put back once they are certain
			h.backup = h.snapshot()
			for rider := range 3 {
				h.submit(h.request(deposit, dave, rider, 900))
			}
			h.run(2 * untilFinal)
			h.askAboutAll()
			h.backUpOrRestore()
		}
	case percent < 58: // a rebase whose batches never land
		h.run(1)
		h.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
		h.submit(h.request(deposit, dave, h.IntN(3), 900))
		h.tapAny()
		h.mine(150 + h.IntN(50))
	case percent < 64 && withBackups:
		h.backUpOrRestore()
	default:
		h.randomMove(h.Rand)
	}
	if h.batcher.view().Key != h.signer.Key() {
		h.reached["new key"]++
	}
}

func (h *orderHistory) runUntilOpen() {
	for range 2 * protocol.MaxReorgDepth {
		h.round()
		if h.batcher.refusal() == nil {
			return
		}
		h.mine(1)
	}
	h.t.Fatalf("in block %d taps are still told: %v", h.tip().Height, h.batcher.refusal())
}

// backUpOrRestore voids what P7 lets lost disks void, which is all but what is final.
func (h *orderHistory) backUpOrRestore() {
	if h.backup == nil {
		h.backup = h.snapshot()
		return
	}
	h.restart(h.backup)
	h.backup = nil
	h.must(h.batcher.recordRestore(h.t.Context(), h.batcher.commit))
	h.reached["restore"]++
	for _, try := range h.tries {
		try.doubted = true
		try.confirmed = false
		try.declined = false
	}
}

// anyTry returns a recent one, the next try of such an order, or a new order.
func (h *orderHistory) anyTry() *toldOfTry {
	var r *protocol.Request
	if len(h.tries) > 0 && h.IntN(3) > 0 {
		old := h.tries[len(h.tries)-1-h.IntN(min(len(h.tries), 15))]
		if h.IntN(3) > 0 || old.Nonce.Try() == protocol.Tries-1 {
			return old
		}
		r = h.nextTry(old.Request)
	} else {
		from := []int{alice, bob, carol, newcomer}[h.IntN(4)]
		r = h.order([]protocol.Kind{pay, pay, pay, burn}[h.IntN(4)], from, h.IntN(riders), protocol.Amount(1+h.IntN(700)))
	}
	if h.IntN(6) == 0 {
		r.Expiry = h.tip().Height + protocol.Height(h.IntN(20))
		h.signed(r)
	}
	try := &toldOfTry{Request: r, id: r.ID(h.genesis.Chain)}
	for _, old := range h.tries {
		if old.id == try.id {
			return old
		}
	}
	h.tries = append(h.tries, try)
	return try
}

// present taps as a gateway does, so that the leader may turn the tap away.
func (w *world) present(tap ordering.Tap) (verdict ordering.Verdict) {
	w.batcher.order([]ordering.Tap{tap}, func(verdicts ordering.Verdicts, err error) {
		verdict.Failure = protocol.CodeOf(err)
		if err == nil {
			verdict = verdicts.Each[0]
		}
	})
	return verdict
}

func (h *orderHistory) tapAny() {
	h.askAboutAll()
	try := h.anyTry()
	tap := ordering.Tap{Request: *try.Request, Attempt: 1 + h.Uint64N(2), Height: h.tip().Height}
	if try.Kind == pay && h.IntN(3) > 0 {
		tap.Purpose = ordering.Admit
	}
	switch h.present(tap).Failure {
	case "":
		try.confirmed = true
		if tap.Purpose == ordering.Admit {
			h.opens(try, tap.Attempt)
		}
	case protocol.InsufficientFunds, protocol.BelowFee, protocol.Declined, protocol.UnknownAccount:
		if !try.declined {
			try.rebases = h.rebases()
		}
		try.declined = true
	case protocol.Expired:
		try.expired = true
	}
}

func (h *orderHistory) rebases() int { return h.syncStatuses["stale"] + h.syncStatuses["diverged"] }

func (try *toldOfTry) sameOrder(other *toldOfTry) bool {
	return try != other && try.From == other.From && try.Nonce.Order() == other.Nonce.Order()
}

func (h *orderHistory) opens(try *toldOfTry, gate uint64) {
	if try.gate != 0 && try.gate != gate {
		h.t.Fatalf("P11: try %v has opened two gates", try.id)
	}
	try.gate = gate
	for _, other := range h.tries {
		if try.sameOrder(other) && other.gate != 0 && !other.dropped && !try.dropped && !other.doubted && !try.doubted {
			h.t.Fatalf("P11: order %v has opened two gates", try.Nonce.Order())
		}
	}
}

func (h *orderHistory) askAboutAll() {
	for _, try := range h.tries {
		status, _ := h.batcher.machine.Confirmation(try.id)
		try.dropped = try.dropped || status.Dropped != ""
		position, final := h.outcomes[try.id]
		inCheckpoint := status.Dropped == protocol.NonceUsed && final && position < h.unseenBelow // a gateway asks a follower
		try.certain = try.certain || status.Dropped != "" && !status.Provisional && !inCheckpoint
	}
}

func (h *orderHistory) judge() {
	for _, try := range h.tries {
		if _, paid := h.outcomes[try.id]; paid {
			h.judgePaid(try)
			continue
		}
		status, err := h.batcher.machine.Confirmation(try.id)
		switch {
		case err == nil && status.Dropped == "" || status.Provisional || try.confirmed && !try.certain:
			h.t.Fatalf("P7: try %v was never charged, and its status is %+v (%v)", try.id, status, err)
		case try.certain:
			h.reached["dropped for certain"]++
		case try.declined:
			h.reached["declined"]++
		}
	}
}

func (h *orderHistory) judgePaid(try *toldOfTry) {
	h.reached["paid"]++
	if try.Nonce.Try() > 0 {
		h.reached["paid by a later try"]++
	}
	// Its decline may rest on a later try's, which is the one that a rebase has to follow.
	rebased := try.declined && try.rebases < h.rebases()
	for _, other := range h.tries {
		if !try.sameOrder(other) {
			continue
		}
		if _, paid := h.outcomes[other.id]; paid {
			h.t.Fatalf("P12: order %v was charged twice", try.Nonce.Order())
		}
		rebased = rebased || other.Nonce >= try.Nonce && other.declined && other.rebases < h.rebases()
	}
	switch forced := h.byQueue[try.id]; {
	case try.certain:
		h.t.Fatalf("P7: try %v was dropped for certain, and charged", try.id)
	case try.expired:
		h.t.Fatalf("P12: try %v was refused as expired, and charged", try.id)
	case try.declined && (!forced || !rebased && !try.doubted):
		h.t.Fatalf("P12: try %v was declined, and charged; by the queue: %v", try.id, forced)
	case try.declined:
		h.reached["declined, and forced after a rebase"]++
	}
}
