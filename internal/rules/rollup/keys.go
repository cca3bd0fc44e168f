package rollup

import (
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Keys is as much of a state as it takes to check signatures: the key behind each
// index. It costs nothing to take, and may be read while the state moves on.
type Keys struct {
	Chain protocol.Hash
	account.Keys
}

// Keys returns the keys numbered so far.
func (s *State) Keys() Keys { return Keys{Chain: s.chain, Keys: s.keys.Keys()} }

// Request returns the signed request that a payment or burn stands for.
func (s *State) Request(op *protocol.Op) (r protocol.Request) {
	fill(&r, op, s.keys.Key(op.From), s.keys.Key(op.To))
	return r
}

// Request returns the signed request that a payment or burn stands for.
func (k *Keys) Request(op *protocol.Op) (r protocol.Request) {
	k.Fill(&r, op)
	return r
}

// Fill is Request with no copy of the result, which would cost more than making it.
func (k *Keys) Fill(r *protocol.Request, op *protocol.Op) { fill(r, op, k.Key(op.From), k.Key(op.To)) }

func fill(r *protocol.Request, op *protocol.Op, from, to *protocol.Key) {
	r.Kind = op.Kind
	r.Forced = false
	r.Refund = op.Refund
	r.Sale = op.Sale
	r.From = protocol.Key{}
	if from != nil {
		r.From = *from
	}
	r.To = op.Recipient
	if to != nil && !op.NamesKey() {
		r.To = *to
	}
	r.Amount = op.Amount
	r.Nonce = op.Nonce
	r.Expiry = op.Expiry
	r.Signature = op.Signature
}

// Prefetch is called before Request is given ops[now], and asks for the keys that later
// ones name. Among millions of accounts each is a cache miss, which costs more than executing a payment.
func (k *Keys) Prefetch(ops []protocol.Op, now int) {
	due := warm.Due(ops, now, 1)
	for i := range due {
		if key := k.Key(due[i].From); key != nil {
			warm.Value(key)
		}
		if key := k.Key(due[i].To); key != nil {
			warm.Value(key)
		}
	}
}

// Touch is Prefetch for all of a few operations at once.
func (k *Keys) Touch(ops []protocol.Op) {
	for now := range ops {
		k.Prefetch(ops, now)
	}
}

// Prefetch does for Apply, with the same observer, what [Keys.Prefetch] does for Request.
func (s *State) Prefetch(ops []protocol.Op, now int, observe Observer) {
	s.accounts.Prefetch(ops, now)
	if observe != nil && !s.omitsRequests && len(warm.Due(ops, now, 1)) > 0 {
		keys := s.Keys()
		keys.Prefetch(ops, now)
	}
}
