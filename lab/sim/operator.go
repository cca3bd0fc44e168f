package sim

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/sequencer"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	roundTime = 2 * time.Minute // as in the sequencer
	// compareEvery is how many entries lie between comparisons of the replicas' whole state.
	compareEvery = 32
)

// sequencerNode is one of the operator's replicas.
type sequencerNode struct {
	*member
	inline *sequencer.Inline
	bornAt protocol.Height
}

func newSequencerNode(m *member) *sequencerNode {
	n := &sequencerNode{member: m}
	m.role = n
	m.group.config.BootstrapWhenAllEmpty = true
	return n
}

func (n *sequencerNode) begin() raft.Machine {
	n.bornAt = n.fork.height()
	// Small limits make a few entries take many steps, between any two of which a fault may come.
	config := sequencer.Config{
		Genesis: n.genesis, FaultHooks: n.censor,
		Signers:     func() ([]protocol.Signer, error) { return n.administrator.signers, nil },
		StepEntries: pick(n.world, 2, 8, 0), CheckpointAfter: pick[uint64](n.world, 1, 0),
		Now: func() time.Time { return time.Time{}.Add(n.now) },
	}
	nap := func() { n.sleep(retryPause) }
	n.inline = sequencer.NewInline(config, n.member, n.newClient(), slog.New(rebaseLog{silent.Handler(), n.member}), nap, func(err error) {
		n.must(fmt.Errorf("P6: %s halts: %w", n.name, err))
	})
	n.inline.Machine().UseStorage(ordering.Storage{Keep: n.store.Keep, Start: n.startJob})
	n.spawn(func() { n.must(n.inline.WatchBase(context.Background())) })
	n.spawn(func() { n.inline.WatchQueue(context.Background()) })
	n.spawn(func() { n.inline.WatchForced(context.Background()) })
	n.spawn(n.askBase)
	n.spawn(func() { n.inline.WatchMandate(context.Background()) })
	n.spawn(n.runBatcher)
	return n.inline
}

// startJob runs one of the machine's jobs some time later, or when that waits for it.
func (n *sequencerNode) startJob(job func() any) func(wait bool) any {
	var outcome any
	finish := sync.OnceFunc(func() { outcome = job() })
	n.after(n.upTo(maxSnapshotTime), finish)
	return func(wait bool) any {
		if wait {
			finish()
		}
		return outcome
	}
}

func (n *sequencerNode) askBase() {
	for ; ; n.sleep(n.params.BlockTime) {
		n.inline.AskBase(context.Background())
	}
}

// runBatcher looks for work every little while.
func (n *sequencerNode) runBatcher() {
	for ; ; n.sleep(retryPause) {
		status := n.Status()
		if !status.Leading || n.inline.Tip() == nil {
			continue
		}
		ctx := whileLeading{Context: context.Background(), node: n.member, term: status.Term, until: n.now + roundTime}
		if n.inline.Machine().View().Rebasing {
			n.reach("rebase resumed")
		}
		err := n.inline.Round(ctx, status.Term)
		if err != nil {
			n.tell("%s fails a round at block %d: %v", n.name, n.inline.Tip().Height, err)
		}
	}
}

// whileLeading is a context that ends with a term, or at a simulated time. Nothing here selects on Done.
type whileLeading struct {
	context.Context
	node  *member
	term  uint64
	until time.Duration
}

func (c whileLeading) Err() error {
	if n := c.node; !n.up || !n.Status().Leading || n.Status().Term != c.term || n.now > c.until {
		return context.Canceled
	}
	return nil
}

func (n *sequencerNode) applied(index uint64, result any, first bool) uint32 {
	machine := n.inline.Machine()
	if verdicts, tap := result.(ordering.Verdicts); tap && first {
		n.excuseTappedAgain(machine, verdicts)
	} else if first {
		view := machine.View()
		n.require(view.Clock <= n.params.Eligible(n.fork.height()), "P2: %s has, in its unsafe state, processed the queue up to block %d", n.name, view.Clock)
		n.noteView(&view)
		if view.Rebasing {
			n.checkSilence(machine)
			if n.fork.robbed && machine.Level() < level.Newest {
				n.confirmations.robbedBeforeUpgrade = true
			}
		} else {
			n.checkConfirmations(machine)
		}
	}
	state := bytes.NewBuffer(fmt.Append(nil, result))
	if index%compareEvery == 0 {
		n.must(machine.Snapshot()(state))
	}
	return wire.Checksum(0, state.Bytes())
}

// The sequencer has no files but the replica's.
func (*sequencerNode) cutPower()      {}
func (*sequencerNode) backUp()        {}
func (*sequencerNode) spoil(bool)     {}
func (*sequencerNode) complete() bool { return true }

// rebaseLog tells of rebases, which are all that a batcher's round logs.
type rebaseLog struct {
	slog.Handler
	node *member
}

func (rebaseLog) Enabled(_ context.Context, level slog.Level) bool { return level > slog.LevelDebug }

func (l rebaseLog) Handle(_ context.Context, record slog.Record) error {
	line := record.Message
	for attribute := range record.Attrs {
		line += " " + attribute.String()
		if attribute.Key == "why" {
			l.node.reach("rebase: " + attribute.Value.String())
		}
	}
	l.node.tell("%s: %s", l.node.name, line)
	return nil
}
