package office

import (
	"math"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// account is an account's index plus one, so that zero is none.
type account uint64

func (a account) index() protocol.AccountIndex { return protocol.AccountIndex(a - 1) }

// Standing is whether gates may open for a rider at the agency's risk, or else why not.
type Standing string

// The standings, of which only the first is good.
const (
	Good           Standing = "good"
	UnknownAccount Standing = "unknown_account"
	Owing          Standing = "owing"
	Exiting        Standing = "exiting"
	LowBalance     Standing = "low_balance"
	AtLimit        Standing = "at_limit"
	Unknown        Standing = "unknown" // the operator has refused a fare of hers, and the chain has yet to say whether she owes it
)

// riders holds what standing depends on, in nine bits for each account.
type riders struct {
	store *store

	mu sync.Mutex
	balances
	exposure map[protocol.AccountIndex]exposure
	unplaced map[protocol.Key]exposure // the same, of keys whose accounts have not been read
	barred   map[protocol.Key]*bar
	funded   gate.Standing // those whom the funds alone give standing, or nil if that must be worked out again
	limit    int           // that funded goes by
}

// exposure is a rider's rides at risk that are not paid for. Her balance must cover them all, and the recent ones count against her limit.
type exposure struct{ rides, recent int32 }

// add takes them out again with a sign of -1.
func (e *exposure) add(other exposure, sign int32) {
	e.rides += sign * other.rides
	e.recent += sign * other.recent
}

func addExposure[K comparable](all map[K]exposure, of K, more exposure) {
	more.add(all[of], 1)
	if more == (exposure{}) {
		delete(all, of)
	} else {
		all[of] = more
	}
}

// bar is why a key has no standing, whatever its balance.
type bar struct {
	account   account // zero until it has been found
	owes      bool
	isInDoubt bool
	hasPermit bool            // which stands in for a balance
	exit      protocol.Height // of its latest queued exit or burn, until covers takes that into account
}

func (r *riders) accountOf(key protocol.Key) (account, error) {
	found, err := r.store.getNumber(tableAccounts.key(key[:]))
	return account(found), err
}

// follow takes in a change of a rider's summary.
func (r *riders) follow(key protocol.Key, before, after *summary) error {
	if before.owes != after.owes || before.isInDoubt != after.isInDoubt || before.hasPermit != after.hasPermit {
		r.changeBar(key, func(b *bar) {
			b.owes = after.owes
			b.isInDoubt = after.isInDoubt
			b.hasPermit = after.hasPermit
		})
	}
	rides := after.exposure
	rides.add(before.exposure, -1)
	if rides == (exposure{}) {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	a, err := r.accountOf(key)
	if a != 0 {
		r.expose(a.index(), rides)
		return nil
	}
	addExposure(r.unplaced, key, rides)
	return err
}

func (r *riders) expose(index protocol.AccountIndex, rides exposure) {
	addExposure(r.exposure, index, rides)
	r.judgeAgain(index)
}

// judgeAgain keeps funded up with a change of an account.
func (r *riders) judgeAgain(index protocol.AccountIndex) {
	if r.funded == nil || index >= 8*gate.MaxStandingSize {
		return
	}
	if int(index/8) == len(r.funded) {
		r.funded = append(r.funded, 0)
	}
	if r.funded.Has(index) != (judgeFunds(r.covers[index], r.exposure[index], r.limit) == Good) {
		r.funded.Flip(index)
	}
}

func (r *riders) judgeAll(limit int) {
	accounts := min(len(r.covers), 8*gate.MaxStandingSize)
	r.limit = limit
	r.funded = make(gate.Standing, (accounts+7)/8)
	for i, covers := range r.covers[:accounts] {
		if judgeFunds(covers, exposure{}, limit) == Good {
			r.funded.Flip(protocol.AccountIndex(i))
		}
	}
	for index := range r.exposure {
		r.judgeAgain(index)
	}
}

// forgetSummaries leaves only what the chain has said.
func (r *riders) forgetSummaries() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.funded = nil
	clear(r.exposure)
	clear(r.unplaced)
	for _, b := range r.barred {
		b.owes = false
		b.isInDoubt = false
		b.hasPermit = false
	}
}

func (r *riders) noteExit(key protocol.Key, height protocol.Height) {
	r.changeBar(key, func(b *bar) { b.exit = max(b.exit, height) })
}

func (r *riders) changeBar(key protocol.Key, change func(*bar)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.barred[key] == nil {
		r.barred[key] = new(bar)
	}
	change(r.barred[key])
}

func (r *riders) judgeBar(b *bar) Standing {
	switch {
	case b != nil && b.owes:
		return Owing
	case b != nil && b.exit > r.swept.Clock:
		return Exiting
	}
	return Good
}

func (r *riders) isInDoubt(key protocol.Key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.barred[key] != nil && r.barred[key].isInDoubt
}

func judgeFunds(covers uint8, unpaid exposure, limit int) Standing {
	switch {
	case int(unpaid.recent) >= limit:
		return AtLimit
	case int32(covers) <= unpaid.rides:
		return LowBalance
	}
	return Good
}

func (r *riders) standingOf(key protocol.Key, a account, limit int) Standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	if standing := r.judgeBar(r.barred[key]); standing != Good {
		return standing
	}
	if a == 0 {
		return UnknownAccount
	}
	return r.judgeAccount(r.barred[key], a.index(), limit)
}

func (r *riders) judgeAccount(b *bar, index protocol.AccountIndex, limit int) Standing {
	if b != nil && b.hasPermit {
		return judgeFunds(math.MaxUint8, r.exposure[index], limit)
	}
	return judgeFunds(r.covers[index], r.exposure[index], limit)
}

// standing returns everyone's.
func (r *riders) standing(limit int) (gate.Standing, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.funded == nil || limit != r.limit {
		r.judgeAll(limit)
	}
	standing := slices.Clone(r.funded)
	for key, b := range r.barred {
		if r.judgeBar(b) == Good && !b.isInDoubt && !b.hasPermit {
			delete(r.barred, key)
			continue
		}
		if b.account == 0 {
			var err error
			b.account, err = r.accountOf(key)
			if err != nil {
				return nil, err
			}
		}
		if b.account == 0 || int(b.account.index()) >= 8*len(standing) {
			continue
		}
		isGood := r.judgeBar(b) == Good && !b.isInDoubt && r.judgeAccount(b, b.account.index(), limit) == Good
		if isGood != standing.Has(b.account.index()) {
			standing.Flip(b.account.index())
		}
	}
	return standing, nil
}
