package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestNoncesAgreeWithTheModel(t *testing.T) {
	// Half of the runs start just short of a full window, so that they make it slide.
	var crowded protocol.Nonces
	var crowdedModel oracle.Window
	for i := range protocol.Nonce(protocol.MaxGaps - 3) {
		crowded, _ = crowded.Spend(4*i + 3)
		crowdedModel = crowdedModel.Use(4*i + 3)
	}
	slides := 0
	rapid.Check(t, func(t *rapid.T) {
		nonces := protocol.Nonces{}
		window := oracle.Window{}
		if rapid.Bool().Draw(t, "crowded") {
			nonces = crowded
			window = crowdedModel
		}
		for range 60 {
			near := rapid.SampledFrom([]protocol.Nonce{0, nonces.Next / 2, nonces.Next - min(nonces.Next, 8), protocol.MaxNonce - 4}).Draw(t, "near")
			nonce := min(near+protocol.Nonce(rapid.IntRange(0, 24).Draw(t, "offset")), protocol.MaxNonce)
			before := slices.Clone(nonces.Gaps)
			after, fresh := nonces.Spend(nonce)
			if fresh != window.Fresh(nonce) {
				t.Fatalf("nonce %d is fresh: %v", nonce, fresh)
			}
			if !slices.Equal(nonces.Gaps, before) {
				t.Fatal("Spend changed gaps that copies share")
			}
			if fresh {
				window = window.Use(nonce)
			}
			if next, gaps := window.Summary(); after.Next != next || !slices.Equal(after.Gaps, gaps) {
				t.Fatalf("after nonce %d the window is %v, not %v below %d", nonce, after, gaps, next)
			}
			if len(before) == protocol.MaxGaps && after.Next > nonces.Next+1 {
				slides++
			}
			nonces = after
		}
	})
	if slides == 0 {
		t.Error("the window never slid")
	}
}

func TestGapsAreAlwaysHashedInTheSameOrder(t *testing.T) {
	var nonces protocol.Nonces
	for i := range protocol.Nonce(protocol.MaxGaps) {
		nonces, _ = nonces.Spend(2*i + 1)
	}
	first := nonces.GapsHash()
	for range 20 {
		if nonces.GapsHash() != first {
			t.Fatal("one window has two hashes")
		}
	}
}

func TestGapsOfAnyCountsAreHashedTogetherAsAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 17, 100, 700} {
		windows := make([]protocol.Nonces, count)
		leaves := slices.Repeat([]protocol.AccountLeaf{{GapsHash: protocol.Hash{1}}}, count)
		var scratch []protocol.Gap
		protocol.HashGaps(leaves, func(i int) []protocol.Gap {
			for range random.IntN(2*protocol.FreeGaps + 2) {
				windows[i].Gaps = append(windows[i].Gaps, protocol.Gap{protocol.Nonce(random.Uint64()), protocol.Nonce(random.Uint64())})
			}
			scratch = append(scratch[:0], windows[i].Gaps...)
			return scratch
		})
		for i, window := range windows {
			if leaves[i].GapsHash != window.GapsHash() {
				t.Fatalf("leaf %d of %d, with %d gaps", i, count, len(window.Gaps))
			}
		}
	}
}
