package gate

import (
	"context"
	"errors"
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// cramped is a disk that has room for so many bytes of each segment.
type cramped struct {
	FS
	room int64
}

type crampedFile struct {
	File
	room int64
}

func (c cramped) Create(name string) (File, error) {
	file, err := c.FS.Create(name)
	if err == nil && strings.HasSuffix(name, ".journal") {
		file = crampedFile{file, c.room}
	}
	return file, err
}

func (c crampedFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > c.room {
		return 0, syscall.ENOSPC
	}
	return c.File.WriteAt(p, offset)
}

func (c crampedFile) Reserve(end, bytes int64) error {
	_, err := c.WriteAt(make([]byte, bytes), end)
	return err
}

func TestARealFileTakesTheRoomThatItReserves(t *testing.T) {
	const room = 1 << 20
	dir := t.TempDir()
	file := must(disk.Dir(dir).Create("journal"))
	var info syscall.Stat_t
	err := errors.Join(file.(Reserver).Reserve(0, room), file.Sync(), syscall.Stat(dir+"/journal", &info), file.Close())
	if err != nil || info.Blocks*512 < room {
		t.Errorf("it has %d blocks: %v", info.Blocks, err)
	}
}

// N1154.
func TestADiskThatFillsGivesNoSecondPassage(t *testing.T) {
	for room := int64(0); room < 2000; room += 40 {
		inWorld(t, func(w *world) {
			dir := new(disktest.Disk)
			r := w.ride(0)
			passages := 0
			for _, each := range []FS{cramped{dir, room}, cramped{dir, 0}, dir, dir} {
				if w.open(each, w).show(r).Open {
					passages++
				}
			}
			if passages != 1 {
				w.Errorf("with room for %d bytes it opens %d times", room, passages)
			}
		})
	}
}

// N1155.
func TestAGateWhoseCountHasRunAheadLetsTheOperatorJudgeANewTicket(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		w.runOnce(dir, w, nil)
		time.Sleep(30 * time.Hour)
		w.began = time.Now() // the chain has stood still
		w.open(dir, w).expect(w.ride(0), confirmed)
	})
}

// trailing is an operator that goes by a height of its own.
type trailing struct {
	*world
	height func() protocol.Height
}

func (o trailing) Terms(context.Context) (protocol.Params, protocol.Height, error) {
	return protocol.Params{}, o.height(), nil
}

func (o trailing) SendAdmit(ticket []byte, attempt client.Attempt, deadline time.Time, done func(protocol.Position, error)) {
	if must(protocol.DecodeTicket(o.agency.Chain, ticket)).Request.Expiry > o.height()+protocol.MaxTapLifetime {
		done(0, protocol.TooEarly)
		return
	}
	o.world.SendAdmit(ticket, attempt, deadline, done)
}

// N1156. Riders date their tickets by the clock.
func TestATicketThatIsTooEarlyRidesAtRiskOnlyWhileTheOperatorStandsStill(t *testing.T) {
	inWorld(t, func(w *world) {
		const stall = 1800
		g := w.open(new(disktest.Disk), w)
		if err := g.config.Bulletin.Refresh(w.Context()); err != nil {
			w.Fatal(err)
		}
		g.operator = trailing{w, func() protocol.Height { return max(firstHeight, w.height()-stall) }}
		go g.watchOperator(w.Context(), newJitter())
		for rider := range 11 {
			time.Sleep(5 * time.Minute)
			g.expect(w.ride(rider), atRisk)
		}
		time.Sleep(5*time.Minute + 20*time.Second)
		g.expect(w.ride(20), protocol.TooEarly)
	})
}

func (w *world) loseBooks() {
	w.run++
	w.records = nil
	clear(w.have)
}

// N1157.
func TestABacklogIsKeptForADayAfterItIsHandedIn(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		w.officeDown = true
		w.runOnce(dir, w, func(g *running) { g.expect(w.ride(0), confirmed) })
		time.Sleep(30 * time.Hour)
		w.officeDown = false
		w.runOnce(dir, w, nil)
		time.Sleep(24 * time.Hour)
		w.runOnce(dir, w, nil)
		w.loseBooks()
		w.runOnce(dir, w, nil)
		w.expectEvents(Sent, Opened, Passed)
	})
}

// G10.
func TestAGateThatRunsOnceForEachScanReachesAFarOffice(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		for rider := range 15 {
			w.runOnce(dir, farOffice{world: w, perCall: 1100 * time.Millisecond}, func(g *running) { g.expect(w.ride(rider), confirmed) })
		}
		if got := w.countEvents(Passed); got != 15 {
			w.Fatalf("the office has %d taps", got)
		}
	})
}

// N1158.
func TestAGateTellsEachRunOfTheOfficeWhichPassagesItHasDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		w.runOnce(dir, w, func(g *running) { g.expect(w.ride(0), confirmed) })
		expiry := w.records[0].Payment.Expiry
		had := maps.Clone(w.have)
		time.Sleep(26 * time.Hour)
		w.runOnce(dir, w, nil) // it hears the height
		w.runOnce(dir, w, nil)
		w.loseBooks()
		w.runOnce(dir, w, nil)
		if got := w.deleted; got.Expiry != expiry || got.Size == 0 || got.Size != had[got.Segment] {
			w.Errorf("it says %+v of a ticket that expired at %d", got, expiry)
		}
		must(must(dir.Open(deletedName)).WriteAt([]byte("damage"), frameHeadSize))
		if got := w.open(dir, w).deleted(); got != w.deleted {
			w.Errorf("with one copy of its note damaged it says %+v", got)
		}
		must(must(dir.Open(deletedCopyName)).WriteAt([]byte("damage"), frameHeadSize))
		w.loseBooks()
		w.runOnce(dir, w, nil)
		if got := w.deleted; got.Expiry < expiry || got.Size <= had[got.Segment] {
			w.Errorf("with its note damaged it says %+v", got)
		}
	})
}

// N1311.
func TestASlowDiskIsNoOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		used := w.ride(0)
		w.newGate().expect(used, confirmed)
		g := w.open(&disktest.Disk{Fault: func() error {
			time.Sleep(DefaultPatience)
			return nil
		}}, w)
		g.operator = punctual{w}
		g.expect(used, protocol.AlreadyUsed)
	})
}

// punctual is a line that sends no tap after its deadline.
type punctual struct{ *world }

func (o punctual) SendAdmit(ticket []byte, attempt client.Attempt, deadline time.Time, done func(protocol.Position, error)) {
	if time.Until(deadline) <= 0 {
		done(0, protocol.Unavailable)
		return
	}
	o.world.SendAdmit(ticket, attempt, deadline, done)
}

// N1313.
func TestAGateSoonNoticesThatAShortOutageIsOver(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		for rider := range 20 {
			w.with(func() { w.down = true })
			w.unconnected.Store(true)
			g.expect(w.ride(rider), atRisk)
			time.Sleep(400 * time.Millisecond)
			w.with(func() { w.down = false })
			w.unconnected.Store(false)
			time.Sleep(400 * time.Millisecond)
			g.expect(w.ride(rider), confirmed)
			time.Sleep(time.Minute)
		}
	})
}

// N1314. Phones that have a signal date their tickets by the chain's last block.
func TestRidersPassThroughTwelveHoursWithNoBlock(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		w.runOnce(dir, w, nil)
		w.down = true
		w.officeDown = true
		for hour := range 12 {
			time.Sleep(time.Hour)
			w.began = time.Now()
			g := w.open(dir, w)
			g.expect(w.ride(hour), atRisk)
			g.expect(w.ride(hour, func(p *protocol.Request) { p.Expiry = w.height() + MinLife - 1 }), ShortTicket)
		}
	})
}

// N1316.
func TestAClockThatWasAheadCostsAGateNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		used := w.ride(0)
		for _, r := range []ride{used, w.ride(1)} {
			w.runOnce(dir, w, func(g *running) { g.expect(r, confirmed) })
		}
		ahead := 48 * time.Hour
		config := w.open(dir, w).config
		config.Now = func() time.Time { return time.Now().Add(ahead) }
		g := &running{w: w, Gate: must(Open(config))}
		_ = g.Report(w.Context()) // the office's records are looked at below
		ahead = 0
		w.down = true
		g.expect(used, protocol.AlreadyUsed)
		w.loseBooks()
		_ = g.Report(w.Context()) // likewise
		w.expectEvents(Sent, Opened, Passed, Sent, Opened, Passed, Shut)
	})
}

// N1317.
func TestAGateThatRunsBrieflySettlesAFareBehindManyThatAreUncovered(t *testing.T) {
	inWorld(t, func(w *world) {
		const uncovered = 70
		dir := new(disktest.Disk)
		w.runOnce(dir, w, nil)
		w.down = true
		w.runOnce(dir, w, func(g *running) {
			for rider := range uncovered {
				g.expect(w.ride(rider), atRisk)
				w.balances[riders()[rider].Key()] = 0
			}
			g.expect(w.ride(uncovered), atRisk)
		})
		w.down = false
		for range 3 {
			w.runOnce(dir, w, nil)
		}
		w.expectCharges(1)
	})
}

// distant is a line that takes a while to open.
type distant struct {
	*world
	openAt time.Time
}

func (o distant) Starting() bool { return time.Now().Before(o.openAt) }

func (o distant) SendAdmit(ticket []byte, attempt client.Attempt, deadline time.Time, done func(protocol.Position, error)) {
	time.Sleep(min(time.Until(o.openAt), time.Until(deadline)))
	punctual{o.world}.SendAdmit(ticket, attempt, deadline, done)
}

// N1321.
func TestAGatesFirstDialIsNoOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		used := w.ride(0)
		w.newGate().expect(used, confirmed)
		for dial, want := range map[time.Duration]protocol.Code{time.Second: protocol.AlreadyUsed, time.Hour: NoStanding} {
			g := w.open(new(disktest.Disk), w)
			g.operator = distant{w, time.Now().Add(dial)}
			g.expect(used, want)
		}
	})
}

// N1375.
func TestAGateSoonNoticesThatItsLineIsBackAfterALongOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		for rider := range 20 {
			w.with(func() { w.down = true })
			w.unconnected.Store(true)
			g.expect(w.ride(rider), atRisk)
			time.Sleep(time.Minute)
			w.with(func() { w.down = false })
			w.unconnected.Store(false)
			time.Sleep(400 * time.Millisecond)
			g.expect(w.ride(rider), confirmed)
		}
	})
}

// N1374.
func TestAClockThatIsAheadKillsNoUncoveredFare(t *testing.T) {
	inWorld(t, func(w *world) {
		_, height, _ := w.Terms(w.Context())
		fares := []*protocol.Request{{Amount: 1_000_00, Expiry: height + MinLife}, {Amount: 1_000_00, Expiry: height + LastChance}}
		sent := must(WorthSending(w.Context(), w, height+MinLife, fares, func(fare *protocol.Request) *protocol.Request { return fare }))
		if len(sent) != 1 || sent[0] != fares[1] {
			w.Errorf("it sends %d fares, and one is at its last chance", len(sent))
		}
	})
}
