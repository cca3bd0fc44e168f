package disk

import "os"

// SharedDir is a real directory of public files that never change. Other users may own
// them, and its volume may be read-only, so Open opens for reading alone.
type SharedDir struct{ Dir }

func (d SharedDir) String() string { return string(d.Dir) }

func (d SharedDir) Open(name string) (File, error) {
	opened, err := os.Open(d.path(name))
	if err != nil {
		return nil, err // as it is: it names the operation and the path
	}
	return &osFile{File: opened}, nil
}

func (d SharedDir) Create(name string) (File, error) {
	file, err := d.Dir.Create(name)
	if err == nil {
		_ = os.Chmod(d.path(name), 0o644) // whatever the umask; a file system with no modes refuses, and needs none
	}
	return file, err
}
