package sequencer

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestEachKindOfLossIsNoticed(t *testing.T) {
	view := machine.View{Final: protocol.BatchRef{Number: 7}}
	view.Seen = machine.Tip{Fork: 2, Height: 200}
	view.Known = machine.Cursor{Through: 136, Next: 5}
	for name, c := range map[string]struct {
		change func(*protocol.Header)
		want   string
	}{
		"nothing is lost":             {func(*protocol.Header) {}, ""},
		"only blocks that may go yet": {func(tip *protocol.Header) { tip.Height = 136 }, ""},
		"a final block":               {func(tip *protocol.Header) { tip.Height = 135 }, "ends at block 135"},
		"a final batch":               {func(tip *protocol.Header) { tip.Inbox.Batch.Number = 6 }, "lacks batch 7"},
		"an entry of the queue":       {func(tip *protocol.Header) { tip.Queue.Length = 4 }, "has 4 entries"},
		"only a reorg":                {func(tip *protocol.Header) { tip.Fork = 1 }, ""},
	} {
		tip := protocol.Header{Fork: 2, Height: 300}
		tip.Inbox.Batch = view.Final
		tip.Queue.Length = 5
		c.change(&tip)
		if got := missingFrom(&tip, &view); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
