package gate

import (
	"errors"
	"fmt"
	"syscall"
)

// pageSize is how much a disk loses at once.
const pageSize = 4 << 10

// scanned is what a scan found beside entries.
type scanned struct {
	next       uint32 // where the next scan would start
	damaged    uint32 // bytes that were part of no entry
	unreadable error  // why the disk would not give some of those
}

// scan visits the entries that start within so many bytes of from.
func (j *journal) scan(s segment, from, bytes uint32, visit func(*entry, place)) (scanned, error) {
	found := scanned{next: from}
	if from >= s.size {
		return found, nil
	}
	file, err := j.dir.Open(s.file())
	if err != nil {
		return found, fmt.Errorf("opening the journal: %w", err)
	}
	defer file.Close()
	content := make([]byte, min(s.size-from, bytes+maxFrameSize))
	if err := readAround(file, content, int(from)); errors.Is(err, syscall.EIO) {
		found.unreadable = fmt.Errorf("reading %s: %w", s.file(), err)
	} else if err != nil {
		return found, fmt.Errorf("reading %s: %w", s.file(), err)
	}
	written := from + uint32(len(content))
	for written > from && content[written-from-1] == 0 { // spare room is no damage
		written--
	}
	for found.next < min(from+bytes, s.size) {
		rest := content[found.next-from:]
		payload := readFrame(uint32(s.name), rest[:min(len(rest), maxFrameSize)])
		if payload != nil {
			if e, whole := decodeEntry(j.chain, payload); whole {
				visit(&e, place{segment: s.number, offset: found.next})
				found.next += uint32(frameHeadSize + len(payload))
				continue
			}
		}
		if found.next < written {
			found.damaged++
		}
		found.next++
	}
	return found, nil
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
			clear(page)
			if !errors.Is(err, syscall.EIO) {
				break
			}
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
