package office

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxEditions is how many editions a gate may be behind, and still be sent only what has changed.
const maxEditions = 20_000

// A whole standing of over smallStanding bytes is signed once in wholeRounds.
const (
	smallStanding = 64 << 10
	wholeRounds   = 6
)

var standingKey = tableState.key([]byte("standing"))

// publisher keeps the editions of the standing. They are on disk, or each start would have every gate fetch it whole.
type publisher struct {
	mu         sync.Mutex
	standing   gate.Standing
	edition    gate.Edition
	wasGood    gate.Standing         // whoever has had standing in this run, until the books are whole
	steps      []step                // oldest first
	inherited  int                   // how many gates the last run's edition counts
	listed     map[protocol.Key]bool // each gate that this run's list has named, until the books are whole
	roster     map[protocol.Key]bool // each gate that has been listed since the books were first whole
	rosterSize atomic.Int64
	ages       ages
	current    atomic.Pointer[publication]
}

// ages dates the editions that the books have forgotten. It goes by the gates' uploads, so it stands still while none can show a loss.
type ages struct {
	Forgotten arrival // what Halfway was before, so none of those was issued later
	Halfway   arrival // the last upload when the editions last came to a multiple of half of maxEditions
}

// step leads from one edition to the next.
type step struct {
	number uint64
	from   gate.Edition
	flips  []byte // none once the whole standing is shorter
}

// publication is what gates are told until the next.
type publication struct {
	update       gate.Update // but for its From and Body
	hasExits     bool
	laps         int64 // of catching up
	isWhole      bool  // the books were
	hasEveryGate bool
	bars         func() []byte // signed
	entered      arrival       // the last upload that it takes into account
	steps        []step
	whole        func() []byte // signed
	wholeOf      gate.Update   // what that is, but for its Body
}

func (o *Office) loadEditions() error {
	p := &o.publisher
	stored, err := o.store.get(standingKey)
	if stored != nil {
		p.edition = gate.Edition(binary.BigEndian.Uint64(stored))
		p.standing = stored[8:]
	}
	p.inherited = p.edition.Gates()
	p.listed = map[protocol.Key]bool{}
	var roster []protocol.Key
	err = errors.Join(err, o.store.getState("ages", &p.ages), o.store.getState("roster", &roster))
	p.roster = map[protocol.Key]bool{}
	for _, key := range roster {
		p.roster[key] = true
	}
	p.rosterSize.Store(int64(len(p.roster)))
	return errors.Join(err, o.store.scan(tableEditions, nil, func(key, value []byte) bool {
		p.steps = append(p.steps, step{
			number: binary.BigEndian.Uint64(key),
			from:   gate.Edition(binary.BigEndian.Uint64(value)),
			flips:  slices.Clone(value[8:]),
		})
		return true
	}))
}

// publish goes by the last view of the chain, so rides and debts count while no base node answers.
func (o *Office) publish() error {
	p := &o.publisher
	p.mu.Lock()
	defer p.mu.Unlock()
	view := o.view.Load()
	if view == nil {
		view = o.lastSight.alone()
	}
	if view.Time.IsZero() || !view.hasExits && p.edition == 0 {
		return nil
	}
	laps := o.lapsDone(view) // before the standing, which then has all that it stands for
	isWhole := o.catchUp.isWhole.Load()
	hasEveryGate := o.catchUp.hasEveryGate.Load()
	entered := o.books.summary().Entered
	agency := o.Agency()
	limit := agency.Limits.Key
	if !view.Orders { // a debt could not be repaid
		limit = 0
	}
	standing, err := o.riders.standing(limit)
	if err != nil {
		return err
	}
	if !view.hasExits { // whoever had no standing may be exiting, so nobody gains any
		for i := range standing {
			if i < len(p.standing) {
				standing[i] &= p.standing[i]
			} else {
				standing[i] = 0
			}
		}
	}
	var wasGood gate.Standing
	if !isWhole {
		p.wasGood = union(p.wasGood, p.standing)
		wasGood = p.wasGood
	}
	isReviewed := laps == o.catchUp.lap.Load()
	enrolled := o.config.Gates()
	gates := p.countGates(enrolled, isWhole)
	ever := len(p.roster)
	if isWhole || ever > 0 {
		for key := range enrolled {
			p.roster[key] = true
		}
		p.rosterSize.Store(int64(len(p.roster)))
	}
	if p.edition == 0 || gates != p.edition.Gates() || len(p.roster) > ever || !slices.Equal(standing, p.standing) {
		c := o.store.begin()
		if len(p.roster) > ever {
			c.setState("roster", slices.Collect(maps.Keys(p.roster)))
		}
		if err := p.advance(c, standing, gate.NewEdition(gates, len(p.roster)), entered); err != nil {
			return err
		}
		if err := o.store.sync(); err != nil {
			return err
		}
	}
	update := gate.Update{Chain: o.chain, Time: view.Time, Height: view.Height, Serial: agency.Serial, To: p.edition, Size: uint32(len(standing))}
	whole := update
	whole.Body = p.standing
	next := &publication{update: update, hasExits: view.hasExits, laps: laps, isWhole: isWhole, entered: entered, steps: p.steps, wholeOf: update}
	next.hasEveryGate = hasEveryGate
	next.whole = sync.OnceValue(func() []byte { return whole.Sign(o.config.Key) })
	next.bars = sync.OnceValue(func() []byte {
		bars := update
		bars.From = gate.OnlyBars
		bars.To = gate.OnlyBars
		barred := o.riders.bars(len(standing), limit, isReviewed)
		for i := 0; isReviewed && i < min(len(wasGood), len(standing)); i++ {
			barred[i] |= wasGood[i] &^ standing[i]
		}
		bars.Body = barred.Since(nil)
		return bars.Sign(o.config.Key)
	})
	if last := p.current.Load(); last != nil && next.mayShareWhole(last, agency.Round()) {
		next.whole = last.whole
		next.wholeOf = last.wholeOf
	}
	p.current.Store(next)
	return nil
}

// countGates returns how many an edition counts. Until the books have been whole the list may be short, but one that it has named and dropped is retired.
func (p *publisher) countGates(enrolled map[protocol.Key]string, isWhole bool) int {
	if isWhole {
		p.inherited = 0
	}
	if len(p.listed) < p.inherited {
		for key := range enrolled {
			p.listed[key] = true
		}
	}
	return min(len(enrolled)+max(0, p.inherited-len(p.listed)), gate.MaxCountedGates)
}

func union(a, b gate.Standing) gate.Standing {
	both := make(gate.Standing, max(len(a), len(b)))
	copy(both, a)
	for i := range b {
		both[i] |= b[i]
	}
	return both
}

// mayShareWhole keeps slow readers from holding a large copy of every edition. A gate that gets an older one is next sent the flips.
func (p *publication) mayShareWhole(last *publication, round time.Duration) bool {
	old := last.wholeOf
	leadsOn := old.To == p.update.To || slices.ContainsFunc(p.steps, func(s step) bool { return s.from == old.To && len(s.flips) > 0 })
	isAsGood := old.Serial == p.update.Serial && last.hasExits == p.hasExits && last.laps == p.laps && last.isWhole == p.isWhole
	return old.Size > smallStanding && leadsOn && isAsGood && p.update.Time.Sub(old.Time) < wholeRounds*round
}

// advance makes a new edition, and keeps only the names of those from which the flips would take more bytes than the whole.
func (p *publisher) advance(c change, standing gate.Standing, edition gate.Edition, entered arrival) error {
	if p.edition != 0 {
		next := step{from: p.edition, flips: standing.Since(p.standing)}
		if len(p.steps) > 0 {
			next.number = p.steps[len(p.steps)-1].number + 1
		}
		if next.number%(maxEditions/2) == 0 && next.number > 0 {
			p.ages = ages{Forgotten: p.ages.Halfway, Halfway: entered}
			c.setState("ages", p.ages)
		}
		p.steps = append(p.steps, next)
		c.set(tableEditions.key(number(next.number)), append(number(next.from), next.flips...))
	}
	size := 0
	for _, s := range p.steps {
		size += len(s.flips)
	}
	p.steps = slices.Clone(p.steps) // the last publication has them too
	for i := 0; size > len(standing); i++ {
		if s := &p.steps[i]; len(s.flips) > 0 {
			size -= len(s.flips)
			s.flips = nil
			c.set(tableEditions.key(number(s.number)), number(s.from))
		}
	}
	for len(p.steps) > maxEditions {
		c.delete(tableEditions.key(number(p.steps[0].number)))
		p.steps = p.steps[1:]
	}
	p.standing = standing
	p.edition = edition
	c.set(standingKey, append(number(p.edition), standing...))
	return c.commit()
}

// hasPublished reports whether an edition is one of these books', and from when on they remember all of those.
func (p *publisher) hasPublished(edition gate.Edition) (isOurs bool, since time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return edition == p.edition || slices.ContainsFunc(p.steps, func(s step) bool { return s.from == edition }), time.Unix(0, int64(p.ages.Forgotten))
}

// gatesEver returns how many these books have enrolled, or 0 if they have never been whole.
func (p *publisher) gatesEver() int { return int(p.rosterSize.Load()) }

// Standing implements [gate.Office].
func (o *Office) Standing(_ context.Context, from gate.Edition) ([]byte, error) {
	shared, err := o.signedUpdate(from)
	return slices.Clone(shared), err
}

// signedUpdate returns bytes that the caller must not change.
func (o *Office) signedUpdate(from gate.Edition) ([]byte, error) {
	current := o.publisher.current.Load()
	if current == nil {
		return nil, protocol.Unavailable.With("the office has no standing yet: %s", o.NotReady())
	}
	if from == gate.OnlyBars {
		if lap := o.catchUp.lap.Load(); lap == 1 || current.laps == lap && current.isWhole {
			return nil, protocol.Unavailable.With("no gate is known to be waiting for the standing")
		}
		return current.bars(), nil
	}
	update := current.update
	update.From = from
	first := len(current.steps) // of those that lead on from the gate's edition
	if from != update.To {
		for first--; first >= 0 && current.steps[first].from != from; {
			first--
		}
	}
	if from == 0 || from == gate.OnlyMask {
		if err := o.checkCurrent(current); err != nil {
			return nil, err
		}
	} else if first < 0 && !o.mayReplace(from, current) {
		return nil, errWentBack
	}
	if from != gate.OnlyMask && o.mayLackDebts(current) {
		return nil, errWentBack
	}
	if first < 0 || from != update.To && len(current.steps[first].flips) == 0 {
		return current.whole(), nil
	}
	for _, later := range current.steps[first:] {
		update.Body = append(update.Body, later.flips...)
	}
	return update.Sign(o.config.Key), nil
}
