package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/protocol"
)

// fleet is all the gates. Each line carries the calls of some, one at a time.
type fleet struct {
	office *child
	chain  *chain
	lines  []*line
	run    uint64 // the office's
	isAway bool   // so uploads are kept

	mu       sync.Mutex
	figures  office.Figures // that the books must come to
	rides    []uint32       // that each rider has paid for today
	due      returned
	answered []time.Duration
	outcomes map[string]string // by ID, of the taps in the window
	window   [2]time.Time      // a tenth of a second whose rows are checked
}

type line struct {
	gate.Office
	random *rand.Rand
	gates  []*stile
	kept   []keptUpload
}

type keptUpload struct {
	signed []byte
	to     uint32
}

type stile struct {
	key     protocol.Signer
	badge   gate.Badge
	segment uint64
	written uint32
	edition gate.Edition
	later   []gate.Record // for its next upload
}

func newFleet(ctx context.Context, o *child, c *chain) (*fleet, error) {
	f := &fleet{office: o, chain: c, rides: make([]uint32, *riders)}
	for n := range *connections {
		f.lines = append(f.lines, &line{Office: gate.NewOfficeClient(func() *gate.Agency { return o.agency }), random: rand.New(rand.NewPCG(*seed, uint64(n)))})
	}
	keys := gateKeys()
	badges := make([]gate.Badge, len(keys))
	parallel.EveryCore()(len(keys), func(n int) { badges[n] = gate.NewBadge(o.agency, keys[n]) })
	first := &stile{key: keys[0], badge: badges[0]}
	received, err := f.send(ctx, f.lines[0], new(gate.Upload).Sign(params.Chain(), first.key))
	if err == nil {
		err = f.askForStanding(ctx, f.lines[0], first)
	}
	f.run = received.Run
	for n, key := range keys {
		l := f.lines[n%len(f.lines)]
		l.gates = append(l.gates, &stile{key: key, badge: badges[n], segment: l.random.Uint64(), edition: first.edition})
	}
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, l := range f.lines {
		calls.Go(func() (err error) { // which connects, and has the office check each badge
			for i := 0; i < len(l.gates) && err == nil; i++ {
				err = f.askForStanding(ctx, l, l.gates[i])
			}
			return err
		})
	}
	return f, cmp.Or(err, calls.Wait())
}

func (f *fleet) send(ctx context.Context, l *line, signed []byte) (gate.Received, error) {
	began := time.Now()
	answer, err := l.Upload(ctx, signed)
	if err != nil {
		return gate.Received{}, fmt.Errorf("uploading: %w", err)
	}
	f.mu.Lock()
	f.answered = append(f.answered, time.Since(began))
	f.mu.Unlock()
	return gate.ParseReceived(agencyKey.Key(), signed, answer) // as it is: it says what is wrong
}

func (f *fleet) askForStanding(ctx context.Context, l *line, s *stile) error {
	signed, err := l.Standing(gate.WithBadge(ctx, s.badge), s.edition)
	if err != nil {
		return fmt.Errorf("asking for the standing: %w", err)
	}
	update, err := gate.ParseUpdate(f.office.agency, signed)
	if err != nil {
		return fmt.Errorf("reading the standing: %w", err)
	}
	s.edition = update.To
	return nil
}

// ride has the gates take turns at handing in so many taps, and then whatever they have left to say.
func (f *fleet) ride(ctx context.Context, taps, rate int) error {
	began := time.Now()
	f.answered = nil
	f.outcomes = map[string]string{}
	second := f.chain.now().Add(time.Second).Truncate(time.Second)
	f.window = [2]time.Time{second, second.Add(100 * time.Millisecond)}
	var made atomic.Int64
	lines, ctx := errgroup.WithContext(ctx)
	for _, l := range f.lines {
		lines.Go(func() error {
			for turn := 0; ; turn++ {
				count := 1 + int(l.random.ExpFloat64()*(float64(*perUpload)-0.5))
				before := int(made.Add(int64(count))) - count
				if before >= taps {
					break
				}
				if rate > 0 {
					await.Sleep(ctx, time.Until(began.Add(time.Duration(before)*time.Second/time.Duration(rate))))
				}
				s := l.gates[turn%len(l.gates)]
				err := f.report(ctx, l, s, min(count, taps-before))
				if err == nil && !f.isAway {
					err = f.askForStanding(ctx, l, s)
				}
				if err != nil {
					return err
				}
			}
			for _, s := range l.gates {
				if len(s.later) == 0 {
					continue
				}
				if err := f.report(ctx, l, s, 0); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return lines.Wait() // as it is: it says which call failed
}

func (f *fleet) report(ctx context.Context, l *line, s *stile, taps int) error {
	height := f.chain.height()
	upload := &gate.Upload{Time: f.chain.now(), Segment: s.segment, From: s.written, Completes: f.run, Sealed: height - protocol.MaxReorgDepth, Records: s.later}
	s.later = nil
	var paid []payment
	outcomes := map[string]string{}
	isListed := !upload.Time.Before(f.window[0]) && upload.Time.Before(f.window[1])
	for range taps {
		p, isPaid := l.tap(s, upload, height)
		outcome := "refused"
		if isPaid {
			paid = append(paid, p)
			outcome = "paid"
		}
		if isListed {
			outcomes[p.id.String()] = outcome
		}
	}
	s.written += 120 * uint32(len(upload.Records))
	upload.To = s.written
	f.chain.run(paid)
	f.mu.Lock()
	f.figures.Taps += int64(taps)
	f.figures.Refused += int64(taps - len(paid))
	f.figures.Paid.Count += int64(len(paid))
	f.figures.Paid.Amount += int64(len(paid)) * fare
	for _, p := range paid {
		f.rides[p.rider]++
	}
	maps.Copy(f.outcomes, outcomes)
	f.mu.Unlock()
	l.kept = append(l.kept, keptUpload{upload.Sign(params.Chain(), s.key), s.written})
	if f.isAway {
		return nil
	}
	return f.handIn(ctx, l)
}

func (f *fleet) handIn(ctx context.Context, l *line) error {
	for _, upload := range l.kept {
		received, err := f.send(ctx, l, upload.signed)
		if err != nil {
			return err
		}
		if received != (gate.Received{Run: f.run, Have: upload.to}) {
			return fmt.Errorf("after %d bytes of a journal the office says %+v", upload.to, received)
		}
	}
	l.kept = nil
	return nil
}

// comeBack has every line connect at once, and hand in all that it has kept.
func (f *fleet) comeBack(ctx context.Context) error {
	lines, ctx := errgroup.WithContext(ctx)
	for _, l := range f.lines {
		l.Office = gate.NewOfficeClient(func() *gate.Agency { return f.office.agency })
		lines.Go(func() error { return f.handIn(ctx, l) })
	}
	return lines.Wait() // as it is: it says which call failed
}

// tap adds the records that a gate makes of one.
func (l *line) tap(s *stile, upload *gate.Upload, height protocol.Height) (p payment, isPaid bool) {
	share := l.random.Float64()
	p.rider = uint32(share * share * float64(*riders))
	p.order = protocol.NewOrder(height, l.random.Uint32())
	ticket := protocol.Request{Kind: protocol.KindPay, From: riderKey(p.rider), To: payee, Amount: fare, Nonce: p.order.Try(0), Expiry: height + protocol.DefaultLifetime}
	for i := 0; i < len(ticket.Signature); i += 8 {
		binary.BigEndian.PutUint64(ticket.Signature[i:], l.random.Uint64())
	}
	p.id = ticket.ID(params.Chain())
	record := func(event gate.Event, code protocol.Code, details gate.Details) gate.Record {
		return gate.Record{Event: event, Time: upload.Time, ID: p.id, Payment: ticket, Code: code, Details: details}
	}
	opening := gate.OpeningID(l.random.Uint64() | 1)
	details := gate.Details{Opening: opening, Place: fmt.Sprint("stop", s.segment%10_000), Shown: upload.Time.Add(-time.Duration(l.random.IntN(5_000)) * time.Millisecond), Serial: 1_800_000_000}
	if *isCapped {
		details.Place = "|7"
	}
	sent := record(gate.Sent, "", gate.Details{})
	passed := record(gate.Passed, "", gate.Details{Opening: opening})
	switch luck := l.random.Float64() / *unusual; {
	case luck < 0.4:
		details.Opening = 0
		upload.Records = append(upload.Records, sent, record(gate.Declined, protocol.InsufficientFunds, details))
		return p, false
	case luck < 0.6:
		upload.Records = append(upload.Records, sent, record(gate.OpenedAtRisk, "", details), passed)
		s.later = append(s.later, record(gate.Settled, "", gate.Details{}))
	case luck < 1:
		upload.Records = append(upload.Records, sent, record(gate.Opened, "", details))
		s.later = append(s.later, passed)
	default:
		upload.Records = append(upload.Records, sent, record(gate.Opened, "", details), passed)
	}
	return p, true
}

func (f *fleet) waits() string {
	slices.Sort(f.answered)
	at := func(percent int) time.Duration {
		return f.answered[len(f.answered)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("%v (p50) and %v (p99)", at(50), at(99))
}

// checkRows compares the list of the window's taps with what the gates did.
func (f *fleet) checkRows(ctx context.Context) error {
	body, err := f.office.get(ctx, fmt.Sprint(office.TapsPath, "?from=", f.window[0].UTC().Format(time.RFC3339Nano), "&before=", f.window[1].UTC().Format(time.RFC3339Nano)))
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(body)).ReadAll()
	if err != nil || len(rows) != 1+len(f.outcomes) {
		return fmt.Errorf("the list has %d rows for %d taps: %v", len(rows)-1, len(f.outcomes), err)
	}
	id := slices.Index(rows[0], "id")
	outcome := slices.Index(rows[0], "outcome")
	for _, row := range rows[1:] {
		if want := f.outcomes[row[id]]; row[outcome] != want {
			return fmt.Errorf("the list has %v, want %q", row, want)
		}
	}
	return nil
}
