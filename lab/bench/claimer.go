package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	claimsPerPage = 16 << 10
	// proofTimeout is the default for Options.ProofTimeout. A follower that
	// takes longer is left alone for shunTime.
	proofTimeout = 5 * time.Second
	shunTime     = 30 * time.Second
)

// claimer holds claim rows until their burns are final, and then finds their proofs.
type claimer struct {
	generator *run
	followers map[string]*prover // by address
	turn      int
	ownProofs int // those that came from the audit's replay, for want of a follower

	mu  sync.Mutex
	due []int

	// work is held while claims are on their way from due to waiting or the poster.
	work    sync.Mutex
	waiting []int
	burns   protocol.BurnIndex // how many were final when waiting was last searched
}

type prover struct {
	*client.Follower
	shunnedUntil time.Time
}

func newClaimer(generator *run) *claimer {
	c := &claimer{generator: generator, followers: map[string]*prover{}}
	for _, address := range generator.File.Followers {
		c.followers[address] = &prover{Follower: client.NewFollower([]string{address}, generator.File.Trust(deploy.Follower))}
	}
	return c
}

func (c *claimer) add(row int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due = append(c.due, row)
}

func (c *claimer) run(ctx context.Context) {
	for await.Sleep(ctx, pollInterval) {
		c.flush(ctx)
	}
	for _, follower := range c.followers {
		follower.Close()
	}
}

// flush returns once the poster has every claim that is due and whose burn is final.
func (c *claimer) flush(ctx context.Context) {
	c.work.Lock()
	defer c.work.Unlock()
	c.mu.Lock()
	searched := len(c.waiting)
	c.waiting = append(c.waiting, c.due...)
	c.due = nil
	c.mu.Unlock()
	if len(c.waiting) == 0 {
		return
	}

	var ready []int
	history := c.generator.History
	c.generator.Auditor.Inspect(func(tip *protocol.Header) {
		if tip.Settled.Burns > c.burns {
			c.burns = tip.Settled.Burns
			searched = 0
		}
		left := slices.DeleteFunc(c.waiting[searched:], func(row int) bool {
			burn := &history.Outcomes[history.Original(row)]
			final := burn.Effect == audit.Applied && protocol.BurnIndex(burn.Burn) < c.burns
			if final {
				ready = append(ready, row)
			}
			return final
		})
		c.waiting = c.waiting[:searched+len(left)]
	})
	for page := range slices.Chunk(ready, claimsPerPage) {
		for i, claim := range c.prove(ctx, page) {
			c.generator.poster.add(page[i], c.encode(page[i], &claim))
		}
	}
}

// proveAgain gives claims new proofs, for the bridge has forgotten the root that theirs lead to.
func (c *claimer) proveAgain(ctx context.Context, posts []post) {
	c.work.Lock()
	defer c.work.Unlock()
	rows := make([]int, len(posts))
	for i := range posts {
		rows[i] = posts[i].row
	}
	for i, claim := range c.prove(ctx, rows) {
		posts[i].tx = c.encode(rows[i], &claim)
	}
}

func (c *claimer) encode(row int, claim *protocol.Claim) []byte {
	claim.Tag = audit.ClaimTag(row)
	return claim.Encode(c.generator.History.Genesis.Chain)
}

// prove prefers a follower's proofs to its own, since riders would use those.
func (c *claimer) prove(ctx context.Context, rows []int) []protocol.Claim {
	claims := c.generator.Auditor.Prove(rows)
	ids := make([]protocol.Hash, len(rows))
	for i := range claims {
		ids[i] = claims[i].Burn.Request
	}
	nodes := c.generator.reachable(deploy.Follower)
	for range nodes {
		c.turn++
		follower := c.followers[nodes[c.turn%len(nodes)].API]
		if served := follower.ask(ctx, ids, cmp.Or(c.generator.ProofTimeout, proofTimeout)); served != nil {
			for i := range served {
				claims[i] = served[i].Claim
			}
			return claims
		}
	}
	c.ownProofs += len(rows)
	return claims
}

// ask returns a proof for every one of ids, or nil.
func (p *prover) ask(ctx context.Context, ids []protocol.Hash, timeout time.Duration) []client.Claim {
	if time.Now().Before(p.shunnedUntil) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for { // it may be a block behind the load generator
		claims, err := p.Claims(ctx, ids...)
		if err == nil && !slices.ContainsFunc(claims, func(c client.Claim) bool { return c.Err != nil }) {
			return claims
		}
		if !await.Sleep(ctx, pollInterval) {
			p.shunnedUntil = time.Now().Add(shunTime)
			return nil
		}
	}
}

// giveUp answers the claims that are still waiting once the chain is at rest:
// their burns failed or never happened, so there is nothing to send.
func (c *claimer) giveUp() {
	c.work.Lock()
	defer c.work.Unlock()
	for _, row := range c.waiting {
		c.generator.answer(row, 0, protocol.NotFound)
	}
	c.waiting = nil
}
