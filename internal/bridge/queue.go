package bridge

import "github.com/kestrel-transit/kestrel/protocol"

func (b *Bridge) transfer(tx *protocol.Tx) error {
	r := tx.Request
	if !b.keys.HasRoomFor(&r.To) {
		return protocol.AccountLimit
	}
	if err := b.debit(r); err != nil {
		return err
	}
	b.credit(&r.To, r.Amount)
	b.included[tx.ID] = Inclusion{Height: b.head.Height}
	return nil
}

// deposit locks money. Everything that could stop the rollup from crediting it
// is refused here, first, because there is no way back out of the queue.
func (b *Bridge) deposit(tx *protocol.Tx) error {
	r := tx.Request
	locked, ok := b.head.Locked.Plus(r.Amount)
	if !ok {
		return protocol.Overflow.With("the bridge's total of deposits would overflow")
	}
	if !b.opened.HasRoomFor(&r.To) {
		return protocol.AccountLimit
	}
	if err := b.debit(r); err != nil {
		return err
	}
	b.head.Locked = locked
	b.opened.Add(&r.To)
	b.enqueue(tx)
	return nil
}

func (b *Bridge) debit(r *protocol.Request) error {
	from, err := b.checkDebit(r, b.head.Height)
	if err == nil {
		b.funds.Spend(from, r.Nonce, r.Amount, false)
	}
	return err
}

// checkDebit returns the sender of a transfer or deposit, if it can pay in the given block.
func (b *Bridge) checkDebit(r *protocol.Request, block protocol.Height) (protocol.AccountIndex, error) {
	if fault := r.Check(); fault != "" {
		return 0, fault
	}
	from, found := b.keys.Find(&r.From)
	if !found {
		return 0, protocol.InsufficientFunds
	}
	if _, fault := b.funds.CheckSpend(from, r.Nonce, r.Amount, r.Expiry < block); fault != "" {
		return 0, fault
	}
	return from, nil
}

// force queues a payment or burn. It asks for no fee and no base account, and
// does not judge whether the request will succeed.
func (d *Draft) force(tx *protocol.Tx) error {
	b := d.bridge
	from, err := b.checkForced(tx, b.head.Height)
	if err != nil {
		return err
	}
	if d.forced[quota{from, tx.Kind}] == b.params.Space.ForcedPerAccount {
		return protocol.QuotaExceeded
	}
	d.forced[quota{from, tx.Kind}]++
	b.enqueue(tx)
	return nil
}

// checkForced returns the sender of a request that the given block may queue.
func (b *Bridge) checkForced(tx *protocol.Tx, block protocol.Height) (protocol.AccountIndex, error) {
	from, opened := b.opened.Find(&tx.Request.From)
	_, queued := b.included[tx.ID]
	switch {
	case !opened:
		return 0, protocol.UnknownAccount
	case queued:
		return 0, protocol.AlreadyQueued
	case tx.Request.Expiry < block:
		return 0, protocol.Expired
	}
	return from, nil
}

func (b *Bridge) enqueue(tx *protocol.Tx) {
	h := &b.head
	b.included[tx.ID] = Inclusion{h.Height, h.Queue.Length}
	h.Queue = h.Queue.Extend(h.Height, tx.ID)
	if b.marks[len(b.marks)-1].height != h.Height {
		b.marks = append(b.marks, mark{})
	}
	b.marks[len(b.marks)-1] = mark{h.Height, h.Queue, h.Locked}
}
