package gate

import (
	"context"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
)

// OnlyBars is asked for in place of an edition, when restored books have no standing to give yet. The
// answer goes from OnlyBars to OnlyBars, and its flips are the accounts that must lose theirs meanwhile.
const OnlyBars Edition = math.MaxUint64

// refreshBars takes standing away, and gives none.
func (b *Bulletin) refreshBars(ctx context.Context) error {
	signed, err := b.config.Office.Standing(ctx, OnlyBars)
	if err != nil {
		return err
	}
	bars, err := ParseUpdate(b.Agency(), signed)
	if err != nil || bars.From != OnlyBars || bars.Serial < b.Agency().Serial {
		return err
	}
	barred := bars.Apply(nil)
	b.changing.Lock()
	defer b.changing.Unlock()
	left := slices.Clone(b.standing)
	for i := range min(len(left), len(barred)) {
		left[i] &^= barred[i]
	}
	if slices.Equal(left, b.standing) {
		return nil
	}
	// No books have published this edition, so none will send flips to it.
	own := &Update{Chain: bars.Chain, Time: b.heightAt, Height: b.height, To: Edition(client.NewAttempt()), Size: uint32(len(left)), Body: left}
	b.apply(own)
	return b.store.save(own, left)
}
