package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

const parties = 3

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// raceGenesis has the parties, and then the float.
func raceGenesis(t *testing.T) *account.Genesis {
	g := &protocol.Genesis{Owner: protocol.NewSigner([32]byte{8}).Key(), Params: protocol.Params{
		Sequencer: protocol.NewSigner([32]byte{9}).Key(), BlockTime: protocol.DefaultBlockTime, Deadline: protocol.MinDeadline,
		Space: protocol.DefaultSpace, Depths: protocol.StandardDepths,
	}}
	for i := range parties {
		g.Keys = append(g.Keys, protocol.NewSigner([32]byte{byte(i)}).Key())
		g.BaseBalances = append(g.BaseBalances, 0)
		g.Balances = append(g.Balances, protocol.Amount(1+3*i))
	}
	g.StartOnVersion5(100)
	g.Seal()
	genesis, err := account.IndexGenesis(g)
	if err != nil {
		t.Fatal(err)
	}
	return genesis
}

// race is some operations, among which are the advances that put each entry last, and the entries.
type race struct {
	ops     []protocol.Op
	entries []protocol.Entry
}

func drawRace(random *rand.Rand, keys []protocol.Key) (r race) {
	for range 2 + random.IntN(5) {
		from := random.IntN(parties)
		to := random.IntN(parties)
		request := protocol.Request{
			Kind: protocol.KindPay, From: keys[from], To: keys[to], Amount: protocol.Amount(1 + random.IntN(4)),
			Nonce: protocol.NewOrder(0, random.Uint32N(6)).Try(random.IntN(2)), Expiry: 1000,
		}
		if random.IntN(6) == 0 {
			request.Kind = protocol.KindBurn
			request.Amount *= protocol.Amount(random.IntN(2))
		}
		if random.IntN(2) == 0 {
			op := request.Op()
			op.From = protocol.AccountIndex(from)
			op.To = protocol.AccountIndex(to)
			switch mode := random.IntN(6); {
			case mode == 0:
				op.Void(protocol.InsufficientFunds, request.To)
			case mode < 3 && op.Kind == protocol.KindPay:
				op.Mode = protocol.Covered
			}
			r.ops = append(r.ops, op)
			continue
		}
		switch random.IntN(4) {
		case 0:
			request = protocol.Request{Kind: protocol.KindExit, From: keys[from], To: keys[from], Expiry: protocol.ExitLifetime}
		case 1:
			request = protocol.Request{Kind: protocol.KindDeposit, From: keys[from], To: keys[to], Amount: 3}
		default:
			request.Forced = true
		}
		r.entries = append(r.entries, protocol.Entry{Height: protocol.Height(len(r.entries) + 1), Request: request})
		if random.IntN(4) == 0 {
			r.ops = append(r.ops, protocol.Advance(protocol.Height(len(r.entries))))
		}
	}
	r.ops = append(r.ops, protocol.Advance(protocol.Height(len(r.entries))))
	return r
}

// leads yields every way for the entries that can move to go ahead: the clock before each operation.
func (r *race) leads(through protocol.Height, chosen []protocol.Height, yield func([]protocol.Height)) {
	if len(chosen) == len(r.ops) {
		yield(chosen)
		return
	}
	for clock := slices.Max(append([]protocol.Height{0}, chosen...)); clock <= through; clock++ {
		r.leads(through, append(slices.Clip(chosen), clock), yield)
	}
}

func (r *race) run(start *rollup.State, through protocol.Height, leads []protocol.Height) *Machine {
	m := new(Machine)
	m.state = start.Clone()
	m.state.Enqueue(r.entries)
	m.records.clear(0)
	m.hold = newHold(m.state, through)
	for i := range r.ops {
		m.state.Fallback(leads[i], m.noteEntry)
		if op := &r.ops[i]; op.Kind == protocol.KindAdvance {
			m.runAdvance(op.Clock)
		} else {
			m.run(op, protocol.Hash{byte(i)}, false)
		}
	}
	return m
}

// Whichever order the chain has now, a tap that the hold lets through has the same verdict in every order. And few wait for nothing.
func TestAHoldAgainstEveryOrderOfEvents(t *testing.T) {
	genesis := raceGenesis(t)
	start := rollup.New(genesis)
	random := newRandom()
	var orders, safe, needless int
	for range 8000 {
		r := drawRace(random, genesis.Keys)
		through := protocol.Height(len(r.entries)).Minus(protocol.Height(random.IntN(2)))
		var outcomes []*Machine
		r.leads(through, nil, func(leads []protocol.Height) { outcomes = append(outcomes, r.run(start, through, leads)) })
		orders += len(outcomes)
		for sender := range protocol.AccountIndex(parties) {
			least := outcomes[0].state.Balance(sender)
			for _, m := range outcomes {
				least = min(least, m.state.Balance(sender))
			}
			for _, m := range outcomes {
				for amount := protocol.Amount(1); amount <= m.state.Balance(sender); amount++ {
					waits := m.hold.contestsMoney(m.state, &protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[sender], Amount: amount})
					if amount > least && !waits {
						t.Fatalf("account %d may have only %d, and is let pay %d, after %+v", sender, least, amount, r)
					}
					safe += count(amount <= least)
					needless += count(amount <= least && waits)
				}
				for nonce := protocol.NewOrder(0, 0).Try(0); nonce < protocol.NewOrder(0, 6).Try(0); nonce += 1 + 29*protocol.Nonce(nonce.Try()/2) {
					differs := m.state.CheckNonce(sender, nonce) != outcomes[0].state.CheckNonce(sender, nonce)
					if differs && !m.hold.contestsOrder(&protocol.Request{From: genesis.Keys[sender], Nonce: nonce}) {
						t.Fatalf("nonce %x of account %d depends on the order, after %+v", nonce, sender, r)
					}
				}
			}
		}
	}
	t.Logf("in %d orders of events, %d of %d taps that every order funds must wait", orders, needless, safe)
	if needless > safe/10 {
		t.Errorf("%d of %d taps wait for nothing", needless, safe)
	}
}

func count(holds bool) int { return int(flagIf(holds, 1)) }
