package basetest

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Chain is the real rules in memory, with settlement behind them as in a base node: each
// block is settled as soon as no reorg can reach it. It belongs to one goroutine.
type Chain struct {
	// Rules takes transactions and answers questions. Blocks are made only by Mine and Reorg.
	Rules *chain.Chain
	// Engine is the rollup after the newest fixed block. It can prove burns.
	Engine *settlement.Engine
	// Fixed is the blocks that no reorg can reach, by height.
	Fixed []*protocol.Block
	// Observe, if it is set, is told of each receipt as its block is settled.
	Observe settlement.Observer

	commitments []protocol.Commitment // of the fixed blocks
}

// NewChain starts at block 0.
func NewChain(genesis *account.Genesis, run parallel.Runner) *Chain {
	engine := settlement.NewEngine(settlement.Genesis(genesis), run).KeepBurns()
	first := engine.Commit()
	rules := chain.New(genesis, first, &bridge.Bits{})
	return &Chain{
		Rules:       rules,
		Engine:      engine,
		Fixed:       []*protocol.Block{{Header: rules.Fixed()}},
		commitments: []protocol.Commitment{first},
	}
}

// Tip returns the latest header.
func (c *Chain) Tip() protocol.Header { return c.Rules.Tip().Head() }

// Block returns a block of the current fork, or nil above the tip.
func (c *Chain) Block(height protocol.Height) *protocol.Block {
	fixed := protocol.Height(len(c.Fixed))
	switch {
	case height < fixed:
		return c.Fixed[height]
	case height <= c.Tip().Height:
		return c.Rules.Recent()[height-fixed]
	}
	return nil
}

// Mine makes a block from the pool.
func (c *Chain) Mine(timeMs uint64) (chain.Update, error) {
	update, err := c.Rules.Mine(timeMs, 0, c.settled)
	if err != nil {
		return update, fmt.Errorf("mining: %w", err)
	}
	return update, c.settle(update.Fixed)
}

// Reorg replaces blocks.
func (c *Chain) Reorg(order chain.Reorg) (chain.Update, error) {
	update, err := c.Rules.Reorg(&order, 0, c.settled)
	if err != nil {
		return update, fmt.Errorf("replacing %d blocks: %w", order.Depth, err)
	}
	return update, c.settle(update.Fixed)
}

func (c *Chain) settled(height protocol.Height) (protocol.Commitment, error) {
	return c.commitments[height], nil
}

func (c *Chain) settle(blocks []*protocol.Block) error {
	for _, block := range blocks {
		commitment, err := c.Engine.Settle(block, settlement.CheckSignatures(c.Engine.Run), c.Observe)
		if err != nil {
			return fmt.Errorf("settling block %d: %w", block.Height, err)
		}
		c.Fixed = append(c.Fixed, block)
		c.commitments = append(c.commitments, commitment)
	}
	return nil
}
