package gate

import (
	"cmp"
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
	g.show(text, "", func(verdict Verdict) bool {
		act(verdict)
		return true
	})
}

// show is the one path of every scan. tell reports whether the verdict has arrived. A page that names
// its scan says so itself, later, and the order is kept for that scan meanwhile.
func (g *Gate) show(text, scan string, tell func(Verdict) bool) {
	t := tap{gate: g, agency: g.config.Bulletin.Agency()}
	code, refusal := check(t.agency, text, g.config.Now())
	if refusal != "" {
		tell(staysShut(protocol.Hash{}, refusal))
		return
	}
	t.pass = code.Pass
	t.Payment = code.Ticket.Request
	t.proof = code.Ticket.PayerProof
	t.ID = t.Payment.ID(t.agency.Chain)
	order := orderOf(&t.Payment)
	if refusal := g.claim(order, scan); refusal != "" {
		tell(staysShut(t.ID, refusal))
		return
	}
	defer g.unclaim(order)
	verdict, err := t.judge()
	if err == nil && verdict.Open {
		err = g.journal.syncWithRoom() // or a disk that fills now could not note the passage
	}
	if err != nil {
		verdict = staysShut(t.ID, OutOfOrder)
	}
	if verdict.Open && scan != "" {
		g.awaitPage(order, scan)
	}
	if told := tell(verdict); told && verdict.Open && scan == "" {
		_ = g.notePassage(verdict.ID) // a failure lasts, and Run returns it
	}
}

// notePassage records that the barrier or the page has been told to open for a payment. A repeat changes nothing.
func (g *Gate) notePassage(id protocol.Hash) error {
	g.mu.Lock()
	var err error
	if opening, found := g.memory.unpassed[id]; found {
		err = g.record(entry{Record: Record{ID: id, Payment: protocol.Request{Expiry: opening.expiry}}}, Passed, "")
		delete(g.awaited, opening.order)
	}
	g.mu.Unlock()
	return cmp.Or(err, g.journal.sync())
}

// tap is one showing of a code that has passed the gate's checks.
type tap struct {
	entry
	gate   *Gate
	agency *Agency
	pass   *Pass // nil unless the agency gave it to the payer
}

// judge records its verdict, and fails only if the journal does.
func (t *tap) judge() (Verdict, error) {
	g := t.gate
	height, counted := g.config.Bulletin.count(g.config.Now())
	g.mu.Lock()
	earlier := g.memory.pastOf(t.ID, &t.Payment)
	t.attempt = g.memory.attempts[t.ID].attempt
	g.mu.Unlock()
	if t.attempt == 0 {
		t.attempt = client.NewAttempt()
	}
	operator, outage := g.link()
	switch refusal := earlier.refusal(&t.Payment, height); {
	case refusal != "":
		return staysShut(t.ID, refusal), t.note(Shut, refusal)
	case t.Payment.Expiry <= g.config.Bulletin.lastDeadExpiry():
		return staysShut(t.ID, protocol.Expired), t.note(Shut, protocol.Expired)
	case earlier.atRisk && !outage:
		return t.judgeAgain(operator, earlier.unpassed.id)
	case earlier.unpassed != nil:
		return opens(earlier.unpassed.id, earlier.atRisk), nil
	case outage:
		return t.judgeAtRisk()
	}

	if err := t.note(Sent, ""); err != nil {
		return Verdict{}, err
	}
	if err := g.journal.syncFirst(); err != nil {
		return Verdict{}, err
	}
	sent := time.Now()
	outcome := t.admit(operator, &t.entry)
	answer := codeOf(outcome)
	switch {
	case answer == "":
		g.noteWait(time.Since(sent))
		return opens(t.ID, false), t.note(Opened, "")
	case isVerdict(answer):
		return staysShut(t.ID, answer), t.note(Declined, answer)
	}
	putOff := protocol.PutOffWith(outcome)
	if isTicketsFault(outcome, &t.Payment, t.pass != nil, height) {
		if t.Payment.Expiry < height {
			putOff = protocol.Expired
		}
		return staysShut(t.ID, putOff), t.note(Shut, putOff)
	}
	if putOff == "" && checkDates(&t.Payment, height, counted) == "" { // no other ticket's fate says anything of the next rider's
		g.suspectOutage(answer)
	}
	return t.judgeAtRisk()
}

// admit gives the operator all of the patience, however long the gate's own disk and first dial have taken.
func (t *tap) admit(operator Operator, fare *entry) error {
	answered := make(chan error, 1)
	t.gate.awaitFirstDial(operator)
	deadline := time.Now().Add(t.gate.config.Patience)
	operator.SendAdmit(fare.ticket(t.agency.Chain), fare.attempt, deadline, func(_ protocol.Position, err error) { answered <- err })
	return <-answered
}

// judgeAgain settles a fare at risk whose verdict was lost in an outage that is over. She may have passed another gate since.
func (t *tap) judgeAgain(operator Operator, id protocol.Hash) (Verdict, error) {
	g := t.gate
	g.mu.Lock()
	unsettled, found := g.memory.unsettled[id]
	g.mu.Unlock()
	if !found { // it has just been settled
		return t.judge()
	}
	fares, err := g.readTickets([]dueFare{{id, unsettled}})
	if err != nil || len(fares) == 0 {
		return opens(id, true), err
	}
	outcome := t.admit(operator, fares[0])
	switch answer := codeOf(outcome); {
	case protocol.IsPutOff(outcome):
		return staysShut(t.ID, answer), t.note(Shut, answer)
	case !isVerdict(answer):
		return opens(id, true), nil
	}
	if err := g.recordSettled(fares, map[protocol.Hash]protocol.Code{id: codeOf(outcome)}, 0); err != nil {
		return Verdict{}, err
	}
	return t.judge()
}

func (t *tap) judgeAtRisk() (Verdict, error) {
	g := t.gate
	var known risk
	known.height, known.counted = g.config.Bulletin.count(g.config.Now())
	if t.pass != nil {
		known.hasPass = true
		known.standing = g.config.Bulletin.InGoodStanding(t.pass.Account)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	_, known.orderClosed = g.memory.refused[orderOf(&t.Payment)]
	_, known.declined = g.memory.refused[fingerprintOf(t.ID[:])]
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
