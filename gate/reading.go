package gate

import (
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// An update is dated by the office's clock, which may be wrong. So that date orders
// the office's updates among themselves, and a height is counted from the gate's own time.

// stamp says which of two updates is later. Each run of the office has a higher serial, and within one its time never falls.
type stamp struct {
	serial uint64
	time   time.Time
}

func (b *Bulletin) hasLater(update *Update) bool {
	serial := min(b.stamp.serial, b.Agency().Serial) // the office goes above only the files that it is shown
	return update.Serial < serial || update.Serial == b.stamp.serial && update.Time.Before(b.stamp.time)
}

// takeIfNewer takes the answer to a question that was asked at some time.
func (b *Bulletin) takeIfNewer(update *Update, asked time.Time) error {
	b.changing.Lock()
	defer b.changing.Unlock()
	if b.hasLater(update) || update.From != 0 && update.From != b.edition {
		return protocol.Superseded.With("the update of the standing does not follow the one that the gate has")
	}
	height, at := b.reading(update, asked)
	b.stamp = stamp{update.Serial, update.Time}
	b.asked = asked
	b.applyAt(update, height, at)
	if err := b.store.save(update, b.standing); err != nil || height == update.Height && at.Equal(update.Time) {
		return err
	}
	return b.takeHeight(at, height)
}

// reading returns the height to count from, once an update is taken, and the gate's time at which the chain was there.
func (b *Bulletin) reading(update *Update, asked time.Time) (protocol.Height, time.Time) {
	slack := max(time.Second, b.Agency().Round())
	now := b.config.Now()
	hasOwn := !b.heightAt.IsZero() && b.heightAt.Before(now.Add(slack))
	seen := update.Time
	if office, isOverHTTP := b.config.Office.(*officeClient); isOverHTTP {
		seen = seen.Add(time.Duration(office.lag.Load()))
	}
	switch {
	case hasOwn && !update.Time.After(b.stamp.time): // the office has not seen the chain since
		return b.height, b.heightAt
	case hasOwn && update.isBulky():
		return b.height, b.heightAt
	case seen.After(now.Add(slack)), seen.Before(b.asked.Add(-slack)): // it did so since the last question
		return update.Height, asked
	case hasOwn && seen.Before(b.heightAt.Add(-slack)):
		return b.height, b.heightAt
	}
	return update.Height, seen
}
