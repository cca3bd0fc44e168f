package gate

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// scriptedOffice answers each path with what a test has put there.
type scriptedOffice struct {
	*testing.T
	agency  *Agency
	file    []byte
	answers sync.Map
	skew    atomic.Int64 // of its clock
}

func newScriptedOffice(t *testing.T) *scriptedOffice {
	o := &scriptedOffice{T: t, agency: testAgency()}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer, _ := o.answers.LoadOrStore(r.URL.Path, []byte{})
		w.Header().Set("Date", time.Now().Add(time.Duration(o.skew.Load())).UTC().Format(http.TimeFormat))
		_, _ = w.Write(answer.([]byte))
	}))
	server.Start()
	t.Cleanup(server.Close)
	o.agency.Office = server.URL
	o.file = must(o.agency.Sign(named("agency")))
	return o
}

func (o *scriptedOffice) open(dir FS) *Bulletin {
	return must(OpenBulletin(BulletinConfig{Dir: dir, File: o.file}))
}

func (o *scriptedOffice) whole(s Standing) Update {
	return Update{Chain: o.agency.Chain, Time: time.Now(), Height: 7, To: 1, Size: uint32(len(s)), Body: s}
}

func (o *scriptedOffice) offer(b *Bulletin, signed []byte, want error) {
	o.Helper()
	o.answers.Store(StandingPath, signed)
	if err := b.Refresh(o.Context()); !errors.Is(err, want) {
		o.Fatalf("%v, want %v", err, want)
	}
}

func TestTheStandingFollowsItsFlipsThroughPowerCuts(t *testing.T) {
	o := newScriptedOffice(t)
	random := rand.New(rand.NewPCG(1, 2))
	dir := new(disktest.Disk)
	b := o.open(dir)
	truth := Standing{0xff}
	update := o.whole(truth)
	for range 50 {
		o.offer(b, update.Sign(named("agency")), nil)
		if random.IntN(3) == 0 {
			dir = dir.AfterPowerCut(random)
			b = o.open(dir)
		}
		if !bytes.Equal(b.standing, truth) || b.Height(update.Time.Add(time.Minute)) != 37 {
			t.Fatalf("edition %d is %x, want %x", update.To, b.standing, truth)
		}
		next := append(slices.Clone(truth), make([]byte, random.IntN(40))...)
		for range random.IntN(20) {
			next.Flip(protocol.AccountIndex(random.IntN(8 * len(next))))
		}
		update.From = update.To
		update.To++
		update.Size = uint32(len(next))
		update.Body = next.Since(truth)
		truth = next
	}
}

func TestABadListChangesNothing(t *testing.T) {
	o := newScriptedOffice(t)
	dir := new(disktest.Disk)
	b := o.open(dir)
	good := o.whole(Standing{1})
	o.offer(b, good.Sign(named("agency")), nil)
	changed := func(change func(*Update)) []byte {
		update := o.whole(Standing{2})
		change(&update)
		return update.Sign(named("agency"))
	}
	flips := func(from Edition, body ...byte) []byte {
		return changed(func(u *Update) {
			u.From = from
			u.Body = body
		})
	}
	o.offer(b, []byte{}, protocol.BadSignature)
	o.offer(b, good.Sign(named("mallory")), protocol.BadSignature)
	o.offer(b, make([]byte, MaxUpdateSize+1), protocol.TooLarge)
	o.offer(b, changed(func(u *Update) { u.Chain[0]++ }), protocol.WrongChain)
	o.offer(b, changed(func(u *Update) { u.Time = good.Time.Add(-time.Second) }), protocol.Superseded)
	o.offer(b, changed(func(u *Update) { u.Size = 1 << 31 }), protocol.Malformed)
	o.offer(b, flips(1, 1, 8, 0), protocol.Malformed)
	o.offer(b, flips(9, 1, 0), protocol.Superseded)
	for _, b := range []*Bulletin{b, o.open(dir)} {
		if !b.InGoodStanding(0) || b.InGoodStanding(1) || b.InGoodStanding(1<<32-1) {
			t.Fatalf("the standing has become %x", b.standing)
		}
	}

	must(must(dir.Open(standingFileName)).WriteAt([]byte{0xff}, int64(frameHeadSize+updateHeadSize)))
	b = o.open(dir)
	if b.InGoodStanding(1) {
		t.Fatal("it believes a damaged file")
	}
	o.offer(b, good.Sign(named("agency")), nil)
	if !o.open(dir).InGoodStanding(0) {
		t.Fatal("the damaged file was not replaced")
	}
}

func TestOnlyTheAgencyReplacesItsFile(t *testing.T) {
	o := newScriptedOffice(t)
	dir := new(disktest.Disk)
	b := o.open(dir)
	update := o.whole(nil)
	update.Serial = 2
	announcement := update.Sign(named("agency"))
	later := *o.agency
	later.Fare = 3_00
	o.answers.Store(FilePath, must(later.Sign(named("agency"))))
	o.offer(b, announcement, protocol.Superseded)
	later.Serial = 2
	o.answers.Store(FilePath, must(later.Sign(named("mallory"))))
	o.offer(b, announcement, protocol.BadSignature)
	if b.Agency().Fare != 2_75 {
		t.Fatalf("the fare has become %v", b.Agency().Fare)
	}
	o.answers.Store(FilePath, must(later.Sign(named("agency"))))
	o.offer(b, announcement, nil)
	if b.Agency().Fare != 3_00 || o.open(dir.Synced()).Agency().Fare != 3_00 {
		t.Fatal("the new fare was not kept")
	}
}

// What is signed may be hostile too, since a gate's key can be stolen.
func FuzzNoInputPanics(f *testing.F) {
	agency := testAgency()
	update := Update{Chain: agency.Chain, From: 1, Size: 2, Body: []byte{3, 4, 0}}
	upload := Upload{To: 500, Records: []Record{{Event: OpenedAtRisk, Payment: protocol.Request{Kind: protocol.KindPay}}, {Event: Settled, Code: protocol.Spent}}}
	signed := upload.Sign(agency.Chain, named("gate"))
	f.Add(update.encode())
	f.Add(signed[:len(signed)-signatureSize])
	f.Add(must(agency.Sign(named("agency"))))
	f.Add([]byte(new(RideCode).Text(agency.Chain)))
	f.Fuzz(func(_ *testing.T, input []byte) {
		check(agency, string(input))
		_, _ = ParseHeartbeat(agency.Chain, appendSignature(slices.Clone(input), named("gate"), protocol.TopicHeartbeat), func(protocol.Key) bool { return true })
		decodeEntry(agency.Chain, input)
		readFrame(0, input)
		_, _ = ParseAgency(input)
		_, _ = ParseReceived(agency.Key, nil, input)
		_, _ = ParseUpload(agency.Chain, appendSignature(slices.Clone(input), named("gate"), protocol.TopicJournal), func(protocol.Key) bool { return true })
		if update, err := decodeUpdate(agency.Chain, input); err == nil {
			update.Apply(Standing{1})
		}
	})
}

// N1545.
func TestARewrittenStandingKeepsWhenItWasIssued(t *testing.T) {
	o := newScriptedOffice(t)
	dir := new(disktest.Disk)
	update := o.whole(Standing{0xff})
	update.Serial = max(1, o.agency.Serial)
	update.Time = update.Time.Truncate(time.Second)
	if err := o.open(dir).takeIfNewer(&update, update.Time); err != nil {
		t.Fatal(err)
	}
	later := update.Time.Add(time.Hour)
	for height := protocol.Height(100); height < 103; height++ {
		if err := dir.Remove(standingFileName); err != nil { // so that this copy is written afresh
			t.Fatal(err)
		}
		b := o.open(dir)
		b.noteHeight(later, height)
		got := o.open(dir)
		if !got.stamp.time.Equal(update.Time) {
			t.Errorf("it was issued at %v, want %v", got.stamp.time, update.Time)
		}
		if !bytes.Equal(got.standing, Standing{0xff}) || got.edition != b.edition || got.Height(later) != height {
			t.Errorf("edition %d is %x at %d, want %d, ff and %d", got.edition, got.standing, got.Height(later), b.edition, height)
		}
	}
}
