package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/payout"
	"github.com/kestrel-transit/kestrel/protocol"
)

// W3.
func TestAPayoutThatSignedNothingDoesNotPassForTheLast(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	list := s.writeFile("list.csv", fmt.Sprintf("account,amount\nbob,%v\n", startRollup))
	s.run("payout alice %s --new", list)
	s.fails(1, protocol.InsufficientFunds, "payout alice %s --new", list)
	s.run("pay carol alice %v", startRollup)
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
	list := s.writeFile("list.csv", "account,amount\n"+strings.Repeat("bob,1\n", 20))
	gateway, held := s.holdingGatewayShowing(startRollup)
	first := s.start("payout alice %s --dir %s --gateway %s", list, s.net.File().Dir(), gateway)
	<-held
	s.must(first.process.Process.Signal(os.Kill))
	_ = first.process.Wait()
	s.run("pay alice carol %v", startRollup)
	for range protocol.Tries + 1 {
		status, last := s.try("payout alice %s", list)
		s.check(status != 0, last)
	}
	s.run("pay carol alice 25")
	s.run("payout alice %s", list)
	s.wantConfirmed(s.alice, 5_00)
}
