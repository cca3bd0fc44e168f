package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

// maxLinks is as many as Linux follows.
const maxLinks = 40

// descriptorPath matches where Linux and macOS show this process's open files, once links are followed.
var descriptorPath = regexp.MustCompile(fmt.Sprintf(`^(?:/proc/%d(?:/task/\d+)?|/dev)/fd/(\d+)$`, os.Getpid()))

// WriteOutput is [WriteFile] for a path that a user names. It writes to where a link leads, and into a pipe or a device.
// A name for a descriptor, such as /dev/stdout, is written through that, since its file may be one to append to (proc(5)).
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
		if number := descriptorPath.FindStringSubmatch(filepath.Join(dir, name)); number != nil {
			return writeDescriptor(path, number[1], write)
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

func writeDescriptor(path, digits string, write func(io.Writer) error) error {
	number, err := strconv.Atoi(digits)
	if err == nil {
		number, err = syscall.Dup(number)
	}
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	file := os.NewFile(uintptr(number), path)
	return errors.Join(write(file), file.Close())
}
