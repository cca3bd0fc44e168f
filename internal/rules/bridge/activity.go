package bridge

import (
	"encoding/binary"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Activity is what the bridge knows of a rollup account.
//
// A turn is the height at which the account last used one of the lanes that cost
// nothing, or else the height of the deposit that opened it. The lowest turn goes first,
// so whoever goes ahead of a rider goes to the back, where new accounts start too (P9).
type Activity struct {
	Turn       protocol.Height // of exits; the only one that a rule reads
	ForcedTurn protocol.Height // of forced payments and burns
	ClaimTurn  protocol.Height // of the claims of its burns

	LastExit    protocol.Height // the block that queued its latest exit, or 0
	LastDeposit protocol.Height // the block that queued the latest deposit, or another key's forced payment or burn, to it, or 0

	// The heights from which it has its whole allowance of forced payments, and of forced burns. They
	// are apart for the same reason as its quotas.
	PaysRefilledAt, BurnsRefilledAt protocol.Height
}

// Forcing is free, and every node keeps each request for ever. So an account has a token bucket for each kind,
// which the mempool enforces and no rule reads. To keep the default lane full takes 327,680 accounts (journal/bugs/C5).
const (
	// ForcedBurst is how many forced requests of a kind an account can have queued at full speed.
	ForcedBurst = 4096
	// ForcedRefill is the blocks in which it earns one more.
	ForcedRefill protocol.Height = 16
)

func (s *Activity) refilledAt(kind protocol.Kind) *protocol.Height {
	if kind == protocol.KindBurn {
		return &s.BurnsRefilledAt
	}
	return &s.PaysRefilledAt
}

// Allowance returns how many forced requests of a kind the account has left at a height.
func (s Activity) Allowance(kind protocol.Kind, height protocol.Height) int {
	owed := s.refilledAt(kind).Minus(height)
	return int((ForcedBurst * ForcedRefill).Minus(owed) / ForcedRefill)
}

// HasForced reports whether any block has queued a forced request of a kind from the account.
func (s Activity) HasForced(kind protocol.Kind) bool { return *s.refilledAt(kind) > 0 }

func (s *Activity) useAllowance(kind protocol.Kind, height protocol.Height) {
	at := s.refilledAt(kind)
	*at = max(*at, height) + ForcedRefill
}

func (s *Activity) fields() [7]*protocol.Height {
	return [...]*protocol.Height{&s.Turn, &s.ForcedTurn, &s.ClaimTurn, &s.LastExit, &s.LastDeposit, &s.PaysRefilledAt, &s.BurnsRefilledAt}
}

// A packed Activity is a byte of flags, and then the distance from an origin of each height whose flag says that it is
// not as usual. So it is empty for an account that was opened at the origin, and has done nothing since.
const turnIsAnExit = 1 << 7

// usual returns what one of the fields mostly is, given those before it.
func (s *Activity) usual(field int, origin protocol.Height, flags byte) protocol.Height {
	switch s.fields()[field] {
	case &s.Turn:
		return origin
	case &s.ForcedTurn:
		if flags&turnIsAnExit != 0 {
			return origin
		}
		return s.Turn
	case &s.ClaimTurn, &s.LastDeposit:
		return s.ForcedTurn
	case &s.LastExit:
		if flags&turnIsAnExit != 0 {
			return s.Turn
		}
	}
	return 0
}

// pack appends a record. Distances wrap around, so any heights come back as they were.
func (s *Activity) pack(packed []byte, origin protocol.Height) []byte {
	var flags byte
	if s.LastExit != 0 {
		flags = turnIsAnExit
	}
	start := len(packed)
	packed = append(packed, 0)
	for field, height := range s.fields() {
		if *height != s.usual(field, origin, flags) {
			flags |= 1 << field
			packed = binary.AppendUvarint(packed, uint64(*height-origin))
		}
	}
	if flags == 0 {
		return packed[:start]
	}
	packed[start] = flags
	return packed
}

func unpackActivity(packed []byte, origin protocol.Height) (s Activity) {
	if len(packed) == 0 {
		return openedAt(origin)
	}
	d := fields.NewDecoder(packed)
	flags := d.Byte()
	for field, height := range s.fields() {
		if flags&(1<<field) != 0 {
			*height = origin + protocol.Height(d.Varint())
		} else {
			*height = s.usual(field, origin, flags)
		}
	}
	return s
}

// openedAt returns the Activity of a new account. Those of the genesis are opened at 0.
func openedAt(height protocol.Height) Activity {
	return Activity{Turn: height, ForcedTurn: height, ClaimTurn: height, LastDeposit: height}
}
