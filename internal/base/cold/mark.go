package cold

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// Invitation is the file with which an administrator says that an empty directory is meant as an archive.
const Invitation = "new-archive"

func (d Directory) markName() string { return ".used-by-" + d.Writer }

func (d Directory) hasAny(names ...string) (bool, error) {
	for _, name := range names {
		file, err := d.Files.Open(name)
		switch {
		case err == nil:
			return true, file.Close()
		case errors.Is(err, fs.ErrPermission) && name == Invitation: // root made it
			return true, nil
		case !errors.Is(err, fs.ErrNotExist):
			return false, fmt.Errorf("looking into an archive: %w", err)
		}
	}
	return false, nil
}

// Recognize fails unless each directory is the one that this writer has used, as its mark there shows. The folder
// of a volume that is not mounted looks like any empty archive, and what is written there is hidden by the next mount.
//
// The writer leaves its mark in all of them if it has yet to use any. After that it leaves one only where it finds
// an [Invitation], or oldest, which is the first segment that it moved away and is nil if there is none.
func Recognize(directories []Directory, oldest *Segment) error {
	var unmarked []Directory
	for _, d := range directories {
		if marked, err := d.hasAny(d.markName()); err != nil {
			return err
		} else if !marked {
			unmarked = append(unmarked, d)
		}
	}
	proofs := []string{Invitation}
	if oldest != nil {
		proofs = append(proofs, oldest.name())
	} else if len(unmarked) == len(directories) {
		return markAll(directories)
	}
	var failures []error
	for _, d := range unmarked {
		proved, err := d.hasAny(proofs...)
		if proved {
			err = d.put(d.markName(), disk.Bytes())
		} else if err == nil {
			err = fmt.Errorf("%v is not the archive that this node has used: mount that, or if this one is new, put a file named %s in it", d, Invitation)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// markAll takes its marks back if it cannot leave them all, so that the next try is again the first use.
func markAll(directories []Directory) error {
	for i, d := range directories {
		if err := d.put(d.markName(), disk.Bytes()); err != nil {
			for _, marked := range directories[:i] {
				err = errors.Join(err, marked.Files.Remove(marked.markName()))
			}
			return fmt.Errorf("marking the archive %v: %w", d, err)
		}
	}
	return nil
}
