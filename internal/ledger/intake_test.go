package ledger

import (
	"context"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kestrel-transit/kestrel/internal/api"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Copies of one waiting transaction cost a stranger nothing, and each is a waiter.
func TestAnExitReachesThePoolWhenNobodyMoreCanWait(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	waiters := &n.inside(0).waiters
	waiters.mutex.Lock()
	waiters.count = maxWaiters
	waiters.mutex.Unlock()

	exit := n.request(protocol.KindBurn, alice, alice, protocol.Everything)
	response := must(n.stub(0).Submit(n.ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{exit}}))(t)
	if code := response.Results[0].GetFailure().GetCode(); code != string(protocol.OutcomeUnknown) {
		t.Errorf("a call that could not wait was answered with %q", code)
	}
	tip := n.reach(n.tip().Height + 1)
	if result := n.base.Submit(n.ctx, exit)[0]; result.Err != nil || result.Height != tip.Height {
		t.Errorf("P5: the exit is not in block %d: %+v", tip.Height, result)
	}
}

// A stranger sends most of a few large requests, and then nothing.
func TestStalledUploadsGiveWayToABatch(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	caller := &http.Client{Transport: api.NewTransport(n.dialer(outside))}
	defer caller.CloseIdleConnections()
	large := &kestrelv1.SubmitRequest{Transactions: [][]byte{make([]byte, protocol.MaxTxSize)}}
	const size = protocol.MaxTxSize / 2
	for stalled, shutOut := 0, false; !shutOut; stalled += size {
		if stalled > 2*maxBytesInFlight {
			t.Fatal("the stalled uploads keep nothing out")
		}
		body, upload := io.Pipe()
		defer upload.Close()
		request := must(http.NewRequestWithContext(n.ctx, http.MethodPost, api.URL(n.apis[0])+kestrelv1.BaseServiceSubmitProcedure, body))(t)
		request.Header.Set("Content-Type", "application/proto")
		go func() {
			if response, err := caller.Do(request); err == nil {
				response.Body.Close()
			}
		}()
		_, _ = io.CopyN(upload, zeros{}, size) // the node may turn it away
		if stalled >= maxBytesInFlight-4*size {
			_, err := n.stub(0).Submit(n.ctx, large)
			shutOut = protocol.CodeOf(api.FromWire(err)) == protocol.Busy
		}
	}
	ctx, cancel := context.WithTimeout(n.ctx, stallTimeout*3/4) // so that the ordinary timeout is no help
	defer cancel()
	expectCode(t, "a large transaction", n.base.Submit(ctx, large.Transactions...)[0].Err, protocol.WrongChain)
}

// A stream lasts for as long as its caller likes, and its request may be as large as any.
func TestSubscribersCannotHoldTheRoomForBatches(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	padded := &kestrelv1.SubscribeRequest{HeadersOnly: true}
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, protocol.MaxTxSize/2)))
	for range 2 * maxBytesInFlight / protocol.MaxTxSize {
		if stream, err := n.stub(0).Subscribe(n.ctx, padded); err == nil {
			defer stream.Close()
			stream.Receive()
		}
	}
	ctx, cancel := context.WithTimeout(n.ctx, stallTimeout*3/4)
	defer cancel()
	expectCode(t, "a large transaction", n.base.Submit(ctx, make([]byte, protocol.MaxTxSize))[0].Err, protocol.WrongChain)
}
