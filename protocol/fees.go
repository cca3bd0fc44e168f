package protocol

const (
	// MaxFee bounds each fee, so that an amount with its fees fits in 64 bits.
	MaxFee Amount = 1 << 32

	feesSize = KeySize + 3*8
)

// Fees are the prices of what makes nodes remember more. Nothing that an exit needs has one.
type Fees struct {
	Account Key    // the base account that gets them; it may be zero if Flat and Opening are
	Flat    Amount // of every transfer and deposit
	Opening Amount // more, if that opens an account on either layer
	// GapBond is the balance that an account must hold for each nonce gap beyond
	// the free ones. Nobody is paid it. 0 gives every account MaxGaps.
	GapBond Amount
}

// Charged reports whether anything is ever paid to the fee account.
func (f *Fees) Charged() bool { return f.Flat > 0 || f.Opening > 0 }

// Of returns the fee of a transfer or deposit.
func (f *Fees) Of(opensAccount bool) Amount {
	if opensAccount {
		return f.Flat + f.Opening
	}
	return f.Flat
}

// Window returns how many gaps among plain nonces an account with this balance keeps.
func (f *Fees) Window(balance Amount) int { return f.Widths(false).Plain(balance) }

// Widths says how many gaps each window of an account keeps.
type Widths struct {
	bond       Amount
	freeOrders int
	// declinedFirst has a window of orders forget those that were declined before any that has not been tried.
	declinedFirst bool
}

// Widths returns those of version 5, or else of the earlier ones.
func (f *Fees) Widths(version5 bool) Widths {
	if version5 {
		return Widths{bond: f.GapBond, freeOrders: FreeOrderGaps, declinedFirst: true}
	}
	return Widths{bond: f.GapBond, freeOrders: FreeGaps}
}

// Plain returns the width of the window of plain nonces, given the account's balance.
func (w Widths) Plain(balance Amount) int { return w.above(FreeGaps, balance) }

// Orders returns the width of the window of orders.
func (w Widths) Orders(balance Amount) int { return w.above(w.freeOrders, balance) }

func (w Widths) above(free int, balance Amount) int {
	if w.bond == 0 {
		return MaxGaps
	}
	return free + int(min(balance/w.bond, Amount(MaxGaps-free)))
}

func (f *Fees) validate(sequencer Key) error {
	switch {
	case max(f.Flat, f.Opening, f.GapBond) > MaxFee:
		return Overflow.With("a fee is at most %v", MaxFee)
	case f.Charged() && !f.Account.Usable():
		return BadKey.With("the fee account's key is not usable")
	case f.Account == sequencer:
		return BadKey.With("the fees may not go to the operator, who could then flood the base chain for nothing")
	}
	return nil
}

func (f *Fees) append(b []byte) []byte {
	b = append(b, f.Account[:]...)
	b = appendUint64(b, f.Flat)
	b = appendUint64(b, f.Opening)
	return appendUint64(b, f.GapBond)
}

func (d *decoder) fees() Fees {
	return Fees{Account: d.key(), Flat: d.amount(), Opening: d.amount(), GapBond: d.amount()}
}
