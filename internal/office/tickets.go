package office

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// A phone hears nothing from a gate, so it asks the office what became of the tickets that it has shown.

// FaresPath is followed by a wallet's signed question (docs/fares.md).
const FaresPath = "/agency/fares/"

const (
	maxTicketsAsked = 32
	idSize          = len(protocol.Hash{})
	ticketNameSize  = idSize + 8
	signatureSize   = len(protocol.Signature{})
)

// FareNews is what the books say of a ticket that a gate has seen. It names no gate.
type FareNews struct {
	ID          protocol.Hash `json:"id"`
	State       string        `json:"state"`
	TimeMs      int64         `json:"timeMs"`
	CountsTwice bool          `json:"countsTwice"`
}

func (o *Office) serveFares(w http.ResponseWriter, r *http.Request) error {
	rider, ids, err := parseFareQuestion(r.PathValue("question"))
	if err != nil {
		return err
	}
	news, err := o.fareNews(rider, ids)
	return answerJSON(w, map[string][]FareNews{"fares": news}, err)
}

// parseFareQuestion returns who has signed a question, and the tickets that it names.
func parseFareQuestion(text string) (protocol.Key, []fareKey, error) {
	signed, err := base64.RawURLEncoding.DecodeString(text)
	size := len(signed) - protocol.KeySize - signatureSize
	if err != nil || size < 0 || size%ticketNameSize != 0 {
		return protocol.Key{}, nil, protocol.Malformed.With("this is not a question about fares")
	}
	if size > maxTicketsAsked*ticketNameSize {
		return protocol.Key{}, nil, protocol.TooLarge.With("a question names at most %d tickets", maxTicketsAsked)
	}
	rider := protocol.Key(signed[:protocol.KeySize])
	question := signed[:protocol.KeySize+size]
	if !rider.Stated(protocol.TopicFares, question, protocol.Signature(signed[len(question):])) {
		return protocol.Key{}, nil, protocol.BadSignature.With("only a rider may ask about her tickets")
	}
	var ids []fareKey
	for name := range slices.Chunk(question[protocol.KeySize:], ticketNameSize) {
		expiry := protocol.Height(binary.BigEndian.Uint64(name[idSize:]))
		ids = append(ids, keyOf(protocol.Hash(name[:idSize]), expiry))
	}
	return rider, ids, nil
}

// fareNews leaves out the tickets that no gate has reported, and those that are not the rider's.
func (o *Office) fareNews(rider protocol.Key, ids []fareKey) ([]FareNews, error) {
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
				CountsTwice: f.openings > 1 && f.exposure() > 0,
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
