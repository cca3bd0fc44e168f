package ledger

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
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
	// crowdedTimeout replaces it for requests once maxBytesInFlight is reached. Or a few
	// uploads that never finish would keep every batch out, for a trickle of bandwidth.
	crowdedTimeout = 2 * time.Second
)

// limitTraffic counts requests' bytes as they arrive, which a handler could do
// only once they were all in memory, and cuts off callers who hold them up.
func limitTraffic(next http.Handler) http.Handler {
	all := &uploads{budget: semaphore.NewWeighted(maxBytesInFlight), crossing: map[*countedBody]time.Time{}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		body := &countedBody{ReadCloser: r.Body, uploads: all, control: control}
		defer body.release()
		defer all.end(body)
		r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, body))
		r.Body = body
		next.ServeHTTP(impatientWriter{w, control, body}, r)
	})
}

type bodyKey struct{}

// releaseRequest stops counting a request's bytes before its call has ended.
func releaseRequest(ctx context.Context) {
	if body, counted := ctx.Value(bodyKey{}).(*countedBody); counted {
		body.release()
	}
}

// uploads is the large requests that a node holds.
type uploads struct {
	budget   *semaphore.Weighted
	mutex    sync.Mutex
	crossing map[*countedBody]time.Time // those that are still arriving, and since when
}

// A deadline that cannot be set, here or below, means a connection that is gone.
func (u *uploads) begin(b *countedBody) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.crossing[b] = time.Now()
	_ = b.control.SetReadDeadline(time.Now().Add(stallTimeout))
}

// end must come before b's handler returns, after which its deadline may not be set.
func (u *uploads) end(b *countedBody) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.crossing, b)
}

func (u *uploads) cutOffSlow() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for b, since := range u.crossing {
		if time.Since(since) > crowdedTimeout {
			_ = b.control.SetReadDeadline(since)
			delete(u.crossing, b)
		}
	}
}

var errCrowded = protocol.Busy.With("too many bytes are on their way to the pool")

type countedBody struct {
	io.ReadCloser
	uploads *uploads
	control *http.ResponseController
	read    int
	held    atomic.Int64
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += n; b.read <= freeBytes {
		return n, err
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, api.ToWire(errCrowded)
	}
	if !b.uploads.budget.TryAcquire(int64(n)) {
		b.uploads.cutOffSlow()
		return 0, api.ToWire(errCrowded)
	}
	if first := b.held.Add(int64(n)) == int64(n); err != nil {
		b.uploads.end(b)
		_ = b.control.SetReadDeadline(time.Time{})
	} else if first {
		b.uploads.begin(b)
	}
	return n, err
}

func (b *countedBody) release() { b.uploads.budget.Release(b.held.Swap(0)) }

type impatientWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	request *countedBody
}

// Write ends the count of the request, which has served its purpose. An answer can last
// as long as the caller likes, and a few padded subscriptions would keep every batch out.
func (w impatientWriter) Write(p []byte) (int, error) {
	w.request.release()
	_ = w.control.SetWriteDeadline(time.Now().Add(stallTimeout))
	return w.ResponseWriter.Write(p)
}

func (w impatientWriter) Flush() { _ = w.control.Flush() } // the next Write reports a failure
