package test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

var storeRelease = flag.String("store", "", "`commit,program,port`: write testdata/COMMIT.tar.gz with that release's program")

// Nothing of this tree's writes a file in the archive but facts.json.
func TestStoreARelease(t *testing.T) {
	words := strings.Split(*storeRelease, ",")
	if len(words) != 3 {
		t.Skip("it is a tool")
	}
	w := emptyWorld(t)
	root := t.TempDir()
	dir := filepath.Join(root, "chain")
	s := w.laptop().running(words[1]).with("KESTREL_DIR=" + dir)
	s.run("%s", strings.ReplaceAll("init --development --block-time 50ms --deadline 900 --gateways @3 --followers @4 --base @0,@1,@2 --sequencers @5,@6,@7",
		"@", fmt.Sprint("127.0.0.1:", words[2][:len(words[2])-1])))
	w.net = devnettest.Create(w, devnet.Config{Dir: dir, SnapshotAfterBytes: frequentSnapshots})
	w.net.SetBinary("all", words[1])
	w.startAll()

	facts := clusterFacts{Rollup: map[string]protocol.Amount{"alice": 100_00, "metro": 100_00}}
	order := protocol.NewOrder(w.tip().Height, 1)
	ride := func(count int) {
		for range count {
			order = order.Next()
			fare := w.signTry(w.alice, 1, order, 0)
			attempt := client.NewAttempt()
			position, err := w.gate.Admit(w.ctx, fare.ticket(), attempt)
			w.must(err)
			facts.Rides = append(facts.Rides, storedRide{ID: fare.id, Ticket: fare.ticket(), Attempt: attempt, Position: position})
			facts.Rollup["alice"]--
			facts.Rollup["metro"]++
		}
	}
	decline := func(payer *rider) {
		try := w.signTry(payer, 102_00, order, 0)
		_, err := w.gate.Tap(w.ctx, try.bytes)
		w.wantCode("a try for too much", err, protocol.InsufficientFunds)
		facts.Declined = append(facts.Declined, try.bytes)
	}
	decline(namedRider("dave"))
	s.run("key new me")
	s.run("deposit frank 20 --to me")
	s.run("deposit frank 5 --to dave --wait=final")
	facts.Rollup["dave"] = 105_00
	s.run("withdraw carol 5")
	ride(300)
	sale := s.run("pay me metro 1 --wait=final")
	s.run("refund %s --wait=final", sale.ID)
	s.run("replay --export %s", filepath.Join(root, "export.bin"))
	facts.Cursor = s.start("watch metro").next("a cursor", func(line answer) bool { return line.Cursor != "" }).Cursor

	s.run("withdraw carol 6 --wait=posted")
	facts.Rollup["carol"] = 89_00
	s.run("deposit bob 5")
	s.run("force pay frank erin 2")
	facts.Rollup["bob"] = 105_00
	facts.Rollup["frank"] = 98_00
	facts.Rollup["erin"] = 102_00
	w.do("stop", "base:2")
	w.do("kill", "base")
	decline(w.bob)
	ride(20)
	w.do("stop", "sequencer:2")
	w.do("kill", "all")
	w.must(w.net.Close())

	encoded, err := json.Marshal(facts)
	w.must(err)
	w.must(os.WriteFile(filepath.Join(root, "facts.json"), encoded, 0o644))
	w.outside(".", "tar", "--sparse", "--owner=0", "--group=0", "-czf", "testdata/"+words[0]+".tar.gz", "-C", root, "chain/cluster.json", "chain/genesis.bin",
		"chain/secrets/operator/sequencer.key", "chain/data", "export.bin", "facts.json")
}
