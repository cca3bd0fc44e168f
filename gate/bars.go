package gate

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// OnlyBars is asked for in place of an edition, when restored books have no standing to give yet. The
// answer goes from OnlyBars to OnlyBars, and its flips are the accounts that must lose theirs meanwhile.
const OnlyBars Edition = math.MaxUint64

// OnlyMask asks such books for their whole standing, in which a debtor may be good. So it too only takes standing away.
const OnlyMask = OnlyBars - 1

// refreshBars takes standing away, and gives none.
func (b *Bulletin) refreshBars(ctx context.Context) error {
	asked := b.config.Now()
	bars, err := b.ask(ctx, OnlyBars, OnlyBars)
	if err != nil {
		return err
	}
	allowed := bars.Apply(nil)
	for i := range allowed {
		allowed[i] = ^allowed[i]
	}
	if err := errors.Join(b.takeHeightOf(bars, asked), b.keepOnly(allowed)); err != nil || b.maskedBy.Load() == bars.Serial {
		return err
	}
	// Bars are only what these books have seen change. They do not know who had standing in the lost ones.
	whole, err := b.ask(ctx, OnlyMask, 0)
	if err != nil {
		return err
	}
	b.maskedBy.Store(whole.Serial)
	return b.keepOnly(whole.Apply(nil))
}

func (b *Bulletin) ask(ctx context.Context, question, from Edition) (*Update, error) {
	signed, err := b.config.Office.Standing(ctx, question)
	if err != nil {
		return nil, err
	}
	update, err := ParseUpdate(b.Agency(), signed)
	if err == nil && (update.From != from || update.Serial < b.Agency().Serial) {
		return nil, protocol.Superseded.With("that is not the update of the standing that was asked for")
	}
	return update, err
}

func (b *Bulletin) takeHeightOf(bars *Update, asked time.Time) error {
	b.changing.Lock()
	defer b.changing.Unlock()
	if b.hasLater(bars) {
		return nil
	}
	height, at := b.reading(bars, asked)
	b.stamp = stamp{bars.Serial, bars.Time}
	b.asked = asked
	return b.takeHeight(at, height)
}

func (b *Bulletin) keepOnly(allowed Standing) error {
	b.changing.Lock()
	defer b.changing.Unlock()
	left := slices.Clone(b.standing)
	for i := range min(len(left), len(allowed)) {
		left[i] &= allowed[i]
	}
	if slices.Equal(left, b.standing) {
		return nil
	}
	// No books have published this edition, so none will send flips to it.
	own := &Update{Chain: b.Agency().Chain, Time: b.heightAt, Height: b.height, To: b.edition.counted().redrawn(byGate), Size: uint32(len(left)), Body: left}
	b.apply(own)
	return b.store.save(own, left)
}
