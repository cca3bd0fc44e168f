package ledger

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-transit/kestrel/internal/api"
	"github.com/kestrel-transit/kestrel/protocol"
)

// What strangers can make a node hold.
const (
	maxMessageSize    = 2 * protocol.MaxTxSize
	maxTxsPerCall     = 32 << 10
	maxLookupsPerCall = 16 << 10 // few enough that a block is not kept waiting for the tip

	// maxBytesInFlight bounds requests from their first byte until they are in the
	// pool. The first freeBytes of each are not counted, so reads work under a flood.
	maxBytesInFlight = 256 << 20
	freeBytes        = 4 << 10

	maxLoads         = 8 // calls that read or encode whole blocks at once
	maxCheckpoints   = 4
	maxBlockStreams  = 256 // each holds one block at a time
	maxHeaderStreams = 16 << 10

	// stallTimeout is how long a request, or one message of an answer, may take to cross.
	stallTimeout = time.Minute
)

// limitTraffic counts requests' bytes as they arrive, which a handler could do
// only once they were all in memory, and cuts off callers who hold them up.
func limitTraffic(next http.Handler) http.Handler {
	budget := semaphore.NewWeighted(maxBytesInFlight)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		body := &countedBody{ReadCloser: r.Body, budget: budget, control: control}
		defer body.release()
		r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, body))
		r.Body = body
		next.ServeHTTP(impatientWriter{w, control}, r)
	})
}

type bodyKey struct{}

// releaseRequest stops counting a request's bytes before its call has ended.
func releaseRequest(ctx context.Context) {
	if body, counted := ctx.Value(bodyKey{}).(*countedBody); counted {
		body.release()
	}
}

type countedBody struct {
	io.ReadCloser
	budget  *semaphore.Weighted
	control *http.ResponseController
	read    int
	held    atomic.Int64
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += n; b.read <= freeBytes {
		return n, err
	}
	if !b.budget.TryAcquire(int64(n)) {
		return 0, api.ToWire(protocol.Busy.With("too many bytes are on their way to the pool"))
	}
	// A deadline that cannot be set, here or below, means a connection that is gone.
	if first := b.held.Add(int64(n)) == int64(n); err != nil {
		_ = b.control.SetReadDeadline(time.Time{})
	} else if first {
		_ = b.control.SetReadDeadline(time.Now().Add(stallTimeout))
	}
	return n, err
}

func (b *countedBody) release() { b.budget.Release(b.held.Swap(0)) }

type impatientWriter struct {
	http.ResponseWriter
	control *http.ResponseController
}

func (w impatientWriter) Write(p []byte) (int, error) {
	_ = w.control.SetWriteDeadline(time.Now().Add(stallTimeout))
	return w.ResponseWriter.Write(p)
}

func (w impatientWriter) Flush() { _ = w.control.Flush() } // the next Write reports a failure
