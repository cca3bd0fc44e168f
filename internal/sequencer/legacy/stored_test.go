package legacy

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// From leastSavedAccounts on, a release's snapshot names an older state and the changes since, which a restore does again.
// Each archive has such a replica's directory, its chain's genesis, and the header in which that release's base node recorded
// the same final state. journal/decisions/821 says how they were made. Those programs are fixed, so never make them again.
func TestAReleasesLargeStateOpensWithItsChanges(t *testing.T) {
	for _, release := range []string{"8ffac259", "27ebbd79"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			dir := unzip(t, "testdata/large-"+release+".zip")
			genesis, err := account.DecodeGenesis(readFile(t, dir, "genesis.bin"), parallel.Serial)
			must(t, err)
			header, err := protocol.DecodeHeader(readFile(t, dir, "header.bin"))
			must(t, err)

			m := restoredFrom(t, filepath.Join(dir, "replica"), genesis)
			var payments, others, entries int
			for _, stored := range m.finalized.saved.stored.changes {
				var change decodedChange
				must(t, change.load(stored))
				entries += len(change.entries)
				for _, op := range change.ops {
					if op.Kind == protocol.KindPay {
						payments++
					} else if op.Kind != protocol.KindAdvance {
						others++
					}
				}
			}
			if payments < 400 || others == 0 || entries == 0 {
				t.Errorf("its changes have %d payments, %d other requests and %d queue entries", payments, others, entries)
			}
			estate, err := m.Estate()
			must(t, err)
			if got := estate.Final.Commitment(parallel.Serial); got != header.Settled {
				t.Errorf("its final state is %+v, and the chain's %+v", got, header.Settled)
			}
			queue := estate.Final.State.Processed()
			for entry := range estate.Final.State.Waiting() { // which no root covers
				queue = queue.Extend(entry.Height, entry.Request.ID(genesis.Chain))
			}
			if queue != header.Queue {
				t.Errorf("its queue ends at %+v, and the chain's at %+v", queue, header.Queue)
			}
		})
	}
}

func restoredFrom(t *testing.T, dir string, genesis *account.Genesis) *Machine {
	files, found, err := wal.Open(disk.Dir(dir), "sequencer/"+genesis.Chain.String(), 1, 1<<20)
	must(t, err)
	t.Cleanup(func() { files.Close() })
	m := New(genesis, func() []protocol.Signer { return nil }, parallel.Workers(2), inlineAudit(t))
	must(t, files.ReadSnapshot(found.Snapshot.Index, m.Restore))
	return m
}

func unzip(t *testing.T, path string) (dir string) {
	archive, err := zip.OpenReader(path)
	must(t, err)
	defer archive.Close()
	dir = t.TempDir()
	must(t, os.CopyFS(dir, archive))
	return dir
}

func readFile(t *testing.T, dir, name string) []byte {
	content, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err)
	return content
}
