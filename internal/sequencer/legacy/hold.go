package legacy

import "github.com/kestrel-transit/kestrel/protocol"

// A tap that is confirmed now must survive the deepest reorg (P7). It does if the state
// before it is the same on every fork. That is uncertain in two cases, both of which
// follow an outage of about D−112 blocks, and the machine then names a height until which
// no tap should be confirmed. The argument is in journal/decisions/054.
//
// An empty queue is no reason to skip it. A rebase also raises the clock, at which a request may have expired.

// holdIfPostedLate looks at the oldest batch that has never been posted. If that is now so old
// that it could be dropped by a reorg and then not be taken again, taps wait until it is out of reach.
func (m *Machine) holdIfPostedLate(tip *protocol.Header, posted protocol.BatchRef) {
	unposted := m.after(posted)
	if len(unposted) == 0 || m.skipsHold(&unposted[0], tip.Queue.Length) {
		return
	}
	params := &m.genesis.Params
	first := &unposted[0]
	leading := max(first.start.clock, first.tx.Batch.Shape.LeadingClock)
	fixedAt := tip.Height + 1 + params.Depths.Reorg
	if leading < params.Overdue(tip.Height+1+ReorgSpan(params)) {
		m.heldUntil = max(m.heldUntil, fixedAt)
	}
}

// holdWhileMinable takes the first batch that a rebase abandons. Its bytes are out in the world, and
// taps wait for as long as a reorg can reach a block that would take them.
func (m *Machine) holdWhileMinable(abandoned *batch, queued protocol.QueueIndex) {
	if m.skipsHold(abandoned, queued) {
		return
	}
	params := &m.genesis.Params
	closing := max(abandoned.start.clock, abandoned.tx.Batch.Shape.ClosingClock)
	lastChance := min(params.OverdueAt(closing), m.seen.Height)
	m.heldUntil = max(m.heldUntil, lastChance+params.Depths.Reorg)
}

// ReorgSpan returns how many blocks after the one that first held it a batch may have to be
// taken again: the deepest reorg, its growth, and half as long again as that to send the batch.
func ReorgSpan(params *protocol.Params) protocol.Height {
	return params.Depths.Reorg + params.Depths.Growth + params.Depths.Growth/2
}

// after returns the batches that follow an unfinalized one, or else all of them.
func (m *Machine) after(ref protocol.BatchRef) []batch {
	count := ref.Number - m.final.Number
	if ref.Number <= m.final.Number || count > uint64(len(m.unfinalized)) || m.unfinalized[count-1].tx.ID != ref.ID {
		return m.unfinalized
	}
	return m.unfinalized[count:]
}
