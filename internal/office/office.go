// Package office is an agency's back office. It signs the agency's file, publishes the standing, takes in the
// journals of gates, and accounts for every tap. It calls only what anyone may, and holds no key but the agency's.
//
// A journal is first stored as it came (intake.go), and then entered in the books (bookkeeper.go), which have a
// row for each fare. Each fare is looked up when it is due (review.go), and fare.go says what follows.
package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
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
	Post(ctx context.Context, txs ...[]byte) []client.Result
}

// Follower is what an office needs of a [client.Follower]. The office believes it, so it should be the agency's own.
type Follower interface {
	AccountsFrom(ctx context.Context, from uint64, visit func(protocol.Key, protocol.Amount)) (int, protocol.Height, error)
	Status(ctx context.Context, ids ...protocol.Hash) (*kestrelv1.GetStatusResponse, error)
	amends.Follower
}

// Config describes an office. The caller closes the clients.
type Config struct {
	Dir string
	Key protocol.Signer // the agency's. Refunds come from its account
	// Terms returns what the agency's file should say now, but for its Key and Serial.
	Terms func() gate.Agency
	// Gates returns the name of each gate that is enrolled now. It is called for every upload.
	Gates func() map[protocol.Key]string

	Base     Base
	Follower Follower
	Operator gate.Operator

	Now func() time.Time // nil for the system's time
	Log *slog.Logger     // nil for none

	files vfs.FS // of the books; nil for the system's
}

// Office implements [gate.Office]. It is safe for concurrent use.
type Office struct {
	config Config
	chain  protocol.Hash
	run    uint64
	lock   *disk.Locked
	store  *store

	terms     atomic.Pointer[terms]
	view      atomic.Pointer[view] // nil until a base node has answered
	intake    intake
	books     *books
	riders    *riders
	publisher publisher
}

// Open reads the books in a directory, or begins them. It needs no network.
func Open(config Config) (_ *Office, err error) {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	terms := config.Terms()
	o := &Office{config: config, chain: terms.Chain, run: uint64(client.NewAttempt())}
	o.lock, err = disk.Lock(config.Dir, "office", disk.Formats{Oldest: 1, Newest: 1}, o.chain)
	if err != nil {
		return nil, fmt.Errorf("opening the office's directory: %w", err)
	}
	o.store, err = openStore(config.files, config.Dir, terms.Round()/syncsPerRound, config.Log)
	if err != nil {
		return nil, errors.Join(err, o.lock.Close())
	}
	o.riders = &riders{store: o.store, barred: map[protocol.Key]*bar{}}
	o.books = &books{chain: o.chain, store: o.store, riders: o.riders}
	for _, load := range []func() error{o.loadTerms, o.signTerms, o.riders.load, o.books.load, o.loadIntake, o.loadEditions} {
		if err := load(); err != nil {
			return nil, errors.Join(err, o.Close())
		}
	}
	return o, nil
}

// Close closes the books. Call it once Run has returned.
func (o *Office) Close() error { return errors.Join(o.store.close(), o.lock.Close()) }

// Run does the office's work until ctx ends, or its disk fails.
func (o *Office) Run(ctx context.Context) error {
	o.config.Operator.InService() // which begins to dial
	tasks, ctx := errgroup.WithContext(ctx)
	for name, task := range map[string]func(context.Context) error{
		"signing the agency's file": func(context.Context) error { return o.signTerms() },
		"following the base chain":  o.followChain,
		"reading the balances":      o.sweep,
		"entering the journals":     o.enterJournals,
		"looking up the fares":      o.reviewFares,
	} {
		tasks.Go(func() error { return o.repeat(ctx, name, task) })
	}
	return tasks.Wait()
}

func (o *Office) repeat(ctx context.Context, name string, task func(context.Context) error) error {
	for failing := false; ; {
		err := task(ctx)
		switch {
		case errors.Is(err, errStore):
			return fmt.Errorf("%s: %w", name, err)
		case ctx.Err() != nil:
			return nil
		case err != nil && !failing:
			o.config.Log.Warn(name+" fails, and will be tried again", "error", err)
		case err == nil && failing:
			o.config.Log.Info(name + " works again")
		}
		failing = err != nil
		if !await.Sleep(ctx, o.Agency().Round()/2) {
			return nil
		}
	}
}

// NotReady says why no rider can have any standing, or is empty.
func (o *Office) NotReady() string {
	switch view := o.view.Load(); {
	case view == nil:
		return "it has not heard from the base chain"
	case !view.orders:
		return "the chain's orders are not on"
	case o.publisher.current.Load() == nil:
		return "it has not read the balances from a follower, and the exits from a base node"
	}
	return ""
}
