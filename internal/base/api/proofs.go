package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/base/txindex"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	MaxExitBurns     = 64
	DefaultBurnsPage = 64
	// A page of either kind is within PieceSize, or little above it.
	MaxBurnsPage   = 256
	maxBurnLogPage = 3 << 10
	// provedBurnSize is about what a burn and its claim add to a page.
	provedBurnSize = 1400

	// indexTimeout is how long a read waits for an index that is a step behind.
	indexTimeout = time.Second
)

// GetExit implements kestrelv1.BaseServiceHandler.
func (s *Service) GetExit(ctx context.Context, request *kestrelv1.GetExitRequest) (*kestrelv1.GetExitResponse, error) {
	key, err := rpc.ParseKey(request.Key)
	if err != nil {
		return nil, err // as it is: its text is the answer to the client
	}
	markBrief(ctx)
	response := &kestrelv1.GetExitResponse{}
	var tip protocol.Header
	readAccount := func(state machine.TipState) {
		tip = state.Head()
		activity, opened := state.Activity(&key)
		balance, _ := state.Account(&key)
		response.Opened = opened
		response.Turn = uint64(activity.Turn)
		response.ExitHeight = uint64(activity.LastExit)
		response.DepositHeight = uint64(activity.LastDeposit)
		response.BaseBalance = uint64(balance)
	}
	if err := s.lookUp(ctx, 1, readAccount); err != nil {
		return nil, err
	}
	if response.ExitHeight > 0 { // otherwise it has no burns, and even a node whose index is behind can say so
		list := func() (txindex.Page, error) { return s.index.Lists().Exits(key, MaxExitBurns) }
		listed, err := s.listBurns(ctx, list, readAccount)
		if err != nil {
			return nil, err
		}
		response.Burns, err = s.proveBurns(listed)
		if err != nil {
			return nil, err
		}
	}
	response.Tip = rpc.Header(&tip)
	return response, nil
}

// GetBurns implements kestrelv1.BaseServiceHandler.
func (s *Service) GetBurns(ctx context.Context, request *kestrelv1.GetBurnsRequest) (*kestrelv1.GetBurnsResponse, error) {
	recipient, err := rpc.ParseKey(request.Recipient)
	if err != nil {
		return nil, err // as it is: its text is the answer to the client
	}
	if _, err := s.current(ctx); err != nil {
		return nil, err
	}
	limit := int(min(cmp.Or(request.Limit, DefaultBurnsPage), MaxBurnsPage))
	if limit <= DefaultBurnsPage {
		markBrief(ctx)
	} else {
		limit = max(pageLimitFor(ctx, limit, provedBurnSize), DefaultBurnsPage) // an exit counts on so many
	}
	list := func() (txindex.Page, error) {
		if request.Sender != nil {
			return s.index.Lists().BurnsBy(protocol.AccountIndex(*request.Sender), recipient, protocol.BurnIndex(request.FromIndex), limit)
		}
		return s.index.Lists().Burns(recipient, protocol.BurnIndex(request.FromIndex), limit)
	}
	listed, err := s.listBurns(ctx, list, func(machine.TipState) {})
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetBurnsResponse{Tip: rpc.Header(&listed.tip)}
	if listed.More && listed.Next < listed.tip.Settled.Burns {
		response.NextIndex = new(uint64(listed.Next))
	}
	response.Burns, err = s.proveBurns(listed)
	return response, err
}

// listing is a page of the index as of one tip.
type listing struct {
	txindex.Page // with only the burns that are final
	tip          protocol.Header
	paid         []protocol.Height // for each of them
}

// listBurns reads a page of the index, and then the tip, on which it also calls read.
//
// In that order the index has dropped only burns that were paid at or below the tip.
// The two then fit if the index had every burn that the tip makes final. It needs no old block: if it has
// yet to see a payout that the chain has forgotten, the nullifiers tell (journal/decisions/193).
func (s *Service) listBurns(ctx context.Context, list func() (txindex.Page, error), read func(machine.TipState)) (*listing, error) {
	deadline := time.Now().Add(indexTimeout)
	for {
		if err := takeTipTurn(ctx); err != nil { // it lasts through the proofs that follow
			return nil, err
		}
		moved := s.index.NextMove()
		page, err := list()
		if err != nil {
			return nil, store.ErrIndexBehind
		}
		listed := &listing{Page: page}
		listed.Burns = nil
		stale := false // the page has burns that were paid long ago
		err = s.machine.ReadTip(func(state machine.TipState) {
			read(state)
			listed.tip = state.Head()
			for _, burn := range page.Burns {
				payout, remembered := state.Payout(burn)
				switch {
				case burn >= listed.tip.Settled.Burns:
				case !remembered && page.Reach.Height < state.Forgotten() && state.PaidForGood(burn):
					stale = true
				default:
					listed.Burns = append(listed.Burns, burn)
					listed.paid = append(listed.paid, payout.Height)
				}
			}
		})
		if err != nil {
			return nil, err
		}
		if !s.index.IsLinked() {
			return nil, store.ErrIndexBehind
		}
		if crowded := stale && page.More; !crowded && page.Reach.Burns >= listed.tip.Settled.Burns {
			return listed, nil
		}
		if s.index.WhyNotReady() != "" {
			return nil, store.ErrIndexBehind
		}
		endTurn(ctx)
		select {
		case <-moved:
		case <-time.After(time.Until(deadline)):
			return nil, store.ErrIndexBehind
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Service) proveBurns(listed *listing) ([]*kestrelv1.FinalBurn, error) {
	burns := make([]*kestrelv1.FinalBurn, len(listed.Burns))
	for i, burn := range listed.Burns {
		claim, err := s.burns.Prove(burn, &listed.tip.Settled)
		if err != nil {
			return nil, err
		}
		burns[i] = &kestrelv1.FinalBurn{Claim: claim.Encode(s.genesis.Chain), PaidHeight: uint64(listed.paid[i])}
	}
	return burns, nil
}

// GetRollupAccount implements kestrelv1.BaseServiceHandler.
func (s *Service) GetRollupAccount(ctx context.Context, request *kestrelv1.GetRollupAccountRequest) (*kestrelv1.GetRollupAccountResponse, error) {
	key, err := rpc.ParseKey(request.Key)
	if err != nil {
		return nil, err // as it is: its text is the answer to the client
	}
	if _, err := s.current(ctx); err != nil {
		return nil, err
	}
	settled, account, open := s.machine.ProveAccount(&key)
	// Clients call this final, and the state of an earlier block is gone, so the answer waits for the votes.
	if err := s.machine.AwaitRoots(ctx, settled.Height); err != nil {
		return nil, err
	}
	if s.machine.AwaitExecuted(ctx, settled.Height) != nil { // votes that came first are compared only now
		return nil, machine.ErrStopping
	}
	response := &kestrelv1.GetRollupAccountResponse{
		Height:    uint64(settled.Height),
		Clock:     uint64(settled.Clock),
		StateRoot: settled.StateRoot.String(),
		Position:  new(uint64(settled.Position)),
	}
	if open {
		response.Proof = rpc.Proof(account.Proof)
		response.Balance = uint64(account.Leaf.Balance)
		response.NextNonce = uint64(account.Leaf.NextNonce)
		response.GapsHash = account.Leaf.GapsHash.String()
	}
	if request.WithGaps {
		for _, gap := range account.Gaps {
			response.Gaps = append(response.Gaps, &kestrelv1.NonceGap{From: uint64(gap.From), To: uint64(gap.To)})
		}
	}
	return response, nil
}

// GetBurnLog implements kestrelv1.BaseServiceHandler.
func (s *Service) GetBurnLog(ctx context.Context, request *kestrelv1.GetBurnLogRequest) (*kestrelv1.GetBurnLogResponse, error) {
	from := protocol.BurnIndex(request.FromIndex)
	limit := pageLimitFor(ctx, int(min(cmp.Or(request.Limit, maxBurnLogPage), maxBurnLogPage)), protocol.BurnSize)
	hasFullPage := func(v *machine.View) bool {
		size := min(s.burns.Size(), s.machine.AgreedResult(v).Burns)
		return from < size && size-from >= protocol.BurnIndex(limit)
	}
	if _, err := s.viewOfPast(ctx, hasFullPage); err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	v := s.machine.View()
	final := v.Tip.Settled.Burns
	agreed := s.machine.AgreedResult(v).Burns
	limit = int(min(protocol.BurnIndex(limit), agreed-min(from, agreed)))
	burns, err := s.burns.Read(from, limit)
	if err != nil {
		return nil, err
	}
	if len(burns) < limit && from+protocol.BurnIndex(len(burns)) < final {
		return nil, store.ErrBurnLogBehind
	}
	response := &kestrelv1.GetBurnLogResponse{}
	if request.Recipient != "" {
		recipient, err := rpc.ParseKey(request.Recipient)
		if err != nil {
			return nil, err // as it is: its code and text reach the client
		}
		if next := from + protocol.BurnIndex(len(burns)); next < agreed {
			response.NextIndex = new(uint64(next))
		}
		burns = slices.DeleteFunc(slices.Clone(burns), func(burn protocol.Burn) bool { return burn.Recipient != recipient })
	}
	response.Burns = make([]byte, 0, len(burns)*protocol.BurnSize)
	for i := range burns {
		response.Burns = burns[i].Append(response.Burns)
	}
	return response, nil
}
