package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// fault is one way to do harm. It arranges its own end.
type fault struct {
	weight int
	do     func()
}

// injectFaults goes on for some four deadlines. Each run leaves out some kinds and
// has its own pace, since a mix of everything mostly keeps a system down.
func (w *world) injectFaults() {
	var menu []func()
	for _, f := range []fault{
		{6, w.kill}, {2, w.cutAllPower}, {4, w.pause}, {5, w.partition}, {3, w.spoilNetwork}, {2, w.breakDisk},
		{5, w.swapDisk}, {1, w.handOver}, {8, w.reorg}, {2, w.raceFallback}, {1, w.startCensoring},
		{1, w.operatorOutage}, {1, w.cutOffOperator}, {1, w.loseOperatorDisks}, {2, w.swapFollowerDisk},
		{3, w.slowDisk}, {8, w.ambush}, {2, w.crowdOutOperator}, {4, w.appoint}, {1, w.steal},
	} {
		menu = append(menu, slices.Repeat([]func(){f.do}, f.weight*pick(w, 0, 1, 1, 3))...)
	}
	menu = append(menu, w.backUp, w.backUp, w.backUp, w.backUp, w.leaveUnseen, w.leaveUnseen)
	if w.atFive() {
		menu = append(menu, slices.Repeat([]func(){w.loseMemberForLong}, 4)...)
	}
	w.cuts = map[link]int{}
	length := 4 * blocks(w.params.Deadline)
	for gap := length / pick[time.Duration](w, 15, 30, 60); w.now < length; w.sleep(w.upTo(2 * gap)) {
		pick(w, menu...)()
		if w.chance(0.3) { // a second one, while the first is being dealt with
			w.sleep(w.upTo(pick(w, maxWriteTime, blockTime)))
			pick(w, menu...)()
		}
	}
}

// brief is how long most faults last: from less than a heartbeat to several elections.
func (w *world) brief() time.Duration { return w.upTo(pick(w, tick, blocks(2), blocks(8))) }

// long is often enough for a fallback to overtake a batch.
func (w *world) long() time.Duration {
	return w.upTo(blocks(w.params.Deadline + w.params.Depths.Finality))
}

// undo ends a fault later, unless the ending has ended them all by then.
func (w *world) undo(delay time.Duration, do func()) {
	w.city.after(delay, func() {
		if !w.calm {
			do()
		}
	})
}

func (w *world) startLater(h *host, delay time.Duration) {
	w.city.after(delay, func() {
		if !w.operatorGone || !w.isOperator(h) {
			h.start()
		}
	})
}

func (w *world) isOperator(h *host) bool {
	return slices.ContainsFunc(w.operator.members, func(m *member) bool { return m.host == h })
}

// anyMember favours leaders.
func (w *world) anyMember() *member {
	g := pick(w, w.base, w.operator)
	if leader := g.leader(); leader != nil && w.chance(0.4) {
		return leader
	}
	return pick(w, g.members...)
}

func (w *world) anyHost() *host {
	if w.chance(0.15) {
		return pick(w, w.watchers...).host
	}
	return w.anyMember().host
}

func (w *world) kill() { w.killHost(w.anyHost()) }

func (w *world) killHost(h *host) {
	powerCut := w.chance(0.5)
	w.tell("%s is killed (power cut: %v)", h.name, powerCut)
	h.halt(powerCut)
	w.startLater(h, w.brief())
}

// loseMemberForLong leaves the others to restart without it.
func (w *world) loseMemberForLong() {
	m := w.anyMember()
	duration := w.long()
	w.tell("%s is dead for %v", m.name, duration)
	m.halt(w.chance(0.5))
	w.startLater(m.host, duration)
	if w.chance(0.5) {
		w.undo(w.brief(), func() { w.killHost(pick(w, m.group.members...).host) })
	}
}

func (w *world) cutAllPower() {
	w.tell("the power fails everywhere")
	w.reach("power cut of all")
	for _, h := range w.hosts {
		if h != w.city {
			h.halt(true)
			w.startLater(h, w.upTo(blocks(2)))
		}
	}
}

func (w *world) pause() {
	if h := w.anyHost(); h.up {
		w.tell("%s is paused", h.name)
		w.reach("pause")
		h.paused = true
		duration := pick(w, w.brief(), w.upTo(blocks(12)))
		w.undo(duration, h.resume)
		if w.chance(0.5) { // it wakes to its clients before it hears from any other node
			w.cut(slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == w.city }), []*host{h}, duration+blockTime)
		}
	}
}

// partition cuts one host or several off from the rest, both ways or one. Half
// the time the city still reaches them, so that a deposed leader gets asked.
func (w *world) partition() {
	var side, rest []*host
	first := w.anyHost()
	share := pick(w, 0, 0.4)
	spareCity := w.chance(0.5)
	for _, h := range w.hosts {
		if h == first || w.chance(share) {
			side = append(side, h)
		} else if h != w.city || !spareCity {
			rest = append(rest, h)
		}
	}
	duration := w.brief()
	switch w.random.IntN(4) {
	case 0:
		w.reach("one-way partition")
		w.cut(side, rest, duration)
	case 1:
		w.reach("one-way partition")
		w.cut(rest, side, duration)
	default:
		w.cut(side, rest, duration)
		w.cut(rest, side, duration)
	}
}

func (w *world) cut(senders, receivers []*host, duration time.Duration) {
	change := func(by int) {
		for _, from := range senders {
			for _, to := range receivers {
				w.cuts[link{from.index, to.index}] += by
			}
		}
	}
	w.tell("nothing gets from %v to %v for %v", senders, receivers, duration)
	change(+1)
	w.undo(duration, func() { change(-1) })
}

func (h *host) String() string { return h.name }

func (w *world) spoilNetwork() {
	w.loss = pick(w, 0, 0.02, 0.15)
	w.delays = pick(w, 0, 0.02, 0.1)
	w.repeats = pick(w, 0, 0.2)
	w.lostReplies = pick(w, 0, 0.3)
	w.tell("the network loses %v, delays %v and repeats %v, and loses %v of replies", w.loss, w.delays, w.repeats, w.lostReplies)
	w.undo(w.long(), func() { w.network = network{cuts: w.cuts} })
}

// breakDisk reaches the middle of what takes many steps: a snapshot, pruning, or the next start.
func (w *world) breakDisk() { w.anyMember().failDisk(w.random.IntN(20)) }

func (w *world) backUp() {
	for _, m := range slices.Concat(w.base.members, w.operator.members) {
		if w.chance(0.6) {
			m.backup = m.disk.AfterPowerCut(w.random)
			m.role.backUp()
		}
	}
	f := pick(w, w.watchers...)
	f.backup = f.disk.synced()
}

// slowDisk widens the time between what a member has said and what its disk holds.
func (w *world) slowDisk() {
	m := w.anyMember()
	w.tell("the disk of %s is slow", m.name)
	m.extraWriteTime = blocks(2)
	w.undo(w.long()/2, func() { m.extraWriteTime = 0 })
}

// moment is an instant at which a member is most open to harm.
type moment uint8

const (
	elected moment = iota
	joined         // its poll is over, and it is below its minimum log position
	snapshotReceived
	confirming
	moments
)

// ambush waits for such a moment, which faults at random times would seldom hit.
func (w *world) ambush() {
	w.traps[w.random.IntN(int(moments))] = func(m *member) {
		other := pick(w, m.group.members...)
		if leader := m.group.leader(); leader != nil && w.chance(0.6) {
			other = leader
		}
		w.reach("ambush")
		w.undo(w.upTo(pick(w, 0, maxWriteTime)), pick(w,
			func() { w.killHost(m.host) }, func() { w.killHost(other.host) }, w.cutAllPower,
			func() { w.swapDiskOf(m) }, func() { w.swapDiskOf(other) },
			func() { w.cut([]*host{other.host}, w.hosts, w.brief()) },
		))
	}
}

func (m *member) reaches(now moment) {
	if trap := m.traps[now]; trap != nil {
		m.traps[now] = nil
		trap(m)
	}
}

func (w *world) swapDisk() { w.swapDiskOf(w.anyMember()) }

// swapDiskOf stays within what the promises allow: a minority of a group's disks,
// counted from when every lost one had last been made good.
func (w *world) swapDiskOf(m *member) {
	if 2*(m.group.lostDisks+1) < len(m.group.members) {
		m.group.spoil(m, w.chance(0.6))
		w.startLater(m.host, w.brief())
	}
}

func (w *world) swapFollowerDisk() {
	f := pick(w, w.watchers...)
	w.tell("%s gets an old or empty disk", f.name)
	f.halt(false)
	f.disk = f.backup.synced()
	w.startLater(f.host, w.brief())
}

// loseOperatorDisks goes beyond that. The log starts again, and so does the record of it.
func (w *world) loseOperatorDisks() {
	g := w.operator
	old := pick(w, 0, 0.5, 1)
	w.reach("all sequencer disks lost")
	g.log = nil
	g.leaders = map[uint64]uint64{}
	g.rewound = true
	for _, m := range g.members {
		g.spoil(m, w.chance(old))
		m.backup = nil // it would be of a history that the group has left
		w.startLater(m.host, w.brief())
	}
	w.forgive()
	if w.chance(0.5) {
		w.reach("restore declared")
		w.city.spawn(w.declareRestore)
	}
}

func (w *world) handOver() {
	if m := w.anyMember(); m.up {
		m.after(0, func() {
			m.core.TransferLeadership(pick(w, m.group.members...).id)
			m.dispatch()
		})
	}
}

func (w *world) operatorOutage() {
	duration := w.long()
	w.tell("the operator is down for %v", duration)
	for _, m := range w.operator.members {
		m.halt(w.chance(0.5))
		w.startLater(m.host, duration)
	}
}

// cutOffOperator leaves it confirming payments that it cannot post.
func (w *world) cutOffOperator() {
	var sequencers, bases []*host
	for _, m := range w.operator.members {
		sequencers = append(sequencers, m.host)
	}
	for _, n := range w.bases {
		bases = append(bases, n.host)
	}
	w.cut(sequencers, bases, w.long())
}

// crowdOutOperator lets it hear of every block, but not read the queue, or not post.
func (w *world) crowdOutOperator() {
	call := "read the queue"
	busy := &w.queueIsBusy
	if w.chance(0.5) {
		call = "post"
		busy = &w.inboxIsBusy
	}
	duration := w.long()
	w.tell("the operator cannot %s for %v", call, duration)
	w.reach("operator cannot " + call)
	*busy = true
	w.undo(duration, func() { *busy = false })
}

func (w *world) startCensoring() {
	w.reach("censorship")
	w.orderCensor(&kestrelv1.CensorRequest{Keys: pick(w, w.riders...).key[:], Queue: w.chance(0.7)})
	w.undo(2*w.long(), func() { w.orderCensor(&kestrelv1.CensorRequest{}) })
}

func (w *world) orderCensor(order *kestrelv1.CensorRequest) {
	w.tell("the operator censors %d riders (the queue: %v)", len(order.Keys)/protocol.KeySize, order.Queue)
	w.noteCensor(order.Queue)
	_, err := w.censor.Censor(context.Background(), order)
	w.must(err)
}

// raceFallback has a phone post the fallback for the oldest waiting entry, just as that falls due.
func (w *world) raceFallback() {
	tip := w.fork.tip()
	if tip.processed == len(tip.model.Queue) {
		return
	}
	entry := tip.model.Queue[tip.processed].Height
	w.undo(w.upTo(blocks(3))+blocks(w.params.OverdueAt(entry).Minus(w.fork.height()+2)), func() {
		w.postAside(protocol.NewFallback(w.genesis.Chain, entry).Encoded)
	})
}

// reorg may put first in the new fork some batches that were abandoned, a fallback, a double
// spend, or an exit that is not yet valid.
func (w *world) reorg() {
	depths := w.params.Depths
	order := chain.Reorg{
		Depth:   pick(w, depths.Reorg, 1+protocol.Height(w.random.Uint64N(uint64(depths.Reorg)))),
		Growth:  protocol.Height(w.random.Uint64N(uint64(depths.Growth) + 1)),
		Orphans: pick(w, chain.Remine, chain.Shuffle, chain.Drop), Seed: w.random.Uint64(),
	}
	shared := w.fork.frames[w.fork.height().Minus(order.Depth)]
	if w.chance(0.5) {
		order.Inject = w.oldBatchesAfter(shared.block.Inbox.Batch)
	}
	if queue := shared.model.Queue; shared.processed < len(queue) && w.chance(0.5) {
		order.Inject = slices.Insert(order.Inject, 0, protocol.NewFallback(w.genesis.Chain, queue[shared.processed].Height))
	}
	if r := pick(w, w.riders...); len(r.signed) > 0 && w.chance(0.3) {
		rival, err := protocol.DecodeTx(w.genesis.Chain, w.encodeForQueue(w.rival(r)))
		w.must(err)
		order.Inject = append(order.Inject, rival)
	}
	if len(w.waits) > 0 && w.chance(0.5) {
		order.Inject = append(order.Inject, w.postdatedExit(pick(w, w.waits...).rider))
	}
	var id protocol.Hash
	w.reach("reorg ordered")
	id[0] = byte(w.reached["reorg ordered"])
	id[1] = byte(w.reached["reorg ordered"] >> 8)
	timeMs := uint64(w.now.Milliseconds())
	w.city.spawn(func() {
		_, _ = ask(w.city.within(gateTimeout), w.newClient(), func(n *baseNode) (any, error) {
			command, err := n.inline.ReorgCommand(id, timeMs, order)
			if err != nil {
				return nil, fmt.Errorf("making a reorg's command: %w", err)
			}
			_, err = n.Commit(context.Background(), command)
			return nil, membership.Err(err)
		})
	})
}

// postdatedExit returns what a rider signs when she is told too high a block.
func (w *world) postdatedExit(key protocol.Key) *protocol.Tx {
	exit := w.signExit(w.riderOf(key), w.fork.height()+w.params.Deadline)
	tx, err := protocol.DecodeTx(w.genesis.Chain, exit.Encode(w.genesis.Chain))
	w.must(err)
	return tx
}

// oldBatchesAfter returns the first line of batches that was ever posted on a parent.
func (w *world) oldBatchesAfter(parent protocol.BatchRef) (line []*protocol.Tx) {
	for _, tx := range w.fork.everPosted {
		if tx.Batch.Parent == parent {
			line = append(line, tx)
			parent = tx.BatchRef()
		}
	}
	return line
}
