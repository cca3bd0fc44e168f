package disk

import (
	"errors"
	"io"
	"os"
	"syscall"
)

const (
	// PageBytes is the unit in which a disk is read and written.
	PageBytes = 4 << 10
	// leastDirect is the fewest bytes that are worth a request of their own.
	leastDirect = 32 << 10
)

// Direct returns the same file, with large reads and writes that pass by the kernel's cache. So do all writes of whole pages.
// A cached page is memory that was free, which in a virtual machine may have to be had from the host
// first, and that stalls others too (journal/decisions/256). Only Sync makes anything durable, as ever.
//
// Wherever the system will not do this, the cache is used after all.
func Direct(file File) File {
	if opened, isReal := file.(*osFile); isReal {
		return directFile{opened}
	}
	return file
}

type directFile struct{ *osFile }

// twin returns the file as opened for direct I/O, or nil.
func (f directFile) twin() *os.File {
	f.reopening.Do(func() { f.direct = reopenDirect(f.File) })
	return f.direct
}

// WriteAt leaves part of a page at either end to the cache.
func (f directFile) WriteAt(data []byte, offset int64) (written int, err error) {
	whole := offset%PageBytes == 0 && len(data)%PageBytes == 0
	if len(data) < leastDirect && !whole || f.twin() == nil {
		return f.File.WriteAt(data, offset)
	}
	for written < len(data) && err == nil {
		var more int
		more, err = f.writeSome(data[written:], offset+int64(written))
		written += more
	}
	return written, err
}

func (f directFile) writeSome(data []byte, offset int64) (int, error) {
	if within := int(offset % PageBytes); within > 0 || len(data) < PageBytes {
		return f.File.WriteAt(data[:min(len(data), PageBytes-within)], offset)
	}
	piece := pieces.Get().(*[BytesPerSync]byte)
	defer pieces.Put(piece)
	pages := piece[:copy(piece[:], data)/PageBytes*PageBytes]
	written, err := f.direct.WriteAt(pages, offset)
	if errors.Is(err, syscall.EINVAL) { // the disk's sectors are larger
		return f.File.WriteAt(pages, offset)
	}
	return written, err // as it is: it names the operation and the path
}

func (f directFile) ReadAt(into []byte, offset int64) (read int, err error) {
	if len(into) < leastDirect || f.twin() == nil {
		return f.File.ReadAt(into, offset)
	}
	piece := pieces.Get().(*[BytesPerSync]byte)
	defer pieces.Put(piece)
	for read < len(into) {
		at := offset + int64(read)
		within := int(at % PageBytes)
		end := min(within+len(into)-read, len(piece))
		got, err := f.direct.ReadAt(piece[:WholePages(end)], at-int64(within))
		switch {
		case got >= end: // the file may end within the last page
			read += copy(into[read:], piece[within:end])
		case errors.Is(err, syscall.EINVAL), errors.Is(err, io.EOF):
			return f.File.ReadAt(into, offset)
		default:
			return read, err // as it is: it names the operation and the path
		}
	}
	return read, nil
}

// WholePages rounds a size up.
func WholePages(bytes int) int { return (bytes + PageBytes - 1) / PageBytes * PageBytes }
