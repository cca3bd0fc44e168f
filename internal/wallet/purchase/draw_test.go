package purchase

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAWalletCountsOnOnlyWhileThatIsSafe(t *testing.T) {
	last := protocol.NewOrder(900, 7)
	plain := protocol.NewPlainOrder(5000, 7)
	at := func(height protocol.Height) *protocol.Height { return &height }
	for name, c := range map[string]struct {
		drawing Drawing
		want    protocol.Order
	}{
		"a first order":                    {Drawing{Height: 1000}, protocol.NewOrder(1000, 42)},
		"the next of a run":                {Drawing{Height: 1000, Last: &last, Opening: at(0)}, last.Next()},
		"a run that has ended":             {Drawing{Height: 1000, Last: &last, Opening: at(0), RunEnded: true}, protocol.NewOrder(1000, 42)},
		"a run that is too old":            {Drawing{Height: 900 + RunLife, Last: &last, Opening: at(0)}, protocol.NewOrder(900+RunLife, 42)},
		"a run from a false height":        {Drawing{Height: 859, Last: &last, Opening: at(0)}, protocol.NewOrder(859, 42)},
		"an account not known to be open":  {Drawing{Height: 1000, Last: &last}, protocol.NewOrder(1000, 42)},
		"an account that is about to open": {Drawing{Height: 1000, Last: &last, Opening: at(1050)}, protocol.NewOrder(1050, 42)},
		"a height beyond any order":        {Drawing{Height: 1 << 40}, protocol.NewOrder(protocol.MaxOrderHeight, 42)},
		"a release's plain run":            {Drawing{Height: 1000, Last: &plain, Opening: at(0)}, protocol.NewOrder(1000, 42)},
	} {
		c.drawing.Random = 42
		if got := Draw(c.drawing); got != c.want {
			t.Errorf("%s: got %d.%d, not %d.%d", name, got.Height(), got.Number(), c.want.Height(), c.want.Number())
		}
	}
}

func TestOrdersAreDrawnAtTheHeightOfAnOperatorThatIsCutOff(t *testing.T) {
	tip := &protocol.Header{Height: 5000}
	tip.Inbox.BatchClock = 900
	for said, want := range map[protocol.Height]protocol.Height{1 << 40: 5000, 4990: 5000, 1000: 1000, 0: 900} {
		if got := TapHeight(tip, said); got != want {
			t.Errorf("told %d, it draws at %d, not %d", said, got, want)
		}
	}
}

func TestAGuessOfTheHeightTrailsTheClockByHalfADay(t *testing.T) {
	const day = 24 * time.Hour
	for since, want := range map[time.Duration]protocol.Height{-day: 1000, 0: 1000, day / 2: 1000, day: 22_600, 7 * day: 281_800} {
		if got := GuessHeight(1000, since, 2*time.Second); got != want {
			t.Errorf("after %v it guesses %d, not %d", since, got, want)
		}
	}
}
