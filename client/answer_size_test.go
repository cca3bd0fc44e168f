package client_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Wallets and gateways ask followers, which nobody has to trust. An empty receipt is two bytes on the
// wire and some 200 in memory. This answer is 8 KB, and 8 MiB once it is unpacked.
func TestWalletAndGatewayOutliveAFollowersHugeAnswer(t *testing.T) {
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

// answeringOnce serves one answer, and refuses every later call.
func answeringOnce(t *testing.T, status int, contentType string, body []byte) []string {
	var answered atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if answered.Swap(true) {
			out.Header().Set("Content-Type", "application/json")
			out.WriteHeader(http.StatusBadRequest)
			_, _ = io.WriteString(out, `{"code":"invalid_argument"}`)
			return
		}
		out.Header().Set("Content-Type", contentType)
		out.WriteHeader(status)
		_, _ = out.Write(body)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return []string{server.Listener.Addr().String()}
}

func TestNoShapeOfAnswerTakesMuchMemory(t *testing.T) {
	ctx := t.Context()
	empties := func(tag byte, size int) []byte { return bytes.Repeat([]byte{tag, 0}, size/2) }
	within := func(tag byte, content []byte) []byte { return protowire.AppendBytes([]byte{tag}, content) }
	refusal := []byte(`{"code":"internal","details":[{}` + strings.Repeat(",{}", 4<<20) + "]}")
	follower := func(status int, contentType string, body []byte) *client.Follower {
		follower := client.NewFollower(answeringOnce(t, status, contentType, body))
		t.Cleanup(follower.Close)
		return follower
	}
	answering := func(body []byte) *client.Follower { return follower(http.StatusOK, "application/proto", body) }
	receipts := answering(empties(0x0a, 2<<20))
	claims := answering(empties(0x12, 8<<20))
	path := answering(within(0x22, empties(0x1a, 2<<20-8)))
	balances := answering(within(0x1a, make([]byte, 15<<20)))
	refuser := follower(http.StatusInternalServerError, "application/json", refusal)
	operator := client.NewGate(answeringOnce(t, http.StatusInternalServerError, "application/json", refusal))
	defer operator.Close()
	// A stream's error is in its last frame, and comes with the status 200.
	ending := `{"error":{"code":"invalid_argument","details":[{}` + strings.Repeat(",{}", 2<<20/3-32) + "]}}"
	frame := func(flags byte, content string) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(content))), content...)
	}
	feed := follower(http.StatusOK, "application/connect+proto", slices.Concat(frame(0, ""), frame(0, "\x1a\x01c"), frame(2, ending)))
	watch := func() {
		briefly, cancel := context.WithTimeout(ctx, 2*time.Second) // it would subscribe again for ever
		defer cancel()
		_ = feed.Watch(briefly, "", nil, func(*kestrelv1.WatchResponse) error { return nil })
	}
	node := answeringOnce(t, http.StatusOK, "application/proto", empties(0x3a, 4<<20))[0]

	for name, ask := range map[string]func(){
		"empty receipts":       func() { _, _ = receipts.Status(ctx, protocol.Hash{1}) },
		"empty claims":         func() { _, _ = claims.Claims(ctx, protocol.Hash{1}) },
		"a long proof":         func() { _, _ = path.Account(ctx, protocol.Key{}, nil) },
		"packed balances":      func() { _ = balances.ListAccounts(ctx, func(protocol.Key, protocol.Amount) {}) },
		"a follower's refusal": func() { _, _ = refuser.Claims(ctx, protocol.Hash{1}) },
		"a gateway's refusal":  func() { _, _, _ = operator.Terms(ctx) },
		"the end of a stream":  watch,
		"a node's members":     func() { _, _ = client.Describe(ctx, node) },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		ask()
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 80<<20 {
			t.Errorf("%s took %d MiB", name, took>>20)
		}
	}
}

func TestTheLongestHonestAnswersAreTaken(t *testing.T) {
	answering := func(answer proto.Message) *client.Follower {
		body, _ := proto.Marshal(answer)
		follower := client.NewFollower(answeringOnce(t, http.StatusOK, "application/proto", body))
		t.Cleanup(follower.Close)
		return follower
	}
	const most = math.MaxUint64
	key := strings.Repeat("k", 70)
	number := new(uint64(most))
	receipt := &kestrelv1.Receipt{
		Id: protocol.Hash{}.String(), Stage: 1, Depth: most, Kind: "deposit", From: key, To: key, Amount: most, Failure: "insufficient_funds", Position: number,
		BatchHeight: number, Poster: "last-call", QueueHeight: number, QueueIndex: number, Deadline: number, BurnIndex: number, ClaimHeight: number, Reverts: 1,
	}
	statuses := &kestrelv1.GetStatusResponse{Receipts: slices.Repeat([]*kestrelv1.Receipt{receipt}, 4096)}
	_, err := answering(statuses).Status(t.Context(), make([]protocol.Hash, 4096)...)
	if err != nil {
		t.Errorf("4,096 receipts: %v", err)
	}

	events, _ := proto.Marshal(&kestrelv1.WatchResponse{Events: statuses.Receipts})
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(events))), events...)
	feed := client.NewFollower(answeringOnce(t, http.StatusOK, "application/connect+proto", slices.Repeat(frame, 3)))
	defer feed.Close()
	watched := 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = feed.Watch(ctx, "", nil, func(update *kestrelv1.WatchResponse) error {
		watched += len(update.Events)
		if watched == 3*4096 {
			cancel()
		}
		return nil
	})
	if watched != 3*4096 {
		t.Errorf("%d events were watched: %v", watched, err)
	}

	const accounts = 64 << 10
	page := &kestrelv1.ListAccountsResponse{Keys: make([]byte, accounts*protocol.KeySize), Balances: slices.Repeat([]uint64{most}, accounts)}
	visited := 0
	err = answering(page).ListAccounts(t.Context(), func(protocol.Key, protocol.Amount) { visited++ })
	if visited != accounts {
		t.Errorf("%d accounts were listed: %v", visited, err)
	}

	changes := &kestrelv1.ListAccountsResponse{Indexes: slices.Repeat([]uint32{math.MaxUint32}, accounts), Balances: page.Balances, Next: &kestrelv1.ChangeCursor{AfterHeight: 1}}
	visited = 0
	_, _, err = answering(changes).ChangedAccounts(t.Context(), client.ChangeCursor{}, func(protocol.AccountIndex, protocol.Amount) { visited++ })
	if visited != accounts {
		t.Errorf("%d changed accounts were listed: %v", visited, err)
	}
}
