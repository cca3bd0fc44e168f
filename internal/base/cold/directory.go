package cold

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// readSize is how much of a file one call reads.
const readSize = 1 << 20

// Directory is an archive on a file system. Its watchdog makes every call to that.
type Directory struct {
	files  disk.FS
	writer string
	calls  *watchdog
}

// NewDirectory calls nobody. Each who may write at once has a name of its own. All of its calls end with ctx.
func NewDirectory(ctx context.Context, files disk.FS, writer string) Directory {
	return Directory{files: files, writer: writer, calls: &watchdog{lifetime: ctx}}
}

func (d Directory) String() string { return fmt.Sprint(d.files) }

// Stat describes the directory itself.
func (d Directory) Stat() (os.FileInfo, error) {
	return watched(d.calls, func(func() error) (os.FileInfo, error) { return os.Stat(d.String()) })
}

// CheckWritable makes an empty file, and removes it.
func (d Directory) CheckWritable() error {
	return d.calls.do(func(func() error) error {
		name := ".trial-by-" + d.writer
		file, err := d.files.Create(name)
		if err != nil {
			return err // as it is: it names the operation and the path
		}
		return errors.Join(file.Close(), d.files.Remove(name))
	})
}

func (d Directory) put(name string, write func(io.Writer) error) error {
	return d.calls.do(func(alive func() error) error {
		own := "writing-" + d.writer
		err := disk.Replace(d.files, own, disk.Throttle{WritebackOnly: true}, func(file io.Writer) error {
			if err := alive(); err != nil {
				return err
			}
			return write(watchedWriter{file: file, alive: alive})
		})
		if err == nil {
			err = d.files.Rename(own, name)
		}
		if err != nil {
			return err // as it is: the caller names the file
		}
		return d.files.Sync()
	})
}

type watchedWriter struct {
	file  io.Writer
	alive func() error
}

func (w watchedWriter) Write(b []byte) (int, error) {
	n, err := w.file.Write(b)
	return n, errors.Join(err, w.alive())
}

// withFile opens a file, uses it and closes it, in one call.
func withFile[T any](d Directory, name string, use func(disk.File) (T, error)) (T, error) {
	return watched(d.calls, func(func() error) (none T, _ error) {
		file, err := d.files.Open(name)
		if err != nil {
			return none, err // as it is: it names the operation and the path
		}
		defer file.Close()
		return use(file)
	})
}

func (d Directory) settle(name string) error {
	_, err := withFile(d, name, func(file disk.File) (struct{}, error) {
		defer file.Evict()
		return struct{}{}, errors.Join(file.Sync(), d.files.Sync())
	})
	return blame(err)
}

func (d Directory) tail(name string, length int64) ([]byte, error) {
	end, err := withFile(d, name, func(file disk.File) ([]byte, error) {
		size, err := file.Size()
		if err != nil {
			return nil, err // as it is: it names the operation and the path
		}
		return io.ReadAll(io.NewSectionReader(file, max(0, size-length), length))
	})
	return end, blame(err)
}

func (d Directory) section(name string, offset, length int64) (io.ReadCloser, error) {
	return io.NopCloser(&fileSection{directory: d, name: name, offset: offset, end: offset + length}), nil
}

// fileSection reads into memory of its own, which a call that was given up may fill at any later time.
type fileSection struct {
	directory   Directory
	name        string
	offset, end int64
	unread      []byte
}

func (s *fileSection) Read(b []byte) (int, error) {
	if offset, length := s.offset, min(readSize, s.end-s.offset); len(s.unread) == 0 {
		piece, err := withFile(s.directory, s.name, func(file disk.File) ([]byte, error) {
			piece := make([]byte, length)
			n, err := file.ReadAt(piece, offset)
			return piece[:n], err // as it is: it names the operation and the path
		})
		if err != nil {
			return 0, err // as it is: a file that is too short ends with EOF
		} else if len(piece) == 0 {
			return 0, io.EOF
		}
		s.unread = piece
		s.offset += length
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (Directory) lasts(string) error { return nil }
