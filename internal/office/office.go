// Package office is an agency's back office. It signs the agency's file, publishes the standing, takes in the
// journals of gates, and accounts for every tap. It calls only what anyone may, and holds no key but the agency's.
//
// A journal is first stored as it came (intake.go), and then entered in the books (bookkeeper.go), which have a
// row for each fare. Each fare is looked up when it is due (review.go), and fare.go says what follows.
//
// Every path is held to three rules.
//
//   - The office acknowledges only what it has kept (intake.go), and drops nothing that it cannot yet place (placing.go).
//     With an old or empty disk it catches up from the gates and the chain before it publishes a standing, bills
//     or refunds (catchup.go). Gates always come round to its present terms (terms.go).
//   - Each duty goes on with what it has. No follower, no base chain, a slow link, a wrong clock or a run
//     of uncovered fares stops only the work that needs it, and `status` says what is stuck (duties.go).
//   - It bounds what callers can make it hold (internal/deploy/agency), and a full disk stops it cleanly (store_failure.go).
package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// callTimeout bounds one call to a base node or a follower.
	callTimeout = 30 * time.Second
	// syncsPerRound has uploads share a sync. Every gate makes one in a round, and no rider waits for its answer.
	syncsPerRound = 500
)

// Base is what an office needs of a [client.Base].
type Base interface {
	State(ctx context.Context) (client.ChainState, error)
	Header(ctx context.Context, height protocol.Height) (protocol.Header, error)
	Queue(ctx context.Context, from, to protocol.Height, limit int) ([]protocol.Entry, protocol.Height, error)
	Nonces(ctx context.Context, key protocol.Key) (protocol.Nonces, error)
	OrderClosed(ctx context.Context, key protocol.Key, order protocol.Order) (atTip, forGood bool, err error)
	BurnLog(ctx context.Context, from protocol.BurnIndex, limit int) ([]protocol.Burn, error)
	Post(ctx context.Context, txs ...[]byte) []client.Result
}

// Follower is what an office needs of a [client.Follower]. The office believes it, so it should be the agency's own.
type Follower interface {
	AccountsFrom(ctx context.Context, from uint64, visit func(protocol.Key, protocol.Amount)) (int, protocol.Height, error)
	Skip()
	fate.Follower
}

// Config describes an office. The caller closes the clients.
type Config struct {
	Dir string
	Key protocol.Signer // the agency's. Refunds come from its account
	// Terms returns what the agency's file should say now, but for its Key and Serial.
	Terms func() gate.Agency
	// Overlap is how long gates go on taking a fare or a payee that has been replaced; 0 for the default, and below 0 for no time.
	Overlap time.Duration
	// Gates returns the name of each gate that is enrolled now. It is called for every upload.
	Gates func() map[protocol.Key]string

	Base     Base
	Blocks   Blocks // nil to search none
	Follower Follower
	Each     func() []fate.Follower // the followers, one by one; nil if Follower is the only one
	Operator gate.Operator

	Now func() time.Time // nil for the system's time
	Log *slog.Logger     // nil for none

	files vfs.FS                            // of the books; nil for the system's
	wrap  func(pebble.Writer) pebble.Writer // around their writes; nil for nothing
}

// Office implements [gate.Office]. It is safe for concurrent use.
type Office struct {
	config Config
	chain  protocol.Hash
	run    uint64
	lock   *disk.Locked
	store  *store

	signing   sync.Mutex      // held by whoever changes terms
	placed    int             // how many of the prices have no record set aside. It is the bookkeeper's
	collectAt protocol.Height // when collectUnreviewed next looks
	catchUp   catchUp
	troubles  troubles
	search    blockSearch
	closings  closings
	lastSight sight // of the run before this one
	terms     atomic.Pointer[terms]
	view      atomic.Pointer[view] // nil until a base node has answered
	intake    intake
	books     *books
	riders    *riders
	publisher publisher

	refundsRetriedBy protocol.Height // when every refund that has failed is due again. It is reviewFares's
}

// Open reads the books in a directory, or begins them. It needs no network.
func Open(config Config) (_ *Office, err error) {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	terms := config.Terms()
	o := &Office{config: config, chain: terms.Chain, run: uint64(client.NewAttempt())}
	o.lock, err = disk.Lock(config.Dir, "office", disk.Formats{Oldest: 1, Newest: format}, o.chain)
	if err != nil {
		return nil, fmt.Errorf("opening the office's directory: %w", err)
	}
	if err := o.lock.Raise(format); err != nil {
		return nil, errors.Join(err, o.lock.Close())
	}
	o.store, err = openStore(config.files, config.Dir, terms.Round()/syncsPerRound, config.Log)
	if err != nil {
		return nil, errors.Join(err, o.lock.Close())
	}
	if config.wrap != nil {
		o.store.writer = config.wrap(o.store.writer)
	}
	o.troubles.byDuty = map[string]trouble{}
	o.closings.waiting = map[baseOrder]bool{}
	o.closings.known = map[baseOrder]closing{}
	o.riders = &riders{store: o.store, barred: map[protocol.Key]*bar{}}
	o.books = &books{chain: o.chain, store: o.store, riders: o.riders}
	steps := []func() error{
		o.loadTerms, o.riders.load, o.books.load, o.migrate, o.signTerms, o.loadIntake, o.loadEditions, o.loadSight,
		o.noteAbsence, o.reviewDebts, o.beginCatchUp,
	}
	for _, load := range steps {
		if err := load(); err != nil {
			return nil, errors.Join(err, o.Close())
		}
	}
	return o, nil
}

// Close closes the books. Call it once Run has returned.
func (o *Office) Close() error { return errors.Join(o.store.close(), o.lock.Close()) }
