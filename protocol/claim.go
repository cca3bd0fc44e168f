package protocol

import "encoding/binary"

// BurnSize is the size of an encoded [Burn].
const BurnSize = 1 + 4 + KeySize + 8 + len(Hash{})

// Burn is an entry of the burn log: money that left the rollup and waits in
// the bridge for its claim.
type Burn struct {
	Exit      bool         // an exit burned it, so its claim goes before the sender's others
	Sender    AccountIndex // the rollup account that it left
	Recipient Key
	Amount    Amount
	Request   Hash // the ID of the request that burned it
}

// Hash returns the burn's leaf in the log.
func (b *Burn) Hash() Hash {
	return hashOf(b.Append(append(make([]byte, 0, 1+BurnSize), tagBurnLeaf)))
}

// Kind returns the kind of the request that burned it.
func (b *Burn) Kind() Kind {
	if b.Exit {
		return KindExit
	}
	return KindBurn
}

// Append appends the encoding of b.
func (b *Burn) Append(out []byte) []byte {
	out = append(out, byte(b.Kind()))
	out = binary.BigEndian.AppendUint32(out, uint32(b.Sender))
	out = append(out, b.Recipient[:]...)
	out = appendUint64(out, b.Amount)
	return append(out, b.Request[:]...)
}

func (d *decoder) burn() Burn {
	kind := Kind(d.Byte())
	d.Require(kind.Burns())
	return Burn{
		Exit:      kind == KindExit,
		Sender:    AccountIndex(d.uint32()),
		Recipient: d.key(),
		Amount:    d.amount(),
		Request:   d.hash(),
	}
}

// Claim asks the bridge to pay out a burn. It needs no signature, because it
// can only ever pay the recipient that the burn names.
type Claim struct {
	Burn  Burn
	Proof Proof // Index is the nullifier; Size picks one of the recorded burn roots

	// Tag is any number that the sender likes. Base nodes remember the tag of
	// the claim that was paid, so a sender who lost the answer can tell its own
	// success from somebody else's.
	Tag uint64
}

// Index returns the burn's place in the log, which is its nullifier.
func (c *Claim) Index() BurnIndex { return BurnIndex(c.Proof.Index) }

// Verify checks the claim against the burn log that settled commits to.
func (c *Claim) Verify(settled *Commitment) error {
	root, ok := c.Proof.Root(c.Burn.Hash())
	if !ok || BurnIndex(c.Proof.Size) != settled.Burns || root != settled.BurnRoot {
		return BadProof.With("the burn is not in the log settled at height %d", settled.Height)
	}
	return nil
}

// Encode returns the base transaction that makes the claim.
func (c *Claim) Encode(chain Hash) []byte {
	b := make([]byte, 0, 32+1+BurnSize+3*8+32*len(c.Proof.Path))
	b = c.Burn.Append(append(append(b, chain[:]...), byte(KindClaim)))
	b = appendUint64(appendUint64(appendUint64(b, c.Tag), c.Proof.Index), c.Proof.Size)
	for i := range c.Proof.Path {
		b = append(b, c.Proof.Path[i][:]...)
	}
	return b
}

// DecodeClaim reverses Encode. It does not check the proof.
func DecodeClaim(chain Hash, encoded []byte) (Claim, error) {
	body, err := stripChain(chain, encoded)
	if err != nil {
		return Claim{}, err
	}
	d := newDecoder(body)
	if kind := Kind(d.Byte()); kind != KindClaim {
		return Claim{}, WrongKind.With("a %v is not a claim", kind)
	}
	claim := d.claim(make([]Hash, 0, min(len(d.Rest())/len(Hash{}), MaxPathLength)))
	return claim, d.finish("claim")
}

// claim reads a claim, and appends its path to the given slice.
func (d *decoder) claim(path []Hash) Claim {
	burn := d.burn()
	tag := d.uint64()
	index := d.uint64()
	size := d.uint64()
	for d.More() && len(path) < MaxPathLength {
		path = append(path, d.hash())
	}
	return Claim{Burn: burn, Proof: Proof{Index: index, Size: size, Path: path}, Tag: tag}
}

// PostedClaim is a decoded claim. Its path has been folded into the root that
// it leads to, which is all that the bridge compares.
type PostedClaim struct {
	Burn  Burn
	Tag   uint64
	Index BurnIndex
	Size  BurnIndex
	Root  Hash
}

func decodeClaim(d *decoder) (*PostedClaim, error) {
	var path [MaxPathLength]Hash
	claim := d.claim(path[:0])
	c := &PostedClaim{Burn: claim.Burn, Tag: claim.Tag}
	proof := claim.Proof
	if err := d.finish("claim"); err != nil {
		return nil, err
	}
	root, ok := proof.Root(c.Burn.Hash())
	if !ok {
		return nil, BadProof.With("%d hashes cannot place burn %d in a log of %d", len(proof.Path), proof.Index, proof.Size)
	}
	c.Index = BurnIndex(proof.Index)
	c.Size = BurnIndex(proof.Size)
	c.Root = root
	return c, nil
}

// DecodeBurns reads burns that were appended one after another.
func DecodeBurns(encoded []byte) ([]Burn, error) {
	burns := make([]Burn, 0, len(encoded)/BurnSize)
	d := newDecoder(encoded)
	for d.More() {
		burns = append(burns, d.burn())
	}
	return burns, d.finish("list of burns")
}
