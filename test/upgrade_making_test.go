package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// storeWithLastRelease writes storedArchive. Nothing of this tree's writes a file in it but facts.json.
func (w *world) storeWithLastRelease() {
	root := w.TempDir()
	program := filepath.Join(w.releases(), "kestrel")
	s := w.initWithLastRelease(program, root)
	w.net.SetBinary("all", program)
	w.startAll()

	facts := storedFacts{Rollup: map[string]protocol.Amount{"alice": 100_00, "metro": 100_00}}
	tap := func(fares int) {
		for range fares {
			fare := w.sign(protocol.KindPay, w.alice, w.metro, 1)
			facts.Fares = append(facts.Fares, storedFare{ID: fare.id, Request: fare.bytes, Position: w.tap(fare)})
			facts.Rollup["alice"]--
			facts.Rollup["metro"]++
		}
	}
	w.outside("../web", "npx", "tsx", "test/save-backup.ts", "http://"+w.api("follower:0"), filepath.Join(root, "backup.html"))
	phone := s.with("KESTREL_WALLET=" + w.TempDir())
	phone.input = readFile(w.T, filepath.Join(root, "backup.html"))
	s.run("deposit frank 7 --to %s", phone.run("key restore phone").Key)
	facts.Rollup["phone"] = 7_00
	s.run("key new me")
	s.run("deposit frank 20 --to me --wait=final")
	s.run("withdraw carol 5")
	tap(300)
	s.run("pay me metro 1 --wait=final")
	s.run("replay --export %s", filepath.Join(root, "export.bin"))
	facts.Cursor = s.start("watch metro").next("a cursor", func(line answer) bool { return line.Cursor != "" }).Cursor

	s.run("withdraw carol 6 --wait=posted")
	facts.Rollup["carol"] = 89_00
	s.run("deposit bob 3")
	s.run("force pay bob erin 2")
	facts.Rollup["bob"] = 101_00
	facts.Rollup["erin"] = 102_00
	unanswered := s.payLiar("pay me ferry 4")
	w.must(unanswered.process.Process.Kill())
	w.tap(signed{bytes: unanswered.bytes})
	facts.Rollup["me"] = 15_00
	facts.Rollup["metro"] += 1_00
	facts.Rollup["ferry"] = 104_00
	w.do("kill", "base")
	tap(20)
	w.do("kill", "all")
	w.must(w.net.Close())

	encoded, err := json.Marshal(facts)
	w.must(err)
	w.must(os.WriteFile(filepath.Join(root, "facts.json"), encoded, 0o644))
	w.outside(".", "tar", "--sparse", "--owner=0", "--group=0", "-czf", storedArchive, "-C", root, "chain/cluster.json", "chain/genesis.bin",
		"chain/secrets/operator/sequencer.key", "chain/data", "wallet", "export.bin", "backup.html", "facts.json")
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

// initWithLastRelease has that program make a chain under root, and starts no node.
func (w *world) initWithLastRelease(program, root string) shell {
	dir := filepath.Join(root, "chain")
	s := w.laptop().running(program).with("KESTREL_DIR=" + dir).with("KESTREL_WALLET=" + filepath.Join(root, "wallet"))
	s.run("init --development --block-time 50ms --deadline 900 --gateways 127.0.0.1:9403 --followers 127.0.0.1:9404 " +
		"--base 127.0.0.1:9400,127.0.0.1:9401,127.0.0.1:9402 --sequencers 127.0.0.1:9405,127.0.0.1:9406,127.0.0.1:9407")
	w.net = devnettest.Create(w, devnet.Config{Dir: dir, SnapshotAfterBytes: frequentSnapshots})
	return s
}
