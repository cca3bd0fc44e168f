package test

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1254.
func TestAPayoutOfWhichOneRowWasPaidByTransferIsFinished(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list, first := s.signPayout(3)
	s.world.shell().run("transfer alice bob 1 --order %v", first)
	s.run("payout alice %s", list)
	s.wantConfirmed(s.alice, startRollup-2_00)
}

// N1254.
func TestAWalletWithNoFollowerSeesWhatBaseMoneyHasPaid(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).laptop()
	nodes := s.baseNodesFlag() + " --gateway " + s.net.File().Gateways[0]
	declined := s.fails(1, protocol.InsufficientFunds, "pay alice metro %v %s", startRollup+1, nodes)
	s.world.shell().run("transfer alice metro 2 --order %s", declined.Order)
	s.fails(1, wallet.WrongLayer, "pay alice metro 2 --order %s %s", declined.Order, nodes)
}

// N1255.
func TestAWalletDoesNotPayItsOwnPayoutsRowWhileThatIsOnItsWay(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list, first := s.signPayout(1)
	s.fails(1, wallet.WrongLayer, "transfer alice bob 1 --order %v", first)
	s.run("pay alice carol %v", startRollup)
	s.fails(1, protocol.InsufficientFunds, "payout alice %s", list)
	s.run("transfer alice bob 1 --order %v", first)
	s.run("payout alice %s", list)
	s.wantBase(s.alice, startBase-1_00)
}

// N1255.
func TestTheFirstOrderOfARenewedRowDoesNotPayItAgain(t *testing.T) {
	s := newWorld(t, forgetful()).shell()
	list, first := s.signPayout(1)
	s.crowdOut(s.alice, first)
	s.run("payout alice %s", list)
	s.fails(1, wallet.WrongLayer, "transfer alice bob 1 --order %v", first)
}

// N1255. Another copy of the record would have printed the second order.
func TestARowIsNotRenewedPastAnOrderThatWasPaidByHand(t *testing.T) {
	s := newWorld(t, forgetful()).shell()
	list, first := s.signPayout(1)
	second := protocol.NewOrder(first.Height()+protocol.FinalityDepth, first.Number())
	s.waitBlocks(protocol.FinalityDepth)
	s.world.shell().run("transfer alice bob 1 --order %v", second)
	paid := s.crowdOut(s.alice, second)
	s.run("payout alice %s", list)
	s.wantConfirmed(s.alice, startRollup-paid)
}

// N1430.
func TestNoRerunDepositsARowThatAForcedPaymentHasPaid(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.BlockTime = 100 * time.Millisecond
	s := newWorld(t, config).shell()
	list, order := s.refusedDeposit()
	s.run("force pay alice metro 2 --order %s --wait=posted", order)
	s.waitBlocks(protocol.MaxReorgDepth + 1) // so that it is proved, and not yet final
	for range 2 {
		s.run("payout alice %s --top-up", list)
	}
	s.wantBase(s.alice, startBase)
}

// N1430.
func TestARowOfACompletePayoutIsNotPaidByHandWhileItCanComeBack(t *testing.T) {
	s := newWorld(t, unhurried()).shell()
	s.waitBlocks(1) // the genesis cannot be replaced
	row := s.firstRow(0, "payout alice %s --top-up", s.writeFile("list.csv", "account,amount\nmetro,2\n"))
	s.run("reorg --depth %d --orphans drop", min(protocol.MaxReorgDepth, s.tip().Height))
	s.fails(1, wallet.WrongLayer, "pay alice metro 2 --order %s", row.Order)
}

// N1430.
func TestADepositIsNotRenewedPastAnOrderThatHasJustBeenPaidByHand(t *testing.T) {
	s := newWorld(t, forgetful()).shell()
	list, printed := s.refusedDeposit()
	first, err := protocol.ParseOrder(printed)
	s.must(err)
	s.waitBlocks(protocol.FinalityDepth)
	s.crowdBaseWindow()
	s.waitBlocks(protocol.FinalityDepth + 1)
	s.untilPosted(s.tapped(s.sign(protocol.KindPay, s.alice, s.metro, 2_00, func(r *protocol.Request) {
		r.Nonce = protocol.NewOrder(first.Height()+protocol.FinalityDepth, first.Number()).Try(0)
	})))
	s.run("payout alice %s --top-up", list)
	s.wantBase(s.alice, startBase-protocol.FreeGaps-2)
}
