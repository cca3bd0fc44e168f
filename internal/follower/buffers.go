package follower

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// maxUploads bounds the bytes of requests, from their arrival until their answer begins. The
	// first freeBytes of each are not counted, and a wallet needs no more.
	maxUploads = 128 << 20
	freeBytes  = 4 << 10
	// uploadGrace is how long an address's only request is safe from eviction by a new one.
	uploadGrace = 2 * time.Second

	// A request is read in chunks that grow with it, so that it holds at most twice what it has sent.
	leastChunk = 512
	mostChunk  = 64 << 10
)

// buffer counts requests' bytes as they arrive, and keeps Connect from waiting for a caller.
//
// Connect reads and encodes in pooled buffers, so the smallest message may be given one of
// megabytes, which no limit would count. So the whole request is read before Connect sees
// it, and an answer is written from a copy once Connect has let go.
func buffer(uploads *fair.Quota, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call := &bufferedCall{ResponseWriter: w, Closer: r.Body}
		defer call.releaseRequest()
		call.readErr = call.receive(r, uploads)
		if call.readErr != nil {
			call.releaseRequest()
		}
		buffered := *r // net/http goes by the type of its own request's body
		buffered.Body = call
		next.ServeHTTP(call, &buffered)
		if call.send() != nil {
			panic(http.ErrAbortHandler) // or an answer that lacks its end would pass for a whole one
		}
	})
}

// bufferedCall is a call's request body and its ResponseWriter. Only its handler's goroutine uses it.
type bufferedCall struct {
	http.ResponseWriter
	io.Closer

	request net.Buffers // what Connect has yet to take
	upload  *fair.Hold
	readErr error

	answer   []byte // not yet sent
	writeErr error
}

// receive reads the whole request. It fails with errors that Connect passes on as they are.
func (c *bufferedCall) receive(r *http.Request, uploads *fair.Quota) error {
	for read := 0; ; {
		if last := len(c.request) - 1; last < 0 || len(c.request[last]) == cap(c.request[last]) {
			c.request = append(c.request, make([]byte, 0, min(max(read, leastChunk), mostChunk)))
		}
		chunk := &c.request[len(c.request)-1]
		n, err := r.Body.Read((*chunk)[len(*chunk):cap(*chunk)])
		*chunk = (*chunk)[:len(*chunk)+n]
		read += n
		if read > maxRequestSize+node.EnvelopeSize {
			return rpc.ToWire(protocol.TooLarge.With("a request has at most %d bytes", maxRequestSize))
		}
		if read > freeBytes {
			if c.upload == nil {
				c.upload = uploads.Add(node.Caller(r.Context()).Source(), 0, node.Aborter(r.Context()))
			}
			if !c.upload.Grow(n) {
				return rpc.ToWire(errOverQuota)
			}
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return rpc.ToWire(protocol.Busy.With("the request was too slow, or had to make way for another"))
		case err != nil:
			return err // as it is: Connect goes by its type
		}
	}
}

func (c *bufferedCall) releaseRequest() {
	c.request = nil
	c.upload.Release()
}

// Read hands over what was received, and never waits.
func (c *bufferedCall) Read(p []byte) (int, error) {
	if c.readErr != nil {
		return 0, c.readErr
	}
	return c.request.Read(p)
}

// Write never waits either. It fails for ever once sending has, since what was lost had been reported as written.
func (c *bufferedCall) Write(p []byte) (int, error) {
	c.releaseRequest()
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	c.answer = append(c.answer, p...)
	return len(p), nil
}

func (c *bufferedCall) send() error {
	if len(c.answer) > 0 {
		_, c.writeErr = c.ResponseWriter.Write(c.answer)
		c.answer = nil
	}
	return c.writeErr
}

// Flush follows each message of a stream.
func (c *bufferedCall) Flush() {
	if c.send() == nil {
		_ = http.NewResponseController(c.ResponseWriter).Flush() // the next Write reports a failure
	}
}
