package gate

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
)

// G9.
func TestAWrongClockAtTheOfficeKeepsNoStandingOut(t *testing.T) {
	for _, skew := range []time.Duration{-15 * time.Minute, -12 * time.Hour, time.Hour} {
		o := newScriptedOffice(t)
		dir := new(disktest.Disk)
		b := o.open(dir)
		for round := range byte(6) {
			update := o.whole(Standing{round})
			update.Serial = o.agency.Serial
			update.Time = time.Now().Add(skew + time.Duration(round)*time.Millisecond)
			o.offer(b, update.Sign(named("agency")), nil)
			if round == 0 {
				b.noteHeight(time.Now(), update.Height)
			} else if round%2 == 0 {
				b = o.open(dir)
			}
			if height := b.Height(b.heightAt); b.standing[0] != round || height != update.Height || time.Since(b.heightAt).Abs() > time.Minute {
				t.Fatalf("with a clock that is off by %v, update %d gives %x, and block %d at %v", skew, round, b.standing, height, b.heightAt)
			}
		}
	}
}

// N1315.
func TestAGatesFirstAnswerTellsASlowClockFromAnOldHeight(t *testing.T) {
	const age = 5 * time.Minute
	for skew, blocks := range map[time.Duration]int{0: 150, -age: 0} {
		o := newScriptedOffice(t)
		o.skew.Store(int64(skew))
		b := o.open(new(disktest.Disk))
		update := o.whole(Standing{1})
		update.Time = time.Now().Add(-age)
		o.offer(b, update.Sign(named("agency")), nil)
		if got := int(b.Height(time.Now()) - update.Height); got < blocks || got > blocks+int(newsLag) {
			t.Errorf("with the office's clock off by %v, it counts on %d blocks, want %d", skew, got, blocks)
		}
	}
}
