package ledger

import (
	"context"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

var errNoProofs = protocol.Unavailable.With("this node does not serve proofs yet")

// GetExit implements kestrelv1.BaseServiceHandler.
func (s *service) GetExit(context.Context, *kestrelv1.GetExitRequest) (*kestrelv1.GetExitResponse, error) {
	return nil, errNoProofs
}

// GetRollupAccount implements kestrelv1.BaseServiceHandler.
func (s *service) GetRollupAccount(context.Context, *kestrelv1.GetRollupAccountRequest) (*kestrelv1.GetRollupAccountResponse, error) {
	return nil, errNoProofs
}

// GetBurns implements kestrelv1.BaseServiceHandler.
func (s *service) GetBurns(context.Context, *kestrelv1.GetBurnsRequest) (*kestrelv1.GetBurnsResponse, error) {
	return nil, errNoProofs
}

// GetBurnLog implements kestrelv1.BaseServiceHandler.
func (s *service) GetBurnLog(context.Context, *kestrelv1.GetBurnLogRequest) (*kestrelv1.GetBurnLogResponse, error) {
	return nil, errNoProofs
}
