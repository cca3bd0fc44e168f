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

// GetGenesis implements kestrelv1.BaseServiceHandler.
func (s *service) GetGenesis(ctx context.Context, _ *kestrelv1.GetGenesisRequest, stream *connect.ServerStream[kestrelv1.GetGenesisResponse]) error {
	seat, err := hold(ctx, &s.shares.downloads, 1, "downloads")
	if err != nil {
		return err
	}
	defer seat.Release()
	for piece := range s.genesis.Pieces {
		if err := stream.Send(&kestrelv1.GetGenesisResponse{Chunk: piece}); err != nil {
			return err
		}
		if err := takeTurn(ctx); err != nil { // for encoding the next
			return err
		}
	}
	return nil
}

// GetCheckpoint implements kestrelv1.BaseServiceHandler.
func (s *service) GetCheckpoint(ctx context.Context, request *kestrelv1.GetCheckpointRequest, stream *connect.ServerStream[kestrelv1.GetCheckpointResponse]) error {
	seat, err := hold(ctx, &s.shares.downloads, 1, "downloads")
	if err != nil {
		return err
	}
	defer seat.Release()
	if _, err := s.current(ctx); err != nil {
		return err
	}
	checkpoint, err := s.checkpoints.borrow(func() (settlement.Checkpoint, error) { return s.settler.checkpoint(ctx) })
	if err != nil {
		return whyEnded(ctx)
	}
	defer s.checkpoints.giveBack(checkpoint)
	if err := takeTurn(ctx); err != nil {
		return err
	}
	out := bufio.NewWriterSize(&checkpointWriter{ctx: ctx, stream: stream, loan: checkpoint, start: time.Now()}, pieceSize)
	wanted := checkpoint.Checkpoint
	if request.WithoutQueue {
		wanted = wanted.WithoutQueue()
	}
	if err := codec.Write(out, wanted.Write); err != nil {
		return err
	}
	return out.Flush()
}

type checkpointWriter struct {
	ctx    context.Context
	stream *connect.ServerStream[kestrelv1.GetCheckpointResponse]
	loan   *loan
	start  time.Time
	sent   int
}

func (w *checkpointWriter) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, pieceSize) {
		if w.loan.recalls(w.sent, time.Since(w.start)) {
			return 0, protocol.Busy.With("the download is slower than %d KiB a second, and others are waiting", minDownloadRate>>10)
		}
		if err := w.stream.Send(&kestrelv1.GetCheckpointResponse{Chunk: chunk}); err != nil {
			return 0, err
		}
		w.sent += len(chunk)
		if err := takeTurn(w.ctx); err != nil { // for encoding the next
			return 0, err
		}
	}
	return len(p), nil
}
