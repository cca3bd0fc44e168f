package wallet

import "slices"

// A declined request is made up for by a larger one with its nonce, so another try of it gets a new nonce. If that try is
// declined too, and the larger one is then lost, one bill may stand under two nonces. A repeat can take only one of
// them, so it stops, every time, as it does for a rival (journal/bugs/N489-*.md).

// twinsOf returns two requests that are the same as an order and await a repeat under different nonces, the first of which
// shares its nonce with a larger one. Without that they are two bills, and each gets a repeat. It returns nil if there are none.
func (box outbox) twinsOf(payer account, order *Order, terms *Terms) (first, second *outgoing) {
	toHerself := order.Kind.OnRollup() && order.To == payer.key
	if order.NewNonce || toHerself {
		return nil, nil
	}
	same := box.declined(payer)
	same.remove(func(item *outgoing) bool {
		return !item.isRepeatedBy(order) || item.request.Amount != order.Amount || item.request.Expiry < terms.deadBelow()
	})
	for _, item := range same {
		isLarger := func(other *outgoing) bool { return other.covers(item) && other.request.Amount != order.Amount }
		twin := slices.IndexFunc(same, func(other *outgoing) bool { return other.slot != item.slot })
		if twin >= 0 && slices.ContainsFunc(box.inSlot(item.slot), isLarger) {
			return item, same[twin]
		}
	}
	return nil, nil
}

func (w *Wallet) stopForTwins(first, second *outgoing) error {
	name := w.Names()
	return CheckDeclined.With("this repeats both %s, with nonce %d, and %s, with nonce %d. Each can still be charged, and this can take the place of only one. Nothing was signed. "+
		"A larger request to the same payee had nonce %[2]d too, and was declined or reverted: if you still owe that, repeat it first. "+
		"If not, use up that nonce with any other request and --nonce %[2]d, and sign this with --nonce %[4]d",
		first.describe(name), first.slot.nonce, second.describe(name), second.slot.nonce)
}
