package fate

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// requestsPerCall is how many requests a follower gets callTimeout for.
const requestsPerCall = 4096

// Request asks whether a batch has run a request with effect.
type Request struct {
	ID     protocol.Hash
	Signed *protocol.Request // if the caller has it. Without it, it may have run in any block
	Since  protocol.Height   // the caller knows that no earlier block has run it
}

// EndsTry reports whether a run that failed so found a try's order unpaid, and left the try used. No run of it ever succeeds.
func EndsTry(nonce protocol.Nonce, failure protocol.Code, queued bool) bool {
	ends := failure == protocol.InsufficientFunds || failure == protocol.BelowFee || failure == protocol.Declined || failure == protocol.UnknownPayee && queued
	return ends && nonce.IsTry()
}

// Requests returns an answer for each of any number of requests.
func (a Asker) Requests(ctx context.Context, requests ...Request) []Answer {
	inquiries := make([]*inquiry, len(requests))
	for i, request := range requests {
		inquiries[i] = &inquiry{possible: Blocks{From: request.Since}}
		if request.Signed != nil {
			inquiries[i].possible.From = max(request.Since, Earliest(request.Signed.Nonce))
		}
	}
	a.canvass(ctx, inquiries, func(ctx context.Context, follower Follower) (evidence []Evidence) {
		for page := range slices.Chunk(requests, requestsPerCall) {
			found, err := a.askStatus(ctx, follower, page)
			if err != nil {
				return append(evidence, slices.Repeat([]Evidence{silence("a follower", err)}, len(requests)-len(evidence))...)
			}
			evidence = append(evidence, found...)
		}
		return evidence
	})
	answers := make([]Answer, len(requests))
	for i, q := range inquiries {
		answers[i] = q.answer()
	}
	return answers
}

func (a Asker) askStatus(ctx context.Context, follower Follower, requests []Request) ([]Evidence, error) {
	ids := make([]protocol.Hash, len(requests))
	for i, request := range requests {
		ids[i] = request.ID
	}
	asking, cancel := briefly(ctx)
	defer cancel()
	status, err := follower.Status(asking, ids...)
	if err != nil {
		return nil, err // as it is: the caller says whose it is
	}
	if len(status.Receipts) != len(ids) {
		return nil, protocol.Malformed.With("%d receipts came back for %d requests", len(status.Receipts), len(ids))
	}
	evidence := make([]Evidence, len(requests))
	for i, receipt := range status.Receipts {
		switch request := requests[i]; {
		case tookEffect(receipt):
			payment := reported(receipt)
			payment.ID = request.ID
			evidence[i].Payments = []Payment{payment}
		case hasRun(receipt) && request.Signed != nil && EndsTry(request.Signed.Nonce, protocol.Code(receipt.Failure), receipt.QueueHeight != nil):
			evidence[i] = denial(0, status.Height)
		default:
			evidence[i] = denial(status.PrunedHeight, status.Height)
		}
		if hasRun(receipt) && !tookEffect(receipt) {
			evidence[i].Failed = receipt
		}
	}
	return evidence, nil
}
