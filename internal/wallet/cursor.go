package wallet

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/kestrel-transit/kestrel/protocol"
)

// cursor is a follower's cursor, with how far base nodes have borne out what came before it.
// So a follower cannot have one payment counted again on the next page, or in the next run.
type cursor struct {
	follower string
	// position divides what has been shown from what may come: a feed goes on from it, and a history below it.
	position protocol.Position
	// claims is the lowest block whose claims a feed may still show.
	claims protocol.Height
}

var (
	followerCursor = regexp.MustCompile(`^[A-Za-z0-9_-]{0,256}$`)
	// The 1 is a version.
	walletCursor = regexp.MustCompile(`^1\.([0-9]{1,19})\.([0-9]{1,19})\.([A-Za-z0-9_-]{0,256})$`)
)

func (c cursor) String() string { return fmt.Sprintf("1.%d.%d.%s", c.position, c.claims, c.follower) }

// parseCursor also reads a follower's own cursor, as earlier versions printed it. That leaves the rest as it is in start.
func parseCursor(text string, start cursor) (cursor, error) {
	if followerCursor.MatchString(text) {
		start.follower = text
		return start, nil
	}
	parts := walletCursor.FindStringSubmatch(text)
	if parts == nil {
		return cursor{}, protocol.Malformed.With("this is not a cursor that this version of the command gave out")
	}
	position, _ := strconv.ParseUint(parts[1], 10, 64) // nineteen digits always fit
	claims, _ := strconv.ParseUint(parts[2], 10, 64)
	return cursor{follower: parts[3], position: protocol.Position(position), claims: protocol.Height(claims)}, nil
}
