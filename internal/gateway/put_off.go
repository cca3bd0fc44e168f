package gateway

import (
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A gate takes the lack of a verdict for an outage, and opens at the agency's risk. So wherever the
// sequencer judges other taps, and this one lacks a verdict for what it is, the gate is told so (journal/decisions/336).

// explain returns a failure that the sequencer gave to one tap of a group.
func (u *uplink) explain(t *tap, failure protocol.Code) error {
	switch {
	case failure == protocol.Busy, failure == protocol.BacklogFull,
		failure == protocol.OutcomeUnknown && !u.doubtsNewRides(),
		failure == protocol.TooEarly && t.Request.Nonce.IsTry() && !u.orders.Load():
		return failure.PutOff()
	case failure == protocol.OutcomeUnknown:
		return protocol.ErrAllDoubted
	}
	return failure
}

// doubtsNewRides reports whether the sequencer has lost records so lately that it judges no ride that a wallet signs.
func (u *uplink) doubtsNewRides() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.height+protocol.RideLifetime <= u.doubtsThrough
}

// lookUp hands a tap to the duplicate lookup. An admit gets there only if its nonce is used, so it is no new fare.
// Followers may take longer than its gate waits, which therefore hears that at once.
func (u *uplink) lookUp(t *tap, forgottenBelow uint64) {
	if t.Purpose == ordering.Admit {
		if t.sendInterim != nil {
			t.sendInterim(answer{err: protocol.OutcomeUnknown.PutOff(), interim: true})
		}
		reply := t.reply
		t.reply = func(position protocol.Position, err error) {
			if protocol.CodeOf(err) == protocol.OutcomeUnknown {
				err = protocol.OutcomeUnknown.PutOff()
			}
			reply(position, err)
		}
	}
	u.lookUpDuplicate(t, protocol.Position(forgottenBelow))
}
