package clerk

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// place is a segment, and the number of a record in it. A piece is taken only where the log's part of its
// segment ends, so two offices that take the same records at once give them the same places.
type place [8 + 4]byte

// piece is how much the log has of a segment.
type piece struct{ bytes, records uint32 }

func readPiece(view booklog.View, segment uint64) (piece, error) {
	bytes, body, err := highest(view, shelfPieces.name(number(segment)))
	if err != nil || bytes == 0 {
		return piece{}, err
	}
	if len(body) != 4 {
		return piece{}, damaged(booklog.Entry{Name: shelfPieces.name(number(segment))})
	}
	return piece{uint32(bytes), binary.BigEndian.Uint32(body)}, nil
}

// Upload takes what an enrolled gate has sent, at a tip. The run that it answers with is the log's epoch, so after a restore every gate asks what the log lacks.
func (c *Clerk) Upload(ctx context.Context, upload *gate.Upload, tip protocol.Height) (gate.Received, error) {
	var had piece
	epoch, err := c.change(ctx, func(view booklog.View) (entries []booklog.Entry, err error) {
		if upload.File != nil {
			return findGap(view, upload)
		}
		had, err = readPiece(view, upload.Segment)
		if err != nil || upload.From != had.bytes {
			return nil, err
		}
		entries = had.extend(upload)
		if upload.Completes != uint64(view.Epoch()) {
			return entries, nil
		}
		register := shelfReports.name(upload.Gate[:])
		last, changes, err := get[Report](view, register)
		sealed := min(upload.Sealed, tip) // a gate that was told a false height must not seal what is yet to come
		if upload.Sealed == 0 {           // it is of an earlier release, whose report cannot have taken a day
			sealed = tip.Minus(protocol.DefaultLifetime)
		}
		return append(entries, set(register, changes, Report{Epoch: view.Epoch(), Height: tip, Sealed: max(last.Sealed, sealed)})), err
	})
	return gate.Received{Run: uint64(epoch), Have: had.bytes}, err
}

// extend returns the entries of the upload that follows a piece. It puts each record with its rider, if the upload says who that is.
func (p *piece) extend(upload *gate.Upload) (entries []booklog.Entry) {
	if upload.To == p.bytes {
		return nil
	}
	owners := map[protocol.Hash]ownedTicket{}
	hasOpened := map[protocol.Hash]bool{}
	for i := range upload.Records {
		r := &upload.Records[i]
		if _, isKnown := owners[r.ID]; r.Event.IsOfFare() && r.Event.HasPayment() && !isKnown {
			owners[r.ID] = ownerOf(r)
			entries = append(entries, booklog.Entry{Name: ticketName(r), Body: slices.Concat(r.Payment.From[:], number(r.Payment.Nonce.Order()))})
		}
		hasOpened[r.ID] = hasOpened[r.ID] || isOpening(r.Event)
	}
	for i := range upload.Records {
		r := &upload.Records[i]
		at := binary.BigEndian.AppendUint32(number(upload.Segment), p.records+uint32(i))
		body := slices.Concat(upload.Gate[:], r.Encode())
		owner, isKnown := owners[r.ID]
		switch {
		case r.Event.HasPayment():
			owner = ownerOf(r)
		case r.Event == gate.Unreadable: // it is nobody's, so it stands for a rider by itself
			owner = ownedTicket{}
			copy(owner.rider[:], at)
		case !isKnown:
			entries = append(entries, booklog.Entry{Name: slices.Concat(ticketName(r), at), Body: body})
			continue
		}
		entries = append(entries, booklog.Entry{Name: owner.name(r.ID[:], at), Body: body})
		if hasRow(r.Event) || r.Event == gate.Sent && !hasOpened[r.ID] {
			entries = append(entries, booklog.Entry{Name: shelfTimes.name(timeName(r.Time), at), Body: owner.rider[:]})
		}
	}
	*p = piece{upload.To, p.records + uint32(len(upload.Records))}
	end := shelfPieces.name(number(upload.Segment), mark(uint64(p.bytes)))
	return append(entries, booklog.Entry{Name: end, Body: binary.BigEndian.AppendUint32(nil, p.records)})
}

func ownerOf(r *gate.Record) ownedTicket { return ownedTicket{r.Payment.From, r.Payment.Nonce.Order()} }

func ticketName(r *gate.Record) []byte { return shelfTickets.name(number(r.Payment.Expiry), r.ID[:]) }

func timeName(t time.Time) []byte { return number(uint64(max(0, t.UnixMilli()))) }

// findGap takes in what a gate has deleted, which it says in each epoch before it seals anything.
func findGap(view booklog.View, upload *gate.Upload) ([]booklog.Entry, error) {
	had, err := readPiece(view, upload.Deleted.Segment)
	if err != nil || had.bytes >= upload.Deleted.Size {
		return nil, err
	}
	last, _, err := get[Report](view, shelfReports.name(upload.Gate[:]))
	if err != nil || last.Sealed >= upload.Deleted.Expiry {
		return nil, err
	}
	return []booklog.Entry{gapEntry(ledger.Gap{From: last.Sealed + 1, Through: upload.Deleted.Expiry})}, nil
}

func gapEntry(gap ledger.Gap) booklog.Entry {
	return booklog.Entry{Name: shelfGaps.name(number(gap.From), number(gap.Through))}
}
