package office

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// A whole standing of over a piece is signed once in wholeLife, and so many are kept for the gates that are still fetching them.
	wholeLife  = 30 * time.Minute
	keptWholes = 8
	// usualSteps is how many editions behind a gate is that calls in every round. The update from each of those is signed once.
	usualSteps = 16

	noBalances = "it has not read the balances from a follower since it started"
)

// publisher says what gates are told.
type publisher struct {
	mu sync.Mutex
	editions
	current atomic.Pointer[publication]
}

// publication is what gates are told until the next.
type publication struct {
	update    gate.Update // but for its From and Body
	isCurrent bool        // this run has read the exits and the log
	isNewest  bool        // and the balances, so no gate has a standing that a restore has lost
	steps     []step
	usual     []func() []byte // the signed updates, by how many steps they take
	wholes    []*whole        // the newest last. All the others are large, and have been asked for
}

// whole is an update from no edition.
type whole struct {
	head     gate.Update // but for its Body
	isNewest bool
	isAsked  atomic.Bool
	sign     func() (signed []byte, name string)
}

func (w *whole) isLarge() bool { return w.head.Size > gate.StandingPiece }

func nameOf(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:16])
}

func (o *Office) loadEditions() error { return o.publisher.load(o.store) }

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
	isFresh := o.riders.areFresh() // first, so that the standing has those balances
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
		if err := p.advance(o.store.begin(), standing, view.sight); err != nil {
			return err
		}
	}
	next := &publication{isCurrent: isCurrent, isNewest: isCurrent && isFresh, steps: p.steps}
	next.update = gate.Update{Chain: o.chain, Time: view.Time, Height: view.Height, Serial: agency.Serial, To: p.edition, Size: uint32(len(standing))}
	for behind := range min(usualSteps, len(p.steps)) + 1 {
		next.usual = append(next.usual, sync.OnceValue(func() []byte { return next.flipsFrom(len(next.steps) - behind).Sign(o.config.Key) }))
	}
	if last := p.current.Load(); last != nil {
		next.wholes = slices.DeleteFunc(slices.Clone(last.wholes), func(w *whole) bool {
			return !w.isLarge() || !w.isAsked.Load() || view.Time.Sub(w.head.Time) > keptWholes*wholeLife
		})
	}
	if len(next.wholes) == 0 || !next.mayShare(next.wholes[len(next.wholes)-1]) {
		next.wholes = append(next.wholes[max(0, len(next.wholes)-keptWholes+1):], o.newWhole(next, p.standing))
	}
	p.current.Store(next)
	return nil
}

func (o *Office) newWhole(p *publication, standing gate.Standing) *whole {
	update := p.update
	update.Body = standing
	return &whole{head: p.update, isNewest: p.isNewest, sign: sync.OnceValues(func() ([]byte, string) {
		signed := update.Sign(o.config.Key)
		return signed, nameOf(signed)
	})}
}

// mayShare keeps slow readers from holding a large copy of every edition. A gate that gets an older one is next sent the flips.
func (p *publication) mayShare(old *whole) bool {
	isAsGood := old.head.Serial == p.update.Serial && old.isNewest == p.isNewest
	return p.firstFrom(old.head.To) >= 0 && isAsGood && p.update.Time.Sub(old.head.Time) < wholeLife
}

// firstFrom returns the first of the steps that lead on from an edition, or -1 if none does and it is not the newest.
func (p *publication) firstFrom(edition gate.Edition) int {
	first := len(p.steps)
	if edition != p.update.To {
		for first--; first >= 0 && p.steps[first].From != edition; {
			first--
		}
	}
	return first
}

// flipsFrom stops at an edition on the way once it has a piece, so that a gate which has been away keeps what it has fetched if its link breaks.
func (p *publication) flipsFrom(first int) *gate.Update {
	update := p.update
	update.From = update.To
	if first < len(p.steps) {
		update.From = p.steps[first].From
	}
	for i := first; i < len(p.steps); i++ {
		if len(update.Body) >= gate.StandingPiece {
			reached := p.steps[i-1].update()
			update.To = reached.To
			update.Size = reached.Size
			for _, later := range p.steps[i-1:] { // an earlier run's clock may have been ahead, and a gate takes nothing that is dated before what it has
				update.Time = time.UnixMilli(min(update.Time.UnixMilli(), later.TimeMs))
			}
			update.Height = reached.Height
			break
		}
		update.Body = append(update.Body, p.steps[i].flips...)
	}
	return &update
}

// Standing implements [gate.Office].
func (o *Office) Standing(_ context.Context, from gate.Edition) ([]byte, error) {
	shared, _, err := o.signedUpdate(from)
	return slices.Clone(shared), err
}

// signedUpdate returns bytes that the caller must not change, and their name if they are a large whole.
func (o *Office) signedUpdate(from gate.Edition) (signed []byte, name string, err error) {
	current := o.publisher.current.Load()
	if current == nil {
		return nil, "", protocol.Unavailable.With("the office has no standing yet: %s", o.NotReady())
	}
	first := current.firstFrom(from)
	switch behind := len(current.steps) - first; {
	case first >= 0 && behind < len(current.usual):
		return current.usual[behind](), "", nil
	case first >= 0:
		return current.flipsFrom(first).Sign(o.config.Key), "", nil
	case from != 0 && !current.isNewest: // the gate's may be the newer
		return nil, "", protocol.Unavailable.With("the office has only an old standing: %s", cmp.Or(o.NotReady(), noBalances))
	}
	newest := current.wholes[len(current.wholes)-1]
	newest.isAsked.Store(true)
	signed, name = newest.sign()
	if !newest.isLarge() {
		name = ""
	}
	return signed, name, nil
}

// largeWhole returns nil if it keeps none of that name.
func (p *publisher) largeWhole(name string) []byte {
	current := p.current.Load()
	for i := 0; current != nil && i < len(current.wholes); i++ {
		if w := current.wholes[i]; w.isAsked.Load() {
			if signed, its := w.sign(); its == name {
				return signed
			}
		}
	}
	return nil
}
