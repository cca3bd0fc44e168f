package lockout

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	riderBalance protocol.Amount = 10_000
	// wealth outlasts any run, at a cent and a fee for each request.
	wealth protocol.Amount = 1_000_000_000
	// forever is the expiry of every request that the drills sign. No run gets so far, and a gate takes it from block 0 on.
	forever = protocol.DefaultLifetime
)

// cast says how many accounts of each kind there are. They are opened in this
// order, and a tie in the pool goes to the lower index, so the victims come last.
type cast struct {
	botnet  int // they fill the lanes, and have money on both layers
	dusters int // they burn a cent at a time and never exit, so they never run dry
	riders  int // they have nothing on the base chain
	victims int // the last of the riders, who are counted among those

	followers int // nodes, if more than one
}

func (c cast) total() int       { return c.botnet + c.dusters + c.riders }
func (c cast) firstDuster() int { return c.botnet }
func (c cast) firstRider() int  { return c.botnet + c.dusters }
func (c cast) firstVictim() int { return c.total() - c.victims }

// population holds the keys of a cast. They come from a secret that ends with the run.
type population struct {
	cast
	secret [32]byte
	keys   []protocol.Key
	// busy holds the signers of those who sign all the time: the botnet and the dusters.
	busy []protocol.Signer
}

func newPopulation(c cast, cores parallel.Runner) *population {
	p := &population{cast: c, keys: make([]protocol.Key, c.total()), busy: make([]protocol.Signer, c.firstRider())}
	_, _ = rand.Read(p.secret[:]) // never fails
	cores.Chunks(len(p.keys), protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			signer := protocol.NewSigner(p.seed(i))
			p.keys[i] = signer.Key()
			if i < len(p.busy) {
				p.busy[i] = signer
			}
		}
	})
	return p
}

func (p *population) seed(account int) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(p.secret[:], uint64(account)))
}

func (p *population) signer(account int) protocol.Signer {
	if account < len(p.busy) {
		return p.busy[account]
	}
	return protocol.NewSigner(p.seed(account))
}

func (p *population) genesis() *protocol.Genesis {
	genesis := &protocol.Genesis{
		Keys:         p.keys,
		Balances:     make([]protocol.Amount, len(p.keys)),
		BaseBalances: make([]protocol.Amount, len(p.keys)),
	}
	for i := range p.keys {
		genesis.Balances[i] = riderBalance
		if i < p.firstRider() {
			genesis.Balances[i] = wealth
			genesis.BaseBalances[i] = wealth
		}
	}
	return genesis
}

// order is a request before it is signed, with its accounts named by index.
type order struct {
	kind     protocol.Kind
	from, to int
	amount   protocol.Amount
	nonce    int // the number of its order
	forced   bool
}

func firstTry(number int) protocol.Nonce { return protocol.NewOrder(0, uint32(number)).Try(0) }

func (w *world) sign(o order) protocol.Request {
	request := protocol.Request{
		Kind:   o.kind,
		To:     w.people.keys[o.to],
		Amount: o.amount,
		Nonce:  firstTry(o.nonce),
		Forced: o.forced,
		Expiry: forever,
	}
	request.Sign(w.chain, w.people.signer(o.from))
	return request
}

// encode signs an order for a gate or the base chain.
func (w *world) encode(o order) []byte {
	request := w.sign(o)
	return request.Encode(w.chain)
}

// op signs an order for a batch.
func (w *world) op(o order) protocol.Op {
	request := w.sign(o)
	return protocol.Op{
		Kind:      o.kind,
		From:      protocol.AccountIndex(o.from),
		To:        protocol.AccountIndex(o.to),
		Recipient: request.To,
		Amount:    request.Amount,
		Nonce:     request.Nonce,
		Expiry:    request.Expiry,
		Signature: request.Signature,
	}
}

// dust returns the nth burn of a cent.
func (p *population) dust(n int) order {
	duster := p.firstDuster() + n%p.dusters
	return order{kind: protocol.KindBurn, from: duster, to: duster, amount: 1, nonce: n / p.dusters}
}
