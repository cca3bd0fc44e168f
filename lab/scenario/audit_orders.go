package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// auditOrders checks P12 for the newest block, on both layers.
func (w *World) auditOrders() error {
	var onRollup, onBase []rollup.Receipt
	ordersFrom := w.Tip().Engine.State.OrdersFrom()
	var fault error
	for _, frame := range w.Fork {
		note := func(earlier *[]rollup.Receipt, receipt *rollup.Receipt) {
			if frame == w.Tip() {
				fault = cmp.Or(fault, auditCharge(*earlier, receipt, ordersFrom))
			}
			*earlier = append(*earlier, *receipt)
		}
		for i := range frame.Receipts {
			if receipt := &frame.Receipts[i].Receipt; receipt.Request.Kind.OnRollup() && receipt.Request.Nonce.IsTry() {
				note(&onRollup, receipt)
			}
		}
		for _, tx := range frame.Block.Txs {
			if tx.Request != nil && !tx.Kind.OnRollup() && tx.Request.Nonce.IsTry() {
				note(&onBase, &rollup.Receipt{Request: *tx.Request})
			}
		}
	}
	return fault
}

// auditCharge holds the receipt of a try to P12, given all the earlier ones of its layer.
func auditCharge(earlier []rollup.Receipt, receipt *rollup.Receipt, ordersFrom protocol.Height) error {
	r := &receipt.Request
	for i := range earlier {
		switch old := &earlier[i]; {
		case receipt.Failure != "" || old.Request.From != r.From || old.Request.Nonce.Order() != r.Nonce.Order():
		case old.Covered:
			return fmt.Errorf("P12: order %v is charged after the float has paid it", r.Nonce.Order())
		case old.Failure == "":
			return fmt.Errorf("P12: order %v is charged twice", r.Nonce.Order())
		case !hasRun(old, ordersFrom):
		case old.Request == *r, slices.Contains(failuresOfTheTry, old.Failure) && r.Nonce <= old.Request.Nonce:
			return fmt.Errorf("P12: try %d is charged after try %d failed with %s", r.Nonce.Try(), old.Request.Nonce.Try(), string(old.Failure))
		}
	}
	return nil
}

// failuresOfTheTry hold for whatever else is signed with the same nonce, or an earlier try.
var failuresOfTheTry = []protocol.Code{protocol.InsufficientFunds, protocol.BelowFee, protocol.UnknownPayee, protocol.Declined, protocol.NonceUsed}

// hasRun reports whether a failure is a verdict, as section 7 of the protocol has it.
func hasRun(receipt *rollup.Receipt, ordersFrom protocol.Height) bool {
	if receipt.Queued {
		return receipt.QueuedAt >= ordersFrom
	}
	return receipt.Voided || !slices.Contains([]protocol.Code{protocol.UnknownAccount, protocol.UnknownPayee, protocol.BadSignature, protocol.Overflow}, receipt.Failure)
}

// auditMandates compares with the model what no header covers: the mandate after each block
// that is not final, and the height from which settlement runs orders.
func (w *World) auditMandates() error {
	tip := w.Chain.Tip()
	for _, frame := range w.Fork[w.Genesis.Params.Eligible(w.Height()):] {
		if got, want := tip.MandateAfter(frame.Block.Height), frame.Model.Mandate(); got != want {
			return fmt.Errorf("after block %d the mandate is %+v, and in the model %+v", frame.Block.Height, got, want)
		}
		if err := cmp.Or(frame.Engine.CheckMandate(tip.Mandate()), frame.Engine.CheckBatchClock(&frame.Block.Header)); err != nil {
			return err
		}
	}
	state := w.Tip().Engine.State
	if state.Clock() >= state.OrdersFrom() && w.final(w.Height()).Model.Mandate().OrdersFrom != state.OrdersFrom() {
		return fmt.Errorf("P4: orders run at clock %d, by an appointment that is not final", state.Clock())
	}
	if state.OnVersion5() && w.final(w.Height()).Model.Mandate().Version5From != state.Version5From() {
		return fmt.Errorf("P4: version 5 runs at clock %d, by an upgrade that is not final", state.BatchClock())
	}
	return nil
}
