package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/protocol"
)

// stubBlocks has each request in the block of its amount, and takes 10 ms over a block. Those up to pruned fail.
type stubBlocks struct{ pruned, final protocol.Height }

func (s stubBlocks) Span(context.Context, fate.Request) (fate.Blocks, error) {
	return fate.Blocks{Through: s.final}, nil
}

func (s stubBlocks) Find(ctx context.Context, height protocol.Height, requests []fate.Request) (payments []fate.Payment, err error) {
	if !await.Sleep(ctx, 10*time.Millisecond) || height <= s.pruned {
		return nil, protocol.Pruned
	}
	for _, request := range requests {
		if protocol.Height(request.Signed.Amount) == height {
			payments = append(payments, fate.Payment{ID: request.ID})
		}
	}
	return payments, nil
}

func TestAHopelessSearchHoldsUpNoOther(t *testing.T) {
	const final = 40_000
	for _, pruned := range []protocol.Height{0, final - 200} {
		bubble.Test(t, func(t *testing.T) {
			search := newBlockSearch(stubBlocks{pruned: pruned, final: final})
			go search.run(t.Context())
			search.ask(fate.Request{ID: protocol.Hash{1}, Signed: new(protocol.Request)})
			time.Sleep(5 * time.Second)
			recent := fate.Request{ID: protocol.Hash{2}, Signed: &protocol.Request{Amount: final - 100}}
			search.ask(recent)
			time.Sleep(3 * time.Second)
			if search.ask(recent) == nil {
				t.Error("a recent payment is not found")
			}
			time.Sleep(2 * soughtTime)
			if len(search.unfound()) > 0 {
				t.Error("it goes on, though nobody asks")
			}
		})
	}
}

// N1376.
func TestAnOldPaymentIsFoundNearWhereItWasSigned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		search := newBlockSearch(stubBlocks{final: 40_000})
		go search.run(t.Context())
		old := fate.Request{ID: protocol.Hash{1}, Signed: &protocol.Request{Amount: 45}}
		search.ask(old)
		time.Sleep(time.Second)
		if search.ask(old) == nil {
			t.Error("it is not found")
		}
	})
}
