package clerk

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Enrol lets a gate hand in its journal, and has refunds wait for it. The log is the list of gates, so an old file cannot shorten that.
func (c *Clerk) Enrol(ctx context.Context, key protocol.Key, name string) error {
	_, err := c.change(ctx, func(view booklog.View) ([]booklog.Entry, error) {
		isRetired, err := has(view, shelfRetired.name(key[:]))
		if isRetired {
			return nil, protocol.Forbidden.With("the gate %v has been retired, so it needs a new key", key)
		}
		return []booklog.Entry{{Name: shelfEnrolled.name(key[:]), Body: []byte(name)}}, err
	})
	return err
}

// Retire gives a gate up for good, with whatever it has not handed in.
func (c *Clerk) Retire(ctx context.Context, key protocol.Key) error {
	_, err := c.change(ctx, func(booklog.View) ([]booklog.Entry, error) {
		return []booklog.Entry{{Name: shelfRetired.name(key[:])}}, nil
	})
	return err
}

func has(view booklog.View, name []byte) (bool, error) {
	found, err := view.Scan(name, nil, 1)
	if err != nil {
		return false, fmt.Errorf("looking for a gate: %w", err)
	}
	return len(found) > 0, nil
}

func isEnrolled(view booklog.View, key protocol.Key) (bool, error) {
	isRetired, err := has(view, shelfRetired.name(key[:]))
	if isRetired || err != nil {
		return false, err
	}
	return has(view, shelfEnrolled.name(key[:]))
}

// Upload is that of [gate.Office]. The run that it names is the log's epoch, so after a restore every gate asks what the log lacks.
func (c *Clerk) Upload(ctx context.Context, signed []byte) ([]byte, error) {
	var have uint32
	epoch, err := c.change(ctx, func(view booklog.View) (entries []booklog.Entry, err error) {
		var unread error
		upload, err := gate.ParseUpload(c.Chain, signed, func(key protocol.Key) (found bool) {
			found, unread = isEnrolled(view, key)
			return found
		})
		switch {
		case unread != nil:
			return nil, unread
		case err != nil:
			return nil, fmt.Errorf("reading a journal: %w", err)
		case upload.File != nil:
			return findGap(view, upload)
		}
		entries, have, err = c.takePiece(view, upload)
		return entries, err
	})
	if err != nil {
		return nil, err
	}
	return gate.Received{Run: uint64(epoch), Have: have}.Sign(c.Key, signed), nil
}

// Carry adds a piece of a journal that older books have accepted, whether or not its gate is still enrolled. Give it each segment's in order.
func (c *Clerk) Carry(ctx context.Context, upload *gate.Upload) error {
	_, err := c.change(ctx, func(view booklog.View) ([]booklog.Entry, error) {
		entries, have, err := c.takePiece(view, upload)
		if err == nil && have < upload.To {
			err = protocol.Unavailable.With("the log has %d bytes of a segment, and the next piece begins at %d", have, upload.From)
		}
		return entries, err
	})
	return err
}

// takePiece refuses one that would leave a hole. Pieces may overlap, since a record has the same name in each.
func (c *Clerk) takePiece(view booklog.View, upload *gate.Upload) (entries []booklog.Entry, have uint32, err error) {
	pieces := shelfPieces.name(number(upload.Segment))
	had, _, err := highest(view, pieces)
	if err != nil || uint64(upload.From) > had {
		return nil, uint32(had), err
	}
	entries = c.recordEntries(upload)
	if uint64(upload.To) > had {
		entries = append(entries, booklog.Entry{Name: slices.Concat(pieces, mark(uint64(upload.To)))})
	}
	if upload.Completes == uint64(view.Epoch()) {
		final, _, err := highest(view, shelfChain.name())
		if err != nil {
			return nil, 0, err
		}
		sealed := min(upload.Sealed, protocol.Height(final)) // a gate that was told a false height must not seal what is yet to come
		entries = append(entries, booklog.Entry{Name: shelfSeals.name(upload.Gate[:], mark(sealed))})
	}
	return entries, max(uint32(had), upload.To), nil
}

// recordEntries puts each record with its rider, if the upload says who that is. It leaves out the payments to others than the agency.
func (c *Clerk) recordEntries(upload *gate.Upload) (entries []booklog.Entry) {
	payments := map[protocol.Hash]*protocol.Request{}
	for i := range upload.Records {
		record := &upload.Records[i]
		if record.Event.HasPayment() {
			payments[record.ID] = &record.Payment
		}
		name := slices.Concat(record.ID[:], number(uint64(record.Time.UnixMilli())), []byte{byte(record.Event)}, number(upload.Segment))
		switch payment := payments[record.ID]; {
		case payment == nil:
			name = shelfTickets.name(name)
		case slices.Contains(c.Payees, payment.To):
			name = shelfRiders.name(payment.From[:], []byte{kindRecord}, name)
		default:
			continue
		}
		entries = append(entries, booklog.Entry{Name: name, Body: slices.Concat(upload.Gate[:], record.Encode())})
	}
	return entries
}

// findGap takes in what a gate has deleted, which it says in each epoch before it seals anything.
func findGap(view booklog.View, upload *gate.Upload) ([]booklog.Entry, error) {
	had, _, err := highest(view, shelfPieces.name(number(upload.Deleted.Segment)))
	if err != nil || had >= uint64(upload.Deleted.Size) {
		return nil, err
	}
	sealed, _, err := highest(view, shelfSeals.name(upload.Gate[:]))
	if err != nil || protocol.Height(sealed) >= upload.Deleted.Expiry {
		return nil, err
	}
	return []booklog.Entry{gapEntry(ledger.Gap{From: protocol.Height(sealed + 1), Through: upload.Deleted.Expiry})}, nil
}

func gapEntry(gap ledger.Gap) booklog.Entry {
	return booklog.Entry{Name: shelfGaps.name(number(gap.From), number(gap.Through))}
}

// NoteGap says that the passages of some tickets may be lost, so that their payments never go back by themselves.
func (c *Clerk) NoteGap(ctx context.Context, gap ledger.Gap) error {
	_, err := c.change(ctx, func(booklog.View) ([]booklog.Entry, error) { return []booklog.Entry{gapEntry(gap)}, nil })
	return err
}

// Seal notes the expiry that every gate has sealed by now. It returns the name of the gate that holds that back, or "" if there is no gate.
func (c *Clerk) Seal(ctx context.Context) (slowest string, err error) {
	_, err = c.change(ctx, func(view booklog.View) ([]booklog.Entry, error) {
		lowest := uint64(protocol.Never)
		err := each(view, shelfEnrolled.name(), func(entry booklog.Entry) error {
			key := entry.Name[1:]
			isRetired, err := has(view, shelfRetired.name(key))
			if isRetired || err != nil {
				return err
			}
			sealed, _, err := highest(view, shelfSeals.name(key))
			if sealed < lowest {
				lowest = sealed
				slowest = string(entry.Body)
			}
			return err
		})
		if lowest == uint64(protocol.Never) {
			return nil, err
		}
		return []booklog.Entry{{Name: shelfSealed.name(mark(lowest))}}, err
	})
	return slowest, err
}
