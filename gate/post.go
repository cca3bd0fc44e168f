package gate

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Role is what a gate does at its place.
type Role uint8

const (
	Entry      Role = iota // it charges a fare
	Exit                   // it opens for any rider of the agency's, and charges nothing
	Inspection             // likewise, in the hand of an inspector
)

var roleNames = []string{"entry", "exit", "inspection"}

func (r Role) String() string {
	if int(r) >= len(roleNames) {
		return "unknown"
	}
	return roleNames[r]
}

// MarshalText gives the role's name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reverses MarshalText.
func (r *Role) UnmarshalText(name []byte) error {
	number := slices.Index(roleNames, string(name))
	if number < 0 {
		return protocol.Malformed.With("a gate's role is one of %s", strings.Join(roleNames, ", "))
	}
	*r = Role(number)
	return nil
}

func checkPost(role Role, place string) error {
	switch {
	case int(role) >= len(roleNames):
		return protocol.Malformed.With("there is no role %d", role)
	case len(place) > MaxPlaceLength || !utf8.ValidString(place) || strings.ContainsFunc(place, unicode.IsControl):
		return protocol.Malformed.With("a gate's place is at most %d bytes of text on one line", MaxPlaceLength)
	}
	return nil
}
