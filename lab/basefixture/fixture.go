// Package basefixture has the keys, chains and transactions that the tests of a base node's packages share.
package basefixture

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Funds is what Alice and Bob each have on each layer.
const Funds = 1_000_000

// The Stranger has no account.
var (
	Operator = protocol.NewSigner([32]byte{1})
	Alice    = protocol.NewSigner([32]byte{2})
	Bob      = protocol.NewSigner([32]byte{3})
	Stranger = protocol.NewSigner([32]byte{4})
	Owner    = protocol.NewSigner([32]byte{5})
)

// Genesis is that of a chain at level 1, with no fees.
func Genesis(t testing.TB, blockTime time.Duration) *account.Genesis {
	g := &protocol.Genesis{
		Params: protocol.Params{
			Sequencer: Operator.Key(), BlockTime: blockTime, Deadline: 1 << 20,
			Space: protocol.DefaultSpace, Depths: protocol.StandardDepths,
		},
		Keys:         []protocol.Key{Alice.Key(), Bob.Key()},
		BaseBalances: []protocol.Amount{Funds, Funds}, Balances: []protocol.Amount{Funds, Funds},
	}
	return Index(t, g)
}

// Version5Genesis is Genesis for a chain that has version 5 from its start. The float is its third account.
func Version5Genesis(t testing.TB, blockTime time.Duration, float protocol.Amount) *account.Genesis {
	g := Genesis(t, blockTime).Genesis
	g.Owner = Owner.Key()
	g.StartOnVersion5(float)
	return Index(t, g)
}

// Index seals a genesis, and indexes its accounts.
func Index(t testing.TB, g *protocol.Genesis) *account.Genesis {
	g.Seal()
	return must(account.IndexGenesis(g))(t)
}

// ExpectCode fails the test unless an error has a code.
func ExpectCode(t testing.TB, what string, err error, want protocol.Code) {
	t.Helper()
	if err = rpc.FromWire(err); !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %s", what, err, want)
	}
}

// ProductionGenesis has the default shares, deadline and fees of a production chain.
func ProductionGenesis(t testing.TB, blockTime time.Duration) *account.Genesis {
	return Index(t, &protocol.Genesis{
		Params: protocol.Params{
			Sequencer: Operator.Key(),
			BlockTime: blockTime,
			Deadline:  protocol.DefaultDeadline,
			Space:     protocol.DefaultSpace,
			Depths:    protocol.StandardDepths,
			Fees:      protocol.Fees{Account: UnlistedSigner("fees").Key(), Flat: 1, Opening: 1_00, GapBond: 1_00},
		},
		Keys:         []protocol.Key{Alice.Key(), Bob.Key()},
		BaseBalances: []protocol.Amount{Funds, Funds},
		Balances:     []protocol.Amount{Funds, Funds},
	})
}

// UnlistedSigner returns a key that is in no genesis.
func UnlistedSigner(name ...any) protocol.Signer {
	return protocol.NewSigner(sha256.Sum256(fmt.Append(nil, name...)))
}

// SampleTx returns a deposit of Alice's for Bob.
func SampleTx(t testing.TB, identity protocol.Hash) *protocol.Tx {
	r := protocol.Request{Kind: protocol.KindDeposit, To: Bob.Key(), Amount: 5, Expiry: 1000}
	r.Sign(identity, Alice)
	return must(protocol.DecodeTx(identity, r.Encode(identity)))(t)
}

// StillWaiting can only miss a fault on a slow machine, never invent one.
func StillWaiting(t *testing.T, what string, done <-chan struct{}) {
	t.Helper()
	select {
	case <-done:
		t.Fatalf("%s did not wait", what)
	case <-time.After(100 * time.Millisecond):
	}
}

// InBackground returns a channel that is closed once work is done.
func InBackground(work func()) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	return done
}

// BatchOf repeats an operation until the batch has nearly so many bytes.
func BatchOf(identity protocol.Hash, parent protocol.BatchRef, op protocol.Op, size int) *protocol.Tx {
	const head = 512
	builder := protocol.NewBatchBuilder(size)
	for len(builder.Ops()) < size-head {
		builder.Add(&op)
	}
	return builder.Seal(identity, Operator, parent, protocol.QueueMark{})
}

// NoArchive spares the disk 90 MB a block.
type NoArchive struct{}

func (NoArchive) Header(protocol.Height) (protocol.Header, error) {
	return protocol.Header{}, archive.ErrMissing
}
func (NoArchive) Block(protocol.Height) ([]byte, error) { return nil, archive.ErrMissing }
func (NoArchive) Piece(protocol.Height, int, int) ([]byte, int, error) {
	return nil, 0, archive.ErrMissing
}

func (NoArchive) Entries(protocol.Height, int, int) ([]byte, error) { return nil, archive.ErrMissing }

func (NoArchive) Holes(protocol.Height) iter.Seq[protocol.Height] {
	return func(func(protocol.Height) bool) {}
}
func (NoArchive) Newest(top protocol.Height) (protocol.Height, error) { return top, nil }
func (NoArchive) Put(...*protocol.Block) error                        { return nil }
func (NoArchive) Sync() error                                         { return nil }

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
