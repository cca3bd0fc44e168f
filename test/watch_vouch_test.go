package test

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1437. The follower's first stream is of blocks that the base chain has lost.
func TestAFeedOutlastsAFollowerThatWasAheadOfARestoredChain(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	lost := proto.CloneOf(w.final(w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 2_75)))[0])
	lost.Position = new(lost.GetPosition() + 1000)
	var streams atomic.Int32
	watch := func(ctx context.Context, _ *connect.Request[kestrelv1.WatchRequest], stream *connect.ServerStream[kestrelv1.WatchResponse]) error {
		if streams.Add(1) > 1 {
			return connect.NewError(connect.CodeInvalidArgument, protocol.Malformed) // which ends the command
		}
		_ = stream.Send(&kestrelv1.WatchResponse{Events: []*kestrelv1.Receipt{lost}, Height: 1 << 20})
		<-ctx.Done()
		return nil
	}
	const procedure = kestrelv1.FollowerServiceWatchProcedure
	follower := w.liar(w.net.File().Followers[0], lies{procedure: connect.NewServerStreamHandler(procedure, watch)})
	_, last := w.laptop().try("watch metro %s --follower %s", w.baseNodesFlag(), follower)
	if streams.Load() < 2 {
		t.Errorf("it asked once, and ended with %v", last.Error)
	}
}

func TestAFeedEndsIfWhatItsFollowerCallsFinalNeverIs(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	invented := proto.CloneOf(w.final(w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 2_75)))[0])
	invented.Position = new(invented.GetPosition() + 1000)
	_, last := w.laptop().try("watch metro %s --follower %s", w.baseNodesFlag(), w.lyingFollower(invented))
	if last.Error.Code != protocol.BadProof {
		t.Errorf("it ended with %v", last.Error)
	}
}
