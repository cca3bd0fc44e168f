package office

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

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
	rider, err := protocol.ParseKey(r.PathValue("address"))
	if err != nil {
		return err
	}
	query := r.URL.Query()
	if err := o.checkProof(rider, query); err != nil {
		return err
	}
	ids, err := parseTickets(query["ticket"])
	if err != nil {
		return err
	}
	news, err := o.fareNews(rider, ids)
	return answerJSON(w, map[string][]FareNews{"fares": news}, err)
}

// parseTickets reads names of the form ID.EXPIRY.
func parseTickets(names []string) ([]fareKey, error) {
	if len(names) > maxTicketsAsked {
		return nil, protocol.TooLarge.With("a question names at most %d tickets", maxTicketsAsked)
	}
	ids := make([]fareKey, len(names))
	for i, name := range names {
		idText, expiryText, _ := strings.Cut(name, ".")
		id, idErr := protocol.ParseHash(idText)
		expiry, expiryErr := strconv.ParseUint(expiryText, 10, 64)
		if idErr != nil || expiryErr != nil {
			return nil, protocol.Malformed.With("a ticket is named by its ID, a full stop and its expiry")
		}
		ids[i] = keyOf(id, protocol.Height(expiry))
	}
	return ids, nil
}

// fareNews leaves out the tickets that no gate has reported, and those that are not the rider's.
func (o *Office) fareNews(rider protocol.Key, ids []fareKey) ([]FareNews, error) {
	if err := o.checkWallets(); err != nil {
		return nil, err
	}
	if err := o.store.enter(); err != nil {
		return nil, err
	}
	defer o.store.leave()
	fares, err := o.books.read(ids)
	if err != nil {
		return nil, err
	}
	fares = slices.DeleteFunc(fares, func(f fare) bool { return !f.isKnown() })
	places := make([]tapRef, len(fares))
	for i := range fares {
		places[i] = cmp.Or(fares[i].first, fares[i].shown)
	}
	records, err := o.store.readRecords(o.chain, places)
	if err != nil {
		return nil, err
	}
	news := []FareNews{}
	for i := range records {
		f := &fares[i]
		if state := f.stateForRider(); state != "" && records[i].Payment.From == rider {
			news = append(news, FareNews{
				ID:          records[i].ID,
				State:       state,
				TimeMs:      records[i].Time.UnixMilli(),
				CountsTwice: f.furtherRides() > 0 && f.exposure() > 0,
			})
		}
	}
	return news, nil
}

// stateForRider is empty for a ticket that has neither opened a gate nor been paid.
func (f *fare) stateForRider() string {
	switch {
	case f.refunded:
		return "refunded"
	case f.isKeptOut() && f.outlived: // she may have ridden, and no refund will come
		return "paid"
	case f.isKeptOut():
		return "kept_out"
	case f.openings == 0:
		return ""
	case f.paid || f.isUnsettled() && f.confirmed:
		return "paid"
	case f.isUnsettled():
		return "waiting"
	}
	return "failed"
}
