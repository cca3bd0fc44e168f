package devnet

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// copyTree copies a node's directory. A node that has none has an empty disk.
// Files are copied side by side, since the node may be waiting for us.
func copyTree(from, to string) error {
	if err := os.MkdirAll(from, 0o700); err != nil {
		return fmt.Errorf("making an empty disk: %w", err)
	}
	var copying errgroup.Group
	copying.SetLimit(runtime.GOMAXPROCS(0))
	err := fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, path), 0o700)
		}
		copying.Go(func() error { return copyFile(filepath.Join(from, path), filepath.Join(to, path)) })
		return nil
	})
	return errors.Join(err, copying.Wait())
}

// copyFile skips holes, so a sparse or preallocated file costs only its data.
func copyFile(from, to string) (err error) {
	source, err := os.Open(from)
	if err != nil {
		return fmt.Errorf("copying a disk: %w", err)
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("copying a disk: %w", err)
	}
	defer func() { err = errors.Join(err, target.Close()) }()

	size, err := source.Seek(0, io.SeekEnd)
	if err != nil {
		return fmt.Errorf("measuring a file to copy: %w", err)
	}
	for offset := int64(0); offset < size; {
		start, end, err := nextData(source, offset, size)
		if err != nil {
			return err
		}
		_, sourceErr := source.Seek(start, io.SeekStart)
		_, targetErr := target.Seek(start, io.SeekStart)
		if err := errors.Join(sourceErr, targetErr); err != nil {
			return err
		}
		if _, err := io.CopyN(target, source, end-start); err != nil {
			return fmt.Errorf("copying %s from byte %d: %w", from, start, err)
		}
		offset = end
	}
	return target.Truncate(size)
}

// nextData finds the first run of data at or after offset.
func nextData(file *os.File, offset, size int64) (start, end int64, err error) {
	start, err = file.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return size, size, nil
	} else if err != nil {
		return offset, size, nil // this file system does not know of holes
	}
	end, err = file.Seek(start, unix.SEEK_HOLE)
	if err != nil {
		return 0, 0, fmt.Errorf("looking for a hole: %w", err)
	}
	return start, end, nil
}
