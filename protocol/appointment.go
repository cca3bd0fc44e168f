package protocol

import (
	"cmp"
	"math"
)

// Never is the height from which orders run, or version 5 does, on a chain that has not turned that on.
const Never Height = math.MaxUint64

// Mandate says who may post batches, and who may change that. A chain of
// protocol 3 starts at epoch 0, where the genesis sequencer is its own owner.
type Mandate struct {
	Epoch     uint64
	Sequencer Key    // signs batches
	Owner     Key    // a cold key, which signs the next appointment and nothing else
	Height    Height // of the block that holds the appointment, or 0 for the genesis
	// OrdersFrom is the first height at which orders run: the one after the block that began
	// epoch 1, or 0 if the genesis did. At epoch 0 it is [Never].
	OrdersFrom Height
	// Version5From is the first height of version 5: the one after the block that holds the
	// first upgrade, or 0 if the genesis has that version. Until then it is [Never].
	Version5From Height
}

// TakesForcedKinds reports whether the next block queues a payment or burn only if it is [Request.Forced].
// Otherwise it queues only those that are not.
func (m Mandate) TakesForcedKinds() bool { return m.Version5From != Never }

// Mandate returns the one that the chain starts with.
func (g *Genesis) Mandate() Mandate {
	if g.Owner == (Key{}) {
		return Mandate{Sequencer: g.Params.Sequencer, Owner: g.Params.Sequencer, OrdersFrom: Never, Version5From: Never}
	}
	m := Mandate{Epoch: 1, Sequencer: g.Params.Sequencer, Owner: g.Owner}
	if !g.Version5 {
		m.Version5From = Never
	}
	return m
}

// After returns the mandate once a block has taken the next appointment.
func (m Mandate) After(a *Appointment, block Height) Mandate {
	if a.Upgrade {
		m.Version5From = min(m.Version5From, block+1)
	}
	return Mandate{
		Epoch:        a.Epoch,
		Sequencer:    a.Sequencer,
		Owner:        a.Owner,
		Height:       block,
		OrdersFrom:   min(m.OrdersFrom, block+1),
		Version5From: m.Version5From,
	}
}

// Appointment replaces the sequencer's key, the owner's, or both. The last epoch's owner signs it.
type Appointment struct {
	Upgrade   bool // it also begins version 5, if that has not begun
	Epoch     uint64
	Sequencer Key
	Owner     Key
	Signature Signature
}

// NewAppointment returns the transaction that begins an epoch.
func NewAppointment(chain Hash, lastOwner Signer, epoch uint64, sequencer, owner Key) *Tx {
	return (&Appointment{Epoch: epoch, Sequencer: sequencer, Owner: owner}).sign(chain, lastOwner)
}

// NewUpgrade is NewAppointment for one that also begins version 5. It may name the same keys again.
func NewUpgrade(chain Hash, lastOwner Signer, epoch uint64, sequencer, owner Key) *Tx {
	return (&Appointment{Upgrade: true, Epoch: epoch, Sequencer: sequencer, Owner: owner}).sign(chain, lastOwner)
}

func (a *Appointment) sign(chain Hash, lastOwner Signer) *Tx {
	message := a.message(chain)
	a.Signature = lastOwner.sign(message)
	encoded := append(message, a.Signature[:]...)
	return &Tx{Kind: KindAppointment, ID: txID(encoded), Encoded: encoded, Appointment: a}
}

// Verify reports whether lastOwner signed the appointment.
func (a *Appointment) Verify(chain Hash, lastOwner Key) bool {
	var v Verifier
	v.add(&lastOwner, a.message(chain), &a.Signature)
	return v.Verify()[0]
}

// Check refuses, with [BadKey], the keys that no appointment may name.
func (a *Appointment) Check(params *Params) error {
	if !a.Sequencer.Usable() {
		return BadKey.With("the sequencer's key is not usable")
	}
	return cmp.Or(checkOwner(a.Owner, a.Sequencer), params.Fees.validate(a.Sequencer))
}

func checkOwner(owner, sequencer Key) error {
	switch {
	case !owner.Usable():
		return BadKey.With("the owner's key is not usable")
	case owner == sequencer:
		return BadKey.With("the owner's key may not be the sequencer's, or whoever stole that could keep the chain")
	}
	return nil
}

func decodeAppointment(d *decoder, upgrade bool) (*Appointment, error) {
	a := &Appointment{Upgrade: upgrade, Epoch: d.uint64(), Sequencer: d.key(), Owner: d.key(), Signature: d.signature()}
	return a, d.finish("appointment")
}

func (a *Appointment) message(chain Hash) []byte {
	kind := KindAppointment
	if a.Upgrade {
		kind = kindUpgrade
	}
	b := appendUint64(append(chain[:], byte(kind)), a.Epoch)
	return append(append(b, a.Sequencer[:]...), a.Owner[:]...)
}
