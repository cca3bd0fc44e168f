package desk

import (
	"context"
	"net/http"

	"github.com/kestrel-transit/kestrel/internal/office/topup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// topUpsListed is how many of her paid top-ups a rider or a clerk is shown.
const topUpsListed = 32

// TopUpRequest is a provider's word that it has taken money.
type TopUpRequest struct {
	Key     string          `json:"key"`
	Address protocol.Key    `json:"address"`
	Amount  protocol.Amount `json:"amount"`
}

// TopUp says how far one has got.
type TopUp struct {
	State  string          `json:"state"` // "accepted" or "paid"
	TimeMs int64           `json:"timeMs"`
	Amount protocol.Amount `json:"amount"`
	Kept   protocol.Amount `json:"kept"`
	Number uint32          `json:"number"` // of its deposit's order
}

func describe(topUp *topup.TopUp) TopUp {
	described := TopUp{State: "accepted", TimeMs: topUp.TimeMs, Amount: topUp.Amount, Kept: topUp.Kept, Number: topUp.Number()}
	if topUp.IsPaid() {
		described.State = "paid"
	}
	return described
}

func (d *Desk) serveTopUp(r *http.Request, provider string) (any, error) {
	var request TopUpRequest
	if err := decode(r, &request); err != nil {
		return nil, err
	}
	accepted, err := d.Teller.Accept(r.Context(), topup.Call{Provider: provider, Key: request.Key, Rider: request.Address, Amount: request.Amount})
	if err != nil {
		return nil, err // as it is: it has a code, for the caller
	}
	return describe(accepted), nil
}

func (d *Desk) serveOwnTopUps(r *http.Request) (any, error) {
	rider, err := d.Office.ProvenRider(r)
	if err != nil {
		return nil, err // as it is: it has a code, for the caller
	}
	topUps, err := d.topUpsOf(r.Context(), rider)
	return map[string]any{"checkout": d.Checkout, "topUps": topUps}, err
}

func (d *Desk) topUpsOf(ctx context.Context, rider protocol.Key) ([]TopUp, error) {
	all, err := d.Teller.Of(ctx, rider)
	listed := []TopUp{}
	for i, topUp := range all {
		if i < topUpsListed || !topUp.IsPaid() {
			listed = append(listed, describe(topUp))
		}
	}
	return listed, err // as it is: the log says what failed
}
