package follower

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	observed = kestrelv1.Stage_STAGE_OBSERVED
	posted   = kestrelv1.Stage_STAGE_POSTED
	final    = kestrelv1.Stage_STAGE_FINAL
	claimed  = kestrelv1.Stage_STAGE_CLAIMED
	reverted = kestrelv1.Stage_STAGE_REVERTED
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// machine is a Core on a disk that can lose power.
type machine struct {
	*Core
	genesis    *account.Genesis
	disk       *disktest.Disk
	past       *history.History
	files      disktest.Disk // of its checkpoint
	checkpoint []byte
}

func newMachine(genesis *account.Genesis) *machine {
	m := &machine{genesis: genesis}
	m.boot(new(disktest.Disk))
	return m
}

func (m *machine) boot(disk *disktest.Disk) {
	m.stop()
	var from *Checkpoint
	var snapshot *history.Snapshot
	if m.checkpoint != nil {
		from = must(readCheckpointIn(&m.files, bytes.NewReader(m.checkpoint), int64(len(m.checkpoint)), m.genesis))
		snapshot = from.History
	}
	m.disk = disk
	m.past = must(history.Open(disk, snapshot))
	m.Core = must(NewCore(m.genesis, from, m.past, parallel.Workers(2)))
}

func (m *machine) stop() {
	if m.past != nil {
		m.Close()
		check(m.past.Close())
		m.past = nil
	}
}

func (m *machine) save() {
	checkpoint := m.nextCheckpoint()
	check(m.past.Sync())
	check(checkpoint.saveIn(&m.files, disk.Throttle{}))
	m.checkpoint = must(disk.ReadFile(&m.files, checkpointFile))
}

// feed plays a base node: it finds the fork, and sends up to limit events.
func (m *machine) feed(w *scenario.World, limit int) {
	for ; limit > 0; limit-- {
		next, known := m.Resume()
		shared := slices.IndexFunc(known, func(hash protocol.Hash) bool {
			next--
			return w.Fork[next].Block.Hash() == hash
		})
		switch {
		case shared > 0:
			check(m.Rewind(next))
		case next < w.Height():
			check(m.Extend(must(protocol.DecodeBlock(w.Genesis.Chain, w.Fork[next+1].Block.Encode()))))
		default:
			return
		}
	}
}

// fact is an event, reduced to what identifies it.
type fact struct {
	id     string
	stage  kestrelv1.Stage
	height uint64
}

func factOf(r *kestrelv1.Receipt, stage kestrelv1.Stage) fact {
	heights := map[kestrelv1.Stage]uint64{
		observed: r.GetQueueHeight(), posted: r.GetBatchHeight(), final: r.GetBatchHeight(), claimed: r.GetClaimHeight(),
	}
	return fact{r.Id, stage, heights[stage]}
}

// subscriber believes a stream, and complains if that leads to a contradiction.
type subscriber struct {
	cursor   string
	standing []fact // told, and not taken back
	finals   []fact

	retractions, voids int
}

func (s *subscriber) handle(message *kestrelv1.WatchResponse) error {
	if message.VoidAbove != nil {
		s.voids++
		s.standing = slices.DeleteFunc(s.standing, func(f fact) bool { return f.height > *message.VoidAbove })
	}
	for _, event := range message.Events {
		last := len(s.standing) - 1
		switch event.Stage {
		case reverted:
			if gone := factOf(event, event.Reverts); last < 0 || s.standing[last] != gone {
				return fmt.Errorf("%v is taken back, but was not the last thing told", gone)
			}
			s.standing = s.standing[:last]
			s.retractions = s.retractions + 1
		case final:
			if !slices.Contains(s.standing, factOf(event, posted)) {
				return fmt.Errorf("%v is final without being posted", event)
			}
			s.finals = append(s.finals, factOf(event, final))
		default:
			s.standing = append(s.standing, factOf(event, event.Stage))
		}
	}
	s.cursor = message.Cursor
	return nil
}

// read takes up to the given number of pages, and reports whether that was all.
func (s *subscriber) read(core *Core, filter Filter, pageSize uint64, pages int) bool {
	for range pages {
		page, err := core.Events(s.cursor, filter, pageSize)
		if errors.Is(err, protocol.Unavailable) {
			return false
		}
		check(err)
		if len(page.Events) > int(pageSize) {
			panic("a page is over its limit")
		}
		check(s.handle(page.WatchResponse))
		if page.CaughtUp {
			return true
		}
	}
	return false
}
