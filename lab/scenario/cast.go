package scenario

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Never is an expiry that no test reaches.
const Never protocol.Height = 1 << 40

// The cast of every test.
var (
	Alice     = Signer("alice") // has 1000 cents on each layer
	Bob       = Signer("bob")   // has 500 on the rollup, and nothing on the base chain
	Carol     = Signer("carol") // has 1000 on the base chain, and no rollup account
	Dave      = Signer("dave")  // is not in the genesis
	Operator  = Signer("operator")
	Owner     = Signer("owner")     // the cold key, of a chain that has one
	Successor = Signer("successor") // a sequencer for the owner to appoint
	Treasury  = Signer("treasury")  // gets the fees, if there are any

	Riders = []protocol.Signer{Alice, Bob, Carol, Dave}

	// Weak is the neutral point, a key for which anyone can sign.
	Weak = protocol.Key{1, 1}
)

// Signer derives a key pair from a name.
func Signer(name string) protocol.Signer { return protocol.NewSigner(sha256.Sum256([]byte(name))) }

// Genesis returns the cast's genesis, at the real depths and the shortest
// deadline, after any changes.
func Genesis(changes ...func(*protocol.Genesis)) *account.Genesis {
	g := &protocol.Genesis{
		Params: protocol.Params{
			Development: true,
			Sequencer:   Operator.Key(),
			BlockTime:   protocol.DefaultBlockTime,
			Deadline:    protocol.MinDeadline,
			Space:       protocol.DefaultSpace,
			Depths:      protocol.StandardDepths,
		},
		Keys:         []protocol.Key{Alice.Key(), Bob.Key(), Carol.Key()},
		BaseBalances: []protocol.Amount{1000, 0, 1000},
		Balances:     []protocol.Amount{1000, 500},
	}
	for _, change := range changes {
		change(g)
	}
	g.Seal()
	return must(account.IndexGenesis(g))
}

// Crowd replaces the cast by rich riders, whose keys nobody holds.
func Crowd(riders int) func(*protocol.Genesis) {
	return func(g *protocol.Genesis) {
		g.Keys = make([]protocol.Key, riders)
		g.Balances = slices.Repeat([]protocol.Amount{1 << 30}, riders)
		g.BaseBalances = g.Balances
		for i := range g.Keys {
			point := sha256.Sum256(fmt.Append(nil, i))
			g.Keys[i] = protocol.Key(append([]byte{1}, point[:]...))
		}
	}
}

// Scaled shrinks the depths to the least that keeps the relations between them.
func Scaled(reorg, growth protocol.Height) func(*protocol.Genesis) {
	return func(g *protocol.Genesis) {
		span := reorg + max(growth, 1) // plain mining grows the chain too
		g.Params.Depths = protocol.Depths{
			Reorg:         reorg,
			Growth:        growth,
			Finality:      span,
			FallbackLead:  span,
			ProofLifetime: protocol.ProofLifetime,
			LateBlocks:    span,
		}
		g.Params.Deadline = 3 * span
	}
}

// WithOwner gives the chain a cold key, and so orders from its start.
func WithOwner(g *protocol.Genesis) { g.Owner = Owner.Key() }

// WithVersion5 gives the chain that version from its start, and a float.
func WithVersion5(float protocol.Amount) func(*protocol.Genesis) {
	return func(g *protocol.Genesis) {
		WithOwner(g)
		g.StartOnVersion5(float)
	}
}

// WithFees sets the fees.
func WithFees(flat, opening, gapBond protocol.Amount) func(*protocol.Genesis) {
	return func(g *protocol.Genesis) {
		g.Params.Fees = protocol.Fees{Account: Treasury.Key(), Flat: flat, Opening: opening, GapBond: gapBond}
	}
}

// Sign returns a request as a transaction.
func Sign(chain protocol.Hash, from protocol.Signer, r protocol.Request) *protocol.Tx {
	r.Sign(chain, from)
	return must(protocol.DecodeTx(chain, r.Encode(chain)))
}

// Exit returns the exit that signs a height, as a transaction.
func Exit(chain protocol.Hash, from protocol.Signer, height protocol.Height) *protocol.Tx {
	return Sign(chain, from, protocol.Request{
		Kind:   protocol.KindExit,
		To:     from.Key(),
		Expiry: height + protocol.ExitLifetime,
	})
}

// must is for steps that only a mistake in a test can make fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
