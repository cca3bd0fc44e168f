package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// Replace makes what write produces the content of a file, readable by its owner
// only. After a crash the file is either whole and new, or as it was.
func Replace(dir FS, name string, throttle Throttle, write func(io.Writer) error) error {
	return replaceThrough(dir, name+".tmp", name, throttle, write)
}

func replaceThrough(dir FS, temporary, name string, throttle Throttle, write func(io.Writer) error) error {
	file, err := dir.Create(temporary)
	if err != nil {
		return fmt.Errorf("writing %s: %w", name, err)
	}
	err = Stream(file, 0, throttle, write)
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		// Whoever supplied write knows best what it was doing, so this adds nothing.
		return errors.Join(err, dir.Remove(temporary))
	}
	if err := dir.Rename(temporary, name); err != nil {
		return fmt.Errorf("replacing %s: %w", name, err)
	}
	return dir.Sync()
}

// Bytes returns a write function for content that is in memory.
func Bytes(content ...[]byte) func(io.Writer) error {
	return func(w io.Writer) error {
		for _, part := range content {
			if _, err := w.Write(part); err != nil {
				return err // as it is: it names the operation and the path
			}
		}
		return nil
	}
}

// WriteFile is [Replace] for a path on the real disk, at full speed.
func WriteFile(path string, write func(io.Writer) error) error {
	return Replace(Dir(filepath.Dir(path)), filepath.Base(path), Throttle{}, write)
}

// WriteBytes is [WriteFile] for content that is in memory, with a choice of mode.
func WriteBytes(path string, content []byte, mode os.FileMode) error {
	if err := WriteFile(path, Bytes(content)); err != nil {
		return err
	}
	return os.Chmod(path, mode)
}
