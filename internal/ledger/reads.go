package ledger

import (
	"cmp"
	"context"

	"github.com/kestrel-transit/kestrel/internal/api"
	"github.com/kestrel-transit/kestrel/internal/bridge"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// One GetQueue stops after the block that takes it to any of these.
const (
	maxQueueEntries = 128 << 10
	maxQueueBlocks  = 16 << 10
	maxQueueReading = 128 << 20 // bytes of blocks
)

// GetChain implements kestrelv1.BaseServiceHandler.
func (s *service) GetChain(ctx context.Context, _ *kestrelv1.GetChainRequest) (*kestrelv1.GetChainResponse, error) {
	v, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	return &kestrelv1.GetChainResponse{Chain: s.genesis.Chain.String(), Params: s.genesis.Params.Append(nil), Tip: api.Header(&v.tip)}, nil
}

// GetBlock implements kestrelv1.BaseServiceHandler.
func (s *service) GetBlock(ctx context.Context, request *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	height := protocol.Height(request.Height)
	v, err := s.viewOf(ctx, height)
	if err != nil {
		return nil, err
	}
	if height > v.tip.Height {
		return nil, protocol.NotFound.With("the tip is block %d", v.tip.Height)
	}
	if !request.HeaderOnly {
		if err := s.loads.Acquire(ctx, 1); err != nil {
			return nil, protocol.Busy.With("too many blocks are being read")
		}
		defer s.loads.Release(1)
	}
	response, _, err := s.describeBlock(v, height, request.HeaderOnly)
	return response, err
}

func (s *service) describeBlock(v *view, height protocol.Height, headerOnly bool) (*kestrelv1.GetBlockResponse, protocol.Hash, error) {
	header, err := s.history.header(v, height)
	if err != nil {
		return nil, protocol.Hash{}, err
	}
	response := &kestrelv1.GetBlockResponse{Header: api.Header(&header)}
	if !headerOnly {
		response.Block, err = s.history.encoded(v, height)
	}
	return response, header.Hash(), err
}

// GetQueue implements kestrelv1.BaseServiceHandler.
func (s *service) GetQueue(ctx context.Context, request *kestrelv1.GetQueueRequest) (*kestrelv1.GetQueueResponse, error) {
	from, to := protocol.Height(request.FromHeight), protocol.Height(request.ToHeight)
	if from > to {
		return &kestrelv1.GetQueueResponse{ToHeight: request.ToHeight}, nil
	}
	v, err := s.viewOf(ctx, to)
	if err != nil {
		return nil, err
	}
	if from > v.tip.Height {
		return nil, protocol.NotFound.With("the tip is block %d", v.tip.Height)
	}
	if err := s.loads.Acquire(ctx, 1); err != nil {
		return nil, protocol.Busy.With("too many blocks are being read")
	}
	defer s.loads.Release(1)
	limit := min(cmp.Or(request.Limit, maxQueueEntries), maxQueueEntries)
	return s.readQueue(v, from, min(to, v.tip.Height, from+maxQueueBlocks-1), int(limit))
}

// readQueue opens only the blocks whose headers show that the queue grew.
func (s *service) readQueue(v *view, from, to protocol.Height, limit int) (*kestrelv1.GetQueueResponse, error) {
	previous, err := s.history.header(v, from.Minus(1))
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetQueueResponse{}
	for height, read := from, 0; height <= to && len(response.Entries) < limit*protocol.EntrySize && read < maxQueueReading; height++ {
		header, err := s.history.header(v, height)
		if err != nil {
			return nil, err
		}
		if header.Queue.Length > previous.Queue.Length {
			block, err := s.history.block(v, height)
			if err != nil {
				return nil, err
			}
			for _, entry := range block.Entries() {
				response.Entries = entry.Append(response.Entries)
			}
			for _, tx := range block.Txs {
				read += len(tx.Encoded)
			}
		}
		previous, response.ToHeight = header, uint64(height)
	}
	return response, nil
}

// lookUp runs a number of lookups against the current tip.
func (s *service) lookUp(ctx context.Context, lookups int, read func(*bridge.Bridge)) error {
	if lookups > maxLookupsPerCall {
		return protocol.TooLarge.With("a call asks about at most %d things, not %d", maxLookupsPerCall, lookups)
	}
	if _, err := s.current(ctx); err != nil {
		return err
	}
	return s.readTip(read)
}

// GetBaseAccounts implements kestrelv1.BaseServiceHandler.
func (s *service) GetBaseAccounts(ctx context.Context, request *kestrelv1.GetBaseAccountsRequest) (*kestrelv1.GetBaseAccountsResponse, error) {
	// One key too many is enough for lookUp to refuse the call.
	keys, err := api.ParseEach(request.Keys[:min(len(request.Keys), maxLookupsPerCall+1)], protocol.ParseKey)
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetBaseAccountsResponse{}
	return response, s.lookUp(ctx, len(request.Keys), func(tip *bridge.Bridge) {
		response.Height = uint64(tip.Head().Height)
		for i := range keys {
			balance, next := tip.Account(&keys[i])
			response.Accounts = append(response.Accounts,
				&kestrelv1.BaseAccount{Balance: uint64(balance), NextNonce: uint64(next), Opened: tip.Opened(&keys[i])})
		}
	})
}
