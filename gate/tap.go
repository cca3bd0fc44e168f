package gate

import (
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Show takes the text that a scanner has read, and calls act once, with the verdict. It is act that
// must work the barrier: if the power fails before it has returned, the same ticket opens the gate again.
//
// The attempt is on disk before it is sent, and the decision to open before act hears of it. So
// whenever the power fails, a rider who was charged can get through, and a fare at risk is settled.
func (g *Gate) Show(text string, act func(Verdict)) {
	t := tap{gate: g, agency: g.config.Bulletin.Agency(), deadline: time.Now().Add(g.config.Patience)}
	code, refusal := check(t.agency, text, g.config.Now())
	if refusal != "" {
		act(staysShut(protocol.Hash{}, refusal))
		return
	}
	t.pass = code.Pass
	t.Payment = code.Ticket.Request
	t.proof = code.Ticket.PayerProof
	t.ID = t.Payment.ID(t.agency.Chain)
	if !g.claim(t.ID) {
		act(staysShut(t.ID, protocol.Busy))
		return
	}
	verdict, err := t.judge()
	if err == nil && verdict.Open {
		err = g.journal.sync()
	}
	if err != nil {
		verdict = staysShut(t.ID, OutOfOrder)
	}
	act(verdict)

	if verdict.Open && t.note(Passed, "") == nil {
		_ = g.journal.sync() // a failure lasts, and Run returns it
	}
	g.mu.Lock()
	delete(g.showing, t.ID)
	g.mu.Unlock()
}

// claim keeps a code that is scanned twice at once from being judged twice.
func (g *Gate) claim(id protocol.Hash) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	free := !g.showing[id]
	g.showing[id] = true
	return free
}

// tap is one showing of a code that has passed the gate's checks.
type tap struct {
	entry
	gate     *Gate
	agency   *Agency
	pass     *Pass // nil unless the agency gave it to the payer
	deadline time.Time
}

// judge records its verdict, and fails only if the journal does.
func (t *tap) judge() (Verdict, error) {
	g := t.gate
	g.mu.Lock()
	_, unpassed := g.memory.unpassed[t.ID]
	_, unsettled := g.memory.unsettled[t.ID]
	opened := g.memory.hasOpened(t.ID)
	t.attempt = g.memory.attempts[t.ID].attempt
	g.mu.Unlock()
	if t.attempt == 0 {
		t.attempt = client.NewAttempt()
	}
	operator, outage := g.link()
	switch {
	case unpassed:
		return opens(t.ID, unsettled), nil
	case opened:
		return staysShut(t.ID, protocol.AlreadyUsed), t.note(Shut, protocol.AlreadyUsed)
	case outage:
		return t.judgeAtRisk()
	}

	if err := t.note(Sent, ""); err != nil {
		return Verdict{}, err
	}
	if err := g.journal.sync(); err != nil {
		return Verdict{}, err
	}
	sent := time.Now()
	answered := make(chan error, 1)
	operator.SendAdmit(t.ticket(t.agency.Chain), t.attempt, t.deadline, func(_ protocol.Position, err error) { answered <- err })
	answer := codeOf(<-answered)
	switch {
	case answer == "":
		g.noteWait(time.Since(sent))
		return opens(t.ID, false), t.note(Opened, "")
	case isVerdict(answer):
		return staysShut(t.ID, answer), t.note(Declined, answer)
	}
	g.suspectOutage(answer)
	return t.judgeAtRisk()
}

func (t *tap) judgeAtRisk() (Verdict, error) {
	g := t.gate
	known := risk{height: g.config.Bulletin.Height(g.config.Now())}
	if t.pass != nil {
		known.hasPass = true
		known.standing = g.config.Bulletin.InGoodStanding(t.pass.Account)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	_, known.orderUsed = g.memory.used[orderOf(&t.Payment)]
	known.ofKey = g.memory.ofKey[fingerprintOf(t.Payment.From[:])]
	known.ofGate = len(g.memory.unsettled)
	if refusal := known.refusal(t.agency.Limits, &t.Payment); refusal != "" {
		return staysShut(t.ID, refusal), g.record(t.entry, Shut, refusal)
	}
	return opens(t.ID, true), g.record(t.entry, OpenedAtRisk, "")
}

func (t *tap) note(event Event, code protocol.Code) error {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	return t.gate.record(t.entry, event, code)
}
