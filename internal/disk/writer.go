package disk

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// BytesPerSync suits a disk that a log shares. A virtual disk may serve one request
	// at a time, and a write of two megabytes then holds up a tap for 3 ms (journal/incidents/032).
	BytesPerSync = 256 << 10
	// maxRest bounds each pause, so that bulk work ends even on a slow disk.
	maxRest = 20 * time.Millisecond
)

// Speed says how long [Stream] rests after each sync.
type Speed int

const (
	// FullSpeed never rests.
	FullSpeed Speed = iota
	// HalfSpeed rests for as long as the disk took, which leaves others half of its time.
	HalfSpeed
	// QuarterSpeed rests three times as long as it took to produce, write and sync the
	// bytes. So the caller gets about a quarter of a core, and of the disk's time.
	QuarterSpeed
)

// Throttle says how [Stream] shares the disk. The zero value syncs as it goes, at full speed.
type Throttle struct {
	Speed Speed
	// Unthrottle, once closed, ends all resting. It may be nil.
	Unthrottle <-chan struct{}
	// WritebackOnly starts each piece's writeback in place of syncing it.
	WritebackOnly bool
	// Cached leaves the bytes in the kernel's cache, for a file that will soon have many small reads.
	Cached bool
}

// pieces begin on a page, as all of Go's large allocations do.
var pieces = sync.Pool{New: func() any { return new([BytesPerSync]byte) }}

// Stream puts what write produces in a file, from an offset on. The caller syncs the end of it.
//
// It goes to the disk a piece at a time. A file system makes one file's sync wait for
// what others have written, so this bounds what a log on the same disk finds ahead of it.
func Stream(file File, offset int64, throttle Throttle, write func(io.Writer) error) error {
	piece := pieces.Get().(*[BytesPerSync]byte)
	defer pieces.Put(piece)
	w := &writer{file: file, throttle: throttle, offset: offset, held: piece[:0], resumed: time.Now()}
	if err := write(w); err != nil {
		return err // as it is: whoever supplied write knows best what it was doing
	}
	return w.flush()
}

type writer struct {
	file     File
	throttle Throttle
	offset   int64     // of held
	held     []byte    // never reaches past a multiple of BytesPerSync in the file
	resumed  time.Time // when the last rest ended
	err      error     // the first
}

func (w *writer) Write(data []byte) (written int, err error) {
	for written < len(data) && w.err == nil {
		room := BytesPerSync - int(w.offset%BytesPerSync) - len(w.held)
		taken := min(room, len(data)-written)
		w.held = append(w.held, data[written:written+taken]...)
		written += taken
		if taken == room {
			w.err = w.finishPiece()
		}
	}
	return written, w.err
}

func (w *writer) flush() error {
	if w.err != nil || len(w.held) == 0 {
		return w.err
	}
	to := Direct(w.file)
	if w.throttle.Cached {
		to = w.file
	}
	if _, err := to.WriteAt(w.held, w.offset); err != nil {
		return fmt.Errorf("at byte %d: %w", w.offset, err)
	}
	w.offset += int64(len(w.held))
	w.held = w.held[:0]
	return nil
}

// SyncAndRest is Sync at [HalfSpeed], for bulk work that writes nothing, such as shrinking a file.
func SyncAndRest(file File) error {
	return (&writer{file: file, throttle: Throttle{Speed: HalfSpeed}}).finishPiece()
}

func (w *writer) finishPiece() error {
	began := time.Now()
	err := w.flush()
	switch {
	case err != nil:
		return err
	case w.throttle.WritebackOnly:
		err = w.file.StartWriteback(w.offset)
	default:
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
	return nil
}

func (w *writer) rest(wanted time.Duration) {
	select {
	case <-time.After(min(wanted, maxRest)):
	case <-w.throttle.Unthrottle:
	}
	w.resumed = time.Now()
}
