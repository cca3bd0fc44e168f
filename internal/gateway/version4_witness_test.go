package gateway

import (
	"errors"
	"os"
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// B10.
func TestAGatewayFollowsNoLeaderThatHasGoneBack(t *testing.T) {
	const height, loss = 100, 100 + uint64(protocol.MaxTapLifetime)
	type leader struct {
		term, start, run, doubtsThrough uint64
		followed                        bool
	}
	for name, later := range map[string][]leader{
		"a failover":                 {{term: 6, start: 21, run: 2, followed: true}},
		"a paused leader wakes":      {{term: 4, start: 3, run: 2}, {term: 6, start: 21, run: 3, followed: true}},
		"one entry is lost":          {{term: 6, start: 20, run: 2}},
		"the same term again":        {{term: 5, start: 10, run: 2}},
		"a failover after a restore": {{term: 6, start: 15, run: 2}, {term: 7, start: 90, run: 3}},
		"a declared restore":         {{term: 6, start: 2, run: 2, doubtsThrough: loss, followed: true}},
		"one that is declared late":  {{term: 6, start: 2, run: 2}, {term: 6, start: 2, run: 2, doubtsThrough: loss, followed: true}},
	} {
		only := new(link)
		u := &uplink{links: []*link{only}}
		for i, l := range append([]leader{{term: 5, start: 10, run: 1, followed: true}}, later...) {
			place := &kestrelv1.LogPlace{TermStart: l.start, Committed: l.start + 10, Run: l.run}
			u.heard(only, &kestrelv1.OrderResponse{Term: l.term, Accepting: true, Height: height, DoubtsThrough: l.doubtsThrough, Log: place})
			if followed := u.leader != nil; followed != l.followed {
				t.Errorf("%s: leader %d is followed: %v", name, i, followed)
			}
		}
	}
}

// N1520. Each leader has other disks than the one before it.
func TestAGatewayTellsANewLossFromAnOldOneAtAnyHeight(t *testing.T) {
	file := witnessFile{dir: t.TempDir()}
	for run, leader := range []struct {
		what           string
		height, lostAt protocol.Height
		believed       bool
	}{
		{"a first loss", 200, 100, true},
		{"a second", 900, 800, true},
		{"a snapshot from between them", 900, 100, false},
		{"the same, with the base chain of that time", 200, 100, false},
		{"its declaration, heard once the chain has grown again", 1000, 210, true},
		{"that snapshot again", 1000, 100, false},
		{"a snapshot from after the declaration", 1000, 210, false},
		{"a loss below all of them", 50, 50, true},
	} {
		w, err := file.read()
		believed := w.believes(&kestrelv1.OrderResponse{
			Term:          1,
			Height:        uint64(leader.height),
			DoubtsThrough: uint64(leader.lostAt + protocol.MaxTapLifetime),
			Log:           &kestrelv1.LogPlace{TermStart: 1, Committed: 9, Run: uint64(run)},
		})
		if err := errors.Join(err, file.write(w)); err != nil || believed != leader.believed {
			t.Errorf("%s is believed: %t, %v", leader.what, believed, err)
		}
	}
}

// B10.
func TestAWitnessIsRecalledOnlyFromAWholeFileOfItsChain(t *testing.T) {
	file := witnessFile{dir: t.TempDir()}
	heard := witness{term: 1, committed: 2, run: 3, height: 4, losses: [lossesKept]protocol.Height{5, 6}, wentBack: true}
	damaged := make([]byte, 1000)
	if err := errors.Join(os.WriteFile(file.path(), damaged, 0o600), file.write(heard)); err != nil {
		t.Fatal(err)
	}
	if got, err := file.read(); got != heard || err != nil {
		t.Errorf("it recalls %+v: %v", got, err)
	}
	file.chain[0]++
	if got, err := file.read(); got != (witness{}) || err == nil {
		t.Errorf("on another chain it recalls %+v", got)
	}
}
