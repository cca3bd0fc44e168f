package bridge

import (
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/probe"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// accounts is the base accounts and the activity of the rollup accounts: packed rows, and
// over them whatever blocks have changed since those were packed.
//
// A fork shares the rows of the bridge that it came from, which follows it through the same blocks. So all that
// packing changes in the rows is hidden from the fork by its own changes, and those that it has not changed again can go.
type accounts struct {
	opened account.Directory // rollup accounts, those of queued deposits included
	count  int               // of base accounts
	rows   *rows

	// openings has the accounts that the rows do not cover, by block. Until they change, they have no funds and no activity but that.
	openings []openings

	changedFunds      probe.Map[protocol.Key, changedFunds]
	changedActivities probe.Map[protocol.AccountIndex, changedActivity]
}

// openings is the accounts that one block has opened. They follow those of the one before.
type openings struct {
	block protocol.Height
	end   int
}

type changedFunds struct {
	funds
	at      protocol.Height // the last block that changed them
	private bool            // nothing else points to the windows
}

type changedActivity struct {
	Activity
	at protocol.Height
}

func newAccounts(genesis *account.Genesis) accounts {
	return accounts{opened: genesis.RollupDirectory(), count: len(genesis.Keys), rows: newRows(genesis)}
}

func (a *accounts) forgetChanges() {
	a.openings = nil
	a.changedFunds.Clear()
	a.changedActivities.Clear()
}

// funds returns a base account, whose windows the caller must not change. It is zero if there is none.
func (a *accounts) funds(key *protocol.Key) (f funds, found bool) {
	changed, found := a.find(key)
	return changed.funds, found
}

func (a *accounts) find(key *protocol.Key) (f changedFunds, found bool) {
	if changed := a.changedFunds.Find(*key); changed != nil {
		return *changed, true
	}
	if i, found := a.opened.Find(key); found {
		return changedFunds{funds: a.rows.riderFunds(i, key)}, true
	}
	f.funds, found = a.rows.otherFunds(key)
	return f, found
}

func (a *accounts) has(key *protocol.Key) bool {
	return a.opened.Has(key) || a.hasOther(key)
}

// hasOther is has for a key with no rollup account.
func (a *accounts) hasOther(key *protocol.Key) bool {
	if a.changedFunds.Has(*key) {
		return true
	}
	_, found := a.rows.otherFunds(key)
	return found
}

// credit pays into a base account, opening it if need be. All money fits in one Amount,
// so an overflow means that some was created, and the node must not go on (P1).
func (a *accounts) credit(key *protocol.Key, amount protocol.Amount, block protocol.Height) {
	f, found := a.find(key)
	if !found {
		a.count++
	}
	balance, fits := f.balance.Plus(amount)
	if !fits {
		panic("bridge: a balance exceeds all the money there is")
	}
	f.balance = balance
	f.at = block
	a.changedFunds.Set(*key, f)
}

// spend takes money that a base account has, and uses a nonce that is unused and in force.
func (a *accounts) spend(key *protocol.Key, nonce protocol.Nonce, amount protocol.Amount, block protocol.Height, widths protocol.Widths) {
	f, _ := a.find(key)
	if !f.private {
		f.windows = f.nonces().clone()
		f.private = true
	}
	f.balance -= amount
	f.windows.use(nonce, block, f.balance, widths)
	f.at = block
	a.changedFunds.Set(*key, f)
}

// open gives a key that has no rollup account one, and a base account too, so that the claim of its exit never needs a new one.
func (a *accounts) open(key *protocol.Key, block protocol.Height) {
	if a.hasOther(key) {
		a.credit(key, 0, block) // so that its funds move to the new index
	} else {
		a.count++
	}
	a.opened.Add(key)
	if len(a.openings) == 0 || a.openings[len(a.openings)-1].block != block {
		a.openings = append(a.openings, openings{block: block})
	}
	a.openings[len(a.openings)-1].end = a.opened.Len()
}

func (a *accounts) activity(i protocol.AccountIndex) Activity {
	if changed := a.changedActivities.Find(i); changed != nil {
		return changed.Activity
	}
	if uint64(i) < uint64(a.rows.riders) || uint64(i) >= uint64(a.opened.Len()) {
		return a.rows.activity(i)
	}
	n := sort.Search(len(a.openings), func(n int) bool { return a.openings[n].end > int(i) })
	return openedAt(a.openings[n].block)
}

func (a *accounts) setActivity(i protocol.AccountIndex, activity Activity, block protocol.Height) {
	a.changedActivities.Set(i, changedActivity{Activity: activity, at: block})
}

// over returns a copy that reads the given rows, which must hold what its own do.
func (a *accounts) over(rows *rows) accounts {
	clone := accounts{
		opened:            a.opened.Clone(),
		count:             a.count,
		rows:              rows,
		openings:          slices.Clone(a.openings),
		changedFunds:      a.changedFunds.Clone(),
		changedActivities: a.changedActivities.Clone(),
	}
	for _, f := range clone.changedFunds.All {
		if f.private {
			f.windows = f.windows.clone()
		}
	}
	return clone
}

// pack moves the changes into the rows.
func (a *accounts) pack() {
	a.packActivities()
	a.packFunds()
	a.forgetChanges()
}

// packActivities and packFunds go through a map in any order, on which no record depends.
func (a *accounts) packActivities() {
	var e edits
	next := protocol.AccountIndex(a.rows.riders)
	a.rows.cover(a.opened.Len(), a.activity)
	for _, opened := range a.openings {
		for ; int(next) < opened.end; next++ {
			if a.rows.origin(next) != opened.block && !a.changedActivities.Has(next) { // or else it needs no record, or gets one below
				a.rows.setActivity(&e, next, openedAt(opened.block))
			}
		}
	}
	for i, changed := range a.changedActivities.All {
		a.rows.setActivity(&e, i, changed.Activity)
	}
	e.applyTo(&a.rows.activities)
}

func (a *accounts) packFunds() {
	var e edits
	for key, changed := range a.changedFunds.All {
		a.rows.setFunds(&e, &key, changed.funds, &a.opened)
	}
	e.applyTo(&a.rows.funds)
}

// packBelow is pack for accounts that have a fork, after the block at a height. The fork lets go of what it has not changed
// since. Both made those changes by themselves, so it also reports whether they agree.
func (a *accounts) packBelow(fork *accounts, height protocol.Height, run parallel.Runner) (agree bool) {
	var activitiesAgree, fundsAgree bool
	jobs := []func(){ // none writes what another reads
		a.packActivities,
		a.packFunds,
		func() { activitiesAgree = fork.releaseActivities(a, height) },
		func() { fundsAgree = fork.releaseFunds(a, height) },
	}
	run(len(jobs), func(job int) { jobs[job]() })
	a.forgetChanges()
	return activitiesAgree && fundsAgree
}

func (a *accounts) releaseActivities(below *accounts, height protocol.Height) (agree bool) {
	shared := len(below.openings)
	if shared > len(a.openings) || !slices.Equal(a.openings[:shared], below.openings) {
		return false
	}
	a.openings = slices.Delete(a.openings, 0, shared)
	for i, packed := range below.changedActivities.All {
		own := a.changedActivities.Find(i)
		if own != nil && own.at > height {
			continue
		}
		if own == nil || *own != *packed {
			return false
		}
		a.changedActivities.Delete(i)
	}
	a.changedActivities.Shrink()
	return true
}

func (a *accounts) releaseFunds(below *accounts, height protocol.Height) (agree bool) {
	for key, packed := range below.changedFunds.All {
		own := a.changedFunds.Find(key)
		if own != nil && own.at > height {
			continue
		}
		if own == nil || own.at != packed.at || own.balance != packed.balance {
			return false
		}
		a.changedFunds.Delete(key)
	}
	a.changedFunds.Shrink()
	return true
}

// warm reads the funds of some keys, and the activities of others and of some indexes, a step at a time. The result means nothing.
//
//go:noinline
func (a *accounts) warm(payers, riders []*protocol.Key, indexes []protocol.AccountIndex) (read uint64) {
	for _, key := range payers {
		a.changedFunds.Prefetch(*key)
	}
	account.Warm(&a.opened, nil, payers)
	account.Warm(&a.opened, nil, riders)
	for _, key := range riders {
		if i, found := a.opened.Find(key); found {
			indexes = append(indexes, i)
		}
	}
	for _, i := range indexes {
		a.changedActivities.Prefetch(i)
	}
	for _, i := range indexes {
		read += uint64(len(a.rows.activities.get(i)))
	}
	return read
}
