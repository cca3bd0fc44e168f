package sequencer

import (
	"context"
	"log/slog"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Inline is a replica with no goroutines, timers or sockets of its own, for a
// simulation. It waits only inside calls to its Group and its Base, and it
// implements raft.Machine.
type Inline struct {
	*sequencer
	batcher *batcher
	service *service
}

// NewInline returns a replica at genesis. It calls nap to let a little time pass, and halt if the replica must not go on.
func NewInline(cfg Config, group Group, base Base, log *slog.Logger, nap func(), halt func(error)) *Inline {
	s := &sequencer{
		Config: cfg,
		env:    &node.Env{Log: log},
		params: &cfg.Genesis.Params,
		group:  group,
		base:   base,
		halt:   halt,
	}
	s.await = func(ctx context.Context, changed <-chan struct{}) {
		for ctx.Err() == nil {
			select {
			case <-changed:
				return
			default:
				nap()
			}
		}
	}
	s.silence.asked = s.now()
	s.pauseForKey = func() bool {
		nap()
		return true
	}
	if err := s.readKeys(); err != nil {
		halt(err)
	}
	s.metrics = newMetrics(nil, s)
	s.machine = ordering.New(cfg.Genesis, s.keys.all, parallel.Serial, ordering.Audit{
		Later: ordering.AtOnce,
		Run:   parallel.Serial,
		Report: func(_ protocol.Commitment, err error) {
			if err != nil {
				halt(err)
			}
		},
	})
	s.publishLevel()
	in := &Inline{
		sequencer: s,
		batcher:   &batcher{sequencer: s, commit: s.commit},
		service:   &service{sequencer: s, order: s.order},
	}
	if cfg.FaultHooks != nil {
		in.service.order = cfg.FaultHooks.WrapOrder(s.order)
		s.base = cfg.FaultHooks.WrapBase(base)
	}
	return in
}

// WatchBase keeps Tip current until ctx ends.
func (in *Inline) WatchBase(ctx context.Context) error { return in.watchBase(ctx) }

// AskBase asks for the base chain's tip, if it is time to. It is to be called once in every block time.
func (in *Inline) AskBase(ctx context.Context) { in.askIfDue(ctx) }

// WatchQueue reads the queue's entries ahead of the machine until ctx ends.
func (in *Inline) WatchQueue(ctx context.Context) { in.watchQueue(ctx) }

// WatchForced reads the newest entries until ctx ends.
func (in *Inline) WatchForced(ctx context.Context) { in.watchForced(ctx) }

// WatchMandate finds out whose key must sign, until ctx ends.
func (in *Inline) WatchMandate(ctx context.Context) {
	for ctx.Err() == nil {
		_, tipChanged := in.tip.get()
		_ = in.readMandate(ctx) // the next tip brings another try
		in.await(ctx, tipChanged)
	}
}

// Tip returns the base chain's tip as last heard, or nil.
func (in *Inline) Tip() *protocol.Header {
	tip, _ := in.tip.get()
	return tip
}

// Round is what the leader of a term does whenever it has heard from the base chain. Tip must not be nil.
func (in *Inline) Round(ctx context.Context, term uint64) error { return in.batcher.rounds(ctx, term) }

// Order takes a group of taps as a gateway sends it.
func (in *Inline) Order(encoded []byte, done func(ordering.Verdicts, error)) {
	if taps, err := ordering.DecodeTaps(nil, encoded); err != nil {
		done(ordering.Verdicts{}, err)
	} else {
		in.service.order(taps, func(verdicts ordering.Verdicts, err error) {
			in.withholdForced(verdicts.Each)
			done(verdicts, err)
		})
	}
}

// Restored is what `kestrel members restored` has a leader do.
func (in *Inline) Restored(ctx context.Context) error { return in.recordRestore(ctx, in.commit) }

// Query answers a gateway's question.
func (in *Inline) Query(ctx context.Context, query *kestrelv1.QueryRequest) (*kestrelv1.QueryResponse, error) {
	return in.service.Query(ctx, query)
}

// Machine returns the replicated state, for looking at between commands.
func (in *Inline) Machine() *ordering.Machine { return in.machine }
