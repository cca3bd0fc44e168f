package bridge

import "github.com/kestrel-transit/kestrel/protocol"

// exit queues an exit, and sends its account to the back of the line. The turn is now
// above the height that the exit signs, so these bytes never work again on this fork.
func (b *Bridge) exit(tx *protocol.Tx) error {
	from, err := b.checkExit(tx.Request, b.head.Height)
	if err != nil {
		return err
	}
	activity := b.activity(from)
	activity.Turn = b.head.Height
	activity.LastExit = b.head.Height
	b.setActivity(from, activity, b.head.Height)
	b.enqueue(tx)
	return nil
}

// checkExit returns the sender of an exit that the given block may queue. Only another
// exit of the same key can make it fail, and that burns everything too (P9).
func (b *Bridge) checkExit(r *protocol.Request, block protocol.Height) (protocol.AccountIndex, error) {
	from, opened := b.opened.Find(&r.From)
	if !opened {
		return 0, protocol.UnknownAccount
	}
	activity := b.activity(from)
	switch {
	case r.Expiry < block:
		return 0, protocol.Expired
	case r.SignedAt() >= block:
		return 0, protocol.NotYetValid
	case activity.LastExit > b.head.Settled.Clock: // so at most one exit of each account waits (P10)
		return 0, protocol.ExitPending
	case activity.Turn > r.SignedAt():
		return 0, protocol.TurnPassed
	}
	return from, nil
}
