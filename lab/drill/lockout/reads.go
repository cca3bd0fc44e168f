package lockout

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// linkBytes is what all the readers together can download in a block's time, at full
	// size: 2 Gbit/s. Loopback has no limit of its own, and P9 excepts a saturated link.
	linkBytes = 500e6
	readSize  = 32 << 10
	// A reader asks again after 1/callsPerBlock of a block, at full size. A stream that it
	// reads is cut after streamBlocks, and one that it does not after unreadBlocks.
	callsPerBlock = 20
	streamBlocks  = 10
	unreadBlocks  = 30
	// receiptsPerCall is the most that a node gives.
	receiptsPerCall = 256
)

// read is one call that costs a node more to answer than an outsider to make.
type read struct {
	name      string
	procedure string
	stream    bool
	large     bool // its answer is worth leaving unread
	request   func(w *world, tip *protocol.Header) proto.Message
}

var reads = []read{
	{name: "GetQueue", procedure: kestrelv1.BaseServiceGetQueueProcedure, large: true, request: func(_ *world, tip *protocol.Header) proto.Message {
		return &kestrelv1.GetQueueRequest{FromHeight: anyHeight(tip), ToHeight: uint64(tip.Height)}
	}},
	{name: "GetQueue, for one entry", procedure: kestrelv1.BaseServiceGetQueueProcedure, request: func(_ *world, tip *protocol.Header) proto.Message {
		return &kestrelv1.GetQueueRequest{FromHeight: anyHeight(tip), ToHeight: uint64(tip.Height), Limit: 1}
	}},
	{name: "GetBlock", procedure: kestrelv1.BaseServiceGetBlockProcedure, large: true, request: func(_ *world, tip *protocol.Header) proto.Message {
		return &kestrelv1.GetBlockRequest{Height: anyHeight(tip)}
	}},
	{name: "StreamBlock", procedure: kestrelv1.BaseServiceStreamBlockProcedure, stream: true, large: true, request: func(_ *world, tip *protocol.Header) proto.Message {
		return &kestrelv1.StreamBlockRequest{Height: anyHeight(tip)}
	}},
	{name: "GetCheckpoint", procedure: kestrelv1.BaseServiceGetCheckpointProcedure, stream: true, large: true, request: func(*world, *protocol.Header) proto.Message {
		return &kestrelv1.GetCheckpointRequest{}
	}},
	{name: "GetGenesis", procedure: kestrelv1.BaseServiceGetGenesisProcedure, stream: true, large: true, request: func(*world, *protocol.Header) proto.Message {
		return &kestrelv1.GetGenesisRequest{}
	}},
	{name: "Subscribe", procedure: kestrelv1.BaseServiceSubscribeProcedure, stream: true, large: true, request: func(_ *world, tip *protocol.Header) proto.Message {
		return &kestrelv1.SubscribeRequest{NextHeight: new(anyHeight(tip))}
	}},
	{name: "GetBurnLog", procedure: kestrelv1.BaseServiceGetBurnLogProcedure, large: true, request: func(_ *world, tip *protocol.Header) proto.Message {
		return &kestrelv1.GetBurnLogRequest{FromIndex: rand.N(uint64(tip.Settled.Burns) + 1)}
	}},
	{name: "GetBurns", procedure: kestrelv1.BaseServiceGetBurnsProcedure, request: func(w *world, _ *protocol.Header) proto.Message {
		duster := w.people.firstDuster() + rand.N(w.people.dusters)
		return &kestrelv1.GetBurnsRequest{Recipient: w.people.keys[duster].String(), Limit: math.MaxInt32}
	}},
	{name: "GetExit", procedure: kestrelv1.BaseServiceGetExitProcedure, request: func(w *world, _ *protocol.Header) proto.Message {
		return &kestrelv1.GetExitRequest{Key: w.people.keys[rand.N(w.people.botnet)].String()}
	}},
	{name: "GetRollupAccount", procedure: kestrelv1.BaseServiceGetRollupAccountProcedure, request: func(w *world, _ *protocol.Header) proto.Message {
		return &kestrelv1.GetRollupAccountRequest{Key: w.people.keys[rand.N(w.people.total())].String()}
	}},
	{name: "GetReceipts", procedure: kestrelv1.BaseServiceGetReceiptsProcedure, large: true, request: func(_ *world, tip *protocol.Header) proto.Message {
		// Places far apart, so that each receipt is a read of its own from the disk.
		request := &kestrelv1.GetReceiptsRequest{}
		for range receiptsPerCall / 2 {
			request.Positions = append(request.Positions, rand.N(uint64(tip.Settled.Position)+1))
			request.QueueIndexes = append(request.QueueIndexes, rand.N(uint64(tip.Inbox.Processed)+1))
		}
		return request
	}},
	{name: "GetChain", procedure: kestrelv1.BaseServiceGetChainProcedure, request: func(*world, *protocol.Header) proto.Message {
		return &kestrelv1.GetChainRequest{}
	}},
}

func anyHeight(tip *protocol.Header) uint64 { return 1 + rand.N(uint64(tip.Height)) }

// ReadCount is how one flood of reads went.
type ReadCount struct {
	Name     string
	Sent     int
	Answered int // the node began an answer that was not an error
	Bytes    int
}

type readCounter struct {
	name                  string
	sent, answered, bytes atomic.Int64
}

// readers is every flood of reads.
type readers struct {
	w        *world
	link     *rate.Limiter
	pause    time.Duration
	counters []*readCounter
}

// floodReads has some addresses make every read over and over, and others make the
// large ones and leave the answers unread.
func (w *world) floodReads(ctx context.Context) *readers {
	r := &readers{
		w:     w,
		link:  rate.NewLimiter(rate.Limit(max(linkBytes*w.Scale, readSize)/w.BlockTime.Seconds()), readSize),
		pause: w.BlockTime / time.Duration(w.scaled(callsPerBlock, 1)),
	}
	for _, read := range reads {
		r.counters = append(r.counters, &readCounter{name: read.name})
	}
	slowReaders := &readCounter{name: "large reads, left unread"}
	r.counters = append(r.counters, slowReaders)

	for n, address := range w.takeAddresses(2) {
		// Small calls have a connection of their own, where no download is ahead of them.
		callers := map[bool]caller{false: w.callerAt(address, n), true: w.callerAt(address, n)}
		for i, read := range reads {
			w.background.Go(func() { r.repeat(ctx, callers[read.large], read, r.counters[i], r.consume) })
		}
	}
	for n, address := range w.takeAddresses(1) {
		caller := w.callerAt(address, n)
		for _, read := range reads {
			if read.large {
				w.background.Go(func() { r.repeat(ctx, caller, read, slowReaders, r.ignore) })
			}
		}
	}
	return r
}

func (r *readers) repeat(ctx context.Context, caller caller, read read, counter *readCounter, receive func(context.Context, io.Reader) int64) {
	defer caller.CloseIdleConnections()
	for await.Sleep(ctx, r.pause) {
		tip := r.w.headers.tip()
		request, err := newReadRequest(ctx, caller.url, read, read.request(r.w, &tip))
		if err != nil {
			r.w.check("making a read", err)
			return
		}
		response, err := caller.Do(request)
		if err != nil {
			continue
		}
		counter.sent.Add(1)
		if isAnswer(response, read) {
			counter.answered.Add(1)
			counter.bytes.Add(receive(ctx, response.Body))
		}
		_ = response.Body.Close() // which resets the stream, if it has not ended
	}
}

// newReadRequest speaks the Connect protocol itself, because the library would hold
// and decode every answer, which would cost the attacker as much as the node.
func newReadRequest(ctx context.Context, url string, read read, message proto.Message) (*http.Request, error) {
	body, err := proto.Marshal(message)
	if err != nil {
		return nil, fmt.Errorf("encoding a call of %s: %w", read.name, err)
	}
	contentType := "application/proto"
	if read.stream {
		contentType = "application/connect+proto"
		body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+read.procedure, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("making a call of %s: %w", read.name, err)
	}
	request.Header.Set("Content-Type", contentType)
	return request, nil
}

// isAnswer tells an answer from an error. A stream's first byte is 0 if a message follows.
func isAnswer(response *http.Response, read read) bool {
	if response.StatusCode != http.StatusOK || !read.stream {
		return response.StatusCode == http.StatusOK
	}
	var flags [1]byte
	_, err := io.ReadFull(response.Body, flags[:])
	return err == nil && flags[0] == 0
}

// consume reads an answer as fast as the attackers' link allows.
func (r *readers) consume(ctx context.Context, body io.Reader) (total int64) {
	ctx, cancel := context.WithTimeout(ctx, streamBlocks*r.w.BlockTime)
	defer cancel()
	for ctx.Err() == nil {
		n, err := io.CopyN(io.Discard, body, readSize)
		total += n
		if err != nil || r.link.WaitN(ctx, int(n)) != nil {
			break
		}
	}
	return total
}

// ignore leaves the node to hold an answer.
func (r *readers) ignore(ctx context.Context, _ io.Reader) int64 {
	await.Sleep(ctx, unreadBlocks*r.w.BlockTime)
	return 0
}

func (r *readers) counts() []ReadCount {
	var counts []ReadCount
	for _, c := range r.counters {
		counts = append(counts, ReadCount{Name: c.name, Sent: int(c.sent.Load()), Answered: int(c.answered.Load()), Bytes: int(c.bytes.Load())})
	}
	return counts
}
