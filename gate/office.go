package gate

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Where an office answers gates.
const (
	FilePath     = "/agency/file"
	StandingPath = "/agency/standing"
	JournalPath  = "/agency/journal"
)

// maxShortAnswer bounds a failure, and a [Received].
const maxShortAnswer = 4 << 10

// stallTimeout is how long a call may go without a byte of its answer.
const stallTimeout = 2 * time.Minute

// Office is a gate's way to the agency's office. All that comes by it is signed, and the caller checks that.
type Office interface {
	// File returns the agency's file.
	File(ctx context.Context) ([]byte, error)
	// Standing returns a signed [Update], from the given edition or from none.
	Standing(ctx context.Context, from Edition) ([]byte, error)
	// Upload sends a signed [Upload], and returns a signed [Received].
	Upload(ctx context.Context, signed []byte) ([]byte, error)
}

// NewOfficeClient calls, over HTTP, whichever office the agency's file names at the time.
func NewOfficeClient(agency func() *Agency) Office { return &officeClient{agency: agency} }

type officeClient struct {
	agency func() *Agency
	// lag is at least how far the office's clock was behind the system's, by the Date of its last answer.
	lag atomic.Int64

	mu        sync.Mutex
	transport *http.Transport
	authority string // that transport trusts
}

func (c *officeClient) File(ctx context.Context) ([]byte, error) {
	return c.call(ctx, http.MethodGet, FilePath, nil, MaxAgencyFileSize)
}

func (c *officeClient) Standing(ctx context.Context, from Edition) ([]byte, error) {
	return c.call(ctx, http.MethodGet, fmt.Sprint(StandingPath, "?from=", from), nil, MaxUpdateSize)
}

func (c *officeClient) Upload(ctx context.Context, signed []byte) ([]byte, error) {
	return c.call(ctx, http.MethodPost, JournalPath, signed, maxShortAnswer)
}

func (c *officeClient) call(ctx context.Context, method, path string, body []byte, limit int) ([]byte, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	stall := time.AfterFunc(stallTimeout, giveUp)
	defer stall.Stop()
	agency := c.agency()
	request, err := http.NewRequestWithContext(ctx, method, rpc.URL(agency.Office)+path, bytes.NewReader(body))
	if err != nil {
		return nil, protocol.Malformed.With("the office's address: %v", err)
	}
	asked := time.Now()
	response, err := rpc.WithoutLateRetry(c.transportFor(agency)).RoundTrip(request)
	if err != nil {
		return nil, protocol.Unavailable.With("calling the office: %v", err)
	}
	defer response.Body.Close()
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		c.lag.Store(int64(max(0, asked.Sub(date)-time.Second))) // a date has whole seconds
	}
	if err := FailureOf(response); err != nil {
		return nil, err
	}
	errTooLarge := protocol.TooLarge.With("the office's answer has over %d bytes", limit)
	if response.ContentLength > int64(limit) {
		return nil, errTooLarge
	}
	answer := bytes.NewBuffer(make([]byte, 0, response.ContentLength+1+bytes.MinRead)) // so that it need not grow
	if _, err := answer.ReadFrom(io.LimitReader(watchedBody{response.Body, stall}, int64(limit)+1)); err != nil {
		return nil, protocol.Unavailable.With("reading the office's answer: %v", err)
	}
	if answer.Len() > limit {
		return nil, errTooLarge
	}
	return answer.Bytes(), nil
}

// watchedBody puts a timer off for as long as bytes come.
type watchedBody struct {
	body  io.Reader
	stall *time.Timer
}

func (w watchedBody) Read(p []byte) (int, error) {
	w.stall.Reset(stallTimeout)
	return w.body.Read(p)
}

func (c *officeClient) transportFor(agency *Agency) *http.Transport {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transport != nil && c.authority == agency.Authority {
		return c.transport
	}
	if c.transport != nil {
		c.transport.CloseIdleConnections()
	}
	c.transport = rpc.WithRoots(agency.Roots(), rpc.NewTransport(nil))
	c.authority = agency.Authority
	return c.transport
}

// Failure is the body of an HTTP call that an office or a gate has refused.
type Failure struct {
	Code    protocol.Code `json:"code"`
	Message string        `json:"message"`
}

// FailureOf returns why an office has refused a call, or nil if it has not.
func FailureOf(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	var failure Failure
	if json.NewDecoder(io.LimitReader(response.Body, maxShortAnswer)).Decode(&failure) != nil || failure.Code == "" || !isPlainCode(failure.Code) {
		return protocol.Unavailable.With("the office answered with status %d", response.StatusCode)
	}
	return failure.Code.With("%s", rpc.Plain(failure.Message))
}
