package base

import (
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAVouchIsTakenOnlyOnceACrashWouldLeaveTheFenceDue(t *testing.T) {
	dir := t.TempDir()
	note := loadFenceNote(dir)
	for _, refusal := range []error{protocol.TooEarly, nil} {
		err := note.around(func() error {
			if !loadFenceNote(dir).due.Load() {
				t.Error("the vouch comes first")
			}
			return refusal
		})
		if due := loadFenceNote(dir).due.Load(); err != refusal || due != (refusal == nil) {
			t.Errorf("a vouch that gives %v returns %v, and due is %v", refusal, err, due)
		}
	}
}
