package bridge

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestRecordsAndTheirClonesAreEachAMap(t *testing.T) {
	const indexes = 3 * recordsPerBucket * bucketsPerChunk
	type pair struct {
		records
		want map[protocol.AccountIndex][]byte
	}
	index := rapid.Custom(func(t *rapid.T) protocol.AccountIndex { // near the edges of buckets and of chunks
		return protocol.AccountIndex(rapid.SampledFrom([]int{0, 60, indexes/3 - 4, indexes - 8}).Draw(t, "near") + rapid.IntRange(0, 7).Draw(t, "plus"))
	})
	size := rapid.SampledFrom([]int{0, 0, 1, 7, maxRecord})
	rapid.Check(t, func(t *rapid.T) {
		all := []*pair{{want: map[protocol.AccountIndex][]byte{}}}
		for step := range byte(30) {
			p := all[rapid.IntRange(0, len(all)-1).Draw(t, "which")]
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				all = append(all, &pair{p.clone(), maps.Clone(p.want)})
			case 1:
				written := codec.Encode(func(w *codec.Writer) { p.write(w, indexes) })
				if err := codec.Decode(written, func(r *codec.Reader) { p.records = readRecords(r, indexes) }); err != nil {
					t.Fatal(err)
				}
			default:
				var e edits
				for _, i := range rapid.SliceOfDistinct(index, rapid.ID).Draw(t, "indexes") {
					p.want[i] = bytes.Repeat([]byte{step + byte(i)}, size.Draw(t, "size"))
					e.add(i, append(e.packed, p.want[i]...))
				}
				e.applyTo(&p.records)
			}
		}
		for _, p := range all {
			for _, other := range all {
				for i := range other.want {
					if got := p.get(i); !bytes.Equal(got, p.want[i]) {
						t.Fatalf("record %d is %x, not %x", i, got, p.want[i])
					}
				}
			}
		}
	})
}

func TestAnyActivityComesBackFromItsRecord(t *testing.T) {
	height := rapid.SampledFrom([]protocol.Height{0, 1, 2, 300, 1 << 40, math.MaxUint64})
	rapid.Check(t, func(t *rapid.T) {
		var want Activity
		for _, field := range want.fields() {
			*field = height.Draw(t, "height")
		}
		origin := height.Draw(t, "origin")
		if got := unpackActivity(want.pack(nil, origin), origin); got != want {
			t.Fatalf("%+v becomes %+v", want, got)
		}
	})
}

func TestTheRecordsOfOrdinaryRidersAreSmall(t *testing.T) {
	const origin = 1_000_000
	for name, c := range map[string]struct {
		change func(*Activity)
		size   int
	}{
		"just opened":       {func(*Activity) {}, 0},
		"opened just after": {func(a *Activity) { *a = openedAt(origin + 1) }, 2},
		"topped up":         {func(a *Activity) { a.LastDeposit += 1e6 }, 4},
		"gone and paid": {func(a *Activity) {
			*a = Activity{Turn: 2e6, LastExit: 2e6, ForcedTurn: origin, ClaimTurn: 2e6 + 900, LastDeposit: 1.5e6}
		}, 10},
	} {
		activity := openedAt(origin)
		c.change(&activity)
		if size := len(activity.pack(nil, origin)); size != c.size {
			t.Errorf("%s: %d bytes, not %d", name, size, c.size)
		}
	}
}

func TestTheLongestFundsThatAreNotWideFitARecord(t *testing.T) {
	far := func(n int) protocol.Nonce { return protocol.Nonce(-n) } // each distance wraps around
	f := funds{balance: math.MaxUint64, windows: &windows{plain: protocol.Nonces{Next: far(99)}, orders: protocol.Orders{Next: 0}}}
	for n := range maxPackedGaps {
		f.windows.plain.Gaps = append(f.windows.plain.Gaps, protocol.Gap{From: far(2*n + 1), To: far(2*n + 2)})
	}
	packed := f.pack(nil)
	got := unpackFunds(packed)
	if f.isWide() || len(packed) > maxRecord || got.balance != f.balance || !slices.Equal(got.windows.listed().Gaps, f.windows.listed().Gaps) {
		t.Errorf("%d bytes come back as %+v", len(packed), got.windows)
	}
}
