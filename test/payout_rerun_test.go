package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/payout"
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

// W3.
func TestAPayoutOutlastsRerunsOnAnEmptyAccount(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list, first := s.signPayout(20)
	s.run("pay alice carol %v", startRollup)
	for range protocol.Tries + 1 {
		status, last := s.try("payout alice %s", list)
		s.check(status != 0, last)
	}
	s.run("pay carol alice 25 --wait=posted")
	s.check(len(s.run("history alice").History) == 3, "more than one try was used up")
	output, err := s.command("payout alice %s --json", list).Output()
	s.check(err == nil && strings.Contains(string(output), first.String()), string(output))
	s.wantConfirmed(s.alice, 5_00)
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

// J10. With so large a bond, the payer's window keeps only eight gaps.
func TestAPayoutPaysTheRowsThatItsAccountForgotAndNoOthers(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.Fees.GapBond = 10 * startBase
	s := newWorld(t, config).shell()
	list, first := s.signPayout(3)
	s.world.shell().run("pay alice bob 1 --order %v", first)
	paid := s.crowdOut(s.alice, first.Next().Next())
	hiding := s.liar(s.net.File().Followers[0], lies{kestrelv1.FollowerServiceGetStatusProcedure: refuses(protocol.Pruned)})
	for range 2 {
		s.run("payout alice %s --follower %s --dir %s", list, hiding, s.net.File().Dir())
		s.wantConfirmed(s.alice, startRollup-paid-3_00)
	}
}

// N1243. A wallet that is restored has lost the order with which it renewed a row, as if another had paid it.
func TestAPayoutDoesNotRenewAForgottenRowThatAnUnknownOrderMayHavePaid(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.Fees.GapBond = 10 * startBase
	s := newWorld(t, config).shell()
	list, order := s.signPayout(1)
	paid := s.crowdOut(s.alice, order)
	s.tap(s.sign(protocol.KindPay, s.alice, s.bob, 1_00, func(r *protocol.Request) { r.Nonce = protocol.NewOrder(order.Height()+11, 0).Try(0) }))
	s.fails(4, protocol.OutcomeUnknown, "payout alice %s", list)
	s.wantConfirmed(s.alice, startRollup-paid-1_00)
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

	list = s.writeFile("list.csv", "account,amount\nmetro,2\n")
	full := s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceSubmitProcedure: refuses(protocol.AccountLimit)})
	first := s.start("payout alice %s --top-up --base %s", list, full)
	row := first.next("its row", func(line answer) bool { return line.Order != "" })
	_ = first.process.Wait()
	s.run("deposit alice 2 --to metro --order %s --expiry 40000", row.Order)
	s.run("payout alice %s --top-up", list)
	s.wantBase(s.alice, startBase-2_00)
}

// crowdOut makes payments, each with a gap below it, until their payer's account has forgotten an order. It returns their sum.
func (w *world) crowdOut(payer *rider, order protocol.Order) (paid protocol.Amount) {
	w.Helper()
	for {
		isClosed, err := w.gate.OrderClosed(w.ctx, payer.Key(), order)
		w.must(err)
		if isClosed {
			return paid
		}
		paid++
		later := protocol.NewOrder(order.Height()+10, uint32(paid)<<16)
		w.tap(w.sign(protocol.KindPay, payer, w.metro, 1, func(r *protocol.Request) { r.Nonce = later.Try(0) }))
	}
}
