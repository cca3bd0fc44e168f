package receipts

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// CompleteCopy follows the copying of a live table into dir, during which the original may have been filled or
// repaired anywhere. It gives the copy those records, and makes a gap of every other that it lacks.
func CompleteCopy(ctx context.Context, original string, dir disk.FS) error {
	const recordsAtOnce = 1 << 16
	source, err := os.Open(original)
	if err != nil {
		return err // as it is: it names the operation and the path
	}
	defer source.Close()
	t, err := Open(dir, filepath.Base(original))
	if err != nil {
		return err
	}
	// What lies before the first data has been given up, or is in a gap already.
	for from := uint64(disk.FirstData(source)) / RecordSize; from < t.End() && err == nil; from += recordsAtOnce {
		if piece := (Range{from, min(from+recordsAtOnce, t.End())}); !t.Check(piece) {
			err = t.Fill(from, read(source, piece))
		}
		err = errors.Join(err, ctx.Err())
	}
	return errors.Join(err, t.Close())
}
