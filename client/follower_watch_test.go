package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// followerThatKnows serves the cursor that follows each that it knows, and then ends the stream.
func followerThatKnows(t *testing.T, next map[string]string) string {
	const watch = kestrelv1.FollowerServiceWatchProcedure
	mux := http.NewServeMux()
	mux.Handle(watch, connect.NewServerStreamHandlerSimple(watch,
		func(_ context.Context, asked *kestrelv1.WatchRequest, stream *connect.ServerStream[kestrelv1.WatchResponse]) error {
			if next[asked.Cursor] == "" {
				return rpc.ToWire(protocol.Pruned)
			}
			return stream.Send(&kestrelv1.WatchResponse{Cursor: next[asked.Cursor]})
		}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// N1694.
func TestAFeedAsksAgainAFollowerThatHadPrunedAnOlderCursor(t *testing.T) {
	for range 8 { // it may begin at either
		feed := NewFollower([]string{followerThatKnows(t, map[string]string{"new": "last"}), followerThatKnows(t, map[string]string{"old": "new"})})
		var reached string
		err := feed.Watch(t.Context(), "old", nil, func(update *kestrelv1.WatchResponse) error {
			reached = update.Cursor
			return nil
		})
		feed.Close()
		if reached != "last" || !errors.Is(err, protocol.Pruned) {
			t.Fatalf("it ended at %q with %v", reached, err)
		}
	}
}
