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
func (s *siege) leave(who string, account protocol.AccountIndex) (*exit, []attempt) {
	e := &exit{Exit: Exit{Who: who, Sent: s.tip().Height}, order: s.sign(burn, account, account, protocol.Everything, exitNonce)}
	e.id, s.exits = e.ID(s.genesis.Chain), append(s.exits, e)
	name := "P5: the exit of the " + who
	return e, honest(name).with(s.queued(honest(name), e.order))
}

// obstructExit uses all that the victim ever signed against the victim's exit.
func (s *siege) obstructExit() {
	quota := poolBlocks * int(s.params.Space.ForcedPerAccount)
	var fares []step
	var old [][]byte
	replayed := s.operator("forcing the victim's old payments", protocol.NonceUsed)
	for nonce := range protocol.Nonce(quota) {
		fare := s.sign(pay, victim, vendor, 1, nonce)
		fares, old = append(fares, s.carry(fare)), append(old, s.queued(replayed, fare))
	}
	surplus := s.sign(pay, victim, vendor, 1, protocol.Nonce(quota))
	s.post(append(fares, s.carry(surplus))...)

	exit, forced := s.leave("victim", victim)
	exit.Queued = s.try(forBlock, honest("an old payment within the quota").with(old...),
		s.operator("filling the victim's queue quota", protocol.QuotaExceeded).with(s.encode(surplus)), forced)

	// The withheld payments leave so many gaps that the nonce window slides. They
	// were signed, so they count, and the exit must take whatever they leave.
	diverted := exit.order
	diverted.To = s.keyOf(thief)
	steps := []step{s.operator("diverting the victim's queued burn", protocol.BadSignature).by(diverted)}
	withheld := s.operator("front-running a forced burn with withheld payments", "")
	for n := range protocol.Nonce(protocol.MaxGaps + 8) {
		fare := s.sign(pay, victim, vendor, 2, surplus.Nonce+2*(n+1))
		s.books.enter(fare)
		steps = append(steps, withheld.by(fare))
	}
	s.post(steps...)
	exit.Exit.Amount = s.books.enter(exit.order)
}

// deadline has the operator hold out against the victim's exit, until a stranger
// posts a fallback. Nobody helps the latecomer, who is left to the last call.
func (s *siege) deadline() {
	chain, height := s.genesis.Chain, s.exits[0].Queued
	before, with := s.queueAt(height-1), s.queueAt(height)
	fallback := protocol.NewFallback(chain, height).Encoded
	s.skipTo(s.params.OverdueAt(height) - poolPatience)
	s.try(forPool, s.stranger("a fallback a few blocks early", protocol.NotOverdue).with(fallback))
	s.skipTo(s.params.OverdueAt(height))
	s.try(forBlock,
		s.operator("a frozen clock", protocol.SkipsOverdue).with(s.seal(s.head, s.queue).Encoded),
		s.operator("stopping short of an overdue entry", protocol.SkipsOverdue).with(s.seal(s.head, before, advance(height-1)).Encoded),
		s.operator("passing over an overdue entry", protocol.WrongQueueHash).with(s.seal(s.head, before, advance(height+protocol.FallbackLead)).Encoded),
	)
	s.require(with.Length > before.Length, "the victim's exit is not in block %d", height)
	s.try(forBlock, honest("P3: a fallback for an overdue entry").with(fallback))

	late, clock := s.sign(pay, victim, thief, 1, exitNonce-1), height+protocol.FallbackLead
	s.try(forBlock,
		s.stranger("a repeated fallback", protocol.NothingToProcess).with(fallback),
		s.operator("a payment slipped in before a fallback that has landed", protocol.BehindFallback).with(
			s.seal(s.head, s.queueAt(clock), step{Op: late.op()}, advance(clock)).Encoded),
	)
	s.skipTo(s.lastQueued + s.params.Deadline)
}

// reckon claims the exits, and counts everyone's money.
func (s *siege) reckon() {
	s.finalize(s.lastQueued + s.params.Deadline)
	s.require(len(s.replay.queued)+len(s.replay.posted) == 0,
		"P3: %d queue entries and %d posted requests have no receipt", len(s.replay.queued), len(s.replay.posted))
	for _, exit := range s.exits {
		claim := s.prove(exit.burn, s.finalBurns())
		exit.Deadline, exit.Claimed = exit.Queued+s.params.Deadline, s.try(forBlock, honest("P5: the claim of an exit").with(claim.Encode(s.genesis.Chain)))
		s.books.claim(exit.from, exit.Exit.Amount)
		s.report.Exits = append(s.report.Exits, exit.Exit)
	}
	s.require(s.exits[0].By == protocol.KindFallback && s.exits[1].By == protocol.KindLastCall,
		"the exits were processed by a %s and a %s, not a fallback and a last call", s.exits[0].By, s.exits[1].By)
	if s.going() {
		s.checkBooks()
	}
}
