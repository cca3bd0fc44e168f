package office

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A phone hears nothing from a gate, so it asks the office what became of the tickets that it has shown.

// FaresPath is followed by a rider's address (docs/fares.md).
const FaresPath = "/agency/fares/"

const maxTicketsAsked = 32

// FareNews is what the books say of a ticket that a gate has seen. It names no gate.
type FareNews struct {
	ID          protocol.Hash `json:"id"`
	State       string        `json:"state"`
	TimeMs      int64         `json:"timeMs"`
	CountsTwice bool          `json:"countsTwice"`
}

func (o *Office) serveFares(w http.ResponseWriter, r *http.Request) error {
	rider, err := o.provenRider(protocol.TopicDebts, r)
	if err != nil {
		return err
	}
	ids, err := parseTickets(r.URL.Query()["ticket"])
	if err != nil {
		return err
	}
	news, err := o.fareNews(r.Context(), rider, ids)
	return answerJSON(w, map[string][]FareNews{"fares": news}, err)
}

// parseTickets reads names of the form ID.EXPIRY.
func parseTickets(names []string) ([]protocol.Hash, error) {
	if len(names) > maxTicketsAsked {
		return nil, protocol.TooLarge.With("a question names at most %d tickets", maxTicketsAsked)
	}
	ids := make([]protocol.Hash, len(names))
	for i, name := range names {
		idText, expiryText, _ := strings.Cut(name, ".")
		id, idErr := protocol.ParseHash(idText)
		_, expiryErr := strconv.ParseUint(expiryText, 10, 64)
		if idErr != nil || expiryErr != nil {
			return nil, protocol.Malformed.With("a ticket is named by its ID, a full stop and its expiry")
		}
		ids[i] = id
	}
	return ids, nil
}

// fareNews leaves out the tickets that no gate has reported, and those that are not the rider's.
func (o *Office) fareNews(ctx context.Context, rider protocol.Key, ids []protocol.Hash) ([]FareNews, error) {
	if err := o.checkWallets(); err != nil {
		return nil, err
	}
	sheet, err := o.sheetOf(ctx, rider)
	if err != nil {
		return nil, err
	}
	news := []FareNews{}
	for _, id := range ids {
		at := slices.IndexFunc(sheet.Fares, func(f clerk.Fare) bool { return f.ID == id })
		permitted := slices.IndexFunc(sheet.Rows, func(r clerk.Row) bool { return r.ID == id && r.Outcome == clerk.Permitted })
		if at >= 0 && stateForRider(&sheet.Fares[at], sheet.Horizon) != "" {
			f := &sheet.Fares[at]
			state := stateForRider(f, sheet.Horizon)
			news = append(news, FareNews{ID: id, State: state, TimeMs: f.Tapped.UnixMilli(), CountsTwice: f.Passages > 1 && f.Exposure(sheet.Horizon.Clock) > 0})
		} else if permitted >= 0 {
			news = append(news, FareNews{ID: id, State: string(clerk.Permitted), TimeMs: sheet.Rows[permitted].Time.UnixMilli()})
		}
	}
	return news, nil
}

// stateForRider is empty for a ticket that has neither opened a gate nor been paid.
func stateForRider(f *clerk.Fare, horizon *clerk.Horizon) string {
	switch {
	case f.IsRefunded:
		return "refunded"
	case f.Outcome == clerk.KeptOut && horizon.IsInGap(f.Expiry, f.Expiry): // she may have ridden, and no refund will come
		return "paid"
	case f.Outcome == clerk.KeptOut:
		return "kept_out"
	case f.Openings == 0:
		return ""
	case f.Outcome == clerk.Paid:
		return "paid"
	case f.Fate == ledger.Failed, f.IsRefused:
		return "failed"
	case f.IsConfirmed:
		return "paid"
	}
	return "waiting"
}
