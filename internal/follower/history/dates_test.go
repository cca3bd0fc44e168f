package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

const week = 7 * 24 * time.Hour

func TestATimeIsFoundWhereverAClockWasWrong(t *testing.T) {
	const now, future = 1_800_000_000_000, 4_000_000_000_000
	h := must(Open(new(disktest.Disk), nil))
	defer h.Close()
	for height, timeMs := range []uint64{0, now, now + 10, future, future + 10, now + 40, now + 50, 5, 15, now + 80, now + 80, now + 90} {
		check(must(h.Begin(&protocol.Header{Height: protocol.Height(height), TimeMs: timeMs})).Commit())
		check(h.Finalize(protocol.Height(height).Minus(3)))
	}
	for timeMs, want := range map[uint64]protocol.Height{now - 1000: 0, now: 0, now + 1: 1, now + 11: 2, now + 45: 5, now + 80: 8, now + 81: 10, now + 1e9: 11} {
		if got := must(h.BoundaryAt(timeMs, Leap{week, 4})).Last; got != want {
			t.Errorf("the last block before %d is %d, not %d", int64(timeMs-now), got, want)
		}
	}
}

// N1351.
func TestAPeriodThatHasEndedOutlastsClocksThatGoBack(t *testing.T) {
	const now = 1_800_000_000_000
	h := must(Open(new(disktest.Disk), nil))
	defer h.Close()
	for height, timeMs := range []uint64{0, now, now + 10, now + 20, now + 5, now + 15, now + 25} {
		check(must(h.Begin(&protocol.Header{Height: protocol.Height(height), TimeMs: timeMs})).Commit())
		if got := must(h.BoundaryAt(now+15, Leap{week, 2})).Last; height >= 3 && got != 2 {
			t.Fatalf("the period ended with block 2, and after block %d it ends with %d", height, got)
		}
	}
}

// N1351.
func TestBoundariesKeepTheirOrderAndNeverMoveOnceDecidedWhateverTheClocksDo(t *testing.T) {
	const now, blocks, probation = 1_800_000_000_000, 60, 6
	skews := []int64{0, 0, 0, 35, -35, 90, week.Milliseconds(), -week.Milliseconds(), now, -now}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1351))
		h := must(Open(new(disktest.Disk), nil))
		decided := map[uint64]protocol.Height{}
		var skew int64
		for height := range protocol.Height(blocks) {
			if random.IntN(4) == 0 {
				skew = skews[random.IntN(len(skews))]
			}
			check(must(h.Begin(&protocol.Header{Height: height, TimeMs: uint64(now + 10*int64(height) + skew)})).Commit())
			var earlier protocol.Height
			for timeMs := uint64(now); timeMs < now+10*blocks; timeMs += 7 {
				got := must(h.BoundaryAt(timeMs, Leap{32 * time.Millisecond, 2}, Leap{week, probation}))
				if want, is := decided[timeMs]; is && got.Last != want || got.Last < earlier {
					t.Fatalf("seed %d, block %d: %d is at %+v. It was at %d, and an earlier time is at %d", seed, height, timeMs-now, got, want, earlier)
				}
				earlier = got.Last
				if got.Decided <= height {
					decided[timeMs] = got.Last
				}
			}
		}
		if len(decided) == 0 {
			t.Errorf("seed %d: no boundary was decided", seed)
		}
		check(h.Close())
	}
}

// N1351.
func TestAWrongYearThatOutlastsItsProbationIsNotTakenForTheEndOfEveryPeriod(t *testing.T) {
	const now, future = 1_800_000_000_000, 4_000_000_000_000
	h := must(Open(new(disktest.Disk), nil))
	defer h.Close()
	for height, timeMs := range []uint64{0, now, now + 10, future, future + 10, future + 20, now + 50} {
		check(must(h.Begin(&protocol.Header{Height: protocol.Height(height), TimeMs: timeMs})).Commit())
		if before, after := must(h.BoundaryAt(now+5, Leap{week, 2})), must(h.BoundaryAt(now+60, Leap{week, 2})); before.Belied || after.Belied != (height == 6) {
			t.Errorf("after block %d, the boundaries are %+v and %+v", height, before, after)
		}
	}
}

// nextMinuteAfterFastBlocks has some blocks from 3 on dated an hour ahead, and returns where the next minute falls after each block up to 12.
func nextMinuteAfterFastBlocks(fast protocol.Height) (found []Boundary) {
	const now, hour, tip = 1_800_000_000_000, 3_600_000, 12
	h := must(Open(new(disktest.Disk), nil))
	defer h.Close()
	for height := range protocol.Height(tip + 1) {
		timeMs := now + 10*uint64(height)
		if height > 2 && height <= 2+fast {
			timeMs += hour
		}
		check(must(h.Begin(&protocol.Header{Height: height, TimeMs: timeMs})).Commit())
		found = append(found, must(h.BoundaryAt(now+60_000, Leap{10 * time.Minute, 3}, Leap{week, 20})))
	}
	return found
}

// N1351.
func TestClocksThatWereBrieflyFastEndNoPeriod(t *testing.T) {
	if got := nextMinuteAfterFastBlocks(3)[12]; got.Last != 12 {
		t.Errorf("a time that has not come is at %+v", got)
	}
}

// N1351. No rule can tell this from an outage. The period ends early, and at one height for good, so each sale is still in exactly one.
func TestClocksThatWereFastForLongEndAPeriodAtOneHeight(t *testing.T) {
	for height, got := range nextMinuteAfterFastBlocks(5)[6:] {
		if got.Last != 2 || got.Decided != 6 {
			t.Errorf("after block %d, the period ends at %+v", 6+height, got)
		}
	}
}
