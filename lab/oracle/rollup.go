package oracle

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"math/big"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Outcome is what became of one request or queue entry.
type Outcome struct {
	Failure protocol.Code
	Moved   protocol.Amount
	Covered bool
	Voided  bool
}

// Rollup is the rollup's state.
type Rollup struct {
	Outcomes     []Outcome       // of everything executed since genesis
	IDs          []protocol.Hash // likewise; zero for an operation that names an index which is not open
	UsedTries    []int           // the positions of the failures that used a try
	Burns        []protocol.Burn
	OrdersFrom   protocol.Height
	Version5From protocol.Height

	chain      protocol.Hash
	fees       protocol.Fees
	finality   protocol.Height
	keys       []protocol.Key
	purses     purses
	clock      protocol.Height
	batchClock protocol.Height
	processed  int
	authentic  map[protocol.Request]bool // a memo, shared with clones
}

// NewRollup returns the rollup at genesis.
func NewRollup(genesis *protocol.Genesis, chain protocol.Hash) *Rollup {
	r := &Rollup{chain: chain, fees: genesis.Params.Fees, finality: genesis.Params.Depths.Finality, purses: purses{}, authentic: map[protocol.Request]bool{}}
	r.OrdersFrom = firstMandate(genesis).OrdersFrom
	r.Version5From = firstMandate(genesis).Version5From
	for i, balance := range genesis.Balances {
		r.credit(genesis.Keys[i], balance)
	}
	return r
}

// Clone returns an independent copy, for use by the same goroutine.
func (r *Rollup) Clone() *Rollup {
	c := *r
	c.Outcomes = slices.Clip(r.Outcomes)
	c.IDs = slices.Clip(r.IDs)
	c.UsedTries = slices.Clip(r.UsedTries)
	c.Burns = slices.Clone(r.Burns)
	c.keys = slices.Clone(r.keys)
	c.purses = maps.Clone(r.purses)
	return &c
}

// Apply executes one operation of a sequencer batch, given the base chain's whole queue.
func (r *Rollup) Apply(op protocol.Op, queue []protocol.Entry) {
	if op.Kind != protocol.KindAdvance {
		r.IDs = append(r.IDs, protocol.Hash{})
		r.Outcomes = append(r.Outcomes, r.posted(op))
		return
	}
	r.batchClock = max(r.batchClock, op.Clock)
	r.fallBack(op.Clock, queue)
}

func (r *Rollup) fallBack(clock protocol.Height, queue []protocol.Entry) {
	r.clock = max(r.clock, clock)
	for _, entry := range queue[r.processed:] {
		if entry.Height <= r.clock {
			r.processed++
			r.IDs = append(r.IDs, requestID(r.chain, entry.Request))
			r.Outcomes = append(r.Outcomes, r.execute(entry.Request, entry.Height))
		}
	}
}

func (r *Rollup) posted(op protocol.Op) Outcome {
	if int(op.From) >= len(r.keys) {
		return Outcome{Failure: protocol.UnknownAccount}
	}
	request := protocol.Request{
		Kind:      op.Kind,
		Refund:    op.Refund,
		Sale:      op.Sale,
		From:      r.keys[op.From],
		To:        op.Recipient,
		Amount:    op.Amount,
		Nonce:     op.Nonce,
		Expiry:    op.Expiry,
		Signature: op.Signature,
	}
	if op.Kind == protocol.KindPay && !(op.Mode == protocol.Void && op.Reason() == protocol.UnknownPayee) {
		if int(op.To) >= len(r.keys) {
			return Outcome{Failure: protocol.UnknownPayee}
		}
		request.To = r.keys[op.To]
	}
	r.IDs[len(r.Outcomes)] = requestID(r.chain, request)
	if _, known := r.authentic[request]; !known {
		r.authentic[request] = ed25519.Verify(request.From[1:], message(r.chain, request), request.Signature[:])
	}
	authorized := r.authentic[request]
	if op.Mode == protocol.Draw {
		authorized = request.From == floatKey
	}
	switch {
	case !authorized:
		return Outcome{Failure: protocol.BadSignature}
	case op.Mode == protocol.Void:
		return r.void(request, op.Reason())
	case op.Mode == protocol.Covered:
		return r.covered(request)
	}
	return r.execute(request, r.batchClock)
}

var floatKey = func() protocol.Key {
	hash := sha256.Sum256([]byte("kestrel float key"))
	return protocol.Key(join(byte(1), hash[:]))
}()

func (r *Rollup) room(now protocol.Height) room {
	return room{gapBond: r.fees.GapBond, version5: now >= r.Version5From}
}

func (r *Rollup) decline(request protocol.Request, now protocol.Height) {
	if isTry(request.Nonce) {
		r.UsedTries = append(r.UsedTries, len(r.Outcomes))
	}
	r.purses.decline(request, now, r.room(now))
}

func (r *Rollup) void(request protocol.Request, reason protocol.Code) Outcome {
	now := r.batchClock
	if !isTry(request.Nonce) {
		return Outcome{Failure: protocol.WrongKind}
	}
	if failure := cmp.Or(flaw(request, now, r.OrdersFrom), r.purses.checkDebit(request, number(0), now)); failure != protocol.InsufficientFunds {
		return Outcome{Failure: failure} // a debit of nothing gets that far only if the try is live
	}
	r.decline(request, now)
	return Outcome{Failure: reason, Voided: true}
}

func (r *Rollup) covered(request protocol.Request) Outcome {
	now := r.batchClock
	amount := number(request.Amount)
	failure := r.purses.checkDebit(request, amount, now)
	if flaw(request, now, r.OrdersFrom) != "" || failure == "" || r.purses.balance(floatKey) < request.Amount {
		return r.execute(request, now)
	}
	if failure != protocol.NonceUsed {
		r.purses.debit(request, number(0), now, r.room(now))
	}
	r.purses.debit(protocol.Request{Kind: protocol.KindExit, From: floatKey}, amount, now, r.room(now)) // which uses no nonce
	r.credit(request.To, request.Amount)
	return Outcome{Failure: failure, Moved: request.Amount, Covered: true}
}

func (r *Rollup) deposit(request protocol.Request, height protocol.Height) Outcome {
	if !slices.Contains(r.keys, request.To) && height >= r.OrdersFrom {
		r.credit(request.To, 0)
		r.purses[request.To] = purse{balance: number(0), orders: ClosedBelow(height + r.finality)}
	}
	r.credit(request.To, request.Amount)
	return Outcome{Moved: request.Amount}
}

func (r *Rollup) execute(request protocol.Request, now protocol.Height) Outcome {
	amount := request.Amount
	noPayee := request.Kind == protocol.KindPay && !slices.Contains(r.keys, request.To) // so it is from the queue
	switch {
	case request.Kind == protocol.KindDeposit:
		return r.deposit(request, now)
	case !slices.Contains(r.keys, request.From):
		return Outcome{Failure: protocol.UnknownAccount}
	case noPayee && !(isTry(request.Nonce) && inForce(request.Nonce, now, r.OrdersFrom)):
		return Outcome{Failure: protocol.UnknownPayee}
	case request.Kind == protocol.KindExit:
		return r.exit(request, now)
	case flaw(request, now, r.OrdersFrom) != "":
		return Outcome{Failure: flaw(request, now, r.OrdersFrom)}
	case amount == 0:
		amount = r.purses.balance(request.From)
	}
	failure := r.purses.checkDebit(request, number(amount), now)
	switch {
	case failure != "" && failure != protocol.InsufficientFunds:
		return Outcome{Failure: failure}
	case noPayee:
		failure = protocol.UnknownPayee
	case failure == "" && request.Kind == protocol.KindBurn && request.To != request.From && amount < r.fees.Opening:
		failure = protocol.BelowFee
	}
	if failure != "" {
		r.decline(request, now)
		return Outcome{Failure: failure}
	}
	r.purses.debit(request, number(amount), now, r.room(now))
	if request.Kind == protocol.KindPay {
		r.credit(request.To, amount)
	} else {
		r.burn(request, amount)
	}
	return Outcome{Moved: amount}
}

// exit looks at no nonce and no expiry, so only an empty account can make it fail.
func (r *Rollup) exit(request protocol.Request, now protocol.Height) Outcome {
	amount := r.purses.balance(request.From)
	if amount == 0 {
		return Outcome{Failure: protocol.InsufficientFunds}
	}
	r.purses.debit(request, number(amount), now, r.room(now))
	r.burn(request, amount)
	return Outcome{Moved: amount}
}

func (r *Rollup) burn(request protocol.Request, amount protocol.Amount) {
	r.Burns = append(r.Burns, protocol.Burn{
		Exit:      request.Kind == protocol.KindExit,
		Sender:    protocol.AccountIndex(slices.Index(r.keys, request.From)),
		Recipient: request.To,
		Amount:    amount,
		Request:   requestID(r.chain, request),
	})
}

// Balance returns the money in a rollup account.
func (r *Rollup) Balance(key protocol.Key) protocol.Amount { return r.purses.balance(key) }

func (r *Rollup) credit(key protocol.Key, amount protocol.Amount) {
	if _, open := r.purses[key]; !open {
		r.keys = append(r.keys, key)
	}
	r.purses.credit(key, amount)
}

// Commitment returns the roots and totals, with Height and Batch left zero.
func (r *Rollup) Commitment() protocol.Commitment {
	var accounts, burns []protocol.Hash
	supply := new(big.Int)
	burned := new(big.Int)
	for _, key := range r.keys {
		holder := r.purses[key]
		next, gaps := holder.window.Summary()
		gaps = append(gaps, holder.orders.Listed()...)
		var gapsHash protocol.Hash
		if len(gaps) > 0 {
			var bounds []any
			for _, gap := range gaps {
				bounds = append(bounds, uint64(gap.From), uint64(gap.To))
			}
			gapsHash = digest(3, bounds...)
		}
		accounts = append(accounts, digest(0, key[:], uint64(cents(holder.balance)), uint64(next), gapsHash[:]))
		supply.Add(supply, holder.balance)
	}
	for _, burn := range r.Burns {
		kind := protocol.KindBurn
		if burn.Exit {
			kind = protocol.KindExit
		}
		burns = append(burns, digest(2, byte(kind), uint32(burn.Sender), burn.Recipient[:], uint64(burn.Amount), burn.Request[:]))
		burned = plus(burned, burn.Amount)
	}
	return protocol.Commitment{
		Clock:     r.clock,
		Position:  protocol.Position(len(r.Outcomes)),
		Accounts:  uint64(len(accounts)),
		StateRoot: Root(accounts),
		Supply:    cents(supply),
		Burns:     protocol.BurnIndex(len(burns)),
		BurnRoot:  Root(burns),
		Burned:    cents(burned),
	}
}
