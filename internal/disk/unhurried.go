package disk

import (
	"io"
	"time"
)

const (
	// An unhurried writer rests after each stint, restFactor times as long as the
	// stint took, but no longer than maxRest: a slow disk is slow enough.
	stintBytes = 256 << 10
	restFactor = 3
	maxRest    = 20 * time.Millisecond
)

// Unhurried returns a writer for a large file that nobody is waiting for. Whoever
// writes to it gets about a quarter of a core and of the disk's time, in stints
// so short that a tap hardly waits behind one, until hurry is closed.
func Unhurried(out io.Writer, hurry <-chan struct{}) io.Writer {
	return &unhurried{out: out, hurry: hurry, began: time.Now()}
}

type unhurried struct {
	out     io.Writer
	hurry   <-chan struct{}
	began   time.Time // of the stint
	written int       // in it
}

func (u *unhurried) Write(data []byte) (int, error) {
	n, err := u.out.Write(data)
	u.written += n
	if u.written >= stintBytes {
		select {
		case <-time.After(min(restFactor*time.Since(u.began), maxRest)):
		case <-u.hurry:
		}
		u.began = time.Now()
		u.written = 0
	}
	return n, err
}
