package gate

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

func TestItBuildsFor32BitARM(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", ".")
	build.Env = append(os.Environ(), "GOOS=linux", "GOARCH=arm", "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// The collector lets the heap grow to twice what is live, and the program itself takes some.
func TestTheFullestGateFitsIn128MiB(t *testing.T) {
	const mostLive = 48 << 20
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := live()
	agency := testAgency()
	dir := disk.Dir(t.TempDir())
	bulletin := must(OpenBulletin(BulletinConfig{Dir: dir, File: must(agency.Sign(named("agency")))}))
	bulletin.apply(&Update{Time: time.Now(), To: 1, Size: MaxStandingSize, Body: make([]byte, MaxStandingSize)})
	m := newMemory()
	for i := range uint64(MaxUnsettled) {
		e := entry{Record: Record{Event: OpenedAtRisk}}
		appendUint64(e.ID[:0], i)
		appendUint64(e.Payment.From[:0], i)
		m.apply(&e, place{})
		e.Event = Passed
		m.apply(&e, place{})
	}
	used := live() - before
	t.Logf("%d fares and the standing of %d accounts take %d KiB", len(m.unsettled), 8*len(bulletin.standing), used>>10)
	if used > mostLive {
		t.Fatalf("that is over %d MiB", mostLive>>20)
	}
}
