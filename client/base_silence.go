package client

import (
	"context"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// A base node that is paused or cut off sends no error, and no deadline suits
// both a heartbeat and a download of 100 MB. So calls give up on silence instead.
const (
	briefSilence = 3 * time.Second  // six heartbeats
	longSilence  = 10 * time.Second // for answers that take work to put together
	probeEvery   = time.Second
)

type silenceKey struct{}

// withSilenceLimit makes each call under ctx fail once it has waited for limit
// without receiving a byte. Time that the caller spends not reading is not counted.
func withSilenceLimit(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, silenceKey{}, limit)
}

// silenceWatcher is the HTTP client that enforces withSilenceLimit.
type silenceWatcher struct{ next connect.HTTPClient }

func (w silenceWatcher) Do(request *http.Request) (*http.Response, error) {
	limit, limited := request.Context().Value(silenceKey{}).(time.Duration)
	if !limited {
		return w.next.Do(request)
	}
	ctx, cancel := context.WithCancel(request.Context())
	alarm := time.AfterFunc(limit, cancel)
	response, err := w.next.Do(request.WithContext(ctx))
	alarm.Stop()
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = &watchedBody{response.Body, limit, alarm, cancel}
	return response, nil
}

type watchedBody struct {
	body   io.ReadCloser
	limit  time.Duration
	alarm  *time.Timer
	cancel context.CancelFunc
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.alarm.Reset(b.limit)
	defer b.alarm.Stop()
	return b.body.Read(p)
}

func (b *watchedBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}

// whileAnswering is for calls that are rightly silent for many blocks. Its context ends
// when the node stops answering a cheap question, or has long been unable to say that it
// is up to date. A node whose disk hangs does the latter, while the others make blocks.
func whileAnswering(ctx context.Context, stub baseStub) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for current := time.Now(); time.Since(current) < longSilence && await.Sleep(ctx, probeEvery); {
			_, err := stub.GetChain(withSilenceLimit(ctx, briefSilence), &kestrelv1.GetChainRequest{})
			if err == nil {
				current = time.Now()
			} else if !connect.IsWireError(err) {
				return
			}
		}
	}()
	return ctx, cancel
}
