package office

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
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
	mu       sync.Mutex
	standing gate.Standing
	edition  gate.Edition
	steps    []step // oldest first
	current  atomic.Pointer[publication]
}

// step leads from one edition to the next.
type step struct {
	number uint64
	from   gate.Edition
	flips  []byte
}

// publication is what gates are told until the next.
type publication struct {
	update    gate.Update // but for its From and Body
	isCurrent bool        // this run has read the exits and the log
	steps     []step
	whole     func() []byte // signed
	wholeOf   gate.Update   // what that is, but for its Body
}

func (o *Office) loadEditions() error {
	p := &o.publisher
	stored, err := o.store.get(standingKey)
	if stored != nil {
		p.edition = gate.Edition(binary.BigEndian.Uint64(stored))
		p.standing = stored[8:]
	}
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
	isCurrent := view.hasExits && o.books.isCurrent.Load()
	if view.Time.IsZero() || !isCurrent && p.edition == 0 {
		return nil
	}
	agency := o.Agency()
	limit := agency.Limits.Key
	if !view.Orders { // a debt could not be repaid
		limit = 0
	}
	standing, err := o.riders.standing(limit)
	if err != nil {
		return err
	}
	isCurrent = isCurrent && o.books.isCurrent.Load() // the cache may have been emptied meanwhile
	if !isCurrent {                                   // whoever had no standing may be exiting or owe, so nobody gains any
		for i := range standing {
			if i < len(p.standing) {
				standing[i] &= p.standing[i]
			} else {
				standing[i] = 0
			}
		}
	}
	if p.edition == 0 || !slices.Equal(standing, p.standing) {
		if err := p.advance(o.store.begin(), standing); err != nil {
			return err
		}
	}
	update := gate.Update{Chain: o.chain, Time: view.Time, Height: view.Height, Serial: agency.Serial, To: p.edition, Size: uint32(len(standing))}
	whole := update
	whole.Body = p.standing
	next := &publication{update: update, isCurrent: isCurrent, steps: p.steps, wholeOf: update}
	next.whole = sync.OnceValue(func() []byte { return whole.Sign(o.config.Key) })
	if last := p.current.Load(); last != nil && next.mayShareWhole(last, agency.Round()) {
		next.whole = last.whole
		next.wholeOf = last.wholeOf
	}
	p.current.Store(next)
	return nil
}

// mayShareWhole keeps slow readers from holding a large copy of every edition. A gate that gets an older one is next sent the flips.
func (p *publication) mayShareWhole(last *publication, round time.Duration) bool {
	old := last.wholeOf
	leadsOn := old.To == p.update.To || slices.ContainsFunc(p.steps, func(s step) bool { return s.from == old.To })
	isAsGood := old.Serial == p.update.Serial && last.isCurrent == p.isCurrent
	return old.Size > smallStanding && leadsOn && isAsGood && p.update.Time.Sub(old.Time) < wholeRounds*round
}

// advance makes a new edition, and forgets those from which the flips would take more bytes than the whole.
func (p *publisher) advance(c change, standing gate.Standing) error {
	if p.edition != 0 {
		next := step{from: p.edition, flips: standing.Since(p.standing)}
		if len(p.steps) > 0 {
			next.number = p.steps[len(p.steps)-1].number + 1
		}
		p.steps = append(p.steps, next)
		c.set(tableEditions.key(number(next.number)), append(number(next.from), next.flips...))
	}
	size := 0
	for _, s := range p.steps {
		size += len(s.flips)
	}
	for size > len(standing) || len(p.steps) > maxEditions {
		size -= len(p.steps[0].flips)
		c.delete(tableEditions.key(number(p.steps[0].number)))
		p.steps = p.steps[1:]
	}
	p.standing = standing
	p.edition = gate.Edition(client.NewAttempt())
	c.set(standingKey, append(number(p.edition), standing...))
	return c.commit()
}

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
	update := current.update
	update.From = from
	first := len(current.steps) // of those that lead on from the gate's edition
	if from != update.To {
		for first--; first >= 0 && current.steps[first].from != from; {
			first--
		}
	}
	if first < 0 && from != 0 && !current.isCurrent { // the gate's may be the newer
		return nil, protocol.Unavailable.With("the office has only an old standing: %s", o.NotReady())
	}
	if first < 0 {
		return current.whole(), nil
	}
	for _, later := range current.steps[first:] {
		update.Body = append(update.Body, later.flips...)
	}
	return update.Sign(o.config.Key), nil
}
