package protocol

// EntrySize is the size of an encoded [Entry].
const EntrySize = 8 + RequestBodySize

// Entry is a deposit, a forced request or an exit in the base chain's queue.
type Entry struct {
	Height  Height // of the block that took it; its deadline counts from here
	Request Request
}

// Append appends the encoding of e.
func (e *Entry) Append(b []byte) []byte {
	return e.Request.AppendBody(appendUint64(b, e.Height))
}

// DecodeEntries reads entries that were appended one after another.
func DecodeEntries(encoded []byte) ([]Entry, error) {
	if len(encoded)%EntrySize != 0 {
		return nil, Malformed.With("%d bytes are not a whole number of queue entries", len(encoded))
	}
	entries := make([]Entry, len(encoded)/EntrySize)
	for i := range entries {
		d := newDecoder(encoded[i*EntrySize:][:EntrySize])
		height := d.height()
		request, err := DecodeRequestBody(d.Rest())
		if err != nil {
			return nil, err
		}
		if !request.Kind.Queued() {
			return nil, WrongKind.With("a %v does not join the queue", request.Kind)
		}
		entries[i] = Entry{height, request}
	}
	return entries, nil
}

// QueueMark commits to a prefix of the queue. The zero value is the empty queue.
type QueueMark struct {
	Length QueueIndex
	Hash   Hash
}

// Extend returns the mark after one more entry: request id, in the block at height.
func (m QueueMark) Extend(height Height, id Hash) QueueMark {
	b := append(make([]byte, 0, 1+32+8+32), tagQueue)
	b = appendUint64(append(b, m.Hash[:]...), height)
	return QueueMark{m.Length + 1, hashOf(append(b, id[:]...))}
}

func (m QueueMark) append(b []byte) []byte {
	return append(appendUint64(b, m.Length), m.Hash[:]...)
}

func (d *decoder) queueMark() QueueMark { return QueueMark{QueueIndex(d.uint64()), d.hash()} }
