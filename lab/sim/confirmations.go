package sim

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// confirmations is the observer's book of what the sequencer has promised (P7).
type confirmations struct {
	open []*confirmation // not final yet, oldest first
	void []*confirmation // dropped for certain
	// robbedBeforeUpgrade says that a rebase has followed a thief's batch below level 3.
	robbedBeforeUpgrade bool
}

type confirmation struct {
	request  *protocol.Request
	id       protocol.Hash
	position protocol.Position
	height   protocol.Height // of the base chain when it was given
	dropped  bool
	clock    protocol.Height // how far the sequencer had taken the queue when it dropped this
}

// confirm records a confirmation as it leaves a replica, whether or not it arrives.
func (w *world) confirm(request *protocol.Request, position protocol.Position) {
	if earlier := w.confirmationOf(request); earlier != nil {
		w.reach("confirmed again")
		w.requirePosition(earlier, position)
		return
	}
	w.reach("confirmed")
	w.confirmations.open = append(w.confirmations.open, &confirmation{
		request: request, id: request.ID(w.genesis.Chain), position: position, height: w.fork.height(),
	})
}

func (w *world) confirmationOf(request *protocol.Request) *confirmation {
	if i := slices.IndexFunc(w.confirmations.open, func(c *confirmation) bool { return c.request == request }); i >= 0 {
		return w.confirmations.open[i]
	}
	return nil
}

// excepted reports whether P7 allows a verdict to be run again: since a time
// when the batches before it were not final, one has gone stale or been overtaken.
func (w *world) excepted(given protocol.Height) bool {
	return w.fork.troubled > 0 && w.fork.troubled+w.params.Depths.Finality >= given
}

func (w *world) requirePosition(c *confirmation, position protocol.Position) {
	w.require(position == c.position || w.excepted(c.height), "P7: %v was confirmed at position %d in block %d, and has moved to %d for no cause",
		c.id, c.position, c.height, position)
}

// fixed reports whether a request has succeeded in a block that no reorg can reach.
func (w *world) fixed(request *protocol.Request) bool {
	effect, took := w.fork.effects[request.Signature]
	return took && effect.height <= w.fork.height().Minus(w.params.Depths.Reorg)
}

// checkConfirmations requires the newest state of the sequencer to account for every one.
func (w *world) checkConfirmations(machine *ordering.Machine) {
	w.confirmations.open = slices.DeleteFunc(w.confirmations.open, func(c *confirmation) bool {
		if w.fixed(c.request) {
			w.requirePosition(c, w.fork.effects[c.request.Signature].position)
			if !w.excepted(c.height) {
				w.reach("confirmation held to its position")
			}
			return true
		}
		status, err := machine.Confirmation(c.id)
		if w.confirmations.robbedBeforeUpgrade && !c.request.Nonce.IsTry() && protocol.CodeOf(err) == protocol.RecordsLost {
			return true // the released programs' answer, which replicas must compute alike until the upgrade is finalized
		}
		w.require(err == nil, "P7: %v was confirmed in block %d, and has vanished: %v", c.id, c.height, err)
		if status.Dropped == "" {
			w.requirePosition(c, status.Position)
			c.dropped = false
			return false
		}
		w.require(w.excepted(c.height), "P7: %v was confirmed in block %d, and is dropped for no cause", c.id, c.height)
		if !c.dropped {
			w.tell("%v is dropped: %s", c.id, string(status.Dropped))
			w.reach("confirmation dropped")
			c.dropped = true
			c.clock = machine.View().Clock
		}
		if !status.Provisional {
			w.reach("drop made certain")
			w.confirmations.void = append(w.confirmations.void, c)
		}
		return !status.Provisional
	})
	w.checkVoid()
}

// checkSilence requires a sequencer in the middle of a rebase to say nothing about any
// confirmation, for checkConfirmations cannot judge its answers until the rebase ends.
func (w *world) checkSilence(machine *ordering.Machine) {
	for _, c := range w.confirmations.open {
		status, err := machine.Confirmation(c.id)
		w.require(protocol.CodeOf(err) == protocol.Unavailable, "P7: in the middle of a rebase, %v is reported as %+v, %v", c.id, status, err)
	}
}

// checkVoid requires that no fork holds a request whose drop was certain. Its bytes stay
// valid, so a queue entry that the sequencer had yet to reach may still carry it out.
func (w *world) checkVoid() {
	for _, c := range w.confirmations.void {
		effect, took := w.fork.effects[c.request.Signature]
		w.require(!took || effect.queuedAt > c.clock, "P7: %v was dropped for certain, and has taken effect in block %d", c.id, effect.height)
	}
}

// excuseTappedAgain follows a command of taps. What that has brought back was presented again.
func (w *world) excuseTappedAgain(machine *ordering.Machine, verdicts ordering.Verdicts) {
	w.confirmations.void = slices.DeleteFunc(w.confirmations.void, func(c *confirmation) bool {
		status, err := machine.Confirmation(c.id)
		return err == nil && status.Dropped == "" && slices.Contains(verdicts.Each, ordering.Verdict{Position: status.Position})
	})
}

// forgive closes the book when most of the sequencer's disks are lost. That is
// P7's first exception; and a batch from before may yet overtake those made after.
func (w *world) forgive() {
	w.confirmations = confirmations{}
	w.fares.excuse()
	w.orders.declines = nil
	w.fork.troubled = max(w.fork.troubled, w.fork.height()+w.params.Depths.Reorg+protocol.Height(maxDelay/blockTime))
}
