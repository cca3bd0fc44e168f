package wallet

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func payment(nonce protocol.Nonce, amount protocol.Amount, declined bool) *outgoing {
	return paymentUntil(0, nonce, amount, declined)
}

func paymentUntil(expiry protocol.Height, nonce protocol.Nonce, amount protocol.Amount, declined bool) *outgoing {
	return record(protocol.Request{Kind: protocol.KindPay, Amount: amount, Nonce: nonce, Expiry: expiry}, declined)
}

func record(request protocol.Request, declined bool) *outgoing {
	request.From = payer.key // the outbox checks no signature
	item := &outgoing{Encoded: request.Encode(payer.chain), Told: choose.Unpaid, request: request, id: request.ID(payer.chain), account: payer}
	if !declined {
		item.Told = choose.Taken
		item.Position = new(protocol.Position)
	}
	return item
}

// walletWith returns a wallet on a chain with orders, whose outbox on disk has some requests.
func walletWith(t *testing.T, requests ...*outgoing) *Wallet {
	t.Helper()
	w := walletIn(t, t.TempDir())
	wantCode(t, w.Store.updateOutbox(func(file *outboxFile) { file.Requests = requests }), "")
	return w
}

func walletIn(t *testing.T, dir string) *Wallet {
	w := &Wallet{Store: Store{Dir: dir}, terms: termsAt(1000, true)}
	t.Cleanup(w.Close)
	return w
}

func termsAt(height protocol.Height, fromBase bool) *Terms {
	return &Terms{SigningTerms: client.SigningTerms{Height: height, Orders: true}, fromBase: fromBase, finalClock: height.Minus(2 * protocol.FinalityDepth)}
}

// decideOn has a wallet choose and record a payment, which it does not send.
func decideOn(t *testing.T, w *Wallet, purchase Purchase) (choose.Action, *Signed) {
	t.Helper()
	purchase.Kind = cmp.Or(purchase.Kind, protocol.KindPay)
	b := buyer{Wallet: w, Purchase: purchase, signer: devkeys.Numbered(0), payer: accountOf(payer.chain, payer.key, purchase.Kind)}
	action, signed, err := b.decide(nil)
	wantCode(t, err, "")
	return action, signed
}

// wantRepeat has a wallet forget all that it may, and then wants a payment to take an earlier one's order.
func wantRepeat(t *testing.T, w *Wallet, purchase Purchase, want protocol.Nonce) {
	t.Helper()
	wantCode(t, w.makeRoom(t.Context(), termsAt(1, true), payer), "")
	if _, signed := decideOn(t, w, purchase); signed.Nonce != want {
		t.Errorf("%+v got nonce %d, not %d", purchase, signed.Nonce, want)
	}
}

var anOrder = protocol.NewOrder(900, 7)

// many is more requests than any limit of the outbox.
const many = outboxLimit + 64

// andManyConfirmed returns some requests, and then many confirmed payments.
func andManyConfirmed(requests ...*outgoing) outbox {
	for number := range uint32(many) {
		requests = append(requests, payment(protocol.NewOrder(901, number).Try(0), 1_00, false))
	}
	return requests
}

var payer = account{key: devkeys.Numbered(0).Key()}

func TestTheOutboxNeverForgetsOrReopensANonce(t *testing.T) {
	paid := anOrder.Next()
	w := walletWith(t, payment(anOrder.Try(0), 2, true), payment(paid.Try(1), 1, false), payment(paid.Try(0), 1, true))
	wantCode(t, w.Store.updateOutbox(func(file *outboxFile) {
		file.Requests.shrink(3, func(*outgoing) bool { return true })
	}), "")
	wantRepeat(t, w, Purchase{Amount: 1}, anOrder.Try(1))
}

func TestNeitherRefusalsNorConfirmationsFlushADeclinedPayment(t *testing.T) {
	box := outbox{payment(anOrder.Try(0), 20_00, true)}
	for number := range uint32(64) {
		box = append(box, payment(protocol.NewOrder(899, number).Try(0), 1_00, true))
	}
	wantRepeat(t, walletWith(t, andManyConfirmed(box...)...), Purchase{Amount: 20_00}, anOrder.Try(1))
}

func TestTheOutboxKeepsARequestWithNoAnswer(t *testing.T) {
	pending := payment(anOrder.Try(0), 1, true)
	pending.Told = choose.Unanswered
	w := walletWith(t, andManyConfirmed(pending)...)
	wantCode(t, w.makeRoom(t.Context(), termsAt(1, true), payer), "")
	if action, signed := decideOn(t, w, Purchase{Amount: 2}); action != choose.Settle || signed.ID != pending.id {
		t.Errorf("got %s of %+v", action, signed)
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
		confirmed := payment(0, 1, false)
		*confirmed.Position = 5
		store := walletWith(t, confirmed).Store
		for _, run := range test.runs {
			run.ID = confirmed.id
		}
		wantCode(t, store.noteRuns(test.runs), "")
		box, err := store.readOutbox()
		if err != nil || (box[0].Told == choose.Unpaid && !box[0].Retracted) != test.declined {
			t.Errorf("%s: got %+v, %v", name, box[0], err)
		}
	}
}

func TestAnOutboxOfAnotherVersion(t *testing.T) {
	store := walletWith(t).Store
	wantCode(t, os.WriteFile(store.outboxPath(), []byte(`{"version":4}`), 0o600), "")
	if _, err := store.readOutbox(); err == nil {
		t.Error("a later version was read")
	}
}

func TestADamagedOutboxIsNotTakenForAnEmptyOne(t *testing.T) {
	store := walletWith(t).Store
	for _, damage := range []string{
		"", "{}", "[null]", `[{"request":"AAAA"}]`, `{"version":3,"requests":[null]}`, `{"version":2,"requests":[null]}`, `{"version":3,"runs":[null]}`,
		`{"version":3,"requests":[{"request":"AAAA","told":"taken"}]}`,
	} {
		wantCode(t, os.WriteFile(store.outboxPath(), []byte(damage), 0o600), "")
		if store.updateOutbox(func(*outboxFile) {}) == nil {
			t.Errorf("%q was taken for an outbox", damage)
		}
	}
}

func TestRefusalsOfOtherPayeesDoNotFlushADeclinedPayment(t *testing.T) {
	var box outbox
	for payee := range uint64(65) { // all with one nonce, as an outbox of version 2 can have them
		box = append(box, record(protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1 + payee).Key(), Amount: 1, Nonce: 7}, payee < 64))
	}
	wantRepeat(t, walletWith(t, box...), Purchase{To: devkeys.Numbered(1).Key(), Amount: 1}, 7)
}

func TestAnExpiredRequestDoesNotTakeItsRepeatOutOfTheOutbox(t *testing.T) {
	repeat := paymentUntil(2*protocol.DefaultLifetime, anOrder.Try(1), 1, false)
	box := outbox{paymentUntil(1, anOrder.Try(0), 1, true), repeat}
	box.shrink(1, walletWith(t).findSpare(t.Context(), termsAt(protocol.DefaultLifetime, true), payer))
	if box.find(repeat.id) == nil {
		t.Error("a request that can still be charged was forgotten")
	}
}

// N1480.
func TestTheOutboxKeepsAPaymentUntilTheRollupsClockHasPassedIt(t *testing.T) {
	terms := termsAt(protocol.DefaultLifetime, true)
	terms.finalClock = 100
	isSpare := walletWith(t).findSpare(t.Context(), terms, payer)
	if isSpare(paymentUntil(100, anOrder.Try(0), 1, false)) {
		t.Error("a payment that a batch can still run may be forgotten")
	}
	transfer := record(protocol.Request{Kind: protocol.KindTransfer, Amount: 1, Expiry: 100}, false)
	if !isSpare(paymentUntil(99, anOrder.Try(0), 1, false)) || !isSpare(transfer) {
		t.Error("a request that can never run is kept")
	}
}

// The confirmation was false, and the rider hears that only after many other payments.
func TestAPaymentThatIsDeclinedLateStillGuardsItsRepeat(t *testing.T) {
	first := payment(anOrder.Try(0), 1, false)
	w := walletWith(t, andManyConfirmed(first)...)
	wantCode(t, w.Store.noteUnpaid(first.id), "")
	wantRepeat(t, w, Purchase{Amount: 1}, anOrder.Try(1))
}

func TestAnOutboxAtItsLimitTakesNoMoreUntilABaseNodeHasAnswered(t *testing.T) {
	w := &Wallet{Store: Store{Dir: t.TempDir()}}
	size := func() int {
		box, err := w.Store.readOutbox()
		wantCode(t, err, "")
		return len(box)
	}
	wantCode(t, w.Store.updateOutbox(func(file *outboxFile) {
		for nonce := range protocol.Nonce(outboxLimit) {
			file.Requests = append(file.Requests, paymentUntil(protocol.DefaultLifetime, nonce, 1, false))
		}
	}), "")
	const muchLater = 2 * protocol.DefaultLifetime
	wantCode(t, w.makeRoom(t.Context(), termsAt(muchLater, false), payer), protocol.Unavailable)
	wantCode(t, w.makeRoom(t.Context(), termsAt(1, true), payer), "")
	if size() != outboxLimit {
		t.Error("a request that can still be charged was forgotten")
	}
	wantCode(t, w.makeRoom(t.Context(), termsAt(muchLater, true), payer), "")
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
	wantCode(t, w.Store.updateOutbox(func(file *outboxFile) {
		for nonce := range protocol.Nonce(outboxLimit - 1) {
			request := protocol.Request{Kind: protocol.KindPay, From: payer.key, Amount: 1, Nonce: 100 + nonce}
			file.Requests = append(file.Requests, &outgoing{Encoded: request.Encode(w.terms.Params.Chain()), Told: choose.Taken, Position: new(protocol.Position)})
		}
	}), "")
	wantFull := func(what string, err error) {
		t.Helper()
		box, _ := w.Store.readOutbox()
		if protocol.CodeOf(err) != protocol.Unavailable || len(box) != outboxLimit {
			t.Fatalf("%s gave %v, and left %d requests", what, err, len(box))
		}
	}

	order := Purchase{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	_, err := w.SignOnly(t.Context(), devkeys.Numbered(0), order)
	wantCode(t, err, "")
	_, err = w.SignOnly(t.Context(), devkeys.Numbered(0), order)
	wantFull("signing", err)

	another := &Wallet{Store: Store{Dir: t.TempDir()}, Gate: w.Gate, terms: w.terms}
	signed, err := another.SignOnly(t.Context(), devkeys.Numbered(0), order)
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
	wantCode(t, w.Store.updateOutbox(func(file *outboxFile) {
		for nonce := range protocol.Nonce(outboxSize) {
			file.Requests = append(file.Requests, paymentUntil(protocol.DefaultLifetime, nonce, 1, false))
		}
	}), "")
	box, err := w.Store.readOutbox()
	wantCode(t, err, "")
	wantCode(t, w.doubtDenial(t.Context(), protocol.Hash{1}), "")
	wantCode(t, w.makeRoom(t.Context(), termsAt(2*protocol.DefaultLifetime, true), payer), "")
	wantCode(t, w.doubtDenial(t.Context(), box[0].id), protocol.OutcomeUnknown)
}

func TestAHistoryDoesNotHideAPaymentFromAFeedsVoid(t *testing.T) {
	confirmed := payment(0, 1, false)
	store := walletWith(t, confirmed).Store
	for _, shownAt := range []protocol.Height{10, 0} { // by a feed, and then by `history` or `status`
		posted := &Status{ID: confirmed.id, Source: SourceFollower, State: StatePosted, Tier: TierPosted, BatchHeight: 9, shownAt: shownAt}
		wantCode(t, store.noteRuns([]*Status{posted}), "")
	}
	box, err := store.readOutbox()
	if err != nil || len(box.voided(9, nil)) != 1 {
		t.Errorf("got %+v, %v", box[0], err)
	}
}
