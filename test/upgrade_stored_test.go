package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// storedArchive is described in testdata/README.md.
const storedArchive = "testdata/released.tar.gz"

// storedFacts is what was known when the archive was made.
type storedFacts struct {
	Fares  []storedFare               // the last of them were never posted
	Rollup map[string]protocol.Amount // by name, once all is final
	Cursor string                     // of a watch on metro, from before those last fares
}

type storedFare struct {
	ID       protocol.Hash
	Request  []byte
	Position protocol.Position
}

func (w *world) startAll() {
	w.do("start", "all")
	w.must(w.net.WaitReady(w.ctx))
	w.chain = w.net.File().Chain
	w.connect()
}

// renewSecrets gives the cluster in dir new authorities, certificates and tokens.
func (w *world) renewSecrets(dir string) {
	stored, err := deploy.Load(dir)
	w.must(err)
	donor, err := deploy.Init(w.TempDir(), stored.Layout, testGenesis())
	w.must(err)
	w.must(os.Rename(stored.SequencerKeyPath(), donor.SequencerKeyPath()))
	w.must(os.RemoveAll(filepath.Join(dir, "secrets")))
	w.must(os.Rename(filepath.Join(donor.Dir(), "secrets"), filepath.Join(dir, "secrets")))
	stored.Parties = donor.Parties
	w.must(stored.Extend(stored.Layout)) // which saves it
}

func TestWhatTheFirstReleaseStoredOpensWhole(t *testing.T) {
	w := emptyWorld(t)
	root := t.TempDir()
	dir := filepath.Join(root, "chain")
	w.outside(".", "tar", "-xzf", storedArchive, "-C", root)
	var facts storedFacts
	w.must(json.Unmarshal([]byte(readFile(t, filepath.Join(root, "facts.json"))), &facts))
	w.renewSecrets(dir)
	w.net = devnettest.Create(t, devnet.Config{Dir: dir, Workers: 2, SnapshotAfterBytes: frequentSnapshots})
	w.ctx = untilCrash(w.ctx, w.net)
	w.startAll()

	s := w.shell().with("KESTREL_WALLET=" + filepath.Join(root, "wallet"))
	restoring := s
	restoring.input = readFile(t, filepath.Join(root, "backup.html"))
	restoring.run("key restore phone")
	unposted := facts.Fares[len(facts.Fares)-1]
	s.check(w.tap(signed{bytes: unposted.Request}) == unposted.Position, "another position for a fare that was sent again")
	// The outbox knows the payment that had no answer, so the wallet stops to ask. The balances show that it paid no second time.
	s.fails(1, "check_unanswered", "pay me ferry 4")

	wantWhole := func() {
		t.Helper()
		var fares []signed
		for _, fare := range facts.Fares {
			fares = append(fares, signed{id: fare.ID})
		}
		for i, receipt := range w.final(fares...) {
			s.check(protocol.Position(receipt.GetPosition()) == facts.Fares[i].Position, receipt)
		}
		for name, balance := range facts.Rollup {
			w.until(name+"'s final balance to be "+balance.String(), func() bool {
				said := s.run("balance %s", name)
				var final protocol.Amount
				return json.Unmarshal(said.Final, &final) == nil && said.Proved && final == balance && string(said.Confirmed) == string(said.Final)
			})
		}
		s.start("watch metro --cursor %s", facts.Cursor).event(unposted.ID.String(), "final")
		s.run("replay %s --dir %s", filepath.Join(root, "export.bin"), dir)
		s.run("replay")
		for _, node := range w.net.Nodes() {
			if node.Role != deploy.Gateway {
				w.wantRoot(node.API)
			}
		}
	}
	wantWhole()
	for range 2 {
		w.do("kill", "all")
		w.startAll()
		wantWhole()
		s.run("appoint --upgrade")
	}
	w.untilVersion5Runs()
	wantWhole()
	s.run("claim carol")
	w.wantBase(w.carol, 1011_00)
	ordered := s.run("pay phone metro 7 --sign-only")
	s.check(protocol.Nonce(ordered.Nonce).IsTry(), ordered)
	w.tap(signed{bytes: ordered.Request})
}

// outside runs a program other than Kestrel.
func (w *world) outside(dir, program string, args ...string) {
	w.Helper()
	command := exec.CommandContext(w.ctx, program, args...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		w.Fatalf("%v: %v\n%s", command.Args, err, output)
	}
}
