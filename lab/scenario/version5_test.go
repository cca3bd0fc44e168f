package scenario

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// These are for reorgs of 1 block, so finality is 2, an entry is overdue after 4 blocks, and the second late block reaches the cap.
var (
	// The chain starts on version 4.
	upgradeOpenings = []opening{
		{"the upgrade", "", 2, []string{"appointment undone", "wrong_kind", "pay"}},
		{"a request of the old kind", "upgrade tap .", 3, []string{"appointment undone", "wrong_kind", "try paid", "try nonce_used"}},
		{"the first void", "upgrade . .", 2, []string{"wrong_kind", "try voided"}},
		{"an old batch and a dead tap", ". exit . . . . . .", 3, []string{"appointment undone", "skips_overdue", "late batch", "try expired"}},
	}
	// The chain starts on version 5.
	lateOpenings = []opening{
		{"overdue", "exit . . .", 3, []string{"late batch", "a block's own fallback", "try covered", "try paid"}},
		{"the cap", "forced . . . . . . sealed .", 3, []string{"late batch", "the cap", "try expired", "last-call"}},
	}
)

func (s *search) signVersion5(chain protocol.Hash) {
	order := protocol.NewOrder(0, 1)
	tap := protocol.Request{Kind: protocol.KindPay, To: Bob.Key(), Amount: 100, Nonce: order.Try(0), Expiry: Never}
	forced := tap
	forced.Forced = true
	forced.Nonce = order.Try(1)
	brief := tap
	brief.To = Alice.Key()
	brief.Expiry = 1
	s.requests["upgrade"] = protocol.NewUpgrade(chain, Owner, 2, Operator.Key(), Owner.Key())
	s.requests["rival-2"] = protocol.NewAppointment(chain, Owner, 2, Operator.Key(), Owner.Key())
	s.requests["tap"] = Sign(chain, Alice, tap)
	s.requests["forced"] = Sign(chain, Alice, forced)
	s.requests["brief"] = Sign(chain, Bob, brief)
	s.requests["alice-exits"] = Exit(chain, Alice, 0)
}

// version5Moves has an operator that is cut off, whose batches have no advance, and one that voids what it can as soon as it can.
func (s *search) version5Moves(n node) []move {
	moves := []move{{name: "exit", tx: s.requests["alice-exits"]}}
	for _, name := range []string{"upgrade", "tap", "forced"} {
		moves = append(moves, move{name: name, tx: s.requests[name]})
	}
	tap := s.requests["tap"].Request
	covered := n.Op(tap)
	covered.Mode = protocol.Covered
	void := n.Op(tap)
	void.Void(protocol.InsufficientFunds, tap.To)
	eligible := n.Genesis.Params.Eligible(n.Height() + 1)
	moves = append(moves,
		s.batch(n, Operator, "sealed", 0, n.Op(s.requests["brief"].Request)),
		s.batch(n, Operator, "sealed-covered", 0, covered),
		s.batch(n, Operator, "void-first", eligible, void, protocol.Advance(eligible)),
		s.batch(n, Operator, "void-last", eligible, protocol.Advance(eligible), void),
	)
	return slices.Concat(moves, n.fallbacks(), n.repostings(), reorgMoves(n.World, s.requests["rival-2"]))
}

func (s *search) noteVersion5(n node, block *protocol.Block) {
	for _, receipt := range n.Fork[block.Height].Receipts {
		if receipt.Covered {
			s.reached["try covered"]++
		}
		if receipt.Voided {
			s.reached["try voided"]++
		}
	}
	batch := slices.IndexFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.Batch != nil })
	if batch < 0 {
		return
	}
	before := n.Fork[block.Height-1].Block.Inbox.BatchClock
	if overdue := n.Genesis.Params.Overdue(block.Height); max(before, block.Txs[batch].Batch.Shape.ClosingClock) < overdue {
		s.reached["late batch"]++
		if block.Inbox.BatchClock == overdue {
			s.reached["the cap"]++
		}
	}
	if batch > 0 && block.Txs[0].IsFallback() {
		s.reached["a block's own fallback"]++
	}
}
