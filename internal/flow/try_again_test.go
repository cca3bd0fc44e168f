package flow

import (
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N569. One sender's tap is told busy, as it is behind her own gaps. Then the gateway falls silent, and the standby is well.
func TestOneBusyDoesNotSpoilAFailover(t *testing.T) {
	s := newScript("first", "standby")
	s.answer(protocol.Busy, s.offer(1)...)
	s.wait(50 * ms)
	s.answer(nil, s.take()...)
	s.offer(1)
	s.wait(100 * ms)
	if len(s.take()) == 0 {
		t.Error("after 100 ms of silence no copy has left")
	}
}
