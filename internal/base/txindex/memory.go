package txindex

import (
	"sync"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Memory is an index of requests and payouts with no disk, goroutine or bound, for
// a simulation. It lists no burns. The zero value is empty, and safe for concurrent use.
type Memory struct {
	mutex    sync.Mutex
	height   protocol.Height
	requests map[protocol.Hash]chain.Inclusion
	payouts  map[protocol.BurnIndex]Payout
}

// Reach is like Index.Reach.
func (m *Memory) Reach() Reach {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Reach{Height: m.height}
}

// AddBlock is like Index.AddBlock.
func (m *Memory) AddBlock(block *Block) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.requests == nil {
		m.requests = map[protocol.Hash]chain.Inclusion{}
		m.payouts = map[protocol.BurnIndex]Payout{}
	}
	for _, request := range block.Requests {
		m.requests[request.ID] = request.Inclusion
	}
	for _, claim := range block.Claims {
		m.payouts[claim.Burn.Index] = claim.Payout
	}
	m.height = block.Height
	return nil
}

// FindRequest is like Index.FindRequest.
func (m *Memory) FindRequest(id protocol.Hash) (at chain.Inclusion, found bool, through protocol.Height, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	at, found = m.requests[id]
	return at, found, m.height, nil
}

// FindPayout is like Index.FindPayout.
func (m *Memory) FindPayout(burn protocol.BurnIndex) (payout Payout, found bool, through protocol.Height, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	payout, found = m.payouts[burn]
	return payout, found, m.height, nil
}
