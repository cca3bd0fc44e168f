package base

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// model is the fuzzer's idea of both layers. The rules are package oracle's, and this adds what a node promises
// besides. It keeps the whole state after every block, so a reorg is a truncation.
type model struct {
	genesis  *account.Genesis
	fork     []*modelState // by height
	money    protocol.Amount
	included map[protocol.Hash]chain.Inclusion   // the requests on this fork
	signed   map[protocol.Hash]*protocol.Request // the requests that are not forgeries
}

type modelState struct {
	*oracle.Ledger
	block  *protocol.Block
	opened []protocol.Key // by index
	paid   map[protocol.BurnIndex]protocol.Height
}

func newModel(genesis *account.Genesis, origin protocol.Header) *model {
	s := &modelState{Ledger: oracle.NewLedger(genesis.Genesis, genesis.Chain), block: &protocol.Block{Header: origin}, paid: map[protocol.BurnIndex]protocol.Height{}}
	s.opened = s.Accounts()
	return &model{
		genesis:  genesis,
		fork:     []*modelState{s},
		money:    s.money(),
		included: map[protocol.Hash]chain.Inclusion{},
		signed:   map[protocol.Hash]*protocol.Request{},
	}
}

func (m *model) tip() *modelState { return m.fork[len(m.fork)-1] }

// below returns the state some blocks under the tip, or else the genesis.
func (m *model) below(depth protocol.Height) *modelState {
	return m.fork[m.tip().block.Height.Minus(depth)]
}

func (m *model) rewind(height protocol.Height) {
	maps.DeleteFunc(m.included, func(_ protocol.Hash, at chain.Inclusion) bool { return at.Height > height })
	m.fork = m.fork[:height+1]
}

// extend fails if the block holds anything that the protocol forbids, or its header is not what follows.
func (m *model) extend(block *protocol.Block) error {
	parent := m.tip()
	s := &modelState{Ledger: parent.Next(), block: block, paid: maps.Clone(parent.paid)}
	var lastCall protocol.Height
	for _, tx := range block.Txs {
		if tx.Kind == protocol.KindLastCall {
			lastCall = tx.Clock
		} else if err := m.include(s, tx); err != nil {
			return fmt.Errorf("%v %v: %w", tx.Kind, tx.ID, err)
		}
	}
	if want := s.Close(); lastCall != want {
		return fmt.Errorf("P3: the last call is for height %d, and should be for %d", lastCall, want)
	}
	s.opened = s.Accounts()
	if money := s.money(); money != m.money {
		return fmt.Errorf("P1: there is %d in all, and there was %d", money, m.money)
	}
	want := s.Header()
	want.Parent = block.Parent
	want.Fork = block.Fork
	want.TimeMs = block.TimeMs
	want.TxHash = block.TxHash
	if block.Header != want {
		return fmt.Errorf("P6: the header is %+v, and should be %+v", block.Header, want)
	}
	m.fork = append(m.fork, s)
	return nil
}

func (m *model) include(s *modelState, tx *protocol.Tx) error {
	if _, repeated := m.included[tx.ID]; repeated {
		return errors.New("it is on the fork twice")
	}
	at := chain.Inclusion{Height: s.block.Height}
	if tx.Kind.Queued() {
		at.QueueIndex = protocol.QueueIndex(len(s.Queue))
	}
	if failure := s.Add(tx); failure != "" {
		return failure
	}
	if tx.Request != nil {
		m.included[tx.ID] = at
	}
	if tx.Claim != nil {
		s.paid[tx.Claim.Index] = at.Height
	}
	return nil
}

// indexOf gives a key that is not opened the first index that no account has.
func (s *modelState) indexOf(key protocol.Key) protocol.AccountIndex {
	if i := slices.Index(s.opened, key); i >= 0 {
		return protocol.AccountIndex(i)
	}
	return protocol.AccountIndex(len(s.opened))
}

func (s *modelState) waiting() []protocol.Entry { return s.Queue[s.block.Inbox.Processed:] }

// incoming adds up the deposits that wait in the queue, by payee.
func (s *modelState) incoming() map[protocol.Key]protocol.Amount {
	amounts := map[protocol.Key]protocol.Amount{}
	for _, entry := range s.waiting() {
		if entry.Request.Kind == protocol.KindDeposit {
			amounts[entry.Request.To] += entry.Request.Amount
		}
	}
	return amounts
}

func (s *modelState) money() (sum protocol.Amount) {
	for _, key := range s.BaseAccounts() {
		sum += s.Balance(key) + s.Rollup.Balance(key)
	}
	for _, amount := range s.incoming() {
		sum += amount
	}
	for i, burn := range s.Rollup.Burns {
		if s.paid[protocol.BurnIndex(i)] == 0 {
			sum += burn.Amount
		}
	}
	return sum
}

func (s *modelState) proveBurn(index int) protocol.Claim {
	burns := s.Rollup.Burns
	claim := protocol.Claim{Burn: burns[index], Proof: protocol.Proof{Index: uint64(index), Size: uint64(len(burns))}}
	var level []protocol.Hash
	for i := range burns {
		level = append(level, burns[i].Hash())
	}
	for ; len(level) > 1; level = levelAbove(level) {
		if sibling := index ^ 1; sibling < len(level) {
			claim.Proof.Path = append(claim.Proof.Path, level[sibling])
		}
		index /= 2
	}
	return claim
}

func levelAbove(level []protocol.Hash) (above []protocol.Hash) {
	for pair := range slices.Chunk(level, 2) {
		above = append(above, oracle.Root(pair))
	}
	return above
}

// hasRun reports whether any run of a request has ended in some way.
func (s *modelState) hasRun(id protocol.Hash, ended func(oracle.Outcome) bool) bool {
	for position, outcome := range s.Rollup.Outcomes {
		if s.Rollup.IDs[position] == id && ended(outcome) {
			return true
		}
	}
	return false
}
