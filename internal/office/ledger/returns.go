package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// A return is paid once, though nothing is stored before it is sent, and any number of offices may send it:
//
//   - The final clock is divided into turns, and a rider has one order in each, which follows from her key alone. P12 pays that once.
//   - A return expires with its turn. So whoever has read the chain into a later turn has seen it, or else it never runs.
//
// Offices may differ on the amount, since their logs may. Each amount is safe by itself.

const (
	// Turn is how many blocks a turn has.
	Turn protocol.Height = 1_024
	// turnHeights is how many heights a turn's orders are spread over. Of two riders with one order, one waits for the next turn.
	turnHeights = 64
	// requestLife is how long a request waits for credit to return. A later return would show her total when she did not expect it.
	// It outlasts what holds a new prepayment, which is until every gate has sealed a day after it.
	requestLife = 2 * protocol.DefaultLifetime
)

// Return is a payment of credit that is due to a rider.
type Return struct {
	To     protocol.Key
	Amount Cents
	Order  protocol.Order
	Expiry protocol.Height
	Sale   *Sale // if it is the refund of one
}

// ReturnDue returns what to pay her in the horizon's turn, if anything. That is
// whole entry charges, which show nothing of her journeys, unless she has asked for the rest.
func ReturnDue(facts *Facts, tariff Tariff, horizon *Horizon, entryCharge Cents) (due Return, isDue bool) {
	return returnOf(facts, new(Reckon(facts, tariff, horizon)), horizon, entryCharge)
}

func returnOf(facts *Facts, account *Account, horizon *Horizon, entryCharge Cents) (due Return, isDue bool) {
	start := turnOf(horizon.Clock)
	nightly := max(0, account.Returnable()-account.Fresh)
	nightly -= nightly % max(1, entryCharge)
	due = Return{To: facts.Rider, Amount: max(nightly, account.Asked-account.Held), Order: returnOrder(facts.Rider, start), Expiry: start + Turn - 1}
	isPaid := slices.ContainsFunc(facts.Payouts, func(p Payout) bool { return p.Order == due.Order })
	return due, due.Amount > 0 && !isPaid
}

func turnOf(clock protocol.Height) (start protocol.Height) { return clock - clock%Turn }

func returnOrder(rider protocol.Key, turn protocol.Height) protocol.Order {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("kestrel return "), rider[:]...), uint64(turn)))
	return protocol.NewOrder(turn+protocol.Height(digest[4]%turnHeights), binary.BigEndian.Uint32(digest[:]))
}

// AccountNumber is that of the orders by which a rider pays into her account with the agency, and at no gate.
func AccountNumber(rider protocol.Key) uint32 {
	digest := sha256.Sum256(append([]byte("kestrel account "), rider[:]...))
	return protocol.NewOrder(0, binary.BigEndian.Uint32(digest[:])).Number()
}

// IsReturnTo reports whether a payout is a return of a rider's credit.
func (p Payout) IsReturnTo(rider protocol.Key) bool { return isReturn(rider, p.Order) }

func isReturn(rider protocol.Key, order protocol.Order) bool {
	return order == returnOrder(rider, turnOf(order.Height()))
}
