package sim

import (
	"slices"

	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// wait is a line in the observer's book of P9: a rider's exit that has yet to be
// queued, or a claim of her exit that has yet to be paid. P9 is for a rider who can
// reach a base node, so a block counts only if her transaction got to the pool in time for it.
type wait struct {
	oracle.Wait
	rider protocol.Key
	kind  protocol.Kind
	sent  bool // for the next block
}

// offered notes that the base chain has applied the submission of a transaction.
func (w *world) offered(tx *protocol.Tx) {
	ledger := w.fork.tip().model
	var rider protocol.Key
	switch {
	case tx.Kind == protocol.KindExit:
		rider = tx.Request.From
	case tx.Claim != nil && tx.Claim.Burn.Exit:
		rider = tx.Claim.Burn.Recipient
	}
	if w.riderOf(rider) == nil {
		return
	}
	// What was long on its way may be of no use any more, and then she has sent nothing.
	switch refusal := ledger.Next().Add(tx); {
	case refusal == protocol.ExitPending && ledger.Turn(rider) <= tx.Request.SignedAt():
		w.reach("exit waits for an earlier one")
	case refusal != "":
		return
	}

	i := slices.IndexFunc(w.waits, func(x *wait) bool { return x.rider == rider && x.kind == tx.Kind })
	switch {
	case i >= 0:
		w.waits[i].sent = true
	case tx.Kind == protocol.KindExit:
		w.waits = append(w.waits, &wait{Wait: ledger.WaitForExit(rider), rider: rider, kind: tx.Kind, sent: true})
	default:
		w.waits = append(w.waits, &wait{Wait: ledger.WaitForClaim(rider), rider: rider, kind: tx.Kind, sent: true})
	}
}

// checkWaits counts a new block against every wait.
func (w *world) checkWaits(before, after *oracle.Ledger) {
	w.waits = slices.DeleteFunc(w.waits, func(x *wait) bool { return x.ServedBy(after) })
	for _, x := range w.waits {
		if !x.sent {
			continue
		}
		var err error
		x.Wait, err = x.PassedOver(before, after)
		w.must(err)
		x.sent = false
		if !before.ExitPending(x.rider) {
			w.reach("rider's " + x.kind.String() + " passed over")
		}
	}
}

// restartWaits follows a reorg.
func (w *world) restartWaits() {
	if len(w.waits) > 0 {
		w.reach("wait cut by a reorg")
	}
	w.waits = nil
}
