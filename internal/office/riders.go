package office

import (
	"errors"
	"math"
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

// riders holds what standing depends on, in five bytes for each account.
type riders struct {
	store *store

	mu       sync.Mutex
	covers   []uint8                // by index: how many fares the final balance does
	exposure []int32                // by index: rides at risk that are not paid for
	unplaced map[protocol.Key]int32 // the same, of keys whose accounts have not been read
	barred   map[protocol.Key]*bar
	swept    swept
	fare     protocol.Amount // that covers counts in
}

// bar is why a key has no standing, whatever its balance.
type bar struct {
	account   account // zero until it has been found
	owes      bool
	isInDoubt bool
	hasPermit bool            // which stands in for a balance
	exit      protocol.Height // of its latest queued exit or burn, until covers takes that into account
}

// swept describes the last reading of all the balances.
type swept struct {
	Done   bool
	Clock  protocol.Height // every balance is as of this clock, or a later one
	Height protocol.Height // and as of this block, or a later one
}

func (r *riders) load() error {
	err := r.store.scan(tableBalances, nil, func(_, page []byte) bool {
		r.covers = append(r.covers, page...)
		return true
	})
	r.exposure = make([]int32, len(r.covers))
	return errors.Join(err, r.store.getState("swept", &r.swept), r.store.getState("fare", &r.fare))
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
	rides := after.exposure - before.exposure
	if rides == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	a, err := r.accountOf(key)
	if a != 0 {
		r.exposure[a.index()] += rides
		return nil
	}
	r.unplaced[key] += rides
	if r.unplaced[key] == 0 {
		delete(r.unplaced, key)
	}
	return err
}

// forgetSummaries leaves only what the chain has said.
func (r *riders) forgetSummaries() {
	r.mu.Lock()
	defer r.mu.Unlock()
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

func (r *riders) lastSweep() swept {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.swept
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

func judgeFunds(covers uint8, exposure int32, limit int) Standing {
	switch {
	case int(exposure) >= limit:
		return AtLimit
	case int32(covers) <= exposure:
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
	accounts := min(len(r.covers), 8*gate.MaxStandingSize)
	standing := make(gate.Standing, (accounts+7)/8)
	for i := range accounts {
		if judgeFunds(r.covers[i], r.exposure[i], limit) == Good {
			standing.Flip(protocol.AccountIndex(i))
		}
	}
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
		if b.account == 0 || int(b.account.index()) >= accounts {
			continue
		}
		isGood := r.judgeBar(b) == Good && !b.isInDoubt && r.judgeAccount(b, b.account.index(), limit) == Good
		if isGood != standing.Has(b.account.index()) {
			standing.Flip(b.account.index())
		}
	}
	return standing, nil
}

// balancesPage is how many accounts share a row of tableBalances.
const balancesPage = 1 << 16

// noteBalances takes in the accounts from an index on. No account before that may be new.
func (r *riders) noteBalances(from int, keys []protocol.Key, balances []protocol.Amount) error {
	c := r.store.begin()
	r.mu.Lock()
	defer r.mu.Unlock()
	changed := map[int]bool{}
	for i, balance := range balances {
		index := from + i
		covers := uint8(min(balance/r.fare, math.MaxUint8))
		if index == len(r.covers) {
			r.covers = append(r.covers, 0)
			r.exposure = append(r.exposure, r.unplaced[keys[i]])
			delete(r.unplaced, keys[i])
			c.set(tableAccounts.key(keys[i][:]), number(account(index+1)))
		} else if r.covers[index] == covers {
			continue
		}
		r.covers[index] = covers
		changed[index/balancesPage] = true
	}
	for page := range changed {
		r.writePage(c, page)
	}
	return c.commit()
}

func (r *riders) writePage(c change, page int) {
	c.set(tableBalances.key(number(uint64(page))), r.covers[page*balancesPage:min(len(r.covers), (page+1)*balancesPage)])
}

// reprice counts the least that each balance can be in a new fare, until it is read again.
func (r *riders) reprice(fare protocol.Amount) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.fare
	if fare == old {
		return nil
	}
	r.fare = fare
	c := r.store.begin()
	c.setState("fare", fare)
	for i, covers := range r.covers {
		r.covers[i] = uint8(min(protocol.Amount(covers)*old/fare, math.MaxUint8))
	}
	for page := 0; page*balancesPage < len(r.covers); page++ {
		r.writePage(c, page)
	}
	return c.commit()
}

func (r *riders) noteSweep(height, clock protocol.Height) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.swept = swept{Done: true, Clock: clock, Height: height}
	c := r.store.begin()
	c.setState("swept", r.swept)
	return c.commit()
}
