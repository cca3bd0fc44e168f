package wallet

import (
	"context"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/cluster"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Overview is a whole cluster at a glance.
type Overview struct {
	Chain *ChainSummary `json:"chain"` // nil if the base chain did not answer
	Nodes []NodeSummary `json:"nodes"`
}

// ChainSummary is the gist of the base chain's tip.
type ChainSummary struct {
	ID          protocol.Hash       `json:"id"`
	BlockTimeMs int64               `json:"block_time_ms"`
	Deadline    protocol.Height     `json:"deadline"`
	Height      protocol.Height     `json:"height"`
	Reorgs      uint64              `json:"reorgs"`
	Batches     uint64              `json:"batches"`
	Queued      protocol.QueueIndex `json:"queued"` // entries that wait
	FinalHeight protocol.Height     `json:"final_height"`
	StateRoot   protocol.Hash       `json:"state_root"`
	Accounts    uint64              `json:"accounts"`
	Locked      protocol.Amount     `json:"locked"`
	Supply      protocol.Amount     `json:"supply"`
	Burned      protocol.Amount     `json:"burned"`
	Claimed     protocol.Amount     `json:"claimed"`
}

// NodeSummary is what one node says of itself.
type NodeSummary struct {
	Name    string          `json:"name"`
	Address string          `json:"address"`
	State   string          `json:"state"` // leading, ready, waiting or down
	Reason  string          `json:"reason,omitempty"`
	Height  protocol.Height `json:"height"`
}

// Overview asks the base chain and every node of a layout at once.
func (w *Wallet) Overview(ctx context.Context, layout *cluster.Layout, trust func(role string) client.Option) *Overview {
	ctx, cancel := optional(ctx, true)
	defer cancel()
	overview := &Overview{}
	var trusts []client.Option
	for _, role := range cluster.Roles {
		for number, address := range layout.APIs(role) {
			overview.Nodes = append(overview.Nodes, NodeSummary{Name: fmt.Sprintf("%s:%d", role, number), Address: address})
			trusts = append(trusts, trust(role))
		}
	}
	var questions sync.WaitGroup
	for i := range overview.Nodes {
		questions.Go(func() { overview.Nodes[i].ask(ctx, trusts[i]) })
	}
	if w.Base != nil {
		if params, tip, err := w.Base.Chain(ctx); err == nil {
			overview.Chain = summarize(&params, &tip)
		}
	}
	questions.Wait()
	return overview
}

func (n *NodeSummary) ask(ctx context.Context, trust client.Option) {
	node, err := client.Describe(ctx, n.Address, trust)
	n.Height, n.Reason = protocol.Height(node.GetHeight()), node.GetNotReady()
	switch {
	case err != nil:
		n.State = "down"
	case n.Reason != "":
		n.State = "waiting"
	case node.GetReplica().GetLeading():
		n.State = "leading"
	default:
		n.State = "ready"
	}
}

func summarize(params *protocol.Params, tip *protocol.Header) *ChainSummary {
	settled := &tip.Settled
	return &ChainSummary{
		ID: params.Chain(), BlockTimeMs: params.BlockTime.Milliseconds(), Deadline: params.Deadline,
		Height: tip.Height, Reorgs: tip.Fork, Batches: tip.Inbox.Batch.Number, Queued: tip.Queue.Length - tip.Inbox.Processed,
		FinalHeight: settled.Height, StateRoot: settled.StateRoot, Accounts: settled.Accounts,
		Locked: tip.Locked, Supply: settled.Supply, Burned: settled.Burned, Claimed: tip.Claimed,
	}
}
