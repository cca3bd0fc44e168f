package agency

import (
	"io"
	"net/http"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// maxUploads bounds the bytes of all requests, from their arrival until they are answered.
	maxUploads = 128 << 20
	// freeBytes of each are not counted, which is enough for a gate with no backlog.
	freeBytes = 8 << 10
	// uploadGrace is how long an address's only request is safe from eviction by a new one.
	uploadGrace = 2 * time.Second
)

// limitUploads shares maxUploads fairly among the callers' addresses.
func limitUploads(next http.Handler) http.Handler {
	uploads := &fair.Quota{Limit: maxUploads, GracePeriod: uploadGrace}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &countedBody{ReadCloser: r.Body, begin: func() *fair.Hold {
			return uploads.Add(node.Caller(r.Context()).Source(), 0, node.Aborter(r.Context()))
		}}
		defer func() { body.hold.Release() }()
		counted := *r // net/http goes by the type of its own request's body
		counted.Body = body
		next.ServeHTTP(w, &counted)
	})
}

type countedBody struct {
	io.ReadCloser
	begin func() *fair.Hold
	hold  *fair.Hold
	read  int
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += n
	if b.read > freeBytes && b.hold == nil {
		b.hold = b.begin()
	}
	if b.hold != nil && !b.hold.Grow(n) {
		return 0, protocol.Busy.With("too many journals are on their way from your address")
	}
	return n, err // as it is: callers look for io.EOF
}
