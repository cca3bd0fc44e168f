package gate

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAGateChecksACodeBeforeItCharges(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		now := time.Now()
		good := w.ride(0)
		forged := good
		forged.ticket.Request.Expiry--
		unproved := good
		unproved.ticket.PayerProof[0] ^= 1
		copied := good
		copied.payer = riders()[1]
		photograph := NewRideCode(good.chain, good.payer, good.ticket, now.Add(-time.Hour), nil)
		photograph.Time = now
		for text, want := range map[string]protocol.Code{
			"hello":                    protocol.Malformed,
			strings.Repeat("A", 1<<20): protocol.TooLarge,
			w.ride(0, func(p *protocol.Request) { p.To = p.From }).textAt(now):              WrongPayee,
			w.ride(0, func(p *protocol.Request) { p.Amount++ }).textAt(now):                 WrongFare,
			w.ride(0, func(p *protocol.Request) { p.Amount-- }).textAt(now):                 WrongFare,
			w.ride(0, func(p *protocol.Request) { p.Kind = protocol.KindBurn }).textAt(now): protocol.WrongKind,
			forged.textAt(now):                              protocol.BadSignature,
			unproved.textAt(now):                            protocol.BadPayerProof,
			copied.textAt(now):                              protocol.BadSignature,
			photograph.Text(good.chain):                     protocol.BadSignature,
			good.textAt(now.Add(-MaxCodeAge - time.Second)): StaleCode,
			good.textAt(now.Add(MaxCodeAge + time.Second)):  StaleCode,
			good.textAt(time.UnixMilli(-1 << 63)):           StaleCode,
		} {
			g.Show(text, func(v Verdict) {
				if v.Open || v.Code != want || want == StaleCode && !strings.Contains(v.Message, "clock") {
					w.Errorf("%+v, want %v", v, want)
				}
			})
		}
		w.expectCharges(0)
		g.expect(good, confirmed)
		g.expect(good, protocol.AlreadyUsed)
		w.newGate().expect(good, protocol.AlreadyUsed)
		g.expect(w.ride(110), protocol.InsufficientFunds)
		w.expectCharges(1)
	})
}

func TestOnlyTheFirstRiderWaitsForAnOperatorThatIsDown(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		w.with(func() { w.down = true })
		began := time.Now()
		for rider := range 5 {
			g.expect(w.ride(rider), atRisk)
		}
		if waited := time.Since(began); waited != DefaultPatience || g.Status() != (Status{Unsettled: 5}) {
			w.Fatalf("five riders waited %v in all, and the gate's status is %+v", waited, g.Status())
		}
		w.with(func() { w.down = false })
		time.Sleep(10 * time.Second)
		g.expect(w.ride(0), confirmed)
		w.expectCharges(6)
	})
}

func TestAnOutageLastsUntilTapsCanBeSent(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		w.with(func() { w.down = true })
		w.unconnected.Store(true)
		if g.Status().Online {
			w.Fatal("a gate with no connection says that it is online")
		}
		g.expect(w.ride(0), atRisk)
		w.with(func() { w.down = false }) // it answers questions
		time.Sleep(10 * time.Second)
		g.expect(w.ride(1), atRisk)
		w.unconnected.Store(false)
		time.Sleep(10 * time.Second)
		g.expect(w.ride(2), confirmed)
	})
}

func TestWhoMayRideAtRisk(t *testing.T) {
	inWorld(t, func(w *world) {
		w.agency.Limits.KeyAtGate = 2
		w.agency.Limits.Gate = 5
		dir := new(disktest.Disk)
		g := w.start(dir)
		paid := w.ride(9)
		g.expect(paid, confirmed)
		w.with(func() { w.down = true })
		g.expect(paid, protocol.AlreadyUsed)
		g.expect(w.ride(9, func(p *protocol.Request) { p.Nonce = paid.ticket.Request.Nonce + 1 }), protocol.AlreadyUsed)

		stranger := w.ride(110)
		g.expect(stranger, NoStanding)
		for _, pass := range []*Pass{nil, w.ride(0).pass, NewPass(stranger.chain, stranger.payer, stranger.payer.Key(), 0)} {
			stranger.pass = pass
			g.expect(stranger, NoPass)
		}
		living := func(blocks protocol.Height) func(*protocol.Request) {
			return func(p *protocol.Request) { p.Expiry = w.height() + blocks }
		}
		g.expect(w.ride(0, func(p *protocol.Request) { p.Expiry = w.height() - 1 }), protocol.Expired)
		g.expect(w.ride(0, living(MinLife-1)), ShortTicket)
		g.expect(w.ride(0, living(43_241)), protocol.TooEarly)
		g.expect(w.ride(0, func(p *protocol.Request) { p.Nonce = protocol.NewOrder(w.height()+129, 0).Try(0) }), protocol.TooEarly)
		g.expect(w.ride(0, living(MinLife)), atRisk)
		g.expect(w.ride(0, living(43_240)), atRisk)
		g.expect(w.ride(0), KeyLimit)

		// It starts with no network, and has forgotten nothing.
		w.with(func() { w.officeDown = true })
		_ = g.stop()
		g = w.start(dir.Synced())
		g.expect(paid, protocol.AlreadyUsed)
		g.expect(w.ride(0), KeyLimit)
		for rider := range 3 {
			g.expect(w.ride(1+rider), atRisk)
		}
		g.expect(w.ride(4), GateLimit)
	})
}

func TestACrowdCannotPassALimit(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		w.with(func() { w.down = true })
		var opened atomic.Int64
		var crowd sync.WaitGroup
		copied := w.ride(1)
		for range 10 {
			for _, r := range []ride{w.ride(0), copied} {
				crowd.Go(func() {
					if g.show(r).Open {
						opened.Add(1)
					}
				})
			}
		}
		crowd.Wait()
		if want := int64(DefaultLimits.KeyAtGate + 1); opened.Load() != want {
			w.Fatalf("it opened %d times, want %d", opened.Load(), want)
		}
	})
}

func TestARiderWhoWasChargedAndKeptOutGetsThroughLater(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		r := w.ride(0)
		r.pass = nil
		w.with(func() { w.mute = true })
		g.expect(r, NoPass)
		w.expectCharges(1)
		w.with(func() { w.mute = false })
		time.Sleep(time.Minute)
		g.expect(r, confirmed)
	})
}

// The power fails before each operation on the disk in turn, and then just before the barrier moves.
func TestAPowerCutNeverLeavesARiderChargedAndRefused(t *testing.T) {
	const atTheBarrier = 8
	for _, mute := range []bool{false, true} {
		for trial := range uint64(4 * (atTheBarrier + 1)) {
			inWorld(t, func(w *world) {
				cut := int64(trial / 4)
				var left atomic.Int64
				left.Store(1 << 30)
				dir := &disktest.Disk{Fault: func() error {
					if left.Add(-1) < 0 {
						return errors.New("no power")
					}
					return nil
				}}
				g := w.start(dir)
				_ = g.stop()
				w.with(func() { w.mute = mute })
				left.Store(cut)
				r := w.ride(0)
				passed := false
				g.Show(r.textAt(time.Now()), func(v Verdict) {
					passed = v.Open && cut != atTheBarrier
					if cut == atTheBarrier {
						left.Store(0)
					}
				})
				undisturbed := left.Load() >= 0

				w.with(func() { w.mute = false })
				g = w.start(dir.AfterPowerCut(rand.New(rand.NewPCG(trial, 0))))
				if !passed && !g.show(r).Open {
					w.Fatalf("after a cut at step %d she is refused", cut)
				}
				if !passed || undisturbed {
					g.expect(r, protocol.AlreadyUsed)
				}
				time.Sleep(time.Minute)
				w.expectCharges(1)
				openings := 0
				w.with(func() {
					for _, record := range w.records {
						if record.Event == Opened || record.Event == OpenedAtRisk {
							openings++
						}
						if record.Event == Settled && record.Code != "" {
							w.Errorf("after a cut at step %d the fare was settled with another attempt: %v", cut, record.Code)
						}
					}
				})
				if openings != 1 || g.Status().Unsettled != 0 {
					w.Fatalf("after a cut at step %d the office knows of %d openings, and the gate has %+v", cut, openings, g.Status())
				}
			})
		}
	}
}

func TestAGateWhoseDiskFailsStaysShutAndSaysSo(t *testing.T) {
	inWorld(t, func(w *world) {
		var broken atomic.Bool
		full := errors.New("the disk is full")
		g := w.start(&disktest.Disk{Fault: func() error { return map[bool]error{true: full}[broken.Load()] }})
		broken.Store(true)
		g.expect(w.ride(0), OutOfOrder)
		w.expectCharges(0)
		time.Sleep(time.Minute)
		if err := g.stop(); !errors.Is(err, full) {
			w.Fatalf("Run returned %v", err)
		}
	})
}

func TestDamageToAJournalCostsOnlyWhatItHits(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		g := w.start(dir)
		w.with(func() { w.down = true })
		for rider := range 10 {
			g.expect(w.ride(rider), atRisk)
		}
		_ = g.stop()
		third := g.memory.due(0, 3)[2].at
		for _, name := range g.journal.last().files() {
			must(must(dir.Open(name)).WriteAt([]byte("damage"), int64(third.offset)))
		}
		w.with(func() { w.down = false })
		w.start(dir).expect(w.ride(20), confirmed)
		time.Sleep(time.Minute)
		w.expectCharges(9 + 1)
	})
}
