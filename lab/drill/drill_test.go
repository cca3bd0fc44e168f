package drill

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/lab/drill/offline"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
)

func TestMain(m *testing.M) {
	offline.ServeIfDistrict()
	m.Run()
}

func small(t *testing.T) Config {
	return Config{Seed: 1, Scale: 0.002, BlockTime: 250 * time.Millisecond, Out: t.TempDir(), Local: devnet.Config{Binary: devnettest.Binary(t)}}
}

func TestEveryDrillKeepsItsPromises(t *testing.T) {
	if testing.Short() {
		t.Skip("each drill runs a cluster")
	}
	for _, drill := range All {
		t.Run(drill.Name, func(t *testing.T) {
			config := small(t)
			if drill.Name == "overload" { // TestOverloadUnderTheRaceDetector has the other build, and says why
				config.Local.Binary = devnettest.ShippedBinary(t)
			}
			if drill.Name == "offline" { // twelve hours of blocks would take too long with more base nodes, or the race detector in them
				config.Local = devnet.Config{Binary: devnettest.ShippedBinary(t), Base: 1}
				config.Production.Duration = 10 * time.Second
				config.IdleBlocks = 21_600
				config.Progress = func(p bench.Progress) { t.Log(p.Elapsed, p.Phase) }
			}
			if drill.Name == "years" { // its 5,000 blocks would take minutes with the race detector in ten nodes
				config.Local.Binary = devnettest.ShippedBinary(t)
			}
			if slices.Contains(onProduction, drill.Name) {
				t.Parallel() // they mostly wait for blocks, which cannot be fast-forwarded
				config = tiny(t)
			}
			verdict, err := drill.Run(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			if !verdict.OK || verdict.SpeedJudged {
				t.Error(verdict.Summary())
			}
			page, err := os.ReadFile(filepath.Join(config.Out, report.File))
			if err != nil || !strings.Contains(string(page), "<svg") {
				t.Errorf("the report has no plot: %v", err)
			}
		})
	}
}
