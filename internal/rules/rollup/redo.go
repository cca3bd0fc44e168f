package rollup

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// shards is how many cores can redo payments at once. Each has every so manyth page of accounts.
	shards = 8
	// Fewer payments than leastShared take less time than other cores take to wake.
	leastShared = 256
)

// Redo is Apply for operations that hold no forgery, and have been applied to this very state before. paid says which
// of them charged their senders then. If a payment is now judged otherwise it reports false, and the state is of no use.
//
// A payment is judged by its sender's account alone, and all that its payee's needs is the outcome. So once outcomes
// are known, each account can go through its own history without waiting for any other (journal/decisions/252).
func (s *State) Redo(ops []protocol.Op, paid []bool, run parallel.Runner) (same bool) {
	for len(ops) > 0 {
		count := 0
		for count < len(ops) && s.isShardable(&ops[count], paid[count]) {
			count++
		}
		if count == 0 {
			s.Apply(&ops[0], false, nil)
			count = 1
		} else if !s.redoPayments(ops[:count], paid[:count], run) {
			return false
		}
		ops = ops[count:]
		paid = paid[count:]
	}
	return true
}

// isShardable reports whether an operation is a payment between open accounts that has no need of the float.
func (s *State) isShardable(op *protocol.Op, paid bool) bool {
	needsFloat := op.Mode == protocol.Draw || op.Mode == protocol.Covered && !paid
	return op.Kind == protocol.KindPay && !needsFloat && s.accounts.Has(op.From) && s.accounts.Has(op.To)
}

func shardOf(i protocol.AccountIndex) int { return int(i / account.PageSize % shards) }

func (s *State) redoPayments(ops []protocol.Op, paid []bool, run parallel.Runner) (same bool) {
	perJob := 1
	if len(ops) < leastShared {
		perJob = shards
	}
	var differs [shards]bool
	run.Chunks(shards, perJob, func(from, to int) {
		for shard := from; shard < to; shard++ {
			differs[shard] = !s.redoShard(shard, ops, paid)
		}
	})
	s.position += protocol.Position(len(ops))
	return !slices.Contains(differs[:], true)
}

// redoShard reads and writes only the pages of one shard.
func (s *State) redoShard(shard int, ops []protocol.Op, paid []bool) (same bool) {
	senders := make([]protocol.Op, 0, 2*account.WarmAtOnce)
	now := 0 // in senders
	for i := range ops {
		op := &ops[i]
		if shardOf(op.From) == shard {
			if now == len(senders) {
				senders = appendSenders(senders[:0], shard, ops[i:])
				now = 0
			}
			s.accounts.Prefetch(senders, now)
			now++
			if s.charge(op) != paid[i] {
				return false
			}
		}
		if shardOf(op.To) == shard && paid[i] {
			s.accounts.Credit(op.To, op.Amount)
		}
	}
	return true
}

// appendSenders fills a slice with what a shard's next senders need from memory.
func appendSenders(senders []protocol.Op, shard int, ops []protocol.Op) []protocol.Op {
	for i := 0; i < len(ops) && len(senders) < cap(senders); i++ {
		if from := ops[i].From; shardOf(from) == shard {
			senders = append(senders, protocol.Op{From: from, To: from, Nonce: ops[i].Nonce}) // the payee may be another shard's
		}
	}
	return senders
}

// charge is the sender's half of a payment, and reports whether that takes effect.
func (s *State) charge(op *protocol.Op) (paid bool) {
	var receipt Receipt
	time := s.batchClock
	s.judgePosted(op, &receipt)
	if receipt.Failure != "" {
		s.carryOut(op, time, false, &receipt)
		return false
	}
	s.accounts.Spend(op.From, op.Nonce, op.Amount, time, s.widths(time))
	return true
}
