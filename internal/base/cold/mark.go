package cold

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// Invitation is the file with which an administrator says that an empty directory is meant as an archive.
const Invitation = "new-archive"

const markPrefix = ".used-by-"

func (d Directory) markName() string { return markPrefix + d.writer }

// isUsed reports whether any writer has left a mark or a segment in the directory.
func (d Directory) isUsed() (bool, error) {
	names, err := watched(d.calls, func(func() error) ([]string, error) { return d.files.List() })
	if errors.Is(err, fs.ErrPermission) {
		return d.hasAny(d.markName())
	} else if err != nil {
		return false, fmt.Errorf("looking into an archive: %w", err)
	}
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, markPrefix) || strings.HasSuffix(name, ".blocks")
	}), nil
}

func (d Directory) hasAny(names ...string) (bool, error) {
	for _, name := range names {
		_, err := withFile(d, name, disk.File.Size)
		switch {
		case err == nil, errors.Is(err, fs.ErrPermission) && name == Invitation: // root made it
			return true, nil
		case !errors.Is(err, fs.ErrNotExist):
			return false, fmt.Errorf("looking into an archive: %w", err)
		}
	}
	return false, nil
}

// Recognize fails unless the directory is the one that this writer has used, as its mark there shows. The folder
// of a volume that is not mounted looks like any empty archive, and what is written there is hidden by the next mount.
//
// It leaves a mark only where it finds an [Invitation], or oldest, which is the first
// segment that the writer moved away. If there is none, oldest is nil, and any writer's mark or segment will do.
func (d Directory) Recognize(oldest *Segment) error {
	if marked, err := d.hasAny(d.markName()); marked || err != nil {
		return err
	}
	proofs := []string{Invitation}
	if oldest != nil {
		proofs = append(proofs, oldest.name())
	}
	proved, err := d.hasAny(proofs...)
	if err == nil && !proved && oldest == nil {
		proved, err = d.isUsed()
	}
	if err != nil {
		return err
	} else if !proved {
		return fmt.Errorf("%v is not the archive that this node has used: mount that, or if this one is new, put a file named %s in it", d, Invitation)
	}
	return d.put(d.markName(), disk.Bytes())
}

// Adopt marks the directories of a writer that remembers using none, unless one of them shows that somebody has.
// That is a guess, since they may all be bare mount points, and is only for a development chain.
// It takes its marks back if it cannot leave them all, so that the next try is again the first use.
func Adopt(directories []Directory) error {
	for _, d := range directories {
		if used, err := d.isUsed(); used || err != nil {
			return err
		}
	}
	for i, d := range directories {
		if err := d.put(d.markName(), disk.Bytes()); err != nil {
			for _, marked := range directories[:i] {
				err = errors.Join(err, marked.calls.do(func(func() error) error { return marked.files.Remove(marked.markName()) }))
			}
			return fmt.Errorf("marking the archive %v: %w", d, err)
		}
	}
	return nil
}
