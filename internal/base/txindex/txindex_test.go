package txindex

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

const testRecipients = 3

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, dir string) *Index {
	x, err := Open(fs, dir, 8<<20, slog.New(slog.DiscardHandler))
	check(t, err)
	t.Cleanup(func() { _ = x.Close() })
	return x
}

// story is the blocks and burns of a chain, drawn at random.
type story struct {
	blocks []*Block
	burns  []Burn
}

func newStory(random *rand.Rand, blocks int) *story {
	s := &story{}
	var unpaid []Burn
	for height := protocol.Height(1); int(height) <= blocks; height++ {
		block := &Block{Height: height}
		for i := range random.IntN(20) {
			at := chain.Inclusion{Height: height, QueueIndex: protocol.QueueIndex(random.Uint32())}
			block.Requests = append(block.Requests, Request{ID: protocol.Hash{30: byte(height), 31: byte(i)}, Inclusion: at})
		}
		for range min(random.IntN(15), len(unpaid)) {
			i := random.IntN(len(unpaid))
			payout := Payout{Payout: chain.Payout{Height: height, Tag: random.Uint64()}, Fingerprint: uint64(random.Uint32())}
			block.Claims = append(block.Claims, Claim{Burn: unpaid[i], Payout: payout})
			unpaid = slices.Delete(unpaid, i, i+1)
		}
		for range random.IntN(20) {
			recipient := protocol.Key{31: byte(random.IntN(testRecipients))}
			burn := Burn{Index: protocol.BurnIndex(len(s.burns)), Recipient: recipient, Exit: random.IntN(3) == 0}
			burn.Sender = protocol.AccountIndex(burn.Index % 2)
			s.burns = append(s.burns, burn)
			unpaid = append(unpaid, burn)
		}
		s.blocks = append(s.blocks, block)
	}
	return s
}

// advance adds a block or some burns, so that either may be far ahead of the other.
func (s *story) advance(t *testing.T, random *rand.Rand, x *Index) (more bool) {
	reach := x.Reach()
	blocks := s.blocks[reach.Height:]
	burns := s.burns[reach.Burns:]
	if len(blocks) > 0 && random.IntN(2) == 0 {
		check(t, x.AddBlock(blocks[0]))
	} else {
		check(t, x.AddBurns(burns[:min(len(burns), random.IntN(15))]))
	}
	return len(blocks)+len(burns) > 0
}

// expect checks every answer against as much of the story as the index says that it has.
func (s *story) expect(t *testing.T, x *Index) {
	t.Helper()
	reach := x.Reach()
	paid := map[protocol.BurnIndex]bool{}
	for _, block := range s.blocks {
		has := block.Height <= reach.Height
		for _, request := range block.Requests {
			at, found, through, err := x.FindRequest(request.ID)
			if err != nil || found != has || found && at != request.Inclusion || through != reach.Height {
				t.Fatalf("at %+v, %+v came back as %+v, %v, %v", reach, request, at, found, err)
			}
		}
		for _, claim := range block.Claims {
			paid[claim.Burn.Index] = has
			payout, found, _, err := x.FindPayout(claim.Burn.Index)
			if err != nil || found != has || found && payout != claim.Payout {
				t.Fatalf("at %+v, %+v came back as %+v, %v, %v", reach, claim, payout, found, err)
			}
		}
	}
	for n := range testRecipients {
		recipient := protocol.Key{31: byte(n)}
		var want, wantExits, got []protocol.BurnIndex
		for _, burn := range s.burns[:reach.Burns] {
			if burn.Recipient == recipient && !paid[burn.Index] {
				want = append(want, burn.Index)
				if burn.Exit && len(wantExits) < 5 {
					wantExits = append(wantExits, burn.Index)
				}
			}
		}
		for page := (Page{More: true}); page.More; {
			var err error
			page, err = x.Burns(recipient, page.Next, 7)
			check(t, err)
			got = append(got, page.Burns...)
		}
		var sent []protocol.BurnIndex
		for page := (Page{More: true}); page.More; {
			var err error
			page, err = x.BurnsBy(1, recipient, page.Next, 7)
			check(t, err)
			sent = append(sent, page.Burns...)
		}
		isOther := func(index protocol.BurnIndex) bool { return s.burns[index].Exit || s.burns[index].Sender != 1 }
		if wantSent := slices.DeleteFunc(slices.Clone(want), isOther); !slices.Equal(sent, wantSent) {
			t.Fatalf("at %+v, key %d has burns %v from account 1, want %v", reach, n, sent, wantSent)
		}
		exits, err := x.Exits(recipient, 5)
		if err != nil || !slices.Equal(got, want) || !slices.Equal(exits.Burns, wantExits) {
			t.Fatalf("at %+v, key %d has burns %v and exits %v (%v), want %v and %v", reach, n, got, exits.Burns, err, want, wantExits)
		}
	}
}

func TestAfterAPowerCutTheIndexIsRightAsFarAsItReaches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := newStory(random, 60)
	fs := vfs.NewCrashableMem()
	x := open(t, fs, "index")
	kept := 0
	for s.advance(t, random, x) {
		switch random.IntN(20) {
		case 0, 1:
			check(t, x.Flush())
		case 2:
			check(t, x.db.Flush())
		case 3:
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			check(t, x.Close())
			x = open(t, fs, "index")
			s.expect(t, x)
			kept += int(x.Reach().Height)
		}
	}
	check(t, x.Close())
	x = open(t, fs, "index")
	s.expect(t, x)
	if int(x.Reach().Height) != len(s.blocks) || kept == 0 {
		t.Errorf("the index reaches %+v after Close, and power cuts left it %d blocks in all", x.Reach(), kept)
	}
}

func TestDamageIsNeverTakenForAnAnswer(t *testing.T) {
	for name, spoil := range map[string]func(path string, content []byte) error{
		"a flipped bit": func(path string, content []byte) error {
			content[len(content)/3] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
		"a short file":   func(path string, content []byte) error { return os.WriteFile(path, content[:len(content)/2], 0o600) },
		"a missing file": func(path string, _ []byte) error { return os.Remove(path) },
	} {
		for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
			t.Run(name+" in "+pattern, func(t *testing.T) {
				random := rand.New(rand.NewPCG(3, 4))
				s := newStory(random, 100)
				dir := t.TempDir()
				x := open(t, vfs.Default, dir)
				for s.advance(t, random, x) {
				}
				check(t, x.Close())
				paths, _ := filepath.Glob(filepath.Join(dir, pattern))
				for _, path := range paths {
					content, err := os.ReadFile(path)
					check(t, errors.Join(err, spoil(path, content)))
				}

				x = open(t, vfs.Default, dir)
				s.readAll(t, x)
				if !x.Damaged() && int(x.Reach().Height) == len(s.blocks) {
					t.Fatal("the damage went unnoticed")
				}
				if x.Damaged() {
					check(t, x.Reset())
				}
				for s.advance(t, random, x) {
				}
				s.expect(t, x)
			})
		}
	}
}

// readAll allows ErrDamaged, but no denial of what the index should have.
func (s *story) readAll(t *testing.T, x *Index) {
	for _, block := range s.blocks[:x.Reach().Height] {
		for _, request := range block.Requests {
			if _, found, _, err := x.FindRequest(request.ID); !found && !errors.Is(err, ErrDamaged) {
				t.Fatalf("request %v is not found: %v", request.ID, err)
			}
		}
		for _, claim := range block.Claims {
			if _, found, _, err := x.FindPayout(claim.Burn.Index); !found && !errors.Is(err, ErrDamaged) {
				t.Fatalf("the payout of burn %d is not found: %v", claim.Burn.Index, err)
			}
		}
	}
	for n := range testRecipients {
		_, _ = x.Burns(protocol.Key{31: byte(n)}, 0, len(s.burns))
	}
}

func TestAPageStepsOverOnlySoManyTombstones(t *testing.T) {
	const paid, limit = 20 * maxSkipped, 8
	x := open(t, vfs.NewMem(), "index")
	burns := make([]Burn, paid+1)
	block := &Block{Height: 1}
	for i := range burns {
		burns[i].Index = protocol.BurnIndex(i)
		block.Claims = append(block.Claims, Claim{Burn: burns[i]})
	}
	block.Claims = block.Claims[:paid]
	check(t, errors.Join(x.AddBurns(burns), x.AddBlock(block)))

	var got []protocol.BurnIndex
	for page := (Page{More: true}); page.More; {
		from := page.Next
		var err error
		page, err = x.Burns(protocol.Key{}, from, limit)
		check(t, err)
		reached := page.Next
		if !page.More {
			reached = paid
		}
		if reached-from > 2*limit+maxSkipped {
			t.Fatalf("one page went from burn %d to burn %d", from, reached)
		}
		got = append(got, page.Burns...)
	}
	if !slices.Equal(got, []protocol.BurnIndex{paid}) {
		t.Errorf("the unpaid burns are %v", got)
	}
}

// fullDisk has no room for a table.
type fullDisk struct{ vfs.FS }

func (d fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestAFullDiskIsAnErrorAndNotAWait(t *testing.T) {
	x := open(t, fullDisk{vfs.NewMem()}, "index")
	check(t, errors.Join(x.AddBlock(&Block{Height: 1}), x.Flush()))
	var err error
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		err = x.AddBlock(&Block{Height: x.Reach().Height + 1})
	}
	if !errors.Is(err, syscall.ENOSPC) || x.Damaged() {
		t.Errorf("adding a block gave %v", err)
	}
}

// A refilled node indexes the whole chain at once, and keeps whatever memory that takes.
func TestBlocksThatChangeNothingTakeNoMemoryAndAreNotIndexedAgain(t *testing.T) {
	const blocks = 20_000
	fs := vfs.NewMem()
	x := open(t, fs, "index")
	before := x.db.Metrics().MemTable.Size
	for height := range protocol.Height(blocks) {
		check(t, x.AddBlock(&Block{Height: height + 1}))
	}
	for x.db.Metrics().Flush.NumInProgress > 0 { // until then its memtable counts beside the next
		time.Sleep(time.Millisecond)
	}
	if after := x.db.Metrics().MemTable.Size; after > before {
		t.Errorf("the memtables grew from %d bytes to %d", before, after)
	}
	check(t, x.Sync(t.Context()))
	if synced, err := readReach(x.db); err != nil || synced.Height != blocks {
		t.Errorf("a sync recorded %+v, %v", synced, err)
	}
	check(t, x.AddBlock(&Block{Height: blocks + 1}))
	check(t, x.Close())
	if reach := open(t, fs, "index").Reach(); reach.Height != blocks+1 {
		t.Errorf("opened again, it reaches %+v", reach)
	}
}

func TestMemtablesDoNotGrowWithTheBlocksThatAreIndexedAtOnce(t *testing.T) {
	x, err := Open(vfs.NewMem(), "index", DefaultCacheBytes, slog.New(slog.DiscardHandler))
	check(t, err)
	defer x.Close()
	for height := protocol.Height(1); height <= 16*flushBlocks; height++ {
		block := &Block{Height: height}
		if height%8 == 0 {
			block.Requests = []Request{{ID: protocol.Hash{byte(height), byte(height >> 8), byte(height >> 16)}}}
		}
		check(t, x.AddBlock(block))
	}
	check(t, x.Sync(t.Context()))
	if size := x.db.Metrics().MemTable.Size; size > 1<<20 {
		t.Errorf("the memtables take %d bytes", size)
	}
}
