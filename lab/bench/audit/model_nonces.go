package audit

import "github.com/kestrel-transit/kestrel/protocol"

// series is the plain nonces that an account has spent, or the orders that it has paid: all
// in [from, to), and so many more apart from those, which are in model.spent.
type series struct {
	from, to protocol.Order
	apart    uint32
}

type purchase struct {
	slot  uint64
	order protocol.Order
}

func (m *model) seriesOf(slot uint32, nonce protocol.Nonce) *series {
	if nonce.IsTry() {
		return &m.wallets[slot].orders
	}
	return &m.wallets[slot].plain
}

func (m *model) isSpent(slot uint32, nonce protocol.Nonce) bool {
	order := nonce.Order()
	s := m.seriesOf(slot, nonce)
	_, apart := m.spent[purchase{uint64(slot), order}]
	return apart || s.from <= order && order < s.to
}

func (m *model) markSpent(slot uint32, nonce protocol.Nonce) {
	order := nonce.Order()
	s := m.seriesOf(slot, nonce)
	if nonce.IsTry() && s.from == s.to {
		*s = series{from: order, to: order}
	}
	if order != s.to {
		m.spent[purchase{uint64(slot), order}] = struct{}{}
		s.apart++
		return
	}
	for s.to = s.to.Next(); s.apart > 0; s.to = s.to.Next() {
		next := purchase{uint64(slot), s.to}
		if _, spent := m.spent[next]; !spent {
			return
		}
		delete(m.spent, next)
		s.apart--
	}
}

// mayBeForgotten reports whether the real window can have lost a nonce that the model has as unspent.
// It forgets its lowest gap when it has too many, and each gap takes a used nonce above it.
func (m *model) mayBeForgotten(slot uint32, nonce protocol.Nonce, now protocol.Height) bool {
	s := m.seriesOf(slot, nonce)
	kept := uint32(protocol.MaxGaps)
	if m.fees.GapBond > 0 { // which no workload has
		kept = protocol.FreeGaps
	}
	if !nonce.IsTry() {
		return s.apart > kept
	}
	return s.apart+m.wallets[slot].declines >= kept || nonce.Order().Height() < now.Minus(protocol.OrderLife)
}

func (m *model) isDeclined(slot uint32, nonce protocol.Nonce) bool {
	if m.wallets[slot].declines == 0 {
		return false
	}
	highest, failed := m.declined[purchase{uint64(slot), nonce.Order()}]
	return failed && nonce <= highest
}

// fail uses a try, if that is what its failure does.
func (m *model) fail(s spending, failure protocol.Code, voided bool) {
	uses := voided || failure == protocol.InsufficientFunds || failure == protocol.BelowFee || failure == protocol.UnknownPayee && s.queued
	if uses && s.Nonce.IsTry() && s.now >= m.ordersFrom {
		m.declined[purchase{uint64(s.from), s.Nonce.Order()}] = s.Nonce
		m.wallets[s.from].declines++
	}
}
