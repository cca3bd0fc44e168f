package rpc

import (
	"io"
	"net/http"
)

// Caller returns an HTTP client that makes its calls through one of this package's transports.
func Caller(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: WithoutLateRetry(transport)}
}

// WithoutLateRetry returns a transport that tries no call again once its context has ended. When a node says that it is going away,
// net/http waits for the first try to let go of the body only while the context lasts, and would then rewind it during a read.
func WithoutLateRetry(next http.RoundTripper) http.RoundTripper { return noLateRetry{next} }

type noLateRetry struct{ next http.RoundTripper }

func (n noLateRetry) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.GetBody == nil {
		return n.next.RoundTrip(r)
	}
	guarded := *r
	guarded.GetBody = func() (io.ReadCloser, error) {
		if err := r.Context().Err(); err != nil {
			return nil, err
		}
		return r.GetBody()
	}
	return n.next.RoundTrip(&guarded)
}

func (n noLateRetry) CloseIdleConnections() {
	if closer, ok := n.next.(interface{ CloseIdleConnections() }); ok {
		closer.CloseIdleConnections()
	}
}
