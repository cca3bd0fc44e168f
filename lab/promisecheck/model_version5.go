//go:build linux

package main

import (
	"crypto/sha256"

	"github.com/kestrel-transit/kestrel/protocol"
)

// What version 5 adds to sections 7 and 10 of docs/protocol.md.

const mostLateBlocks = 256

var floatKey = func() protocol.Key {
	hash := sha256.Sum256([]byte("kestrel float key"))
	return protocol.Key(append([]byte{1}, hash[:]...))
}()

// onVersion5 reports whether a block, or a time on the rollup, has that version.
func (l *ledger) onVersion5(time protocol.Height) bool { return time >= l.mandate.Version5From }

func (l *ledger) overdue() protocol.Height {
	return l.header.Height.Minus(l.genesis.Params.Deadline - protocol.FallbackLead)
}

func (l *ledger) narrow(w windows, balance protocol.Amount, now protocol.Height) windows {
	return w.narrow(balance, l.genesis.Params.Fees.GapBond, l.onVersion5(now))
}

// moveBatchClock ends a block.
func (l *ledger) moveBatchClock(tookBatch bool) {
	if tookBatch {
		l.lateBlocks++
	}
	if l.lateBlocks == mostLateBlocks {
		l.batchClock = max(l.batchClock, l.overdue())
		l.clock = max(l.clock, l.batchClock)
	}
	if tookBatch && l.batchClock >= l.overdue() {
		l.lateBlocks = 0
	}
	if l.mandate.Version5From == l.header.Height+1 {
		l.batchClock = l.clock
	}
}

// isCovered reports whether the float pays for a debit that fails so.
func (l *ledger) isCovered(r *receipt, failure protocol.Code) bool {
	float := l.account(floatKey)
	isOfTheDebit := failure == protocol.NonceUsed || failure == protocol.Declined || failure == protocol.Expired || failure == protocol.InsufficientFunds
	return r.mode == protocol.Covered && isOfTheDebit && float != nil && float.balance >= r.request.Amount
}

// cover closes the payer's order, and takes the amount from the float.
func (l *ledger) cover(r *receipt, from *account, failure protocol.Code, now protocol.Height) {
	r.covered = true
	if failure != protocol.NonceUsed {
		from.nonces = l.narrow(from.nonces.paid(r.request.Nonce, now), from.balance, now)
	}
	float := l.account(floatKey)
	float.balance -= r.amount
	float.nonces = l.narrow(float.nonces, float.balance, now)
	float.leaf = protocol.Hash{}
	float.history = append(float.history, r)
	r.float = holding{balance: float.balance, nonces: float.nonces}
}
