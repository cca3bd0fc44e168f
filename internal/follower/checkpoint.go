package follower

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/follower/followerpb"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/image"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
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
	// imageVersion names blobs where that has the whole state: an image, each block that is not final, and the history's snapshot.
	// Only a large chain on version 5 is saved so.
	imageVersion   = 3
	readBufferSize = 256 << 10
)

// ErrVersion means that a sound checkpoint was written in a format that this release
// does not know. That is not damage, so the follower stops and leaves the files alone.
var ErrVersion = errors.New("the checkpoint has an unknown format")

// Checkpoint is what a Core needs to start again: its final state and, beside an image, the blocks
// above that. Without those a restart is a reorg of them all (journal/decisions/820).
type Checkpoint struct {
	History *history.Snapshot

	final        settlement.Checkpoint
	stored       *image.Stored  // what that was read from, or nil
	capture      *image.Capture // in its place, if it is to be saved as an image
	named        []blob.Blob    // once that has been attached
	historyBlobs int            // the last of those
	recent       []*keptBlock
	finalHeader  protocol.Header
	tip          protocol.Header // as in Progress
	position     protocol.Position
	// syncedFrom is as in Core. Without it a provisional Core's history would pass for a whole one.
	syncedFrom *origin
}

// Checkpoint takes a checkpoint, which later blocks do not change, and which holds the whole state.
func (c *Core) Checkpoint() *Checkpoint { return c.checkpoint((*image.Image).Whole) }

// nextCheckpoint is Checkpoint for a store, which may save only what has changed. Until version 5 an earlier release may have to read it.
func (c *Core) nextCheckpoint() *Checkpoint {
	if c.final.State.Version5From() == protocol.Never {
		return c.Checkpoint()
	}
	return c.checkpoint((*image.Image).Capture)
}

func (c *Core) checkpoint(capture func(*image.Image) *image.Capture) *Checkpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	progress := c.Progress()
	taken := &Checkpoint{
		History:     c.history.Snapshot(),
		finalHeader: c.finalHeader,
		tip:         progress.Tip,
		position:    progress.Position,
		syncedFrom:  c.syncedFrom,
	}
	if captured := capture(c.image); captured.IsWhole() {
		taken.final = captured.Checkpoint
	} else {
		taken.capture = captured
		taken.recent = slices.Clone(c.recent)
	}
	return taken
}

// saveIn replaces the checkpoint in a directory.
func (c *Checkpoint) saveIn(dir disk.FS, throttle disk.Throttle) error {
	if c.capture == nil {
		return disk.Replace(dir, checkpointFile, throttle, c.Write)
	}
	files, err := openBlobFiles(dir)
	if err != nil {
		return err
	}
	blobs, err := files.newWriter(throttle)
	if err != nil {
		return err
	}
	recent, err := c.saveRecent(blobs)
	var past []blob.Blob
	if err == nil {
		past, err = image.AppendBlobs(nil, blobs, c.History.Write)
	}
	if err == nil {
		c.historyBlobs = len(past)
		err = cmp.Or(blobs.Separate(), c.capture.Attach(blobs, slices.Concat(recent, past)))
	}
	err = errors.Join(err, blobs.Separate())
	c.named = blobs.named
	if err == nil {
		err = disk.Replace(dir, checkpointFile, throttle, c.Write)
	}
	if err != nil {
		return err // as it is: it names the block or the checkpoint
	}
	for i, block := range c.recent {
		block.saved = recent[i]
	}
	return files.keepOnly(c.named)
}

// saveRecent returns a blob for each block, and writes those that the last checkpoint lacked.
func (c *Checkpoint) saveRecent(namer blob.Namer) (saved []blob.Blob, err error) {
	saved = make([]blob.Blob, len(c.recent))
	for i, block := range c.recent {
		saved[i] = block.saved
		if saved[i] == nil {
			saved[i], err = namer.WriteBlob(codec.Encode(block.write))
		}
		if err != nil {
			return nil, fmt.Errorf("storing block %d: %w", block.batches.Height, err)
		}
	}
	return saved, namer.Separate() // as it is: it names the file
}

// readRecent reverses saveRecent.
func (c *Checkpoint) readRecent(saved []blob.Blob, chain protocol.Hash) error {
	c.recent = make([]*keptBlock, len(saved))
	failures := make([]error, len(saved))
	parallel.EveryCore()(len(saved), func(i int) {
		c.recent[i] = &keptBlock{saved: saved[i]}
		failures[i] = codec.Read(blob.NewReader(saved[i:i+1]), func(r *codec.Reader) { c.recent[i].read(r, chain) })
	})
	return cmp.Or(failures...)
}

// Write writes the checkpoint, followed by its checksum.
func (c *Checkpoint) Write(out io.Writer) error {
	sum := sha256.New()
	err := codec.Write(io.MultiWriter(out, sum), func(w *codec.Writer) {
		w.Bytes(versioned.Marshal(c.head()))
		if c.capture == nil {
			c.History.Write(w)
			c.final.WritePacked(w)
			return
		}
		split := len(c.named) - c.historyBlobs
		writeBlobNames(w, c.named[:split])
		writeBlobNames(w, c.named[split:])
		c.capture.Write(w)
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
	if c.capture != nil {
		head.Version = imageVersion
	}
	if from := c.syncedFrom; from != nil {
		head.SyncedFrom = &followerpb.Origin{Height: uint64(from.Height), Position: uint64(from.Position), Accounts: from.Accounts}
	}
	return head
}

// decodeHead reverses head, which may be of any of some versions.
func (c *Checkpoint) decodeHead(encoded []byte, versions []uint32) (version uint32, err error) {
	var head followerpb.CheckpointHead
	for _, version = range versions {
		err = versioned.Unmarshal(encoded, &head, version)
		if head.Version == version {
			break
		}
	}
	if err != nil && head.Version != 0 { // the checksum held, so another release wrote this
		return 0, fmt.Errorf("%w: %v", ErrVersion, err)
	}
	if err != nil {
		return 0, fmt.Errorf("decoding its head: %w", err)
	}
	c.finalHeader, err = protocol.DecodeHeader(head.FinalHeader)
	if err != nil {
		return 0, fmt.Errorf("decoding its final header: %w", err)
	}
	c.tip, err = protocol.DecodeHeader(head.TipHeader)
	if err != nil {
		return 0, fmt.Errorf("decoding its tip's header: %w", err)
	}
	c.position = protocol.Position(head.Position)
	if from := head.SyncedFrom; from != nil {
		c.syncedFrom = &origin{Height: protocol.Height(from.Height), Position: protocol.Position(from.Position), Accounts: from.Accounts}
	}
	return version, nil
}

// DecodeCheckpoint reverses the Write of what Core.Checkpoint took.
func DecodeCheckpoint(encoded []byte, genesis *account.Genesis) (*Checkpoint, error) {
	return readCheckpointIn(nil, bytes.NewReader(encoded), int64(len(encoded)), genesis)
}

// readCheckpointIn reverses saveIn. It fails with history.ErrDamaged or ErrVersion, or because a file cannot be read.
func readCheckpointIn(dir disk.FS, file io.ReaderAt, size int64, genesis *account.Genesis) (*Checkpoint, error) {
	var unread error
	c, err := readCheckpoint(file, size, []uint32{checkpointVersion, imageVersion}, func(c *Checkpoint, version uint32, r *codec.Reader) {
		if version == imageVersion && dir != nil {
			unread = c.readImage(r, dir, genesis)
			r.Fail(unread)
		} else {
			c.History = history.ReadSnapshot(r)
			c.final = settlement.ReadPackedCheckpoint(r, genesis, parallel.EveryCore())
		}
		var first protocol.Height // of the history
		if c.syncedFrom != nil {
			first = c.syncedFrom.Height
		}
		final := c.finalHeader.Height
		if r.OK() && (final != c.final.Height || final < first || !c.History.CanRewindTo(uint64(final-first))) {
			r.Fail(errors.New("its parts are of different heights"))
		}
	})
	if unread != nil {
		return nil, fmt.Errorf("reading the checkpoint: %w", unread)
	}
	return c, err
}

// readImage returns only such a failure as says nothing of what the files hold.
func (c *Checkpoint) readImage(r *codec.Reader, dir disk.FS, genesis *account.Genesis) error {
	files, err := openBlobFiles(dir)
	if err != nil {
		return err
	}
	blobs := files.readNames(r)
	past := blob.NewReader(files.readNames(r))
	var reading errgroup.Group // it has a number for each account, and takes one core for seconds
	reading.Go(func() error { return codec.Read(past, func(r *codec.Reader) { c.History = history.ReadSnapshot(r) }) })
	c.final, c.stored = image.Read(r, &blobs, genesis, parallel.EveryCore())
	r.Fail(reading.Wait())
	if r.OK() {
		r.Fail(c.readRecent(blobs, genesis.Chain))
	}
	return files.failure()
}

// readCheckpoint reads the file twice, so as neither to hold all its bytes nor to decode any unchecked.
func readCheckpoint(from io.ReaderAt, size int64, versions []uint32, afterHead func(c *Checkpoint, version uint32, r *codec.Reader)) (*Checkpoint, error) {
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
			version, err := c.decodeHead(r.Bytes(), versions)
			r.Fail(err)
			if r.OK() {
				afterHead(&c, version, r)
			}
		})
	}
	switch {
	case file.failure() != nil:
		return nil, fmt.Errorf("reading the checkpoint: %w", file.failure())
	case errors.Is(err, ErrVersion):
		return nil, err // as it is: it says what was read
	case err != nil:
		return nil, fmt.Errorf("%w: reading the checkpoint: %v", history.ErrDamaged, err)
	}
	return &c, nil
}

// readFailure remembers a read that failed, which says nothing of what the file holds. Any goroutine may use it.
type readFailure struct{ last atomic.Pointer[error] }

func (f *readFailure) note(err error) {
	if err != nil && !disk.IsDamage(err) {
		f.last.Store(&err)
	}
}

func (f *readFailure) failure() error {
	if last := f.last.Load(); last != nil {
		return *last
	}
	return nil
}

type watchedFile struct {
	io.ReaderAt
	readFailure
}

func (f *watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(into, offset)
	f.note(err)
	return n, err // as it is: it may be io.EOF
}
