package bridge

import (
	"errors"
	"maps"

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

	// Each account that is opened and that the rows do not cover has a changed activity. It has changed funds too, unless they are zero.
	changedFunds      map[protocol.Key]changedFunds
	changedActivities map[protocol.AccountIndex]changedActivity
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
	a := accounts{opened: genesis.RollupDirectory(), count: len(genesis.Keys), rows: newRows(genesis)}
	a.forgetChanges()
	return a
}

func (a *accounts) forgetChanges() {
	a.changedFunds = map[protocol.Key]changedFunds{}
	a.changedActivities = map[protocol.AccountIndex]changedActivity{}
}

// funds returns a base account, whose windows the caller must not change. It is zero if there is none.
func (a *accounts) funds(key *protocol.Key) (f funds, found bool) {
	changed, found := a.find(key)
	return changed.funds, found
}

func (a *accounts) find(key *protocol.Key) (f changedFunds, found bool) {
	if changed, found := a.changedFunds[*key]; found {
		return changed, true
	}
	if i, found := a.opened.Find(key); found {
		return changedFunds{funds: a.rows.riderFunds(i, key)}, true
	}
	f.funds, found = a.rows.otherFunds(key)
	return f, found
}

func (a *accounts) has(key *protocol.Key) bool {
	if a.opened.Has(key) {
		return true
	}
	_, found := a.find(key)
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
	a.changedFunds[*key] = f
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
	a.changedFunds[*key] = f
}

// open gives a key that has no rollup account one, and a base account too, so that the claim of its exit never needs a new one.
func (a *accounts) open(key *protocol.Key, block protocol.Height) {
	if _, found := a.find(key); found {
		a.credit(key, 0, block) // so that its funds move to the new index
	} else {
		a.count++
	}
	a.setActivity(a.opened.Add(key), openedAt(block), block)
}

func (a *accounts) activity(i protocol.AccountIndex) Activity {
	if changed, found := a.changedActivities[i]; found {
		return changed.Activity
	}
	return a.rows.activity(i)
}

func (a *accounts) setActivity(i protocol.AccountIndex, activity Activity, block protocol.Height) {
	a.changedActivities[i] = changedActivity{Activity: activity, at: block}
}

// over returns a copy that reads the given rows, which must hold what its own do.
func (a *accounts) over(rows *rows) accounts {
	clone := accounts{
		opened:            a.opened.Clone(),
		count:             a.count,
		rows:              rows,
		changedFunds:      maps.Clone(a.changedFunds),
		changedActivities: maps.Clone(a.changedActivities),
	}
	for key, f := range clone.changedFunds {
		if f.private {
			f.windows = f.windows.clone()
			clone.changedFunds[key] = f
		}
	}
	return clone
}

// pack moves the changes into the rows. The maps are gone through in any order, on which no record depends.
func (a *accounts) pack() {
	var e edits
	a.rows.cover(a.opened.Len(), a.activity)
	for i, changed := range a.changedActivities {
		a.rows.setActivity(&e, i, changed.Activity)
	}
	e.applyTo(&a.rows.activities)
	for key, changed := range a.changedFunds {
		a.rows.setFunds(&e, &key, changed.funds, &a.opened)
	}
	e.applyTo(&a.rows.funds)
	a.forgetChanges()
}

var errForkDiffers = errors.New("an account is not as the same block left it at the tip")

// release lets go of a fork's changes that are all in the blocks up to a height, which the accounts
// below it are about to pack. Both made those changes by themselves, so it compares them too.
func (a *accounts) release(below *accounts, height protocol.Height) error {
	for i, packed := range below.changedActivities {
		own, found := a.changedActivities[i]
		if own.at > height {
			continue
		}
		if !found || own != packed {
			return errForkDiffers
		}
		delete(a.changedActivities, i)
	}
	for key, packed := range below.changedFunds {
		own, found := a.changedFunds[key]
		if own.at > height {
			continue
		}
		if !found || own.at != packed.at || own.balance != packed.balance {
			return errForkDiffers
		}
		delete(a.changedFunds, key)
	}
	if len(a.changedFunds)+len(a.changedActivities) == 0 {
		a.forgetChanges() // a map never shrinks
	}
	return nil
}
