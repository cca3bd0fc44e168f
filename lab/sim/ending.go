package sim

import (
	"fmt"
	"slices"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// recoveryTime outlasts the last delayed message and some elections.
const recoveryTime = maxDelay + 90*time.Second

const lateCollects = 16

// end stops the faults, and requires that everything then comes right. In half the
// runs the operator is gone for good; in some of the others it censors to the last.
func (w *world) end() {
	w.calm = true
	w.operatorGone = w.chance(0.5)
	w.network = network{}
	w.tell("the faults end (the operator is gone: %v)", w.operatorGone)
	w.orderCensor(&kestrelv1.CensorRequest{})
	for _, m := range slices.Concat(w.base.members, w.operator.members) {
		m.disk.Fault = nil
		m.extraWriteTime = 0
	}
	for _, h := range w.hosts {
		h.resume()
		if w.operatorGone && w.isOperator(h) {
			h.halt(true)
		} else {
			h.start()
		}
	}
	healed := w.fork.height()
	w.eventually(recoveryTime, "P8: the base chain makes no more blocks", func() bool { return w.fork.height() > healed+2 })
	if w.operatorGone {
		w.reach("exit without the operator")
	} else {
		w.awaitOperator()
	}
	w.exit()
	w.eventually(recoveryTime, "P8: a node has not caught up", w.caughtUp())
}

func (w *world) eventually(limit time.Duration, complaint string, holds func() bool) {
	for until := w.now + limit; !holds(); w.sleep(blockTime) {
		w.require(w.now < until, "%s%v%v", complaint, w.base, w.operator)
	}
}

// awaitOperator requires taps to be answered again, and every confirmation to end up in a fixed block.
func (w *world) awaitOperator() {
	// Below version 5 a tap that lacks the money gets no verdict.
	w.eventually(recoveryTime+blocks(6*w.params.Depths.Finality), "P8: the chain does not reach version 5", func() bool {
		tip := w.fork.tip()
		if !tip.model.Mandate().TakesForcedKinds() {
			w.appoint()
		}
		return tip.block.Inbox.BatchClock >= tip.model.Mandate().Version5From
	})
	w.eventually(recoveryTime, "P8: the sequencer answers no taps", func() bool {
		return w.tap(w.sign(w.riders[0], protocol.KindPay, w.riders[1], 1))
	})
	w.collectUnanswered()
	w.eventually(recoveryTime+blocks(2*w.params.Depths.Finality), "P7: a confirmation is in no fixed block", func() bool {
		return len(w.verdicts.open) == 0
	})
	if w.chance(0.3) {
		w.reach("exit past a censor")
		w.orderCensor(&kestrelv1.CensorRequest{Queue: true})
	}
}

// collectUnanswered requires a verdict for the last few payments that have had none. It leaves out an order that is still ahead of the chain.
func (w *world) collectUnanswered() {
	waiting := 0
	for _, f := range slices.Backward(w.fares.all) {
		if f.answered || f.forced || f.request.Nonce.IsTry() && f.request.Nonce.Order().Height() > w.fork.height() || waiting == lateCollects {
			continue
		}
		waiting++
		w.city.spawn(func() {
			complaint := fmt.Sprintf("P8: %v never gets a verdict", f.request.ID(w.genesis.Chain))
			w.eventually(recoveryTime+blocks(3*w.params.Depths.Finality), complaint, func() bool { return w.tap(f.request) })
			w.reach("verdict after the faults")
			waiting--
		})
	}
	for waiting > 0 {
		w.sleep(blockTime)
	}
}

// exit has every rider exit and claim all that she has, with only a follower and the
// base chain. A payment that was still on its way calls for a second exit. A crowd
// keeps the lanes full until the riders are out, and then has to get out too.
func (w *world) exit() {
	for _, r := range w.riders {
		w.city.spawn(func() {
			for ; ; w.sleep(blocks(w.params.Depths.Finality / 4)) {
				if w.claim(r) {
					w.leave(r)
				}
			}
		})
	}
	// Each exit may wait for the whole crowd twice, once to be queued and once to be paid.
	turns := blocks(protocol.Height(2 * len(w.crowd.members)))
	round := blocks(w.params.Deadline+w.params.Depths.Finality) + turns
	limit := 2 * round // a second exit is taken only once the first is final
	if w.crowd.members != nil {
		w.eventually(recoveryTime+3*round, "P9: a rider is still locked in", func() bool {
			return !slices.ContainsFunc(w.riders, func(r *rider) bool { return w.fork.tip().balances[r.key] > 0 || w.owedForAnExit(r) })
		})
		w.crowd.dispersed = true
		tip := w.fork.tip()
		claims := len(tip.model.Rollup.Burns) - len(tip.claimed) + tip.model.Backlog()
		limit = 3*round + blocks(protocol.Height(claims))
	}
	w.eventually(recoveryTime+limit, "P5: some money is still locked in", func() bool {
		tip := w.fork.tip()
		return tip.block.Claimed+tip.balances[protocol.FloatKey] == tip.block.Locked
	})
}

// caughtUp returns a test of whether every node that should run has all that there is now.
func (w *world) caughtUp() func() bool {
	height := w.fork.height()
	base := w.base.furthest()
	sequencer := w.operator.furthest()
	lags := func(index uint64) func(*member) bool {
		return func(m *member) bool {
			return !m.up || m.Status().Applied < index || m.Status().Recovering != "" || !m.role.complete()
		}
	}
	return func() bool {
		return !slices.ContainsFunc(w.base.members, lags(base)) &&
			(w.operatorGone || !slices.ContainsFunc(w.operator.members, lags(sequencer))) &&
			!slices.ContainsFunc(w.watchers, func(f *watcher) bool { return !f.current() || f.core.Progress().Tip.Height < height })
	}
}
