package chain_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// plainAccounts is the bridge's accounts after one block, with nothing packed and nothing left out.
// Its money and nonces are the rollup's table, with which the bridge shares no code.
type plainAccounts struct {
	params   *protocol.Params
	version5 bool
	base     map[protocol.Key]protocol.AccountIndex
	funds    account.Table
	riders   []protocol.Key
	activity map[protocol.Key]bridge.Activity
}

func newPlainAccounts(genesis *account.Genesis) *plainAccounts {
	p := &plainAccounts{
		params:   &genesis.Params,
		version5: genesis.Version5,
		base:     map[protocol.Key]protocol.AccountIndex{},
		riders:   slices.Clone(genesis.Keys[:len(genesis.Balances)]),
		activity: map[protocol.Key]bridge.Activity{},
	}
	for i, key := range genesis.Keys {
		p.credit(key, genesis.BaseBalances[i])
	}
	for _, key := range p.riders {
		p.activity[key] = bridge.Activity{}
	}
	p.credit(p.params.Fees.Account, 0)
	return p
}

func (p *plainAccounts) credit(key protocol.Key, amount protocol.Amount) {
	if _, found := p.base[key]; !found {
		p.base[key] = p.funds.Open()
	}
	p.funds.Credit(p.base[key], amount)
}

func (p *plainAccounts) hasRoom() bool { return len(p.base) < int(p.params.Space.Accounts) }

// check returns the fee of a well-formed transfer or deposit, and why a block would refuse it.
func (p *plainAccounts) check(r *protocol.Request, block protocol.Height) (protocol.Amount, protocol.Code) {
	_, hasBase := p.base[r.To]
	_, isRider := p.activity[r.To]
	from, found := p.base[r.From]
	switch {
	case !hasBase && !p.hasRoom():
		return 0, protocol.AccountLimit
	case !found:
		return 0, protocol.InsufficientFunds
	}
	fee := p.params.Fees.Of(!hasBase || r.Kind == protocol.KindDeposit && !isRider)
	return fee, p.funds.CheckSpend(from, r.Nonce, r.Amount+fee, r.Expiry < block)
}

func (p *plainAccounts) note(key protocol.Key, change func(*bridge.Activity)) {
	if activity, isRider := p.activity[key]; isRider {
		change(&activity)
		p.activity[key] = activity
	}
}

func (p *plainAccounts) after(t *testing.T, block *protocol.Block) *plainAccounts {
	next := *p
	next.base = maps.Clone(p.base)
	next.funds = p.funds.Clone()
	next.riders = slices.Clone(p.riders)
	next.activity = maps.Clone(p.activity)
	for _, tx := range block.Txs {
		switch tx.Kind {
		case protocol.KindTransfer, protocol.KindDeposit:
			next.spend(t, tx.Request, block.Height)
		case protocol.KindPay, protocol.KindBurn:
			next.force(tx.Request, block.Height)
		case protocol.KindExit:
			next.note(tx.Request.From, func(a *bridge.Activity) {
				a.Turn = block.Height
				a.LastExit = block.Height
			})
		case protocol.KindClaim:
			next.claim(&tx.Claim.Burn, block.Height)
		}
	}
	return &next
}

func (p *plainAccounts) spend(t *testing.T, r *protocol.Request, now protocol.Height) {
	fee, refusal := p.check(r, now)
	if refusal != "" {
		t.Fatalf("block %d takes %+v, which should get %s", now, r, refusal)
	}
	p.funds.Spend(p.base[r.From], r.Nonce, r.Amount+fee, now, p.params.Fees.Widths(p.version5))
	p.credit(p.params.Fees.Account, fee)
	if r.Kind == protocol.KindTransfer {
		p.credit(r.To, r.Amount)
		return
	}
	if _, isRider := p.activity[r.To]; !isRider {
		p.credit(r.To, 0)
		p.riders = append(p.riders, r.To)
		p.activity[r.To] = bridge.Activity{Turn: now, ForcedTurn: now, ClaimTurn: now}
	}
	p.note(r.To, func(a *bridge.Activity) { a.LastDeposit = now })
}

func (p *plainAccounts) force(r *protocol.Request, now protocol.Height) {
	p.note(r.From, func(a *bridge.Activity) {
		a.ForcedTurn = now
		if r.Kind == protocol.KindPay {
			a.PaysRefilledAt = max(a.PaysRefilledAt, now) + bridge.ForcedRefill
		} else {
			a.BurnsRefilledAt = max(a.BurnsRefilledAt, now) + bridge.ForcedRefill
		}
	})
	if r.To != r.From {
		p.note(r.To, func(a *bridge.Activity) { a.LastDeposit = now })
	}
}

func (p *plainAccounts) claim(burn *protocol.Burn, now protocol.Height) {
	burner := p.riders[burn.Sender]
	if _, hasBase := p.base[burn.Recipient]; hasBase {
		p.credit(burn.Recipient, burn.Amount)
	} else if p.hasRoom() {
		fee := min(p.params.Fees.Opening, burn.Amount)
		p.credit(p.params.Fees.Account, fee)
		p.credit(burn.Recipient, burn.Amount-fee)
	} else {
		p.credit(burner, burn.Amount)
	}
	p.note(burner, func(a *bridge.Activity) { a.ClaimTurn = now })
}

// town is a chain, some hundreds of keys that use it at random, and the model after each block.
type town struct {
	*testing.T
	*rand.Rand
	genesis *account.Genesis
	keys    []protocol.Key
	chain   *basetest.Chain
	paid    *bridge.Bits
	models  []*plainAccounts
	seen    map[string]int
}

func newTown(t *testing.T, seed uint64) *town {
	w := &town{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), paid: &bridge.Bits{}, seen: map[string]int{}}
	for i := range 700 {
		point := sha256.Sum256(fmt.Append(nil, i))
		w.keys = append(w.keys, protocol.Key(append([]byte{1}, point[:]...)))
	}
	w.genesis = scenario.Genesis(scenario.Scaled(4, 2), scenario.WithFees(1, 3, 1000), scenario.WithOwner, func(g *protocol.Genesis) {
		riders := []int{0, 64, 100, 300}[seed%4]
		g.Keys = slices.Clone(w.keys[:riders+40])
		g.Balances = slices.Repeat([]protocol.Amount{500}, riders)
		g.BaseBalances = nil
		for i := range g.Keys {
			g.BaseBalances = append(g.BaseBalances, []protocol.Amount{200_000, 0, 900}[i%3])
		}
		if seed%3 == 0 {
			g.Params.Space.Accounts = uint32(riders + 250)
		}
		if seed%5 != 0 {
			g.StartOnVersion5(0)
		}
	})
	w.keys = append(w.keys, scenario.Treasury.Key())
	w.chain = basetest.NewChain(w.genesis, parallel.Serial)
	w.chain.Rules = chain.New(w.genesis, w.chain.Tip().Settled, w.paid)
	w.models = []*plainAccounts{newPlainAccounts(w.genesis)}
	return w
}

// key is often one of a few, whose windows so grow wide.
func (w *town) key() protocol.Key {
	if w.IntN(3) == 0 {
		return w.keys[w.IntN(7)]
	}
	return w.keys[w.IntN(len(w.keys))]
}

func (w *town) nonce() protocol.Nonce {
	height := w.chain.Tip().Height
	if w.IntN(2) == 0 {
		return protocol.Nonce(w.IntN(5 * int(height+1)))
	}
	return protocol.NewOrder(height.Minus(protocol.Height(w.IntN(3))), uint32(w.IntN(6))).Try(w.IntN(3))
}

func (w *town) decode(encoded []byte) *protocol.Tx {
	tx, err := protocol.DecodeTx(w.genesis.Chain, encoded)
	if err != nil {
		w.Fatal(err)
	}
	return tx
}

// submit offers one transaction. The chain takes its caller's word for a signature, so it has none.
func (w *town) submit() {
	tip := w.chain.Tip()
	r := protocol.Request{From: w.key(), To: w.key(), Amount: protocol.Amount(1 + w.IntN(400)), Nonce: w.nonce(), Expiry: tip.Height + protocol.Height(w.IntN(20))}
	switch choice := w.IntN(20); {
	case choice < 12:
		r.Kind = []protocol.Kind{protocol.KindTransfer, protocol.KindDeposit}[choice%2]
		if w.IntN(8) == 0 {
			r.To = r.From
		} else if w.IntN(20) == 0 { // which narrows her windows
			balance, _ := w.chain.Rules.Tip().Account(&r.From)
			r.Amount = max(balance, 5) - 4
		}
	case choice < 15:
		r.Kind = []protocol.Kind{protocol.KindPay, protocol.KindBurn}[choice%2]
		r.Forced = w.genesis.Version5
	case choice < 16:
		r = protocol.Request{Kind: protocol.KindExit, From: r.From, To: r.From, Expiry: tip.Height + protocol.ExitLifetime}
	case tip.Settled.Burns == 0:
		return
	default:
		claim, err := w.chain.Engine.ProveBurn(protocol.BurnIndex(w.IntN(int(tip.Settled.Burns))), tip.Settled.Burns)
		if err != nil {
			w.Fatal(err)
		}
		w.chain.Rules.Submit(w.decode(claim.Encode(w.genesis.Chain)))
		return
	}
	tx := w.decode(r.Encode(w.genesis.Chain))
	if r.Kind == protocol.KindTransfer || r.Kind == protocol.KindDeposit {
		_, want := w.models[tip.Height].check(&r, tip.Height+1)
		if got := w.chain.Rules.Tip().Precheck(tx); (got == nil) != (want == "") || got != nil && protocol.CodeOf(got) != want {
			w.Fatalf("after block %d, %+v gets %v and not %q", tip.Height, r, got, want)
		}
		w.seen[string(want)]++
	}
	w.chain.Rules.Submit(tx)
}

func (w *town) follow(update chain.Update, err error) {
	if err != nil {
		w.Fatal(err)
	}
	w.models = w.models[:update.Added[0].Height]
	for _, block := range update.Added {
		w.models = append(w.models, w.models[block.Height-1].after(w.T, block))
		for _, tx := range block.Txs {
			w.seen[tx.Kind.String()]++
		}
	}
	w.compare(w.chain.Rules, w.models)
}

// compare checks every account at the tip, and what may be read of it at the fixed block.
func (w *town) compare(c *chain.Chain, models []*plainAccounts) {
	tip := c.Tip()
	height := tip.Head().Height
	model := models[height]
	fixed := models[c.Fixed().Height]
	for i, key := range model.riders {
		if index, found := tip.Index(&key); !found || int(index) != i {
			w.Fatalf("after block %d rider %d has index %d", height, i, index)
		}
	}
	if tip.OpenedAccounts() != len(model.riders) || tip.ActivityAt(protocol.AccountIndex(len(model.riders))) != (bridge.Activity{}) {
		w.Fatalf("after block %d there are not just %d riders", height, len(model.riders))
	}
	for n, key := range w.keys {
		want, isRider := model.activity[key]
		if got, opened := tip.Activity(&key); got != want || opened != isRider {
			w.Fatalf("after block %d key %d has %+v, not %+v", height, n, got, want)
		}
		wantBalance, wantNonces, hasBase := model.account(key)
		balance, next := tip.Account(&key)
		nonces := tip.Nonces(&key)
		if tip.HasAccount(&key) != hasBase || balance != wantBalance || next != wantNonces.Next || nonces.Next != next || !slices.Equal(nonces.Gaps, wantNonces.Gaps) {
			w.Fatalf("after block %d key %d has %v and %v, not %v and %v", height, n, balance, nonces, wantBalance, wantNonces)
		}
		if len(nonces.Gaps) > 20 && isRider {
			w.seen["a wide rider"]++
		}
		wantBalance, wantNonces, _ = fixed.account(key)
		if nonce := w.nonce(); c.FixedBalance(&key) != wantBalance || c.FixedUnused(&key, nonce) != wantNonces.Unused(nonce) {
			w.Fatalf("below block %d key %d has not %v and %v for good", height, n, wantBalance, wantNonces)
		}
	}
}

func (p *plainAccounts) account(key protocol.Key) (protocol.Amount, protocol.Nonces, bool) {
	i, found := p.base[key]
	if !found {
		return 0, protocol.Nonces{}, false
	}
	return p.funds.Balance(i), p.funds.Nonces(i), true
}

// capture takes a snapshot in one of its forms, or a clone. The result writes and reads that, however much later.
func (w *town) capture(form int) func() (*chain.Chain, *bridge.Bits) {
	c := w.chain.Rules
	paid := w.paid.Clone()
	recent := c.Recent()
	var write func(*codec.Writer)
	var read func(*codec.Reader) *chain.Chain
	switch form {
	case 0:
		write = c.Snapshot()
		read = func(r *codec.Reader) *chain.Chain { return chain.Read(r, w.genesis, paid) }
	case 1:
		write = c.SnapshotPacked()
		read = func(r *codec.Reader) *chain.Chain {
			return chain.ReadPacked(r, w.genesis, paid, recent, parallel.Serial)
		}
	case 2:
		write = c.SnapshotRows()
		keys := w.chain.Engine.State.Directory()
		read = func(r *codec.Reader) *chain.Chain { return chain.ReadRows(r, w.genesis, paid, recent, keys) }
	default:
		clone := c.Clone(paid)
		return func() (*chain.Chain, *bridge.Bits) { return clone, paid }
	}
	return func() (restored *chain.Chain, _ *bridge.Bits) {
		if err := codec.Decode(codec.Encode(write), func(r *codec.Reader) { restored = read(r) }); err != nil {
			w.Fatalf("form %d: %v", form, err)
		}
		return restored, paid
	}
}

func TestTheAccountsAreThoseOfAPlainModelThroughReorgsSnapshotsAndRestores(t *testing.T) {
	seeds := uint64(12)
	if testing.Short() {
		seeds = 2
	}
	seen := map[string]int{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newTown(t, seed)
			w.seen = seen
			checkLate := func() {}
			for w.chain.Tip().Height < 160 {
				for range []int{0, 5, 100, 200}[w.IntN(4)] {
					w.submit()
				}
				switch step := w.IntN(20); {
				case step < 3 && w.chain.Tip().Height > 4:
					order := chain.Reorg{Depth: protocol.Height(1 + w.IntN(4)), Growth: protocol.Height(w.IntN(3)), Orphans: chain.Orphans(w.IntN(3)), Seed: w.Uint64()}
					w.follow(w.chain.Reorg(order))
				case step < 5:
					w.chain.Rules, w.paid = w.capture(w.IntN(4))()
					w.compare(w.chain.Rules, w.models)
				case step < 7: // a snapshot that is written while the chain goes on
					checkLate()
					restore := w.capture(w.IntN(4))
					models := slices.Clone(w.models)
					checkLate = func() {
						restored, _ := restore()
						w.compare(restored, models)
					}
				default:
					w.follow(w.chain.Mine(0))
				}
			}
			checkLate()
		})
	}
	for _, what := range []string{
		protocol.KindDeposit.String(), protocol.KindExit.String(), protocol.KindClaim.String(), protocol.KindBurn.String(),
		string(protocol.NonceUsed), string(protocol.AccountLimit), string(protocol.Expired), "a wide rider",
	} {
		if seen[what] == 0 {
			t.Errorf("no seed has %s: %v", what, seen)
		}
	}
}
