package scenario

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// More events reach more histories. It is off because each takes some 20 times as long. Raise it
// after changing a rule of version 5 (journal/decisions/503).
var landingEvents = flag.Int("landings.events", 4, "how many events the search of landings puts in a history")

const (
	fare      protocol.Amount = 100
	tapExpiry                 = protocol.DefaultLifetime
	tomorrow                  = tapExpiry + 1000
)

// A trip is what may happen, in any order and any number of times, to a rider who has one fare. Bob is a guaranteed
// payee and Carol is not. "force" offers a request to the real bridge, and "tap" to an honest sequencer,
// which covers or voids it. A lying one can "void", "post", "cover" or "draw" whatever it has seen.
type trip struct {
	name   string
	float  protocol.Amount
	gaps   int // how many of Alice's orders are open already, each in a gap of its own
	events string
	reach  []string // what the search must come across, or it has proved nothing
}

var trips = []trip{
	{
		name: "an ample float", float: 10 * fare,
		events: "tap:fare tap:retry tap:gift tap:onward force:fare force:forced force:diverted deposit exit:alice exit:carol advance day",
		reach:  []string{"covered insufficient_funds", "covered nonce_used", "covered expired", "voided", "unguaranteed insufficient_funds", "unguaranteed expired"},
	},
	{
		name: "a float that runs dry", float: fare,
		events: "tap:fare tap:second tap:onward tap:gift force:diverted deposit exit:alice exit:carol advance drawn",
		reach:  []string{"covered insufficient_funds", "the float is short"},
	},
	{
		name:   "no float",
		events: "tap:fare tap:retry force:forced force:dear deposit exit:alice advance day",
		reach:  []string{"the float is short", "voided"},
	},
	{
		name: "a burn of everything", float: fare,
		events: "tap:everything tap:gift tap:fare deposit advance",
		reach:  []string{"a credit fails a tap"},
	},
	{
		name: "a window that is nearly full", float: 10 * fare, gaps: protocol.FreeOrderGaps - 1,
		events: "tap:held tap:far tap:further tap:furthest force:forced-far deposit exit:alice advance",
		reach:  []string{"put off", "voided", "covered insufficient_funds"},
	},
	{
		name: "a liar", float: 2 * fare,
		events: "void:fare void:retry void:forced void:plain post:fare post:forced cover:fare cover:retry draw:fare force:fare force:forced force:forced-plain deposit advance day",
		reach:  []string{"voided", "covered declined", "covered nonce_used", "forced paid", "bad_signature"},
	},
}

// TestEveryLanding tries every history of a trip. An outage or a series of reorgs can only run entries ahead of the
// operations that the sequencer sealed, or reach the cap on late batches. So each history lands in every such way.
func TestEveryLanding(t *testing.T) {
	for _, trip := range trips {
		t.Run(trip.name, func(t *testing.T) {
			t.Parallel()
			s := newLandingSearch(t, &trip)
			s.explore(history{sequencer: s.start.Clone(), tip: 1}, *landingEvents)
			t.Logf("%d histories, %d landings", s.histories, s.landings)
			for _, event := range trip.reach {
				if !s.reached[event] {
					t.Errorf("the search never reached %q", event)
				}
			}
		})
	}
}

type landingSearch struct {
	t         *testing.T
	trip      *trip
	genesis   *account.Genesis
	bridge    *bridge.Bridge
	start     *rollup.State
	requests  map[string]*protocol.Tx
	authentic map[protocol.Request]bool

	histories, landings int
	reached             map[string]bool
}

// history is what the sequencer has sealed and the bridge has queued. Each entry has a block of its own.
type history struct {
	events    []string
	sequencer *rollup.State
	tip       protocol.Height
	ops       []sealedOp
	queue     []protocol.Entry
}

type sealedOp struct {
	protocol.Op
	confirmed, refused bool // by an honest sequencer
}

func newLandingSearch(t *testing.T, trip *trip) *landingSearch {
	genesis := Genesis(WithFees(0, 0, 1_000_000), func(g *protocol.Genesis) { g.Balances = []protocol.Amount{fare, 0, 0} }, WithVersion5(trip.float))
	s := &landingSearch{
		t: t, trip: trip, genesis: genesis, bridge: NewWorld(genesis).Bridge(), start: rollup.New(genesis),
		requests: map[string]*protocol.Tx{}, authentic: map[protocol.Request]bool{}, reached: map[string]bool{},
	}
	sign := func(name string, from, to protocol.Signer, nonce protocol.Nonce, change func(*protocol.Request)) {
		r := protocol.Request{Kind: protocol.KindPay, To: to.Key(), Amount: fare, Nonce: nonce, Expiry: tapExpiry}
		change(&r)
		s.requests[name] = Sign(genesis.Chain, from, r)
	}
	tap := func(*protocol.Request) {}
	forced := func(r *protocol.Request) { r.Forced = true }
	order := func(number uint32) protocol.Order { return protocol.NewOrder(1, number) }
	sign("fare", Alice, Bob, order(0).Try(0), tap)
	sign("retry", Alice, Bob, order(0).Try(1), tap)
	sign("forced", Alice, Bob, order(0).Try(2), forced)
	sign("diverted", Alice, Carol, order(0).Try(2), forced)
	sign("dear", Alice, Bob, order(0).Try(2), func(r *protocol.Request) { r.Forced = true; r.Amount = 9 * fare })
	sign("gift", Alice, Carol, order(1).Try(0), tap)
	sign("second", Alice, Bob, order(2).Try(0), tap)
	sign("everything", Alice, Alice, order(3).Try(0), func(r *protocol.Request) { r.Kind = protocol.KindBurn; r.Amount = protocol.Everything })
	sign("onward", Carol, Bob, order(0).Try(0), tap)
	sign("plain", Alice, Bob, 7, tap)
	sign("forced-plain", Alice, Bob, 7, forced)
	sign("held", Alice, Bob, protocol.NewOrder(0, 0).Try(1), tap)
	sign("far", Alice, Bob, order(10).Try(0), tap)
	sign("further", Alice, Bob, order(20).Try(0), tap)
	sign("furthest", Alice, Bob, order(30).Try(0), tap)
	sign("forced-far", Alice, Carol, order(40).Try(0), forced)
	s.requests["alice"] = Exit(genesis.Chain, Alice, 0)
	s.requests["carol"] = Exit(genesis.Chain, Carol, 0)

	for number := range uint32(trip.gaps) {
		op := protocol.Op{Kind: protocol.KindPay, To: 1, Amount: fare, Nonce: protocol.NewOrder(0, number).Try(0), Expiry: tapExpiry}
		op.Void(protocol.InsufficientFunds, Bob.Key())
		s.start.Run(&op)
	}
	if trip.gaps > 0 { // the last of those gaps is the rest of its height
		s.start.Run(&protocol.Op{Kind: protocol.KindPay, Amount: 1, Nonce: order(5).Try(0), Expiry: tapExpiry})
	}
	return s
}

func (s *landingSearch) explore(h history, left int) {
	s.histories++
	s.land(&h, nil)
	if left == 0 {
		return
	}
	for event := range strings.FieldsSeq(s.trip.events) {
		next := h
		next.events = append(slices.Clip(h.events), event)
		next.sequencer = h.sequencer.Clone()
		if s.happen(&next, event) {
			s.explore(next, left-1)
		}
	}
}

// happen reports whether an event changed anything.
func (s *landingSearch) happen(h *history, event string) bool {
	verb, name, _ := strings.Cut(event, ":")
	switch verb {
	case "tap":
		return s.tap(h, s.requests[name].Request)
	case "force", "exit":
		if s.bridge.Precheck(s.requests[name]) != nil || verb == "force" && h.tip > tapExpiry {
			return false
		}
		h.enqueue(s.requests[name].Request)
	case "deposit":
		h.enqueue(&protocol.Request{Kind: protocol.KindDeposit, To: Alice.Key(), Amount: fare})
	case "day":
		if h.tip >= tomorrow {
			return false
		}
		h.tip = tomorrow
	case "advance":
		if h.sequencer.BatchClock() == h.tip {
			return false
		}
		s.seal(h, sealedOp{Op: protocol.Advance(h.tip)})
	case "drawn":
		op, verdict := h.sequencer.PreviewDraw(Carol.Key(), fare, protocol.FirstTry, tapExpiry)
		if verdict.Failure != "" {
			return false
		}
		s.seal(h, sealedOp{Op: op})
	default:
		s.seal(h, sealedOp{Op: s.lie(verb, s.requests[name].Request)})
	}
	return true
}

func (h *history) enqueue(r *protocol.Request) {
	h.tip++
	entry := protocol.Entry{Height: h.tip, Request: *r}
	h.queue = append(slices.Clip(h.queue), entry)
	h.sequencer.Enqueue([]protocol.Entry{entry})
}

func (s *landingSearch) seal(h *history, op sealedOp) {
	h.ops = append(slices.Clip(h.ops), op)
	s.apply(h.sequencer, &op.Op, nil)
}

func (s *landingSearch) apply(state *rollup.State, op *protocol.Op, observe rollup.Observer) {
	forged := false
	if op.Kind != protocol.KindAdvance && op.Mode != protocol.Draw {
		r := state.Request(op)
		if _, known := s.authentic[r]; !known {
			s.authentic[r] = r.Verify(s.genesis.Chain)
		}
		forged = !s.authentic[r]
	}
	state.Apply(op, forged, observe)
}

func (s *landingSearch) tap(h *history, r *protocol.Request) bool {
	op, verdict := h.sequencer.Preview(r, 0)
	switch {
	case verdict.Failure == "" && r.To == Bob.Key():
		op.Mode = protocol.Covered
	case verdict.Failure == "":
	case verdict.UsedTry:
		op.Void(verdict.Failure, r.To)
	default:
		return false
	}
	if gaps, width := h.sequencer.LiveGapsAfter(&op); gaps > width {
		s.reached["put off"] = true
		return false
	}
	s.seal(h, sealedOp{Op: op, confirmed: verdict.Failure == "", refused: verdict.Failure != ""})
	return true
}

func (s *landingSearch) lie(verb string, r *protocol.Request) protocol.Op {
	op := r.Op()
	op.From, _ = s.start.Find(&r.From)
	op.To, _ = s.start.Find(&r.To)
	switch verb {
	case "void":
		op.Void(protocol.InsufficientFunds, r.To)
	case "cover":
		op.Mode = protocol.Covered
	case "draw":
		op.Mode = protocol.Draw
		op.Signature = protocol.Signature{}
	}
	return op
}

// land runs a history with each of its operations behind a fallback of every possible clock, given those of the first few.
func (s *landingSearch) land(h *history, clocks []protocol.Height) {
	if len(clocks) == len(h.ops) {
		s.check(h, clocks, len(h.ops))
		for capped := range h.ops {
			if h.tip >= tomorrow {
				s.check(h, clocks, capped)
			}
		}
		return
	}
	var least protocol.Height
	if len(clocks) > 0 {
		least = clocks[len(clocks)-1]
	}
	s.land(h, append(clocks, least))
	for _, entry := range h.queue {
		if entry.Height > least {
			s.land(h, append(clocks, entry.Height))
		}
	}
}

// landing is one way in which a history ends up on the chain.
type landing struct {
	*landingSearch
	state    *rollup.State
	receipts []rollup.Receipt

	// What has run sooner than the sequencer had it.
	debitAhead, creditAhead, capped bool
	burnedEverything                bool
}

// check runs one landing, in which the cap moves the batch clock before the operation of that number, if there is one.
func (s *landingSearch) check(h *history, clocks []protocol.Height, capped int) {
	s.landings++
	l := &landing{landingSearch: s, state: s.start.Clone()}
	l.state.Enqueue(h.queue)
	require := func(err error) {
		if err != nil {
			s.t.Fatalf("after %v, behind fallbacks %v, capped at %d: %v", h.events, clocks, capped, err)
		}
	}
	for i := range h.ops {
		if i == capped {
			l.state.Fallback(tomorrow, l.overtake)
			l.state.CloseBlock(&protocol.Block{Header: protocol.Header{Inbox: protocol.Inbox{BatchClock: tomorrow}}})
			l.capped = true
		}
		l.state.Fallback(clocks[i], l.overtake)
		require(l.run(&h.ops[i]))
	}
	l.state.Fallback(h.tip, l.note)
	require(l.checkEnd(h))
}

func (l *landing) note(receipt rollup.Receipt) { l.receipts = append(l.receipts, receipt) }

func (l *landing) overtake(receipt rollup.Receipt) {
	l.note(receipt)
	if receipt.Request.Kind == protocol.KindDeposit {
		l.creditAhead = true
	} else {
		l.debitAhead = true
	}
}

// run executes an operation, and holds it to what the sequencer said of it (P7).
func (l *landing) run(op *sealedOp) error {
	float := l.state.Float()
	l.apply(l.state, &op.Op, l.note)
	if op.Kind == protocol.KindAdvance {
		return nil
	}
	receipt := &l.receipts[len(l.receipts)-1]
	failure := string(receipt.Failure)
	byCredit := l.creditAhead && l.burnedEverything
	l.burnedEverything = l.burnedEverything || op.Kind == protocol.KindBurn
	switch {
	case receipt.Voided:
		l.reached["voided"] = true
	case receipt.Covered:
		l.reached["covered "+failure] = true
	case receipt.Failure == protocol.BadSignature:
		l.reached[failure] = true
	}
	switch {
	case receipt.Failure == "" && op.Mode == protocol.Draw && receipt.Request.From != protocol.FloatKey:
		return fmt.Errorf("P1: the operator has drawn on a rider")
	case receipt.Failure == "" && l.capped:
		return fmt.Errorf("P12: a dead tap is charged")
	case !op.confirmed || receipt.Failure == "":
	case !l.debitAhead && !l.capped && !byCredit:
		return fmt.Errorf("P7: a confirmed tap fails with %s, though nothing has taken its money or its time", failure)
	case op.Mode != protocol.Covered:
		l.reached["unguaranteed "+failure] = true
		l.reached["a credit fails a tap"] = l.reached["a credit fails a tap"] || !l.debitAhead && !l.capped
	case float < op.Amount:
		l.reached["the float is short"] = true
	case !receipt.Covered || receipt.Moved != op.Amount:
		return fmt.Errorf("P7: a guaranteed tap fails with %s, and the float does not pay", failure)
	}
	return nil
}

func (l *landing) checkEnd(h *history) error {
	issued := l.genesis.Locked()
	hasForced := false
	for i := range l.receipts {
		receipt := &l.receipts[i]
		if receipt.Request.Kind == protocol.KindDeposit {
			issued += receipt.Request.Amount
		}
		hasForced = hasForced || receipt.Request.Forced
		if !receipt.Request.Kind.OnRollup() {
			continue
		}
		if err := l.checkRun(h, l.receipts[:i], receipt); err != nil {
			return err
		}
	}
	held := l.state.Burned()
	for i := range protocol.AccountIndex(l.state.Accounts()) {
		held += l.state.Balance(i)
	}
	if held != issued {
		return fmt.Errorf("P1: %d cents have become %d", issued, held)
	}
	oldest := l.requests["held"].Request.Nonce.Order()
	isOldest := func(r rollup.Receipt) bool { return r.Request.Nonce.Order() == oldest && r.PayeePaid() }
	if l.trip.gaps > 0 && !hasForced && !slices.ContainsFunc(l.receipts, isOldest) && !l.state.Unused(0, oldest.Try(protocol.Tries-1)) {
		return fmt.Errorf("P12: taps alone have had a live order forgotten")
	}
	return nil
}

// checkRun holds one run of a payment or burn to P3 and P12, given all that ran before it.
func (l *landing) checkRun(h *history, earlier []rollup.Receipt, receipt *rollup.Receipt) error {
	r := &receipt.Request
	settled := false // her order was paid, or she herself had forced it before
	for i := range earlier {
		old := &earlier[i]
		if old.Request.Kind.OnRollup() && old.Request.From == r.From && old.Request.Nonce.Order() == r.Nonce.Order() {
			settled = settled || old.PayeePaid() || old.Queued
			if old.PayeePaid() && receipt.Failure == "" {
				return fmt.Errorf("P12: an order is charged after its payee was paid")
			}
		}
	}
	isRefusal := func(op sealedOp) bool { return op.refused && op.Signature == r.Signature }
	isAsLate := func(op sealedOp) bool {
		return op.refused && op.Nonce >= r.Nonce && op.Nonce.Order() == r.Nonce.Order()
	}
	switch {
	case receipt.Failure == "" && slices.ContainsFunc(h.ops, isRefusal):
		return fmt.Errorf("P12: bytes that were refused are charged")
	case !receipt.Queued, slices.ContainsFunc(h.ops, isAsLate): // she knew of that try, and should have forced a later one
	case receipt.Failure == "":
		l.reached["forced paid"] = true
	case !settled && receipt.Failure != protocol.InsufficientFunds:
		return fmt.Errorf("P3: the operator has made a forced request fail with %s", string(receipt.Failure))
	}
	return nil
}
