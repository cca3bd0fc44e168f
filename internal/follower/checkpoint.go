package follower

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

const readBufferSize = 256 << 10

// Checkpoint is what a Core needs to start again from its final block. It holds
// no unfinal state: a restart is a reorg of everything above that block.
type Checkpoint struct {
	History *history.Snapshot

	final    settlement.Checkpoint
	anchor   protocol.Header
	tip      protocol.Header // as in Progress
	position protocol.Position
	// verdicts spares a restart two minutes of signatures, which are most of its work.
	verdicts map[protocol.BatchRef][]bool
	// inherited is as in Core. Without it a stand-in's history would pass for a whole one.
	inherited *origin
}

// Checkpoint takes a checkpoint, which later blocks do not change.
func (c *Core) Checkpoint() *Checkpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	progress := c.Progress()
	return &Checkpoint{History: c.history.Snapshot(), final: c.final.Clone(), anchor: c.anchor, tip: progress.Tip, position: progress.Position, verdicts: c.verdicts.saved(), inherited: c.inherited}
}

// Write writes the checkpoint, followed by its checksum.
func (c *Checkpoint) Write(out io.Writer) error {
	sum := sha256.New()
	err := codec.Write(io.MultiWriter(out, sum), func(w *codec.Writer) {
		c.History.Write(w)
		c.final.Write(w)
		w.Header(&c.anchor)
		w.Header(&c.tip)
		w.Uint(uint64(c.position))
		writeVerdicts(w, c.verdicts)
		if from := c.inherited; from != nil {
			w.Uint(uint64(from.Height))
			w.Uint(uint64(from.Position))
			w.Uint(from.Accounts)
		}
	})
	if err == nil {
		_, err = out.Write(sum.Sum(nil))
	}
	return err
}

// DecodeCheckpoint is ReadCheckpoint for one that is in memory.
func DecodeCheckpoint(encoded []byte, genesis *account.Genesis) (*Checkpoint, error) {
	return ReadCheckpoint(bytes.NewReader(encoded), int64(len(encoded)), genesis)
}

// ReadCheckpoint reverses Write, or fails with history.ErrDamaged. It reads the
// file twice, so as neither to hold all its bytes nor to decode any unchecked.
func ReadCheckpoint(file io.ReaderAt, size int64, genesis *account.Genesis) (*Checkpoint, error) {
	bodySize := max(0, size-sha256.Size)
	sum := sha256.New()
	_, bodyErr := io.Copy(sum, io.NewSectionReader(file, 0, bodySize))
	recorded, sumErr := io.ReadAll(io.NewSectionReader(file, bodySize, sha256.Size))
	if err := errors.Join(bodyErr, sumErr); err != nil {
		return nil, fmt.Errorf("%w: reading the checkpoint: %v", history.ErrDamaged, err)
	}
	if !bytes.Equal(sum.Sum(nil), recorded) {
		return nil, fmt.Errorf("%w: the checkpoint does not match its checksum", history.ErrDamaged)
	}
	var c Checkpoint
	body := bufio.NewReaderSize(io.NewSectionReader(file, 0, bodySize), readBufferSize)
	err := codec.Read(body, func(r *codec.Reader) {
		c = Checkpoint{
			History: history.ReadSnapshot(r), final: settlement.ReadCheckpoint(r, genesis),
			anchor: r.Header(), tip: r.Header(), position: protocol.Position(r.Uint()), verdicts: readVerdicts(r),
		}
		var first protocol.Height
		if r.More() {
			c.inherited = &origin{Height: r.Height(), Position: protocol.Position(r.Uint()), Accounts: r.Uint()}
			first = c.inherited.Height
		}
		if c.anchor.Height != c.final.Height || c.anchor.Height < first || !c.History.CanRewindTo(uint64(c.anchor.Height-first)) {
			r.Fail(errors.New("its parts are of different heights"))
		}
	})
	if err != nil {
		return nil, fmt.Errorf("%w: reading the checkpoint: %v", history.ErrDamaged, err)
	}
	return &c, nil
}
