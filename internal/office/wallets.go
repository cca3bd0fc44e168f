package office

import (
	"github.com/kestrel-transit/kestrel/gate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const maxDebtsShown = 32

// Rider is what the office tells a wallet. Whoever serves the wallet sees it, so it names no gate.
type Rider struct {
	Pass     []byte   `json:"pass,omitempty"`
	Standing Standing `json:"standing"`
	Debts    []Debt   `json:"debts,omitzero"` // nil if the caller may not see them, or the office cannot tell
}

// Debt is a ride whose ticket was not paid.
type Debt struct {
	ID         protocol.Hash   `json:"id"`
	Order      protocol.Order  `json:"order"`
	Try        int             `json:"try"`
	Expiry     protocol.Height `json:"expiry"`
	Payee      protocol.Key    `json:"payee"`
	Amount     protocol.Amount `json:"amount"`
	TimeMs     int64           `json:"timeMs"`
	RepayOrder protocol.Order  `json:"repayOrder"`
	Repaying   bool            `json:"repaying"`
}

// Rider describes a key. If it has debts, the office then watches for their repayment.
func (o *Office) Rider(key protocol.Key) (Rider, error) {
	rider, err := o.describe(key)
	if rider.Standing != Owing {
		return rider, err
	}
	if err := o.store.enter(); err != nil {
		return Rider{}, err
	}
	defer o.store.leave()
	ids, err := o.books.debts(key, maxDebtsShown)
	if err != nil {
		return Rider{}, err
	}
	rider.Debts, err = o.bill(ids)
	return rider, err
}

// checkWallets says why no wallet may be answered yet, if so.
func (o *Office) checkWallets() error {
	if why := o.NotReady(); why != "" {
		return protocol.Unavailable.With("the office is not ready: %s", why)
	}
	return o.checkCurrent(o.publisher.current.Load())
}

// describe returns what anyone may know of a key, which changes nothing.
func (o *Office) describe(key protocol.Key) (Rider, error) {
	if err := o.checkWallets(); err != nil {
		return Rider{}, err
	}
	if err := o.store.enter(); err != nil {
		return Rider{}, err
	}
	defer o.store.leave()
	knowsAllDebts := o.knowsAllDebts() && !o.riders.isInDoubt(key) // before her standing, which then has them
	account, err := o.riders.accountOf(key)
	if err != nil {
		return Rider{}, err
	}
	rider := Rider{Standing: o.riders.standingOf(key, account, o.Agency().Limits.Key)}
	if account != 0 {
		rider.Pass = gate.NewPass(o.chain, o.config.Key, key, account.index()).Encode()
	}
	switch {
	case rider.Standing == Owing:
	case knowsAllDebts:
		rider.Debts = []Debt{}
	case rider.Standing == Good:
		rider.Standing = Unknown
	}
	return rider, nil
}

// bill describes those of some fares that are debts, and has them looked up soon.
func (o *Office) bill(ids []fareKey) ([]Debt, error) {
	height := o.Height()
	var owed []fare
	var places []tapRef
	err := o.books.update(ids, func(fares []*fare, _ *totals, _ change) {
		for _, f := range fares {
			if f.isDebt() {
				f.billed = height
				f.lookBy(height + 2)
				owed = append(owed, *f)
				places = append(places, f.shown)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	records, err := o.store.readRecords(o.chain, places)
	debts := make([]Debt, len(records))
	for i := range records {
		debts[i] = owed[i].debt(&records[i])
	}
	return debts, err
}

func (f *fare) debt(shown *gate.Record) Debt {
	return Debt{
		ID:         shown.ID,
		Order:      shown.Payment.Nonce.Order(),
		Try:        shown.Payment.Nonce.Try(),
		Expiry:     f.expiry,
		Payee:      shown.Payment.To,
		Amount:     f.amount,
		TimeMs:     shown.Time.UnixMilli(),
		RepayOrder: f.repayOrder(shown.ID, shown.Payment.Nonce),
		Repaying:   f.amends != kestrelv1.Stage_STAGE_UNSPECIFIED,
	}
}
