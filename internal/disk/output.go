package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// maxLinks is as many as Linux follows.
const maxLinks = 40

// WriteOutput is [WriteFile] for a path that a user names. It writes to where a link leads, and into a pipe or a device.
func WriteOutput(path string, write func(io.Writer) error) error {
	if found, err := os.Stat(path); err == nil && !found.Mode().IsRegular() {
		stream, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err // as it is: it names the operation and the path
		}
		return errors.Join(write(stream), stream.Close())
	}
	for range maxLinks { // EvalSymlinks alone would refuse a link to a file that is not there yet
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(dir)
		if err != nil {
			return fmt.Errorf("writing %s: %w", path, err)
		}
		target, err := os.Readlink(path)
		if err != nil {
			return replaceThrough(Dir(dir), name+"."+rand.Text()[:8]+".tmp", name, Throttle{}, write) // no lock keeps a second writer away
		}
		path = target
		if !filepath.IsAbs(target) {
			path = dir + string(filepath.Separator) + target
		}
	}
	return fmt.Errorf("writing %s: %w", path, syscall.ELOOP)
}
