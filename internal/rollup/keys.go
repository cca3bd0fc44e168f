package rollup

import "github.com/kestrel-transit/kestrel/protocol"

// Keys is as much of a state as it takes to check signatures: the key behind each
// index. It costs nothing to take, and may be read while the state moves on.
type Keys struct {
	Chain          protocol.Hash
	genesis, later []protocol.Key
}

// Keys returns the keys numbered so far.
func (s *State) Keys() Keys {
	genesis, later := s.keys.Keys()
	return Keys{s.chain, genesis, later}
}

// Request returns the signed request that a payment or burn stands for.
func (s *State) Request(op *protocol.Op) protocol.Request {
	keys := s.Keys()
	return keys.Request(op)
}

// Request returns the signed request that a payment or burn stands for.
func (k *Keys) Request(op *protocol.Op) protocol.Request {
	r := protocol.Request{Kind: op.Kind, To: op.Recipient, Amount: op.Amount, Nonce: op.Nonce, Expiry: op.Expiry, Signature: op.Signature}
	if k.fill(&r.From, op.From); op.Kind == protocol.KindPay {
		k.fill(&r.To, op.To)
	}
	return r
}

// fill leaves key alone if the index has none.
func (k *Keys) fill(key *protocol.Key, i protocol.AccountIndex) {
	if later := int(i) - len(k.genesis); later < 0 {
		*key = k.genesis[i]
	} else if later < len(k.later) {
		*key = k.later[later]
	}
}
