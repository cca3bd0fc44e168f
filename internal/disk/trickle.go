package disk

import "io"

// Stride suits a Trickle on a disk that a log shares. A virtual disk may serve one
// request at a time, and a write of two megabytes then holds up a tap for 3 ms.
const Stride = 256 << 10

// Trickle syncs a large file as it is written. A file system makes one file's sync wait
// for what others have written, so this bounds what a log on the same disk can find ahead of it.
type Trickle struct {
	To     io.Writer
	Sync   func() error
	Stride int // bytes from one sync to the next

	unsynced int
}

func (t *Trickle) Write(data []byte) (written int, err error) {
	for len(data) > written && err == nil {
		var n int
		n, err = t.To.Write(data[written:min(len(data), written+t.Stride-t.unsynced)])
		written = written + n
		t.unsynced = t.unsynced + n
		if err == nil && t.unsynced == t.Stride {
			err = t.Flush()
		}
	}
	return written, err
}

// Flush syncs what has been written since the last sync, if anything has.
func (t *Trickle) Flush() error {
	if t.unsynced == 0 {
		return nil
	}
	t.unsynced = 0
	return t.Sync()
}
