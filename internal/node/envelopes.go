package node

import (
	"encoding/binary"
	"io"
	"net/http"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// EnvelopeSize is the flags and the length that gRPC and streams put before a message.
const EnvelopeSize = 5

// isEnveloped reports whether a request's messages come in envelopes. Like Connect, it ignores case.
func isEnveloped(r *http.Request) bool {
	contentType := strings.ToLower(strings.TrimSpace(r.Header.Get("Content-Type")))
	return strings.HasPrefix(contentType, "application/grpc") || strings.HasPrefix(contentType, "application/connect")
}

// takesManyMessages reports whether a procedure's request is a stream.
func takesManyMessages(procedure string) bool {
	return procedure == kestrelv1.GatewayServiceTapProcedure || strings.HasPrefix(procedure, "/grpc.reflection.")
}

// checkEnvelopes lets through only the plain messages that a procedure takes. Connect would also
// parse trailers in a request's body, past the codec that counts fields, and keep them for the
// whole call at fifteen times their size. No client needs to send any.
func checkEnvelopes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isEnveloped(r) {
			checked := *r // net/http goes by the type of its own request's body
			checked.Body = &envelopeChecker{ReadCloser: r.Body, many: takesManyMessages(r.URL.Path)}
			r = &checked
		}
		next.ServeHTTP(w, r)
	})
}

// envelopeChecker is a request's body, which fails at the first byte of an envelope that is not allowed.
type envelopeChecker struct {
	io.ReadCloser
	many bool // the request may have more than one message

	envelope [EnvelopeSize]byte
	filled   int   // how much of the next envelope has been read
	left     int64 // how much of a message is still to be read
	begun    bool
	refusal  error
}

// Read fails with errors that Connect passes on as they are.
func (c *envelopeChecker) Read(p []byte) (int, error) {
	if c.refusal != nil {
		return 0, c.refusal
	}
	if c.left > 0 {
		n, err := c.ReadCloser.Read(p[:min(int64(len(p)), c.left)])
		c.left -= int64(n)
		return n, err // as it is: callers compare it with io.EOF
	}
	n, err := c.ReadCloser.Read(p[:min(len(p), EnvelopeSize-c.filled)])
	if n > 0 && c.filled == 0 {
		c.refusal = rpc.ToWire(c.begin(p[0]))
		if c.refusal != nil {
			return 0, c.refusal
		}
	}
	c.filled += copy(c.envelope[c.filled:], p[:n])
	if c.filled == EnvelopeSize {
		c.left = int64(binary.BigEndian.Uint32(c.envelope[1:]))
		c.filled = 0
	}
	return n, err // as it is: callers compare it with io.EOF
}

func (c *envelopeChecker) begin(flags byte) error {
	if flags != 0 {
		return protocol.Malformed.With("a request has no trailers and is not compressed, but an envelope has the flags %#x", flags)
	}
	if c.begun && !c.many {
		return protocol.Malformed.With("a request of this kind is one message, and nothing may follow it")
	}
	c.begun = true
	return nil
}
