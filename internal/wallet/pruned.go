package wallet

import (
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keptReceipts is Base.Receipts, but calls those that are pruned missing. A node refuses
// a whole call for one of them, and that is no silence: to ask again would never end.
func (w *Wallet) keptReceipts(ctx context.Context, positions []protocol.Position) ([]client.Receipt, error) {
	receipts, err := w.Base.Receipts(ctx, positions...)
	if !errors.Is(err, protocol.Pruned) {
		return receipts, err // as it is: callers ask only whether there was an answer
	}
	kept := slices.Sorted(slices.Values(positions))
	kept = kept[sort.Search(len(kept), func(i int) bool { // the oldest go first
		_, err := w.Base.Receipts(ctx, kept[i])
		return !errors.Is(err, protocol.Pruned)
	}):]
	found, err := w.Base.Receipts(ctx, kept...)
	if err != nil {
		return nil, err // as it is: likewise
	}
	receipts = make([]client.Receipt, len(positions))
	for i, position := range positions {
		if at, isKept := slices.BinarySearch(kept, position); isKept {
			receipts[i] = found[at]
		} else {
			receipts[i].Missing = true
		}
	}
	return receipts, nil
}
