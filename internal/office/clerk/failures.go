package clerk

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// FindFailures notes which pending tickets the chain shows will never be paid. Without it they become debts only when they expire.
func (c *Clerk) FindFailures(ctx context.Context) (failure error) {
	var tickets []ledger.Ticket
	var questions []client.OrderQuestion
	err := c.Accounts(ctx, func(rider protocol.Key, account ledger.Account) {
		for _, ticket := range account.Pending {
			if !ticket.Order.IsPlain() {
				tickets = append(tickets, ticket)
				questions = append(questions, client.OrderQuestion{Payer: rider, Order: ticket.Order})
			}
		}
	})
	if err != nil {
		return err
	}
	var failed []*ledger.Facts
	for i, answer := range c.Orders.Look(ctx, questions...) {
		if answer.Err != nil {
			failure = fmt.Errorf("looking up the ticket %v: %w", tickets[i].ID, answer.Err)
		} else if c.hasFailed(tickets[i], &answer) {
			failed = append(failed, &ledger.Facts{Rider: questions[i].Payer, Failed: []protocol.Hash{tickets[i].ID}})
		}
	}
	if err := c.Note(ctx, failed...); err != nil {
		return err
	}
	return failure
}

// hasFailed leaves her payments to the agency for [Clerk.ReadChain] to find, or she would seem to owe until it had.
func (c *Clerk) hasFailed(ticket ledger.Ticket, answer *client.OrderAnswer) bool {
	switch paid := answer.Paid; {
	case paid != nil:
		return answer.Final && (paid.Kind != protocol.KindPay || !slices.Contains(c.Payees, paid.To))
	case answer.State == client.OrderOpen:
		return answer.Next > ticket.Try
	}
	return answer.Final && (answer.State == client.OrderCovered || answer.State == client.OrderForgotten)
}
