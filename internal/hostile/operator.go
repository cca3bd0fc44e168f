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
	// poolPatience how long an early batch may wait there (docs/protocol.md).
	poolBlocks                   = 8
	poolPatience protocol.Height = 16
)

// garbage sends what should not get as far as the rules of time and money.
func (s *siege) garbage() {
	chain := s.genesis.Chain
	fare := step{Op: s.sign(pay, rider, thief, 1, 0).op()}
	sound := s.seal(s.head, s.queue, fare).Encoded
	altered := slices.Clone(sound)
	altered[len(altered)-1] ^= 1
	unsigned := protocol.NewBatchBuilder(0).Seal(chain, devkeys.Numbered(uint64(thief)), s.head, s.queue)
	foreign := protocol.NewBatchBuilder(0).Seal(protocol.Hash{1}, s.key, s.head, s.queue)
	oversized := s.seal(s.head, s.queue, slices.Repeat([]step{fare}, protocol.MaxBatchSize/len(fare.Append(nil))+1)...)

	s.try(forBlock,
		s.operator("garbage for a batch", protocol.Malformed).with(
			slices.Concat(chain[:], []byte{byte(protocol.KindBatch)}, bytes.Repeat([]byte{0xff}, 1000)), sound[:len(sound)/2], nil),
		s.operator("a signed batch of garbage", protocol.Malformed).with(s.seal(s.head, s.queue, step{Op: protocol.Op{Kind: deposit}}).Encoded),
		s.operator("a batch altered after signing", protocol.Malformed).with(altered),
		s.operator("an oversized batch", protocol.TooLarge).with(oversized.Encoded),
		s.operator("a batch for another chain", protocol.WrongChain).with(foreign.Encoded),
		s.stranger("a batch without the sequencer's key", protocol.BadSignature).with(unsigned.Encoded),
	)
	s.falseRequests()
}

// theft posts batches that the inbox takes, and leaves them to settlement.
func (s *siege) theft() {
	fare, withdrawal := s.sign(pay, rider, vendor, 275, 0), s.sign(burn, rider, rider, 500, 1)
	unused := s.sign(pay, rider, vendor, 300, 2)
	raised, redirected, asBurn, diverted := unused, unused, unused, s.sign(burn, rider, rider, 500, 3)
	raised.Amount, redirected.to, asBurn.Kind, diverted.To = balance/2, thief, burn, s.keyOf(thief)
	asPayment := s.sign(transfer, rider, thief, 100, 4)
	asPayment.Kind = pay
	nobody := protocol.AccountIndex(len(s.genesis.Keys))

	replayed, altered := s.operator("a replayed payment or burn", protocol.NonceUsed), s.operator("a signed request, altered", protocol.BadSignature)
	overdraft := s.operator("an overdraft", protocol.InsufficientFunds)
	rival := s.seal(s.head, s.queue, step{Op: unused.op()})
	first := s.next(
		s.carry(fare), s.carry(withdrawal), s.carry(s.sign(burn, vendor, vendor, 75, 0)), replayed.by(fare),
		s.operator("a payment with a forged signature", protocol.BadSignature).by(s.signAs(thief, s.sign(pay, victim, thief, balance, 0))),
		s.operator("a burn of someone else's money", protocol.BadSignature).by(s.signAs(thief, s.sign(burn, victim, thief, protocol.Everything, 0))),
		altered.by(raised), altered.by(redirected), altered.by(asBurn), altered.by(diverted), altered.by(asPayment),
		overdraft.by(s.sign(pay, thief, vendor, balance+1, 0)), overdraft.by(s.sign(burn, thief, thief, balance+1, 0)),
		overdraft.by(s.sign(pay, thief, thief, protocol.MaxAmount, 0)),
		s.operator("an amount that wraps around", protocol.Overflow).by(s.sign(pay, thief, victim, 1<<64-1, 0)),
		s.operator("a payment from an account that does not exist", protocol.UnknownAccount).by(s.sign(pay, nobody, thief, 1, 0)),
		s.carry(s.sign(pay, thief, thief, balance, 0)), // paying oneself must not double the money
	)
	s.try(forBlock, honest("a well-formed batch").with(first), s.operator("two batches on one parent", protocol.WrongParent).with(rival.Encoded))
	s.spent = [][]byte{first, rival.Encoded}
	s.post(replayed.by(fare), replayed.by(withdrawal))
	s.postMobBurns()
}

// queueLies tries to run ahead of the queue, and to misstate it.
func (s *siege) queueLies() {
	const loot = 5000
	topUp := s.sign(deposit, thief, thief, loot, 0)
	deposited := s.try(forBlock, honest("a deposit").with(s.queued(honest("a deposit"), topUp)))
	entries := []order{s.sign(deposit, rider, rider, 100, 0), s.sign(pay, rider, vendor, 100, 10)}
	later := s.try(forBlock, honest("an entry").with(s.queued(honest("a deposit"), entries[0]), s.queued(honest("a forced payment"), entries[1])))
	s.runAhead(deposited, later)

	// The batch waits in the pool, where every block is offered it, that at depth 63 too.
	spending := s.sign(pay, thief, vendor, balance+loot, 1)
	stale := s.sign(pay, rider, thief, 1, 11)
	stale.Expiry = deposited - 1
	s.books.enter(topUp)
	s.queue = s.queueAt(deposited)
	batch := s.next(
		s.operator("spending a deposit before it is credited", protocol.InsufficientFunds).by(spending), advance(deposited), s.carry(spending),
		s.operator("an expired payment", protocol.Expired).by(s.signAs(rider, stale)),
	)
	eligible := deposited + protocol.FinalityDepth
	s.skipTo(eligible - poolPatience + 1)
	s.try(forPool, honest("a batch that is a little early").with(batch))
	s.require(s.tip().Height < eligible-1, "the batch came too late to be offered to the block at depth 63")
	early := s.operator("crediting a deposit at depth 63", protocol.NotEligible)
	early.Tries, early.Stopped = 1, 1
	landed := s.try(forBlock, honest("a batch that is a little early").with(batch))
	s.require(landed == eligible, "P2: %s: the deposit of block %d was credited in block %d, at depth %d", early.Name, deposited, landed, landed-deposited)

	s.misstateQueue(later, entries)
}

// runAhead posts batches that the chain is not ready for, until their lane is full.
func (s *siege) runAhead(deposited, forced protocol.Height) {
	early := s.operator("crediting a deposit that a reorg could take", protocol.NotEligible).with(
		s.seal(s.head, s.queueAt(deposited), advance(deposited)).Encoded)
	var orphans [][]byte
	for n := range poolBlocks * s.params.Space.Batches {
		orphans = append(orphans, s.seal(protocol.BatchRef{Number: s.head.Number + 1 + uint64(n)}, s.queue).Encoded)
	}
	last := len(orphans) - 1
	s.try(forPool, honest("an early batch").with(early[0].tx), honest("an early batch").with(orphans[:last]...),
		s.operator("a flood of batches", protocol.Busy).with(orphans[last]))
	bystander := s.sign(transfer, rider, vendor, 1, 1)
	s.books.enter(bystander)
	s.passFlood("a flood of batches", s.encode(bystander))
	s.try(forBlock, s.stranger("an early fallback", protocol.NotOverdue).with(protocol.NewFallback(s.genesis.Chain, forced).Encoded))

	var skip sync.WaitGroup
	skip.Go(func() { s.skipTo(deposited + poolPatience) })
	s.try(forBlock, early, s.operator("batches on parents that do not exist", protocol.UnknownParent).with(orphans[:last]...))
	skip.Wait()
}

// misstateQueue lies about the two entries that follow the processed ones.
func (s *siege) misstateQueue(height protocol.Height, entries []order) {
	chain := s.genesis.Chain
	first, second := entries[0].ID(chain), entries[1].ID(chain)
	phantom := s.sign(deposit, thief, thief, 1_000_000, 1)
	truth := s.queueAt(height)
	s.require(truth == s.queue.Extend(height, first).Extend(height, second), "the queue is not the one that the lies are made from")
	garbled := truth
	garbled.Hash[0] ^= 1
	lie := func(name string, queue protocol.QueueMark) []attempt {
		return s.operator(name, protocol.WrongQueueHash).with(s.seal(s.head, queue, advance(height)).Encoded)
	}
	s.skipTo(height + protocol.FinalityDepth)
	s.try(forBlock,
		lie("a deposit that never existed", truth.Extend(height, phantom.ID(chain))),
		lie("a skipped queue entry", s.queue.Extend(height, first)),
		lie("reordered queue entries", s.queue.Extend(height, second).Extend(height, first)),
		lie("an entry credited twice", s.queue.Extend(height, first).Extend(height, first)),
		lie("a wrong rolling hash", garbled),
	)
	s.books.enter(entries[0])
	s.books.enter(entries[1])
	s.queue = truth
	// Going back and advancing again must not credit anything a second time.
	s.post(advance(height), advance(0), advance(height))
}
