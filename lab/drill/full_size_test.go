package drill

import (
	"flag"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Only the full size is evidence for P9 and P10. It is off for the time and the machine that it takes. Turn it on
// before a release. This test has not been run so, and nothing was measured with it (journal/bugs/D13).
var atFullSize = flag.Bool("full-size", false, "run the drills behind P9 and P10 at full size, which takes hours, 32 quiet cores and 90 GB of disk")

// These three are the evidence for P9 and P10.
func TestTheLockoutAndTheSoaksPassAtFullSize(t *testing.T) {
	knownbug.Open(t, "D13")
	if !*atFullSize {
		t.Skip("it runs only with -full-size")
	}
	for _, drill := range All {
		if drill.Name != "lockout" && drill.Name != "soak-lanes" && drill.Name != "soak-honest" {
			continue
		}
		t.Run(drill.Name, func(t *testing.T) {
			verdict, err := drill.Run(t.Context(), Config{
				Seed:       1,
				Scale:      1,
				BlockTime:  protocol.DefaultBlockTime,
				Out:        t.TempDir(),
				Production: Production{Replicas: 1, Cores: 20},
				Local:      devnet.Config{Binary: devnettest.ShippedBinary(t)},
			})
			if err != nil {
				t.Fatal(err)
			}
			if !verdict.OK || verdict.SpeedMissed > 0 {
				t.Error(verdict.Summary())
			}
		})
	}
}
