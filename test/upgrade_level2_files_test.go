package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/lab/released"
	"github.com/kestrel-transit/kestrel/protocol"
)

// newOldWorld starts a cluster on an earlier release, and returns that program too.
func newOldWorld(t *testing.T, release string, config devnet.Config) (*world, string) {
	w := emptyWorld(t)
	releases, err := released.Find(t.Context(), t.TempDir())
	w.must(err)
	program := filepath.Join(releases, release, "kestrel")
	config.Genesis = testGenesis()
	config.Version4 = true
	config.Workers = 2
	config.SnapshotAfterBytes = 8 << 10
	w.net = devnettest.Create(t, config)
	w.ctx = untilCrash(w.ctx, w.net)
	w.net.SetBinary("all", program)
	w.startAll()
	return w, program
}

func TestTheArchivesAndLiveBackupOfLevel2OpenWhole(t *testing.T) {
	keep := fmt.Sprint("--keep=", time.Duration(protocol.MinDeadline+2*protocol.FinalityDepth)*testBlockTime)
	w, oldProgram := newOldWorld(t, released.Level2, devnet.Config{
		Base: 1, Sequencers: 1, Gateways: 1, Followers: 1,
		Flags: map[string][]string{deploy.Base: {keep, "--archive", t.TempDir(), "--archive", t.TempDir()}, deploy.Follower: {keep}},
	})
	s := w.shell()
	depositAndPrune := func(entry protocol.QueueIndex) {
		w.post(w.sign(protocol.KindDeposit, w.bob, w.bob, 5_00).bytes)
		w.until("that block to be pruned", func() bool {
			_, err := w.base.Reorg(w.ctx, client.Reorg{Depth: 1, Growth: 8})
			w.must(err)
			_, err = w.base.QueueReceipt(w.ctx, entry)
			return errors.Is(err, protocol.Pruned)
		})
	}
	burn := w.sign(protocol.KindBurn, w.carol, w.carol, 2_00)
	w.tap(burn)
	w.final(burn)
	depositAndPrune(0)
	data := w.net.File().DataDir(deploy.Base, 0)
	w.do("kill", "operator") // so that it has seen no block that the backup lacks
	w.do("kill", "follower")
	backup := filepath.Join(t.TempDir(), "backup")
	s.running(oldProgram).run("base 0 --backup %s", backup)
	w.do("kill", "all")
	w.must(os.RemoveAll(data))
	w.must(os.Rename(backup, data))

	w.net.SetBinary("all", devnettest.Binary(t))
	w.startAll()
	s.run("replay") // which reads the first blocks from the archives
	w.post(new(w.claimFor(burn)).Encode(w.chain))
	w.wantBase(w.carol, startBase+2_00)
	depositAndPrune(1) // into archives that the old program marked
	w.wantFinal(w.bob, startRollup+10_00)
	s.run("replay")
}

func TestAWalletAndAPowerCutOfLevel2OpenWhole(t *testing.T) {
	w, oldProgram := newOldWorld(t, released.Level2, devnet.Config{Gateways: 1, Followers: 1})
	s := w.shell().with("KESTREL_PASSPHRASE=correct horse")
	old := s.running(oldProgram)
	old.run("key new me")
	locked := old.run("key new savings --passphrase").Key
	old.run("deposit frank 20 --to savings")
	old.run("deposit frank 20 --to me --wait=final")
	export := filepath.Join(t.TempDir(), "export.bin")
	old.run("replay --export %s", export)
	cursor := old.start("watch metro").next("a cursor", func(line answer) bool { return line.Cursor != "" }).Cursor
	sale := old.run("pay alice metro 3 --order %s", old.run("order").Order)
	refund := old.run("refund %s", sale.ID)
	declined := old.fails(1, protocol.InsufficientFunds, "pay me kiosk 500")
	list := s.writeFile("list.csv", "account,amount\nbob,1\ncarol,2\n")
	old.run("payout alice %s", list)
	unanswered := old.payLiar("pay alice ferry 4")
	w.must(unanswered.process.Process.Kill())
	w.do("kill", "base")
	w.tap(signed{bytes: unanswered.bytes})
	unposted := w.sign(protocol.KindPay, w.carol, w.bob, 1)
	w.tap(unposted)
	w.do("kill", "all")

	w.net.SetBinary("all", devnettest.Binary(t))
	w.startAll()
	w.final(unposted)
	s.run("appoint --upgrade")
	w.untilVersion5Runs()
	s.fails(1, "check_unanswered", "pay alice ferry 4")
	s.check(s.run("pay alice metro 3 --order %s", sale.Order).ID == sale.ID, "another payment of the bill")
	s.check(s.run("pay me kiosk 1 --order %s", declined.Order).Try == 1, "the wallet forgot the try that was declined")
	s.check(s.run("refund %s", sale.ID).ID == refund.ID, "another refund")
	s.run("payout alice %s --wait=final", list)
	s.check(s.run("key show savings").Key == locked, "another key")
	s.run("pay savings kiosk 1 --wait=final")
	w.wantFinal(w.alice, startRollup-7_00)
	w.wantFinal(w.metro, startRollup)
	s.start("watch metro --cursor %s", cursor).event(sale.ID, "final")
	s.run("replay %s", export)
}
