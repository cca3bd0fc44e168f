package store

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

const (
	// turnLength is how long one part is fetched while others wait. A call that is under way is not cut short.
	turnLength = 3 * time.Second
	// scanPause keeps what nobody has from costing a search for every read of it.
	scanPause = time.Second
)

// headway is what has come of a part's turn.
type headway int

const (
	whole     headway = iota // it has no gap
	advancing                // it wants another turn at once
	resting                  // it wants another after a pause
	stuck                    // likewise, since no peer could give what it lacks
)

// Sources are where a store gets what it lacks.
type Sources struct {
	Blocks Peers
	Burns  BurnPeers
	Direct *DirectPeers // nil in a simulation
}

// Repairer closes every gap of a store. The parts take turns at the peers, in the order in which riders need
// them. What no peer can give is made again from the archive, so the last copy of the burn log is never lost (P5).
type Repairer struct {
	Burns    *BurnFetcher
	Blocks   *Backfiller
	Receipts *ReceiptFetcher
	Replay   *Replayer

	linker *linker
	gaps   <-chan struct{}
}

// NewRepairer returns one that does nothing until it is run.
func (s *Store) NewRepairer(peers Sources) *Repairer {
	r := &Repairer{
		Burns:    &BurnFetcher{burns: s.Burns, peers: peers.Burns, log: s.log},
		Blocks:   &Backfiller{store: s, history: s.History, Peers: peers.Blocks},
		Receipts: &ReceiptFetcher{receipts: s.Receipts, peers: peers.Direct, log: s.log, below: map[*receipts.Table]uint64{}},
		linker:   &linker{history: s.History, peers: peers.Direct},
		gaps:     s.gaps,
	}
	r.Replay = &Replayer{store: s, keeper: r.Receipts}
	if peers.Direct != nil {
		r.Blocks.Preview = peers.Direct.Preview
	}
	return r
}

// Run fails only if the disk does, or holds another chain.
func (r *Repairer) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		made, err := r.round(ctx)
		switch {
		case err != nil:
			return err
		case slices.Contains(made, advancing):
		case slices.Max(made) == whole:
			_, _ = await.Receive(ctx, r.gaps) // the loop's condition sees the end of ctx
		default:
			await.Sleep(ctx, scanPause)
		}
	}
	return nil
}

func (r *Repairer) round(ctx context.Context) ([]headway, error) {
	burns, err := r.Burns.turn(ctx)
	if err != nil {
		return nil, err
	}
	seams, err := r.linker.turn(ctx)
	if err != nil || seams == advancing { // exits wait for this, and a block that nobody has takes long to ask for
		return []headway{burns, seams}, err
	}
	blocks, err := r.Blocks.turn(ctx)
	if err != nil {
		return nil, err
	}
	records := r.Receipts.turn(ctx)
	replay := whole
	switch {
	case burns == stuck || records == stuck:
		replay, err = r.Replay.Turn(ctx, records == stuck)
	case burns == whole && records == whole:
		r.Replay.forget()
	}
	return []headway{burns, seams, blocks, records, replay}, err
}
