package client_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Wallets and gateways ask followers, which nobody has to trust. An empty receipt is two bytes on the
// wire and some 200 in memory. This answer is 1/128 of the largest that the client accepts.
func TestWalletAndGatewayOutliveAFollowersHugeAnswer(t *testing.T) {
	knownbug.Open(t, "C6")
	var answer bytes.Buffer
	zipper := gzip.NewWriter(&answer)
	_, _ = zipper.Write(bytes.Repeat([]byte{0x0a, 0}, 4<<20))
	_ = zipper.Close()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		out.Header().Set("Content-Type", "application/proto")
		out.Header().Set("Content-Encoding", "gzip")
		_, _ = out.Write(answer.Bytes())
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	follower := client.NewFollower([]string{server.Listener.Addr().String()})
	defer follower.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := follower.UrgentStatus(ctx, protocol.Hash{1})
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 200<<20 {
		t.Errorf("an answer of %d bytes about one request took %d MiB (%v)", answer.Len(), took>>20, err)
	}
}
