package store

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/disk"
)

// adoptedFile, in the node's own directory, says that the node has marked its archives.
const adoptedFile = "archives-marked"

func directoriesAmong(archives []cold.Archive) (directories []cold.Directory) {
	for _, each := range archives {
		if directory, isDirectory := each.(cold.Directory); isDirectory {
			directories = append(directories, directory)
		}
	}
	return directories
}

// checkMounted fails unless the directories among some archives are the archives that they should be.
func (p *pruner) checkMounted(archives ...cold.Archive) error {
	directories := directoriesAmong(archives)
	if len(directories) == 0 {
		return nil
	}
	if err := checkIndependent(p.Dir, directories, p.store.genesis.Params.Development); err != nil {
		return err
	}
	oldest, err := p.oldestMoved()
	if err == nil && oldest == nil && p.store.genesis.Params.Development {
		err = p.adopt()
	}
	for i := 0; i < len(directories) && err == nil; i++ {
		err = directories[i].Recognize(oldest)
	}
	return err // as it is: it names the archive
}

// oldestMoved is nil if no segment has been.
func (p *pruner) oldestMoved() (oldest *cold.Segment, err error) {
	pruned, err := p.store.local.Pruned()
	if err == nil && len(pruned) > 0 {
		oldest = &cold.Segment{}
		oldest.Last, err = p.store.local.Header(pruned[0] + archive.SegmentBlocks - 1)
	}
	if err != nil {
		return nil, fmt.Errorf("finding what has been moved: %w", err)
	}
	return oldest, nil
}

// adopt marks all the directories, once in the node's life.
func (p *pruner) adopt() error {
	p.adopting.Lock()
	defer p.adopting.Unlock()
	note := filepath.Join(p.Dir, adoptedFile)
	if _, err := os.Stat(note); !os.IsNotExist(err) {
		return err // as it is: it names the operation and the path
	}
	directories := directoriesAmong(p.Archives)
	if err := checkIndependent(p.Dir, directories, p.store.genesis.Params.Development); err != nil {
		return err
	}
	if err := cold.Adopt(directories); err != nil {
		return err // as it is: it names the archive
	}
	return disk.WriteFile(note, disk.Bytes())
}

// checkIndependent fails unless each directory has a file system of its own: not the node's, the system's or another's.
func checkIndependent(own string, directories []cold.Directory, development bool) error {
	seen := map[string]os.FileInfo{}
	for _, path := range []string{own, "/"} {
		info, err := os.Stat(path)
		if err != nil {
			return err // as it is: it names the operation and the path
		}
		seen[path] = info
	}
	for _, directory := range directories {
		info, err := directory.Stat()
		if err != nil {
			return fmt.Errorf("looking for the archive %v: %w", directory, err)
		}
		for path, other := range seen {
			if os.SameFile(info, other) || !development && info.Sys().(*syscall.Stat_t).Dev == other.Sys().(*syscall.Stat_t).Dev {
				return fmt.Errorf("%s and %v are on the same file system, and so are not independent copies", path, directory)
			}
		}
		seen[directory.String()] = info
	}
	return nil
}
