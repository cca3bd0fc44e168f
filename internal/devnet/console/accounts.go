package console

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The console spends from numbered development accounts, and leaves the named
// ones, with their balances and nonces, to whoever is at the keyboard.
const (
	faucetAccount = 0
	faucetBalance = protocol.Amount(1_000_000_000_00)
	demoRiders    = 24 // the accounts after the faucet's
	demoBalance   = protocol.Amount(100_00)
)

// Fund adds the faucet to a genesis in which every account is open, and the
// riders of RunDemoTraffic if they are wanted.
func Fund(genesis *protocol.Genesis, withRiders bool) {
	if withRiders {
		for _, rider := range newDemoRiders(protocol.Hash{}) {
			genesis.Keys = append(genesis.Keys, rider.Key())
			genesis.BaseBalances = append(genesis.BaseBalances, 0)
			genesis.Balances = append(genesis.Balances, demoBalance)
		}
	}
	genesis.Keys = append(genesis.Keys, devkeys.Numbered(faucetAccount).Key())
	genesis.BaseBalances = append(genesis.BaseBalances, faucetBalance)
}

// HasDemoRiders reports whether a genesis was funded with the riders of RunDemoTraffic.
func HasDemoRiders(genesis *protocol.Genesis) bool {
	return slices.Contains(genesis.Keys[:len(genesis.Balances)], devkeys.Numbered(faucetAccount+1).Key())
}

// account signs for one account. It is safe for concurrent use.
type account struct {
	protocol.Signer
	chain protocol.Hash
	nonce atomic.Int64
	order atomic.Uint64 // the last that it has used, or 0
}

func newAccount(number uint64, chain protocol.Hash) *account {
	p := &account{Signer: devkeys.Numbered(number), chain: chain}
	p.nonce.Store(time.Now().UnixMicro()) // above any that an earlier run has used
	return p
}

func newDemoRiders(chain protocol.Hash) []*account {
	riders := make([]*account, demoRiders)
	for i := range riders {
		riders[i] = newAccount(faucetAccount+1+uint64(i), chain)
	}
	return riders
}

func (p *account) sign(kind protocol.Kind, to protocol.Key, amount protocol.Amount, height protocol.Height) []byte {
	request := p.request(kind, to, amount, height)
	return request.Encode(p.chain)
}

// spend signs a payment or burn. On protocol 5 it has the next order of a run.
func (p *account) spend(kind protocol.Kind, to protocol.Key, amount protocol.Amount, chain *client.ChainState) protocol.Request {
	request := p.request(kind, to, amount, chain.Tip.Height)
	if chain.Mandate.TakesForcedKinds() {
		p.order.CompareAndSwap(0, uint64(protocol.NewOrder(chain.Tip.Height, rand.Uint32N(protocol.OrderNumbers))))
		request.Nonce = protocol.Nonce(p.order.Add(protocol.Tries))
		request.Sign(p.chain, p.Signer)
	}
	return request
}

// force returns the same purchase as the queue takes it.
func (p *account) force(request protocol.Request) []byte {
	if request.Nonce.IsTry() {
		request.Forced = true
		request.Nonce++
		request.Sign(p.chain, p.Signer)
	}
	return request.Encode(p.chain)
}

func (p *account) request(kind protocol.Kind, to protocol.Key, amount protocol.Amount, height protocol.Height) protocol.Request {
	request := protocol.Request{Kind: kind, To: to, Amount: amount, Nonce: protocol.Nonce(p.nonce.Add(1)), Expiry: height + protocol.DefaultLifetime}
	request.Sign(p.chain, p.Signer)
	return request
}
