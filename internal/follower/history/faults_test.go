package history

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// owner keeps a history as a follower does, in small segments.
type owner struct {
	*History
	saved  []byte        // the snapshot
	chain  []*modelBlock // on the branch
	synced []*modelBlock // that was then
	seen   []*modelBlock // on any fork, since the last start
	kept   []*modelBlock // on any fork, before the snapshot
}

func (o *owner) start(files disk.FS) (err error) {
	var from *Snapshot
	if o.saved != nil {
		check(codec.Decode(o.saved, func(r *codec.Reader) { from = ReadSnapshot(r) }))
	}
	o.chain = slices.Clone(o.synced)
	o.seen = nil
	o.History, err = open(files, from, smallSegments)
	return err
}

func (o *owner) save() error {
	snapshot := o.Snapshot()
	if err := o.Sync(); err != nil {
		return err
	}
	o.saved = codec.Encode(snapshot.Write)
	o.synced = slices.Clone(o.chain)
	o.kept = append(o.kept, o.seen...)
	o.seen = nil
	return nil
}

// follow takes the history to the tip of a chain, of which all but the last four blocks are final.
func (o *owner) follow(chain []*modelBlock) error {
	shared := 0
	for shared < min(len(chain), len(o.chain)) && chain[shared] == o.chain[shared] {
		shared++
	}
	if shared < len(o.chain) {
		if err := o.Rewind(protocol.Height(shared - 1)); err != nil {
			return err
		}
	}
	for _, block := range chain[shared:] {
		if err := block.addTo(o.History); err != nil {
			return err
		}
	}
	o.chain = slices.Clone(chain)
	o.seen = append(o.seen, chain[shared:]...)
	return o.Finalize(protocol.Height(len(chain)).Minus(5))
}

func (o *owner) audit(random *rand.Rand) error {
	err := o.chain[len(o.chain)-1].audit(o.History, random)
	for _, block := range o.kept {
		err = errors.Join(err, block.auditRecords(o.History, random))
	}
	return err
}

// drawChains returns a chain as it is after each of some steps, of which a quarter are reorgs.
func drawChains(random *rand.Rand, steps int) (chains [][]*modelBlock) {
	chain := []*modelBlock{modelGenesis()}
	for step := range steps {
		if random.IntN(4) == 0 {
			chain = slices.Clone(chain[:max(1, len(chain)-1-random.IntN(3))])
		}
		for len(chain) < step+2 {
			chain = append(chain, chain[len(chain)-1].child(random, []int{0, 1, 30, 150}[random.IntN(4)]))
		}
		chains = append(chains, chain)
	}
	return chains
}

func afterPowerCut(files *disktest.Disk, random *rand.Rand) *disktest.Disk {
	if random.IntN(2) == 0 {
		return files.AfterPowerCut(random)
	}
	return files.AfterUnorderedPowerCut(random.IntN(101), random)
}

func TestEveryAnswerIsRightThroughReorgsCrashesAndPowerCuts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		files := new(disktest.Disk)
		var o owner
		check(o.start(files))
		for step, chain := range drawChains(random, 30) {
			switch fault := random.IntN(8); {
			case fault < 2 && step > 0:
				check(o.save())
			case fault < 4:
				check(o.Close())
				if fault == 2 { // or else only the process ends, and what it wrote is still not synced
					files = afterPowerCut(files, random)
				}
				check(o.start(files))
			}
			err := o.follow(chain)
			if err == nil && step%10 == 9 {
				err = o.audit(random)
			}
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		if len(o.log.open) > maxOpenSegments {
			t.Errorf("%d segments are open", len(o.log.open))
		}
		check(o.Close())
	}
}

// The disk fills up, or fails just once, at each write and sync in turn. Then the power goes.
func TestAFailureAtAnyWriteLosesNothingThatWasSaved(t *testing.T) {
	t.Parallel()
	chains := drawChains(rand.New(rand.NewPCG(3, 3)), 7)
	for failing := int64(1); ; failing++ {
		random := rand.New(rand.NewPCG(uint64(failing), 1))
		var changes atomic.Int64
		files := &disktest.Disk{Fault: func() error {
			if n := changes.Add(1); n == failing || n > failing && failing%2 == 0 {
				return syscall.ENOSPC
			}
			return nil
		}}
		var o owner
		err := o.start(files)
		for step := 0; step < len(chains) && err == nil; step++ {
			if err = o.follow(chains[step]); err == nil && step%3 == 1 {
				err = o.save()
			}
		}
		if failed := changes.Load() >= failing; failed != errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Fatalf("the failure of change %d was reported as %v", failing, err)
		}
		survived := afterPowerCut(files, random)
		if o.History != nil {
			_ = o.Close()
		}
		if err == nil {
			return
		}
		check(o.start(survived))
		if err := errors.Join(o.follow(chains[len(chains)-1]), o.audit(random), o.Close()); err != nil {
			t.Fatalf("after the failure of change %d: %v", failing, err)
		}
	}
}

func TestNoSyncIsBelievedAfterOneHasFailed(t *testing.T) {
	files := new(disktest.Disk)
	h := must(Open(files, nil))
	defer h.Close()
	add(h, 0)
	files.Fault = func() error { return syscall.EIO }
	first := h.Sync()
	files.Fault = nil
	if second := h.Sync(); first == nil || second == nil {
		t.Fatalf("the syncs say %v, and then %v", first, second)
	}
}

// savedHistory returns one that is closed, and the disk that it is on.
func savedHistory(random *rand.Rand) (*owner, *disktest.Disk) {
	files := new(disktest.Disk)
	var o owner
	check(o.start(files))
	for _, chain := range drawChains(random, 9) {
		check(o.follow(chain))
	}
	check(errors.Join(o.save(), o.Close()))
	return &o, files
}

func TestAFlippedBitOrAMissingPartIsNeverAWrongAnswer(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 3))
	o, whole := savedHistory(random)
	for _, name := range append([]string{logDir, ""}, indexNames[:]...) {
		noticed := 0
		for try := range 18 {
			files := whole.Synced()
			file := must(files.Open(branchFile))
			if name != "" {
				dir := must(files.Sub(name))
				names := must(dir.List())
				file = must(dir.Open(names[random.IntN(len(names))]))
			}
			spoilAt(file, random.Int64N(must(file.Size())), try%3)
			err := o.start(files)
			if err == nil {
				err = errors.Join(o.audit(random), o.Close())
			}
			if errors.Is(err, errWrong) || err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage to %q: %v", name, err)
			} else if err != nil {
				noticed++
			}
		}
		if noticed == 0 {
			t.Errorf("no damage to %q was noticed", name)
		}
	}
}

func spoilAt(file disk.File, offset int64, how int) {
	switch how {
	case 0:
		flipped := make([]byte, 1)
		must(file.ReadAt(flipped, offset))
		flipped[0] ^= 1 << (offset % 8)
		must(file.WriteAt(flipped, offset))
	case 1:
		must(file.WriteAt(make([]byte, pageSize), offset/pageSize*pageSize))
	default:
		check(file.Truncate(offset))
	}
}

// flaky is a directory whose opens and reads can fail.
type flaky struct {
	disk.FS
	fault func() error
}

type flakyFile struct {
	disk.File
	fault func() error
}

func (f flaky) Sub(name string) (disk.FS, error) {
	sub, err := f.FS.Sub(name)
	if name == burnsDir { // which has tests of its own
		return sub, err
	}
	return flaky{sub, f.fault}, err
}

func (f flaky) Open(name string) (disk.File, error)         { return f.opened(f.FS.Open(name)) }
func (f flaky) OpenOrCreate(name string) (disk.File, error) { return f.opened(f.FS.OpenOrCreate(name)) }

func (f flaky) opened(file disk.File, err error) (disk.File, error) {
	if fault := f.fault(); fault != nil {
		return nil, fault
	}
	return flakyFile{file, f.fault}, err
}

func (f flakyFile) ReadAt(into []byte, offset int64) (int, error) {
	if err := f.fault(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(into, offset)
}

func TestAReadThatFailsIsNotDamage(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 3))
	o, files := savedHistory(random)
	for failing := int64(1); ; failing += 1 + failing/16 {
		var reads atomic.Int64
		err := o.start(flaky{files, func() error {
			if reads.Add(1) == failing {
				return syscall.EMFILE
			}
			return nil
		}})
		if err == nil {
			err = o.audit(random)
			if reads.Load() < failing {
				check(errors.Join(err, o.Close()))
				return
			}
			check(errors.Join(o.audit(random), o.Close()))
		}
		if !errors.Is(err, syscall.EMFILE) || errors.Is(err, ErrDamaged) || errors.Is(err, errWrong) {
			t.Fatalf("the failure of read %d was reported as %v", failing, err)
		}
	}
}

// That is what lets old segments be dropped, and keeps a start from depending on the chain's age.
func TestAStartNeedsNoOldSegment(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	o, files := savedHistory(random)
	log := must(files.Sub(logDir))
	names := must(log.List())
	for _, name := range names[:len(names)-1] {
		check(log.Remove(name))
	}
	check(o.start(files))
	defer o.Close()
	next := o.chain[len(o.chain)-1].child(random, 100)
	if err := errors.Join(next.addTo(o.History), next.auditRecords(o.History, random)); err != nil || len(names) < 3 {
		t.Fatalf("with the last of %d segments: %v", len(names), err)
	}
}
