package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Anyone can burn money to any key, without end. These bound what a wallet downloads for it.
const (
	// burnsShown is how many burns a balance adds up, beside those of exits.
	burnsShown = 256
	// burnsClaimed is how many one command claims, or looks through for an ID.
	burnsClaimed = 16 << 10
	// burnsScanned is how much of the log is read to judge one request: 5 MB.
	burnsScanned = 64 << 10
)

// errTooManyBurns says that a search was given up.
var errTooManyBurns = protocol.TooLarge.With("its block made too many burns to look through; `kestrel claim WHO` claims all that pay an account")

// listBurns returns the final burns that pay a key and are not yet paid for good, and
// whether there may be more. Those of its exits come first, and are never left out.
func (w *Wallet) listBurns(ctx context.Context, key protocol.Key, exits []client.FinalBurn, limit int) (burns []client.FinalBurn, more bool, err error) {
	burns = slices.Clone(exits)
	page := client.BurnPage{More: true}
	for seen := 0; page.More && seen < limit; seen += max(1, len(page.Burns)) {
		page, err = w.Base.Burns(ctx, key, page.Next, limit-seen)
		if err != nil {
			return nil, false, fmt.Errorf("listing the burns that pay %v: %w", key, err)
		}
		for _, burn := range page.Burns {
			listed := slices.ContainsFunc(exits, func(exit client.FinalBurn) bool { return exit.Claim.Index() == burn.Claim.Index() })
			if !listed {
				burns = append(burns, burn)
			}
		}
	}
	return burns, page.More, nil
}

// foundBurn is the burn that a request made.
type foundBurn struct {
	protocol.Burn
	index protocol.BurnIndex
	paid  protocol.Height // the block that paid it; 0 if none has
	claim *protocol.Claim // nil if it is paid for good
}

// findBurn looks for the burn of a request that is final, among those that its block made.
// It returns protocol.NotFound if the request made none.
func (w *Wallet) findBurn(ctx context.Context, request *Status) (foundBurn, error) {
	if request.burnIndex != nil { // a follower's hint, which spares the search if it is true
		burns, err := w.Base.BurnLog(ctx, *request.burnIndex, 1)
		if err == nil && len(burns) == 1 && burns[0].Request == request.ID {
			return w.lookUpBurn(ctx, *request.burnIndex, burns[0])
		}
	}
	recordedAt := request.BatchHeight + protocol.FinalityDepth
	before, beforeErr := w.Base.Header(ctx, recordedAt-1)
	after, afterErr := w.Base.Header(ctx, recordedAt)
	err := cmp.Or(beforeErr, afterErr)
	if errors.Is(err, protocol.NotFound) {
		return foundBurn{}, protocol.Unavailable.With("a base node has not reached block %d", recordedAt)
	}
	if err != nil {
		return foundBurn{}, err
	}
	first := before.Settled.Burns
	end := after.Settled.Burns

	// The recipient's own list is short, and has the proof.
	page := client.BurnPage{More: true, Next: first}
	for seen := 0; page.More && page.Next < end; seen += max(1, len(page.Burns)) {
		if seen >= burnsClaimed {
			return foundBurn{}, errTooManyBurns
		}
		page, err = w.Base.Burns(ctx, request.To, page.Next, 0)
		if err != nil {
			return foundBurn{}, fmt.Errorf("listing the burns that pay %v: %w", request.To, err)
		}
		if page.Tip.Height < recordedAt {
			return foundBurn{}, protocol.Unavailable.With("a base node is behind")
		}
		for _, burn := range page.Burns {
			if burn.Claim.Burn.Request == request.ID {
				return foundBurn{Burn: burn.Claim.Burn, index: burn.Claim.Index(), paid: burn.Paid, claim: &burn.Claim}, nil
			}
		}
	}
	return w.readBurnLog(ctx, request.ID, first, end)
}

// readBurnLog looks in a part of the log, which is the only place that has a burn once it is paid for good.
func (w *Wallet) readBurnLog(ctx context.Context, id protocol.Hash, first, end protocol.BurnIndex) (foundBurn, error) {
	for next := first; next < end; {
		if next-first >= burnsScanned {
			return foundBurn{}, errTooManyBurns
		}
		burns, err := w.Base.BurnLog(ctx, next, int(min(end-next, burnsScanned)))
		if err != nil {
			return foundBurn{}, fmt.Errorf("reading the burn log from %d: %w", next, err)
		}
		if len(burns) == 0 {
			return foundBurn{}, protocol.Unavailable.With("a base node is behind")
		}
		at := slices.IndexFunc(burns, func(burn protocol.Burn) bool { return burn.Request == id })
		if at < 0 {
			next += protocol.BurnIndex(len(burns))
			continue
		}
		return w.lookUpBurn(ctx, next+protocol.BurnIndex(at), burns[at])
	}
	return foundBurn{}, protocol.NotFound
}

// lookUpBurn finds out whether a final burn of the log is paid, and gets its claim if not.
func (w *Wallet) lookUpBurn(ctx context.Context, index protocol.BurnIndex, burn protocol.Burn) (foundBurn, error) {
	page, err := w.Base.Burns(ctx, burn.Recipient, index, 1)
	if err != nil {
		return foundBurn{}, fmt.Errorf("asking for the proof of burn %d: %w", index, err)
	}
	if len(page.Burns) > 0 && page.Burns[0].Claim.Index() == index {
		return foundBurn{Burn: burn, index: index, paid: page.Burns[0].Paid, claim: &page.Burns[0].Claim}, nil
	}
	paid, err := w.Base.Payouts(ctx, index)
	if err != nil {
		return foundBurn{}, fmt.Errorf("asking whether burn %d is paid: %w", index, err)
	}
	if paid[0] == 0 {
		return foundBurn{}, protocol.Unavailable.With("the burn is neither paid nor listed for its recipient")
	}
	return foundBurn{Burn: burn, index: index, paid: paid[0]}, nil
}

// searchBurnLog looks through every final burn for that of a request, newest first. It
// needs no hint from anybody, and holds one page at a time.
func (w *Wallet) searchBurnLog(ctx context.Context, id protocol.Hash) (foundBurn, error) {
	_, tip, err := w.Base.Chain(ctx)
	if err != nil {
		return foundBurn{}, fmt.Errorf("asking for the tip: %w", err)
	}
	for end := tip.Settled.Burns; end > 0; {
		first := end - min(end, burnsScanned)
		burn, err := w.readBurnLog(ctx, id, first, end)
		if !errors.Is(err, protocol.NotFound) {
			return burn, err
		}
		end = first
	}
	return foundBurn{}, protocol.NotFound
}

// takeBurn records what a final burn moved, and whether it has been paid. It calls none claimed without knowing whom that paid.
func (w *Wallet) takeBurn(ctx context.Context, status *Status, burn foundBurn) error {
	status.Amount = burn.Amount
	if burn.paid == 0 {
		return nil
	}
	if !burn.Exit && status.From != burn.Recipient {
		var err error
		burn.paid, status.Returned, err = w.Base.Returned(ctx, burn.Request, burn.index)
		if err != nil || burn.paid == 0 {
			return Unanswered("the base chain", err)
		}
	}
	status.State = StateClaimed
	status.ClaimHeight = burn.paid
	return nil
}
