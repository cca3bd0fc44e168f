package deploy

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"syscall"
	"unsafe"
)

// spool is a list that is gathered in a temporary file with no name, so that its length is not bound by
// the machine's memory. Its elements must hold no pointers. After an error it does nothing, and mapped reports that.
type spool[T any] struct {
	file   *os.File
	out    *bufio.Writer
	length int
	err    error
}

func newSpool[T any]() *spool[T] {
	file, err := os.CreateTemp("", "kestrel-accounts-")
	if err == nil {
		err = os.Remove(file.Name())
	}
	return &spool[T]{file: file, out: bufio.NewWriterSize(file, 1<<20), err: err}
}

func (s *spool[T]) add(element T) {
	if s.err == nil {
		bytes := unsafe.Slice((*byte)(unsafe.Pointer(&element)), unsafe.Sizeof(element))
		_, s.err = s.out.Write(append(s.out.AvailableBuffer(), bytes...))
		s.length++
	}
}

func (s *spool[T]) addAll(rest *spool[T]) {
	s.err = cmp.Or(s.err, rest.err, rest.out.Flush())
	if s.err == nil {
		_, s.err = io.Copy(s.out, io.NewSectionReader(rest.file, 0, rest.size()))
		s.length += rest.length
	}
}

func (s *spool[T]) size() int64 { return int64(s.length) * int64(unsafe.Sizeof(*new(T))) }

// mapped returns the list, whose pages the kernel may drop and read again. It stays until the process ends.
func (s *spool[T]) mapped() ([]T, error) {
	err := cmp.Or(s.err, s.out.Flush())
	var memory []byte
	if err == nil && s.length > 0 {
		memory, err = syscall.Mmap(int(s.file.Fd()), 0, int(s.size()), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	if err != nil {
		return nil, fmt.Errorf("keeping the accounts in %s, which TMPDIR can move: %w", os.TempDir(), err)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(memory))), s.length), nil
}

func (s *spool[T]) close() {
	_ = s.file.Close() // whatever was written has been mapped, or is not wanted
}
