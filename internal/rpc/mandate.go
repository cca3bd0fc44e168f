package rpc

import (
	"cmp"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Mandate describes a mandate for a message.
func Mandate(m protocol.Mandate) *kestrelv1.Mandate {
	return &kestrelv1.Mandate{
		Epoch:        m.Epoch,
		Sequencer:    m.Sequencer.String(),
		Owner:        m.Owner.String(),
		Height:       uint64(m.Height),
		OrdersFrom:   OrdersFrom(m.OrdersFrom),
		Version5From: OrdersFrom(m.Version5From),
	}
}

// ParseMandate reverses Mandate.
func ParseMandate(m *kestrelv1.Mandate) (protocol.Mandate, error) {
	if m == nil {
		return protocol.Mandate{}, protocol.Unavailable.With("the base node runs the first release, which this program cannot use: upgrade that node")
	}
	sequencer, sequencerErr := ParseKey(m.Sequencer)
	owner, ownerErr := ParseKey(m.Owner)
	return protocol.Mandate{
		Epoch:        m.Epoch,
		Sequencer:    sequencer,
		Owner:        owner,
		Height:       protocol.Height(m.Height),
		OrdersFrom:   ParseOrdersFrom(m.OrdersFrom),
		Version5From: ParseOrdersFrom(m.Version5From),
	}, cmp.Or(sequencerErr, ownerErr)
}

// OrdersFrom describes the first height at which orders run, or version 5 does, which a message leaves out if there is none.
func OrdersFrom(height protocol.Height) *uint64 {
	if height == protocol.Never {
		return nil
	}
	return new(uint64(height))
}

// ParseOrdersFrom reverses OrdersFrom.
func ParseOrdersFrom(height *uint64) protocol.Height {
	if height == nil {
		return protocol.Never
	}
	return protocol.Height(*height)
}
