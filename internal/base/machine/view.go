package machine

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/nullifiers"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// View is the chain at one moment. It never changes.
type View struct {
	store.Fork
	Mandates Mandates
	Reorgs   []ReorgAnswer // the latest orders, up to the one that began the tip's fork
	MinedAt  time.Time     // when this node last saw a block made, by its own clock
	leavers  uint64        // see debts
	Replaced chan struct{} // closed once there is a newer view
}

func (m *Machine) publish(minedAt time.Time) {
	v := &View{
		Fork:     m.store.History.Follow(m.chain.Fixed(), m.chain.Tip().Head(), m.chain.Recent()),
		Reorgs:   slices.Clip(m.reorgs),
		MinedAt:  minedAt,
		leavers:  m.countLeavers(),
		Replaced: make(chan struct{}),
		Mandates: mandatesOf(m.chain.Tip()),
	}
	v.Shelf = m.shelf
	m.metrics.observe(&m.genesis.Params, m.chain.Tip())
	if old := m.view.Swap(v); old != nil {
		close(old.Replaced)
	}
}

// View returns the newest view.
func (m *Machine) View() *View { return m.view.Load() }

// ReadTip calls read, which must be brief, while the tip stands still.
func (m *Machine) ReadTip(read func(TipState)) error {
	m.tipLock.RLock()
	defer m.tipLock.RUnlock()
	if m.running.Err() != nil {
		return ErrStopping
	}
	read(TipState{Bridge: m.chain.Tip(), recentAnswers: m.chain, paid: m.paid})
	if err := m.paid.Err(); err != nil {
		m.halt(err)
		return ErrStopping
	}
	return nil
}

// LockTip keeps every reader from the tip, until unlock is called.
func (m *Machine) LockTip() (unlock func()) {
	m.tipLock.Lock()
	return m.tipLock.Unlock
}

// TipState is the state after the newest block. It may be read only during ReadTip.
type TipState struct {
	*bridge.Bridge
	recentAnswers
	paid *nullifiers.Set
}

// recentAnswers is what may be read of *chain.Chain.
type recentAnswers interface {
	Forgotten() protocol.Height
	FindRequest(protocol.Hash) (chain.Inclusion, bool)
	Payout(protocol.BurnIndex) (chain.Payout, bool)
	FixedBalance(*protocol.Key) protocol.Amount
	FixedUnused(*protocol.Key, protocol.Nonce) bool
}

// PaidForGood reports whether a fixed block has paid a burn.
func (t TipState) PaidForGood(burn protocol.BurnIndex) bool { return t.paid.Has(burn) }

// Commitment returns the result for a block that was settled lately.
func (m *Machine) Commitment(height protocol.Height) (protocol.Commitment, error) {
	return m.settler.commitment(height)
}

// Executed returns the height of the newest block settled.
func (m *Machine) Executed() protocol.Height { return m.settler.progress.Load().newest().Height }

// AwaitExecuted returns once a block has been settled.
func (m *Machine) AwaitExecuted(ctx context.Context, height protocol.Height) error {
	return m.settler.await(ctx, height)
}

// Keys returns those of the accounts after the newest block settled.
func (m *Machine) Keys() *rollup.Keys { return m.settler.keys.Load() }

// Checkpoint returns a copy of the rollup's state, with its commitment as it was computed when the block was settled.
func (m *Machine) Checkpoint(ctx context.Context) (settlement.Checkpoint, protocol.Commitment, error) {
	taken, err := m.settler.checkpoint(ctx)
	if err != nil {
		return settlement.Checkpoint{}, protocol.Commitment{}, err
	}
	return taken.checkpoint, taken.commitments[len(taken.commitments)-1], nil
}

// ReadSettled calls read while no block is executed. It waits for at most one block's execution,
// and never for its signatures or for the queue.
func (m *Machine) ReadSettled(read func(*settlement.Engine, protocol.Commitment)) {
	m.settler.changing.RLock()
	defer m.settler.changing.RUnlock()
	read(m.settler.engine, m.settler.committed)
}

// ProvedAccount is an account, its place in the state tree, and the gaps that its leaf has the hash of.
type ProvedAccount struct {
	Leaf  protocol.AccountLeaf
	Proof protocol.Proof
	Gaps  []protocol.Gap
}

// ProveAccount places an account in the state after the newest block settled.
func (m *Machine) ProveAccount(key *protocol.Key) (result protocol.Commitment, account ProvedAccount, open bool) {
	m.ReadSettled(func(engine *settlement.Engine, committed protocol.Commitment) {
		result = committed
		leaf, proof, err := engine.ProveAccount(key)
		if err == nil {
			account = ProvedAccount{Leaf: leaf, Proof: proof, Gaps: engine.State.Nonces(protocol.AccountIndex(proof.Index)).Gaps}
			open = true
		}
	})
	return result, account, open
}
