package image

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A patch takes a state to a later checkpoint of its chain. It has the new accounts' keys, the rows that differ, run by run,
// and the rest whole. It leaves out the waiting entries, and their keys too, which no root vouches for (journal/decisions/731).

const (
	patchPages = 64
	// runsPerRound are compared, or read, at the same time.
	runsPerRound = 32
)

// CheckPatch fails unless a checkpoint has all the accounts of an older state, and numbers them alike.
func CheckPatch(older *rollup.State, to settlement.Checkpoint) error {
	if to.State.Accounts() < older.Accounts() {
		return fmt.Errorf("it has %d accounts, and an older state %d", to.State.Accounts(), older.Accounts())
	}
	had, _ := older.Parts()
	has, _ := to.State.Parts()
	for i := range protocol.AccountIndex(min(had.Len(), to.State.Accounts())) {
		if ours, theirs := had.Key(i), has.Key(i); ours != theirs && *ours != *theirs {
			return fmt.Errorf("its account %d is %v, and that of an older state %v", i, *theirs, *ours)
		}
	}
	return nil
}

// WritePatch takes what CheckPatch has passed.
func WritePatch(w *codec.Writer, older *rollup.State, to settlement.Checkpoint, run parallel.Runner) {
	oldKeys, oldTable := older.Parts()
	keys, table := to.State.Parts()
	added := max(0, table.Len()-oldKeys.Len())
	w.Len(added)
	keys.WriteKeys(w, oldKeys.Later(), oldKeys.Later()+added)
	w.Len(table.Len())
	for runs := range slices.Chunk(table.Runs(patchPages), runsPerRound) {
		lists := make([][]byte, len(runs))
		run(len(runs), func(n int) {
			lists[n] = codec.Encode(func(w *codec.Writer) { table.WriteRows(w, table.Differences(oldTable, runs[n])) })
		})
		for _, list := range lists {
			w.Bytes(list)
		}
	}
	writeRest(w, to.WithoutQueue())
}

// ReadPatch takes over a clone of the older state. The result shares with that whatever does not differ.
func ReadPatch(r *codec.Reader, older *rollup.State, genesis *account.Genesis, run parallel.Runner) settlement.Checkpoint {
	keys, table := older.Parts()
	keys.ReadKeys(r, r.Uint(), run)
	accounts := readCount(r)
	if accounts < table.Len() || accounts > keys.Len() {
		r.Fail(errors.New("the patch is of another state"))
	}
	if !r.OK() {
		return settlement.Checkpoint{}
	}
	table.Extend(accounts)
	for runs := range slices.Chunk(table.Runs(patchPages), runsPerRound) {
		lists := make([][]byte, len(runs))
		for n := range lists {
			lists[n] = r.Bytes()
		}
		failures := make([]error, len(runs))
		run(len(runs), func(n int) {
			failures[n] = codec.Decode(lists[n], func(r *codec.Reader) { table.ReadRows(r, runs[n]) })
		})
		r.Fail(cmp.Or(failures...))
	}
	return readRest(r, genesis, *keys, *table)
}
