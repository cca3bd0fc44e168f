package office

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxJSONAnswer is room for a report on every one of 100,000 gates.
const maxJSONAnswer = 64 << 20

// Client asks an office what a wallet or its administrator may.
type Client struct {
	Agency  *gate.Agency
	Token   string   // the administrator's, if any
	Revoked []string // the nodes whose certificates it refuses
}

// Get hands the answer at a path to read.
func (c Client) Get(ctx context.Context, path string, read func(io.Reader) error) error {
	return c.Call(ctx, http.MethodGet, path, nil, read)
}

// Call is Get for any method, with a body that may be nil.
func (c Client) Call(ctx context.Context, method, path string, body io.Reader, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, rpc.URL(c.Agency.Office)+path, body)
	if err != nil {
		return protocol.Malformed.With("the office's address: %v", err)
	}
	plain := rpc.WithRoots(c.Agency.Roots(), rpc.NewTransport(nil))
	plain.TLSClientConfig.VerifyConnection = pki.Require("office", c.Revoked)
	defer plain.CloseIdleConnections()
	var transport http.RoundTripper = plain
	if c.Token != "" {
		transport = rpc.WithToken(plain, c.Token)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return protocol.Unavailable.With("calling the office: %v", err)
	}
	defer response.Body.Close()
	if err := gate.FailureOf(response); err != nil {
		return fmt.Errorf("the office refused: %w", err)
	}
	if err := read(response.Body); err != nil {
		return protocol.Unavailable.With("reading the office's answer: %v", err)
	}
	return nil
}

// GetJSON decodes the answer at a path.
func (c Client) GetJSON(ctx context.Context, path string, into any) error {
	return c.Get(ctx, path, func(body io.Reader) error { return json.NewDecoder(io.LimitReader(body, maxJSONAnswer)).Decode(into) })
}
