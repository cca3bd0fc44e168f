package sim

import (
	"context"
	"slices"

	basemachine "github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/protocol"
)

// administrator holds the keys, and takes a chain of protocol 3 through its upgrade.
type administrator struct {
	signers    []protocol.Signer // the sequencer's, oldest first
	cold       protocol.Signer
	upgraded   bool // both groups have been raised to the newest level
	appointing bool
}

// appoint turns orders on, or changes the sequencer's key, or both. Like the command, it sends the appointment until that is final.
func (w *world) appoint() {
	a := &w.administrator
	if a.appointing {
		return
	}
	a.appointing = true
	w.city.spawn(func() {
		if !w.Version5 && !a.upgraded && !w.finalizeUpgrade() {
			return
		}
		a.upgraded = true
		last := w.fork.tip().model.Mandate()
		owner := a.cold
		if last.Epoch == 0 {
			owner = a.signers[0]
		}
		if w.chance(0.7) {
			a.signers = append(slices.Clip(a.signers), protocol.NewSigner([32]byte{0xff, byte(len(a.signers))}))
		}
		sign := protocol.NewAppointment
		if w.Version5 && (w.calm || w.chance(0.8)) {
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

// finalizeUpgrade raises both groups, and gives up once the faults have ended.
func (w *world) finalizeUpgrade() (done bool) {
	w.tell("the upgrade is finalized")
	_, err := ask(context.Background(), w.newClient(), func(n *baseNode) (any, error) {
		_, err := n.Commit(context.Background(), basemachine.RaiseCommand{}.Encode())
		return nil, membership.Err(err)
	})
	w.must(err)
	return w.raiseSequencer()
}

func (w *world) raiseSequencer() (done bool) {
	return w.tellSequencer(func(n *sequencerNode) error { return n.inline.RaiseLevel(context.Background()) })
}

func (w *world) tellSequencer(order func(*sequencerNode) error) (done bool) {
	return tellOneOf(w, w.sequencers, order)
}

// tellOneOf tries one replica after another, until one obeys or the faults end.
func tellOneOf[Node any](w *world, nodes []Node, order func(Node) error) (done bool) {
	for ; !w.calm; w.sleep(retryPause) {
		i := w.random.IntN(len(nodes))
		if _, err := call(w.operator.members[i].host, func() (any, error) { return nil, order(nodes[i]) }); err == nil {
			return true
		}
	}
	return false
}
