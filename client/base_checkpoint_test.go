package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// chunkedBase sends some chunks of a checkpoint, and then its failure.
type chunkedBase struct {
	stubBase
	chunks  []string
	failure error
}

func (s chunkedBase) GetCheckpoint(_ context.Context, _ *kestrelv1.GetCheckpointRequest, stream *connect.ServerStream[kestrelv1.GetCheckpointResponse]) error {
	for _, chunk := range s.chunks {
		if err := stream.Send(&kestrelv1.GetCheckpointResponse{Chunk: []byte(chunk)}); err != nil {
			return err
		}
	}
	return s.failure
}

func (s chunkedBase) serve(t *testing.T) string { return serveBase(t, s) }

func TestACheckpointThatBreaksOffIsReadAgainFromAnotherNode(t *testing.T) {
	t.Parallel()
	broken := chunkedBase{chunks: []string{"half"}, failure: rpc.ToWire(protocol.Unavailable)}
	base := NewBase([]string{broken.serve(t), chunkedBase{chunks: []string{"who", "", "le"}}.serve(t)})
	defer base.Close()
	var ended []string
	err := base.ReadCheckpoint(t.Context(), func(in io.Reader) error {
		all, err := io.ReadAll(in)
		if err == nil {
			ended = append(ended, string(all))
		}
		return err
	})
	if err != nil || !slices.Equal(ended, []string{"whole"}) {
		t.Errorf("it read %q to the end: %v", ended, err)
	}
	refusal := errors.New("not a checkpoint")
	if err := base.ReadCheckpoint(t.Context(), func(io.Reader) error { return refusal }); !errors.Is(err, refusal) {
		t.Errorf("the reader's own error became %v", err)
	}
}
