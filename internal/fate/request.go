package fate

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// requestsPerCall is how many requests a follower gets callTimeout for.
const requestsPerCall = 4096

// Request asks whether a batch has run a request with effect.
type Request struct {
	ID     protocol.Hash
	Signed *protocol.Request  // if the caller has it. Without it, it may have run in any block
	At     *protocol.Position // where it was once confirmed, so that a base node can show it with no follower
	Below  protocol.Position  // a follower can deny it only after executing all below this
	Since  protocol.Height    // the caller knows that no earlier block has run it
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
	if a.Base != nil && len(requests) > 0 {
		a.askBaseOfRequests(ctx, requests, inquiries)
	}
	var open []*inquiry
	var unsettled []Request
	for i, q := range inquiries {
		if !a.isSettled(q) {
			open = append(open, q)
			unsettled = append(unsettled, requests[i])
		}
	}
	a.canvass(ctx, open, func(ctx context.Context, follower Follower) (evidence []Evidence) {
		for page := range slices.Chunk(unsettled, requestsPerCall) {
			found, err := a.askStatus(ctx, follower, page)
			if err != nil {
				return append(evidence, slices.Repeat([]Evidence{silence("a follower", err)}, len(unsettled)-len(evidence))...)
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

// askBaseOfRequests adds what the senders' windows show, and the receipts where the requests were confirmed.
func (a Asker) askBaseOfRequests(ctx context.Context, requests []Request, inquiries []*inquiry) {
	tip, err := a.tip(ctx) // before the windows, which are then no older than what it has settled
	windows := map[protocol.Key]window{}
	var placed []int
	var positions []protocol.Position
	for i, request := range requests {
		if err != nil {
			inquiries[i].add(silence("the base chain", err))
			continue
		}
		inquiries[i].possible.Through = tip.Height
		if request.At != nil {
			placed = append(placed, i)
			positions = append(positions, *request.At)
		}
		signed := request.Signed
		if signed == nil || signed.Kind != protocol.KindPay && signed.Kind != protocol.KindBurn {
			continue
		}
		if _, isKnown := windows[signed.From]; !isKnown {
			windows[signed.From] = a.window(ctx, signed.From)
		}
		inquiries[i].add(windows[signed.From].evidence(signed.Nonce, signed.Expiry < tip.Settled.Clock))
	}
	for n, receipt := range a.receipts(ctx, positions) {
		inquiries[placed[n]].add(evidenceOfRun(requests[placed[n]].ID, positions[n], &receipt))
	}
}

// evidenceOfRun is what a base node's receipt shows of a request that may have run there.
func evidenceOfRun(id protocol.Hash, position protocol.Position, receipt *client.Receipt) Evidence {
	switch {
	case receipt.ID != id || id == protocol.Hash{}:
	case receipt.Failure == "":
		payment := Payment{Position: position}
		payment.adopt(receipt)
		return Evidence{OfBase: true, Payments: []Payment{payment}}
	case EndsTry(receipt.Request.Nonce, receipt.Failure, receipt.QueueHeight != 0):
		return Evidence{OfBase: true, None: &Blocks{0, protocol.Never}}
	}
	return Evidence{}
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
	var failed []int
	var positions []protocol.Position
	for i, receipt := range status.Receipts {
		switch request := requests[i]; {
		case tookEffect(receipt):
			payment := reported(receipt)
			payment.ID = request.ID // so that a base node contradicts the receipt of any other
			evidence[i].Payments = []Payment{payment}
		case hasRun(receipt) && request.Signed != nil && EndsTry(request.Signed.Nonce, protocol.Code(receipt.Failure), receipt.QueueHeight != nil):
			evidence[i] = denial(0, status.Height)
			failed = append(failed, i)
			positions = append(positions, protocol.Position(receipt.GetPosition()))
		case protocol.Position(status.PostedPosition) < request.Below:
			evidence[i] = silence("a follower", protocol.Unavailable.With("it has not reached position %d", request.Below))
		default:
			evidence[i] = denial(status.PrunedHeight, status.Height)
		}
		if hasRun(receipt) && !tookEffect(receipt) {
			evidence[i].Failed = receipt
		}
	}
	a.check(ctx, evidence)
	for n, receipt := range a.receipts(ctx, positions) {
		if shown := evidenceOfRun(ids[failed[n]], positions[n], &receipt); shown.OfBase {
			evidence[failed[n]] = shown
		} else if receipt.ID != (protocol.Hash{}) {
			evidence[failed[n]].Contradicted = true
		}
	}
	return evidence, nil
}
