package hostile

import (
	"bytes"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	pay, burn         = protocol.KindPay, protocol.KindBurn
	transfer, deposit = protocol.KindTransfer, protocol.KindDeposit

	// poolBlocks is how many blocks' worth of a kind the pool holds, and
	// poolTimeout how long an early batch may wait there (docs/protocol.md).
	poolBlocks                  = 8
	poolTimeout protocol.Height = 16
)

// garbage sends what should not get as far as the rules of time and money.
func (h *attackRun) garbage() {
	chain := h.genesis.Chain
	fare := step{Op: h.sign(pay, rider, thief, 1, 0).op()}
	sound := h.seal(h.head, h.queue, fare).Encoded
	altered := slices.Clone(sound)
	altered[len(altered)-1] ^= 1
	unsigned := protocol.NewBatchBuilder(0).Seal(chain, devkeys.Numbered(uint64(thief)), h.head, h.queue)
	foreign := protocol.NewBatchBuilder(0).Seal(protocol.Hash{1}, h.key, h.head, h.queue)
	oversized := h.seal(h.head, h.queue, slices.Repeat([]step{fare}, protocol.MaxBatchSize/len(fare.Append(nil))+1)...)

	h.try(forBlock,
		h.operator("garbage for a batch", protocol.Malformed).with(
			slices.Concat(chain[:], []byte{byte(protocol.KindBatch)}, bytes.Repeat([]byte{0xff}, 1000)), sound[:len(sound)/2], nil),
		h.operator("a signed batch of garbage", protocol.Malformed).with(h.seal(h.head, h.queue, step{Op: protocol.Op{Kind: deposit}}).Encoded),
		h.operator("an exit inside a batch", protocol.Malformed).with(h.seal(h.head, h.queue, step{Op: h.signExit(victim, 0).op()}).Encoded),
		h.operator("a batch altered after signing", protocol.Malformed).with(altered),
		h.operator("an oversized batch", protocol.TooLarge).with(oversized.Encoded),
		h.operator("a batch for another chain", protocol.WrongChain).with(foreign.Encoded),
		h.outsider("a batch without the sequencer's key", protocol.BadSignature).with(unsigned.Encoded),
	)
	h.falseRequests()
	h.falseExits()
	h.exitAtGate()
	h.dodgeFees()
}

// theft posts batches that the inbox takes, and leaves them to settlement.
func (h *attackRun) theft() {
	fare := h.sign(pay, rider, vendor, 275, 0)
	withdrawal := h.sign(burn, rider, rider, 500, 1)
	unused := h.sign(pay, rider, vendor, 300, 2)
	raised := unused
	redirected := unused
	asBurn := unused
	diverted := h.sign(burn, rider, rider, 500, 3)
	raised.Amount = balance / 2
	redirected.to = thief
	asBurn.Kind = burn
	diverted.To = h.keyOf(thief)
	asPayment := h.sign(transfer, rider, thief, 100, 4)
	asPayment.Kind = pay
	nobody := h.nobody()
	exitAsBurn := h.signExit(victim, 0)
	exitAsBurn.Kind = burn

	replayed := h.operator("a replayed payment or burn", protocol.NonceUsed)
	altered := h.operator("a signed request, altered", protocol.BadSignature)
	overdraft := h.operator("an overdraft", protocol.InsufficientFunds)
	rival := h.seal(h.head, h.queue, step{Op: unused.op()})
	first := h.next(
		h.carry(fare), h.carry(withdrawal), h.carry(h.sign(burn, vendor, vendor, 75, 0)), replayed.by(fare),
		h.outsider("a dust burn to a new key", protocol.BelowFee).by(h.sign(burn, rider, nobody, fees.Opening-1, 5)),
		h.carry(h.sign(burn, rider, nobody, newcomersBurnAmount, 5)),
		h.operator("an exit passed off as a burn", protocol.BadSignature).by(exitAsBurn),
		h.operator("a payment with a forged signature", protocol.BadSignature).by(h.signAs(thief, h.sign(pay, victim, thief, balance, 0))),
		h.operator("a burn of someone else's money", protocol.BadSignature).by(h.signAs(thief, h.sign(burn, victim, thief, protocol.Everything, 0))),
		altered.by(raised), altered.by(redirected), altered.by(asBurn), altered.by(diverted), altered.by(asPayment),
		overdraft.by(h.sign(pay, thief, vendor, balance+1, 0)), overdraft.by(h.sign(burn, thief, thief, balance+1, 0)),
		overdraft.by(h.sign(pay, thief, thief, protocol.MaxAmount, 0)),
		h.operator("an amount that wraps around", protocol.Overflow).by(h.sign(pay, thief, victim, 1<<64-1, 0)),
		h.operator("a payment from an account that does not exist", protocol.UnknownAccount).by(h.sign(pay, nobody, thief, 1, 0)),
		h.carry(h.sign(pay, thief, thief, balance, 0)), // paying oneself must not double the money
	)
	h.try(forBlock, honest("a well-formed batch").with(first), h.operator("two batches on one parent", protocol.WrongParent).with(rival.Encoded))
	h.spent = [][]byte{first, rival.Encoded}
	h.post(replayed.by(fare), replayed.by(withdrawal))
	h.oldFare = fare
	h.postBotnetBurns()
}

// queueLies tries to run ahead of the queue, and to misstate it.
func (h *attackRun) queueLies() {
	const loot = 5000
	topUp := h.sign(deposit, thief, thief, loot, 0)
	deposited := h.try(forBlock, honest("a deposit").with(h.queued(honest("a deposit"), topUp)))
	entries := []order{h.sign(deposit, rider, rider, 100, 0), h.force(pay, rider, vendor, 100, 10)}
	later := h.try(forBlock, honest("an entry").with(h.queued(honest("a deposit"), entries[0]), h.queued(honest("a forced payment"), entries[1])))
	h.runAhead(deposited, later)

	// The batch waits in the pool, where every block is offered it, that at depth 63 too.
	spending := h.sign(pay, thief, vendor, balance+loot, 1)
	stale := h.sign(pay, rider, thief, 1, 11)
	stale.Expiry = deposited - 1
	h.books.enter(topUp)
	h.queue = h.queueAt(deposited)
	batch := h.next(
		h.operator("spending a deposit before it is credited", protocol.InsufficientFunds).by(spending), advance(deposited), h.carry(spending),
		h.operator("an expired payment", protocol.Expired).by(h.signAs(rider, stale)),
	)
	eligible := deposited + protocol.FinalityDepth
	h.skipTo(eligible - poolTimeout + 1)
	h.try(forPool, honest("a batch that is a little early").with(batch))
	h.require(h.tip().Height < eligible-1, "the batch came too late to be offered to the block at depth 63")
	early := h.operator("crediting a deposit at depth 63", protocol.NotEligible)
	early.Tries = 1
	early.Stopped = 1
	landed := h.try(forBlock, honest("a batch that is a little early").with(batch))
	h.require(landed == eligible, "P2: %s: the deposit of block %d was credited in block %d, at depth %d", early.Name, deposited, landed, landed-deposited)

	h.misstateQueue(later, entries)
}

// runAhead posts batches that the chain is not ready for, until their lane is full.
func (h *attackRun) runAhead(deposited, forced protocol.Height) {
	early := h.operator("crediting a deposit that a reorg could take", protocol.NotEligible).with(
		h.seal(h.head, h.queueAt(deposited), advance(deposited)).Encoded)
	var orphans [][]byte
	for n := range poolBlocks * h.params.Space.Batches {
		orphans = append(orphans, h.seal(protocol.BatchRef{Number: h.head.Number + 1 + uint64(n)}, h.queue).Encoded)
	}
	last := len(orphans) - 1
	h.try(forPool, honest("an early batch").with(early[0].tx), honest("an early batch").with(orphans[:last]...),
		h.operator("a flood of batches", protocol.Busy).with(orphans[last]))
	bystander := h.sign(transfer, rider, vendor, 1, 1)
	h.books.enter(bystander)
	h.passFlood("a flood of batches", h.encode(bystander))
	h.try(forBlock, h.outsider("an early fallback", protocol.NotOverdue).with(protocol.NewFallback(h.genesis.Chain, forced).Encoded))

	var skip sync.WaitGroup
	skip.Go(func() { h.skipTo(deposited + poolTimeout) })
	h.try(forBlock, early, h.operator("batches on parents that do not exist", protocol.UnknownParent).with(orphans[:last]...))
	skip.Wait()
}

// misstateQueue lies about the two entries that follow the processed ones.
func (h *attackRun) misstateQueue(height protocol.Height, entries []order) {
	chain := h.genesis.Chain
	first := entries[0].ID(chain)
	second := entries[1].ID(chain)
	phantom := h.sign(deposit, thief, thief, 1_000_000, 1)
	truth := h.queueAt(height)
	h.require(truth == h.queue.Extend(height, first).Extend(height, second), "the queue is not the one that the lies are made from")
	garbled := truth
	garbled.Hash[0] ^= 1
	lie := func(name string, queue protocol.QueueMark) []attempt {
		return h.operator(name, protocol.WrongQueueHash).with(h.seal(h.head, queue, advance(height)).Encoded)
	}
	h.skipTo(height + protocol.FinalityDepth)
	h.try(forBlock,
		lie("a deposit that never existed", truth.Extend(height, phantom.ID(chain))),
		lie("a skipped queue entry", h.queue.Extend(height, first)),
		lie("reordered queue entries", h.queue.Extend(height, second).Extend(height, first)),
		lie("an entry credited twice", h.queue.Extend(height, first).Extend(height, first)),
		lie("a wrong rolling hash", garbled),
	)
	h.books.enter(entries[0])
	h.books.enter(entries[1])
	h.queue = truth
	// Going back and advancing again must not credit anything a second time.
	h.post(advance(height), advance(0), advance(height))
}
