package machine

import (
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

const payersPerPage = 1 << 10

// Terms is the command that says which payments the float backs (journal/decisions/512). The zero value backs none.
type Terms struct {
	Payees     []protocol.Key
	PerPayment protocol.Amount
	// PerPayer is the most that is guaranteed to one payer in 32 blocks. While the sequencer hears of none, that time stands still.
	PerPayer protocol.Amount
}

// MaxPerPayer is the highest Terms.PerPayer that counts.
const MaxPerPayer protocol.Amount = math.MaxUint32

// Equal reports whether two are the same.
func (t *Terms) Equal(other *Terms) bool {
	return t.PerPayment == other.PerPayment && t.PerPayer == other.PerPayer && slices.Equal(t.Payees, other.Payees)
}

func (t *Terms) apply(m *Machine) error {
	m.terms = *t
	m.backing.payees = nil
	return nil
}

// backing is what the float has promised.
//
// Invariant: in every order of events, the float can pay each covered payment in the batches that are not fixed.
// For reserved is the sum of those that it has not paid in this order, and of what has been paid to it there and might yet fail.
type backing struct {
	float    protocol.AccountIndex
	hasFloat bool
	reserved protocol.Amount
	payees   map[protocol.Key]bool          // those of the terms, once a tap has needed them
	backed   map[protocol.AccountIndex]bool // those of them that have been paid. It is a quarter of the size, and so stays in the cache
	payers   []*[payersPerPage]uint32       // what has been guaranteed to each in this period
}

func (b *backing) findFloat(state *rollup.State) {
	if !b.hasFloat {
		b.float, b.hasFloat = state.Find(&protocol.FloatKey)
	}
}

// periodOf numbers the periods of Terms.PerPayer. They are so short that no batch of the current one is final.
func (m *Machine) periodOf(height protocol.Height) protocol.Height {
	return height / max(m.params.Depths.Finality/2, 1)
}

func (b *backing) payer(i protocol.AccountIndex) *uint32 {
	if page := int(i / payersPerPage); page < len(b.payers) && b.payers[page] != nil {
		return &b.payers[page][i%payersPerPage]
	}
	return nil
}

func (b *backing) warm(i protocol.AccountIndex) {
	if given := b.payer(i); given != nil {
		warm.Value(given)
	}
}

// count takes an operation of the current period.
func (b *backing) count(op *protocol.Op) {
	if op.Mode != protocol.Covered {
		return
	}
	if b.payer(op.From) == nil {
		page := int(op.From / payersPerPage)
		b.payers = append(b.payers, make([]*[payersPerPage]uint32, max(0, page+1-len(b.payers)))...)
		b.payers[page] = new([payersPerPage]uint32)
	}
	given := b.payer(op.From)
	*given = uint32(min(plus(protocol.Amount(*given), op.Amount), MaxPerPayer))
}

// plus stops at the greatest Amount.
func plus(a, b protocol.Amount) protocol.Amount { return a + min(b, math.MaxUint64-a) }

// reserveFor takes the receipt of a payment.
func (m *Machine) reserveFor(mode protocol.Mode, receipt *rollup.Receipt) {
	paysFloat := m.backing.hasFloat && receipt.Payee == m.backing.float
	if receipt.Failure != "" || mode != protocol.Covered && !paysFloat {
		return
	}
	if receipt.Queued {
		m.tally.forced = append(m.tally.forced, forcedPayment{receipt.Position, receipt.Moved})
	} else {
		m.tally.reserved = plus(m.tally.reserved, receipt.Moved)
	}
	m.backing.reserved = plus(m.backing.reserved, receipt.Moved)
}

// reservedFrom leaves out what is below a position, and so final. A machine that is restored never runs that (journal/bugs/N880).
func (t *tally) reservedFrom(position protocol.Position) protocol.Amount {
	sum := t.reserved
	for _, payment := range t.forced {
		if payment.position >= position {
			sum = plus(sum, payment.amount)
		}
	}
	return sum
}

// sumReserves leaves out the batches that are fixed.
func (m *Machine) sumReserves() {
	m.backing.reserved = m.tally.reservedFrom(m.records.forgotten)
	for _, b := range m.after(m.fixed) {
		m.backing.reserved = plus(m.backing.reserved, b.tally.reservedFrom(m.records.forgotten))
	}
}

// freeFloat returns what no guarantee may yet need.
func (m *Machine) freeFloat() protocol.Amount {
	if !m.backing.hasFloat {
		return 0
	}
	float := m.state.Balance(m.backing.float)
	return float - min(float, m.backing.reserved)
}

// mayGuarantee takes a request that is funded.
func (m *Machine) mayGuarantee(op *protocol.Op, payee *protocol.Key) bool {
	if op.Kind != protocol.KindPay || op.Refund || op.Amount > m.terms.PerPayment || op.Amount > m.freeFloat() {
		return false
	}
	b := &m.backing
	if b.payees == nil {
		b.payees = map[protocol.Key]bool{}
		b.backed = map[protocol.AccountIndex]bool{}
		for _, key := range m.terms.Payees {
			b.payees[key] = true
		}
	}
	total := op.Amount
	if given := b.payer(op.From); given != nil {
		total += protocol.Amount(*given)
	}
	return total <= min(m.terms.PerPayer, MaxPerPayer) && b.backs(op.To, payee)
}

func (b *backing) backs(i protocol.AccountIndex, key *protocol.Key) bool {
	if b.backed[i] {
		return true
	}
	if b.payees[*key] {
		b.backed[i] = true
	}
	return b.payees[*key]
}

// Draw is the entry that pays from the float. Its result is its protocol.Position, or an error.
type Draw struct {
	To     protocol.Key
	Amount protocol.Amount
	Order  protocol.Order
}

func (d *Draw) apply(m *Machine) any {
	if err := m.checkJudging(); err != nil {
		return err
	}
	if m.isFenced() {
		return errFenced
	}
	op, receipt := m.state.PreviewDraw(d.To, d.Amount, d.Order.Try(0), d.Order.Height()+protocol.DefaultLifetime)
	switch {
	case receipt.Failure != "":
		return receipt.Failure
	case !op.Nonce.IsTry():
		return protocol.BadOrder
	case d.Amount > m.freeFloat():
		return protocol.InsufficientFunds.With("the float has %v that no guarantee needs", m.freeFloat())
	}
	return m.include(&op, protocol.Hash{})
}
