package sequencer

import (
	"sync"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
)

// Fewer bytes of taps than these take less time to prepare than another core takes to wake. That is some twenty
// taps in a replay, where cores are awake, and 120 once each command finds them asleep (journal/decisions/286).
const (
	leastPreparedInReplay = 2000
	leastPrepared         = 12_000
)

var sparePrepared = sync.Pool{New: func() any { return new(ordering.Prepared) }}

// prepare is raft.Config.Prepare.
func (s *sequencer) prepare(command []byte) (apply func() any) {
	least := leastPreparedInReplay
	if s.replayed.Load() {
		least = leastPrepared
	}
	if len(command) < least || !ordering.HoldsTaps(command) {
		return func() any { return s.Apply(command) }
	}
	prepared := sparePrepared.Get().(*ordering.Prepared)
	var preparing sync.WaitGroup
	preparing.Go(func() { prepared.Fill(s.Genesis, s.postingSigner(), command) })
	return func() any {
		preparing.Wait()
		defer sparePrepared.Put(prepared)
		return s.applyWith(func() any { return s.machine.ApplyPrepared(prepared) })
	}
}
