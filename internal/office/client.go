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

// maxJSONAnswer is room for a report in which every one of 100,000 gates is silent.
const maxJSONAnswer = 16 << 20

// Client asks an office what a wallet or its administrator may.
type Client struct {
	Agency  *gate.Agency
	Token   string   // the administrator's, if any
	Revoked []string // the nodes whose certificates it refuses
}

// Get hands the answer at a path to read.
func (c Client) Get(ctx context.Context, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, rpc.URL(c.Agency.Office)+path, nil)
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
