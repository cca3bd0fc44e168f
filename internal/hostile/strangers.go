package hostile

import (
	"math/big"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// groupOrder is the order of Ed25519's base point.
var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// respell returns o with the group's order added to its signature's scalar. The
// equation still holds, and if that passed, the request would have a second ID.
func respell(o order) order {
	scalar := o.Signature[32:]
	slices.Reverse(scalar)
	new(big.Int).Add(new(big.Int).SetBytes(scalar), groupOrder).FillBytes(scalar)
	slices.Reverse(scalar)
	return o
}

// falseRequests sends the bridge requests that it must not take.
func (s *siege) falseRequests() {
	chain, nobody := s.genesis.Chain, protocol.AccountIndex(len(s.genesis.Keys))
	anyones := s.sign(deposit, thief, thief, 1, 0)
	anyones.To = protocol.Key{1, 1} // the identity point
	stale := s.sign(pay, rider, thief, 1, 0)
	stale.Expiry = 0
	unfinal := protocol.Claim{Burn: protocol.Burn{Recipient: s.keyOf(thief), Amount: balance}, Proof: protocol.Proof{Size: 1}}
	s.try(forBlock,
		s.stranger("a forced burn of someone else's money", protocol.BadSignature).with(s.encode(s.signAs(thief, s.sign(burn, victim, thief, balance, 0)))),
		s.stranger("a deposit of someone else's money", protocol.BadSignature).with(s.encode(s.signAs(thief, s.sign(deposit, victim, thief, balance, 0)))),
		s.stranger("another spelling of a signature", protocol.BadSignature).with(s.encode(respell(s.sign(pay, rider, thief, 1, 0)))),
		s.stranger("a deposit beyond its sender's funds", protocol.InsufficientFunds).with(s.encode(s.sign(deposit, thief, thief, balance+1, 0))),
		s.stranger("opening an account that anyone can sign for", protocol.BadKey).with(s.encode(s.signAs(thief, anyones))),
		s.stranger("a forced request without an account", protocol.UnknownAccount).with(s.encode(s.sign(burn, nobody, thief, 1, 0))),
		s.stranger("forcing an expired payment", protocol.Expired).with(s.encode(s.signAs(rider, stale))),
		s.stranger("a last call out of turn", protocol.WrongKind).with(protocol.NewLastCall(chain, 1).Encoded),
		s.stranger("a claim before any burn is final", protocol.UnknownBurnRoot).with(unfinal.Encode(chain)),
	)
}

// The first batch holds two honest burns: the rider's, and then the vendor's.
const (
	ridersBurn protocol.BurnIndex = iota
	vendorsBurn
	mobsBurns // the first of them
)

// falseClaims tries to be paid for the rider's burn, and to have it paid twice.
func (s *siege) falseClaims() {
	s.finalize(s.mobBurned)
	chain := s.genesis.Chain
	genuine := s.prove(ridersBurn, s.finalBurns())
	if !s.going() {
		return
	}
	variant := func(change func(*protocol.Claim)) []byte {
		claim := genuine
		claim.Proof.Path = slices.Clone(claim.Proof.Path)
		change(&claim)
		return claim.Encode(chain)
	}
	s.try(forBlock,
		s.stranger("a redirected claim", protocol.BadProof).with(variant(func(c *protocol.Claim) { c.Burn.Recipient = s.keyOf(thief) })),
		s.stranger("an inflated claim", protocol.BadProof).with(variant(func(c *protocol.Claim) { c.Burn.Amount++ })),
		s.stranger("a claim against a root of its own", protocol.BadProof).with(variant(func(c *protocol.Claim) { c.Proof = protocol.Proof{Size: 1} })),
	)

	s.books.claim(rider, 500)
	s.try(forBlock, honest("a claim, relayed by a stranger").with(genuine.Encode(chain)),
		s.stranger("two claims of one burn in one block", protocol.AlreadyClaimed).with(variant(func(c *protocol.Claim) { c.Tag = 1 })))

	older := s.prove(ridersBurn, mobsBurns)
	older.Tag = 2
	s.try(forBlock,
		s.stranger("a paid claim, with another tag", protocol.AlreadyClaimed).with(variant(func(c *protocol.Claim) { c.Tag = 3 })),
		s.stranger("a paid claim, proved against an older root", protocol.AlreadyClaimed).with(older.Encode(chain)),
		s.stranger("a paid claim, with its path or place spelled otherwise", protocol.BadProof).with(
			variant(func(c *protocol.Claim) { c.Proof.Path = append(c.Proof.Path, protocol.Hash{}) }),
			variant(func(c *protocol.Claim) { c.Proof.Path = c.Proof.Path[1:] }),
			variant(func(c *protocol.Claim) { c.Proof.Index += 1 << len(c.Proof.Path) }),
			variant(func(c *protocol.Claim) { c.Proof.Index += 1 << 32 }),
			variant(func(c *protocol.Claim) { c.Proof.Index = uint64(vendorsBurn) }),
			variant(func(c *protocol.Claim) { c.Proof.Size-- }),
		),
		s.stranger("a paid claim, with a byte to spare", protocol.Malformed).with(append(genuine.Encode(chain), 0)),
	)
}
