package purchase

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

const casesPath = "../../../docs/purchase-cases.json"

var update = flag.Bool("update", false, "record "+casesPath+" again")

func termsOf(kind protocol.Kind, payee string, amount protocol.Amount) Terms {
	signer, _ := devkeys.Named(payee)
	return Terms{Kind: kind, To: signer.Key(), Amount: amount}
}

var (
	fare     = termsOf(protocol.KindPay, "metro", 275)
	dearer   = termsOf(protocol.KindPay, "metro", 300)
	coffee   = termsOf(protocol.KindPay, "kiosk", 275)
	burn     = termsOf(protocol.KindBurn, "bob", 500)
	transfer = termsOf(protocol.KindTransfer, "metro", 275)
)

func press(terms Terms) Event { return Event{Type: Press, Terms: terms, Height: 100, Expiry: 200} }

func forced(e Event) Event {
	e.Forced = true
	return e
}

func ticket(e Event) Event {
	e.HandOut = true
	return e
}

func final(e Event) Event {
	e.Final = true
	return e
}

func answer(sent int, code protocol.Code) Event { return Event{Type: Answer, Sent: sent, Code: code} }

func paid(payment Payment) Event {
	payment.ID = protocol.Hash{7}
	payment.Height = 110
	return Event{Type: SeenPaid, Payment: &payment}
}

func open(height protocol.Height, next int, clock protocol.Height) Event {
	return Event{Type: SeenOpen, Height: height, Next: next, Clock: clock}
}

type line struct {
	event  Event
	state  State
	action Action
}

const lost = protocol.OutcomeUnknown

var stories = []struct {
	name  string
	terms Terms
	lines []line
}{
	{"a payment becomes final", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, ""), Confirmed, Rest}, {open(105, 0, 0), Confirmed, Rest},
		{paid(Payment{Terms: fare}), Posted, Rest}, {final(paid(Payment{Terms: fare})), Paid, Rest},
		{press(fare), Paid, Rest}, {open(999, 5, 999), Paid, Rest}, {press(dearer), Paid, AlreadyPaid}, {press(coffee), Paid, OrderUsed},
	}},
	{"a lost answer is asked for with the same bytes, and a busy gateway settles nothing", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, lost), Unanswered, Rest}, {press(fare), Unanswered, Send},
		{answer(0, protocol.Busy), Unanswered, Rest}, {press(fare), Unanswered, Send}, {answer(0, ""), Confirmed, Rest},
	}},
	{"a retry signs another try only once the last is spent", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, protocol.InsufficientFunds), Refused, Rest}, {press(fare), Sending, Send},
		{answer(0, protocol.Declined), Refused, Retry}, {press(fare), Sending, Sign}, {answer(1, ""), Confirmed, Rest},
	}},
	{"with no operator she forces a higher try, and a reorg's victim is put back", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, lost), Unanswered, Rest}, {forced(press(fare)), Unanswered, Sign},
		{answer(1, protocol.QuotaExceeded), Unanswered, Rest}, {forced(press(fare)), Unanswered, Send}, {answer(1, ""), Included, Rest},
		{Event{Type: SeenMissing, Sent: 1}, Reverted, Send}, {answer(1, ""), Included, Rest}, {final(paid(Payment{Terms: fare})), Paid, Rest},
	}},
	{"a forced try fails in the queue", fare, []line{
		{open(100, 2, 0), New, Rest}, {forced(press(fare)), Sending, Sign}, {answer(0, ""), Included, Rest},
		{open(180, 2, 0), Included, Rest}, {open(190, 3, 0), Refused, Rest}, {forced(press(fare)), Sending, Sign},
	}},
	{"a transfer that cannot be put back is sent no more, and is never called unpaid", transfer, []line{
		{press(transfer), Sending, Sign}, {answer(0, ""), Included, Rest}, {Event{Type: SeenMissing}, Reverted, Send},
		{answer(0, protocol.InsufficientFunds), Reverted, Rest}, {Event{Type: SeenMissing}, Reverted, Rest},
		{open(240, 0, 200), Reverted, Rest}, {open(241, 0, 201), Lapsed, Rest},
	}},
	{"a node that is behind takes no payment back, and a reorg does", fare, []line{
		{press(fare), Sending, Sign}, {paid(Payment{Terms: fare, Newest: true}), Posted, Rest}, {open(109, 0, 0), Posted, Rest},
		{open(110, 0, 0), Reverted, Send}, {answer(0, ""), Confirmed, Rest},
	}},
	{"another device's payment is not this one's to put back", fare, []line{
		{press(fare), Sending, Sign}, {paid(Payment{Terms: fare}), Posted, Rest}, {open(110, 0, 0), Unanswered, Rest}, {Event{Type: SeenMissing}, Unanswered, Rest},
	}},
	{"bytes of a kind that the queue no longer takes are signed anew", fare, []line{
		{forced(press(fare)), Sending, Sign}, {answer(0, protocol.WrongKind), Refused, Rest}, {forced(press(fare)), Sending, Sign},
	}},
	{"a confirmation does not keep a forced try that is spent", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, ""), Confirmed, Rest}, {forced(press(fare)), Confirmed, Sign},
		{answer(1, protocol.Expired), Confirmed, Rest}, {forced(press(fare)), Confirmed, Sign},
	}},
	{"another device has paid the bill", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, protocol.NonceUsed), Closed, Look}, {open(105, 0, 0), Closed, Rest}, {paid(Payment{Terms: fare}), Posted, Rest},
	}},
	{"the old price is paid after all", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, lost), Unanswered, Rest}, {press(dearer), Unanswered, Sign}, {answer(0, ""), Unanswered, Look},
		{paid(Payment{Terms: fare}), Closed, Rest}, {press(dearer), Closed, AlreadyPaid}, {final(paid(Payment{Terms: fare})), Taken, Rest},
	}},
	{"a forgotten order is never replaced", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, protocol.NonceUsed), Closed, Look}, {Event{Type: SeenForgotten}, Forgotten, Rest}, {press(fare), Forgotten, Rest},
	}},
	{"each ticket is another try, and all lapse by the clock", fare, []line{
		{ticket(press(fare)), Issued, Sign}, {ticket(press(fare)), Issued, Sign}, {open(900, 1, 200), Issued, Rest},
		{open(901, 1, 201), Lapsed, Rest}, {press(fare), Sending, Sign},
	}},
	{"the float covers a confirmation", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, ""), Confirmed, Rest},
		{paid(Payment{Terms: fare, Covered: true}), Posted, Rest}, {final(paid(Payment{Terms: fare, Covered: true})), Covered, Rest},
	}},
	{"a withdrawal goes back", burn, []line{
		{press(burn), Sending, Sign}, {final(paid(Payment{Terms: burn})), Paid, Rest}, {final(paid(Payment{Terms: burn, Returned: true})), Returned, Rest},
	}},
	{"an order keeps to its layer", fare, []line{
		{press(fare), Sending, Sign}, {answer(0, protocol.InsufficientFunds), Refused, Rest}, {press(transfer), Refused, WrongLayer},
	}},
	{"the last try is not retried", fare, []line{
		{open(100, 31, 0), New, Rest}, {press(fare), Sending, Sign}, {answer(0, protocol.Declined), Refused, Rest}, {press(fare), Sending, Sign},
	}},
}

type recordedStep struct {
	Event  Event    `json:"event"`
	Action Action   `json:"action"`
	After  Purchase `json:"after"`
}

type transcript struct {
	Name  string         `json:"name"`
	Start Purchase       `json:"start"`
	Steps []recordedStep `json:"steps"`
}

func TestStoriesEndAsTheyShould(t *testing.T) {
	for _, story := range stories {
		p := Purchase{Terms: story.terms, State: New}
		for i, line := range story.lines {
			var action Action
			p, action = Step(p, line.event)
			if p.State != line.state || action != line.action {
				t.Errorf("%s: line %d gives %s and %s, not %s and %s", story.name, i, p.State, action, line.state, line.action)
			}
		}
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func anyEvent(random *rand.Rand, p *Purchase) Event {
	terms := pick(random, p.Terms, p.Terms, p.Terms, p.Terms, dearer, coffee, transfer)
	sent := max(0, len(p.Tries)-pick(random, 1, 1, 1, 1, 2))
	switch random.IntN(12) {
	case 0, 1, 2, 3:
		height := pick[protocol.Height](random, 100, 100, 250)
		return Event{Type: Press, Terms: terms, Forced: terms.Kind.OnRollup() && random.IntN(3) == 0, HandOut: random.IntN(5) == 0, Height: height, Expiry: height + 100}
	case 4, 5, 6, 7:
		return answer(sent, pick(random, "", "", lost, protocol.Busy, protocol.InsufficientFunds, protocol.Declined, protocol.Expired, protocol.TooOld, protocol.NonceUsed))
	case 8:
		e := paid(Payment{Terms: terms, Newest: random.IntN(2) == 0, Covered: random.IntN(4) == 0, Returned: random.IntN(4) == 0})
		e.Final = random.IntN(3) == 0
		return e
	case 9, 10:
		e := open(pick[protocol.Height](random, 109, 110), pick(random, 0, 0, 1, 2), pick[protocol.Height](random, 0, 0, 200, 201))
		e.Code = pick(random, "", protocol.UnknownPayee)
		return e
	}
	return pick(random, Event{Type: SeenMissing, Sent: sent}, Event{Type: SeenMissing, Sent: sent}, Event{Type: SeenForgotten})
}

// walk shows every step of many random histories.
func walk(visit func(before Purchase, step recordedStep)) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 30_000 {
		p := Purchase{Terms: pick(random, fare, transfer), State: New}
		for range 8 {
			event := anyEvent(random, &p)
			after, action := Step(p, event)
			visit(p, recordedStep{Event: event, Action: action, After: after})
			p = after
		}
	}
}

func TestNoHistoryBreaksTheRules(t *testing.T) {
	walk(func(before Purchase, step recordedStep) {
		after := step.After
		isPress := step.Event.Type == Press
		hasGrown := len(after.Tries) > len(before.Tries)
		for rule, isBroken := range map[string]bool{
			"only a press signs":                     hasGrown != (step.Action == Sign) || hasGrown && !isPress,
			"a new try is above all the others":      hasGrown && len(before.Tries) > 0 && after.Newest().Try <= before.Newest().Try,
			"only what a block held is sent unasked": step.Action == Send && !isPress && !before.State.is(Included, Posted, Reverted),
			"there is something to send":             step.Action == Send && len(after.Tries) == 0,
			"a settled purchase stays so":            before.State.IsSettled() && after.State != before.State && after.State != Returned,
			"a payment has its purchase's terms":     after.State.is(Posted, Paid, Covered, Returned) && after.Payment.Terms != after.Terms,
			"a refused press changes nothing":        slices.Contains([]Action{AlreadyPaid, OrderUsed, WrongLayer}, step.Action) && !reflect.DeepEqual(before, after),
			"silence ends no doubt":                  before.State.is(Unanswered, Reverted, Closed) && step.Event.Type == Answer && step.Event.Code.Class() != protocol.Refused && step.Event.Code != "" && !after.State.IsInDoubt(),
		} {
			if isBroken {
				t.Fatalf("%s, but from %+v comes %+v", rule, before, step)
			}
		}
	})
}

// record gives the stories, and one example of each different step that the walks make.
func record() (all []transcript) {
	for _, story := range stories {
		told := transcript{Name: story.name, Start: Purchase{Terms: story.terms, State: New}}
		p := told.Start
		for _, line := range story.lines {
			after, action := Step(p, line.event)
			told.Steps = append(told.Steps, recordedStep{Event: line.event, Action: action, After: after})
			p = after
		}
		all = append(all, told)
	}
	seen := map[string]bool{}
	walk(func(before Purchase, step recordedStep) {
		name := fmt.Sprintf("%s, %s: %s, %s", before.State, step.Event.Type, step.After.State, step.Action)
		if step.Event.Type == Answer && step.After.Code != before.Code {
			name += fmt.Sprintf(", after %q", step.Event.Code)
		}
		if !seen[name] {
			seen[name] = true
			all = append(all, transcript{Name: name, Start: before, Steps: []recordedStep{step}})
		}
	})
	return all
}

func TestTheRecordedTranscriptsAreStepsOwn(t *testing.T) {
	var lines [][]byte
	for _, transcript := range record() {
		line, err := json.Marshal(transcript)
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, line)
	}
	want := fmt.Appendf(nil, "{\"transcripts\": [\n%s\n]}\n", bytes.Join(lines, []byte(",\n")))
	if *update {
		if err := os.WriteFile(casesPath, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(casesPath); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s is not what Step does (%v). If Step is right, run this with -update, and change the pages' step too", casesPath, err)
	}
}
