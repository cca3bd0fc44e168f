// Package oracle is the oracle of the tests: Kestrel's rules written a second
// time, as slowly and plainly as possible. It keeps maps and big integers, works
// everything out afresh from the whole history, and checks signatures with the
// standard library. From package protocol it takes types, constants and decoded
// transactions, but no rule and no hash.
package oracle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// join concatenates fields, with numbers in big-endian bytes.
func join(fields ...any) []byte {
	var b []byte
	for _, field := range fields {
		switch field := field.(type) {
		case byte:
			b = append(b, field)
		case uint32:
			b = binary.BigEndian.AppendUint32(b, field)
		case uint64:
			b = binary.BigEndian.AppendUint64(b, field)
		case []byte:
			b = append(b, field...)
		default:
			panic("model: a field has no encoding")
		}
	}
	return b
}

func digest(tag byte, fields ...any) protocol.Hash {
	return sha256.Sum256(join(tag, join(fields...)))
}

func message(chain protocol.Hash, r protocol.Request) []byte {
	kind := byte(r.Kind)
	switch {
	case r.Refund:
		kind = 14
		if r.Forced {
			kind = 15
		}
		return join(chain[:], kind, r.From[:], r.To[:], uint32(r.Amount), uint64(r.Sale), uint64(r.Nonce), uint32(r.Expiry))
	case r.Forced:
		kind += 11
	}
	return join(chain[:], kind, r.From[:], r.To[:], uint64(r.Amount), uint64(r.Nonce), uint64(r.Expiry))
}

func requestID(chain protocol.Hash, r protocol.Request) protocol.Hash {
	return digest(4, message(chain, r), r.Signature[:])
}

// Root returns the Merkle root of leaves, from the top down: the left subtree
// takes the largest power of two that leaves something for the right.
func Root(leaves []protocol.Hash) protocol.Hash {
	switch len(leaves) {
	case 0:
		return protocol.Hash{}
	case 1:
		return leaves[0]
	}
	split := 1
	for 2*split < len(leaves) {
		split *= 2
	}
	left := Root(leaves[:split])
	right := Root(leaves[split:])
	return digest(1, left[:], right[:])
}

// Window remembers every nonce that was ever used. It is a value: Use returns a new one.
type Window struct {
	lowest protocol.Nonce   // the window has slid past everything below
	used   []protocol.Nonce // ascending
}

// Fresh reports whether nonce may be used.
func (w Window) Fresh(nonce protocol.Nonce) bool {
	return nonce >= w.lowest && !slices.Contains(w.used, nonce)
}

// Use returns the window after a fresh nonce is used.
func (w Window) Use(nonce protocol.Nonce) Window {
	w.used = append(slices.Clone(w.used), nonce)
	slices.Sort(w.used)
	return w.Keep(protocol.MaxGaps)
}

// Keep returns the window after it has slid past all but its highest count gaps.
func (w Window) Keep(count int) Window {
	_, gaps := w.Summary()
	if len(gaps) > count {
		w.lowest = gaps[len(gaps)-count-1].To
	}
	return w
}

// Summary returns one past the highest nonce used, and the fresh runs below it.
func (w Window) Summary() (next protocol.Nonce, gaps []protocol.Gap) {
	for _, nonce := range w.used {
		if nonce > next && next >= w.lowest {
			gaps = append(gaps, protocol.Gap{From: next, To: nonce})
		}
		next = nonce + 1
	}
	return next, gaps
}

// purse is an account on either layer. Like a Window, it is a value.
type purse struct {
	balance *big.Int
	window  Window
	orders  OrderWindow
}

func number(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }

func plus(a *big.Int, b protocol.Amount) *big.Int { return new(big.Int).Add(a, number(b)) }

func cents(n *big.Int) protocol.Amount {
	if !n.IsUint64() {
		panic("model: an amount is negative or has more than 64 bits")
	}
	return protocol.Amount(n.Uint64())
}

type purses map[protocol.Key]purse

func (p purses) balance(key protocol.Key) protocol.Amount {
	if holder, found := p[key]; found {
		return cents(holder.balance)
	}
	return 0
}

func (p purses) credit(key protocol.Key, amount protocol.Amount) {
	p[key] = purse{balance: plus(number(p.balance(key)), amount), window: p[key].window, orders: p[key].orders}
}

// checkDebit says why the sender of r cannot pay amount, if it cannot.
func (p purses) checkDebit(r protocol.Request, amount *big.Int, now protocol.Height) protocol.Code {
	holder := p[r.From]
	switch {
	case isTry(r.Nonce) && holder.orders.Check(r.Nonce) != "":
		return holder.orders.Check(r.Nonce)
	case !isTry(r.Nonce) && !holder.window.Fresh(r.Nonce):
		return protocol.NonceUsed
	case now > r.Expiry:
		return protocol.Expired
	case amount.Sign() == 0 || holder.balance.Cmp(amount) < 0:
		return protocol.InsufficientFunds
	}
	return ""
}

// debit takes amount from the sender of r, and forgets the gaps that the rest no longer pays for.
func (p purses) debit(r protocol.Request, amount *big.Int, now protocol.Height, room room) {
	holder := p[r.From]
	holder.balance = new(big.Int).Sub(holder.balance, amount)
	if isTry(r.Nonce) {
		holder.orders = holder.orders.Use(r.Nonce, true, now)
	} else if r.Kind != protocol.KindExit {
		holder.window = holder.window.Use(r.Nonce)
	}
	p[r.From] = holder.narrowed(room)
}

// decline uses the try of a request that has failed, if it is one.
func (p purses) decline(r protocol.Request, now protocol.Height, room room) {
	if holder := p[r.From]; isTry(r.Nonce) {
		holder.orders = holder.orders.Use(r.Nonce, false, now)
		p[r.From] = holder.narrowed(room)
	}
}

// room is what decides how many gaps an account keeps, besides its balance.
type room struct {
	gapBond  protocol.Amount
	version5 bool
}

func (p purse) narrowed(room room) purse {
	bought := 1024
	if room.gapBond > 0 {
		bought = int(min(cents(p.balance)/room.gapBond, 1024))
	}
	freeOrders := 8
	if room.version5 {
		freeOrders = 64
		p.orders = p.orders.GiveUpDeclined(min(1024, freeOrders+bought))
	}
	p.window = p.window.Keep(min(1024, 8+bought))
	p.orders = p.orders.Keep(min(1024, freeOrders+bought))
	return p
}

// flaw returns what is wrong with a request at a time, whatever the accounts hold.
func flaw(r protocol.Request, now, ordersFrom protocol.Height) protocol.Code {
	switch {
	case r.Amount >= 1<<63 || !inForce(r.Nonce, now, ordersFrom):
		return protocol.Overflow
	case r.Amount == 0 && r.Kind != protocol.KindBurn:
		return protocol.ZeroAmount
	case r.Kind != protocol.KindPay && !usable(r.To):
		return protocol.BadKey
	}
	return ""
}

func usable(key protocol.Key) bool { return key[0] == 1 && !smallOrder(key[1:]) }

// smallOrder tells by algebra, where the real code has a list. The points of
// order 1, 2 and 4 have y = 1, -1 and 0, and those of order 8 have
// d*y^4 + 2*y^2 = 1, where d = -121665/121666.
func smallOrder(point []byte) bool {
	bigEndian := bytes.Clone(point)
	slices.Reverse(bigEndian)
	bigEndian[0] &= 0x7f
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	square := new(big.Int).SetBytes(bigEndian)
	square.Mul(square, square).Mod(square, prime)

	eighth := new(big.Int).Mul(square, big.NewInt(-121665))
	eighth.Add(eighth, big.NewInt(2*121666)).Mul(eighth, square).Sub(eighth, big.NewInt(121666)).Mod(eighth, prime)
	return square.Cmp(big.NewInt(1)) <= 0 || eighth.Sign() == 0
}
