package client

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ChainState is what one base node said of the chain at one moment.
type ChainState struct {
	Params protocol.Params
	Tip    protocol.Header
	// Mandate holds for the block after the tip. A reorg can undo it.
	Mandate protocol.Mandate
	// FinalMandate is the one after the tip's final block. Orders are on once its OrdersFrom is not [protocol.Never].
	FinalMandate protocol.Mandate
}

// State returns the chain's rules, its tip, and who may post batches.
//
// To change that, give [Base.Land] a [protocol.NewAppointment]. The one for epoch 1 needs [WithToken].
func (b *Base) State(ctx context.Context) (ChainState, error) {
	response, err := call(withSilenceLimit(ctx, briefSilence), b.nodes, 0, baseStub.GetChain, &kestrelv1.GetChainRequest{})
	if err != nil {
		return ChainState{}, err
	}
	var state ChainState
	state.Params, err = protocol.DecodeParams(response.Params)
	if err != nil {
		return ChainState{}, fmt.Errorf("reading the chain's parameters: %w", err)
	}
	b.chain.CompareAndSwap(nil, new(state.Params.Chain()))
	state.Tip, err = rpc.ParseHeader(response.Tip)
	if err != nil {
		return ChainState{}, fmt.Errorf("reading the chain's tip: %w", err)
	}
	state.Mandate, err = rpc.ParseMandate(response.Mandate)
	if err != nil {
		return ChainState{}, fmt.Errorf("reading the chain's mandate: %w", err)
	}
	state.FinalMandate, err = rpc.ParseMandate(response.FinalMandate)
	if err != nil {
		return ChainState{}, fmt.Errorf("reading the chain's final mandate: %w", err)
	}
	return state, nil
}
