package gateway

import (
	"context"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

func TestTapsOfAGateThatHungUpGoNoFurther(t *testing.T) {
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	leader := &link{}
	u := &uplink{leader: leader, sent: map[uint64][]*tap{}}
	var request kestrelv1.OrderRequest

	u.send([]*tap{{caller: gone}})
	if u.nextGroup(leader, &request) || u.held.Load() != 0 {
		t.Fatalf("%d bytes were sent, and %d taps are held", len(request.Requests), u.held.Load())
	}
	u.send([]*tap{{caller: gone}, {caller: t.Context()}})
	if !u.nextGroup(leader, &request) || len(request.Requests) != ordering.TapSize || u.held.Load() != 1 {
		t.Fatalf("%d bytes were sent, and %d taps are held", len(request.Requests), u.held.Load())
	}
}
