package wallet

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func payment(nonce protocol.Nonce, amount protocol.Amount, declined bool) *outgoing {
	return paymentUntil(0, nonce, amount, declined)
}

func paymentUntil(expiry protocol.Height, nonce protocol.Nonce, amount protocol.Amount, declined bool) *outgoing {
	request := protocol.Request{Kind: protocol.KindPay, From: payer.key, Amount: amount, Nonce: nonce, Expiry: expiry} // the outbox checks no signature
	item := &outgoing{Encoded: request.Encode(protocol.Hash{}), Declined: declined}
	if !declined {
		item.Position = new(protocol.Position)
	}
	return item
}

// many is more requests than any limit of the outbox.
const many = outboxLimit + 2*declinedPerNonce

// confirmMany adds many confirmed payments, from a nonce on. Putting takes a pass over the outbox, so only those near
// and beyond its limit are put. A put that forgot the oldest at any lower size would do so then too.
func confirmMany(t *testing.T, box *outbox, first protocol.Nonce) {
	t.Helper()
	for nonce := range protocol.Nonce(many) {
		item := payment(first+nonce, 1_00, false)
		if len(*box) < outboxLimit-declinedPerNonce {
			wantCode(t, item.decode(), "")
			*box = append(*box, item)
		} else {
			wantCode(t, box.put(item), "")
		}
	}
}

var payer = account{key: devkeys.Numbered(0).Key()}

func TestTheOutboxNeverForgetsOrReopensANonce(t *testing.T) {
	var box outbox
	for amount := range protocol.Amount(2 * declinedPerNonce) {
		wantCode(t, box.put(payment(0, 1+amount, true)), "")
	}
	// Nonce 1 was declined, and then taken.
	wantCode(t, box.put(payment(1, 1, false)), "")
	wantCode(t, box.put(paymentUntil(1, 1, 1, true)), "")
	confirmMany(t, &box, 2)
	declined := box.declined(payer)
	if len(box) != declinedPerNonce+2+many || len(declined) != declinedPerNonce || len(declined.inSlot(slot{account: payer})) != len(declined) {
		t.Fatalf("the outbox holds %d requests, of which %d have an open nonce", len(box), len(declined))
	}
}

func TestNeitherRefusalsNorConfirmationsFlushADeclinedPayment(t *testing.T) {
	var box outbox
	wantCode(t, box.put(payment(7, 20_00, true)), "")
	for expiry := range protocol.Height(2 * declinedPerNonce) {
		wantCode(t, box.put(paymentUntil(expiry, 7, 1_00, true)), "")
	}
	wantCode(t, box.put(payment(7, 1_00, false)), "")
	confirmMany(t, &box, 8)
	store := Store{Dir: t.TempDir()}
	const next = 4 * many
	for order, want := range map[Order]protocol.Nonce{
		{Kind: protocol.KindPay, Amount: 20_00}:                               7,
		{Kind: protocol.KindPay, Amount: 1_00}:                                7,
		{Kind: protocol.KindPay, Amount: 1_00, To: devkeys.Numbered(1).Key()}: next,
	} {
		got, err := store.chooseNonce(box, payer, &order, next)
		if err != nil || got != want {
			t.Errorf("%+v got nonce %d, not %d, from an outbox of %d (%v)", order, got, want, len(box), err)
		}
	}
}

func TestTheOutboxKeepsARequestWithNoAnswer(t *testing.T) {
	var box outbox
	pending := &outgoing{Encoded: payment(0, 1, true).Encoded}
	wantCode(t, box.put(pending), "")
	confirmMany(t, &box, 1)
	if box.find(pending.id) == nil {
		t.Errorf("an outbox of %d has %v for it", len(box), box.find(pending.id))
	}
}

func TestTheNonceOfARepeat(t *testing.T) {
	type request struct {
		Kind, To, Told string
		Amount         protocol.Amount
		Nonce          protocol.Nonce
	}
	var table struct {
		Cases []struct {
			Name        string
			Earlier     []request
			Order       request
			Next, Nonce protocol.Nonce
		}
	}
	text, err := os.ReadFile("../../docs/repeat-cases.json")
	wantCode(t, err, "")
	wantCode(t, json.Unmarshal(text, &table), "")
	if len(table.Cases) == 0 {
		t.Fatal("the table is empty")
	}
	kinds := map[string]protocol.Kind{"pay": protocol.KindPay, "burn": protocol.KindBurn, "transfer": protocol.KindTransfer, "deposit": protocol.KindDeposit}
	orderOf := func(r request) *Order {
		payee, _ := devkeys.Named(r.To)
		return &Order{Kind: kinds[r.Kind], To: payee.Key(), Amount: r.Amount}
	}
	for _, test := range table.Cases {
		var box outbox
		for i, earlier := range test.Earlier {
			order := orderOf(earlier)
			signed := protocol.Request{Kind: order.Kind, To: order.To, Amount: order.Amount, Nonce: earlier.Nonce, Expiry: protocol.Height(i)}
			signed.Sign(protocol.Hash{}, devkeys.Numbered(0))
			wantCode(t, box.put(&outgoing{Encoded: signed.Encode(protocol.Hash{}), Declined: earlier.Told == "declined"}), "")
		}
		order := orderOf(test.Order)
		got, err := (&Store{Dir: t.TempDir()}).chooseNonce(box, accountOf(protocol.Hash{}, payer.key, order.Kind), order, test.Next)
		if err != nil || got != test.Nonce {
			t.Errorf("%s: got nonce %d, want %d (%v)", test.Name, got, test.Nonce, err)
		}
	}
}

func TestALineOfAFeedDeclinesOnlyWhatHasFailed(t *testing.T) {
	run := func(position protocol.Position, failure protocol.Code) *Status {
		return &Status{Kind: "pay", State: StateFinal, Source: SourceBase, Position: &position, Failure: failure}
	}
	for name, test := range map[string]struct {
		runs     []*Status
		declined bool
	}{
		"its batch is reverted":           {runs: []*Status{{State: StateReverted, Reverts: StatePosted}}},
		"a copy leaves the queue":         {runs: []*Status{{State: StateReverted, Reverts: StateObserved}}},
		"a copy fails":                    {runs: []*Status{run(9, protocol.NonceUsed)}},
		"it had failed before":            {runs: []*Status{run(4, protocol.InsufficientFunds)}},
		"it fails, and then succeeds":     {runs: []*Status{run(6, protocol.InsufficientFunds), run(7, "")}},
		"it fails where it was confirmed": {runs: []*Status{run(5, protocol.InsufficientFunds)}, declined: true},
	} {
		store := Store{Dir: t.TempDir()}
		confirmed := payment(0, 1, false)
		*confirmed.Position = 5
		wantCode(t, store.updateOutbox(func(box *outbox) error { return box.put(confirmed) }), "")
		for _, run := range test.runs {
			run.ID = confirmed.id
		}
		wantCode(t, store.noteRuns(test.runs), "")
		box, err := store.readOutbox()
		if err != nil || box[0].Declined != test.declined {
			t.Errorf("%s: got %+v, %v", name, box[0], err)
		}
	}
}

func TestAnOutboxOfAnotherVersion(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	wantCode(t, store.updateOutbox(func(*outbox) error { return nil }), "")
	first, err := json.Marshal(outbox{payment(0, 1, true)})
	wantCode(t, err, "")
	wantCode(t, os.WriteFile(store.outboxPath(), first, 0o600), "")
	if box, err := store.readOutbox(); err != nil || len(box.declined(payer)) != 1 {
		t.Errorf("the first version gave %v, %v", box, err)
	}
	wantCode(t, os.WriteFile(store.outboxPath(), []byte(`{"version":3}`), 0o600), "")
	if _, err := store.readOutbox(); err == nil {
		t.Error("a later version was read")
	}
}

func TestADamagedOutboxIsNotTakenForAnEmptyOne(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	add := func(box *outbox) error { return box.put(payment(0, 1, true)) }
	wantCode(t, store.updateOutbox(add), "")
	for _, damage := range []string{"", "[null]", `[{"request":"AAAA"}]`} {
		wantCode(t, os.WriteFile(store.outboxPath(), []byte(damage), 0o600), "")
		if store.updateOutbox(add) == nil {
			t.Errorf("%q was taken for an outbox", damage)
		}
	}
}

func TestRefusalsOfOtherPayeesDoNotFlushADeclinedPayment(t *testing.T) {
	var box outbox
	pay := func(payee uint64) *outgoing {
		request := protocol.Request{Kind: protocol.KindPay, From: payer.key, To: devkeys.Numbered(payee).Key(), Amount: 1, Nonce: 7}
		return &outgoing{Encoded: request.Encode(protocol.Hash{}), Declined: payee <= 2*declinedPerNonce}
	}
	for payee := range uint64(2*declinedPerNonce + 1) {
		wantCode(t, box.put(pay(1+payee)), "")
	}
	repeat := &Order{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	if got, err := (&Store{Dir: t.TempDir()}).chooseNonce(box, payer, repeat, 8); err != nil || got != 7 {
		t.Errorf("the repeat got nonce %d (%v)", got, err)
	}
}

func TestAnExpiredRequestDoesNotTakeItsRepeatOutOfTheOutbox(t *testing.T) {
	var box outbox
	repeat := paymentUntil(2*protocol.DefaultLifetime, 0, 1, false)
	wantCode(t, box.put(paymentUntil(1, 0, 1, true)), "")
	wantCode(t, box.put(repeat), "")
	w := &Wallet{Store: Store{Dir: t.TempDir()}}
	box.shrink(1, w.findDead(t.Context(), &Terms{Height: protocol.DefaultLifetime, fromBase: true}, payer))
	if box.find(repeat.id) == nil {
		t.Error("a request that can still be charged was forgotten")
	}
}

// The confirmation was false, and the rider hears that only after many other payments.
func TestAPaymentThatIsDeclinedLateStillGuardsItsRepeat(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	first := payment(0, 1, false)
	wantCode(t, store.updateOutbox(func(box *outbox) error {
		wantCode(t, box.put(first), "")
		confirmMany(t, box, 1)
		return nil
	}), "")
	wantCode(t, store.noteDeclined(first.id), "")
	box, err := store.readOutbox()
	wantCode(t, err, "")
	if got, err := store.chooseNonce(box, payer, &Order{Kind: protocol.KindPay, Amount: 1}, 1+many); err != nil || got != 0 {
		t.Errorf("the repeat got nonce %d (%v)", got, err)
	}
}

func TestAnOutboxAtItsLimitTakesNoMoreUntilABaseNodeHasAnswered(t *testing.T) {
	w := &Wallet{Store: Store{Dir: t.TempDir()}}
	size := func() int {
		box, err := w.Store.readOutbox()
		wantCode(t, err, "")
		return len(box)
	}
	wantCode(t, w.Store.updateOutbox(func(box *outbox) error {
		for nonce := range protocol.Nonce(outboxLimit) {
			*box = append(*box, paymentUntil(protocol.DefaultLifetime, nonce, 1, false))
		}
		return nil
	}), "")
	const muchLater = 2 * protocol.DefaultLifetime
	wantCode(t, w.makeRoom(t.Context(), &Terms{Height: muchLater}, payer), protocol.Unavailable)
	wantCode(t, w.makeRoom(t.Context(), &Terms{Height: 1, fromBase: true}, payer), "")
	if size() != outboxLimit {
		t.Error("a request that can still be charged was forgotten")
	}
	wantCode(t, w.makeRoom(t.Context(), &Terms{Height: muchLater, fromBase: true}, payer), "")
	if size() >= outboxSize {
		t.Error("requests that have expired were kept")
	}
}

// obliging is an operator that knows every account.
type obliging struct {
	kestrelv1.UnimplementedGatewayServiceHandler
}

func (obliging) GetConfirmedAccount(context.Context, *kestrelv1.GetConfirmedAccountRequest) (*kestrelv1.GetConfirmedAccountResponse, error) {
	return &kestrelv1.GetConfirmedAccountResponse{}, nil
}

func TestNeitherSigningNorSendingTakesTheOutboxPastItsLimit(t *testing.T) {
	_, handler := kestrelv1.NewGatewayServiceHandler(obliging{})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	w := &Wallet{Store: Store{Dir: t.TempDir()}, Gate: client.NewGate([]string{server.URL}), terms: new(Terms)}
	defer w.Close()
	wantCode(t, w.Store.updateOutbox(func(box *outbox) error {
		for nonce := range protocol.Nonce(outboxLimit - 1) {
			request := protocol.Request{Kind: protocol.KindPay, From: payer.key, Amount: 1, Nonce: 100 + nonce}
			*box = append(*box, &outgoing{Encoded: request.Encode(w.terms.Params.Chain()), Position: new(protocol.Position)})
		}
		return nil
	}), "")
	wantFull := func(what string, err error) {
		t.Helper()
		box, _ := w.Store.readOutbox()
		if protocol.CodeOf(err) != protocol.Unavailable || len(box) != outboxLimit {
			t.Fatalf("%s gave %v, and left %d requests", what, err, len(box))
		}
	}

	order := Order{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	_, err := w.Sign(t.Context(), devkeys.Numbered(0), order)
	wantCode(t, err, "")
	_, err = w.Sign(t.Context(), devkeys.Numbered(0), order)
	wantFull("signing", err)

	order.Nonce = new(protocol.Nonce(7)) // so only sending puts it in the outbox
	signed, err := w.Sign(t.Context(), devkeys.Numbered(0), order)
	wantCode(t, err, "")
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // a tap would never be answered
	defer cancel()
	_, err = w.Send(ctx, signed)
	wantFull("sending", err)
	if !strings.Contains(err.Error(), "--base") {
		t.Errorf("sending gave %v", err)
	}
}

func TestAPaymentThatTheOutboxHasForgottenIsNotDenied(t *testing.T) {
	w := &Wallet{Store: Store{Dir: t.TempDir()}}
	wantCode(t, w.Store.updateOutbox(func(box *outbox) error {
		for nonce := range protocol.Nonce(outboxSize) {
			*box = append(*box, paymentUntil(protocol.DefaultLifetime, nonce, 1, false))
		}
		return nil
	}), "")
	box, err := w.Store.readOutbox()
	wantCode(t, err, "")
	wantCode(t, w.doubtDenial(t.Context(), protocol.Hash{1}), "")
	wantCode(t, w.makeRoom(t.Context(), &Terms{Height: 2 * protocol.DefaultLifetime, fromBase: true}, payer), "")
	wantCode(t, w.doubtDenial(t.Context(), box[0].id), protocol.OutcomeUnknown)
}

func TestAHistoryDoesNotHideAPaymentFromAFeedsVoid(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	confirmed := payment(0, 1, false)
	wantCode(t, store.updateOutbox(func(box *outbox) error { return box.put(confirmed) }), "")
	for _, shownAt := range []protocol.Height{10, 0} { // by a feed, and then by `history` or `status`
		posted := &Status{ID: confirmed.id, Source: SourceFollower, State: StatePosted, Tier: TierPosted, BatchHeight: 9, shownAt: shownAt}
		wantCode(t, store.noteRuns([]*Status{posted}), "")
	}
	box, err := store.readOutbox()
	if err != nil || len(box.voided(9, nil)) != 1 {
		t.Errorf("got %+v, %v", box[0], err)
	}
}
