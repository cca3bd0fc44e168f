package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// PinsDir has a hard link to each file of the archive in which a snapshot names a block. So the snapshot
// still opens if the archive is lost or replaced, and a sole survivor goes on (journal/bugs/N701).
const PinsDir = "pins"

// Pin reports whether a snapshot may name some blocks. It may not where no link can be made, as to an archive on another volume.
func (s *Store) Pin(blocks []*protocol.Block) bool {
	if s.dir == "" {
		return false
	}
	err := s.pinAll(blocks)
	if err != nil {
		s.log.Info("this snapshot will copy its blocks", "why", err)
	}
	return err == nil
}

func (s *Store) pinAll(blocks []*protocol.Block) error {
	pins, err := disk.Dir(s.dir).Sub(PinsDir)
	for i, block := range blocks {
		if err == nil && (i == 0 || block.Height%archive.SegmentBlocks == 0) {
			err = s.pin(archive.BodiesName(block.Height))
		}
	}
	if err != nil {
		return err // as it is: it names the operation and the path
	}
	return pins.Sync()
}

// pin numbers the links, since the last snapshot may need one to an earlier file of that name.
func (s *Store) pin(name string) error {
	file, err := os.OpenFile(filepath.Join(s.dir, ArchiveDir, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err // as it is: it names the operation and the path
	}
	defer file.Close()
	wanted, err := file.Stat()
	for number := 0; err == nil; number++ {
		link := filepath.Join(s.dir, PinsDir, fmt.Sprint(name, ".", number))
		var found fs.FileInfo
		found, err = os.Stat(link)
		if errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(os.Link(file.Name(), link), file.Sync())
		}
		if err == nil && os.SameFile(found, wanted) {
			return nil
		}
	}
	return err // as it is: likewise
}

// readPinned is Archive.Staged for the files that are pinned.
func (s *Store) readPinned(header protocol.Header, place archive.Place) ([]byte, error) {
	pins, names, err := s.listPins()
	for _, name := range names {
		if !strings.HasPrefix(name, archive.BodiesName(header.Height)) {
			continue
		}
		if encoded, err := archive.ReadStaged(pins, name, header, place); !errors.Is(err, archive.ErrMissing) {
			return encoded, err // as it is: the caller says which block
		}
	}
	return nil, cmp.Or(err, archive.ErrMissing)
}

// unpinThrough lets go of the files that have no block above a height. Whatever fails is tried again at the next snapshot.
func (s *Store) unpinThrough(height protocol.Height) {
	pins, names, _ := s.listPins()
	for _, name := range names {
		if name < archive.BodiesName(height+1) {
			_ = pins.Remove(name)
		}
	}
}

func (s *Store) listPins() (disk.FS, []string, error) {
	if s.dir == "" {
		return nil, nil, nil
	}
	pins := disk.Dir(filepath.Join(s.dir, PinsDir))
	names, err := pins.List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	return pins, names, err // as it is: it names the operation and the path
}
