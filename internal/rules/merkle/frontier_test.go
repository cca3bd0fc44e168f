package merkle_test

import (
	"crypto/sha256"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAFrontierHasTheRootOfItsTree(t *testing.T) {
	const size = 300
	leaf := func(i int) protocol.Hash { return sha256.Sum256([]byte{byte(i), byte(i >> 8)}) }
	var tree merkle.Tree
	tree.Update(size, nil, leaf, parallel.Serial)
	var frontier merkle.Frontier
	for i := range size {
		if frontier.Size() != uint64(i) || frontier.Root() != tree.Root(i) {
			t.Fatalf("with %d leaves the frontier has another root", i)
		}
		frontier.Append(leaf(i))
		err := codec.Decode(codec.Encode(frontier.Write), func(r *codec.Reader) { frontier = merkle.ReadFrontier(r) })
		if err != nil {
			t.Fatal(err)
		}
	}
}
