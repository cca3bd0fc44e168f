package hostile

import (
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// A flood is sent by callers at once, each with a page of transactions.
	callers, largestPage = 8, 16 << 10
	// fullestPool is the most blocks' worth of one kind that can wait. A page
	// that is longer fills a small chain's pool before any block can drain it.
	fullestPool = 2 * poolBlocks
	// burnsPerBatch of the longest encoding fit in one.
	burnsPerBatch = protocol.MaxOpsSize / protocol.MaxOpSize
)

// Each use of the mob has a nonce of its own.
const (
	claimedNonce protocol.Nonce = iota
	transferNonce
	depositNonce
	paymentNonce
	burnNonce
	forgedNonce
)

func (s *siege) mobSize() int { return len(s.genesis.Keys) - int(mob) }

// signMob has a run of the mob's members each sign for a cent. Only payments
// leave the signer's hands.
func (s *siege) signMob(kind protocol.Kind, nonce protocol.Nonce, first, count int) []order {
	orders := make([]order, count)
	s.run.Chunks(count, protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			member := mob + protocol.AccountIndex(first+i)
			payee := member
			if kind == pay || kind == transfer {
				payee = vendor
			}
			orders[i] = s.sign(kind, member, payee, 1, nonce)
		}
	})
	return orders
}

// postMobBurns lays in burns for the flood of claims, since false ones take no room.
func (s *siege) postMobBurns() {
	var batches [][]byte
	for orders := range slices.Chunk(s.signMob(burn, claimedNonce, 0, (fullestPool+1)*int(s.params.Space.Claims)), burnsPerBatch) {
		steps, burning := make([]step, len(orders)), honest("a burn of the mob's")
		for i, o := range orders {
			s.books.enter(o)
			steps[i] = burning.by(o)
		}
		batches = append(batches, s.next(steps...))
	}
	s.pool(batches)
	s.mobBurned = s.landing(batches[len(batches)-1])
}

// pool gets batches into the pool, in as few calls as the first one's size allows.
func (s *siege) pool(batches [][]byte) {
	for call := range slices.Chunk(batches, protocol.MaxTxSize/len(batches[0])) {
		s.try(forPool, honest("a well-formed batch").with(call...))
	}
}

// landing returns the height of the block that takes, or lately took, a batch.
func (s *siege) landing(batch []byte) protocol.Height {
	return s.try(forBlock, honest("a well-formed batch").with(batch))
}

// badSignatures fills as many blocks as the pool holds with the dearest work
// there is for settlement: payments that would succeed but for a signature that
// is well formed and wrong.
func (s *siege) badSignatures() {
	attack := s.operator("blocks full of bad signatures", protocol.BadSignature)
	forged := attack.by(s.sign(pay, thief, thief, 1, forgedNonce))
	var steps []step
	for size := 0; size+protocol.MaxOpSize <= int(s.room()*float64(protocol.MaxOpsSize)) || size == 0; size += len(forged.Append(nil)) {
		forged.From = mob + protocol.AccountIndex(len(steps)%s.mobSize())
		steps = append(steps, forged)
	}
	// A block is full at this many: by their bytes at full size, and else by their number.
	perBlock := int(s.params.Space.BatchBytes / protocol.MaxBatchSize)
	if s.room() < 1 {
		perBlock = max(perBlock, int(s.params.Space.Batches))
		steps = steps[:max(1, len(steps)*int(s.params.Space.BatchBytes/protocol.MaxBatchSize)/perBlock)]
	}
	batches := make([][]byte, poolBlocks*perBlock)
	for i := range batches {
		batches[i] = s.next(steps...)
	}

	// Until the first comes the others must wait, and then they fill blocks.
	s.pool(batches[1 : 2*perBlock])
	s.pool(slices.Concat(batches[:1], batches[2*perBlock:]))
	s.forgedUntil = s.landing(batches[len(batches)-1])
	for height := s.forgedUntil; s.going(); height-- {
		block, parent := s.header(height), s.header(height-1)
		if block.Inbox.Batch.Number+uint64(len(batches)) <= s.head.Number {
			break
		}
		if block.Inbox.Batch.Number-parent.Inbox.Batch.Number == uint64(perBlock) {
			s.report.FullBlocks++
		}
	}
	s.require(s.report.FullBlocks > 0, "%s: no block was full", attack.Name)
}

// awaitSettlement watches the blocks until the bad signatures are final and the pool is empty.
func (s *siege) awaitSettlement() { s.await(max(s.forgedUntil+protocol.FinalityDepth, s.lastQueued)) }

// floods fills each lane's pool in turn. A batch must get past each of them, and
// an exit into the lane that the operator has filled with payments.
func (s *siege) floods() {
	s.freeFloods()
	space := &s.params.Space
	s.floodWithOrders(s.stranger("a flood of transfers", protocol.Busy), transfer, transferNonce, space.Transfers)
	s.floodWithOrders(s.stranger("a flood of deposits", protocol.Busy), deposit, depositNonce, space.Deposits)
	s.floodWithClaims()
	s.floodWithOrders(s.operator("a flood of forced payments", protocol.Busy), pay, paymentNonce, space.Forced)
	s.floodWithOrders(s.stranger("a flood of forced burns", protocol.Busy), burn, burnNonce, space.Forced)

	exit := s.exits[1]
	exit.Queued, exit.Exit.Amount = s.try(forBlock, honest("P5: the exit of the latecomer").with(s.encode(exit.order))), s.books.enter(exit.order)
	s.lastQueued = s.tip().Height + fullestPool + 1
}

// freeFloods sends what costs nothing to make. None of it may take up room.
func (s *siege) freeFloods() {
	space, nobody := &s.params.Space, protocol.AccountIndex(len(s.genesis.Keys))
	var fallbacks, penniless [][]byte
	for n := range protocol.Height((fullestPool + 1) * space.Fallbacks) {
		fallbacks = append(fallbacks, protocol.NewFallback(s.genesis.Chain, forever+n).Encoded)
	}
	for n := range protocol.AccountIndex(protocol.VerifyGroupSize) {
		penniless = append(penniless, s.encode(s.sign(deposit, nobody+n, thief, 1, 0)), s.encode(s.sign(transfer, nobody+n, thief, 1, 0)))
	}
	s.try(forPool,
		s.stranger("a flood of fallbacks", protocol.NothingToProcess).with(fallbacks...),
		s.stranger("crowding the pool with the operator's old batches", protocol.WrongParent).with(s.spent...),
		s.stranger("crowding the pool from keys without money", protocol.InsufficientFunds).with(penniless...),
	)
}

func (s *siege) floodWithOrders(attack *Attack, kind protocol.Kind, nonce protocol.Nonce, share uint32) {
	entry := honest("an entry of " + attack.Name)
	s.flood(attack, share, s.mobSize(), func(first, count int) ([][]byte, func(int)) {
		orders, txs := s.signMob(kind, nonce, first, count), make([][]byte, count)
		for i, o := range orders {
			txs[i] = s.encode(o)
		}
		return txs, func(i int) {
			if s.books.enter(orders[i]); kind.Queued() {
				s.queued(entry, orders[i])
			}
		}
	})
	if kind == pay {
		_, forced := s.leave("latecomer", latecomer)
		s.try(forPool, forced)
	}
	s.passFlood(attack.Name, s.next())
}

func (s *siege) floodWithClaims() {
	attack, burns := s.stranger("a flood of claims", protocol.Busy), s.finalBurns()
	s.flood(attack, s.params.Space.Claims, int(burns-mobsBurns), func(first, count int) ([][]byte, func(int)) {
		txs := make([][]byte, count)
		for i := range txs {
			claim := s.prove(mobsBurns+protocol.BurnIndex(first+i), burns)
			txs[i] = claim.Encode(s.genesis.Chain)
		}
		return txs, func(i int) { s.books.claim(mob+protocol.AccountIndex(first+i), 1) }
	})
	s.passFlood(attack.Name, s.next())
}

// flood sends pages of sound transactions until the pool is full. It calls page
// from any goroutine, and what that returns, from one at a time, for each
// transaction that the pool took.
func (s *siege) flood(attack *Attack, share uint32, supply int, page func(first, count int) (txs [][]byte, pooled func(i int))) {
	size := min(largestPage, (fullestPool+1)*int(share))
	var mu sync.Mutex
	sent := 0
	take := func() (first, count int) {
		mu.Lock()
		defer mu.Unlock()
		if attack.Tries == 0 && s.going() {
			first, count = sent, min(size, supply-sent)
		}
		sent += count
		return first, count
	}
	var calls sync.WaitGroup
	for range callers {
		calls.Go(func() {
			for first, count := take(); count > 0; first, count = take() {
				txs, pooled := page(first, count)
				answers := s.send(forPool, txs...)
				mu.Lock()
				for i, answer := range answers {
					if answer.code == "" {
						pooled(i)
					} else {
						attack.Tries++
						s.judge(attack, answer.code)
					}
				}
				mu.Unlock()
			}
		})
	}
	calls.Wait()
	s.require(attack.Tries > 0, "%s: %d of them did not fill the pool", attack.Name, sent)
}

// passFlood requires a transaction of another kind to be in the very next block.
func (s *siege) passFlood(flood string, tx []byte) {
	bystander := honest("a bystander in " + flood)
	s.try(forPool, bystander.with(tx))
	pooledBy := s.tip().Height
	height := s.try(forBlock, bystander.with(tx))
	s.require(height <= pooledBy+1, "%s was in the pool by block %d, and had to wait for block %d", bystander.Name, pooledBy, height)
}
