package test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These are one case of each kind of fault, on real processes. The models in internal/wallet/send and internal/payout combine them.

func (s shell) newBill() string {
	s.Helper()
	return s.run("order").Order
}

// N562.
func TestBaseMoneyNeverPaysABill(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	bill, onItsWay := s.payBillUnanswered()
	other := s.world.shell()
	for _, line := range []string{"transfer alice metro 2", "deposit alice 2 --to metro", "transfer alice metro 2 --sign-only"} {
		other.fails(1, wallet.WrongLayer, "%s --order %s", line, bill)
	}
	other.run("pay alice metro 2 --order %s --expiry 40000", bill)
	_, err := s.gate.Tap(s.ctx, onItsWay)
	s.wantCode("the first device's payment", err, protocol.NonceUsed)
	s.wantConfirmed(s.alice, startRollup-2_00)
	s.wantBase(s.alice, startBase)
}

func TestWithNoOperatorABillIsForcedAndItsLostTapIsNeverCharged(t *testing.T) {
	s := newWorld(t, oneNodeOfEach(), "base", "follower").shell()
	base := s.baseNodesFlag()
	bill := s.newBill()
	ticket := s.run("pay alice metro 2 --order %s --sign-only", bill)
	forced := s.run("force pay alice metro 2 --order %s %s", bill, base)
	s.check(forced.State == "observed" && forced.ID != ticket.ID && forced.Order == ticket.Order, forced)
	s.check(s.run("force pay alice metro 2 --order %s %s", bill, base).ID == forced.ID, "a second forced try")
	s.mineUpTo(s.tip().Height + protocol.MinDeadline + protocol.FinalityDepth)
	paid := s.run("force pay alice metro 2 --order %s --wait=final %s", bill, base)
	s.check(paid.ID == forced.ID && paid.State == "final", paid)
	s.wantDetail(s.world.shell().fails(1, wallet.AlreadyPaid, "force pay alice metro 2 --order %s", bill), forced.ID)
	status, _ := s.try("send %s --force %s", base64.StdEncoding.EncodeToString(ticket.Request), base)
	s.check(status == 2, status)
	s.wantFinal(s.alice, startRollup-2_00)
}

func TestAPaymentWithNoVerdictStopsTheNextOnceItIsFound(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	_, onItsWay := s.payBillUnanswered()
	s.wantDetail(s.fails(1, wallet.CheckUnanswered, "pay alice metro 2"), "has no verdict")
	s.tap(signed{bytes: onItsWay})
	s.wantDetail(s.fails(1, wallet.CheckUnanswered, "pay alice metro 2"), "has gone through")
	s.wantConfirmed(s.alice, startRollup-2_00)
	s.run("pay alice metro 2")
	s.wantConfirmed(s.alice, startRollup-4_00)
}

func TestAnOrderThatIsNamedForASecondPayeeStillStopsARepeatToTheFirst(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	order := s.newBill()
	onItsWay := s.payUnanswered("metro", order)
	s.payUnanswered("bob", order)
	stop := s.fails(1, wallet.CheckUnanswered, "pay alice metro 2")
	s.check(stop.Order == order, stop)
	s.tap(onItsWay)
	s.final(onItsWay)
	s.wantDetail(s.fails(1, wallet.CheckUnanswered, "pay alice metro 2"), "has gone through")
	s.wantConfirmed(s.alice, startRollup-2_00)
}

func TestATransferThatAReorgDroppedIsPutBackOnce(t *testing.T) {
	s := newWorld(t, unhurried(), "base").laptop()
	waiting := s.dropWhileItSleeps("transfer alice metro 7 "+s.baseNodesFlag(), func() {})
	s.until("it to be put back", func() bool {
		accounts, err := s.base.Accounts(s.ctx, s.alice.Key())
		return err == nil && accounts[0].Balance < startBase
	})
	s.mineUpTo(s.tip().Height + protocol.FinalityDepth)
	waiting.wantStatus(0)
	s.wantBase(s.alice, startBase-7_00)
}

// N432. Blocks are slow, so that both sign at one height.
func TestAWalletAndItsCopyAreNotBothToldThatOnePaymentIsTheirs(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.BlockTime = time.Hour
	w := newWorld(t, config)
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	w.shell().run("pay alice bob %v", startRollup)
	w.shell().with("KESTREL_WALLET="+dirs[0]).fails(1, protocol.InsufficientFunds, "pay alice metro 2")
	for _, dir := range dirs[1:] {
		w.must(os.CopyFS(dir, os.DirFS(dirs[0])))
	}
	w.shell().run("pay bob alice 10")
	ids := map[string]bool{}
	for _, dir := range dirs {
		ids[w.shell().with("KESTREL_WALLET="+dir).run("pay alice metro 2").ID] = true
	}
	w.shell().check(len(ids) == len(dirs), ids)
	w.wantConfirmed(w.alice, 4_00)
}

// W9.
func TestARepeatOfATransferOfEverythingIsNotCalledUnpaid(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	paid := w.shell().run("transfer alice bob all")
	w.shell().fails(4, protocol.OutcomeUnknown, "transfer alice bob all --order %s", paid.Order)
	w.shell().fails(1, protocol.InsufficientFunds, "transfer alice bob all --order %s", w.shell().run("order --base-money").Order)
}

// W9.
func TestARepeatReportsTheFeeThatWasCharged(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.Fees = protocol.Fees{Flat: 1, Opening: 1_00, Account: unlisted(99).Key()}
	s := newWorld(t, config).shell()
	order := s.run("order --base-money").Order
	for range 2 {
		got := s.run("deposit alice 2 --to %v --order %s", unlisted(1<<40).Key(), order)
		s.check(got.Fee == 1_01, got)
	}
}

// N1245.
func TestAWaitingTransferThatCannotBePutBackIsNotCalledRefused(t *testing.T) {
	s := newWorld(t, unhurried(), "base").laptop()
	base := s.baseNodesFlag()
	waiting := s.dropWhileItSleeps("transfer alice metro 7 "+base, func() { s.laptop().run("transfer alice bob all %s", base) })
	waiting.wantStatus(4)
}

// payBillUnanswered leaves a payment in the wallet that a gateway has neither answered nor passed on.
func (s shell) payBillUnanswered() (order string, request []byte) {
	order = s.newBill()
	return order, s.payUnanswered("metro", order).bytes
}

func (s shell) payUnanswered(payee, order string) signed {
	gateway, held := s.holdingGateway()
	first := s.start("pay alice %s 2 --order %s --dir %s --gateway %s", payee, order, s.net.File().Dir(), gateway)
	encoded := (<-held).bytes
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	request, err := protocol.DecodeRequest(s.chain, encoded)
	s.must(err)
	return signed{Request: request, id: request.ID(s.chain), bytes: encoded}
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

func oneNodeOfEach() devnet.Config {
	return devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}
}

// N1482.
func TestAnotherPurchaseDoesNotSendABillWithNoVerdict(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	order, _ := s.payBillUnanswered()
	s.world.shell().run("pay alice metro 2 --order %s", s.run("order").Order)
	stop := s.fails(1, wallet.CheckUnanswered, "pay alice metro 1")
	s.check(stop.Order == order, stop)
	s.run("pay alice metro 1 --new")
	s.wantConfirmed(s.alice, startRollup-3_00)
	s.run("pay alice metro 2 --order %s", order) // she did owe both
	s.wantConfirmed(s.alice, startRollup-5_00)
}

// N1640.
func TestABillWithNoVerdictStopsNothingOnceItCanNeverBeCharged(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	expiry := s.tip().Height + 200
	gateway, held := s.holdingGateway()
	first := s.start("pay alice metro 2 --order %s --expiry %d --dir %s --gateway %s", s.run("order").Order, expiry, s.net.File().Dir(), gateway)
	<-held
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	s.mineUpTo(expiry + protocol.MinDeadline + 3*protocol.FinalityDepth)
	s.run("pay alice metro 2")
	s.wantConfirmed(s.alice, startRollup-2_00)
}

// N1643.
func TestAPaymentToHerselfIsNoWithdrawal(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	paid := s.run("pay alice alice 5 --order %s --wait=posted", s.run("order").Order)
	for _, device := range []shell{s, s.world.shell()} {
		device.fails(1, protocol.NonceUsed, "withdraw alice 5 --order %s", paid.Order)
		device.fails(1, wallet.AlreadyPaid, "pay alice alice 6 --order %s", paid.Order)
	}
}

// The operator has confirmed it, and never posts it.
func TestAWaitEndsThoughAConfirmationIsFalse(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.laptop().payLiar("pay alice metro 1 --wait=final").answer(nil, 4)
}

func TestAGatewaysRefusalSaysWhereItIsSafeToRepeat(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	status, got := s.try("pay alice metro 1000000")
	s.check(status == 1 && got.Error.Code == protocol.InsufficientFunds && strings.Contains(got.Error.Detail, "only with --order "+got.Order) && got.Order != "", got)
}

func TestAStatusThatCannotSeeAPaymentDoesNotDeclineIt(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	gateway := "--gateway " + w.net.File().Gateways[0]

	t.Run("the operator has forgotten it", func(t *testing.T) {
		s := w.shell().within(t)
		paid := s.run("pay alice metro 2.75 %s", gateway)
		forgetful := s.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: refuses(protocol.NotFound)})
		s.fails(4, protocol.OutcomeUnknown, "status %s --gateway %s", paid.ID, forgetful)
		s.run("pay alice bob 1 %s", gateway)
		s.run("pay alice metro 2.75 %s", gateway)
	})

	for payment, nodes := range map[string]string{"pay bob metro 1": "", "pay bob metro 2": "--follower " + w.net.File().Followers[0]} {
		t.Run("it is not posted yet", func(t *testing.T) {
			s := w.shell().within(t)
			held := s.payLiar(payment)
			held.answer(nil, 0)
			request, err := protocol.DecodeRequest(protocol.Hash(held.bytes), protocol.WithoutPayerProof(held.bytes))
			s.must(err)
			s.fails(4, protocol.OutcomeUnknown, "status %v %s %s", request.ID(protocol.Hash(held.bytes)), w.baseNodesFlag(), nodes)
			s.runAnyway(held)
			s.run("pay bob carol 1 %s", gateway)
		})
	}

	t.Run("it was shown at a gate", func(t *testing.T) {
		s := w.shell().within(t)
		ticket := s.run("pay carol metro 2.75 --sign-only %s", gateway)
		_, err := w.gate.Tap(w.ctx, ticket.Request)
		s.must(err)
		s.fails(4, protocol.OutcomeUnknown, "status %s %s", ticket.ID, w.baseNodesFlag())
		s.stops("pay carol metro 2.70 --order %s %s", ticket.Order, gateway)
		s.wantConfirmed(w.carol, startRollup+2_00-2_75)
	})
}

// A program that takes its nonces from the operator can be led to any.
func TestAnotherDevicePaysFromAnAccountThatWasLedToAHighNonce(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.shell().run("force pay alice metro 1 --nonce %d --wait=final", uint64(1<<62))
	w.shell().run("pay alice metro 2")
}

func TestSweepIsNotUndoneByAReorgThatItDoesNotSee(t *testing.T) {
	s, _ := slowShell(t)
	var unseen sync.RWMutex // the sweep sees nothing of what happens while this is locked
	slow := s.proxied(func(out http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == kestrelv1.BaseServiceGetBaseAccountsProcedure {
			unseen.RLock()
			defer unseen.RUnlock()
		}
		node.ServeHTTP(out, r)
	})
	whileUnseen := func(happen func()) {
		unseen.Lock()
		defer unseen.Unlock()
		happen()
	}
	s.run("key new lost")
	s.skipTo(2 * protocol.FinalityDepth)
	sweep := s.start("sweep lost bob --base %s", slow)
	sweep.step("settle")
	whileUnseen(func() {
		s.run("transfer alice lost 20 %s", s.baseNodesFlag())
		s.skipTo(s.tip().Height + protocol.MaxReorgDepth)
	})
	moved := s.bytesOnChain(sweep.step("moved"))
	sweep.step("settle")
	whileUnseen(func() { // the transfer is mined again, much later
		s.reorg(client.Reorg{Depth: 20, Orphans: client.OrphansDrop})
		s.skipTo(s.tip().Height + 30)
		s.base.Submit(s.ctx, moved)
	})
	var last answer
	for sweep.lines.Decode(&last) == nil && !last.Complete {
	}
	s.check(last.Complete, last)
	s.reorg(deepReorg)
	s.wantBase(s.bob, startBase+20_00)
}

// slowShell returns a shell on a base chain so slow that a reorg reaches all that a test does.
func slowShell(t *testing.T) (shell, string) {
	config := roomy()
	config.Genesis.Params.BlockTime = 500 * time.Millisecond
	s := newWorld(t, config, "base").laptop()
	s.waitBlocks(1) // the genesis cannot be replaced
	s.skipTo(protocol.MaxReorgDepth)
	return s, s.baseNodesFlag()
}

// bytesOnChain returns what anybody can copy of a request that a block holds.
func (w *world) bytesOnChain(request answer) []byte {
	w.Helper()
	id, err := protocol.ParseHash(request.ID)
	w.must(err)
	at, err := w.base.FindRequest(w.ctx, id)
	w.must(err)
	block, err := w.base.Block(w.ctx, at.Height)
	w.must(err)
	return block.Txs[slices.IndexFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.ID == id })].Encoded
}

func TestTheCommandsRetryForceRefundAndPayAList(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	dear := fmt.Sprintf("pay alice bob %v --order %s", startRollup+1_00, s.newBill())
	for range 2 {
		s.fails(1, protocol.InsufficientFunds, "%s", dear)
	}
	s.run("force pay carol alice 1 --wait=posted")
	sale := s.run("%s --wait=final", dear)
	s.check(sale.Try == 1, sale)

	refund := s.run("refund %s --wait=final", sale.ID)
	s.check(s.world.shell().run("refund %s", sale.ID).ID == refund.ID, "a second refund")
	id, err := protocol.ParseHash(refund.ID)
	s.must(err)
	s.check(s.final(signed{id: id})[0].Sale == sale.Order, "a refund that does not name its sale")

	s.run("payout alice %s --wait=final", s.writeFile("list.csv", fmt.Sprintf("account,amount\nmetro,1\n%v,3\n", unlisted(1<<40).Key())))
	s.wantFinal(s.alice, startRollup)
	s.wantBase(s.alice, startBase-3_00)
}

func TestPayGivesAVerdictOnAnOrderThatWasForced(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	dear := fmt.Sprintf("pay alice metro %v --order %s", startRollup+1_00, s.newBill())
	s.run("force %s", dear)
	s.fails(1, protocol.InsufficientFunds, "%s", dear)
	s.run("force %s", dear)
	s.until("that to fail too, unseen", func() bool { return s.tip().Settled.Position >= 2 })
	s.run("pay bob alice 1")
	s.check(s.run("%s", dear).State == "confirmed", "no confirmation")
	s.wantConfirmed(s.alice, 0)
}

func TestAConfirmationSaysWhetherItIsGuaranteed(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.BlockTime = time.Hour // so that none is posted
	s := newWorld(t, config).shell()
	for payee, want := range map[string][2]string{"metro": {"confirmed and guaranteed", `"guaranteed":true`}, "bob": {"confirmed but not guaranteed", `"guaranteed":false`}} {
		s.says("pay alice "+payee+" 1", want[0])
		s.says("status --json "+s.run("pay alice %s 1", payee).ID, want[1])
	}
}

func TestAFareIsPaidWhileTheOperatorIsCutOffFromTheBaseChain(t *testing.T) {
	w, route, _ := withCuttableReplicas(t)
	route.set(true)
	w.skipTo(w.tip().Height + 3*protocol.OrderLead)
	s := w.shell()
	s.check(s.run("pay alice metro 2.75").State == "confirmed", "a new order")
	s.check(w.shell().run("pay alice metro 2.75 --order %s", s.newBill()).State == "confirmed", "a bill")
	_, err := w.gate.Tap(w.ctx, w.shell().run("pay alice metro 2.75 --sign-only").Request)
	w.must(err)
	s.run("deposit alice 1 --to bob")
	nobody := w.liar(w.api("base:0"), lies{"/kestrel.v1.BaseService/": refuses(protocol.Unavailable), "/kestrel.v1.GatewayService/": refuses(protocol.Unavailable)})
	offline := s.run("order --dir %s --base %s --gateway %[2]s", w.net.File().Dir(), nobody).Order
	s.check(w.shell().run("pay alice metro 2.75 --order %s", offline).State == "confirmed", "an order that was drawn with no network")
	route.set(false)
	w.until("the fares to be final", func() bool {
		return string(s.answered("balance alice").Final) == fmt.Sprint(uint64(startRollup-4*2_75))
	})
}

func (w *world) mineUpTo(height protocol.Height) {
	for tip := w.tip().Height; tip < height; tip = w.tip().Height {
		_, err := w.base.MineRun(w.ctx, tip+1, height)
		w.must(err)
	}
}
