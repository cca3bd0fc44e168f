package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// auditPromises checks the fork up to its newest block. It reads only blocks,
// receipts and balances, and neither the model nor the bridge's own totals, so a
// rule that is wrong in both the code and the model is still caught.
func (w *World) auditPromises() error {
	queue := w.Queue()
	processed, err := w.auditQueue(queue)
	if err != nil {
		return err
	}
	if len(w.executed) < processed {
		w.executed = queue[:processed]
	}
	return cmp.Or(w.auditSolvency(queue, processed), w.auditClaims(), w.auditQueuedExits(queue), w.auditGaps(), w.auditOrders(), w.auditVersion5())
}

// auditQueuedExits checks that an exit's bytes work once on a fork, that no account has
// two exits unsettled (P10), and that only an empty account makes one fail (P9).
func (w *World) auditQueuedExits(queue []protocol.Entry) error {
	tip := w.Tip()
	for i := len(queue) - len(tip.Block.Entries()); i < len(queue); i++ {
		exit := &queue[i].Request
		if exit.Kind != protocol.KindExit {
			continue
		}
		for _, earlier := range queue[:i] {
			switch {
			case earlier.Request.Kind != protocol.KindExit || earlier.Request.From != exit.From:
			case earlier.Request == *exit:
				return fmt.Errorf("P9: the exit of block %d is queued again", earlier.Height)
			case earlier.Height > tip.Block.Settled.Clock:
				return fmt.Errorf("P10: an exit is queued while that of block %d is not settled", earlier.Height)
			}
		}
	}
	for _, receipt := range tip.Receipts {
		if receipt.Request.Kind == protocol.KindExit && receipt.Failure != "" && receipt.Failure != protocol.InsufficientFunds {
			return fmt.Errorf("P9: an exit fails with %s", string(receipt.Failure))
		}
	}
	return nil
}

// auditGaps checks that each account's balance pays for the gaps of each window (P10).
func (w *World) auditGaps() error {
	state := w.Tip().Engine.State
	bond := w.Genesis.Params.Fees.GapBond
	if bond == 0 {
		return nil
	}
	freeOrders := protocol.FreeGaps
	if state.Clock() >= state.Version5From() {
		freeOrders = protocol.FreeOrderGaps
	}
	for i := range protocol.AccountIndex(state.Accounts()) {
		nonces := state.Nonces(i)
		orders := len(nonces.Orders().Gaps)
		plain := len(slices.DeleteFunc(nonces.Gaps, func(gap protocol.Gap) bool { return gap.From.IsTry() }))
		bought := int(min(state.Balance(i)/bond, protocol.MaxGaps))
		if plain > protocol.FreeGaps+bought || orders > freeOrders+bought {
			return fmt.Errorf("P10: account %d has %d and %d nonce gaps, and %d cents", i, plain, orders, state.Balance(i))
		}
	}
	return nil
}

// auditQueue checks P2 and P3, and returns how many entries have been processed.
func (w *World) auditQueue(queue []protocol.Entry) (processed int, err error) {
	params := &w.Genesis.Params
	tip := w.Tip()
	for _, frame := range w.Fork {
		for _, receipt := range frame.Receipts {
			if !receipt.Queued {
				continue
			}
			if processed == len(queue) || receipt.Request != queue[processed].Request {
				return 0, fmt.Errorf("P3: entry %d was processed out of order", processed)
			}
			if frame.Block.Height < queue[processed].Height+params.Depths.Finality {
				return 0, fmt.Errorf("P2: an entry of block %d was processed in block %d", queue[processed].Height, frame.Block.Height)
			}
			if receipt.Request.Kind == protocol.KindDeposit && receipt.Moved != receipt.Request.Amount {
				return 0, fmt.Errorf("P2: deposit %d was not credited", processed)
			}
			processed++
		}
	}
	if processed == len(queue) {
		return processed, nil
	}
	deadline := queue[processed].Height + params.Deadline
	sequenced := slices.ContainsFunc(tip.Block.Txs, func(tx *protocol.Tx) bool { return tx.Batch != nil })
	switch {
	case tip.Block.Height >= deadline:
		return 0, fmt.Errorf("P3: entry %d has missed its deadline", processed)
	case sequenced && tip.Block.Height+params.Depths.FallbackLead >= deadline:
		return 0, fmt.Errorf("P3: a sequencer batch skipped overdue entry %d", processed)
	}
	return processed, nil
}

func add(sum *big.Int, amount protocol.Amount) { sum.Add(sum, new(big.Int).SetUint64(uint64(amount))) }

// auditSolvency checks P1. A burn counts whether or not it has been claimed,
// and auditClaims shows that claims pay out burns and nothing else.
func (w *World) auditSolvency(queue []protocol.Entry, processed int) error {
	state := w.Tip().Engine.State
	held := new(big.Int)
	locked := new(big.Int)
	for i := range state.Accounts() {
		add(held, state.Balance(protocol.AccountIndex(i)))
	}
	for _, burn := range w.Tip().Engine.Burns() {
		add(held, burn.Amount)
	}
	for _, balance := range w.Genesis.Balances {
		add(locked, balance)
	}
	for i, entry := range queue {
		if entry.Request.Kind == protocol.KindDeposit {
			add(locked, entry.Request.Amount)
			if i >= processed {
				add(held, entry.Request.Amount)
			}
		}
	}
	if held.Cmp(locked) != 0 {
		return fmt.Errorf("P1: balances, burns and waiting deposits come to %v, but %v is locked", held, locked)
	}
	return nil
}

// final returns the frame that is final when the chain has the given height.
func (w *World) final(height protocol.Height) *Frame {
	return w.Fork[max(0, int(height)-int(w.Genesis.Params.Depths.Finality))]
}

// auditClaims checks half of P5: only final burns are paid, and each only once.
func (w *World) auditClaims() error {
	var paid []protocol.Burn
	for _, frame := range w.Fork {
		for _, tx := range frame.Block.Txs {
			switch {
			case tx.Claim == nil:
			case !slices.Contains(w.final(frame.Block.Height).Engine.Burns(), tx.Claim.Burn):
				return errors.New("P5: a claim was paid for no final burn")
			case slices.Contains(paid, tx.Claim.Burn):
				return errors.New("P5: a burn was paid twice")
			default:
				paid = append(paid, tx.Claim.Burn)
			}
		}
	}
	return nil
}

// auditTip checks what must hold between commands, given the fork before the last.
func (w *World) auditTip(old []*Frame) error {
	deep := max(0, len(old)-1-int(w.Genesis.Params.Depths.Reorg))
	queue := w.Queue()
	tip := w.Chain.Tip()
	switch {
	case len(w.Fork) < len(old) || w.Fork[deep] != old[deep]:
		return errors.New("P4: the chain shrank, or lost a block that was fixed")
	case tip.Head() != w.Tip().Block.Header || tip.Head().Settled != w.final(w.Height()).Commitment:
		return errors.New("P4: the tip does not record the final block's settlement")
	case len(queue) < len(w.executed) || !slices.Equal(queue[:len(w.executed)], w.executed):
		return errors.New("P2: a reorg took an entry that had been processed")
	}
	return cmp.Or(w.auditBaseMoney(), w.auditAccounts(), w.auditMandates(), w.auditPool(), w.auditUnpaidBurns())
}

// auditBaseMoney checks that fees and claims neither make nor lose a cent: base
// accounts and the bridge together hold what they did at genesis (P1).
func (w *World) auditBaseMoney() error {
	issued := new(big.Int)
	held := new(big.Int)
	for _, balance := range slices.Concat(w.Genesis.BaseBalances, w.Genesis.Balances) {
		add(issued, balance)
	}
	for _, key := range w.Tip().Model.BaseAccounts() {
		balance, _ := w.Chain.Tip().Account(&key)
		add(held, balance)
	}
	add(held, w.Tip().Block.Locked-w.Tip().Block.Claimed)
	if held.Cmp(issued) != 0 {
		return fmt.Errorf("P1: base accounts and the bridge hold %v, of %v at genesis", held, issued)
	}
	return nil
}

// auditAccounts compares with the model what no header covers: base balances and turns.
func (w *World) auditAccounts() error {
	tip := w.Chain.Tip()
	ledger := w.Tip().Model
	for _, key := range ledger.BaseAccounts() {
		balance, _ := tip.Account(&key)
		activity, _ := tip.Activity(&key)
		switch {
		case balance != ledger.Balance(key):
			return fmt.Errorf("%v has %d on the base chain, and %d in the model", key, balance, ledger.Balance(key))
		case activity.Turn != ledger.Turn(key):
			return fmt.Errorf("P9: an account has turn %d, and on this fork should have %d", activity.Turn, ledger.Turn(key))
		}
	}
	return nil
}

func (w *World) auditPool() error {
	if most := oracle.PoolBound(&w.Genesis.Params.Space); w.Chain.Waiting() > most {
		return fmt.Errorf("P10: the pool holds %d transactions, and its bound is %d", w.Chain.Waiting(), most)
	}
	return nil
}

// auditUnpaidBurns checks the other half of P5: the bridge would take a claim for
// exactly those final burns that this fork has not paid.
func (w *World) auditUnpaidBurns() error {
	paid := map[protocol.BurnIndex]bool{}
	for _, frame := range w.Fork {
		for _, tx := range frame.Block.Txs {
			if tx.Claim != nil {
				paid[tx.Claim.Index] = true
			}
		}
	}
	burns := w.final(w.Height()).Commitment.Burns
	for index := range burns {
		code := protocol.CodeOf(w.Chain.Tip().Precheck(w.Claim(index, burns, 0)))
		if paid[index] && code != protocol.AlreadyClaimed || !paid[index] && code != "" {
			return fmt.Errorf("P5: burn %d has paid=%v, and a claim for it gets %q", index, paid[index], code)
		}
	}
	return nil
}

// auditRules has the model make the same block, and compares everything.
func auditRules(parent, frame *Frame) error {
	block := frame.Block
	ledger := frame.Model
	var lastCall protocol.Height
	for i, tx := range block.Txs {
		if tx.Kind == protocol.KindLastCall && i == len(block.Txs)-1 {
			lastCall = tx.Clock
		} else if failure := ledger.Add(tx); failure != "" {
			return fmt.Errorf("the model refuses its %v: %v", tx.Kind, string(failure))
		}
	}
	if want := ledger.Close(); lastCall != want {
		return fmt.Errorf("its last call is for height %d, and the model's for %d", lastCall, want)
	}
	header := ledger.Header()
	commitment := ledger.Rollup.Commitment()
	header.Parent = parent.Block.Hash()
	header.TxHash = protocol.TxHash(block.Txs)
	header.Fork = block.Fork
	commitment.Height = header.Height
	commitment.Batch = header.Inbox.Batch
	var outcomes []oracle.Outcome
	for _, receipt := range frame.Receipts {
		outcomes = append(outcomes, oracle.Outcome{Failure: receipt.Failure, Moved: receipt.Moved, Covered: receipt.Covered, Voided: receipt.Voided})
	}
	switch want := ledger.Rollup.Outcomes[len(parent.Model.Rollup.Outcomes):]; {
	case block.Header != header:
		return fmt.Errorf("its header is\n%+v\nand the model's is\n%+v", block.Header, header)
	case !slices.Equal(outcomes, want):
		return fmt.Errorf("its outcomes are %v, and the model's are %v", outcomes, want)
	case frame.Commitment != commitment:
		return fmt.Errorf("it settles to\n%+v\nand in the model to\n%+v", frame.Commitment, commitment)
	}
	return ledger.CheckBacklog()
}
