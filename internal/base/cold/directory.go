package cold

import (
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// Directory is an archive on a file system.
type Directory struct {
	Files  disk.FS
	Writer string // each who may write at once has a name of its own
}

func (d Directory) String() string { return fmt.Sprint(d.Files) }

func (d Directory) put(name string, write func(io.Writer) error) error {
	own := "writing-" + d.Writer
	err := disk.Replace(d.Files, own, disk.Throttle{WritebackOnly: true}, write)
	if err == nil {
		err = d.Files.Rename(own, name)
	}
	if err != nil {
		return err // as it is: the caller names the file
	}
	return d.Files.Sync()
}

func (d Directory) settle(name string) error {
	file, err := d.Files.Open(name)
	if err != nil {
		return blame(err)
	}
	defer file.Close()
	if err := errors.Join(file.Sync(), d.Files.Sync()); err != nil {
		return fmt.Errorf("syncing %s: %w", name, err)
	}
	file.Evict()
	return nil
}

func (d Directory) tail(name string, length int64) ([]byte, error) {
	file, err := d.Files.Open(name)
	if err != nil {
		return nil, blame(err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, blame(err)
	}
	end, err := io.ReadAll(io.NewSectionReader(file, max(0, size-length), length))
	return end, blame(err)
}

func (d Directory) section(name string, offset, length int64) (io.ReadCloser, error) {
	file, err := d.Files.Open(name)
	if err != nil {
		return nil, blame(err)
	}
	return fileSection{Reader: io.NewSectionReader(file, offset, length), Closer: file}, nil
}

type fileSection struct {
	io.Reader
	io.Closer
}
