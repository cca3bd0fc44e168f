package ordering_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// No tap is judged from the conversion until the first survey has run. Four million taps are 64 blocks at 30,000 a second. Run it with -benchtime 1x.
func BenchmarkUpgrade(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c := newCrowd()
		for range 4_000_000 / tapsPerCommand {
			c.Apply(c.command())
		}
		m := machine.New(machine.Config{
			Genesis: c.genesis,
			Keyring: func() []protocol.Signer { return []protocol.Signer{scenario.Operator} },
			Cores:   parallel.Workers(4),
			Keep:    blob.InMemory,
			Audit:   machine.AuditAtOnce(parallel.Workers(4), nil),
		})
		b.StartTimer()
		estate, err := c.Estate()
		if err == nil {
			err = m.Inherit(estate)
		}
		survey := &machine.Survey{Tip: machine.Tip{Height: 1}, Landings: []machine.Landing{{Batch: 1, Height: 2}}}
		if result := m.Apply(machine.Encode(0, &machine.Step{Survey: survey})); err != nil || result != nil {
			b.Fatal(err, result)
		}
	}
}
