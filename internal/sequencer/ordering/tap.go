package ordering

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// TapSize is the size of an encoded Tap.
const TapSize = 8 + protocol.RequestBodySize

// Tap is a request whose signature a gateway has checked.
type Tap struct {
	Request protocol.Request
	// Attempt is a random number that all the retries of one tap share. A paused
	// gateway may deliver its copy long after the gate was told "no money", and by
	// then there may be money: the copy must be declined too, or a rider who was
	// turned away would be charged. Presenting the request afresh takes a new number.
	Attempt uint64
}

// Append appends the encoding of t.
func (t *Tap) Append(b []byte) []byte {
	return t.Request.AppendBody(binary.BigEndian.AppendUint64(b, t.Attempt))
}

// DecodeTaps appends to taps the payments and burns that were encoded one after another.
func DecodeTaps(taps []Tap, encoded []byte) ([]Tap, error) {
	if len(encoded)%TapSize != 0 {
		return nil, protocol.Malformed.With("%d bytes are not a whole number of taps", len(encoded))
	}
	taps = slices.Grow(taps, len(encoded)/TapSize)
	for one := range slices.Chunk(encoded, TapSize) {
		request, err := protocol.DecodeRequestBody(one[8:])
		if err != nil {
			return nil, err
		}
		if !request.Kind.OnRollup() {
			return nil, protocol.WrongKind.With("a %v is not for the sequencer", request.Kind)
		}
		taps = append(taps, Tap{request, binary.BigEndian.Uint64(one)})
	}
	return taps, nil
}
