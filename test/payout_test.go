package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/payout"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAPayoutShowsItsCostFirstAndPaysEachRowOnce(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.Fees = protocol.Fees{Flat: 1, Opening: 1_00, Account: unlisted(99).Key()}
	s := newWorld(t, devnet.Config{Genesis: genesis}).shell()
	newRider := unlisted(1 << 40)
	rows := fmt.Sprintf("account,amount\nbob,1\nbob,1\ncarol,2\n%v,3\n%[1]v,4\n", newRider.Key())
	list := s.writeFile("list.csv", rows)

	output, err := s.command("payout alice %s --dry-run --name march --json", list).Output()
	var plan payout.Plan
	s.must(errors.Join(err, json.Unmarshal(output, &plan)))
	s.check(plan == payout.Plan{Name: "march", Rows: 5, Payments: 3, Deposits: 2, NewAccounts: 1, Total: 11_00, Fees: 1_02, FromRollup: 4_00, FromBase: 8_02}, plan)
	s.wantDetail(s.fails(1, protocol.ZeroAmount, "payout alice %s", s.writeFile("bad.csv", rows+"dave,0\ndave,1\nkes1,1\n")), "line 7", "line 9")
	s.fails(1, protocol.InsufficientFunds, "payout alice %s", s.writeFile("dear.csv", fmt.Sprint(rows, "dave,", startRollup)))
	s.wantConfirmed(s.alice, startRollup)
	s.wantBase(s.alice, startBase)

	s.run("payout alice %s --name march", list)
	s.run("payout alice %s", s.writeFile("sorted.csv", strings.Replace(rows, "bob,1\n", "", 1)+"bob,1.00\n"))
	longer := s.writeFile("list.csv", rows+"bob,1\n")
	s.wantDetail(s.fails(1, payout.CheckPayout, "payout alice %s", longer), "--name march", "--new")
	s.fails(1, payout.Changed, "payout alice %s --name march", s.writeFile("list.csv", strings.Replace(rows, "carol,2", "carol,5", 1)))
	s.run("payout alice %s --name march --wait final", longer)
	s.run("payout alice %s", longer)
	s.fails(1, payout.Changed, "payout alice %s", list) // at any age
	s.wantFinal(s.bob, startRollup+3_00)
	s.wantFinal(s.alice, startRollup-5_00)
	s.wantBase(s.alice, startBase-8_02)

	s.run("payout alice %s --new", longer)
	s.final(s.tapped(s.sign(protocol.KindPay, s.carol, s.metro, 1)))
	s.wantFinal(s.alice, startRollup-17_00)
	s.run("payout alice %s", longer) // whose payments the sequencer has forgotten
	s.wantConfirmed(s.alice, startRollup-17_00)
}

// killAndReorgAPayout returns its list, which has 3.00 for bob, and 3.00 for a key with no account.
func (s shell) killAndReorgAPayout() string {
	list := s.writeFile("list.csv", fmt.Sprintf("account,amount\n%s%v,3\n", strings.Repeat("bob,0.01\n", 300), unlisted(1<<40).Key()))
	gateway, held := s.holdingGatewayShowing(startRollup)
	first := s.start("payout alice %s --dir %s --gateway %s", list, s.net.File().Dir(), gateway)
	kept := <-held
	s.until("the deposit", func() bool { return s.tip().Queue.Length == 1 })
	s.fails(3, protocol.Busy, "payout alice %s", list)
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	s.tap(signed{bytes: kept.bytes})
	s.run("reorg --depth %d --orphans drop", min(40, s.tip().Height))
	return list
}

func TestAPayoutThatIsKilledAndReorgedGoesOnWhereItWas(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	s.run("payout alice %s --wait final", s.killAndReorgAPayout())
	s.wantFinal(s.bob, startRollup+3_00)
	s.wantBase(s.alice, startBase-3_00)
}

func TestAPayoutThatIsKilledAndReorgedGoesOnByNameAfterANewOneWasRefused(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	list := s.killAndReorgAPayout()
	s.wantDetail(s.fails(1, payout.CheckPayout, "payout alice %s --new", list), "unfinished", "--name")
	_, name, _ := strings.Cut(s.fails(1, payout.CheckPayout, "payout alice %s", list).Error.Detail, "--name ") // it may repeat either run
	s.run("payout alice %s --name %s --wait final", list, name)
	s.wantFinal(s.bob, startRollup+3_00)
	s.wantBase(s.alice, startBase-3_00)
}

// With so large a bond, the payer's window keeps only its free gaps.
func TestAPayoutRenewsTheDepositsThatAShuffleClosedUnpaid(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.Fees.GapBond = 10 * startBase
	genesis.Params.BlockTime = 500 * time.Millisecond
	s := newWorld(t, devnet.Config{Genesis: genesis}, "base").shell()
	list := s.writeFile("list.csv", "account,amount\n"+strings.Repeat("bob,0.01\n", 400))
	s.run("payout alice %s --top-up", list)
	s.run("reorg --depth %d --orphans shuffle --seed 1", min(40, s.tip().Height))
	s.check(s.tip().Queue.Length < 400, "a shuffle that lost nothing")

	again := s.start("payout alice %s --top-up", list)
	s.waitBlocks(4)
	s.check(s.tip().Queue.Length < 400, "a new order while a reorg could reopen the old one")
	s.skipTo(s.tip().Height + protocol.MaxReorgDepth)
	for again.lines.Decode(new(json.RawMessage)) == nil { // its rows are more than a pipe holds
	}
	s.must(again.process.Wait())
	s.check(s.tip().Queue.Length == 400, s.tip().Queue)
	s.wantBase(s.alice, startBase-4_00)
}

func TestAPayoutSignsTheNextTryOfARowThatWasDeclined(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	list := s.writeFile("list.csv", "account,amount\nbob,5\n")
	gateway, held := s.holdingGatewayShowing(startRollup)
	first := s.start("payout alice %s --dir %s --gateway %s", list, s.net.File().Dir(), gateway)
	<-held
	s.must(first.process.Process.Signal(os.Interrupt))
	first.next("its end", func(line answer) bool { return line.Error.Code == protocol.OutcomeUnknown })
	_ = first.process.Wait()

	s.run("pay alice carol %v", startRollup)
	s.fails(1, protocol.InsufficientFunds, "payout alice %s", list)
	s.run("pay carol alice 20")
	s.run("payout alice %s", list)
	s.run("payout alice %s", list)
	s.wantConfirmed(s.alice, 15_00)
}

func TestADamagedRecordStopsAPayout(t *testing.T) {
	dir := t.TempDir()
	s := newWorld(t, devnet.Config{}, "base").shell().with("KESTREL_WALLET=" + dir)
	list := s.writeFile("list.csv", "account,amount\nbob,3\n")
	s.run("payout alice %s --top-up", list)
	records, _ := filepath.Glob(filepath.Join(dir, "payouts", "*", "*", "*.payout"))
	s.check(len(records) == 1, records)
	whole := []byte(readFile(t, records[0]))
	for _, at := range []int{0, len(whole) / 3, len(whole) - 20} {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 4
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			s.must(os.WriteFile(records[0], damaged, 0o600))
			s.fails(1, protocol.Malformed, "payout alice %s --top-up", list)
		}
	}
	s.wantBase(s.alice, startBase-3_00)
}
