package base

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// traffic is the fuzzer's riders, its hostile operator, and whoever orders its reorgs.
type traffic struct {
	*rand.Rand
	model    *model
	riders   []protocol.Signer
	nonces   map[protocol.Key]protocol.Nonce   // about the highest that each has signed
	orders   map[protocol.Key][]protocol.Order // that each has signed; nil if the history has no orders or appointments
	sent     []*protocol.Tx
	signed   []protocol.Request // for the rollup, which the operator may copy
	version5 bool
	presence float64 // of the operator, from 0 to 1
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func fuzzedRiders() (riders []protocol.Signer) {
	for i := range byte(24) {
		riders = append(riders, protocol.NewSigner([32]byte{7, i}))
	}
	return riders
}

// fuzzedGenesis has the real depths and production's fees, with shares so small that the lanes are often full.
func fuzzedGenesis(t testing.TB, random *rand.Rand, riders []protocol.Signer) *account.Genesis {
	upTo := func(most uint32) uint32 { return 1 + random.Uint32N(most) }
	space := protocol.Space{
		BatchBytes:       8 << 20,
		Batches:          upTo(5),
		Fallbacks:        upTo(5),
		Transfers:        upTo(5),
		Deposits:         upTo(5),
		Forced:           upTo(5),
		Exits:            upTo(2),
		ForcedPerAccount: upTo(3),
		Backlog:          oneOf[uint32](random, 20, 200, 1<<20, 1<<20),
		Accounts:         oneOf[uint32](random, 7, 12, 1000, 1000),
	}
	space.Claims = space.Exits + upTo(5)
	g := &protocol.Genesis{Params: protocol.Params{
		Sequencer: operator.Key(),
		BlockTime: time.Hour,
		Deadline:  protocol.MinDeadline,
		Space:     space,
		Depths:    protocol.StandardDepths,
		Fees:      protocol.Fees{Account: riders[oneOf(random, 0, 3, 13)].Key(), Flat: 1, Opening: 100, GapBond: 100},
	}}
	for _, rider := range riders[:4] {
		g.Keys = append(g.Keys, rider.Key())
		g.BaseBalances = append(g.BaseBalances, oneOf[protocol.Amount](random, 0, 3000, 100_000, 1<<61))
	}
	g.BaseBalances[1] = 50_000
	g.Balances = []protocol.Amount{1000, oneOf[protocol.Amount](random, 0, 1<<61), 0}[:upTo(3)]
	genesis := index(t, g)
	if err := g.Validate(); err != nil {
		t.Fatal(err)
	}
	return genesis
}

// rider favours the newest account, whose deposit a reorg may yet drop. Others arrive as the chain grows.
func (g *traffic) rider() protocol.Signer {
	s := g.model.tip()
	newest := slices.IndexFunc(g.riders, func(rider protocol.Signer) bool { return rider.Key() == s.opened[len(s.opened)-1] })
	if newest >= 0 && g.IntN(3) == 0 {
		return g.riders[newest]
	}
	return g.riders[g.IntN(min(len(g.riders), 5+int(s.block.Height)/20))]
}

func (g *traffic) request(kind protocol.Kind, forQueue bool) protocol.Request {
	from := g.rider()
	s := g.model.tip()
	identity := g.model.genesis.Chain
	if kind == protocol.KindExit {
		return protocol.NewExit(identity, from, (s.block.Height + 1).Minus(oneOf[protocol.Height](g.Rand, 0, 1, 1, 1, 2, 10, 100)))
	}
	balance := s.Balance(from.Key())
	if kind.OnRollup() {
		balance = s.Rollup.Balance(from.Key())
	}
	g.nonces[from.Key()] += oneOf[protocol.Nonce](g.Rand, 0, 1, 1, 2, 2, 3)
	r := protocol.Request{
		Kind:   kind,
		To:     g.rider().Key(),
		Amount: oneOf(g.Rand, 0, 1, 1, 5, 99, 100, 101, 300, balance, balance-1, balance/2, balance/9, balance-101, 1<<63-1, 1<<63),
		Nonce:  g.nonces[from.Key()],
		Expiry: s.block.Height + oneOf[protocol.Height](g.Rand, 0, 1, 3, 50, 43_200, 43_200, 43_200),
	}
	switch g.IntN(300) {
	case 0:
		r.Nonce = math.MaxInt64
	case 1:
		r.Nonce = math.MaxUint64
	case 2, 3, 4:
		r.To = protocol.Key{1, 1}
	case 5, 6, 7:
		r.To = protocol.Key{1, 2, 3, byte(g.IntN(3))}
	case 8:
		r.Expiry = math.MaxUint64
	}
	if g.IntN(8) == 0 {
		r.Nonce = protocol.Nonce(g.Uint64N(uint64(g.nonces[from.Key()]) + 1))
	}
	if g.orders != nil && g.IntN(4) > 0 {
		r.Nonce = g.try(from.Key())
	}
	if g.IntN(5) == 0 {
		r.To = from.Key()
	}
	if g.version5 {
		g.vary(&r, forQueue)
	}
	r.Sign(identity, from)
	g.model.signed[r.ID(identity)] = &r
	if kind.OnRollup() {
		g.signed = append(g.signed, r)
	}
	return r
}

// decode returns nil for what no node would let into the log.
func (g *traffic) decode(encoded []byte) *protocol.Tx {
	tx, err := protocol.DecodeTx(g.model.genesis.Chain, encoded)
	if err != nil {
		return nil
	}
	return tx
}

// batch may hold copies, forgeries and accounts that do not exist, and have a clock or a parent that the inbox refuses.
func (g *traffic) batch() *protocol.Tx {
	s := g.model.tip()
	builder := protocol.NewBatchBuilder(0)
	clock := s.block.Inbox.BatchClock
	isLate := g.version5 && g.IntN(3) == 0
	advance := func(to protocol.Height) {
		if !isLate {
			builder.Add(new(protocol.Advance(to)))
			clock = max(clock, to)
		}
	}
	next := s.block.Height + 1
	eligible := next.Minus(protocol.FinalityDepth)
	if g.IntN(10) > 0 {
		advance(s.block.Inbox.Clock)
	}
	for range g.IntN(5) {
		if g.IntN(5) == 0 {
			advance(protocol.Height(g.Uint64N(uint64(eligible) + 2)))
		}
		builder.Add(g.op(clock))
	}
	switch g.IntN(4) {
	case 0:
		advance(g.model.genesis.Params.Overdue(next))
	case 1, 2:
		advance(eligible)
	}
	parent := s.block.Inbox.Batch
	if g.IntN(6) == 0 {
		for _, tx := range slices.Backward(g.sent) {
			if tx.Batch != nil {
				parent = tx.BatchRef()
				break
			}
		}
	}
	signer := g.signerOr(s.Mandate().Sequencer)
	return builder.Seal(g.model.genesis.Chain, signer, parent, g.model.fork[min(clock, s.block.Height)].block.Queue)
}

func (g *traffic) op(clock protocol.Height) *protocol.Op {
	var r protocol.Request
	if len(g.signed) > 0 && g.IntN(3) == 0 {
		r = oneOf(g.Rand, g.signed...)
	} else {
		r = g.request(oneOf(g.Rand, protocol.KindPay, protocol.KindPay, protocol.KindBurn), false)
	}
	s := g.model.tip()
	op := new(r.Op())
	op.From = s.indexOf(r.From)
	if r.Kind == protocol.KindPay {
		op.To = s.indexOf(r.To)
	}
	if g.IntN(15) == 0 {
		op.Amount++
	}
	if g.version5 {
		op.Refund = op.Refund && op.Amount <= math.MaxUint32
		g.giveMode(op, r.To, clock)
	}
	return op
}

// claim favours unpaid burns. Its root may be old or not yet final, and its proof false.
func (g *traffic) claim() *protocol.Tx {
	at := g.model.below(oneOf[protocol.Height](g.Rand, 64, 64, 64, 64, 63, 80, 200))
	if len(at.Rollup.Burns) == 0 {
		return nil
	}
	burn := g.IntN(len(at.Rollup.Burns))
	for tries := 0; tries < 4 && g.model.tip().paid[protocol.BurnIndex(burn)] != 0; tries++ {
		burn = g.IntN(len(at.Rollup.Burns))
	}
	claim := at.proveBurn(burn)
	claim.Tag = g.Uint64N(2)
	switch g.IntN(20) {
	case 0:
		claim.Burn.Amount++
	case 1:
		claim.Proof.Index ^= 1
	case 2:
		claim.Proof.Size++
	}
	return g.decode(claim.Encode(g.model.genesis.Chain))
}

// sentLately returns one of the last few transactions.
func (g *traffic) sentLately(few int) *protocol.Tx {
	return oneOf(g.Rand, g.sent[max(0, len(g.sent)-few):]...)
}

// tx returns a transaction, new or old, or nil.
func (g *traffic) tx() (tx *protocol.Tx) {
	s := g.model.tip()
	switch percent := g.IntN(100); {
	case percent < 15 && len(g.sent) > 0:
		return g.sentLately(oneOf(g.Rand, 60, len(g.sent)))
	case percent < 16 && g.orders != nil:
		tx = g.appointment()
	case percent < 75:
		r := g.request(oneOf(g.Rand, protocol.KindPay, protocol.KindPay, protocol.KindPay, protocol.KindBurn, protocol.KindBurn,
			protocol.KindTransfer, protocol.KindDeposit, protocol.KindDeposit, protocol.KindExit), true)
		tx = g.decode(r.Encode(g.model.genesis.Chain))
	case percent < 78:
		if waiting := s.waiting(); len(waiting) > 0 {
			tx = protocol.NewFallback(g.model.genesis.Chain, waiting[0].Height+oneOf[protocol.Height](g.Rand, 0, 1, 2))
		}
	case percent < 90:
		tx = g.claim()
	case g.Float64() < g.presence, g.version5 && g.IntN(5) == 0:
		tx = g.batch()
	}
	if tx != nil {
		g.sent = append(g.sent, tx)
	}
	return tx
}

func (g *traffic) reorg() chain.Reorg {
	order := chain.Reorg{
		Depth:   oneOf[protocol.Height](g.Rand, 1, 2, 5, 20, 40, 40),
		Growth:  oneOf[protocol.Height](g.Rand, 0, 0, 1, 8),
		Orphans: oneOf(g.Rand, chain.Remine, chain.Shuffle, chain.Drop),
		Seed:    g.Uint64(),
	}
	if len(g.sent) == 0 || g.IntN(2) == 0 {
		return order
	}
	for range g.IntN(6) {
		if tx := g.tx(); tx != nil {
			order.Inject = append(order.Inject, tx)
		}
		order.Forget = append(order.Forget, g.sentLately(100).ID)
	}
	return order
}
