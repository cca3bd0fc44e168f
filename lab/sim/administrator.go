package sim

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// administrator holds the keys, and takes an older chain through its upgrade.
type administrator struct {
	signers    []protocol.Signer // the sequencer's, oldest first
	cold       protocol.Signer
	appointing bool
}

// appoint upgrades the chain, or changes the sequencer's key, or both. Like the command, it sends the appointment until that is final.
func (w *world) appoint() {
	a := &w.administrator
	if a.appointing {
		return
	}
	a.appointing = true
	w.city.spawn(func() {
		last := w.fork.tip().model.Mandate()
		owner := a.cold
		if last.Epoch == 0 {
			owner = a.signers[0]
		}
		if w.chance(0.7) {
			a.signers = append(slices.Clip(a.signers), protocol.NewSigner([32]byte{0xff, byte(len(a.signers))}))
		}
		sign := protocol.NewAppointment
		if w.calm || w.chance(0.8) {
			sign = protocol.NewUpgrade
		}
		tx := sign(w.genesis.Chain, owner, last.Epoch+1, a.signers[len(a.signers)-1].Key(), a.cold.Key())
		w.tell("epoch %d is sent, with key %d", last.Epoch+1, len(a.signers))
		for ; w.fork.frames[w.params.Eligible(w.fork.height())].model.Mandate() == last; w.sleep(w.upTo(blocks(4))) {
			if w.fork.tip().model.Mandate() == last {
				w.postAside(tx.Encoded)
			}
		}
		a.appointing = false
	})
}

// declareRestore tries one replica after another, until one obeys or the faults end.
func (w *world) declareRestore() {
	for ; !w.calm; w.sleep(retryPause) {
		n := pick(w, w.replicas...)
		if _, err := call(n.host, func() (any, error) { return nil, n.inline.Restored(n.within(gateTimeout)) }); err == nil {
			return
		}
	}
}
