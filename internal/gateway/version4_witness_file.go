package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// noteInterval is how far a witness's file may be behind, unless the machine loses power. No tap waits for it, and it is not synced.
const noteInterval = 100 * time.Millisecond

// witnessFile lets a witness outlast a restart. It is less than a sector, and is overwritten in place.
// A gateway serves without it, as a new one must.
type witnessFile struct {
	dir   string
	chain protocol.Hash
}

func (f witnessFile) path() string { return filepath.Join(f.dir, "heard") }

func (f witnessFile) encode(w witness) (record []byte) {
	var wentBack uint64
	if w.wentBack {
		wentBack = 1
	}
	for _, field := range []uint64{w.term, w.committed, w.run, uint64(w.height), wentBack} {
		record = binary.BigEndian.AppendUint64(record, field)
	}
	for _, loss := range w.losses {
		record = binary.BigEndian.AppendUint64(record, uint64(loss))
	}
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(slices.Concat(f.chain[:], record)))
}

func (f witnessFile) read() (witness, error) {
	record, err := os.ReadFile(f.path())
	if errors.Is(err, fs.ErrNotExist) {
		return witness{}, nil
	} else if err != nil {
		return witness{}, err // as it is: it names the file
	}
	var fields struct {
		Term, Committed, Run uint64
		Height               protocol.Height
		WentBack             uint64
		Losses               [lossesKept]protocol.Height
	}
	_, err = binary.Decode(record, binary.BigEndian, &fields)
	w := witness{term: fields.Term, committed: fields.Committed, run: fields.Run, height: fields.Height, losses: fields.Losses}
	w.wentBack = fields.WentBack != 0
	if err != nil || !slices.Equal(record, f.encode(w)) {
		return witness{}, protocol.Malformed.With("%s is damaged, or of another chain", f.path())
	}
	return w, nil
}

func (f witnessFile) write(w witness) error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err // as it is: it names the directory
	}
	file, err := os.OpenFile(f.path(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err // as it is: it names the file
	}
	size, err := file.Write(f.encode(w))
	return errors.Join(err, file.Truncate(int64(size)), file.Close())
}

// recall is called before the uplink runs.
func (u *uplink) recall(file witnessFile) {
	var err error
	u.witness, err = file.read()
	if err != nil {
		u.env.Log.Warn("cannot tell whether the sequencer has gone back since this gateway last ran", "error", err)
	}
}

func (u *uplink) keepNoting(ctx context.Context, file witnessFile) error {
	var noted witness
	hasWarned := false
	for goesOn := true; goesOn; {
		goesOn = await.Sleep(ctx, noteInterval)
		u.mu.Lock()
		heard := u.witness
		u.mu.Unlock()
		if heard == noted {
			continue
		}
		if err := file.write(heard); err == nil {
			noted = heard
		} else if !hasWarned {
			hasWarned = true
			u.env.Log.Warn("after a restart this gateway may not notice that the sequencer has gone back", "error", err)
		}
	}
	return nil
}
