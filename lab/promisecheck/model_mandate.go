//go:build linux

package main

import (
	"crypto/ed25519"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The lengths of what is signed. The signature comes next.
const (
	batchMessageSize       = 145
	appointmentMessageSize = 32 + 1 + 8 + 2*33
)

func signedBy(key protocol.Key, tx *protocol.Tx, size int) bool {
	return ed25519.Verify(key[1:], tx.Encoded[:size], tx.Encoded[size:size+ed25519.SignatureSize])
}

func firstMandate(genesis *protocol.Genesis) protocol.Mandate {
	sequencer := genesis.Params.Sequencer
	if genesis.Owner == (protocol.Key{}) {
		return protocol.Mandate{Sequencer: sequencer, Owner: sequencer, OrdersFrom: protocol.Never, Version5From: protocol.Never}
	}
	if genesis.Version5 {
		return protocol.Mandate{Epoch: 1, Sequencer: sequencer, Owner: genesis.Owner}
	}
	return protocol.Mandate{Epoch: 1, Sequencer: sequencer, Owner: genesis.Owner, Version5From: protocol.Never}
}

func (l *ledger) appoint(tx *protocol.Tx) {
	a := tx.Appointment
	where := tipOf(&l.header)
	l.verdicts.check(onlyOwnerAppoints, a.Epoch == l.mandate.Epoch+1 && signedBy(l.mandate.Owner, tx, appointmentMessageSize),
		"a block holds an appointment that it must refuse", "%v: epoch %d after %d", where, a.Epoch, l.mandate.Epoch)
	if a.Epoch == 1 {
		l.verdicts.check(firstNeedsToken, !l.usurping[tx.ID], "a block holds a first appointment that came with no token", "%v: %v", where, tx.ID)
		l.mandate.OrdersFrom = min(l.mandate.OrdersFrom, l.header.Height+1)
	}
	if a.Upgrade {
		l.mandate.Version5From = min(l.mandate.Version5From, l.header.Height+1)
	}
	l.mandate.Epoch = a.Epoch
	l.mandate.Sequencer = a.Sequencer
	l.mandate.Owner = a.Owner
	l.mandate.Height = l.header.Height
}

// checkSigner holds a batch to the mandate that the last block left.
func (l *ledger) checkSigner(tx *protocol.Tx) {
	mandate := l.mandates[l.header.Height-1]
	l.verdicts.check(onlyAppointedPosts, signedBy(mandate.Sequencer, tx, batchMessageSize),
		"a block holds another key's batch", "%v, in epoch %d: %v", tipOf(&l.header), mandate.Epoch, tx.ID)
}
