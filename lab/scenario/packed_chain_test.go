package scenario

import (
	"bytes"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
)

func TestAPackedSnapshotAndItsBlocksHoldAllThatAPlainOneDoes(t *testing.T) {
	w := busyWorld()
	var restored *chain.Chain
	err := codec.Decode(codec.Encode(w.Chain.SnapshotPacked()), func(r *codec.Reader) {
		restored = chain.ReadPacked(r, w.Genesis, w.Paid, w.Chain.Recent(), parallel.Workers(3))
	})
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(codec.Encode(restored.Snapshot()), codec.Encode(w.Chain.Snapshot())) || restored.Tip().Head() != w.Chain.Tip().Head() {
		t.Error("the chain that was read differs from the one that was written")
	}
}
