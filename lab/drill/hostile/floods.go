package hostile

import (
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// A flood is sent by callers at once, each with a page of transactions.
	callers, largestPage = 8, 16 << 10
	// floodBlocks is how many blocks' worth of burns are laid in for the flood of claims,
	// which has to fill the pool while blocks drain it.
	floodBlocks = 2*poolBlocks + 1
	// burnsPerBatch of the longest encoding fit in one.
	burnsPerBatch = protocol.MaxOpsSize / protocol.MaxOpSize
)

// Each use of the botnet has a nonce of its own.
const (
	claimedNonce protocol.Nonce = iota
	transferNonce
	depositNonce
	paymentNonce
	burnNonce
	forgedNonce
)

func (h *attackRun) botnetSize() int { return len(h.genesis.Keys) - 1 - int(botnet) }

// signBotnet has a run of the botnet's members each sign for a cent, or an exit. Only payments
// leave the signer's hands.
func (h *attackRun) signBotnet(kind protocol.Kind, nonce protocol.Nonce, first, count int) []order {
	orders := make([]order, count)
	h.run.Chunks(count, protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			member := botnet + protocol.AccountIndex(first+i)
			if kind == protocol.KindExit {
				orders[i] = h.signExit(member, 0)
				continue
			}
			payee := member
			if kind == pay || kind == transfer {
				payee = vendor
			}
			sign := h.sign
			if nonce == paymentNonce || nonce == burnNonce {
				sign = h.force
			}
			orders[i] = sign(kind, member, payee, 1, nonce)
		}
	})
	return orders
}

// postBotnetBurns lays in burns for the flood of claims, since false ones take no room.
func (h *attackRun) postBotnetBurns() {
	var batches [][]byte
	for orders := range slices.Chunk(h.signBotnet(burn, claimedNonce, 0, floodBlocks*int(h.params.Space.Claims)), burnsPerBatch) {
		steps := make([]step, len(orders))
		burning := honest("a burn of the botnet's")
		for i, o := range orders {
			h.books.enter(o)
			steps[i] = burning.by(o)
		}
		batches = append(batches, h.next(steps...))
	}
	h.pool(batches)
	h.botnetBurned = h.landing(batches[len(batches)-1])
}

// pool gets batches into the pool, in as few calls as the first one's size allows.
func (h *attackRun) pool(batches [][]byte) {
	for call := range slices.Chunk(batches, protocol.MaxTxSize/len(batches[0])) {
		h.try(forPool, honest("a well-formed batch").with(call...))
	}
}

// landing returns the height of the block that takes, or lately took, a batch.
func (h *attackRun) landing(batch []byte) protocol.Height {
	return h.try(forBlock, honest("a well-formed batch").with(batch))
}

// badSignatures fills as many blocks as the pool holds with the dearest work
// there is for settlement: payments that would succeed but for a signature that
// is well formed and wrong.
func (h *attackRun) badSignatures() {
	attack := h.operator("blocks full of bad signatures", protocol.BadSignature)
	forged := attack.by(h.sign(pay, thief, thief, 1, forgedNonce))
	var steps []step
	for size := 0; size+protocol.MaxOpSize <= int(h.room()*float64(protocol.MaxOpsSize)) || size == 0; size += len(forged.Append(nil)) {
		forged.From = botnet + protocol.AccountIndex(len(steps)%h.botnetSize())
		steps = append(steps, forged)
	}
	// A block is full at this many: by their bytes at full size, and else by their number.
	perBlock := int(h.params.Space.BatchBytes / protocol.MaxBatchSize)
	if h.room() < 1 {
		perBlock = max(perBlock, int(h.params.Space.Batches))
		steps = steps[:max(1, len(steps)*int(h.params.Space.BatchBytes/protocol.MaxBatchSize)/perBlock)]
	}
	batches := make([][]byte, poolBlocks*perBlock)
	for i := range batches {
		batches[i] = h.next(steps...)
	}

	// Until the first comes the others must wait, and then they fill blocks.
	h.pool(batches[1 : 2*perBlock])
	h.pool(slices.Concat(batches[:1], batches[2*perBlock:]))
	h.forgedUntil = h.landing(batches[len(batches)-1])
	for height := h.forgedUntil; h.going(); height-- {
		block := h.header(height)
		parent := h.header(height - 1)
		if block.Inbox.Batch.Number+uint64(len(batches)) <= h.head.Number {
			break
		}
		if block.Inbox.Batch.Number-parent.Inbox.Batch.Number == uint64(perBlock) {
			h.report.FullBlocks++
		}
	}
	h.require(h.report.FullBlocks > 0, "%s: no block was full", attack.Name)
}

// awaitSettlement watches the blocks until the bad signatures are final and the pool is empty.
func (h *attackRun) awaitSettlement() {
	h.await(max(h.forgedUntil+protocol.FinalityDepth, h.lastQueued))
}

// floods fills each lane's pool in turn. A batch must get past each of them, and the
// latecomer must get into the lanes that cost nothing, however full they are.
func (h *attackRun) floods() {
	h.freeFloods()
	space := &h.params.Space
	h.floodWithOrders(h.outsider("a flood of transfers", protocol.Busy), transfer, transferNonce, space.Transfers)
	h.floodWithOrders(h.outsider("a flood of deposits", protocol.Busy), deposit, depositNonce, space.Deposits)
	h.floodWithClaims()
	h.floodWithOrders(h.operator("a flood of forced payments", protocol.Busy), pay, paymentNonce, space.Forced)
	h.floodWithOrders(h.outsider("a flood of forced burns", protocol.Busy), burn, burnNonce, space.Forced)
	h.drainFloods() // before the exits, which would leave the botnet nothing to pay with
	h.floodWithOrders(h.outsider("a flood of exits", protocol.Busy), protocol.KindExit, 0, space.Exits)
	h.drainFloods()
	h.lastQueued = h.tip().Height
}

// drainFloods sends the floods again until all of them are on the chain. A full lane evicts,
// so being taken into the pool once says nothing, and the books count on every one.
func (h *attackRun) drainFloods() {
	for _, result := range h.base.Submit(h.ctx, h.floodTxs...) {
		h.require(result.Err == nil, "a sound transaction of a flood was sent until it had an answer, and got %v", result.Err)
	}
	h.floodTxs = nil
}

// freeFloods sends what costs nothing to make. None of it may take up room.
func (h *attackRun) freeFloods() {
	space := &h.params.Space
	nobody := h.nobody() + 1 // a claim has paid the first of them
	var fallbacks, penniless [][]byte
	for n := range protocol.Height(floodBlocks * space.Fallbacks) {
		fallbacks = append(fallbacks, protocol.NewFallback(h.genesis.Chain, forever+n).Encoded)
	}
	for n := range protocol.AccountIndex(protocol.VerifyGroupSize) {
		penniless = append(penniless, h.encode(h.sign(deposit, nobody+n, thief, 1, 0)), h.encode(h.sign(transfer, nobody+n, thief, 1, 0)))
	}
	h.try(forPool,
		h.outsider("a flood of fallbacks", protocol.NothingToProcess).with(fallbacks...),
		h.outsider("crowding the pool with the operator's old batches", protocol.WrongParent).with(h.spent...),
		h.outsider("crowding the pool from keys without money", protocol.InsufficientFunds).with(penniless...),
	)
}

func (h *attackRun) floodWithOrders(attack *Attack, kind protocol.Kind, nonce protocol.Nonce, share uint32) {
	entry := honest("an entry of " + attack.Name)
	h.flood(attack, share, h.botnetSize(), func(first, count int) ([][]byte, func(int)) {
		orders := h.signBotnet(kind, nonce, first, count)
		txs := make([][]byte, count)
		for i, o := range orders {
			txs[i] = h.encode(o)
		}
		return txs, func(i int) {
			h.books.enter(orders[i])
			if kind.Queued() {
				h.queued(entry, orders[i])
			}
		}
	})
	switch kind {
	case pay:
		withdrawal := h.force(burn, latecomer, latecomer, 100, 0)
		h.books.enter(withdrawal)
		h.passFlood(attack.Name, h.queued(honest("the latecomer's forced burn"), withdrawal))
	case protocol.KindExit:
		exit, leaving := h.leave("latecomer", latecomer)
		exit.Exit.Amount = h.books.enter(exit.order)
		exit.Queued = h.passFlood(attack.Name, leaving[0].tx)
	}
	h.passFlood(attack.Name, h.next())
}

func (h *attackRun) floodWithClaims() {
	attack := h.outsider("a flood of claims", protocol.Busy)
	burns := h.finalBurns()
	h.flood(attack, h.params.Space.Claims, int(burns-attackersBurns), func(first, count int) ([][]byte, func(int)) {
		txs := make([][]byte, count)
		for i := range txs {
			claim := h.prove(attackersBurns+protocol.BurnIndex(first+i), burns)
			txs[i] = claim.Encode(h.genesis.Chain)
		}
		return txs, func(i int) { h.books.claim(botnet+protocol.AccountIndex(first+i), 1) }
	})
	h.passFlood(attack.Name, h.next())
}

// flood sends pages of sound transactions until the pool is full. It calls page
// from any goroutine, and what that returns, from one at a time, for each
// transaction that was sent.
func (h *attackRun) flood(attack *Attack, share uint32, supply int, page func(first, count int) (txs [][]byte, enter func(i int))) {
	// On a small chain one page fills the pool, before any block can drain it.
	overflow := (poolBlocks + 1) * int(share)
	size := min(largestPage, overflow)
	var mu sync.Mutex
	sent := 0
	take := func() (first, count int) {
		mu.Lock()
		defer mu.Unlock()
		if attack.Tries == 0 && h.going() {
			first = sent
			count = min(size, supply-sent)
		}
		sent += count
		return first, count
	}
	var calls sync.WaitGroup
	for range min(callers, overflow/size) {
		calls.Go(func() {
			for first, count := take(); count > 0; first, count = take() {
				txs, enter := page(first, count)
				answers := h.send(forPool, txs...)
				mu.Lock()
				h.floodTxs = append(h.floodTxs, txs...)
				for i, answer := range answers {
					enter(i)
					if answer.code != "" {
						attack.Tries++
						h.judge(attack, answer.code)
					}
				}
				mu.Unlock()
			}
		})
	}
	calls.Wait()
	h.require(attack.Tries > 0, "%s: %d of them did not fill the pool", attack.Name, sent)
}

// passFlood requires a bystander's transaction to be in the very next block, and returns that block's height.
func (h *attackRun) passFlood(flood string, tx []byte) protocol.Height {
	bystander := honest("a bystander in " + flood)
	h.try(forPool, bystander.with(tx))
	pooledBy := h.tip().Height
	height := h.try(forBlock, bystander.with(tx))
	h.require(height <= pooledBy+1, "%s was in the pool by block %d, and had to wait for block %d", bystander.Name, pooledBy, height)
	return height
}
