package test

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (w *world) orderOf(encoded []byte) protocol.Order {
	w.Helper()
	request, err := protocol.DecodeRequest(w.chain, protocol.WithoutPayerProof(encoded))
	w.must(err)
	return request.Nonce.Order()
}

// untilClosed waits until base nodes show that the orders of some of alice's requests are closed.
func (w *world) untilClosed(requests ...answer) {
	w.Helper()
	for _, request := range requests {
		w.until("a base node to show the order as closed", func() bool {
			nonces, err := w.base.Nonces(w.ctx, w.alice.Key())
			return err == nil && !nonces.Unused(w.orderOf(request.Request).Try(protocol.Tries-1))
		})
	}
}

// stops wants a command to find its order closed. What it can say of that depends on whether the operator still remembers the payment.
func (s shell) stops(format string, args ...any) {
	s.Helper()
	status, got := s.try(format, args...)
	refused := status == 1 && slices.Contains([]protocol.Code{"already_paid", protocol.NonceUsed}, got.Error.Code)
	s.check(refused || status == 4 && strings.Contains(got.Error.Detail, "is closed"), got)
}

// onSixDevices runs a command in six new wallets at once.
func (w *world) onSixDevices(line string) []answer {
	answers := make([]answer, 6)
	var devices sync.WaitGroup
	for i := range answers {
		device := w.shell()
		devices.Go(func() { _, answers[i] = device.try("%s", line) })
	}
	devices.Wait()
	return answers
}

func TestSixDevicesMakeSixPaymentsOrOneForOneOrder(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	ids := map[string]bool{}
	for _, paid := range w.onSixDevices("pay alice metro 2.75") {
		s.check(paid.State == "confirmed" && !ids[paid.ID], paid)
		ids[paid.ID] = true
	}
	w.wantConfirmed(w.metro, startRollup+6*2_75)

	order := s.run("order").Order
	var payment string
	answers := w.onSixDevices("pay alice metro 2.75 --order " + order)
	for _, got := range answers {
		payment = cmp.Or(payment, got.ID)
	}
	for _, got := range answers {
		named := got.Error.Code == "already_paid" && strings.Contains(got.Error.Detail, payment)
		s.check(got.Order == order && (got.ID == payment || named || got.Error.Code == protocol.OutcomeUnknown), got)
	}
	s.check(s.run("status %s --wait=final", payment).Order == order, "another order")
	s.says("history metro", order)
	late := w.shell().fails(1, "already_paid", "pay alice metro 2.75 --order %s", order)
	s.check(strings.Contains(late.Error.Detail, payment), late)
	w.wantConfirmed(w.metro, startRollup+7*2_75)

	// Closed does not mean paid.
	w.shell().fails(1, protocol.NonceUsed, "pay alice bob 2.75 --order %s", order)
	w.laptop().fails(4, protocol.OutcomeUnknown, "pay alice bob 2.75 --order %s --gateway %s", order, w.net.File().Gateways[0])
	s.fails(1, protocol.BadOrder, "pay alice bob 1 --order %s", order[:len(order)-1])
	s.fails(2, "usage", "pay alice bob 1 --order %s --new", order)
}

func TestADeviceWithNoRecordGoesOnPastDeclinedTries(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	bill := fmt.Sprintf("pay alice metro %v --order %s", startRollup+1_00, s.run("order").Order)
	for range 3 {
		s.fails(1, protocol.InsufficientFunds, "%s", bill)
	}
	s.run("pay bob alice 1")
	other := w.shell()
	paid := other.run("%s", bill)
	s.check(other.run("%s", bill).ID == paid.ID, "a second payment")
	other.fails(1, "wrong_layer", "transfer alice metro 1 --order %s", paid.Order)
	w.wantConfirmed(w.alice, 0)
}

func TestANamedOrderReportsTheTryThatALiarCharged(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	declined := s.payLiar("pay alice metro 20")
	declined.answer(protocol.InsufficientFunds, 1)
	w.runAnyway(declined)
	request, err := protocol.DecodeRequest(w.chain, declined.bytes)
	w.must(err)
	paid := s.run("pay alice metro 20 --order %v --wait=final", request.Nonce.Order())
	s.check(paid.ID == request.ID(w.chain).String(), paid)
	w.wantConfirmed(w.alice, startRollup-20_00)
}

// The deposit closes every order from before its account opens.
func TestANewRiderIsNotHeldUpByOrdersFromBeforeHerAccount(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	s.run("key new me")
	early := s.run("order").Order
	s.fails(1, protocol.UnknownAccount, "pay me metro 1")
	deposit := s.shell().run("deposit alice 20 --to %s", s.run("key show me").Key)
	forced := s.run("force pay me bob 2")
	ticket := s.run("pay me carol 3 --sign-only")
	s.run("status %s --wait=posted", deposit.ID)
	s.run("pay me metro 1")
	s.run("status %s --wait=posted", forced.ID)
	_, err := s.gate.Tap(s.ctx, ticket.Request)
	s.must(err)
	s.stops("pay me metro 4 --order %s", early)
	s.wantConfirmed(s.metro, startRollup+1_00)
	s.wantConfirmed(s.bob, startRollup+2_00)
}

func TestATicketSignedWithEveryNodeDownOpensAGate(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	s.run("key new me")
	deposit := s.run("deposit alice 20 --to me") // the last that her wallet hears is from before her account opens
	w.shell().run("status %s --wait=posted", deposit.ID)
	w.do("kill", "all")
	tickets := []answer{s.run("pay me metro 2.75 --sign-only"), s.run("pay me metro 2.75 --sign-only")}
	w.shell().fails(3, protocol.Unavailable, "pay alice metro 2.75 --sign-only --timeout 1s")
	w.do("start", "all")

	script := fmt.Sprintf("printf '%%s\\n' %s %s | go run ./examples/gate --vendor %v --timeout 1m --gateways 127.0.0.1:7403",
		base64.StdEncoding.EncodeToString(tickets[0].Ticket), base64.StdEncoding.EncodeToString(tickets[1].Ticket), w.metro.Key())
	shown := s.paste("..", script)
	s.check(shown == "open\nopen\n", shown)
	for _, ticket := range tickets {
		s.run("status %s --wait=final", ticket.ID)
	}
	w.wantFinal(w.metro, startRollup+5_50)
}

func TestAPaymentThatNobodyTookIsMadeOnceWhenItIsRunAgain(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	s.do("kill", "gateway")
	untaken := s.fails(3, protocol.Unavailable, "pay alice metro 1 --timeout 3s")
	s.do("start", "gateway")
	s.run("pay alice metro 1")
	s.check(untaken.Order != "", untaken)
	s.wantConfirmed(s.metro, startRollup+1_00)
}

func TestHistoryAndBalanceNeedOnlyAFollower(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	declined := w.shell().fails(1, protocol.InsufficientFunds, "pay alice metro 1000000")
	paid := w.shell().run("pay alice metro 2.75 --wait=final")
	w.do("kill", "operator")
	s := w.laptop()
	follower := "--follower " + w.net.File().Followers[0]
	balance := s.answered("balance alice %s", follower)
	s.check(string(balance.Posted) == fmt.Sprint(uint64(startRollup-2_75)), balance)
	lines := watchedEvents(answer{Events: s.answered("history alice %s", follower).History})
	s.check(len(lines) == 2 && lines[0].Order == paid.Order && lines[0].Amount == 2_75, lines)
	s.check(lines[1].Order == declined.Order && lines[1].Amount == 0 && lines[1].Requested == 1000000_00, lines)
}

func TestAFalseHeightHoldsUpOnlyItsOwnOrder(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	params := w.net.Params()
	terms := always(&kestrelv1.GetTermsResponse{Params: params.Append(nil), Height: 1 << 29, Orders: true})
	liar := w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetTermsProcedure: terms})
	s.check(w.orderOf(s.run("pay alice metro 1 --sign-only --gateway %s", liar).Request).Height() >= 1<<29, "no lie")
	_, err := w.gate.Tap(w.ctx, s.run("pay alice metro 2 --sign-only").Request)
	w.must(err)
	s.run("force pay alice metro 3 --wait=posted")
	w.wantConfirmed(w.metro, startRollup+5_00)
}

// Other devices' draws push the declined order out of the account's window.
func TestADeclinedOrderThatHasBeenClosedUnpaidStopsNothing(t *testing.T) {
	config := roomy()
	config.Genesis.Params.Fees = protocol.Fees{Account: unlisted(0).Key(), GapBond: 2 * startRollup}
	w := newWorld(t, config)
	s := w.shell()
	declined := s.run("pay alice metro 1000000 --sign-only")
	s.fails(1, protocol.InsufficientFunds, "send %s", base64.StdEncoding.EncodeToString(declined.Request))
	w.crowdOut(w.alice, w.orderOf(declined.Request))
	w.untilClosed(declined)
	s.check(s.run("pay alice metro 1").Order != declined.Order, "a closed order")
}

// Each layer has its own window, so only its name can keep an order to one. No node is asked.
func TestNoOrderPaysAnotherKeyOnBothLayers(t *testing.T) {
	w := newWorld(t, oneNodeOfEach(), "base")
	s := w.shell()
	for _, line := range []string{"transfer alice metro 3", "deposit alice 3 --to metro"} {
		order := s.run("order --base-money").Order
		unsent := s.run("%s --order %s --sign-only", line, order)
		s.check(unsent.Order == order && s.run("%s --sign-only", line).Order[:5] == "base1", unsent)
		for _, other := range []string{"pay alice metro 3", "force pay alice metro 3", "withdraw alice 3 --to metro"} {
			w.shell().fails(1, "wrong_layer", "%s --order %s", other, order)
		}
		w.shell().fails(1, "wrong_layer", "%s --order %s", line, s.newBill())
		paid := w.shell().run("%s --order %s", line, order)
		s.check(paid.Order == order && s.run("status %s %s", paid.ID, w.baseNodesFlag()).Order == order, paid)
	}
	w.wantBase(w.alice, startBase-6_00)

	// A release printed every order so. Her own top-up pays nobody.
	sent := s.run("transfer alice metro 1")
	name, err := protocol.ParseOrderName(sent.Order)
	s.must(err)
	s.check(s.run("transfer alice metro 1 --order %v", name.Order).ID == sent.ID, "a second transfer")
	s.run("deposit alice 1 --order %s", s.newBill())
	w.wantBase(w.alice, startBase-8_00)
}
