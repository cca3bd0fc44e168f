package base

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/base/api"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (n *network) exit(signer protocol.Signer) []byte {
	exit := protocol.NewExit(n.genesis.Chain, signer, n.tip().Height)
	return exit.Encode(n.genesis.Chain)
}

// Copies of one waiting transaction cost an attacker nothing, and each is held until the next block.
func TestAnExitGetsItsAnswerWhileAnAttackerHoldsAllTheRoomForWaiting(t *testing.T) {
	const calls, each = 4, 100
	n, small := startSharing(t, func(s *api.Shares) { s.Transactions.Limit = calls * each })
	attacker := n.caller(1)
	copies := &kestrelv1.SubmitRequest{Transactions: slices.Repeat([][]byte{n.transfer(1)}, each)}
	ctx, leave := context.WithCancel(n.ctx)
	defer leave()
	for range calls {
		go attacker.Submit(ctx, copies)
	}
	n.eventually("the room is full", func() bool { return small.Transactions.Used() == calls*each })
	_, err := attacker.Submit(ctx, copies)
	expectCode(t, "one more call of the attacker's", err, protocol.Busy)

	answers := make(chan *kestrelv1.SubmitResponse)
	exit := n.exit(bob)
	go func() {
		response, _ := n.caller(2).Submit(n.ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{exit}})
		answers <- response
	}()
	waiting := n.inside(0).Waiters().Len
	n.eventually("both wait for a block", func() bool { return waiting() == 2 })
	leave()
	n.eventually("the calls that left have taken their entries along", func() bool { return waiting() == 1 })
	tip := n.reach(2)
	if results := (<-answers).GetResults(); len(results) != 1 || results[0].Height != uint64(tip.Height) {
		t.Errorf("P9: the exit was answered with %v", results)
	}
}

// An attacker sends most of some large requests, and starts more as fast as it may.
func TestUploadsGiveWayToABatchFromAnotherAddress(t *testing.T) {
	const room, size = 4 << 20, 1 << 20
	n, small := startSharing(t, func(s *api.Shares) { s.Uploads.Limit = room })
	attacker := &http.Client{Transport: rpc.NewTransport(n.from(1))}
	defer attacker.CloseIdleConnections()
	for stalled := range room / size {
		body, upload := io.Pipe()
		defer upload.Close()
		request := must(http.NewRequestWithContext(n.ctx, http.MethodPost, rpc.URL(n.apis[0])+kestrelv1.BaseServiceSubmitProcedure, body))(t)
		request.Header.Set("Content-Type", "application/proto")
		go func() {
			if response, err := attacker.Do(request); err == nil {
				response.Body.Close()
			}
		}()
		must(io.CopyN(upload, zeros{}, size))(t)
		n.eventually("the upload counts", func() bool { return small.Uploads.Used() >= (stalled+1)*(size-api.FreeBytes) })
	}
	batch := batchOf(n.genesis.Chain, protocol.BatchRef{}, protocol.Advance(0), size/2)
	post := &kestrelv1.SubmitRequest{Transactions: [][]byte{batch.Encoded}, NoWait: true}
	_, err := n.caller(1).Submit(n.ctx, post)
	expectCode(t, "a large request of the attacker's", err, protocol.Busy)
	must(n.caller(1).Submit(n.ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{n.exit(bob)}, NoWait: true}))(t)

	if failure := must(n.caller(2).Submit(n.ctx, post))(t).Results[0].Failure; failure != nil {
		t.Fatal(failure)
	}
	if tip := n.reach(2); tip.Inbox.Batch != batch.BatchRef() || tip.Queue.Length != 1 {
		t.Errorf("the next block has batch %d and %d entries", tip.Inbox.Batch.Number, tip.Queue.Length)
	}
}

// Hundreds of addresses each hold less than a batch, so none of them has to make way for one.
func TestACrowdOfUploadsCannotKeepOutTheSequencer(t *testing.T) {
	const room, crowd = 4 << 20, 256
	n, small := startSharing(t, func(s *api.Shares) {
		s.Uploads.Limit = room
		s.Uploads.GracePeriod = time.Hour // they come and go too quickly for that to help
	})
	for host := range crowd {
		small.Uploads.Add(fair.SourceOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(host)})), room/crowd, func() {})
	}
	post := func(sender protocol.Signer, head, tx []byte) error {
		ctx, call := connect.NewClientContext(n.ctx)
		rpc.SetBatchHead(call.RequestHeader(), head)
		rpc.SetSenderProof(call.RequestHeader(), sender, head)
		_, err := n.caller(1).Submit(ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{tx}, NoWait: true})
		return err
	}
	batch := batchOf(n.genesis.Chain, protocol.BatchRef{}, protocol.Advance(0), room/4)
	forged := slices.Clone(batch.Encoded)
	forged[protocol.BatchHeadSize-1] ^= 1
	expectCode(t, "a large request that shows no head", post(operator, nil, batch.Encoded), protocol.Busy)
	expectCode(t, "one that shows a forged head", post(bob, forged, batch.Encoded), protocol.Busy)
	expectCode(t, "a stranger's that shows a true head", post(bob, batch.Encoded, batch.Encoded), protocol.Busy)

	sequencer := n.client(n.apis[:1], client.WithSequencerKey(operator))
	n.check(sequencer.Post(n.ctx, batch.Encoded)[0].Err)
	if tip := n.reach(2); tip.Inbox.Batch != batch.BatchRef() {
		t.Fatalf("the next block has batch %d", tip.Inbox.Batch.Number)
	}
	expectCode(t, "one that shows a head copied from a block", post(operator, batch.Encoded, forged), protocol.Busy)
}

// Room that a call did not give back would be lost for good.
func TestBytesInFlightAreBoundedAndGivenBack(t *testing.T) {
	const room = 4 << 20
	n, small := startSharing(t, func(s *api.Shares) {
		if s.Uploads.Limit != api.MaxBytesInFlight {
			t.Errorf("a node has room for %d bytes", s.Uploads.Limit)
		}
		s.Uploads.Limit = room
	})
	caller := n.caller(1)
	garbage := func(size int) *kestrelv1.SubmitRequest {
		return &kestrelv1.SubmitRequest{Transactions: [][]byte{make([]byte, size)}}
	}
	isWhole := func() bool { return small.Uploads.Used() == 0 }
	for range 2 { // the second round finds the room whole again
		_, err := caller.Submit(n.ctx, garbage(2*room))
		expectCode(t, "a request that is larger than the room", err, protocol.Busy)
		n.eventually("a refused request has given its room back", isWhole)
		must(caller.Submit(n.ctx, garbage(room/2)))(t)
		n.eventually("an answered request has given its room back", isWhole)
	}

	waiting := garbage(room / 2)
	waiting.Transactions = append(waiting.Transactions, n.transfer(1))
	ctx, leave := context.WithCancel(n.ctx)
	defer leave()
	go caller.Submit(ctx, waiting)
	n.eventually("a call waits for a block", func() bool { return n.hasWaiters(0) })
	n.eventually("a request that is in the mempool has given its room back", isWhole)
}

// A stream lasts for as long as its caller likes.
func TestSubscribersHoldNoneOfTheRoomForBatches(t *testing.T) {
	n, small := startSharing(t, func(*api.Shares) {})
	padded := &kestrelv1.SubscribeRequest{HeadersOnly: true}
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 3*api.FreeBytes)))
	stream := must(n.stub(0).Subscribe(n.ctx, padded))(t)
	defer stream.Close()
	if !stream.Receive() || small.Uploads.Used() != 0 {
		t.Errorf("a subscriber holds %d bytes: %v", small.Uploads.Used(), stream.Err())
	}
}

func TestWhatWouldNotChangeTheMempoolIsNotReplicated(t *testing.T) {
	t.Parallel()
	g := testGenesis(t, time.Hour).Genesis
	g.Params.Space.Transfers = 1
	n := startChain(t, index(t, g), 1, 0)
	mined := n.exit(bob)
	n.mine(mined)
	var pooled [][]byte
	for range 8 {
		pooled = append(pooled, n.transfer(1))
	}
	n.base.Post(n.ctx, pooled...)
	claim := protocol.Claim{Burn: protocol.Burn{Recipient: stranger.Key(), Amount: 1}, Proof: protocol.Proof{Size: 1}}

	// The node attests to its block by itself. Once that is in the log, nothing else is on its way there.
	n.eventually("the block is agreed", func() bool { return n.inside(0).Agreement().Blocks() == 1 })
	must(n.inside(0).group.Commit(n.ctx, machine.SubmitCommand{}.Encode()))(t)
	before := n.inside(0).group.Status().Committed
	for name, c := range map[string]struct {
		tx   []byte
		want protocol.Code
	}{
		"a claim of no burn":         {claim.Encode(n.genesis.Chain), protocol.UnknownBurnRoot},
		"a fallback for nothing":     {protocol.NewFallback(n.genesis.Chain, 7).Encoded, protocol.NothingToProcess},
		"an exit of no account":      {n.exit(stranger), protocol.UnknownAccount},
		"an exit that is in a block": {mined, ""},
		"a transfer that waits":      {pooled[0], ""},
		"one more for a full lane":   {n.transfer(1), protocol.Busy},
	} {
		response := must(n.stub(0).Submit(n.ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{c.tx}, NoWait: true}))(t)
		if got := response.Results[0].GetFailure().GetCode(); got != string(c.want) {
			t.Errorf("%s was answered with %q, want %q", name, got, c.want)
		}
		if after := n.inside(0).group.Status().Committed; after != before {
			t.Errorf("%s was written to the log", name)
			before = after
		}
	}
}

// P8: the first attempt was held up at a paused node, and arrives once the transfer would succeed.
func TestARetryThatIsRefusedShutsOutTheAttemptsBeforeIt(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	submit := &kestrelv1.SubmitRequest{Transactions: [][]byte{n.request(protocol.KindTransfer, stranger, bob, 5)}, Series: 7, Try: 1, NoWait: true}
	if code := must(n.stub(0).Submit(n.ctx, submit))(t).Results[0].GetFailure().GetCode(); code != string(protocol.InsufficientFunds) {
		t.Fatalf("the retry was answered with %q", code)
	}
	n.mine(n.request(protocol.KindTransfer, alice, stranger, 5))
	submit.Try = 0
	must(n.stub(0).Submit(n.ctx, submit))(t)
	n.reach(n.tip().Height + 1)
	n.expectBalance(n.base, stranger, 5)
}

func TestARetryThatIsOverItsQuotaShutsOutTheAttemptsBeforeIt(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	submit := &kestrelv1.SubmitRequest{Try: 1, NoWait: true}
	failure := func() string { return must(n.stub(0).Submit(n.ctx, submit))(t).Results[0].GetFailure().GetCode() }
	code := ""
	for code == "" {
		submit.Series++
		submit.Transactions = [][]byte{n.request(protocol.KindPay, alice, bob, 1)}
		code = failure()
	}
	if code != string(protocol.QuotaExceeded) {
		t.Fatalf("the retry was answered with %q", code)
	}
	n.reach(n.tip().Height + protocol.FinalityDepth)
	submit.Try = 0
	if failure() == "" {
		t.Fatal("the earlier attempt was taken")
	}
	submit.Try = 2
	if code := failure(); code != "" {
		t.Errorf("a later attempt is answered with %q", code)
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { return len(p), nil }
