package image

import (
	"cmp"
	"errors"
	"math"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

var errMisfit = errors.New("the state's blobs are not those that it lists")

// Read reverses Attach and Write. It takes its blobs from the front of a snapshot's, and gives nil for a state that came whole.
// It is for a node's own files and its Raft group only.
func Read(r *codec.Reader, blobs *[]blob.Blob, genesis *account.Genesis, run parallel.Runner) (settlement.Checkpoint, *Stored) {
	accounts := readCount(r)
	if accounts == 0 {
		return settlement.ReadPackedCheckpoint(r, genesis, run), nil
	}
	s := readStored(r, blobs)
	tail := readCount(r)
	perRun := max(1, s.pagesPerRun*account.PageSize)
	if accounts > len(genesis.Balances)+s.keyCount+tail || len(s.runs) != (accounts+perRun-1)/perRun || s.turn >= len(s.runs) || s.pagesPerRun == 0 {
		r.Fail(errMisfit)
	}
	keys := genesis.RollupDirectory()
	var table account.Table
	if r.OK() {
		table.Extend(accounts)
		r.Fail(s.load(&keys, &table, run))
		keys.ReadKeys(r, uint64(tail), run)
	}
	return readRest(r, genesis, keys, table), s
}

func readCount(r *codec.Reader) int {
	count := r.Uint()
	if count > math.MaxUint32 {
		r.Fail(errMisfit)
		return 0
	}
	return int(count)
}

func readStored(r *codec.Reader, blobs *[]blob.Blob) *Stored {
	take := func() []blob.Blob {
		count := readCount(r)
		if count > len(*blobs) {
			r.Fail(errMisfit)
			return nil
		}
		taken := (*blobs)[:count:count]
		*blobs = (*blobs)[count:]
		return taken
	}
	s := &Stored{pagesPerRun: readCount(r), turn: readCount(r), owed: readCount(r), keyCount: readCount(r), keys: take()}
	for range r.Each {
		s.runs = append(s.runs, take())
	}
	size := 0
	for _, piece := range s.keys {
		size += piece.Size()
	}
	if size != s.keyCount*protocol.KeySize {
		r.Fail(errMisfit)
	}
	return s
}

// load reads the runs beside the keys, which wait for the disk and for the cores in turn.
func (s *Stored) load(keys *account.Directory, table *account.Table, run parallel.Runner) error {
	runs := table.Runs(s.pagesPerRun)
	failures := make([]error, 1+len(runs))
	run(len(failures), func(job int) {
		if job == 0 {
			failures[job] = codec.Read(blob.NewReader(s.keys).On(run), func(r *codec.Reader) { keys.ReadKeys(r, uint64(s.keyCount), run) })
			return
		}
		failures[job] = codec.Read(blob.NewReader(s.runs[job-1]), func(r *codec.Reader) {
			table.ReadPages(r, runs[job-1])
			table.ReadRows(r, runs[job-1])
		})
	})
	return cmp.Or(failures...)
}

func readRest(r *codec.Reader, genesis *account.Genesis, keys account.Directory, table account.Table) settlement.Checkpoint {
	return settlement.Checkpoint{Height: r.Height(), Batch: r.BatchRef(), State: rollup.FromParts(r, genesis, keys, table)}
}
