package disk

import (
	"fmt"
	"time"
)

const (
	// BytesPerSync suits a disk that a log shares. A virtual disk may serve one request
	// at a time, and a write of two megabytes then holds up a tap for 3 ms (journal/incidents/032).
	BytesPerSync = 256 << 10
	// maxRest bounds each pause, so that bulk work ends even on a slow disk.
	maxRest = 20 * time.Millisecond
)

// Speed says how long a [Writer] rests after each sync.
type Speed int

const (
	// FullSpeed never rests.
	FullSpeed Speed = iota
	// HalfSpeed rests for as long as the sync took, which leaves others half of the disk's time.
	HalfSpeed
	// QuarterSpeed rests three times as long as it took to produce, write and sync the
	// bytes. So the caller gets about a quarter of a core, and of the disk's time.
	QuarterSpeed
)

// Throttle says how a [Writer] shares the disk. The zero value syncs as it goes, at full speed.
type Throttle struct {
	Speed Speed
	// Unthrottle, once closed, ends all resting. It may be nil.
	Unthrottle <-chan struct{}
	// WritebackOnly starts each piece's writeback in place of syncing it. The caller must Sync the file at the end.
	WritebackOnly bool
	// Evict keeps the file out of the kernel's cache. Gigabytes that are cached and then
	// freed at once stall a virtual machine, while its host takes the memory back.
	Evict bool
}

// Writer writes a large file, and syncs it as it goes. A file system makes one file's sync
// wait for what others have written, so this bounds what a log on the same disk finds ahead of it.
type Writer struct {
	file     File
	throttle Throttle
	offset   int64
	unsynced int       // 0 <= unsynced < BytesPerSync between calls that succeed
	resumed  time.Time // when the last rest ended
}

// NewWriter returns a Writer that starts at an offset in file.
func NewWriter(file File, offset int64, throttle Throttle) *Writer {
	return &Writer{file: file, throttle: throttle, offset: offset, resumed: time.Now()}
}

func (w *Writer) Write(data []byte) (written int, err error) {
	for written < len(data) {
		end := min(len(data), written+BytesPerSync-w.unsynced)
		n, err := w.file.WriteAt(data[written:end], w.offset)
		written += n
		w.offset += int64(n)
		w.unsynced += n
		if err != nil {
			return written, fmt.Errorf("at byte %d: %w", w.offset, err)
		}
		if w.unsynced < BytesPerSync {
			continue
		}
		if err := w.Flush(); err != nil {
			return written, err
		}
	}
	return written, nil
}

// Flush syncs what has been written since the last sync, if anything has, and then rests.
func (w *Writer) Flush() error {
	if w.unsynced == 0 {
		return nil
	}
	w.unsynced = 0
	return w.syncAndRest()
}

// SyncAndRest is Sync at [HalfSpeed], for bulk work that writes nothing, such as shrinking a file.
func SyncAndRest(file File) error {
	return NewWriter(file, 0, Throttle{Speed: HalfSpeed}).syncAndRest()
}

func (w *Writer) syncAndRest() error {
	began := time.Now()
	var err error
	if w.throttle.WritebackOnly {
		err = w.file.StartWriteback(w.offset)
	} else {
		err = w.file.Sync()
	}
	if err != nil {
		return fmt.Errorf("at byte %d: %w", w.offset, err)
	}
	switch w.throttle.Speed {
	case HalfSpeed:
		w.rest(time.Since(began))
	case QuarterSpeed:
		w.rest(3 * time.Since(w.resumed))
	}
	if w.throttle.Evict {
		w.file.Evict()
	}
	return nil
}

func (w *Writer) rest(wanted time.Duration) {
	select {
	case <-time.After(min(wanted, maxRest)):
	case <-w.throttle.Unthrottle:
	}
	w.resumed = time.Now()
}
