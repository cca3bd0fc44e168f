package light

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/protocol"
)

type withCheckpoint struct {
	Base
	checkpoint settlement.Checkpoint
}

func (b withCheckpoint) ReadCheckpoint(_ context.Context, read func(io.Reader) error) error {
	return read(bytes.NewReader(codec.Encode(b.checkpoint.Write)))
}

// No root covers the height from which orders run.
func TestACheckpointWithOrdersThatTheChainLacksIsRefused(t *testing.T) {
	ownerless := devkeys.Genesis(1, 1)
	ownerless.Owner = protocol.Key{}
	base := basetest.New(t, ownerless)
	genesis, err := FetchGenesis(t.Context(), base, base.ID)
	if err != nil {
		t.Fatal(err)
	}
	for from, want := range map[protocol.Height]error{protocol.Never: nil, 1: protocol.BadProof} {
		checkpoint := settlement.Genesis(genesis)
		checkpoint.State.StartOrders(from)
		if _, err := FetchSnapshot(t.Context(), withCheckpoint{base, checkpoint}, genesis, parallel.Serial); !errors.Is(err, want) {
			t.Errorf("with orders from %d: got %v, want %v", from, err, want)
		}
	}
}
