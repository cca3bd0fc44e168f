package bridge

import (
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Activity is what the bridge knows of a rollup account.
//
// A turn is the height at which the account last used one of the lanes that cost
// nothing, or else the height of the deposit that opened it. The lowest turn goes first,
// so whoever goes ahead of a rider goes to the back, where new accounts start too (P9).
type Activity struct {
	Turn       protocol.Height // of exits; the only one that a rule reads
	ForcedTurn protocol.Height // of forced payments and burns
	ClaimTurn  protocol.Height // of the claims of its burns

	LastExit    protocol.Height // the block that queued its latest exit, or 0
	LastDeposit protocol.Height // the block that queued the latest deposit, or another key's forced payment or burn, to it, or 0

	// The heights from which it has its whole allowance of forced payments, and of forced burns. They
	// are apart for the same reason as its quotas.
	PaysRefilledAt, BurnsRefilledAt protocol.Height
}

// Forcing is free, and every node keeps each request for ever. So an account has a token bucket for each kind,
// which the mempool enforces and no rule reads. To keep the default lane full takes 327,680 accounts (journal/bugs/C5).
const (
	// ForcedBurst is how many forced requests of a kind an account can have queued at full speed.
	ForcedBurst = 4096
	// ForcedRefill is the blocks in which it earns one more.
	ForcedRefill protocol.Height = 16
)

func (s *Activity) refilledAt(kind protocol.Kind) *protocol.Height {
	if kind == protocol.KindBurn {
		return &s.BurnsRefilledAt
	}
	return &s.PaysRefilledAt
}

// Allowance returns how many forced requests of a kind the account has left at a height.
func (s Activity) Allowance(kind protocol.Kind, height protocol.Height) int {
	owed := s.refilledAt(kind).Minus(height)
	return int((ForcedBurst * ForcedRefill).Minus(owed) / ForcedRefill)
}

// HasForced reports whether any block has queued a forced request of a kind from the account.
func (s Activity) HasForced(kind protocol.Kind) bool { return *s.refilledAt(kind) > 0 }

func (s *Activity) useAllowance(kind protocol.Kind, height protocol.Height) {
	at := s.refilledAt(kind)
	*at = max(*at, height) + ForcedRefill
}

func (s *Activity) fields() [7]*protocol.Height {
	return [...]*protocol.Height{&s.Turn, &s.ForcedTurn, &s.ClaimTurn, &s.LastExit, &s.LastDeposit, &s.PaysRefilledAt, &s.BurnsRefilledAt}
}

const activitiesPerPage = 256

type activitiesPage [activitiesPerPage]Activity

// activities holds an Activity for each rollup account. A page is made when it is first
// written, and clones share it until one of them writes.
type activities struct {
	pages []*activitiesPage
	owned []bool // whether no clone can see the page
}

func (t *activities) get(i protocol.AccountIndex) Activity {
	n := int(i / activitiesPerPage)
	if n >= len(t.pages) || t.pages[n] == nil {
		return Activity{}
	}
	return t.pages[n][i%activitiesPerPage]
}

// edit returns an account's Activity, for changing at once.
func (t *activities) edit(i protocol.AccountIndex) *Activity {
	n := int(i / activitiesPerPage)
	for len(t.pages) <= n {
		t.pages = append(t.pages, nil)
		t.owned = append(t.owned, false)
	}
	if !t.owned[n] {
		page := new(activitiesPage)
		if t.pages[n] != nil {
			*page = *t.pages[n]
		}
		t.pages[n] = page
		t.owned[n] = true
	}
	return &t.pages[n][i%activitiesPerPage]
}

// clone counts as a change to t.
func (t *activities) clone() activities {
	clear(t.owned)
	return activities{pages: slices.Clone(t.pages), owned: slices.Clone(t.owned)}
}

// write writes the pages that exist, each after its number.
func (t *activities) write(w *codec.Writer) {
	var made []int
	for n, page := range t.pages {
		if page != nil {
			made = append(made, n)
		}
	}
	w.Len(len(made))
	for _, n := range made {
		w.Len(n)
		for i := range t.pages[n] {
			for _, height := range t.pages[n][i].fields() {
				w.Uint(uint64(*height))
			}
		}
	}
}

func readActivities(r *codec.Reader, accounts int) activities {
	var t activities
	for range r.Each {
		n := r.Uint()
		if n > uint64(accounts/activitiesPerPage) {
			r.Fail(errors.New("a page of activity belongs to no account"))
			break
		}
		for i := range protocol.AccountIndex(activitiesPerPage) {
			for _, height := range t.edit(protocol.AccountIndex(n)*activitiesPerPage + i).fields() {
				*height = r.Height()
			}
		}
	}
	return t
}
