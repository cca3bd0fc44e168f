package test

import (
	"encoding/base64"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func oneNodeOfEach() devnet.Config {
	return devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}
}

// W2.
func TestNoKindOfRequestPaysABillThatTheOtherLayerHas(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	s := w.shell()
	onRollup := s.run("pay alice metro 2 --order %s --wait=posted", s.run("order").Order)
	w.shell().fails(1, wallet.WrongLayer, "deposit alice 2 --to metro --order %s", onRollup.Order)
	burnt := s.run("withdraw alice 2 --to metro --order %s --wait=posted", s.run("order").Order)
	w.shell().fails(1, wallet.WrongLayer, "deposit alice 2 --to metro --order %s --insist", burnt.Order)
	onBase := s.run("transfer alice metro 3 --order %s", s.run("order").Order)
	w.shell().fails(1, wallet.WrongLayer, "withdraw alice 3 --to metro --order %s", onBase.Order)
}

// W2.
func TestABillThatWaitsInTheQueueIsNotPaidInBaseMoney(t *testing.T) {
	w := newWorld(t, oneNodeOfEach(), "base")
	s := w.shell()
	forced := s.run("force pay alice metro 2 --order %s", s.run("order").Order)
	w.laptop().fails(1, wallet.WrongLayer, "transfer alice metro 2 --order %s %s", forced.Order, w.baseNodesFlag())
	w.laptop().fails(1, wallet.WrongLayer, "transfer alice metro 2 --order %s %s --insist", forced.Order, w.baseNodesFlag())
	other := s.run("order").Order
	w.laptop().fails(4, protocol.OutcomeUnknown, "transfer alice metro 2 --order %s %s", other, w.baseNodesFlag())
	w.laptop().run("transfer alice metro 2 --order %s %s --insist", other, w.baseNodesFlag())
}

// N562.
func TestABillThatIsConfirmedAndInNoBlockIsNotPaidInBaseMoney(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.BlockTime = 2 * time.Second // so that no base node executes it meanwhile
	w := newWorld(t, config)
	s := w.shell()
	file := w.net.File()
	unposted := w.liar(file.Followers[0], lies{ // as any follower answers until the batch comes
		kestrelv1.FollowerServiceFindPaymentsProcedure: always(&kestrelv1.FindPaymentsResponse{Height: 1 << 30}),
		kestrelv1.FollowerServiceGetHistoryProcedure:   always(&kestrelv1.GetHistoryResponse{Height: 1 << 30}),
	})
	transfer := "transfer alice metro 2 --dir " + file.Dir() + " --follower " + unposted + " --order %s"
	w.shell().run(transfer, s.run("order").Order)
	paid := s.run("pay alice metro 2 --order %s", s.run("order").Order)
	w.shell().fails(1, wallet.WrongLayer, transfer, paid.Order)
	w.do("kill", "sequencer")
	w.shell().fails(4, protocol.OutcomeUnknown, transfer+" --timeout 4s", paid.Order)
	w.wantBase(w.alice, startBase-2_00)
}

// N562.
func TestABillWithNoVerdictIsNotSentAgainOnceTheOtherLayerHasPaidIt(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	order, _ := s.payBillUnanswered()
	s.world.shell().run("transfer alice metro 2 --order %s", order)
	s.fails(1, wallet.WrongLayer, "pay alice metro 3")
	s.run("pay alice metro 3")
	s.wantConfirmed(s.alice, startRollup-3_00)
}

func TestABillThatIsOnItsWayIsNotPaidOnTheOtherLayer(t *testing.T) {
	knownbug.Open(t, "N562")
	s := newWorld(t, oneNodeOfEach()).shell()
	order, onItsWay := s.payBillUnanswered()
	status, _ := s.world.shell().try("transfer alice metro 2 --order %s", order)
	_, err := s.gate.Tap(s.ctx, onItsWay)
	s.check(status != 0 || err != nil, "two charges")
}

// payBillUnanswered leaves a payment in the wallet that a gateway has neither answered nor passed on.
func (s shell) payBillUnanswered() (order string, request []byte) {
	order = s.run("order").Order
	gateway, held := s.holdingGateway()
	first := s.start("pay alice metro 2 --order %s --dir %s --gateway %s", order, s.net.File().Dir(), gateway)
	request = (<-held).bytes
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	return order, request
}

// W2.
func TestADeclinedBillIsNotRetriedOnceTheOtherLayerHasPaidIt(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	s := w.shell()
	s.run("pay alice bob %v", startRollup)
	declined := s.fails(1, protocol.InsufficientFunds, "pay alice metro 2 --order %s", s.run("order").Order)
	w.shell().run("transfer alice metro 2 --order %s", declined.Order)
	s.run("pay bob alice 5")
	s.fails(1, wallet.WrongLayer, "pay alice metro 2 --order %s", declined.Order)
	w.wantConfirmed(w.alice, 5_00)
}

// W2.
func TestABillIsPaidOnlyIfTheOtherLayerAnswersOrSheInsists(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	s := w.shell()
	file := w.net.File()
	deaf := w.liar(file.BaseAPIs()[0], lies{
		kestrelv1.BaseServiceGetBaseAccountsProcedure: always(&kestrelv1.GetBaseAccountsResponse{Accounts: []*kestrelv1.BaseAccount{{}}}),
	})
	order := s.run("order").Order
	s.fails(4, protocol.OutcomeUnknown, "pay alice metro 2 --order %s --dir %s --base %s", order, file.Dir(), deaf)
	w.laptop().fails(4, protocol.OutcomeUnknown, "pay alice metro 2 --order %s --gateway %s", order, file.Gateways[0])
	w.wantConfirmed(w.alice, startRollup)
	w.laptop().run("pay alice metro 2 --order %s --gateway %s --insist", order, file.Gateways[0])
}

// W7.
func TestRetriesOnAnEmptyAccountUseUpNoOrder(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	s := w.shell()
	sale := s.run("pay alice bob 3.20 --wait=final")
	s.run("withdraw bob all")
	order := s.run("order").Order
	for range protocol.Tries + 1 {
		s.fails(1, protocol.InsufficientFunds, "pay bob metro 2 --order %s", order)
		w.shell().fails(1, protocol.InsufficientFunds, "refund %s", sale.ID)
	}
	s.run("pay carol bob 5.20")
	s.run("pay bob metro 2 --order %s", order)
	s.run("refund %s", sale.ID)
	w.wantConfirmed(w.bob, 0)
}

// W9.
func TestARepeatOfATransferOfEverythingIsNotCalledUnpaid(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	paid := w.shell().run("transfer alice bob all")
	w.shell().fails(4, protocol.OutcomeUnknown, "transfer alice bob all --order %s", paid.Order)
	w.shell().fails(1, protocol.InsufficientFunds, "transfer alice bob all --order %s", w.shell().run("order").Order)
}

// W9.
func TestARepeatReportsTheFeeThatWasCharged(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.Fees = protocol.Fees{Flat: 1, Opening: 1_00, Account: unlisted(99).Key()}
	s := newWorld(t, config).shell()
	order := s.run("order").Order
	for range 2 {
		got := s.run("deposit alice 2 --to %v --order %s", unlisted(1<<40).Key(), order)
		s.check(got.Fee == 1_01, got)
	}
}

// N1242.
func TestABillThatWasSignedEarlierIsNotSentOnceTheOtherLayerHasPaidIt(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	order := s.run("order").Order
	earlier := s.run("pay alice metro 2 --order %s --sign-only", order)
	s.world.shell().run("transfer alice metro 2 --order %s --wait=final", order)
	status, last := s.try("send %s", base64.StdEncoding.EncodeToString(earlier.Request))
	s.wantBase(s.alice, startBase-2_00)
	s.wantConfirmed(s.alice, startRollup)
	s.check(status == 1, last)
	for _, flag := range []string{"", "--force", "--insist"} {
		s.world.shell().fails(1, wallet.WrongLayer, "send %s %s", base64.StdEncoding.EncodeToString(earlier.Request), flag)
	}
}

// N1245.
func TestAnOrderThatTheWalletDrewIsNotSentAgainOnceTheOtherLayerHasPaidIt(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	gateway, held := s.holdingGateway()
	first := s.start("pay alice metro 2 --dir %s --gateway %s", s.net.File().Dir(), gateway)
	unanswered := s.orderOf((<-held).bytes)
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	declined := s.fails(1, protocol.InsufficientFunds, "pay alice bob %v", startRollup+1).Order
	for payee, order := range map[string]string{"metro": unanswered.String(), "bob": declined} {
		s.world.shell().run("transfer alice %s 2 --order %s", payee, order)
		s.fails(1, wallet.WrongLayer, "pay alice %s 2", payee)
		s.run("pay alice %s 3", payee)
	}
	s.wantConfirmed(s.alice, startRollup-6_00)
}

// N562.
func TestAnOrderThatTheWalletDrewIsNotSentAgainWhileTheOtherLayerIsSilent(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	dir := s.net.File().Dir()
	gateway, held := s.holdingGateway()
	first := s.start("pay alice metro 2 --dir %s --gateway %s", dir, gateway)
	unanswered := s.orderOf((<-held).bytes)
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	declined := s.fails(1, protocol.InsufficientFunds, "pay alice bob %v", startRollup+1).Order
	deaf := s.liar(s.api("base:0"), lies{
		kestrelv1.BaseServiceGetBaseAccountsProcedure: always(&kestrelv1.GetBaseAccountsResponse{Accounts: []*kestrelv1.BaseAccount{{}}}),
	})
	for payee, order := range map[string]string{"metro": unanswered.String(), "bob": declined} {
		s.world.shell().run("transfer alice %s 2 --order %s", payee, order)
		status, stop := s.try("pay alice %s 2 --dir %s --base %s", payee, dir, deaf)
		s.check(status != 0 && stop.Order == order, stop)
		s.fails(4, protocol.OutcomeUnknown, "pay alice %s 2 --order %s --dir %s --base %s", payee, order, dir, deaf)
		s.run("pay alice %s 3 --new --dir %s --base %s", payee, dir, deaf)
		s.fails(1, wallet.WrongLayer, "pay alice %s 2", payee)
	}
	s.wantConfirmed(s.alice, startRollup-6_00)

	refused := s.fails(1, protocol.InsufficientFunds, "transfer alice carol %v", startBase).Order
	mute := s.liar(s.net.File().Followers[0], lies{kestrelv1.FollowerServiceFindPaymentsProcedure: refuses(protocol.Pruned)})
	s.world.shell().run("pay alice carol 2 --order %s", refused)
	s.do("kill", "sequencer")
	status, last := s.try("transfer alice carol 2 --dir %s --follower %s --timeout 4s", dir, mute)
	s.check(status != 0, last)
	s.wantBase(s.alice, startBase-4_00)
}

// N562. A busy machine may use up a command's time, so only the balances are judged.
func TestNoOrderIsPaidAgainWhileEveryNodeOfTheOtherLayerIsFrozen(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	gateway, held := s.holdingGateway()
	first := s.start("pay alice metro 2 --dir %s --gateway %s", s.net.File().Dir(), gateway)
	unanswered := (<-held).bytes
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	refused := s.fails(1, protocol.InsufficientFunds, "transfer alice bob %v", startBase+1).Order
	s.world.shell().run("transfer alice metro 2 --order %v", s.orderOf(unanswered))
	s.world.shell().run("pay alice bob 3 --order %s", refused)

	whileFrozen := func(nodes []string, lines ...string) {
		for _, node := range nodes {
			s.do("pause", node)
		}
		for _, line := range lines {
			status, last := s.try("%s --timeout 4s", line)
			s.check(status != 0, last)
		}
		for _, node := range nodes {
			s.do("resume", node)
		}
	}
	whileFrozen([]string{"operator", "follower"}, "transfer alice bob 3", "transfer alice bob 3 --order "+refused)
	whileFrozen([]string{"base"},
		"pay alice metro 2",
		"pay alice metro 2 --order "+s.orderOf(unanswered).String(),
		"send "+base64.StdEncoding.EncodeToString(unanswered),
	)
	s.wantBase(s.alice, startBase-2_00)
	s.wantConfirmed(s.alice, startRollup-3_00)
}

// dropWhileItSleeps runs a command that waits for a request on the base chain, and pauses it while a reorg drops that and something else happens.
func (s shell) dropWhileItSleeps(line string, meanwhile func()) stream {
	s.waitBlocks(1) // the genesis cannot be replaced
	waiting := s.start("%s --wait=final", line)
	s.until("its block", func() bool {
		accounts, err := s.base.Accounts(s.ctx, s.alice.Key())
		return err == nil && accounts[0].Balance < startBase
	})
	s.waitBlocks(2)
	s.must(waiting.process.Process.Signal(syscall.SIGSTOP))
	s.world.shell().run("reorg --depth %d --orphans drop", min(protocol.MaxReorgDepth, s.tip().Height))
	s.wantBase(s.alice, startBase)
	meanwhile()
	s.must(waiting.process.Process.Signal(syscall.SIGCONT))
	return waiting
}

func unhurried() devnet.Config {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.BlockTime = 200 * time.Millisecond
	return config
}

// N1245.
func TestAWaitingTransferIsNotPutBackOnceTheRollupHasPaidItsBill(t *testing.T) {
	s := newWorld(t, unhurried()).shell()
	order := s.run("order").Order
	waiting := s.dropWhileItSleeps("transfer alice metro 7 --order "+order, func() { s.world.shell().run("pay alice metro 7 --order %s", order) })
	waiting.wantStatus(4)
	s.wantBase(s.alice, startBase)
}

// N1245.
func TestAWaitingTransferThatCannotBePutBackIsNotCalledRefused(t *testing.T) {
	s := newWorld(t, unhurried(), "base").laptop()
	base := s.baseNodesFlag()
	waiting := s.dropWhileItSleeps("transfer alice metro 7 "+base, func() { s.laptop().run("transfer alice bob all %s", base) })
	waiting.wantStatus(4)
}

// J18.
func TestABillThatTheOtherLayerHasOnlyForgottenIsPaid(t *testing.T) {
	s := newWorld(t, forgetful()).shell()
	order := s.run("order").Order
	s.crowdBaseWindow()
	s.waitBlocks(protocol.MaxReorgDepth)
	s.run("pay alice metro 2 --order %s", order)
	s.wantConfirmed(s.alice, startRollup-2_00)
}

// crowdBaseWindow has alice's base account forget every order so far, on a forgetful chain.
func (s shell) crowdBaseWindow() {
	height := s.tip().Height
	for number := range uint32(protocol.FreeGaps + 2) {
		s.post(s.sign(protocol.KindTransfer, s.alice, s.bob, 1, func(r *protocol.Request) { r.Nonce = protocol.NewOrder(height+1, 2*number).Try(0) }).bytes)
	}
}

// N1252.
func TestARepeatThatIsHeldKeepsItsOrder(t *testing.T) {
	s := newWorld(t, forgetful()).shell()
	declined := s.fails(1, protocol.InsufficientFunds, "pay alice metro %v", startRollup+1)
	s.crowdBaseWindow()
	s.waitBlocks(protocol.MaxReorgDepth)
	pruned := s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceGetBlockProcedure: refuses(protocol.Pruned)})
	for range 2 {
		s.fails(1, wallet.WrongLayer, "pay alice metro 2 --base %s --dir %s", pruned, s.net.File().Dir())
	}
	repeat := s.run("pay alice metro 2")
	s.check(repeat.Order == declined.Order, repeat)
}

// N1250.
func TestABillThatOneLayerHasRefusedForGoodIsPaidOnTheOther(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	refused := s.fails(1, protocol.InsufficientFunds, "transfer alice metro %v --order %s --expiry 40000", startBase+1, s.run("order").Order)
	s.fails(1, protocol.InsufficientFunds, "transfer alice metro %v --order %s --expiry 40000", startBase+1, refused.Order) // the same bytes
	s.run("pay alice metro %v --order %s", startBase+1, refused.Order)
	s.fails(1, wallet.WrongLayer, "transfer alice metro 1 --order %s", refused.Order)

	declined := s.fails(1, protocol.InsufficientFunds, "pay alice bob %v --order %s", startBase, s.run("order").Order)
	s.run("pay carol metro 1 --wait=final")
	s.run("transfer alice bob %v --order %s", startBase, declined.Order)
	s.wantBase(s.alice, 0)
}

// N1430.
func TestAWalletWithOnlyABaseNodeSeesAnOrderThatHasJustBeenPosted(t *testing.T) {
	s := newWorld(t, unhurried()).laptop()
	refused := s.fails(1, protocol.InsufficientFunds, "transfer alice metro %v %s", startBase+1, s.baseNodesFlag())
	s.world.shell().run("pay alice metro 2 --order %s --wait=posted", refused.Order)
	s.fails(1, wallet.WrongLayer, "transfer alice metro 2 %s", s.baseNodesFlag())
}

// N1434.
func TestAPaymentWhoseExpiryWasTooFarAheadDoesNotStopItsRepeat(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	early := s.fails(3, protocol.TooEarly, "pay alice metro 2 --expiry 4000000")
	repeat := s.run("pay alice metro 2")
	s.check(repeat.Order == early.Order, repeat)
}

// N1435.
func TestABillWhoseForcedPaymentHasFailedIsPaidInBaseMoney(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	forced := s.run("force pay alice metro %v --order %s", startRollup+1, s.run("order").Order)
	s.world.shell().fails(1, protocol.InsufficientFunds, "status %s --wait=final", forced.ID)
	s.run("transfer alice metro 2 --order %s", forced.Order)
}
