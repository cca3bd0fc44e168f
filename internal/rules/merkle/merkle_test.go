package merkle_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

func leaf(i int) protocol.Hash { return sha256.Sum256(fmt.Append(nil, i)) }

func grown(size int) (*merkle.Tree, []protocol.Hash) {
	tree := &merkle.Tree{}
	leaves := []protocol.Hash{}
	for i := range size {
		leaves = append(leaves, leaf(i))
		tree.Update(i+1, nil, leaf, parallel.Serial)
	}
	return tree, leaves
}

func leadsTo(proof protocol.Proof, leaf, root protocol.Hash) bool {
	got, ok := proof.Root(leaf)
	return ok && got == root
}

// P5: a log that has grown still proves every leaf at every size that it had.
func TestEveryLeafAtEverySize(t *testing.T) {
	tree, leaves := grown(130)
	for size := range len(leaves) + 1 {
		root := oracle.Root(leaves[:size])
		if tree.Root(size) != root {
			t.Fatalf("the root of %d leaves is not the model's", size)
		}
		for i := range size {
			if !leadsTo(tree.Prove(i, size), leaves[i], root) {
				t.Fatalf("leaf %d of %d has no proof", i, size)
			}
		}
	}
}

func TestAProofCannotBeChanged(t *testing.T) {
	tree, leaves := grown(13)
	for size := 1; size <= len(leaves); size++ {
		for i := range size {
			proof := tree.Prove(i, size)
			leaf := leaves[i]
			root := tree.Root(size)
			reject := func(change string, changed protocol.Proof) {
				if leadsTo(changed, leaf, root) {
					t.Fatalf("the proof of leaf %d of %d holds with %s", i, size, change)
				}
			}
			hashes := []*protocol.Hash{&leaf}
			for n := range proof.Path {
				hashes = append(hashes, &proof.Path[n])
				reject("a hash left out", protocol.Proof{Index: proof.Index, Size: proof.Size, Path: slices.Delete(slices.Clone(proof.Path), n, n+1)})
			}
			for _, hash := range hashes {
				for bit := range 256 {
					hash[bit/8] ^= 1 << (bit % 8)
					reject("a flipped bit", proof)
					hash[bit/8] ^= 1 << (bit % 8)
				}
			}
			reject("a hash added", protocol.Proof{Index: proof.Index, Size: proof.Size, Path: append(proof.Path, root)})
			for _, index := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, proof.Index + 16, proof.Index + 1<<32, proof.Index + 1<<63} {
				if index != proof.Index {
					reject("another index", protocol.Proof{Index: index, Size: proof.Size, Path: proof.Path})
				}
			}
		}
	}
}

func TestUpdatesAgreeWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := merkle.Tree{Unstored: rapid.IntRange(0, 3).Draw(t, "unstored")}
		var leaves []protocol.Hash
		run := parallel.Workers(rapid.IntRange(1, 4).Draw(t, "workers"))
		for round := range 5 {
			growth := rapid.OneOf(rapid.IntRange(0, 9), rapid.IntRange(0, 5000)).Draw(t, "growth")
			for range growth {
				leaves = append(leaves, leaf(len(leaves)))
			}
			if len(leaves) == 0 {
				continue
			}
			changed := rapid.SliceOfDistinct(rapid.IntRange(0, len(leaves)-1), rapid.ID).Draw(t, "changed")
			slices.Sort(changed)
			for _, i := range changed {
				leaves[i] = leaf(-i - round<<20)
			}
			if rapid.IntRange(0, 4).Draw(t, "drop") == 0 {
				tree.DropLevel()
			}
			tree.Update(len(leaves), changed, func(i int) protocol.Hash { return leaves[i] }, run)
			root := oracle.Root(leaves)
			i := rapid.IntRange(0, len(leaves)-1).Draw(t, "proved")
			if tree.Root(len(leaves)) != root || !leadsTo(tree.Prove(i, len(leaves)), leaves[i], root) {
				t.Fatalf("the tree of %d leaves is not the model's", len(leaves))
			}
		}
	})
}

// These trees are large enough to be cut into many jobs, and too high for one to reach the root.
func TestLargeUpdatesAgreeWithTheModel(t *testing.T) {
	tree := merkle.Tree{Unstored: 1}
	var leaves []protocol.Hash
	for round, step := range []struct{ size, stride int }{{4095, 1}, {4097, 4000}, {16_384, 3}, {16_384, 5000}, {21_003, 7}, {21_003, 11}} {
		var changed []int
		for i := round; i < len(leaves); i += step.stride {
			leaves[i][0]++
			changed = append(changed, i)
		}
		for len(leaves) < step.size {
			leaves = append(leaves, leaf(len(leaves)))
		}
		tree.Update(step.size, changed, func(i int) protocol.Hash { return leaves[i] }, parallel.Workers(3))
		if tree.Root(step.size) != oracle.Root(leaves) {
			t.Fatalf("the root after round %d is not the model's", round)
		}
	}
}
