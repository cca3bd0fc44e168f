package gate

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"syscall"
)

// pageSize is how much a disk loses at once.
const pageSize = 4 << 10

// scanned is what a scan found beside entries.
type scanned struct {
	next       uint32 // where the next scan would start
	damaged    uint32 // bytes that were part of no entry
	mended     uint32 // bytes of entries that only the copy had
	unreadable error  // why the disk would not give some of those
}

// scan visits the entries that start within so many bytes of from, and are whole in either copy.
func (j *journal) scan(s segment, from, bytes uint32, visit func(*entry, place)) (scanned, error) {
	found := scanned{next: from}
	if from >= s.size {
		return found, nil
	}
	length := min(s.size-from, bytes+maxFrameSize)
	content, err := j.readPart(s.file(), from, length)
	spare := sync.OnceValues(func() ([]byte, error) { return j.readPart(s.files()[1], from, length) })
	if errors.Is(err, syscall.EIO) {
		if _, spareErr := spare(); spareErr != nil {
			found.unreadable = err
		}
	} else if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) { // the copy may be the longer, or the only one
		return found, err
	}
	if errors.Is(err, fs.ErrNotExist) {
		if _, spareErr := spare(); errors.Is(spareErr, syscall.EIO) {
			found.unreadable = spareErr
		} else if spareErr != nil {
			return found, spareErr
		}
	}
	written := from + length
	for written > from && content[written-from-1] == 0 { // spare room is no damage
		written--
	}
	for found.next < min(from+bytes, s.size) {
		e, size := j.firstEntry(s, content[found.next-from:])
		if e == nil {
			copied, _ := spare() // what it lacks is zeros
			e, size = j.firstEntry(s, copied[found.next-from:])
			found.mended += size
		}
		if e != nil {
			visit(e, place{segment: s.number, offset: found.next})
		} else if found.next < written {
			found.damaged++
		}
		found.next += max(size, 1)
	}
	return found, nil
}

// firstEntry returns nil unless some bytes start with a whole entry.
func (j *journal) firstEntry(s segment, content []byte) (_ *entry, size uint32) {
	if payload := readFrame(uint32(s.name), content[:min(len(content), maxFrameSize)]); payload != nil {
		if e, whole := decodeEntry(j.chain, payload); whole {
			return &e, uint32(frameHeadSize + len(payload))
		}
	}
	return nil, 0
}

// readPart returns so many bytes even if it fails, with zeros for those that it could not read.
func (j *journal) readPart(name string, from, length uint32) ([]byte, error) {
	content := make([]byte, length)
	file, err := j.dir.Open(name)
	if err != nil {
		return content, fmt.Errorf("opening the journal: %w", err)
	}
	defer file.Close()
	if err := readAround(file, content, int(from)); err != nil {
		return content, fmt.Errorf("reading %s: %w", name, err)
	}
	return content, nil
}

// readAround fills content. If it returns [syscall.EIO], it has still read all but the bad pages, which are zeros.
func readAround(file File, content []byte, offset int) (failure error) {
	if n, _ := file.ReadAt(content, int64(offset)); n == len(content) {
		return nil
	}
	for len(content) > 0 {
		page := content[:min(len(content), pageSize-offset%pageSize)]
		if n, err := file.ReadAt(page, int64(offset)); n < len(page) {
			failure = err
			if !errors.Is(err, syscall.EIO) { // as at its end, before which all is good
				clear(content[n:])
				break
			}
			clear(page)
		}
		content = content[len(page):]
		offset += len(page)
	}
	return failure
}

// read returns the entry at a place, or nil if the disk has damaged it.
func (j *journal) read(at place) (found *entry, err error) {
	for _, s := range j.list() {
		if s.number == at.segment {
			_, err = j.scan(s, at.offset, 1, func(e *entry, _ place) { found = e })
		}
	}
	return found, err
}
