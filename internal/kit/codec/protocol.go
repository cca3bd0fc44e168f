package codec

import "github.com/kestrel-transit/kestrel/protocol"

// Height reads a height.
func (r *Reader) Height() protocol.Height { return protocol.Height(r.Uint()) }

// Amount reads an amount.
func (r *Reader) Amount() protocol.Amount { return protocol.Amount(r.Uint()) }

// Hash reads a hash that Fixed wrote.
func (r *Reader) Hash() (h protocol.Hash) {
	r.Fixed(h[:])
	return h
}

// Key reads a key that Fixed wrote.
func (r *Reader) Key() (k protocol.Key) {
	r.Fixed(k[:])
	return k
}

// BatchRef writes the name of a batch.
func (w *Writer) BatchRef(ref protocol.BatchRef) {
	w.Uint(ref.Number)
	w.Fixed(ref.ID[:])
}

// BatchRef reads the name of a batch.
func (r *Reader) BatchRef() protocol.BatchRef {
	return protocol.BatchRef{Number: r.Uint(), ID: r.Hash()}
}

// QueueMark writes a queue mark.
func (w *Writer) QueueMark(mark protocol.QueueMark) {
	w.Uint(uint64(mark.Length))
	w.Fixed(mark.Hash[:])
}

// QueueMark reads a queue mark.
func (r *Reader) QueueMark() protocol.QueueMark {
	return protocol.QueueMark{Length: protocol.QueueIndex(r.Uint()), Hash: r.Hash()}
}

// Header writes a block header.
func (w *Writer) Header(h *protocol.Header) { w.Fixed(h.Append(nil)) }

// Header reads a block header.
func (r *Reader) Header() protocol.Header {
	encoded := make([]byte, protocol.HeaderSize)
	r.Fixed(encoded)
	header, err := protocol.DecodeHeader(encoded)
	r.Fail(err)
	return header
}

// Entries writes a list of queue entries.
func (w *Writer) Entries(entries []protocol.Entry) {
	w.Len(len(entries))
	scratch := make([]byte, 0, protocol.EntrySize)
	for i := range entries {
		w.Fixed(entries[i].Append(scratch))
	}
}

// Entries reads a list of queue entries.
func (r *Reader) Entries() []protocol.Entry {
	var entries []protocol.Entry
	scratch := make([]byte, protocol.EntrySize)
	for range r.Each {
		r.Fixed(scratch)
		entry, err := protocol.DecodeEntries(scratch)
		r.Fail(err)
		entries = append(entries, entry...)
	}
	return entries
}

// Tx reads a transaction that Bytes wrote. It returns nil after an error.
func (r *Reader) Tx(chain protocol.Hash) *protocol.Tx {
	tx, err := protocol.DecodeTx(chain, r.Bytes())
	r.Fail(err)
	return tx
}
