package base

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/nullifiers"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

const snapshotVersion = 6

// Snapshot captures the chain at once. Settlement and the archive lag behind it,
// so each gets a marker in its queue, and the writer waits for those.
func (m *machine) Snapshot() func(io.Writer) error {
	if err := m.running.Err(); err != nil {
		return func(io.Writer) error { return err }
	}
	c := &capture{
		paid:       m.paid.Capture(),
		writeChain: m.chain.Snapshot(),
		repaidAt:   m.growth.repaidAt.Load(),
		reorgs:     slices.Clone(m.reorgs),
		retries:    m.retries.History(),
	}
	settledSoFar, settlerErr := m.settler.mark(m.running)
	archived, historyErr := m.history.mark(m.running)
	return func(out io.Writer) error {
		defer c.paid.Close()
		if err := cmp.Or(settlerErr, historyErr); err != nil {
			return err
		}
		var failure error
		err := codec.Write(out, func(w *codec.Writer) { failure = c.write(m.running, w, settledSoFar) })
		if err := cmp.Or(failure, err); err != nil {
			return err
		}
		// The log that this snapshot replaces is the only other copy of the fixed blocks, and of their burns.
		if _, err := receive(m.running, archived); err != nil {
			return err
		}
		return m.syncIndexes()
	}
}

// capture is the machine at one moment, apart from settlement.
type capture struct {
	paid       *nullifiers.Capture
	writeChain func(*codec.Writer)
	repaidAt   uint64
	reorgs     []reorgAnswer
	retries    []bounded.Write[uint64, uint64]
}

// write waits for nothing until the chain is written, since until then it keeps 40 blocks in memory.
func (c *capture) write(ctx context.Context, w *codec.Writer, settledSoFar <-chan settled) error {
	w.Uint(snapshotVersion)
	if err := c.paid.Write(w); err != nil {
		return err
	}
	c.writeChain(w)
	c.writeChain = nil
	s, err := receive(ctx, settledSoFar)
	if err != nil {
		return err
	}
	s.write(w)
	w.Uint(c.repaidAt)
	w.Len(len(c.reorgs))
	for i := range c.reorgs {
		c.reorgs[i].write(w)
	}
	w.Len(len(c.retries))
	for _, retry := range c.retries {
		w.Uint(retry.Key)
		w.Uint(retry.Value)
	}
	return nil
}

// Restore replaces all state. If that skips blocks, the archive now has a hole, and
// the index and the burn log are behind.
func (m *machine) Restore(in io.Reader) error {
	s, err := readSnapshot(in, m.genesis, m.scratch)
	if err != nil {
		return err
	}
	if err := m.settler.restore(m.running, s.settled); err != nil {
		s.paid.Close()
		return err
	}
	m.tipLock.Lock()
	m.paid.Close()
	m.paid = s.paid
	m.chain = s.chain
	m.reorgs = s.reorgs
	m.retries = s.retries
	m.tipLock.Unlock()
	m.growth.repaidAt.Store(s.repaidAt)
	m.publish(time.Now())
	m.waiters.abandon() // their answers may have been in the commands that were skipped
	await.Wake(m.history.damaged)
	await.Wake(m.indexer.wake)
	return nil
}

type snapshot struct {
	chain    *chain.Chain
	paid     *nullifiers.Set
	settled  settled
	repaidAt uint64
	reorgs   []reorgAnswer
	retries  bounded.Map[uint64, uint64]
}

func readSnapshot(in io.Reader, genesis *account.Genesis, scratch nullifiers.Config) (s snapshot, err error) {
	err = codec.Read(in, func(r *codec.Reader) {
		if version := r.Uint(); version != snapshotVersion {
			r.Fail(fmt.Errorf("the snapshot has format %d, not %d", version, snapshotVersion))
			return
		}
		s.paid = nullifiers.Read(r, scratch)
		s.chain, s.settled = chain.Read(r, genesis, s.paid), readSettled(r, genesis)
		s.repaidAt = r.Uint()
		for range r.Each {
			s.reorgs = append(s.reorgs, readReorgAnswer(r))
		}
		s.retries = bounded.NewMap[uint64, uint64](rememberedRetries)
		for range r.Each {
			s.retries.Push(r.Uint(), r.Uint())
		}
		if fixed := s.chain.Fixed().Height; fixed != s.settled.checkpoint.Height {
			r.Fail(fmt.Errorf("block %d is fixed, but settlement is at %d", fixed, s.settled.checkpoint.Height))
		}
	})
	if s.paid == nil {
		return s, err
	}
	err = cmp.Or(s.paid.Err(), err)
	if err != nil {
		s.paid.Close()
	}
	return s, err
}

func (a *reorgAnswer) write(w *codec.Writer) {
	w.Fixed(a.id[:])
	w.Bytes([]byte(a.refusal))
	w.Header(&a.oldTip)
	w.Header(&a.newTip)
	w.Uint(a.orphaned)
	w.Uint(a.mined)
	w.Len(len(a.removed))
	for i := range a.removed {
		w.Header(&a.removed[i])
	}
}

func readReorgAnswer(r *codec.Reader) reorgAnswer {
	a := reorgAnswer{id: r.Hash(), refusal: string(r.Bytes()), oldTip: r.Header(), newTip: r.Header(), orphaned: r.Uint(), mined: r.Uint()}
	for range r.Each {
		a.removed = append(a.removed, r.Header())
	}
	return a
}

func writeCommitment(w *codec.Writer, c *protocol.Commitment) {
	w.Uint(uint64(c.Height))
	w.BatchRef(c.Batch)
	w.Uint(uint64(c.Clock))
	w.Uint(uint64(c.Position))
	w.Uint(c.Accounts)
	w.Fixed(c.StateRoot[:])
	w.Uint(uint64(c.Burns))
	w.Fixed(c.BurnRoot[:])
	w.Uint(uint64(c.Supply))
	w.Uint(uint64(c.Burned))
}

func readCommitment(r *codec.Reader) protocol.Commitment {
	return protocol.Commitment{
		Height: r.Height(), Batch: r.BatchRef(), Clock: r.Height(), Position: protocol.Position(r.Uint()),
		Accounts: r.Uint(), StateRoot: r.Hash(), Burns: protocol.BurnIndex(r.Uint()), BurnRoot: r.Hash(),
		Supply: r.Amount(), Burned: r.Amount(),
	}
}
