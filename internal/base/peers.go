package base

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/base/basepb"
	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// getRecordsProcedure is how base nodes copy each other's receipts. It sends a private
	// format, and is no part of the public API.
	getRecordsProcedure = "/kestrel.private.base.PeerService/GetRecords"
	// recordsPerPiece is how many receipts are read, sent or written at once.
	recordsPerPiece = pieceSize / receipts.RecordSize
	// pieceTimeout is how long a peer has to send a piece, before the next is asked.
	pieceTimeout = 5 * time.Second
	// checksHashesHeader marks the calls of a base node that copies blocks or burns. It is no part of the public
	// API either, and needs no proof: a stranger who sends it can mislead only himself.
	checksHashesHeader = "Kestrel-Checks-Hashes"
)

// checkingHashes is for calls, one at a time, whose answers will be checked against a hash that this node has from its group.
func checkingHashes(ctx context.Context) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(checksHashesHeader, "1")
	return ctx
}

// checksHashes reports whether a handler's call was made under checkingHashes.
func checksHashes(ctx context.Context) bool {
	call, found := connect.CallInfoForHandlerContext(ctx)
	return found && call.RequestHeader().Get(checksHashesHeader) != ""
}

// getRecords gives only the records of blocks that are fixed and agreed. The peer cannot check them, so they need a read index.
func (s *service) getRecords(ctx context.Context, request *basepb.GetRecordsRequest) (*basepb.GetRecordsResponse, error) {
	if !bytes.Equal(request.Chain, s.genesis.Chain[:]) {
		return nil, protocol.WrongChain.With("this node has the receipts of chain %v", s.genesis.Chain)
	}
	tables := s.receipts.tables()
	i := slices.IndexFunc(tables, func(table *receipts.Table) bool { return table.Name() == request.Table })
	if i < 0 {
		return nil, protocol.NotFound.With("this node has no such table of receipts")
	}
	if _, err := s.currentOr(ctx, func(*view) bool { return true }); err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	if err := s.history.checkLinked(1); err != nil { // the records may be of any block
		return nil, err
	}
	end := tables[i].End()
	first := min(request.First, end)
	count := min(uint64(request.Count), uint64(pieceSizeFor(ctx)/receipts.RecordSize), end-first)
	agreed := s.newestAgreed(s.view.Load())
	records := tables[i].Read(receipts.Range{From: first, To: first + count})
	return &basepb.GetRecordsResponse{Records: receipts.UpToBlock(agreed, first, records)}, nil
}

// directPeers asks one base node at a time, and only once, for what it has of the past.
type directPeers struct {
	chain     protocol.Hash
	http      *http.Client
	addresses func() []string

	previewed int // the peer to ask for previews; only the backfiller touches it
}

func newDirectPeers(env *node.Env, cfg Config) *directPeers {
	return &directPeers{
		chain:     cfg.Genesis.Chain,
		http:      &http.Client{Transport: rpc.NewTransport(env.Dial)},
		addresses: func() []string { return slices.Concat(cfg.Peers, env.AddedNodes(role)) },
	}
}

// records returns the start of a range as a peer has it, which may be nothing. Unlike a block or a
// burn, a receipt is checked against no root: it is a peer's word, as the snapshot that skipped it was.
func (p *directPeers) records(ctx context.Context, address, table string, wanted receipts.Range) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	url := rpc.URL(address) + getRecordsProcedure
	stub := connect.NewClient[basepb.GetRecordsRequest, basepb.GetRecordsResponse](p.http, url, connect.WithReadMaxBytes(2*pieceSize))
	request := &basepb.GetRecordsRequest{Chain: p.chain[:], Table: table, First: wanted.From, Count: uint32(wanted.Len())}
	response, err := stub.CallUnary(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, fmt.Errorf("asking %s: %w", address, rpc.FromWire(err))
	}
	records := response.Msg.Records
	if len(records)%receipts.RecordSize != 0 || uint64(len(records)) > wanted.Len()*receipts.RecordSize {
		return nil, fmt.Errorf("%s sent %d bytes for %d receipts", address, len(records), wanted.Len())
	}
	return records, nil
}

// preview asks a peer for the first pieces of some blocks, all at once. If it lacks any, the next peer is asked next time.
func (p *directPeers) preview(ctx context.Context, blocks []oldBlock) {
	addresses := p.addresses()
	if len(addresses) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	stub := kestrelv1.NewBaseServiceClient(p.http, rpc.URL(addresses[p.previewed%len(addresses)]), connect.WithReadMaxBytes(2*pieceSize))
	var calls sync.WaitGroup
	for i := range blocks {
		calls.Go(func() {
			piece, err := stub.GetBlock(checkingHashes(ctx), &kestrelv1.GetBlockRequest{Height: uint64(blocks[i].height)})
			if err != nil {
				return
			}
			blocks[i].size = int(min(piece.Size, maxBackfillBytes))
			if uint64(len(piece.Block)) == piece.Size {
				blocks[i].block, _ = protocol.DecodeBlock(p.chain, piece.Block) // if it is none, it is fetched again
			}
		})
	}
	calls.Wait()
	if slices.ContainsFunc(blocks, func(block oldBlock) bool { return block.size == 0 }) {
		p.previewed++
	}
}
