package follower

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The program of level 1 has files of other names, and shares only the burn log and the final mark with this one.
// A follower converts them when it first starts, and leaves them as they are, so that the old program can go on from
// them. Once the chain has an appointment, which that program cannot follow, it marks the directory and deletes them.
// journal/decisions/198 has the reasons.
const (
	level1Checkpoint        = "checkpoint"
	level1CheckpointVersion = 1

	headersPerFetch = 256
	headersInFlight = 16
)

// raiseFormatFor must come before a Core is given a block.
func (f *follower) raiseFormatFor(block *protocol.Block) error {
	isAppointment := func(tx *protocol.Tx) bool { return tx.Appointment != nil }
	if f.directory.Format() == diskFormats.Newest || !slices.ContainsFunc(block.Txs, isAppointment) {
		return nil
	}
	return f.raiseFormat(block.Height + 1)
}

// raiseFormat must come before a Core is made from a genesis or from a base node's checkpoint.
func (f *follower) raiseFormat(ordersFrom protocol.Height) error {
	if ordersFrom == protocol.Never && f.directory.Format() == diskFormats.Oldest {
		return nil
	}
	if err := f.directory.Raise(diskFormats.Newest); err != nil {
		return err // as it is: it names the directory
	}
	for _, name := range append([]string{level1Checkpoint, level1Checkpoint + ".tmp"}, history.Level1Files...) {
		if err := disk.Dir(f.Dir).RemoveAll(name); err != nil {
			return fmt.Errorf("deleting the last release's files: %w", err)
		}
	}
	return nil
}

// convertIfNeeded converts a directory that has a checkpoint of level 1, and no other.
func (f *follower) convertIfNeeded(ctx context.Context) error {
	dir := disk.Dir(f.Dir)
	names, err := dir.List()
	if err != nil || slices.Contains(names, checkpointFile) || !slices.Contains(names, level1Checkpoint) {
		return err // as it is: it names the directory
	}
	if err := checkRoomToConvert(dir); err != nil {
		return err
	}
	if err := f.askTip(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	f.log.Info("converting the history of the last release")
	return convert(ctx, dir, f.Genesis, f.headers(ctx))
}

// checkRoomToConvert allows the new files three fifths of what the old ones take, less what an earlier try has written.
func checkRoomToConvert(dir disk.Dir) error {
	all, err := sizeUnder(dir, ".")
	if err != nil {
		return err
	}
	old, err := sizeUnder(dir, append([]string{level1Checkpoint}, history.Level1Files...)...)
	if err != nil {
		return err
	}
	free, err := dir.FreeBytes()
	if err != nil {
		return fmt.Errorf("looking for room to convert the history: %w", err)
	}
	if needed := old*6/10 - min(old*6/10, all-old); free < needed {
		return fmt.Errorf("converting the history in %s needs %d MiB, and %d are free: enlarge the disk, or go back to the last release", dir, needed>>20, free>>20)
	}
	return nil
}

func sizeUnder(dir disk.Dir, names ...string) (size uint64, err error) {
	for _, name := range names {
		err := filepath.Walk(filepath.Join(string(dir), name), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				size += uint64(info.Size())
			} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
				return nil
			}
			return err
		})
		if err != nil {
			return 0, fmt.Errorf("measuring the history: %w", err)
		}
	}
	return size, nil
}

// convert ends by writing the new checkpoint, so a crash before that has it run again.
func convert(ctx context.Context, dir disk.FS, genesis *account.Genesis, header func(protocol.Height) (protocol.Header, error)) error {
	checkpoint, err := loadCheckpoint(dir, level1Checkpoint, genesis, readLevel1Checkpoint)
	if err != nil {
		return err
	}
	past, err := history.Convert(ctx, dir, history.Level1{Genesis: genesis.Genesis, Final: &checkpoint.finalHeader, State: checkpoint.final.State, Header: header})
	if err != nil {
		return fmt.Errorf("converting the history: %w", err)
	}
	checkpoint.History = past.Snapshot()
	if err := errors.Join(past.Sync(), past.Close()); err != nil {
		return fmt.Errorf("saving the converted history: %w", err)
	}
	return disk.Replace(dir, checkpointFile, disk.Throttle{}, checkpoint.Write)
}

func readLevel1Checkpoint(_ disk.FS, file io.ReaderAt, size int64, genesis *account.Genesis) (*Checkpoint, error) {
	return readCheckpoint(file, size, []uint32{level1CheckpointVersion}, func(c *Checkpoint, _ uint32, r *codec.Reader) {
		history.SkipLevel1Snapshot(r)
		c.final = settlement.ReadCheckpoint(r, genesis)
	})
}

// headers returns a source of the base chain's headers, for a caller that mostly asks for the next.
func (f *follower) headers(ctx context.Context) func(protocol.Height) (protocol.Header, error) {
	var first protocol.Height
	var fetched []protocol.Header
	return func(height protocol.Height) (protocol.Header, error) {
		if height < first || height >= first+protocol.Height(len(fetched)) {
			first = height
			fetched = make([]protocol.Header, headersPerFetch)
			calls, ctx := errgroup.WithContext(ctx)
			calls.SetLimit(headersInFlight)
			for i := range min(headersPerFetch, (f.freshness.baseTip().Height + 1).Minus(first)) {
				calls.Go(func() (err error) {
					fetched[i], err = f.base.Header(ctx, first+i)
					return err // as it is: it is wrapped below
				})
			}
			if err := calls.Wait(); err != nil {
				return protocol.Header{}, fmt.Errorf("fetching the times of the blocks from %d: %w", first, err)
			}
		}
		return fetched[height-first], nil
	}
}
