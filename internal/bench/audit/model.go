package audit

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// model is the money on both layers, kept as plainly as possible. It shares
// nothing with the real rules but the numbering of keys.
type model struct {
	slots   account.Directory // genesis order, then any stranger's key
	wallets []wallet
	spent   map[spentNonce]struct{} // those above their wallet's first unused one
	burns   []protocol.Burn

	supply, burned protocol.Amount
}

type wallet struct {
	rollup, base protocol.Amount
	unused       protocol.Nonce // the lowest nonce that is not spent
	spentAbove   uint32
	open         bool
}

type spentNonce struct {
	slot  uint64
	nonce protocol.Nonce
}

func newModel(genesis *account.Genesis) *model {
	m := &model{slots: genesis.BaseDirectory(), wallets: make([]wallet, len(genesis.Keys)), spent: map[spentNonce]struct{}{}}
	for i, balance := range genesis.BaseBalances {
		m.wallets[i].base = balance
	}
	for i, balance := range genesis.Balances {
		m.wallets[i].rollup, m.wallets[i].open = balance, true
		m.supply += balance
	}
	return m
}

func (m *model) slot(key *protocol.Key) uint32 {
	slot := m.slots.Add(key)
	if int(slot) == len(m.wallets) {
		m.wallets = append(m.wallets, wallet{})
	}
	return uint32(slot)
}

// post moves base money for a transaction, and reports whether the sender had it.
func (m *model) post(tx *protocol.Tx) bool {
	switch tx.Kind {
	case protocol.KindClaim:
		to := m.slot(&tx.Claim.Burn.Recipient)
		m.wallets[to].base += tx.Claim.Burn.Amount
	case protocol.KindDeposit, protocol.KindTransfer:
		from, to := m.slot(&tx.Request.From), m.slot(&tx.Request.To)
		if m.wallets[from].base < tx.Request.Amount {
			return false
		}
		m.wallets[from].base -= tx.Request.Amount
		if tx.Kind == protocol.KindTransfer {
			m.wallets[to].base += tx.Request.Amount
		}
	}
	return true
}

func (m *model) credit(deposit *protocol.Request) {
	to := m.slot(&deposit.To)
	m.wallets[to].rollup += deposit.Amount
	m.wallets[to].open = true
	m.supply += deposit.Amount
}

// spending is a payment or burn, with what the model needs to judge it.
type spending struct {
	*protocol.Request
	from, to uint32
	forged   bool
	now      protocol.Height
}

// faults returns every reason why a request must fail; the rules may name any one.
func (m *model) faults(s spending) []protocol.Code {
	var faults []protocol.Code
	note := func(code protocol.Code, holds bool) {
		if holds {
			faults = append(faults, code)
		}
	}
	sender, pay := &m.wallets[s.from], s.Kind == protocol.KindPay
	_, spent := m.spent[spentNonce{uint64(s.from), s.Nonce}]
	note(protocol.BadSignature, s.forged)
	note(protocol.UnknownAccount, !sender.open)
	note(protocol.UnknownPayee, pay && !m.wallets[s.to].open)
	note(protocol.BadKey, !pay && !s.To.Usable())
	note(protocol.ZeroAmount, pay && s.Amount == 0)
	note(protocol.Overflow, s.Amount > protocol.MaxAmount || s.Nonce > protocol.MaxNonce)
	note(protocol.Expired, s.Expiry < s.now)
	note(protocol.NonceUsed, spent || s.Nonce < sender.unused)
	note(protocol.InsufficientFunds, s.Amount > sender.rollup || sender.rollup == 0)
	return faults
}

// allows reports whether a request may end in failure, which is empty for success.
func (m *model) allows(s spending, failure protocol.Code) bool {
	faults := m.faults(s)
	if failure == "" {
		return len(faults) == 0
	}
	// The model remembers every nonce. The real window forgets its lowest gap
	// when it has too many, and each gap takes a spent nonce above it.
	slid := failure == protocol.NonceUsed && m.wallets[s.from].spentAbove > protocol.MaxGaps
	return slid || slices.Contains(faults, failure)
}

// spend carries out a request that has no faults, and returns what it moved.
func (m *model) spend(s spending, chain protocol.Hash) protocol.Amount {
	sender, amount := &m.wallets[s.from], s.Amount
	if amount == protocol.Everything {
		amount = sender.rollup
	}
	sender.rollup -= amount
	m.useNonce(s.from, s.Nonce)
	if s.Kind == protocol.KindPay {
		m.wallets[s.to].rollup += amount
		return amount
	}
	m.burns = append(m.burns, protocol.Burn{Recipient: s.To, Amount: amount, Request: s.ID(chain)})
	m.supply, m.burned = m.supply-amount, m.burned+amount
	return amount
}

func (m *model) useNonce(slot uint32, nonce protocol.Nonce) {
	sender := &m.wallets[slot]
	if nonce != sender.unused {
		m.spent[spentNonce{uint64(slot), nonce}] = struct{}{}
		sender.spentAbove++
		return
	}
	for sender.unused++; sender.spentAbove > 0; sender.unused++ {
		next := spentNonce{uint64(slot), sender.unused}
		if _, spent := m.spent[next]; !spent {
			return
		}
		delete(m.spent, next)
		sender.spentAbove--
	}
}
