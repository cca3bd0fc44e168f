package lockout

import (
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Lane is a kind of transaction that has a share of each block to itself.
type Lane int

const (
	Exits Lane = iota
	Forced
	Transfers
	Deposits
	Claims
	lanes
)

func (l Lane) String() string {
	return [lanes]string{"exits", "forced requests", "transfers", "deposits", "claims"}[l]
}

var laneOf = map[protocol.Kind]Lane{
	protocol.KindExit:     Exits,
	protocol.KindPay:      Forced,
	protocol.KindBurn:     Forced,
	protocol.KindTransfer: Transfers,
	protocol.KindDeposit:  Deposits,
	protocol.KindClaim:    Claims,
}

// Block is what the drills keep of a block.
type Block struct {
	protocol.Header
	Taken, Share [lanes]int
	Bytes        int
	ExitClaims   int // of the claims
	Fallbacks    int // that somebody posted
	LastCalls    int
	BatchOps     int // payments and burns in the sequencer's batches
	batches      []protocol.Hash

	// queued counts the queue's entries up to here that are not exits.
	queued int
	exits  []int // the victims whose exits it took
	claims []payout
}

type payout struct {
	victim int
	amount protocol.Amount
}

// Full reports whether a lane had no room left.
func (b *Block) Full(lane Lane) bool { return b.Taken[lane] >= b.Share[lane] }

// record is the chain as the drill has read it, block by block. Every verdict
// rests on it, and none on what a rider or an attacker was told.
type record struct {
	params  *protocol.Params
	victims map[protocol.Key]int

	mu       sync.Mutex
	blocks   []Block // by height
	orphaned []Block
	fork     uint64
}

func newRecord(params *protocol.Params, people *population) *record {
	r := &record{params: params, victims: map[protocol.Key]int{}, blocks: make([]Block, 1)}
	for victim, key := range people.keys[people.firstVictim():] {
		r.victims[key] = victim
	}
	return r
}

// height needs the lock.
func (r *record) height() protocol.Height { return protocol.Height(len(r.blocks) - 1) }

// total needs the lock.
func (r *record) total(lane Lane) int { return Total(r.blocks, lane) }

// Total returns how many transactions of a lane some blocks took.
func Total(blocks []Block, lane Lane) int {
	total := 0
	for i := range blocks {
		total += blocks[i].Taken[lane]
	}
	return total
}

// followBlocks downloads several blocks at a time, and enters them in order.
func (w *world) followBlocks() {
	bases := w.clientsAt(observerAddresses(1))
	steps := make(chan func(), observersPerGroup)
	defer close(steps)
	w.background.Go(func() {
		for step := range steps {
			step()
		}
	})
	subscriber := w.clientAt(observerAddress(1), 0)
	defer subscriber.Close()
	err := subscriber.Subscribe(w.ctx, client.Subscription{Next: 1, HeadersOnly: true}, func(event client.Event) error {
		if event.Reorg {
			steps <- func() { w.record.unwind(event.ReorgTo) }
		}
		if event.Block == nil {
			return nil
		}
		download := sync.OnceValue(func() *Block { return w.download(bases.next(), &event.Block.Header) })
		w.background.Go(func() { download() })
		steps <- func() { w.record.add(download()) }
		return nil
	})
	w.check("following the blocks", err)
}

// download returns nil if a reorg has taken the block meanwhile, or the run has ended.
func (w *world) download(base *client.Base, header *protocol.Header) *Block {
	block, err := base.Block(w.ctx, header.Height)
	w.check("downloading a block", err)
	if err != nil || block.Header != *header {
		return nil
	}
	b := &Block{Header: block.Header}
	for _, tx := range block.Txs {
		w.record.count(b, tx)
	}
	return b
}

func (r *record) unwind(to protocol.Height) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.orphaned = append(r.orphaned, r.blocks[to+1:]...)
	r.blocks = slices.Clone(r.blocks[:to+1])
}

// add passes over a block that was lost to a reorg, and those on top of it.
func (r *record) add(b *Block) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b == nil || b.Height != r.height()+1 {
		return
	}
	parent := &r.blocks[r.height()]
	b.queued = parent.queued + b.Taken[Forced] + b.Taken[Deposits]
	b.Share = shares(r.params, parent.queued-r.blocks[parent.Inbox.Clock].queued)
	r.blocks = append(r.blocks, *b)
	r.fork = b.Fork
}

func (r *record) count(b *Block, tx *protocol.Tx) {
	b.Bytes += len(tx.Encoded)
	if lane, shared := laneOf[tx.Kind]; shared {
		b.Taken[lane]++
	}
	switch tx.Kind {
	case protocol.KindBatch:
		b.BatchOps += tx.Batch.Shape.Requests
		b.batches = append(b.batches, tx.ID)
	case protocol.KindFallback:
		b.Fallbacks++
	case protocol.KindLastCall:
		b.LastCalls++
	case protocol.KindExit:
		if victim, found := r.victims[tx.Request.From]; found {
			b.exits = append(b.exits, victim)
		}
	case protocol.KindClaim:
		burn := &tx.Claim.Burn
		if burn.Exit {
			b.ExitClaims++
		}
		if victim, found := r.victims[burn.Recipient]; found {
			b.claims = append(b.claims, payout{victim: victim, amount: burn.Amount})
		}
	}
}

// shares returns the room in a block that starts with so many waiting entries.
func shares(params *protocol.Params, waiting int) [lanes]int {
	space := &params.Space
	share := [lanes]int{
		Exits:     int(space.Exits),
		Forced:    int(space.Forced),
		Transfers: int(space.Transfers),
		Deposits:  int(space.Deposits),
		Claims:    int(space.Claims),
	}
	if waiting >= int(space.Backlog) {
		narrowed := int(params.NarrowShare())
		share[Forced] = min(share[Forced], narrowed)
		share[Deposits] = min(share[Deposits], narrowed)
	}
	return share
}

// latest describes the newest block, for a line of progress.
func (r *record) latest() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := &r.blocks[r.height()]
	return fmt.Sprintf("block %d: %.1f MB, %d exits, %d forced, %d transfers, %d deposits, %d claims, %d in batches",
		b.Height, float64(b.Bytes)/1e6, b.Taken[Exits], b.Taken[Forced], b.Taken[Transfers], b.Taken[Deposits], b.Taken[Claims], b.BatchOps)
}
