package test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// clusterFacts is what was known when a release's cluster was stored. testdata/README.md describes the archives.
type clusterFacts struct {
	Rides    []storedRide               // the last of them were never posted
	Declined [][]byte                   // tries that a later top-up would cover. The last was never posted
	Rollup   map[string]protocol.Amount // by name, once all is final
	Cursor   string                     // of a watch on metro, from before the unposted rides
}

type storedRide struct {
	ID       protocol.Hash
	Ticket   []byte
	Attempt  client.Attempt
	Position protocol.Position
}

func TestEachReleasesClusterOpensWhole(t *testing.T) {
	for _, release := range []string{"8ffac259", "27ebbd79"} {
		t.Run(release, func(t *testing.T) {
			w := emptyWorld(t)
			root := t.TempDir()
			dir := filepath.Join(root, "chain")
			w.outside(".", "tar", "-xzf", "testdata/"+release+".tar.gz", "-C", root)
			var facts clusterFacts
			w.must(json.Unmarshal([]byte(readFile(t, filepath.Join(root, "facts.json"))), &facts))
			w.renewSecrets(dir)
			w.net = devnettest.Create(t, devnet.Config{Dir: dir, Workers: 2, SnapshotAfterBytes: frequentSnapshots})
			w.ctx = untilCrash(w.ctx, w.net)
			w.startAll()
			s := w.shell()

			w.wantWhole(facts)
			w.do("kill", "all")
			w.startAll()
			w.wantWhole(facts)

			s.start("watch metro --cursor %s", facts.Cursor).event(facts.Rides[len(facts.Rides)-1].ID.String(), "final")
			s.run("replay %s", filepath.Join(root, "export.bin"))
			s.run("claim carol")
			w.wantBase(w.carol, 1011_00)
			s.run("pay alice metro 7 --wait=final")
			s.run("replay")

			s.run("appoint --upgrade")
			from := s.chainState().FinalMandate.Version5From
			w.until("protocol 5 to be final", func() bool { return w.tip().Settled.Clock > from })
			for _, ride := range facts.Rides {
				position, err := w.gate.Admit(w.ctx, ride.Ticket, ride.Attempt)
				s.check(err == nil && position == ride.Position, "the attempt that opened the gate, on protocol 5")
			}
			s.run("pay alice metro 7 --wait=final")
			for _, address := range w.net.File().SequencerAPIs() {
				w.wantRoot(address)
			}
		})
	}
}

// wantWhole checks that every verdict of the old release stands, and that every node has the chain's state.
func (w *world) wantWhole(facts clusterFacts) {
	w.Helper()
	s := w.shell()
	for _, ride := range []storedRide{facts.Rides[len(facts.Rides)-1], facts.Rides[0]} {
		position, err := w.gate.Admit(w.ctx, ride.Ticket, ride.Attempt)
		w.must(err)
		s.check(position == ride.Position, "another position for the attempt that opened the gate")
	}
	var rides []signed
	for _, ride := range facts.Rides {
		rides = append(rides, signed{id: ride.ID})
	}
	for i, receipt := range w.final(rides...) {
		s.check(protocol.Position(receipt.GetPosition()) == facts.Rides[i].Position, receipt)
	}
	for name, balance := range facts.Rollup {
		w.until(name+"'s final balance to be "+balance.String(), func() bool {
			said := s.run("balance %s", name)
			var final protocol.Amount
			return json.Unmarshal(said.Final, &final) == nil && said.Proved && final == balance && string(said.Confirmed) == string(said.Final)
		})
	}
	for _, try := range facts.Declined {
		_, err := w.gate.Tap(w.ctx, try)
		w.wantCode("a declined try, once its payer has the money", err, protocol.Declined)
	}
	for _, node := range w.net.Nodes() {
		if node.Role != deploy.Gateway {
			w.wantRoot(node.API)
		}
	}
}
