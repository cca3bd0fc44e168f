package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// slowLeader takes a while over each question, and counts them.
type slowLeader struct {
	kestrelv1.SequencerServiceClient
	takes time.Duration

	mutex                sync.Mutex
	open, most, hungUpOn int
}

func (s *slowLeader) Query(ctx context.Context, _ *kestrelv1.QueryRequest) (*kestrelv1.QueryResponse, error) {
	s.mutex.Lock()
	s.open++
	s.most = max(s.most, s.open)
	s.mutex.Unlock()
	select {
	case <-time.After(s.takes):
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open--
	if ctx.Err() != nil {
		s.hungUpOn++
		return nil, ctx.Err()
	}
	return &kestrelv1.QueryResponse{}, nil
}

func linkTo(leader *slowLeader) *link {
	l := newLink(node.NewEnv("", slog.New(slog.DiscardHandler)), nil, "127.0.0.1:1")
	l.sequencer = leader
	return l
}

// N330. One address keeps 4,000 questions open, and hangs up on half of them early.
func TestAFloodOfQuestionsStaysAtTheGateway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leader := &slowLeader{takes: 100 * time.Millisecond}
		l := linkTo(leader)
		var flood sync.WaitGroup
		for i := range 4000 {
			flood.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{leader.takes / 2, time.Hour}[i%2])
				defer cancel()
				_, err := l.query(ctx, stranger(1).Source(), &kestrelv1.QueryRequest{})
				if err != nil && protocol.CodeOf(err) != protocol.Busy {
					t.Errorf("a question that had no turn was told %v", err)
				}
			})
		}
		time.Sleep(5*leader.takes + time.Millisecond)
		asked := time.Now()
		_, err := l.query(t.Context(), stranger(2).Source(), &kestrelv1.QueryRequest{})
		if err != nil || time.Since(asked) > 2*leader.takes {
			t.Errorf("another address was told %v after %v", err, time.Since(asked))
		}
		flood.Wait()
		// A stream that is reset counts against its connection until the leader has heard of that.
		if leader.most > maxQueries || leader.hungUpOn > 0 {
			t.Errorf("the leader had %d questions at once, and %d were taken back", leader.most, leader.hungUpOn)
		}
	})
}

// N330. A silent leader's questions take no turns from its successor's.
func TestQuestionsToASilentLeaderHoldUpNoneToTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		old := linkTo(&slowLeader{takes: time.Hour})
		var flood sync.WaitGroup
		for range 4 * maxQueries {
			flood.Go(func() {
				_, err := old.query(t.Context(), stranger(1).Source(), &kestrelv1.QueryRequest{})
				if protocol.CodeOf(err) != protocol.Unavailable { // S10
					t.Errorf("a question that was not answered was told %v", err)
				}
			})
		}
		synctest.Wait()
		asked := time.Now()
		_, err := linkTo(&slowLeader{takes: time.Millisecond}).query(t.Context(), stranger(1).Source(), &kestrelv1.QueryRequest{})
		if err != nil || time.Since(asked) > time.Millisecond {
			t.Errorf("the next leader's answer was %v, after %v", err, time.Since(asked))
		}
		flood.Wait()
	})
}

type promptLeader struct {
	kestrelv1.UnimplementedSequencerServiceHandler
}

func (promptLeader) Query(context.Context, *kestrelv1.QueryRequest) (*kestrelv1.QueryResponse, error) {
	return &kestrelv1.QueryResponse{}, nil
}

// N330. After a failover, all the questions find no connection at the same instant.
func TestABurstOfQuestionsOpensOneConnection(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle(kestrelv1.NewSequencerServiceHandler(promptLeader{}, node.Options(1<<10)))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	var dials atomic.Int32
	env := node.NewEnv("", slog.New(slog.DiscardHandler))
	env.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		dials.Add(1)
		time.Sleep(100 * time.Millisecond) // as a handshake would take
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	l := newLink(env, nil, server.Listener.Addr().String())
	defer l.queries.CloseIdleConnections()
	var burst sync.WaitGroup
	for range maxQueries {
		burst.Go(func() {
			// It goes round the link's timeout, so that a slow machine changes nothing.
			if _, err := l.sequencer.Query(t.Context(), &kestrelv1.QueryRequest{}); err != nil {
				t.Error(rpc.FromWire(err))
			}
		})
	}
	burst.Wait()
	if dials.Load() != 1 {
		t.Fatalf("%d connections were opened", dials.Load())
	}
}
