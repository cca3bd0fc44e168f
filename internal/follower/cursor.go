package follower

import (
	"bytes"
	"encoding/base64"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// chainTagSize is how much of the chain's identity a cursor carries: enough to
// catch a mix-up. A forged cursor misleads nobody but its forger.
const chainTagSize = 8

// cursor is all that a subscriber has been told: the chain up to some record of
// some block, and how much of that is final. It names nothing that is private to
// one follower, so any other can take it up.
type cursor struct {
	fork      uint64 // the newest that the subscriber has heard of
	height    protocol.Height
	block     protocol.Hash
	delivered uint64 // how many of that block's records

	// Finality has a place of its own because it never goes back. The new fork's
	// blocks make the same old ones final, which must not be announced again.
	final          protocol.Height // announced in full
	finalDelivered uint64          // of the block after it
}

func (c *cursor) encode(chain protocol.Hash) string {
	return base64.RawURLEncoding.EncodeToString(codec.Encode(func(w *codec.Writer) {
		w.Fixed(chain[:chainTagSize])
		w.Uint(c.fork)
		w.Uint(uint64(c.height))
		w.Fixed(c.block[:])
		w.Uint(c.delivered)
		w.Uint(uint64(c.final))
		w.Uint(c.finalDelivered)
	}))
}

var errBadCursor = protocol.Malformed.With("this is not a cursor that a follower gave out")

func decodeCursor(chain protocol.Hash, text string) (c cursor, err error) {
	tag := make([]byte, chainTagSize)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		err = codec.Decode(encoded, func(r *codec.Reader) {
			r.Fixed(tag)
			c = cursor{
				fork:           r.Uint(),
				height:         r.Height(),
				block:          r.Hash(),
				delivered:      r.Uint(),
				final:          r.Height(),
				finalDelivered: r.Uint(),
			}
		})
	}
	switch {
	case err != nil || c.final > c.height || c.final == c.height && c.finalDelivered > 0:
		return cursor{}, errBadCursor
	case !bytes.HasPrefix(chain[:], tag):
		return cursor{}, protocol.WrongChain.With("the cursor is from another chain")
	}
	return c, nil
}
