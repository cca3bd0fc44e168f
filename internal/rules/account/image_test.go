package account_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/image"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Package image is checked here, where tables of a few pages are packed, and have plain maps to be compared with.

const genesisAccounts = 1500

var (
	smallShape   = image.Shape{LeastAccounts: 2000, KeysPerPiece: 700, PagesPerRun: 2}
	imageGenesis = scenario.Genesis(scenario.Crowd(genesisAccounts), func(g *protocol.Genesis) {
		g.Balances = slices.Repeat([]protocol.Amount{1_000_000}, genesisAccounts)
	})
	twoCores = parallel.Workers(2)
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// imaged is an engine beside a plain map of what it should hold.
type imaged struct {
	*mapped
	engine *settlement.Engine
	image  *image.Image
}

func newImaged(model *mapped, from settlement.Checkpoint, stored *image.Stored) *imaged {
	n := &imaged{mapped: model, engine: settlement.NewEngine(from, twoCores)}
	n.image = image.New(n.engine, stored, smallShape)
	return n
}

func imageKey(i int) (key protocol.Key) {
	binary.BigEndian.PutUint64(key[1:], uint64(i))
	return key
}

// blocks sometimes leaves its changes uncommitted, and numbers keys ahead of their accounts, as waiting deposits do.
func (n *imaged) blocks(t *testing.T, random *rand.Rand, count int) {
	keys, table := n.engine.State.Parts()
	for range count {
		n.table = *table
		n.block(t, random.Uint64())
		n.openOrCloseGap(t, random, protocol.AccountIndex(1020+random.IntN(8)))
		n.pack(random.IntN(20))
		*table = n.table
		for ahead := random.IntN(3); keys.Len() < table.Len()+ahead; {
			keys.Add(new(imageKey(keys.Len())))
		}
		n.engine.Height++
		if random.IntN(4) > 0 {
			n.engine.Commit()
		}
	}
}

// openOrCloseGap has an account's list of plain gaps come and go.
func (m *mapped) openOrCloseGap(t *testing.T, random *rand.Rand, i protocol.AccountIndex) {
	op := protocol.Op{From: i, Nonce: m.accounts[i].plain.Next + 1}
	if gaps := m.accounts[i].plain.Gaps; len(gaps) > 0 {
		op.Nonce = gaps[0].From
	}
	m.pay(t, &op, random)
}

func (m *mapped) expect(t *testing.T, name string, found settlement.Checkpoint) {
	keys, table := found.State.Parts()
	(&mapped{table: *table, accounts: m.accounts}).check(t, name)
	for i := genesisAccounts; i < table.Len(); i++ {
		if at, has := keys.Find(new(imageKey(i))); !has || int(at) != i {
			t.Fatalf("in the %s state key %d is at %d (%v)", name, i, at, has)
		}
	}
}

func writeImage(c *image.Capture) func(io.Writer) error {
	return func(out io.Writer) error {
		if err := c.Attach(out, nil); err != nil {
			return err
		}
		return codec.Write(out, c.Write)
	}
}

func readImage(in io.Reader) (found settlement.Checkpoint, stored *image.Stored, err error) {
	blobs, in, err := blob.Detach(in)
	if err == nil {
		err = codec.Read(in, func(r *codec.Reader) { found, stored = image.Read(r, &blobs, imageGenesis, twoCores) })
	}
	return found, stored, err
}

func snapshotAt(index uint64) wire.Snapshot {
	return wire.Snapshot{Position: wire.Position{Term: 1, Index: index}, Membership: wire.Membership{Members: []wire.Member{{ID: 1}}}}
}

// boot gives index 0 for a disk with no snapshot.
func boot(files disk.FS) (store *wal.Store, index uint64, found settlement.Checkpoint, stored *image.Stored, err error) {
	store, recovered, err := wal.Open(files, "group", 1, 4<<10)
	if err != nil || recovered.Snapshot.Index == 0 {
		return store, 0, settlement.Genesis(imageGenesis), nil, err
	}
	err = store.ReadSnapshot(recovered.Snapshot.Index, func(in io.Reader) (err error) {
		found, stored, err = readImage(in)
		return err
	})
	return store, recovered.Snapshot.Index, found, stored, err
}

// The power is cut before each change to the disk, and the state goes on changing while a snapshot is written.
func TestAnImageIsThatOfTheLastSnapshotOrTheNextAfterAPowerCutAtEachWrite(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 730))
			models := map[uint64]*mapped{0: newMapped(genesisAccounts)}
			var n *imaged
			var store *wal.Store
			var index uint64
			files := new(disktest.Disk)
			start := func() {
				opened, at, found, stored, err := boot(files)
				must(t, err)
				store = opened
				index = at
				n = newImaged(models[at].fork(), found, stored)
			}
			start()
			for step := 0; step < 20 && !t.Failed(); step++ {
				n.blocks(t, random, random.IntN(6))
				capture := n.image.Capture()
				models[index+1] = &mapped{accounts: maps.Clone(n.accounts), changed: map[int]bool{}} // a clone of the table would freeze all its pages
				n.blocks(t, random, 1)
				var cuts []*disktest.Disk
				files.Fault = func() error {
					cuts = append(cuts, files.AfterUnorderedPowerCut(random.IntN(101), random))
					return nil
				}
				must(t, errors.Join(store.SaveSnapshot(snapshotAt(index+1), writeImage(capture)), store.Prune(0, index+1)))
				files.Fault = nil
				for i, cut := range append(cuts, files.Synced()) {
					_, at, found, _, err := boot(cut)
					must(t, err)
					if at < index || i == len(cuts) && at == index {
						t.Fatalf("snapshot %d is left while %d is saved", at, index+1)
					}
					if at > index || i%8 == 0 {
						models[at].expect(t, "restored", found)
					}
				}
				index++
				switch random.IntN(8) {
				case 0:
					files = cuts[random.IntN(len(cuts))]
					start()
				case 1:
					checkTransfer(t, store, index, models[index])
				case 2:
					checkDamage(t, files.Synced(), random, models[index])
				}
			}
		})
	}
}

func checkTransfer(t *testing.T, store *wal.Store, index uint64, model *mapped) {
	var sent bytes.Buffer
	must(t, store.CopySnapshot(index, &sent))
	if _, _, err := readImage(bytes.NewReader(sent.Bytes()[:sent.Len()/2])); err == nil {
		t.Error("half a snapshot is read")
	}
	found, _, err := readImage(&sent)
	must(t, err)
	model.expect(t, "sent", found)
}

// checkDamage spoils each file of blobs in turn. It may have hit nothing that is still named.
func checkDamage(t *testing.T, files *disktest.Disk, random *rand.Rand, model *mapped) {
	names, err := files.List()
	must(t, err)
	for _, name := range names {
		if !strings.HasPrefix(name, "raft-blobs-") {
			continue
		}
		spoilt := files.Synced()
		content, err := disk.ReadFile(spoilt, name)
		must(t, err)
		if random.IntN(2) == 0 {
			must(t, spoilt.Remove(name))
		} else {
			content[random.IntN(len(content))] ^= 1
			must(t, disk.Replace(spoilt, name, disk.Throttle{}, disk.Bytes(content)))
		}
		if _, _, found, _, err := boot(spoilt); err == nil {
			model.expect(t, "spoilt", found)
		} else if !errors.Is(err, wal.ErrCorrupt) && !errors.Is(err, wal.ErrPruned) {
			t.Errorf("with %s spoilt it says %v", name, err)
		}
	}
}

// countingNamer counts what a snapshot writes and names.
type countingNamer struct {
	io.Writer
	written, named, blobs int
}

func (c *countingNamer) WriteBlob(data []byte) (blob.Blob, error) {
	c.written += len(data)
	return blob.InMemory(bytes.Clone(data)), nil
}

func (c *countingNamer) Separate() error { return nil }

func (c *countingNamer) NameBlobs(blobs []blob.Blob) error {
	c.blobs = len(blobs)
	for _, b := range blobs {
		c.named += b.Size()
	}
	return nil
}

func TestASnapshotWritesLittleMoreThanHasChangedAndNamesLittleMoreThanTheState(t *testing.T) {
	t.Parallel()
	const accounts, changed, rowBytes = 40 * account.PageSize, 1000, 6
	random := rand.New(rand.NewPCG(1, 730))
	n := newImaged(nil, settlement.Genesis(imageGenesis), nil)
	keys, table := n.engine.State.Parts()
	for table.Len() < accounts {
		keys.Add(new(imageKey(table.Len())))
		table.Credit(table.Open(), 1_000_000)
	}
	save := func() *countingNamer {
		counts := &countingNamer{Writer: io.Discard}
		must(t, n.image.Capture().Attach(counts, nil))
		return counts
	}
	whole := save().written
	for step := range 100 {
		for range changed {
			table.Credit(protocol.AccountIndex(random.IntN(accounts)), 1)
		}
		if counts := save(); counts.written > (changed+2*account.PageSize)*rowBytes || counts.named > whole+accounts/2*rowBytes {
			t.Fatalf("snapshot %d wrote %d bytes and named %d, of a state of %d", step, counts.written, counts.named, whole)
		}
	}
	if idle := save(); idle.written > 0 {
		t.Errorf("a snapshot wrote %d bytes with nothing changed", idle.written)
	}
}

func TestAPatchLeadsToTheCheckpointAndLeavesTheOlderStateAlone(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 731))
			n := newImaged(newMapped(genesisAccounts), settlement.Genesis(imageGenesis), nil)
			n.blocks(t, random, random.IntN(40))
			older := n.engine.Clone()
			was := n.fork()
			n.blocks(t, random, random.IntN(1<<random.IntN(8)))
			var offered, found settlement.Checkpoint
			must(t, codec.Decode(codec.Encode(n.engine.Write), func(r *codec.Reader) { offered = settlement.ReadCheckpoint(r, imageGenesis) }))
			must(t, image.CheckPatch(older.State, offered))
			patch := codec.Encode(func(w *codec.Writer) { image.WritePatch(w, older.State, offered, twoCores) })
			apply := func(patch []byte) error {
				return codec.Decode(patch, func(r *codec.Reader) { found = image.ReadPatch(r, older.State.Clone(), imageGenesis, twoCores) })
			}
			for range 20 {
				if apply(patch[:random.IntN(len(patch))]) == nil {
					t.Error("a patch that is cut short is read")
				}
				spoilt := bytes.Clone(patch)
				spoilt[random.IntN(len(patch))] ^= 1 << random.IntN(8)
				_ = apply(spoilt) // it must only not panic
			}
			must(t, apply(patch))
			n.expect(t, "patched", found)
			was.expect(t, "older", older)
			if got, want := found.Commitment(twoCores), n.engine.Commit(); got != want {
				t.Errorf("it has %+v, not %+v", got, want)
			}
			same := codec.Encode(func(w *codec.Writer) { image.WritePatch(w, n.engine.State, offered, twoCores) })
			if len(same) > 200 {
				t.Errorf("a patch that changes nothing has %d bytes", len(same))
			}
		})
	}
}

func TestNoPatchLeadsToAnotherHistory(t *testing.T) {
	t.Parallel()
	with := func(numbers ...int) settlement.Checkpoint {
		c := settlement.Genesis(imageGenesis)
		keys, table := c.State.Parts()
		for _, number := range numbers {
			keys.Add(new(imageKey(number)))
			table.Open()
		}
		return c
	}
	if image.CheckPatch(with(1, 2).State, with(1)) == nil || image.CheckPatch(with(1, 2).State, with(1, 3, 2)) == nil {
		t.Error("a checkpoint with other accounts passes")
	}
}
