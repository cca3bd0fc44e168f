package machine

import (
	"encoding/binary"
	"math"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
)

const usualShareSize = 16

// Share is where a gateway's group lies among the taps of a log entry. It changes no
// verdict, and lets a standby answer that gateway (journal/decisions/710).
type Share struct {
	tapwire.Origin
	First int
}

// Of returns the share's part of an entry's verdicts.
func (s Share) Of(all Verdicts) Verdicts {
	return Verdicts{Each: all.Each[s.First : s.First+s.Taps : s.First+s.Taps], ForgottenBelow: all.ForgottenBelow}
}

// sharesOf leaves out a group that has lost taps on its way to the log. Only the leader knows what those are to hear.
func sharesOf(taps []Tap) (shares []Share) {
	for first, end := 0, 0; first < len(taps); first = end {
		origin := taps[first].Origin
		for end < len(taps) && taps[end].Origin == origin {
			end++
		}
		if origin != nil && origin.Taps == end-first {
			shares = append(shares, Share{Origin: *origin, First: first})
		}
	}
	return shares
}

// appendShares appends nothing if there are none.
func appendShares(entry []byte, shares []Share) []byte {
	if len(shares) > 0 {
		entry = binary.AppendUvarint(entry, uint64(len(shares)))
	}
	for _, share := range shares {
		entry = binary.BigEndian.AppendUint64(entry, share.Gateway)
		entry = binary.AppendUvarint(entry, share.Group)
		entry = binary.AppendUvarint(entry, uint64(share.First))
		entry = binary.AppendUvarint(entry, uint64(share.Taps))
	}
	return entry
}

func readShares(d *fields.Decoder) (shares []Share) {
	count := func() int {
		count := d.Varint()
		d.Require(count <= math.MaxInt32)
		return int(count)
	}
	for left := count(); left > 0 && !d.Failed(); left-- {
		var share Share
		share.Gateway = binary.BigEndian.Uint64(d.Fixed(8))
		share.Group = d.Varint()
		share.First = count()
		share.Taps = count()
		shares = append(shares, share)
	}
	return shares
}
