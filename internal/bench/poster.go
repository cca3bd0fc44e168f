package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/bench/workload"
	"github.com/kestrel-transit/kestrel/internal/cluster"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// gatherings is how many calls a block's rows are gathered into, at most.
	gatherings   = 64
	postsPerCall = 4096
	// callsAtOnce bounds the retries while the base chain is down. Each call waits for a block.
	callsAtOnce   = 4 * gatherings
	sweepInterval = 50 * time.Millisecond
)

// poster sends rows to the base chain, and watches each until no reorg can take it.
type poster struct {
	player *run
	open   atomic.Int64 // rows that it is not done with
	wake   chan struct{}

	mu       sync.Mutex
	outbox   []post
	accepted []post
}

type post struct {
	row int
	tx  []byte
	at  protocol.Height // where the base chain last said that it was; 0 before its first answer
}

func newPoster(player *run) *poster { return &poster{player: player, wake: make(chan struct{}, 1)} }

func (p *poster) add(row int, tx []byte) {
	p.open.Add(1)
	p.enqueue(post{row: row, tx: tx})
}

func (p *poster) enqueue(posts ...post) {
	p.mu.Lock()
	p.outbox = append(p.outbox, posts...)
	p.mu.Unlock()
	await.Wake(p.wake)
}

// run returns when ctx has ended and no more answers will be recorded.
func (p *poster) run(ctx context.Context) {
	var bases []*client.Base
	addresses := p.player.File.BaseAPIs()
	for n := range addresses {
		base := client.NewBase(rotate(addresses, n), p.player.File.Trust(cluster.Base))
		defer base.Close()
		bases = append(bases, base)
	}
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { p.sweepAll(ctx) })

	calls := make(chan struct{}, callsAtOnce)
	for turn := 0; ; turn++ {
		calls <- struct{}{} // a call ends with ctx, so this does not block for ever
		group := p.gather(ctx)
		if group == nil {
			return
		}
		work.Go(func() {
			var parts sync.WaitGroup
			for n, part := range p.deal(group, turn, len(bases)) {
				parts.Go(func() { p.submit(ctx, bases[n], part) })
			}
			parts.Wait()
			<-calls
		})
	}
}

// deal shares a group among the nodes. Claims go by row, so that rivals in
// neighbouring rows race through different nodes; the rest keep their order in one call.
func (p *poster) deal(group []post, turn, nodes int) map[int][]post {
	parts := map[int][]post{}
	for _, post := range group {
		n := turn % nodes
		if p.player.workload.Rows[post.row].Kind == workload.Claim {
			n = post.row % nodes
		}
		parts[n] = append(parts[n], post)
	}
	return parts
}

// gather waits for a group worth a call, and returns nil if ctx ends first.
func (p *poster) gather(ctx context.Context) []post {
	for ctx.Err() == nil {
		p.mu.Lock()
		n := min(len(p.outbox), postsPerCall)
		group := slices.Clone(p.outbox[:n])
		clear(p.outbox[:n])
		p.outbox = p.outbox[n:]
		p.mu.Unlock()
		if n > 0 {
			return group
		}
		select {
		case <-p.wake:
			linger := p.player.workload.BlockTime() / gatherings
			if p.player.hurrying.Load() {
				linger /= topSpeed
			}
			await.Sleep(ctx, max(time.Millisecond, linger))
		case <-ctx.Done():
		}
	}
	return nil
}

func (p *poster) submit(ctx context.Context, base *client.Base, group []post) {
	txs := make([][]byte, len(group))
	for i := range group {
		txs[i] = group[i].tx
	}
	fixed := p.player.Auditor.Status().Tip.Height.Minus(protocol.MaxReorgDepth)
	results := base.Submit(ctx, txs...)
	if ctx.Err() != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, post := range group {
		result := &results[i]
		if post.at == 0 {
			p.player.answer(post.row, 0, result.Err)
		} else if result.Err != nil { // the new fork has taken back the first answer
			p.player.History.Record(post.row, p.player.nowUs(), 0, result.Err)
		}
		if post.at = result.Height; result.Err == nil && (post.at > fixed || p.player.Auditor.CheckInclusion(post.row, post.at)) {
			p.accepted = append(p.accepted, post)
		} else {
			p.open.Add(-1)
		}
	}
}

func (p *poster) sweepAll(ctx context.Context) {
	for swept := (protocol.Header{}); await.Sleep(ctx, sweepInterval); {
		if tip := p.player.Auditor.Status().Tip; tip != swept {
			swept = tip
			p.sweep()
		}
	}
}

// sweep lets go of the rows that are safe, and sends again those that a reorg
// dropped. It looks at the chain and not at reorg events, because a block can
// come and go without a subscriber ever seeing it.
func (p *poster) sweep() {
	p.mu.Lock()
	posts := p.accepted
	p.accepted = nil
	p.mu.Unlock()

	history, count := p.player.History, len(posts)
	var dropped []post
	p.player.Auditor.Inspect(func(tip *protocol.Header) {
		fixed := tip.Height.Minus(protocol.MaxReorgDepth)
		posts = slices.DeleteFunc(posts, func(post post) bool {
			switch height := protocol.Height(history.Outcomes[post.row].Height); {
			case height > 0:
				return height <= fixed
			case history.Rows[post.row].Kind == workload.Deposit:
				return post.at <= fixed
			case post.at <= tip.Height:
				dropped = append(dropped, post)
				return true
			}
			return false
		})
	})
	if len(dropped) > 0 {
		slices.SortFunc(dropped, func(a, b post) int { return a.row - b.row })
		p.enqueue(dropped...)
	}
	p.open.Add(int64(len(posts) + len(dropped) - count))
	p.mu.Lock()
	p.accepted = append(posts, p.accepted...)
	p.mu.Unlock()
}
