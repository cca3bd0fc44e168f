package flow

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAnOldBusyDoesNotStandForGatewaysThatAreDead(t *testing.T) {
	s := newScript("only")
	s.answer(protocol.Busy, s.offer(1)...)
	shed := &Tap{Err: protocol.Busy}
	if err := s.whyUnsettled(shed, s.now); protocol.CodeOf(err) != protocol.Busy {
		t.Errorf("in the overload it ends with %v", err)
	}
	s.Closed(s.lines[0], s.now)
	if err := s.whyUnsettled(shed, s.now+13*time.Second); protocol.CodeOf(err) != protocol.Unavailable {
		t.Errorf("long after the last gateway has died it ends with %v", err)
	}
}
