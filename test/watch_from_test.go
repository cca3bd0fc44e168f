package test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// W8 and J17.
func TestAFeedFromATimeHasWhatBecameFinalAfterIt(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	sale := s.tapped(s.sign(protocol.KindPay, s.alice, s.bob, 3_20))
	receipt := s.final(sale)[0]
	from := time.UnixMilli(int64(receipt.TimeMs)).Add(time.Second).Format(time.RFC3339)
	later := s.tapped(s.sign(protocol.KindPay, s.carol, s.bob, 1))
	s.final(later)

	honest := s.net.File().Followers[0]
	old := s.liar(honest, lies{kestrelv1.FollowerServiceWatchProcedure: connect.NewServerStreamHandler(kestrelv1.FollowerServiceWatchProcedure,
		func(ctx context.Context, asked *connect.Request[kestrelv1.WatchRequest], stream *connect.ServerStream[kestrelv1.WatchResponse]) error {
			return s.follower.Watch(ctx, asked.Msg.Cursor, []protocol.Key{s.bob.Key()}, stream.Send) // it knows no from_ms
		})})
	for _, followers := range []string{honest, old + "," + honest} {
		line := fmt.Sprintf("watch bob --from %s --follower %s --dir %s", from, followers, s.net.File().Dir())
		feed := s.start("%s", line)
		s.tap(s.sign(protocol.KindPay, s.carol, s.bob, 1))
		first := finals(feed.next("a final event", func(line answer) bool { return finals(line) != nil }))[0]
		s.check(first.ID == sale.id.String(), first)
	}
	s.says("watch bob --timeout 5s --from "+from, fmt.Sprintf("block %d  pay 3.20", receipt.GetBatchHeight()), time.UnixMilli(int64(receipt.TimeMs)).Format(time.TimeOnly))
}

// R7.
func TestAQuietFeedKeepsItsCursorFresh(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	feed := s.start("watch bob --timeout 1m")
	first := feed.next("a cursor", func(line answer) bool { return line.Cursor != "" })
	next := feed.next("another", func(line answer) bool { return line.Height > first.Height })
	s.waitBlocks(8)
	s.must(feed.process.Process.Signal(os.Interrupt))
	feed.next("a last one", func(line answer) bool { return line.Height > next.Height })
}
