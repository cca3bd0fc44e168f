package console

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The console spends from numbered development accounts, and leaves the named
// ones, with their balances and nonces, to whoever is at the keyboard.
const (
	faucetAccount = 0
	faucetBalance = protocol.Amount(1_000_000_000_00)
	crowdSize     = 24 // the accounts after the faucet's
	crowdBalance  = protocol.Amount(100_00)
)

// Fund adds the faucet to a genesis in which every account is open, and the
// riders of RunCrowd if they are wanted.
func Fund(genesis *protocol.Genesis, crowd bool) {
	if crowd {
		for _, rider := range newCrowd(protocol.Hash{}) {
			genesis.Keys = append(genesis.Keys, rider.Key())
			genesis.BaseBalances = append(genesis.BaseBalances, 0)
			genesis.Balances = append(genesis.Balances, crowdBalance)
		}
	}
	genesis.Keys = append(genesis.Keys, devkeys.Numbered(faucetAccount).Key())
	genesis.BaseBalances = append(genesis.BaseBalances, faucetBalance)
}

// HasDemoRiders reports whether a genesis was endowed with the riders of RunCrowd.
func HasDemoRiders(genesis *protocol.Genesis) bool {
	return slices.Contains(genesis.Keys[:len(genesis.Balances)], devkeys.Numbered(faucetAccount+1).Key())
}

// purse signs for one account. It is safe for concurrent use.
type purse struct {
	protocol.Signer
	chain protocol.Hash
	nonce atomic.Int64
}

func newPurse(account uint64, chain protocol.Hash) *purse {
	p := &purse{Signer: devkeys.Numbered(account), chain: chain}
	p.nonce.Store(time.Now().UnixMicro()) // above any that an earlier run has used
	return p
}

func newCrowd(chain protocol.Hash) []*purse {
	crowd := make([]*purse, crowdSize)
	for i := range crowd {
		crowd[i] = newPurse(faucetAccount+1+uint64(i), chain)
	}
	return crowd
}

func (p *purse) sign(kind protocol.Kind, to protocol.Key, amount protocol.Amount, height protocol.Height) []byte {
	request := protocol.Request{Kind: kind, To: to, Amount: amount, Nonce: protocol.Nonce(p.nonce.Add(1)), Expiry: height + protocol.DefaultLifetime}
	request.Sign(p.chain, p.Signer)
	return request.Encode(p.chain)
}
