package clerk

import (
	"encoding/binary"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// place is a segment, and the number of a record in it. A piece is taken only where the log's part of its segment ends.
type place [8 + 4]byte

func (p place) plus(records uint32) place {
	binary.BigEndian.PutUint32(p[8:], binary.BigEndian.Uint32(p[8:])+records)
	return p
}

// journals is what the log has of the segments and the gates that some uploads are about, as those change it.
type journals struct {
	epoch   booklog.Epoch
	entries map[string]*booklog.Entry // by name. One has changed if its Version is not the one that it Replaces
	page    items
	gaps    []booklog.Entry
}

func (a *arrival) pieceName() []byte {
	if a.File != nil {
		return shelfPieces.name(number(a.Deleted.Segment))
	}
	return shelfPieces.name(number(a.Segment))
}

// takeUploads returns the entries that follow from some, and sets their answers. Those that are carried over may leave holes in their segments.
func takeUploads(view booklog.View, uploads []*arrival, areCarried bool) ([]booklog.Entry, error) {
	names := make([][]byte, 0, 2*len(uploads))
	size := 0
	for _, a := range uploads {
		names = append(names, a.pieceName(), shelfReports.name(a.Gate[:]))
		size += len(a.records) + 2*(2+sourceSize)
	}
	had, err := view.Get(names...)
	if err != nil {
		return nil, err // as it is: the log says what failed
	}
	j := journals{epoch: view.Epoch(), entries: make(map[string]*booklog.Entry, len(names)), page: make(items, 0, size)}
	for i := range had {
		had[i].Name = names[i]
		had[i].Replaces = had[i].Version
		j.entries[string(names[i])] = &had[i]
	}
	for i, a := range uploads {
		if err := j.take(a, j.entries[string(names[2*i])], j.entries[string(names[2*i+1])], areCarried); err != nil {
			return nil, err
		}
	}
	entries := j.gaps
	for i := range had {
		if had[i].Version != had[i].Replaces {
			entries = append(entries, had[i])
		}
	}
	if len(j.page) > 0 {
		entries = append(entries, j.page.entry())
	}
	return entries, nil
}

func (j *journals) take(upload *arrival, piece, reported *booklog.Entry, isCarried bool) error {
	last, err := decodeReport(*reported)
	if err != nil {
		return err
	}
	bytes := uint32(piece.Version)
	if upload.File != nil { // it says what it has deleted, in each epoch before it seals anything
		if bytes < upload.Deleted.Size && last.Sealed < upload.Deleted.Expiry {
			j.gaps = append(j.gaps, gapEntry(ledger.Gap{From: last.Sealed + 1, Through: upload.Deleted.Expiry}))
		}
		return nil
	}
	upload.have = bytes
	if upload.From != bytes && !isCarried {
		return nil
	}
	if upload.To > bytes {
		if err := j.extend(upload, piece); err != nil {
			return err
		}
	}
	if upload.Completes != uint64(j.epoch) || isCarried {
		return nil
	}
	sealed := min(upload.Sealed, upload.tip) // a gate that was told a false height must not seal what is yet to come
	if upload.Sealed == 0 {                  // it is of an earlier release, whose report cannot have taken a day
		sealed = upload.tip.Minus(protocol.DefaultLifetime)
	}
	reported.Body = Report{Epoch: j.epoch, Height: upload.tip, Sealed: max(last.Sealed, sealed)}.encode()
	reported.Version++
	j.page.add(itemGate, upload.Gate[:])
	return nil
}

func (j *journals) extend(upload *arrival, piece *booklog.Entry) error {
	if piece.Version == 0 {
		piece.Body = make([]byte, 4)
	} else if len(piece.Body) != 4 {
		return damaged(*piece)
	}
	j.page.add(itemSource, upload.Gate[:], piece.Name[1:], piece.Body)
	j.page = append(j.page, upload.records...)
	piece.Body = binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(piece.Body)+uint32(len(upload.Records)))
	piece.Version = uint64(upload.To)
	upload.have = upload.To
	return nil
}

func gapEntry(gap ledger.Gap) booklog.Entry {
	return booklog.Entry{Name: shelfGaps.name(number(gap.From), number(gap.Through))}
}
