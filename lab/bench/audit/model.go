package audit

import (
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// model is the money on both layers, kept as plainly as possible. It shares
// nothing with the real rules but the numbering of keys.
type model struct {
	fees       protocol.Fees
	collector  uint32 // the fee account's slot
	ordersFrom protocol.Height
	baseRoom   uint64 // how many more base accounts there may be

	slots    account.Directory // genesis order, then any outsider's key
	wallets  []wallet
	spent    map[purchase]struct{}       // those that lie apart from their series
	declined map[purchase]protocol.Nonce // the highest try that has failed
	burns    []protocol.Burn
	opened   []uint32 // the slots of the rollup's accounts, by index

	supply, burned protocol.Amount
}

type wallet struct {
	rollup, base   protocol.Amount
	plain, orders  series
	declines       uint32
	lowestOrder    uint32                // a height; its opening closed all below
	index          protocol.AccountIndex // on the rollup, once it is open
	turn, lastExit uint32                // heights
	open           bool                  // on the rollup
	announced      bool                  // it is open, or a queued deposit will open it
	onBase         bool                  // it has a base account
}

func newModel(genesis, opened *account.Genesis) *model {
	m := &model{slots: opened.BaseDirectory(), spent: map[purchase]struct{}{}}
	m.wallets = make([]wallet, len(opened.Keys), len(opened.Keys)+2) // the fee account and the funder come next
	m.declined = map[purchase]protocol.Nonce{}
	m.ordersFrom = genesis.Mandate().OrdersFrom
	m.fees = genesis.Params.Fees
	m.collector = m.slot(&m.fees.Account)
	m.baseRoom = uint64(genesis.Params.Space.Accounts)
	if m.fees.Flat > 0 || m.fees.Opening > 0 {
		m.creditBase(m.collector, 0)
	}
	slotOf := func(i int) uint32 {
		if genesis == opened {
			return uint32(i)
		}
		return m.slot(&genesis.Keys[i])
	}
	for i, balance := range genesis.BaseBalances {
		m.creditBase(slotOf(i), balance)
	}
	for i, balance := range genesis.Balances {
		m.wallets[slotOf(i)].announced = true
		m.creditRollup(slotOf(i), balance)
	}
	return m
}

func (m *model) slot(key *protocol.Key) uint32 {
	slot := m.slots.Add(key)
	for int(slot) >= len(m.wallets) {
		m.wallets = append(m.wallets, wallet{})
	}
	return uint32(slot)
}

func (m *model) credit(deposit *protocol.Request, height protocol.Height) {
	slot := m.slot(&deposit.To)
	if w := &m.wallets[slot]; !w.open && height >= m.ordersFrom {
		w.lowestOrder = uint32(height + protocol.FinalityDepth)
	}
	m.creditRollup(slot, deposit.Amount)
}

func (m *model) creditRollup(slot uint32, amount protocol.Amount) {
	w := &m.wallets[slot]
	if !w.open {
		w.open = true
		w.index = protocol.AccountIndex(len(m.opened))
		m.opened = append(m.opened, slot)
	}
	w.rollup += amount
	m.supply += amount
}

// spending is a payment, burn or exit, with what the model needs to judge it.
type spending struct {
	*protocol.Request
	from, to uint32
	forged   bool
	queued   bool
	now      protocol.Height
	mode     protocol.Mode
	reason   protocol.Code // that a void gives
}

// faults returns every reason why a request must fail; the rules may name any one.
func (m *model) faults(s spending) []protocol.Code {
	var faults []protocol.Code
	note := func(code protocol.Code, holds bool) {
		if holds {
			faults = append(faults, code)
		}
	}
	sender := &m.wallets[s.from]
	pay := s.Kind == protocol.KindPay
	note(protocol.BadSignature, s.forged || s.mode == protocol.Draw && s.From != protocol.FloatKey)
	note(protocol.UnknownAccount, !sender.open)
	note(protocol.InsufficientFunds, s.Amount > sender.rollup || sender.rollup == 0)
	if s.Kind == protocol.KindExit { // nothing else may stop one that is in the queue
		return faults
	}
	try := s.Nonce.IsTry()
	drawn := s.Nonce.Order().Height()
	note(protocol.UnknownPayee, pay && !m.wallets[s.to].open)
	note(protocol.BadKey, !pay && !s.To.Usable())
	note(protocol.ZeroAmount, pay && s.Amount == 0)
	note(protocol.Overflow, s.Amount > protocol.MaxAmount || try && (s.now < m.ordersFrom || drawn > s.now+protocol.OrderLead))
	note(protocol.Expired, s.Expiry < s.now)
	note(protocol.NonceUsed, m.isSpent(s.from, s.Nonce) || try && drawn < protocol.Height(sender.lowestOrder))
	note(protocol.Declined, m.isDeclined(s.from, s.Nonce))
	note(protocol.BelowFee, !pay && s.to != s.from && cmp.Or(s.Amount, sender.rollup) < m.fees.Opening)
	if s.mode == protocol.Void {
		return voidFaults(s, faults)
	}
	return faults
}

// allows reports whether a request may end as a receipt says.
func (m *model) allows(s spending, receipt *rollup.Receipt) bool {
	faults := m.faults(s)
	failure := receipt.Failure
	switch {
	case receipt.Covered != m.mustCover(s, failure):
		return false
	case receipt.Voided:
		return s.mode == protocol.Void && failure == s.reason && len(faults) == 0
	case failure == "":
		return s.mode != protocol.Void && len(faults) == 0
	}
	slid := failure == protocol.NonceUsed && s.Kind != protocol.KindExit && m.mayBeForgotten(s.from, s.Nonce, s.now)
	return slid || slices.Contains(faults, failure)
}

// spend carries out a request that has no faults, and returns what it moved.
func (m *model) spend(s spending, chain protocol.Hash) protocol.Amount {
	sender := &m.wallets[s.from]
	amount := s.Amount
	if amount == protocol.Everything {
		amount = sender.rollup
	}
	sender.rollup -= amount
	if s.Kind != protocol.KindExit {
		m.markSpent(s.from, s.Nonce)
	}
	if s.Kind == protocol.KindPay {
		m.wallets[s.to].rollup += amount
		return amount
	}
	m.burns = append(m.burns, protocol.Burn{
		Exit:      s.Kind == protocol.KindExit,
		Sender:    sender.index,
		Recipient: s.To,
		Amount:    amount,
		Request:   s.ID(chain),
	})
	m.supply = m.supply - amount
	m.burned = m.burned + amount
	return amount
}
