package ledger

import (
	"bufio"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/settlement"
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
	if _, err := s.current(ctx); err != nil {
		return err
	}
	checkpoint, err := s.checkpoints.borrow(time.Now(), func() (settlement.Checkpoint, error) { return s.settler.checkpoint(ctx) })
	if err != nil {
		return errStopping
	}
	defer s.checkpoints.giveBack(checkpoint)
	out := bufio.NewWriterSize(checkpointWriter{stream, checkpoint}, chunkSize)
	if err := codec.Write(out, checkpoint.Write); err != nil {
		return err
	}
	return out.Flush()
}

type checkpointWriter struct {
	stream *connect.ServerStream[kestrelv1.GetCheckpointResponse]
	loan   *loan
}

func (w checkpointWriter) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, chunkSize) {
		if w.loan.recalled.Load() {
			return 0, protocol.Busy.With("the download has taken over %v, and others are waiting", loanTime)
		}
		if err := w.stream.Send(&kestrelv1.GetCheckpointResponse{Chunk: chunk}); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
