package legacy

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Base nodes keep room for the claim of every unpaid burn, and take no batch once that leaves them short. A burn costs
// nothing, so each account has a token bucket for those that gates take, as it has for forced ones (journal/bugs/N291).
const (
	// BurnBurst is how many burns an account can have confirmed at full speed. It is an hour of what soak-lanes asks of each.
	BurnBurst = 32768
	// BurnRefill is the blocks in which it earns one more.
	BurnRefill protocol.Height = 16

	allowancePageSize = 64
)

// allowances has, for each account, the height from which its bucket is full. It has nil for a page
// whose accounts have burned nothing. A page never changes, so a snapshot may share it.
type allowances []*[allowancePageSize]protocol.Height

func (a allowances) fullAt(account protocol.AccountIndex) protocol.Height {
	number := int(account / allowancePageSize)
	if number >= len(a) || a[number] == nil {
		return 0
	}
	return a[number][account%allowancePageSize]
}

func (a allowances) exhausted(account protocol.AccountIndex, now protocol.Height) bool {
	return a.fullAt(account).Minus(now) > (BurnBurst-1)*BurnRefill
}

func (a *allowances) use(account protocol.AccountIndex, now protocol.Height) {
	number := int(account / allowancePageSize)
	for len(*a) <= number {
		*a = append(*a, nil)
	}
	page := new([allowancePageSize]protocol.Height)
	if shared := (*a)[number]; shared != nil {
		*page = *shared
	}
	page[account%allowancePageSize] = max(a.fullAt(account), now) + BurnRefill
	(*a)[number] = page
}

// collectBurn is collect, within the sender's allowance. Only a burn that is posted uses any, so nobody
// can spend hers with copies. One that has to wait gets no verdict, and so nothing need be remembered of it.
func (m *Machine) collectBurn(request *protocol.Request, id protocol.Hash, now protocol.Height) Verdict {
	account, open := m.unsafeState.Find(&request.From)
	fresh := open && m.hasFreshNonce(account, request)
	if fresh && m.allowances.exhausted(account, now) {
		return Verdict{Failure: protocol.QuotaExceeded}
	}
	position := m.unsafeState.Position()
	verdict := m.collect(request, id, now)
	if m.unsafeState.Position() > position {
		m.allowances.use(account, now)
	}
	return verdict
}

// capture returns a function that writes the allowances as they are now, from any goroutine.
func (a allowances) capture() func(*codec.Writer) {
	pages := slices.Clone(a)
	return func(w *codec.Writer) {
		w.Len(len(pages))
		for _, page := range pages {
			if page == nil {
				w.Len(0)
				continue
			}
			w.Len(len(page))
			for _, height := range page {
				w.Uint(uint64(height))
			}
		}
	}
}

func readAllowances(r *codec.Reader) (a allowances) {
	for range r.Each {
		var page *[allowancePageSize]protocol.Height
		switch size := r.Uint(); size {
		case 0:
		case allowancePageSize:
			page = new([allowancePageSize]protocol.Height)
			for i := range page {
				page[i] = r.Height()
			}
		default:
			r.Fail(fmt.Errorf("a page has %d allowances", size))
		}
		a = append(a, page)
	}
	return a
}
