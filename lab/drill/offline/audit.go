package offline

import (
	"context"
	"fmt"
	"maps"
	"slices"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// audit hurries the chain on until the books have caught up, and then reads every final balance.
func (c *city) audit(ctx context.Context) error {
	r := &c.result
	c.mu.Lock()
	r.Honest = c.news.Honest
	for at := range slices.Max(slices.Collect(maps.Keys(c.news.Seconds))) + 1 {
		r.Seconds = append(r.Seconds, *c.news.second(at))
	}
	r.PowerCuts = c.news.PowerCuts
	c.mu.Unlock()
	rides := askAll[[]int32](c, "Rides", struct{}{})

	err := c.until(ctx, "the books have caught up", patience+c.Outage, func() bool {
		if state, err := c.base.State(ctx); err == nil {
			_, _ = c.base.Mine(ctx, state.Tip.Height+1) // the chain goes on by itself too
		}
		r.Books = c.books(ctx)
		r.Cheats.Paid = c.paidByCheats(ctx)
		unpaid := r.Books.Unsettled.Count + r.Books.Owed.Count + r.Books.ShownTwice.Count
		settled := int(r.Books.Owed.Count) >= c.Gangs && c.backlog() <= r.Cheats.Tickets-r.Cheats.Paid
		return settled && int(r.Books.Paid.Count) == r.Honest.Rides+r.Cheats.Paid && int(unpaid) == r.Cheats.Rides-r.Cheats.Paid && c.allIsFinal(ctx)
	})
	if err != nil {
		c.Progress(err.Error()) // the judge will say what is amiss
	}
	c.Progress(fmt.Sprintf("the books have %d fares as paid, for %d honest rides and %d of cheats", r.Books.Paid.Count, r.Honest.Rides, r.Cheats.Paid))
	account := 0
	r.WrongBalances = c.Riders
	err = c.follower.ListAccounts(ctx, func(key protocol.Key, balance protocol.Amount) {
		if account < c.Riders && balance == startBalance-Fare*protocol.Amount(rides[account%len(rides)][account/len(rides)]) {
			r.WrongBalances--
		}
		if key == agencyKey.Key() {
			r.Takings = balance - startBalance
		}
		account++
	})
	if err != nil {
		return fmt.Errorf("reading the final balances: %w", err)
	}
	return nil
}

// paidByCheats returns how many of their tickets have a final receipt, or 0 if the follower does not say.
func (c *city) paidByCheats(ctx context.Context) (paid int) {
	status, _ := c.follower.Status(ctx, slices.Collect(maps.Keys(c.result.Cheats.tickets))...)
	for _, receipt := range status.GetReceipts() {
		if receipt.GetStage() == kestrelv1.Stage_STAGE_FINAL && receipt.GetFailure() == "" {
			paid++
		}
	}
	return paid
}

// allIsFinal reports whether no fare is on its way that the books have yet to count.
func (c *city) allIsFinal(ctx context.Context) bool {
	confirmed, _, err := c.operator.Account(ctx, agencyKey.Key())
	return err == nil && confirmed == startBalance+protocol.Amount(c.result.Books.Paid.Amount)
}
