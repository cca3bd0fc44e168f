package hostile

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// exitNonce is above every nonce that its signer has handed out, as a wallet's is.
const exitNonce protocol.Nonce = 1 << 36

// exit is a forced burn of everything.
type exit struct {
	Exit
	order
	id   protocol.Hash
	burn protocol.BurnIndex
}

// leave returns an account's exit, and the transaction that forces it.
func (h *heist) leave(who string, account protocol.AccountIndex) (*exit, []attempt) {
	e := &exit{Exit: Exit{Who: who, Sent: h.tip().Height}, order: h.sign(burn, account, account, protocol.Everything, exitNonce)}
	e.id, h.exits = e.ID(h.genesis.Chain), append(h.exits, e)
	name := "P5: the exit of the " + who
	return e, honest(name).with(h.queued(honest(name), e.order))
}

// obstructExit uses all that the victim ever signed against the victim's exit.
func (h *heist) obstructExit() {
	quota := poolBlocks * int(h.params.Space.ForcedPerAccount)
	var fares []step
	var old [][]byte
	replayed := h.operator("forcing the victim's old payments", protocol.NonceUsed)
	for nonce := range protocol.Nonce(quota) {
		fare := h.sign(pay, victim, vendor, 1, nonce)
		fares, old = append(fares, h.carry(fare)), append(old, h.queued(replayed, fare))
	}
	surplus := h.sign(pay, victim, vendor, 1, protocol.Nonce(quota))
	h.post(append(fares, h.carry(surplus))...)

	exit, forced := h.leave("victim", victim)
	exit.Queued = h.try(forBlock, honest("an old payment within the quota").with(old...),
		h.operator("filling the victim's queue quota", protocol.QuotaExceeded).with(h.encode(surplus)), forced)

	// The withheld payments leave so many gaps that the nonce window slides. They
	// were signed, so they count, and the exit must take whatever they leave.
	diverted := exit.order
	diverted.To = h.keyOf(thief)
	steps := []step{h.operator("diverting the victim's queued burn", protocol.BadSignature).by(diverted)}
	withheld := h.operator("front-running a forced burn with withheld payments", "")
	for n := range protocol.Nonce(protocol.MaxGaps + 8) {
		fare := h.sign(pay, victim, vendor, 2, surplus.Nonce+2*(n+1))
		h.books.enter(fare)
		steps = append(steps, withheld.by(fare))
	}
	h.post(steps...)
	exit.Exit.Amount = h.books.enter(exit.order)
}

// deadline has the operator hold out against the victim's exit, until a stranger
// posts a fallback. Nobody helps the latecomer, who is left to the last call.
func (h *heist) deadline() {
	chain, height := h.genesis.Chain, h.exits[0].Queued
	before, with := h.queueAt(height-1), h.queueAt(height)
	fallback := protocol.NewFallback(chain, height).Encoded
	h.skipTo(h.params.OverdueAt(height) - poolPatience)
	h.try(forPool, h.stranger("a fallback a few blocks early", protocol.NotOverdue).with(fallback))
	h.skipTo(h.params.OverdueAt(height))
	h.try(forBlock,
		h.operator("a frozen clock", protocol.SkipsOverdue).with(h.seal(h.head, h.queue).Encoded),
		h.operator("stopping short of an overdue entry", protocol.SkipsOverdue).with(h.seal(h.head, before, advance(height-1)).Encoded),
		h.operator("passing over an overdue entry", protocol.WrongQueueHash).with(h.seal(h.head, before, advance(height+protocol.FallbackLead)).Encoded),
	)
	h.require(with.Length > before.Length, "the victim's exit is not in block %d", height)
	h.try(forBlock, honest("P3: a fallback for an overdue entry").with(fallback))

	late, clock := h.sign(pay, victim, thief, 1, exitNonce-1), height+protocol.FallbackLead
	h.try(forBlock,
		h.stranger("a repeated fallback", protocol.NothingToProcess).with(fallback),
		h.operator("a payment slipped in before a fallback that has landed", protocol.BehindFallback).with(
			h.seal(h.head, h.queueAt(clock), step{Op: late.op()}, advance(clock)).Encoded),
	)
	h.skipTo(h.lastQueued + h.params.Deadline)
}

// reckon claims the exits, and counts everyone's money.
func (h *heist) reckon() {
	h.finalize(h.lastQueued + h.params.Deadline)
	h.require(len(h.replay.queued)+len(h.replay.posted) == 0,
		"P3: %d queue entries and %d posted requests have no receipt", len(h.replay.queued), len(h.replay.posted))
	for _, exit := range h.exits {
		claim := h.prove(exit.burn, h.finalBurns())
		exit.Deadline, exit.Claimed = exit.Queued+h.params.Deadline, h.try(forBlock, honest("P5: the claim of an exit").with(claim.Encode(h.genesis.Chain)))
		h.books.claim(exit.from, exit.Exit.Amount)
		h.report.Exits = append(h.report.Exits, exit.Exit)
	}
	h.require(h.exits[0].By == protocol.KindFallback && h.exits[1].By == protocol.KindLastCall,
		"the exits were processed by a %s and a %s, not a fallback and a last call", h.exits[0].By, h.exits[1].By)
	if h.going() {
		h.checkBooks()
	}
}
