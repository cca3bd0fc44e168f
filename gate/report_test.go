package gate

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// farOffice takes time over each upload, and loses the connection if one takes 10 s.
type farOffice struct {
	*world
	perCall, perByte time.Duration
}

func (f farOffice) Upload(ctx context.Context, signed []byte) ([]byte, error) {
	const pingTimeout = 10 * time.Second
	takes := f.perCall + f.perByte*time.Duration(len(signed))
	if !await.Sleep(ctx, min(takes, pingTimeout)) || takes > pingTimeout {
		return nil, protocol.Unavailable
	}
	return f.world.Upload(ctx, signed)
}

// open starts a gate, and none of its tasks.
func (w *world) open(dir FS, office Office) *running {
	bulletin := must(OpenBulletin(BulletinConfig{Dir: dir, File: must(w.File(w.Context())), Office: office}))
	return &running{w: w, Gate: must(Open(Config{Dir: dir, Key: named("gate"), Bulletin: bulletin, Connect: func(*Agency) Operator { return w }}))}
}

// runOnce is one run of the command.
func (w *world) runOnce(dir FS, office Office, scan func(*running)) {
	g := w.open(dir, office)
	if scan != nil {
		scan(g)
	}
	_ = g.Finish(w.Context()) // a later run may do the rest
	if err := g.Close(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) countEvents(event Event) (count int) {
	w.with(func() {
		for _, record := range w.records {
			if record.Event == event {
				count++
			}
		}
	})
	return count
}

// G10.
func TestABacklogCrossesASlowLink(t *testing.T) {
	for _, bitsPerSecond := range []time.Duration{28_000, 2400} {
		inWorld(t, func(w *world) {
			const taps, tapSize = 700, 400
			g := w.open(new(disktest.Disk), farOffice{world: w, perByte: 8 * time.Second / bitsPerSecond})
			for i := range taps {
				g.expect(w.ride(i%100), confirmed)
			}
			ctx, cancel := context.WithTimeout(w.Context(), 2*taps*tapSize*8*time.Second/bitsPerSecond)
			defer cancel()
			if err := g.Run(ctx); err != nil || w.countEvents(Passed) != taps {
				w.Fatalf("at %d bit/s the office has %d taps (%v)", bitsPerSecond, w.countEvents(Passed), err)
			}
		})
	}
}

// G10.
func TestAGateThatRunsOnceForEachScanHandsInItsJournal(t *testing.T) {
	inWorld(t, func(w *world) {
		const taps = 150
		dir := new(disktest.Disk)
		office := farOffice{world: w, perCall: 50 * time.Millisecond}
		for i := range taps {
			w.runOnce(dir, office, func(g *running) { g.expect(w.ride(i%100), confirmed) })
		}
		if got := w.countEvents(Passed); got != taps {
			w.Fatalf("the office has %d taps", got)
		}
		w.loseBooks()
		for range 10 {
			w.runOnce(dir, office, nil)
		}
		if got := w.countEvents(Passed); got != taps || w.completed != w.run {
			w.Fatalf("an office that lost its books has %d taps", got)
		}
		time.Sleep(26 * time.Hour)
		w.runOnce(dir, office, nil)
		if left := len(w.open(dir, office).journal.list()); left != 1 {
			w.Fatalf("a day later it has %d segments", left)
		}
	})
}

func TestAGateThatRunsOnceForEachScanLearnsTheStandingAndSettles(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		w.runOnce(dir, w, nil)
		w.down = true
		w.runOnce(dir, w, func(g *running) { g.expect(w.ride(0), atRisk) })
		w.down = false
		w.runOnce(dir, w, nil)
		w.expectCharges(1)
	})
}

// scratched is a disk that cannot read the second page of its first segment.
type scratched struct {
	FS
	isBad *atomic.Bool
}

type scratchedFile struct {
	File
	isBad *atomic.Bool
}

func (s scratched) Open(name string) (File, error) {
	file, err := s.FS.Open(name)
	if err == nil && strings.HasPrefix(name, "0000000000-") {
		file = scratchedFile{file, s.isBad}
	}
	return file, err
}

func (s scratchedFile) ReadAt(p []byte, offset int64) (int, error) {
	if s.isBad.Load() && offset < 2*pageSize && offset+int64(len(p)) > pageSize {
		return 0, syscall.EIO
	}
	return s.File.ReadAt(p, offset)
}

// N1152.
func TestAPageThatCannotBeReadCostsOnlyItsRecords(t *testing.T) {
	const taps, perPage = 50, 12
	for _, fault := range []string{"at the start", "later", "passing"} {
		inWorld(t, func(w *world) {
			dir := scratched{new(disktest.Disk), new(atomic.Bool)}
			g := w.start(dir)
			w.with(func() { w.officeDown = true })
			for i := range taps {
				g.expect(w.ride(i), confirmed)
			}
			dir.isBad.Store(true)
			if fault == "at the start" {
				_ = g.stop()
				w.start(dir)
			}
			w.with(func() { w.officeDown = false })
			time.Sleep(time.Minute)
			least := taps - perPage
			if fault == "passing" {
				dir.isBad.Store(false)
				least = taps
			}
			if fault != "at the start" {
				time.Sleep(rereadTime)
			}
			if got := w.countEvents(Passed); got < least {
				w.Errorf("after a fault that is %s, the office has %d taps", fault, got)
			}
		})
	}
}

type slowStanding struct{ *world }

func (s slowStanding) Standing(ctx context.Context, from Edition) ([]byte, error) {
	if !await.Sleep(ctx, 20*time.Minute) {
		return nil, protocol.Unavailable
	}
	return s.world.Standing(ctx, from)
}

func TestTheStandingMayTakeLongToCome(t *testing.T) {
	inWorld(t, func(w *world) {
		if err := w.open(new(disktest.Disk), slowStanding{w}).config.Bulletin.Refresh(w.Context()); err != nil {
			w.Fatal(err)
		}
	})
}

// N1324.
func TestAFileWithNoNoteOfDeletionsIsReadWhole(t *testing.T) {
	agency := testAgency()
	file := must(agency.Sign(named("agency")))
	question := new(Upload).Sign(agency.Chain, named("gate"))
	shown := append(appendUint64(append(question[:len(question)-signatureSize], 0), Edition(7)), file...)
	got := must(RereadUpload(agency.Chain, appendSignature(shown, named("gate"), protocol.TopicJournal)))
	if string(got.File) != string(file) || got.Deleted != (Deleted{}) {
		t.Errorf("it is read as %+v and %q", got.Deleted, got.File)
	}
}
