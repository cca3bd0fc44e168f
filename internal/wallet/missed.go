package wallet

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The rider may have heard from her payee of each request that went missing and came back, so each stops one order
// to him. No stop comes twice for one request, or an operator could keep her from forcing (journal/bugs/N400-*.md).

// canStop reports whether a request may stop an order in this way. Nothing is to hold up a withdrawal.
func (o *outgoing) canStop() bool {
	toHerself := o.request.Kind == protocol.KindPay && o.request.To == o.request.From
	return o.request.Kind != protocol.KindBurn && !toHerself
}

// noteMissed has some requests stop one order each.
func (box outbox) noteMissed(missed outbox) {
	for _, item := range box {
		if item.canStop() && missed.find(item.id) != nil {
			item.Missed = true
			item.Lets = 0
		}
	}
}

// stopperOf returns the one of some requests to a payee that is to stop an order, or nil. The others then
// let that order by if it is run again, and so keep their stops for their own repeats.
func (box outbox) stopperOf(order *Order) *outgoing {
	i := slices.IndexFunc(box, func(item *outgoing) bool { return item.request.Amount == order.Amount })
	if i < 0 {
		i = slices.IndexFunc(box, func(item *outgoing) bool { return item.Lets != order.Amount })
	}
	if i < 0 {
		return nil
	}
	for _, item := range box {
		item.Lets = order.Amount
	}
	return box[i]
}

// noteLetBy follows the signing of an order. The next one of that amount is another, and is not let by.
func (box outbox) noteLetBy(payer account, order *Order) {
	for _, item := range box {
		if item.slot.account == payer && item.isRepeatedBy(order) && item.Lets == order.Amount {
			item.Lets = 0
		}
	}
}

// spendStop returns the missed request that stops an order, or nil. Those with one nonce share a stop, since only one ran.
func (box outbox) spendStop(payer account, order *Order) *outgoing {
	missed := slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool {
		return item.slot.account != payer || !item.Missed || !item.isRepeatedBy(order)
	})
	stopper := missed.stopperOf(order)
	if stopper == nil {
		return nil
	}
	for _, item := range box.inSlot(stopper.slot) {
		if item.isRepeatedBy(order) {
			item.Missed = false
		}
	}
	return stopper
}

// checkMissed fails if a missed request stops an order.
func (w *Wallet) checkMissed(payer account, order *Order) error {
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	if box.spendStop(payer, order) == nil {
		return nil
	}
	var stopper *outgoing
	err := w.Store.updateOutbox(func(box *outbox) error {
		stopper = box.spendStop(payer, order)
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if stopper == nil {
		return nil
	}
	command := "history" // which also shows another that shares its nonce, and so its stop
	if stopper.slot.onBase {
		command = fmt.Sprintf("status %v", stopper.id) // a history has no transfers, and no deposits for others
	}
	return CheckDeclined.With("%s was declined or reverted, and may have been charged since; see `kestrel %s`. %s", stopper.describe(w.Names()), command, checkDeclinedRemedy)
}
