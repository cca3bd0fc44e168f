package node

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// withCode gives a stable code to the errors with which Connect itself refuses a
// message that is too large or cannot be decoded. It leaves all others as they are.
func withCode(err error) error {
	wire, ok := errors.AsType[*connect.Error](err)
	if !ok || len(wire.Details()) > 0 {
		return err
	}
	if coded := codeFor(wire.Code(), wire.Message()); coded != nil {
		return coded
	}
	return err
}

// codeFor returns nil unless the status is one of those refusals.
func codeFor(status connect.Code, message string) error {
	switch {
	case status == connect.CodeResourceExhausted,
		status == connect.CodeInvalidArgument && strings.Contains(message, tooManyFields):
		return protocol.TooLarge.With("%s", message)
	case status == connect.CodeInvalidArgument,
		len(message) > rpc.MaxDetailSize: // it quotes a header, and will be cut short once it has a code
		return protocol.Malformed.With("%s", message)
	}
	return nil
}

// addMissingCodes is withCode for unary calls. Connect decodes their requests before it
// runs any interceptor, so the refusal can be caught only on its way out.
func addMissingCodes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/kestrel.") {
			next.ServeHTTP(w, r)
			return
		}
		if err := checkQuery(r); err != nil {
			refuse(w, r, err)
			return
		}
		next.ServeHTTP(&codeWriter{ResponseWriter: w, request: r}, r)
	})
}

// checkQuery refuses a GET whose message is not base64, which Connect takes for a failed read.
func checkQuery(r *http.Request) error {
	if r.Method != http.MethodGet || r.URL.Query().Get("base64") != "1" {
		return nil
	}
	message := r.URL.Query().Get("message")
	encoding := base64.URLEncoding
	if len(message)%4 != 0 {
		encoding = base64.RawURLEncoding
	}
	if _, err := encoding.DecodeString(message); err != nil {
		return protocol.Malformed.With("the message is not URL-safe base64: %v", err)
	}
	return nil
}

type codeWriter struct {
	http.ResponseWriter
	request  *http.Request
	withheld int // a status that waits for its body, which Connect writes in one piece
}

func (w *codeWriter) WriteHeader(status int) {
	refusal := status == http.StatusBadRequest || status == http.StatusTooManyRequests
	if refusal && w.Header().Get("Content-Type") == "application/json" {
		w.withheld = status
		return
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *codeWriter) Write(p []byte) (int, error) {
	if w.withheld == 0 {
		return w.ResponseWriter.Write(p)
	}
	status := w.withheld
	w.withheld = 0
	var body struct {
		Code    connect.Code
		Message string
		Details []json.RawMessage
	}
	if json.Unmarshal(p, &body) == nil && len(body.Details) == 0 {
		if coded := codeFor(body.Code, body.Message); coded != nil {
			refuse(w.ResponseWriter, w.request, coded)
			return len(p), nil
		}
	}
	w.ResponseWriter.WriteHeader(status)
	return w.ResponseWriter.Write(p)
}

// Flush is the last thing that Connect does with a gRPC call. By then the status is
// among the trailers, or for gRPC-Web among the headers.
func (w *codeWriter) Flush() {
	for _, prefix := range [...]string{http.TrailerPrefix, ""} {
		w.rewriteStatus(prefix)
	}
	w.ResponseWriter.(http.Flusher).Flush()
}

func (w *codeWriter) rewriteStatus(prefix string) {
	const statusKey, messageKey, detailsKey = "Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"
	header := w.Header()
	if header.Get(prefix+statusKey) == "" || header.Get(prefix+detailsKey) != "" {
		return
	}
	status, _ := strconv.Atoi(header.Get(prefix + statusKey)) // Connect wrote both
	message, _ := url.PathUnescape(header.Get(prefix + messageKey))
	coded := codeFor(connect.Code(status), message)
	if coded == nil {
		return
	}
	rewritten := headersOnly{}
	_ = connect.NewErrorWriter().Write(rewritten, w.request, rpc.ToWire(coded)) // it writes no body for gRPC
	for _, key := range [...]string{statusKey, messageKey, detailsKey} {
		header.Set(prefix+key, rewritten.Header().Get(key))
	}
}

func (w *codeWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// headersOnly is a ResponseWriter that keeps nothing else.
type headersOnly http.Header

func (h headersOnly) Header() http.Header       { return http.Header(h) }
func (headersOnly) Write(p []byte) (int, error) { return len(p), nil }
func (headersOnly) WriteHeader(int)             {}
