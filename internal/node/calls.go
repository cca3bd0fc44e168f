package node

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// bodyTimeout bounds the reading of a request that is not a stream.
	bodyTimeout = time.Minute
	// refusalTimeout is how long a call that is refused or aborted has to tell its caller why.
	refusalTimeout = 250 * time.Millisecond
)

// ErrEvicted is the cause with which a call's context ends if it was aborted.
var ErrEvicted = protocol.Busy.With("the node is full, and your address holds more of it than another that is waiting")

// limitCalls bounds how often one address may call, how many calls are in progress, how
// long a request may take to arrive, and how much of the answers may be left unread.
func limitCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			defer r.Body.Close() // or what the caller goes on sending is kept while the answer waits
		}
		caller := callerOf(r)
		if !caller.AllowCall() {
			turnAway(w, r, protocol.Busy.With("too many calls from your address"))
			return
		}
		if len(r.Header)+len(r.Trailer) > listener.MaxFields { // one field can announce thousands of trailers
			if r.ProtoMajor == 1 && r.ContentLength != 0 { // net/http keeps them while it waits for the body
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(refusalTimeout)) // it fails only if the connection is gone
			}
			turnAway(w, r, protocol.TooLarge.With("a request has at most %d header fields", listener.MaxFields))
			return
		}
		ctx, cancel := context.WithCancelCause(r.Context())
		c := &call{ResponseWriter: w, caller: caller, cancel: cancel}
		defer c.end()
		lastsForDays := r.ProtoMajor == 2 && r.ContentLength < 0 && takesManyMessages(r.URL.Path)
		if r.ContentLength != 0 && !lastsForDays {
			_ = c.SetReadDeadline(time.Now().Add(bodyTimeout)) // both protocols have deadlines
		}
		end, admitted := caller.OpenCall(c.abort)
		if !admitted {
			turnAway(w, r, protocol.Busy.With("too many calls from your address are in progress"))
			return
		}
		defer end()
		next.ServeHTTP(c, r.WithContext(context.WithValue(ctx, callKey{}, c)))
		if r.ProtoMajor == 2 {
			// A caller can hold up even the shortest answer, and its call must count meanwhile.
			_ = r.Body.Close()
			c.Flush()
		}
	})
}

// throttleCalls slows down the calls of HTTP/1.1, refused or not, as the listener does those of HTTP/2.
func throttleCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 && !callerOf(r).ThrottleCall(len(r.Header)) {
			return
		}
		next.ServeHTTP(w, r)
	})
}

// turnAway refuses a call, whose stream must not linger.
func turnAway(w http.ResponseWriter, r *http.Request, err error) {
	if r.ProtoMajor == 2 {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(refusalTimeout)) // it fails only if the connection is gone
	}
	refuse(w, r, err)
}

type callKey struct{}

// Aborter returns a function that ends a call which a Server is serving, even while that
// waits to read or write. It does not block, and may be called from any goroutine at any time.
func Aborter(ctx context.Context) func() { return ctx.Value(callKey{}).(*call).abort }

// call is the ResponseWriter of a call in progress.
type call struct {
	http.ResponseWriter
	caller *listener.Caller
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	over  bool // it was aborted, or its handler has returned: deadlines may not be set
}

func (c *call) abort() {
	c.cancel(ErrEvicted)
	go func() { // over HTTP/2, setting a deadline may wait for the connection
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.over {
			return
		}
		c.over = true
		control := http.NewResponseController(c.ResponseWriter)
		_ = control.SetReadDeadline(time.Now()) // either fails only if the connection is gone
		_ = control.SetWriteDeadline(time.Now().Add(refusalTimeout))
	}()
}

func (c *call) end() {
	c.cancel(nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.over = true
}

// SetReadDeadline is for http.ResponseController. It does not undo an abort.
func (c *call) SetReadDeadline(deadline time.Time) error {
	return c.setDeadline(http.NewResponseController(c.ResponseWriter).SetReadDeadline, deadline)
}

// SetWriteDeadline is like SetReadDeadline.
func (c *call) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadline(http.NewResponseController(c.ResponseWriter).SetWriteDeadline, deadline)
}

func (c *call) setDeadline(set func(time.Time) error, deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.over {
		return ErrEvicted
	}
	return set(deadline)
}

// Write tells the listener what a call holds while it waits for its caller to read.
func (c *call) Write(p []byte) (int, error) {
	defer c.caller.TrackUnread(len(p))()
	return c.ResponseWriter.Write(p)
}

func (c *call) Flush()                      { c.ResponseWriter.(http.Flusher).Flush() }
func (c *call) Unwrap() http.ResponseWriter { return c.ResponseWriter }
