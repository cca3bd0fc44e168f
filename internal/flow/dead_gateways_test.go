package flow

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// "Try again" promises that nothing was charged. A gate opens at risk after either code, but its staff are told which.
func TestATapThatWasShedEndsAsBusyUnlessNoGatewayIsInService(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*script)
		want protocol.Code
	}{
		"only an overload": {func(*script) {}, protocol.Busy},
		"a dead gateway":   {func(s *script) { s.Closed(s.lines[0], s.now) }, protocol.Unavailable},
		"an outage":        {func(s *script) { s.Echoed(s.lines[0], Answer{Err: protocol.Unavailable}, s.now) }, protocol.Unavailable},
	} {
		s := newScript("only")
		shed := s.add(time.Hour)
		s.answer(protocol.Busy, s.take()...)
		c.then(s)
		s.Stop(s.now)
		if protocol.CodeOf(shed.Err) != c.want {
			t.Errorf("after %s, the tap ended with %v, and not %v", name, shed.Err, c.want)
		}
	}
}
