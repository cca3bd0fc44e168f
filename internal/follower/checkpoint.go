package follower

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/follower/followerpb"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// checkpointVersion changes with the layout of anything in the file (see followerpb.CheckpointHead).
	checkpointVersion = 2
	readBufferSize    = 256 << 10
)

// ErrVersion means that a sound checkpoint was written in a format that this release
// does not know. That is not damage, so the follower stops and leaves the files alone.
var ErrVersion = errors.New("the checkpoint has an unknown format")

// Checkpoint is what a Core needs to start again from its final block. It holds
// no unfinal state: a restart is a reorg of everything above that block.
type Checkpoint struct {
	History *history.Snapshot

	final       settlement.Checkpoint
	finalHeader protocol.Header
	tip         protocol.Header // as in Progress
	position    protocol.Position
	// syncedFrom is as in Core. Without it a provisional Core's history would pass for a whole one.
	syncedFrom *origin
}

// Checkpoint takes a checkpoint, which later blocks do not change.
func (c *Core) Checkpoint() *Checkpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	progress := c.Progress()
	return &Checkpoint{
		History:     c.history.Snapshot(),
		final:       c.final.Clone(),
		finalHeader: c.finalHeader,
		tip:         progress.Tip,
		position:    progress.Position,
		syncedFrom:  c.syncedFrom,
	}
}

// Write writes the checkpoint, followed by its checksum.
func (c *Checkpoint) Write(out io.Writer) error {
	sum := sha256.New()
	err := codec.Write(io.MultiWriter(out, sum), func(w *codec.Writer) {
		w.Bytes(versioned.Marshal(c.head()))
		c.History.Write(w)
		c.final.WritePacked(w)
	})
	if err != nil {
		return fmt.Errorf("writing the checkpoint of block %d: %w", c.finalHeader.Height, err)
	}
	if _, err := out.Write(sum.Sum(nil)); err != nil {
		return fmt.Errorf("writing the checkpoint's checksum: %w", err)
	}
	return nil
}

func (c *Checkpoint) head() *followerpb.CheckpointHead {
	head := &followerpb.CheckpointHead{
		Version:     checkpointVersion,
		FinalHeader: c.finalHeader.Append(nil),
		TipHeader:   c.tip.Append(nil),
		Position:    uint64(c.position),
	}
	if from := c.syncedFrom; from != nil {
		head.SyncedFrom = &followerpb.Origin{Height: uint64(from.Height), Position: uint64(from.Position), Accounts: from.Accounts}
	}
	return head
}

// decodeHead reverses head.
func (c *Checkpoint) decodeHead(encoded []byte, version uint32) error {
	var head followerpb.CheckpointHead
	err := versioned.Unmarshal(encoded, &head, version)
	if err != nil && head.Version != 0 { // the checksum held, so another release wrote this
		return fmt.Errorf("%w: %v", ErrVersion, err)
	}
	if err != nil {
		return fmt.Errorf("decoding its head: %w", err)
	}
	c.finalHeader, err = protocol.DecodeHeader(head.FinalHeader)
	if err != nil {
		return fmt.Errorf("decoding its final header: %w", err)
	}
	c.tip, err = protocol.DecodeHeader(head.TipHeader)
	if err != nil {
		return fmt.Errorf("decoding its tip's header: %w", err)
	}
	c.position = protocol.Position(head.Position)
	if from := head.SyncedFrom; from != nil {
		c.syncedFrom = &origin{Height: protocol.Height(from.Height), Position: protocol.Position(from.Position), Accounts: from.Accounts}
	}
	return nil
}

// DecodeCheckpoint is ReadCheckpoint for one that is in memory.
func DecodeCheckpoint(encoded []byte, genesis *account.Genesis) (*Checkpoint, error) {
	return ReadCheckpoint(bytes.NewReader(encoded), int64(len(encoded)), genesis)
}

// ReadCheckpoint reverses Write. It fails with history.ErrDamaged or ErrVersion, or because the file cannot be read.
func ReadCheckpoint(file io.ReaderAt, size int64, genesis *account.Genesis) (*Checkpoint, error) {
	return readCheckpoint(file, size, checkpointVersion, func(c *Checkpoint, r *codec.Reader) {
		c.History = history.ReadSnapshot(r)
		c.final = settlement.ReadPackedCheckpoint(r, genesis, parallel.EveryCore())
		var first protocol.Height // of the history
		if c.syncedFrom != nil {
			first = c.syncedFrom.Height
		}
		final := c.finalHeader.Height
		if final != c.final.Height || final < first || !c.History.CanRewindTo(uint64(final-first)) {
			r.Fail(errors.New("its parts are of different heights"))
		}
	})
}

// readCheckpoint reads the file twice, so as neither to hold all its bytes nor to decode any unchecked.
func readCheckpoint(from io.ReaderAt, size int64, version uint32, afterHead func(*Checkpoint, *codec.Reader)) (*Checkpoint, error) {
	file := &watchedFile{ReaderAt: from}
	bodySize := max(0, size-sha256.Size)
	sum := sha256.New()
	_, bodyErr := io.Copy(sum, io.NewSectionReader(file, 0, bodySize))
	recorded, sumErr := io.ReadAll(io.NewSectionReader(file, bodySize, sha256.Size))
	err := errors.Join(bodyErr, sumErr)
	if err == nil && !bytes.Equal(sum.Sum(nil), recorded) {
		err = errors.New("it does not match its checksum")
	}
	var c Checkpoint
	if err == nil {
		body := bufio.NewReaderSize(io.NewSectionReader(file, 0, bodySize), readBufferSize)
		err = codec.Read(body, func(r *codec.Reader) {
			r.Fail(c.decodeHead(r.Bytes(), version))
			if r.OK() {
				afterHead(&c, r)
			}
		})
	}
	switch {
	case file.failure != nil:
		return nil, fmt.Errorf("reading the checkpoint: %w", file.failure)
	case errors.Is(err, ErrVersion):
		return nil, err // as it is: it says what was read
	case err != nil:
		return nil, fmt.Errorf("%w: reading the checkpoint: %v", history.ErrDamaged, err)
	}
	return &c, nil
}

// watchedFile remembers a read that failed, which says nothing of what the file holds.
type watchedFile struct {
	io.ReaderAt
	failure error
}

func (f *watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(into, offset)
	if err != nil && !disk.IsDamage(err) {
		f.failure = err
	}
	return n, err // as it is: it may be io.EOF
}
