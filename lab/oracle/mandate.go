package oracle

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// appointed is an appointment, and the block that took it.
type appointed struct {
	protocol.Appointment
	block protocol.Height
}

// Mandate returns the one that the next block will go by.
func (l *Ledger) Mandate() protocol.Mandate { return l.mandateFor(l.height + 1) }

func (l *Ledger) mandateFor(block protocol.Height) protocol.Mandate {
	m := firstMandate(l.genesis)
	for _, a := range l.appointments {
		if a.block >= block {
			break
		}
		m.Epoch = a.Epoch
		m.Sequencer = a.Sequencer
		m.Owner = a.Owner
		m.Height = a.block
		if a.Epoch == 1 {
			m.OrdersFrom = a.block + 1
		}
		if a.Upgrade && m.Version5From == math.MaxUint64 {
			m.Version5From = a.block + 1
		}
	}
	return m
}

func firstMandate(genesis *protocol.Genesis) protocol.Mandate {
	sequencer := genesis.Params.Sequencer
	if genesis.Owner == (protocol.Key{}) {
		return protocol.Mandate{Sequencer: sequencer, Owner: sequencer, OrdersFrom: math.MaxUint64, Version5From: math.MaxUint64}
	}
	if genesis.Version5 {
		return protocol.Mandate{Epoch: 1, Sequencer: sequencer, Owner: genesis.Owner}
	}
	return protocol.Mandate{Epoch: 1, Sequencer: sequencer, Owner: genesis.Owner, Version5From: math.MaxUint64}
}

func (l *Ledger) appoint(tx *protocol.Tx) protocol.Code {
	a := tx.Appointment
	last := l.mandateFor(l.height)
	switch {
	case a.Epoch != last.Epoch+1:
		return protocol.WrongEpoch
	case !l.signed(tx, 107, last.Owner):
		return protocol.BadSignature
	case !usable(a.Sequencer), !usable(a.Owner), a.Sequencer == a.Owner, a.Sequencer == l.genesis.Params.Fees.Account:
		return protocol.BadKey
	}
	l.appointments = append(slices.Clone(l.appointments), appointed{*a, l.height})
	l.Rollup.OrdersFrom = l.Mandate().OrdersFrom
	l.Rollup.Version5From = l.Mandate().Version5From
	return ""
}

type signing struct {
	tx protocol.Hash
	by protocol.Key
}

// signed reports whether a key signed the first bytes of a transaction, which the signature follows.
func (l *Ledger) signed(tx *protocol.Tx, length int, key protocol.Key) bool {
	asked := signing{tx.ID, key}
	if _, known := l.authentic[asked]; !known {
		l.authentic[asked] = ed25519.Verify(key[1:], tx.Encoded[:length], tx.Encoded[length:length+64])
	}
	return l.authentic[asked]
}
