package sim

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// crowdSize accounts can exit faster than a share of 1 takes them, though each
	// has to wait for its last exit to be settled.
	crowdSize = 38
	// newcomers are hostile keys that are in no genesis.
	newcomers = 6
	// The first few of the crowd stay, and keep so many burns of dust unpaid. That is more than any bound of P9 here.
	burners = 2
	dust    = 64
	// sendsPerLane is how many exits, and how many claims of each sort, the crowd sends for each block.
	sendsPerLane = 3
)

// crowd is the hostile accounts of a run, which keep its small lanes full. Unlike
// a rider, it sees the whole chain at once.
type crowd struct {
	members []*rider
	// restUntil spares the log an exit of each member whose last is probably still in the pool.
	restUntil map[*rider]protocol.Height
	// dispersed is set once the riders have left. Then the crowd only takes its own money out.
	dispersed bool
}

// castCrowd makes the lanes small. It goes before castRiders, so that a rider loses every tie.
func (w *world) castCrowd(g *protocol.Genesis) {
	w.reach("run with a crowd")
	space := &g.Params.Space
	space.Exits = pick[uint32](w, 1, 1, 2)
	space.Claims = pick[uint32](w, 1, 1, 2)
	space.Forced = 3
	space.Deposits = 2
	space.ForcedPerAccount = 1
	// These two go by the seed, so that even a few runs have every combination.
	variant := w.Seed / crowdEvery
	if variant&1 != 0 {
		space.Backlog = 16
	}
	if variant&2 != 0 {
		space.Accounts = crowdSize + riderCount + newcomers/2
	}
	w.crowd.restUntil = map[*rider]protocol.Height{}
	for i := range crowdSize + newcomers {
		r := newRider(fmt.Sprint("hostile", i+1), [32]byte{byte(i), 1})
		w.crowd.members = append(w.crowd.members, r)
		if i < crowdSize {
			g.Keys = append(g.Keys, r.key)
			g.BaseBalances = append(g.BaseBalances, 100)
			g.Balances = append(g.Balances, 30)
		}
	}
	for i := range burners {
		g.Balances[i] = 1000
	}
}

// besiege is what the crowd does the moment that there is a new tip, so that it
// is usually first to the places that the block has freed.
func (w *world) besiege() {
	w.floodExits()
	w.floodClaims()
	if !w.crowd.dispersed {
		w.floodQueue()
		w.replay()
	}
}

// postAside posts a transaction and does not wait for the answer.
func (w *world) postAside(tx []byte) { w.city.spawn(func() { _ = w.post(tx) }) }

// some returns up to sendsPerLane of the candidates, at random.
func some[T any](w *world, candidates []T) []T {
	w.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates[:min(len(candidates), sendsPerLane)]
}

func (w *world) floodExits() {
	ledger := w.fork.tip().model
	accounts := ledger.Accounts()
	var ready []*rider
	for i, r := range w.crowd.members {
		stays := i < burners
		if w.crowd.dispersed {
			stays = ledger.Rollup.Balance(r.key) == 0
		}
		resting := w.fork.height() < w.crowd.restUntil[r]
		if !stays && !resting && slices.Contains(accounts, r.key) && !ledger.ExitPending(r.key) {
			ready = append(ready, r)
		}
	}
	for _, r := range some(w, ready) {
		exit := w.signExit(r, w.fork.height())
		w.city.spawn(func() {
			if w.post(exit.Encode(w.genesis.Chain)) == nil {
				w.crowd.restUntil[r] = exit.SignedAt() + oracle.PoolBlocks
			}
		})
	}
}

// floodClaims claims those of the crowd's burns that could go ahead of a rider's: the oldest,
// and those of exits. It often proves them against a root that is about to go stale.
func (w *world) floodClaims() {
	ledger := w.fork.tip().model
	burns := ledger.FinalBurns()
	var oldest, ofExits []int
	for i := range burns {
		switch {
		case ledger.Paid(protocol.BurnIndex(i)) || w.riderOf(burns[i].Recipient) != nil:
		case len(oldest) < oracle.PoolBlocks:
			oldest = append(oldest, i)
		case burns[i].Exit:
			ofExits = append(ofExits, i)
		}
	}
	if len(oldest) == 0 {
		return
	}
	var tree merkle.Tree
	tree.Update(len(burns), nil, func(i int) protocol.Hash { return burns[i].Hash() }, parallel.Serial)
	old := w.fork.frames[w.fork.height().Minus(w.params.Depths.ProofLifetime-pick[protocol.Height](w, 0, 1, 2))].block.Settled.Burns
	for _, index := range slices.Concat(some(w, oldest), some(w, ofExits)) {
		size := len(burns)
		if index < int(old) && !w.crowd.dispersed && w.chance(0.3) {
			size = int(old)
		}
		claim := protocol.Claim{Burn: burns[index], Proof: tree.Prove(index, size), Tag: w.random.Uint64()}
		w.postAside(claim.Encode(w.genesis.Chain))
	}
}

// floodQueue burns dust, opens accounts, and gives those that have left a cent to leave with again.
func (w *world) floodQueue() {
	anyone := func() *rider { return pick(w, w.crowd.members...) }
	requests := []*protocol.Request{w.sign(anyone(), protocol.KindDeposit, anyone(), 1)}
	if tip := w.fork.tip(); len(tip.model.Rollup.Burns)-len(tip.claimed) < dust {
		for _, burner := range w.crowd.members[:burners] {
			requests = append(requests, w.sign(burner, protocol.KindBurn, burner, 1))
		}
	}
	if w.chance(0.5) {
		requests = append(requests, w.sign(anyone(), pick(w, protocol.KindPay, protocol.KindTransfer), anyone(), 1))
	} else {
		outsider := newRider("an outsider", [32]byte{byte(w.random.IntN(16)), 2})
		requests = append(requests, w.sign(anyone(), protocol.KindBurn, outsider, w.cents(2*openingFee)))
	}
	for _, request := range requests {
		w.postAside(w.forced(request).Encode(w.genesis.Chain))
	}
}

// replay posts bytes that a rider signed at any time before: the operator sees them all.
func (w *world) replay() {
	r := pick(w, w.riders...)
	if old := pick(w, r.signed, r.exits); len(old) > 0 {
		w.postAside(w.encodeForQueue(pick(w, old...)))
	}
}
