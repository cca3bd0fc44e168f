package ledger

import (
	"bufio"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/codec"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const chunkSize = 256 << 10

// GetGenesis implements kestrelv1.BaseServiceHandler.
func (s *service) GetGenesis(_ context.Context, _ *kestrelv1.GetGenesisRequest, stream *connect.ServerStream[kestrelv1.GetGenesisResponse]) error {
	for piece := range s.genesis.Pieces {
		if err := stream.Send(&kestrelv1.GetGenesisResponse{Chunk: piece}); err != nil {
			return err
		}
	}
	return nil
}

// GetCheckpoint implements kestrelv1.BaseServiceHandler.
func (s *service) GetCheckpoint(ctx context.Context, _ *kestrelv1.GetCheckpointRequest, stream *connect.ServerStream[kestrelv1.GetCheckpointResponse]) error {
	if !s.checkpoints.TryAcquire(1) {
		return protocol.Busy.With("%d checkpoints are being downloaded", maxCheckpoints)
	}
	defer s.checkpoints.Release(1)
	if _, err := s.current(ctx); err != nil {
		return err
	}
	checkpoint, err := s.settler.checkpoint(ctx)
	if err != nil {
		return errStopping
	}
	out := bufio.NewWriterSize(checkpointWriter{stream}, chunkSize)
	if err := codec.Write(out, checkpoint.Write); err != nil {
		return err
	}
	return out.Flush()
}

type checkpointWriter struct {
	stream *connect.ServerStream[kestrelv1.GetCheckpointResponse]
}

func (w checkpointWriter) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, chunkSize) {
		if err := w.stream.Send(&kestrelv1.GetCheckpointResponse{Chunk: chunk}); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
