package listener

import (
	"bytes"
	"encoding/binary"
	"time"

	"golang.org/x/time/rate"
)

// TLS does work that the layers above it never see. It takes up to 16 key updates, empty
// records or alerts for every byte that it delivers, and a handshake in pieces of one byte.
// An honest caller sends next to none of that, so it is refused and not charged for: the
// records that carry bytes cost nothing more, and no read has to wait.

const (
	recordHeaderSize = 5

	// A handshake takes under ten reads and 5 KB. Each read may cost a turn at the cores.
	handshakeReads = 128
	handshakeBytes = 16 << 10

	// A connection may send a few records that deliver nothing, and then one in each period.
	// TLS libraries update their keys after millions of records, or after hours.
	emptyRecordBurst  = 8
	emptyRecordPeriod = time.Minute
)

// recordWatch follows the TLS records that an untrusted client sends. Their types are encrypted, so TLS
// is given one record at a time: if it asks for the next before it has delivered a byte, the
// last one was empty. Only the connection's reader uses it.
type recordWatch struct {
	header [recordHeaderSize]byte
	have   int // bytes of the header
	left   int // bytes of the body

	undelivered bool          // a whole record has passed since TLS last delivered a byte
	allowance   *rate.Limiter // of empty records; nil until there is one

	reads int // during the handshake
	bytes int
}

// pass returns how many of the next bytes belong to the current record.
func (w *recordWatch) pass(next []byte) int {
	passed := 0
	if w.have < recordHeaderSize {
		passed = copy(w.header[w.have:], next)
		w.have += passed
		if w.have < recordHeaderSize {
			return passed
		}
		w.left = int(binary.BigEndian.Uint16(w.header[3:]))
	}
	body := min(w.left, len(next)-passed)
	w.left -= body
	if w.left == 0 {
		w.have = 0
		w.undelivered = true
	}
	return passed + body
}

// mayRead reports whether TLS may have more, now that it has dealt with all that it was given.
func (w *recordWatch) mayRead(handshaking bool) bool {
	if handshaking {
		w.reads++
		return w.reads <= handshakeReads && w.bytes <= handshakeBytes
	}
	if !w.undelivered {
		return true
	}
	w.undelivered = false
	if w.allowance == nil {
		w.allowance = rate.NewLimiter(rate.Every(emptyRecordPeriod), emptyRecordBurst)
	}
	return w.allowance.Allow()
}

// delivered notes that the last record was of use. It may be called on nil.
func (w *recordWatch) delivered() {
	if w != nil {
		w.undelivered = false
	}
}

// readRecord reads no further than the end of the current record, and keeps the rest for later.
func (s *socket) readRecord(p []byte) (int, error) {
	if !s.records.mayRead(s.handshaking) {
		if !s.handshaking { // a handshake that fails is reported anyway
			s.listener.refuse(s, WastefulTLS)
		}
		return 0, WastefulTLS
	}
	var passed int
	if len(s.peeked) > 0 {
		passed = s.records.pass(s.peeked[:min(len(p), len(s.peeked))])
		replay(p[:passed], &s.peeked)
	} else {
		n, err := s.readNetwork(p)
		if n == 0 { // an error that comes with bytes will come again
			return 0, err
		}
		passed = s.records.pass(p[:n])
		if passed < n {
			s.peeked = bytes.Clone(p[passed:n])
		}
	}
	if s.handshaking {
		s.records.bytes += passed
	}
	return passed, nil
}
