package follower

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/image"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// So every follower that these tests run on version 5 saves an image.
func init() { image.Usual = image.Shape{LeastAccounts: 1, KeysPerPiece: 2, PagesPerRun: 1} }

// imagedFollower opens an account and tops up another in each block, and saves as a store does.
type imagedFollower struct {
	*machine
	files  *disktest.Disk // of its checkpoint. The history has another, to which it also writes in the background
	world  *scenario.World
	random *rand.Rand
}

func newImagedFollower() *imagedFollower {
	genesis := scenario.Genesis(scenario.Crowd(100), scenario.Scaled(2, 1), scenario.WithVersion5(1), func(g *protocol.Genesis) { g.Keys[0] = scenario.Alice.Key() })
	return &imagedFollower{machine: newMachine(genesis), files: new(disktest.Disk), world: scenario.NewWorld(genesis), random: rand.New(rand.NewPCG(1, 730))}
}

func (f *imagedFollower) grow(blocks int) {
	for range blocks {
		height := f.world.Height()
		for i, to := range []protocol.Key{f.genesis.Keys[1+f.random.IntN(99)], scenario.Signer(string(rune(height))).Key()} {
			deposit := protocol.Request{Kind: protocol.KindDeposit, To: to, Amount: 5, Nonce: protocol.Nonce(2*int(height) + i), Expiry: height + 10}
			f.world.Chain.Submit(scenario.Sign(f.genesis.Chain, scenario.Alice, deposit))
		}
		must(f.world.Mine())
	}
	f.feed(f.world, 1000)
}

func (f *imagedFollower) load(files disk.FS) (*Checkpoint, error) {
	return loadCheckpoint(files, checkpointFile, f.genesis, readCheckpointIn)
}

func (f *imagedFollower) expectSound(t *testing.T, c *Checkpoint) {
	t.Helper()
	want := f.world.Fork[c.finalHeader.Height].Engine.Clone()
	if !bytes.Equal(codec.Encode(c.final.Write), codec.Encode(want.Write)) {
		t.Fatalf("the state after block %d is not the chain's", c.finalHeader.Height)
	}
	posted := c.final.State.Clone()
	redo(posted, c.recent, parallel.Serial)
	if !bytes.Equal(codec.Encode(posted.Write), codec.Encode(f.world.Fork[c.tip.Height].Engine.State.Write)) {
		t.Fatalf("its %d blocks do not lead to the state after block %d", len(c.recent), c.tip.Height)
	}
}

func (f *imagedFollower) saveImage() error {
	checkpoint := f.nextCheckpoint()
	check(f.past.Sync())
	return checkpoint.saveIn(f.files, disk.Throttle{})
}

func TestACheckpointsImageOutlivesAPowerCutOrAFailureAtEachWrite(t *testing.T) {
	t.Parallel()
	f := newImagedFollower()
	defer f.stop()
	f.grow(20)
	check(f.saveImage())
	for round := range 25 {
		saved := must(f.load(f.files.Synced())).finalHeader.Height
		f.grow(1 + f.random.IntN(3))
		var cuts []*disktest.Disk
		failAt := f.random.IntN(40)
		checkpoint := f.nextCheckpoint()
		check(f.past.Sync())
		f.files.Fault = func() error {
			cuts = append(cuts, f.files.AfterUnorderedPowerCut(f.random.IntN(101), f.random))
			if len(cuts) == failAt {
				return syscall.EMFILE
			}
			return nil
		}
		err := checkpoint.saveIn(f.files, disk.Throttle{})
		f.files.Fault = nil
		for i, cut := range append(cuts, f.files.Synced()) {
			found := must(f.load(cut))
			f.expectSound(t, found)
			if height := found.finalHeader.Height; height < saved || i == len(cuts) && err == nil && height != f.finalHeader.Height {
				t.Fatalf("block %d is left while %d is saved over %d", height, f.finalHeader.Height, saved)
			}
		}
		if round%4 == 3 {
			f.stop()
			f.files = cuts[f.random.IntN(len(cuts))]
			from := must(f.load(f.files))
			f.past = must(history.Open(f.disk, from.History))
			f.Core = must(NewCore(f.genesis, from, f.past, parallel.Serial))
		}
	}
	check(f.saveImage())
	files := must(must(f.files.Sub(imageDir)).List())
	if accounts := f.final.State.Accounts(); accounts < 130 || len(files) > (accounts-100)/2+10 {
		t.Errorf("%d accounts take %d files", accounts, len(files))
	}
}

// unreadable is a directory whose image cannot be opened for now.
type unreadable struct{ disk.FS }

func (u unreadable) Sub(name string) (disk.FS, error) {
	return unreadableImage{must(u.FS.Sub(name))}, nil
}

type unreadableImage struct{ disk.FS }

func (unreadableImage) Open(string) (disk.File, error) { return nil, syscall.EMFILE }

func TestALostOrFalsePieceOfAnImageIsDamageAndAFailedReadIsNot(t *testing.T) {
	t.Parallel()
	f := newImagedFollower()
	defer f.stop()
	for range 8 {
		f.grow(3)
		check(f.saveImage())
	}
	for _, name := range must(must(f.files.Sub(imageDir)).List()) {
		for what, spoil := range map[string]func(files disk.FS, content []byte) error{
			"lost": func(files disk.FS, _ []byte) error { return files.Remove(name) },
			"cut short": func(files disk.FS, content []byte) error {
				return disk.Replace(files, name, disk.Throttle{}, disk.Bytes(content[1:]))
			},
			"false": func(files disk.FS, content []byte) error {
				content[len(content)-1] ^= 1
				return disk.Replace(files, name, disk.Throttle{}, disk.Bytes(content))
			},
		} {
			spoilt := f.files.Synced()
			files := must(spoilt.Sub(imageDir))
			check(spoil(files, must(disk.ReadFile(files, name))))
			if _, err := f.load(spoilt); !errors.Is(err, history.ErrDamaged) {
				t.Errorf("with file %s %s it says %v", name, what, err)
			}
		}
	}
	if _, err := f.load(unreadable{f.files}); !errors.Is(err, syscall.EMFILE) || errors.Is(err, history.ErrDamaged) {
		t.Errorf("with no file to spare it says %v", err)
	}
}
