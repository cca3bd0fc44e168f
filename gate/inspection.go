package gate

import (
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// WhoShows returns the key whose owner is showing a ride code now, or else why the code does not prove that.
func WhoShows(agency *Agency, text string, now time.Time) (protocol.Key, protocol.Code) {
	code, refusal := check(agency, text)
	if refusal == "" && now.Sub(code.Time).Abs() > MaxCodeAge {
		refusal = StaleCode
	}
	return code.Ticket.Request.From, refusal
}
