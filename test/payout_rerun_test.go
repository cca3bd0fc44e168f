package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/payout"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// W3.
func TestAPayoutThatSignedNothingDoesNotPassForTheLast(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list := s.writeFile("list.csv", fmt.Sprintf("account,amount\nbob,%v\n", startRollup))
	s.run("payout alice %s --new", list)
	s.fails(1, protocol.InsufficientFunds, "payout alice %s --new", list)
	s.run("pay carol alice %v", startRollup)
	s.run("payout dave %s --new", s.writeFile("list.csv", "account,amount\nerin,1\n"))
	s.fails(1, payout.CheckPayout, "payout alice %s", list)
	s.run("payout alice %s --new", list)
	s.run("payout alice %s", list)
	s.wantConfirmed(s.bob, 3*startRollup)
}

// W3.
func TestAPayoutDepositsForAnAccountThatIsNotYetOpen(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	s.run("deposit bob 5 --to %v", unlisted(1<<40).Key())
	s.run("payout alice %s", s.writeFile("list.csv", fmt.Sprintf("account,amount\n%v,3\n", unlisted(1<<40).Key())))
}

// signPayout has alice sign rows of 1.00 for bob, which reach nobody. It returns the list, and the first row's order.
func (s shell) signPayout(rows int) (string, protocol.Order) {
	list := s.writeFile("list.csv", "account,amount\n"+strings.Repeat("bob,1\n", rows))
	gateway, held := s.holdingGatewayShowing(startRollup)
	first := s.start("payout alice %s --dir %s --gateway %s", list, s.net.File().Dir(), gateway)
	request, err := protocol.DecodeRequest(s.chain, (<-held).bytes)
	s.must(errors.Join(err, first.process.Process.Kill()))
	_ = first.process.Wait()
	return list, request.Nonce.Order()
}

// forgetful has so large a bond that every window keeps only its free gaps.
func forgetful() devnet.Config {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.Fees.GapBond = 10 * startBase
	return config
}

// J10.
func TestAPayoutPaysTheRowsThatItsAccountForgotAndNoOthers(t *testing.T) {
	s := newWorld(t, forgetful()).shell()
	list, first := s.signPayout(3)
	s.world.shell().run("pay alice bob 1 --order %v", first)
	paid := s.crowdOut(s.alice, first.Next().Next())
	hiding := s.liar(s.net.File().Followers[0], lies{kestrelv1.FollowerServiceGetStatusProcedure: refuses(protocol.Pruned)})
	for range 2 {
		s.run("payout alice %s --follower %s --dir %s", list, hiding, s.net.File().Dir())
		s.wantConfirmed(s.alice, startRollup-paid-3_00)
	}
}

// N1243.
func TestAForgottenRowIsPaidOnceThoughItsRecordIsRestored(t *testing.T) {
	dir := t.TempDir()
	s := newWorld(t, forgetful()).shell().with("KESTREL_WALLET=" + dir)
	list, order := s.signPayout(1)
	paid := s.crowdOut(s.alice, order)
	s.tap(s.sign(protocol.KindPay, s.alice, s.bob, 1_00, func(r *protocol.Request) { r.Nonce = protocol.NewOrder(order.Height()+11, 0).Try(0) })) // for something else
	for _, wait := range []string{"confirmed", "final", "confirmed"} {
		restored := t.TempDir()
		s.must(os.CopyFS(restored, os.DirFS(dir)))
		s.with("KESTREL_WALLET="+restored).run("payout alice %s --wait=%s", list, wait)
		s.wantConfirmed(s.alice, startRollup-paid-2_00)
	}
}

// refusedDeposit has alice sign a row of 2.00 for metro, which the base chain refuses. It returns the list, and the row's order.
func (s shell) refusedDeposit() (list, order string) {
	list = s.writeFile("list.csv", "account,amount\nmetro,2\n")
	full := s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceSubmitProcedure: refuses(protocol.AccountLimit)})
	return list, s.firstRow(1, "payout alice %s --top-up --base %s", list, full).Order
}

func (s shell) firstRow(status int, format string, args ...any) answer {
	s.Helper()
	run := s.start(format, args...)
	row := run.next("its row", func(line answer) bool { return line.Order != "" })
	run.wantStatus(status)
	return row
}

// N1695.
func TestAPayoutGoesOnWhileOneBaseNodeHasPrunedARowAndAnotherIsDown(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list := s.writeFile("list.csv", "account,amount\nbob,1\n")
	s.run("payout alice %s", list)
	s.final(s.tapped(s.sign(protocol.KindPay, s.bob, s.carol, 1))) // and so is the row
	pruned := s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceGetReceiptsProcedure: refuses(protocol.Pruned)})
	down := s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceGetReceiptsProcedure: refuses(protocol.Unavailable)})
	s.run("payout alice %s --base %s,%s --gateway %s --follower %s", list, pruned, down, s.net.File().Gateways[0], s.net.File().Followers[0])
	s.wantConfirmed(s.alice, startRollup-1_00)
}

// N1245.
func TestARowThatWasPaidByHandIsNotPaidAgain(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	rerun := func(s shell, list string, byHand answer) {
		for _, wait := range []string{"confirmed", "final", "final"} {
			row := s.firstRow(0, "payout alice %s --wait=%s", list, wait)
			s.check(row.ID == byHand.ID, row)
		}
	}
	s := w.shell()
	list, order := s.refusedDeposit()
	for _, line := range []string{"pay alice metro 2", "deposit alice 2 --to metro", "transfer alice metro 2"} {
		w.shell().fails(1, wallet.WrongLayer, "%s --order %s", line, order)
	}
	for _, line := range []string{"deposit alice 1 --to metro", "deposit alice 2 --to metro --expiry 40000", "transfer alice metro 2"} {
		s.fails(1, wallet.WrongLayer, "%s --order %s", line, order)
	}
	rerun(s, list, s.run("deposit alice 2 --to metro --order %s", order))
	list, first := s.signPayout(1)
	w.shell().fails(1, wallet.WrongLayer, "transfer alice bob 1 --order %v", first)
	rerun(s, list, w.shell().run("pay alice bob 1 --order %v --expiry 40000", first))
	w.wantBase(w.alice, startBase-2_00)
	w.wantConfirmed(w.alice, startRollup-1_00)
}

// N1245.
func TestARowIsNotCalledPaidBecauseItsOrderIsUsed(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list, order := s.signPayout(1)
	s.run("pay alice bob 0.20 --order %v --wait=final", order)
	pruned := s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceGetReceiptsProcedure: refuses(protocol.Pruned)})
	s.fails(1, wallet.AlreadyPaid, "payout alice %s --base %s --gateway %s", list, pruned, s.net.File().Gateways[0])
	s.fails(1, wallet.AlreadyPaid, "payout alice %s", list)
}

// N1245.
func TestNothingThatFollowsAFailedStartLetsItsRepeatPassForTheLastPayout(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	for _, flag := range []string{"--new", "--name april"} {
		s := w.shell()
		list, _ := s.signPayout(1) // which is unfinished
		status, _ := s.try("payout alice %s.missing %s", list, flag)
		s.check(status == 1, status)
		stop := s.fails(1, payout.CheckPayout, "payout alice %s", list)
		_, march, _ := strings.Cut(stop.Error.Detail, "--name ")
		s.run("payout alice %s --name %s", list, march)
		s.fails(1, payout.CheckPayout, "payout alice %s", list)
		s.run("payout alice %s %s", list, flag)
		s.run("payout alice %s", list)
	}
	w.wantConfirmed(w.bob, startRollup+4_00)
}

// N1123.
func TestAPayoutDoesNotPayARowWhoseOrderAnotherRequestHasPaid(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list, order := s.signPayout(1)
	s.run("pay alice carol %v", startRollup)
	s.fails(1, protocol.InsufficientFunds, "payout alice %s", list)
	s.run("pay carol alice 5")
	s.run("pay alice bob 1 --order %v --wait=final", order)
	s.run("payout alice %s", list)
	s.wantConfirmed(s.alice, 4_00)

	list, deposit := s.refusedDeposit()
	s.run("deposit alice 2 --to metro --order %s", deposit)
	s.run("payout alice %s --top-up", list)
	s.wantBase(s.alice, startBase-2_00)
}

// crowdOut has a payer's account forget an order, and returns the sum of the payments that this took. The sequencer would
// spare the order, so they are forced, each with a gap below it. Some gaps are then filled, so that her next tap has room.
func (w *world) crowdOut(payer *rider, order protocol.Order) (paid protocol.Amount) {
	w.Helper()
	const round, filled = 24, 16
	numbered := func(number uint32) func(*protocol.Request) {
		paid++
		return func(r *protocol.Request) { r.Nonce = protocol.NewOrder(order.Height()+10, number).Try(0) }
	}
	var highest uint32
	for isClosed := false; !isClosed; {
		var txs [][]byte
		for range round {
			highest += 2
			txs = append(txs, w.force(protocol.KindPay, payer, w.metro, 1, numbered(highest)).bytes)
		}
		for _, result := range w.base.Submit(w.ctx, txs...) {
			w.must(result.Err)
		}
		w.skipTo(w.tip().Height + protocol.FinalityDepth)
		w.until("the queue to be run", func() bool { return w.tip().Inbox.Processed == w.tip().Queue.Length })
		var err error
		isClosed, err = w.gate.OrderClosed(w.ctx, payer.Key(), order)
		w.must(err)
	}
	for i := range uint32(filled) {
		w.tap(w.sign(protocol.KindPay, payer, w.metro, 1, numbered(highest-1-2*i)))
	}
	return paid
}

// N1432.
func TestARerunPaysTheRowsOfFinalBlocksThatWereLost(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	data := filepath.Join(s.net.File().Dir(), "data")
	backup := t.TempDir()
	whileStopped := func(change func() error) {
		roles := []string{deploy.Base, deploy.Sequencer, deploy.Gateway, deploy.Follower}
		for _, role := range roles {
			s.do("kill", role)
		}
		s.must(change())
		for _, role := range roles {
			s.do("start", role)
		}
		s.untilReady("base:0", "sequencer:0", "gateway:0", "follower:0")
	}
	whileStopped(func() error { return os.CopyFS(backup, os.DirFS(data)) })
	list := s.writeFile("list.csv", "account,amount\nbob,1\n")
	s.run("payout alice %s --wait=final", list)
	whileStopped(func() error { return errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(backup))) })
	s.run("payout alice %s", list)
	s.wantConfirmed(s.bob, startRollup+1_00)
}

func TestARerunThatCannotCheckItsAnchorListsItsRowsAsUnknown(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list := s.writeFile("list.csv", "account,amount\nbob,1\n")
	s.run("payout alice %s --wait=final", list)
	mute := s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceGetBlockProcedure: refuses(protocol.Forbidden)})
	row := s.firstRow(4, "payout alice %s --base %s --dir %s", list, mute, s.net.File().Dir())
	s.check(row.Failure == string(protocol.OutcomeUnknown), row)
}

// A release printed a row's order as any other, and no node finds a deposit by its order.
func TestADepositRowWhoseOrderOtherBytesHaveUsedIsNotTakenForForgotten(t *testing.T) {
	s := newWorld(t, oneNodeOfEach(), "base").shell()
	list, order := s.refusedDeposit()
	name, err := protocol.ParseOrderName(order)
	s.must(err)
	s.world.shell().run("deposit alice 2 --to metro --nonce %d", name.Order.Try(0))
	s.skipTo(s.tip().Height + protocol.FinalityDepth)
	s.fails(4, protocol.OutcomeUnknown, "payout alice %s --top-up", list)
	s.wantBase(s.alice, startBase-2_00)
}
