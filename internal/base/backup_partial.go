package base

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// underWayFile is in every backup that is not whole, and is locked while its maker lives.
const underWayFile = "backup-under-way"

// beginBackup makes the directory in which a backup grows, and removes those beside it whose makers were killed.
func beginBackup(to string) (partial string, lock io.Closer, err error) {
	parent := filepath.Dir(to)
	marks, _ := fs.Glob(os.DirFS(parent), "*.partial-*/"+underWayFile) // the pattern is sound
	for _, mark := range marks {
		abandoned := flock.New(filepath.Join(parent, mark), flock.SetFlag(os.O_RDWR))
		if locked, _ := abandoned.TryLock(); locked { // another user's is left to her
			_ = errors.Join(abandoned.Close(), os.RemoveAll(filepath.Dir(abandoned.Path()))) // it only takes room
		}
	}
	partial, err = os.MkdirTemp(parent, filepath.Base(to)+".partial-")
	if err != nil {
		return "", nil, err // as it is: it names the operation and the path
	}
	// The file has its name only once it is locked. Where there are no locks, nobody else gets one either.
	own := flock.New(filepath.Join(partial, "starting"), flock.SetFlag(os.O_CREATE|os.O_RDWR))
	_, _ = own.TryLock() // as said
	if err := os.Rename(own.Path(), filepath.Join(partial, underWayFile)); err != nil {
		return "", nil, errors.Join(err, own.Close(), os.RemoveAll(partial))
	}
	return partial, own, nil
}
