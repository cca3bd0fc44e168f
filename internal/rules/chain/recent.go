package chain

import (
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Inclusion says where a transaction is on the current fork.
type Inclusion struct {
	Height     protocol.Height
	QueueIndex protocol.QueueIndex // for a deposit, a forced request or an exit
}

// Payout records the claim that was paid for a burn.
type Payout struct {
	Height protocol.Height
	Tag    uint64
}

// Digest is what it takes to give a block's requests and claims their first answers again.
type Digest struct {
	Height   protocol.Height
	Requests []IncludedRequest
	Claims   []PaidClaim
}

// IncludedRequest is a transfer, deposit, forced request or exit in a block.
type IncludedRequest struct {
	ID         protocol.Hash
	QueueIndex protocol.QueueIndex // 0 for a transfer
}

// PaidClaim is a claim in a block.
type PaidClaim struct {
	Burn protocol.BurnIndex
	Tag  uint64
}

// DigestOf lists a block's requests and claims, in order.
func DigestOf(block *protocol.Block) Digest {
	var requests, claims int
	next := block.Queue.Length
	for _, tx := range block.Txs {
		if tx.Request != nil {
			requests++
		} else if tx.Claim != nil {
			claims++
		}
		if tx.Kind.Queued() {
			next--
		}
	}
	digest := Digest{
		Height:   block.Height,
		Requests: make([]IncludedRequest, 0, requests),
		Claims:   make([]PaidClaim, 0, claims),
	}
	for _, tx := range block.Txs {
		switch {
		case tx.Kind.Queued():
			digest.Requests = append(digest.Requests, IncludedRequest{ID: tx.ID, QueueIndex: next})
			next++
		case tx.Request != nil:
			digest.Requests = append(digest.Requests, IncludedRequest{ID: tx.ID})
		case tx.Claim != nil:
			digest.Claims = append(digest.Claims, PaidClaim{Burn: tx.Claim.Index, Tag: tx.Claim.Tag})
		}
	}
	return digest
}

func (d *Digest) write(w *codec.Writer) {
	w.Uint(uint64(d.Height))
	w.Len(len(d.Requests))
	for i := range d.Requests {
		w.Fixed(d.Requests[i].ID[:])
		w.Uint(uint64(d.Requests[i].QueueIndex))
	}
	w.Len(len(d.Claims))
	for _, claim := range d.Claims {
		w.Uint(uint64(claim.Burn))
		w.Uint(claim.Tag)
	}
}

func readDigest(r *codec.Reader) Digest {
	d := Digest{Height: r.Height()}
	for range r.Each {
		d.Requests = append(d.Requests, IncludedRequest{ID: r.Hash(), QueueIndex: protocol.QueueIndex(r.Uint())})
	}
	for range r.Each {
		d.Claims = append(d.Claims, PaidClaim{Burn: protocol.BurnIndex(r.Uint()), Tag: r.Uint()})
	}
	return d
}

// recentIndex holds the first answers of the blocks that are not yet final. That is 24
// blocks more than a reorg can reach, in which a node's index on disk takes them over.
//
// The tables only point into the digests. So a reorg just takes its orphans' digests away,
// and their millions of keys are swept out later, a block's worth at a time.
type recentIndex struct {
	requests pointerTable // by ID
	payouts  pointerTable // by burn

	blocks []remembered // by height, and so by serial
	stale  []remembered // those of orphans
	serial uint32       // of the next block remembered
}

type remembered struct {
	Digest
	serial uint32
}

// pointer names an element of a digest.
type pointer struct{ serial, element uint32 }

func (x *recentIndex) clone() recentIndex {
	return recentIndex{
		requests: x.requests.clone(),
		payouts:  x.payouts.clone(),
		blocks:   slices.Clone(x.blocks),
		stale:    slices.Clone(x.stale),
		serial:   x.serial,
	}
}

// follow returns the digest that a pointer leads into, or nil if that was an orphan's.
func (x *recentIndex) follow(p pointer) *Digest {
	i, found := slices.BinarySearchFunc(x.blocks, p.serial, func(block remembered, serial uint32) int {
		return int(int32(block.serial - serial)) // serials may wrap around
	})
	if !found {
		return nil
	}
	return &x.blocks[i].Digest
}

// request finds a request. Should it be in two blocks, every replica finds the later.
func (x *recentIndex) request(id protocol.Hash) (inclusion Inclusion, found bool) {
	for p := range x.requests.candidates(hashOf(id)) {
		d := x.follow(p)
		if d != nil && d.Requests[p.element].ID == id && d.Height > inclusion.Height {
			inclusion = Inclusion{Height: d.Height, QueueIndex: d.Requests[p.element].QueueIndex}
			found = true
		}
	}
	return inclusion, found
}

func (x *recentIndex) payout(burn protocol.BurnIndex) (Payout, bool) {
	for p := range x.payouts.candidates(hashOf(burn)) {
		d := x.follow(p)
		if d != nil && d.Claims[p.element].Burn == burn {
			return Payout{Height: d.Height, Tag: d.Claims[p.element].Tag}, true
		}
	}
	return Payout{}, false
}

// remember adds the next block.
func (x *recentIndex) remember(d Digest) {
	x.eachPointer(remembered{Digest: d, serial: x.serial}, (*pointerTable).add)
	x.blocks = append(x.blocks, remembered{Digest: d, serial: x.serial})
	x.serial++
}

// below returns how many of the blocks are at or below a height.
func (x *recentIndex) below(height protocol.Height) int {
	return sort.Search(len(x.blocks), func(i int) bool { return x.blocks[i].Height > height })
}

// orphanAbove forgets the blocks above a height. What an earlier reorg left is swept
// now, so that no series of reorgs can make it pile up.
func (x *recentIndex) orphanAbove(height protocol.Height) {
	for _, block := range x.stale {
		x.sweep(block)
	}
	kept := x.below(height)
	x.stale = slices.Clone(x.blocks[kept:])
	x.blocks = slices.Delete(x.blocks, kept, len(x.blocks))
}

// forgetThrough forgets the blocks up to a height, and sweeps out one orphan.
func (x *recentIndex) forgetThrough(height protocol.Height) {
	old := x.below(height)
	for _, block := range x.blocks[:old] {
		x.sweep(block)
	}
	x.blocks = slices.Delete(x.blocks, 0, old)
	if len(x.stale) > 0 {
		x.sweep(x.stale[0])
		x.stale = slices.Delete(x.stale, 0, 1)
	}
}

// sweep removes the pointers into a block.
func (x *recentIndex) sweep(block remembered) { x.eachPointer(block, (*pointerTable).remove) }

// eachPointer visits the pointers into a block, with the table and the hash of each.
func (x *recentIndex) eachPointer(block remembered, visit func(*pointerTable, uint32, pointer)) {
	hashes := make([]uint32, 0, max(len(block.Requests), len(block.Claims)))
	visitAll := func(table *pointerTable) {
		for i, hash := range hashes {
			for _, soon := range warm.Due(hashes, i, 1) {
				table.prefetch(soon)
			}
			visit(table, hash, pointer{serial: block.serial, element: uint32(i)})
		}
		hashes = hashes[:0]
	}
	for i := range block.Requests {
		hashes = append(hashes, hashOf(block.Requests[i].ID))
	}
	visitAll(&x.requests)
	for _, claim := range block.Claims {
		hashes = append(hashes, hashOf(claim.Burn))
	}
	visitAll(&x.payouts)
}

// prefetch asks for the memory in which a request or claim would be found.
func (x *recentIndex) prefetch(tx *protocol.Tx) {
	if tx.Claim != nil {
		x.payouts.prefetch(hashOf(tx.Claim.Index))
	} else {
		x.requests.prefetch(hashOf(tx.ID))
	}
}

// digestsThrough returns those of the blocks up to a height, which never change.
func (x *recentIndex) digestsThrough(height protocol.Height) []Digest {
	digests := make([]Digest, x.below(height))
	for i := range digests {
		digests[i] = x.blocks[i].Digest
	}
	return digests
}

// overlay is the nullifiers at the tip: those of the fixed blocks, which may be on
// disk, and above them those that a reorg can still take back.
type overlay struct {
	fixed  bridge.Nullifiers
	recent map[protocol.BurnIndex]uint64 // a bit for each of 64 neighbours, which are mostly claimed together
}

func newOverlay(fixed bridge.Nullifiers) *overlay {
	return &overlay{fixed: fixed, recent: map[protocol.BurnIndex]uint64{}}
}

func (o *overlay) Has(index protocol.BurnIndex) bool {
	return o.recent[index/64]>>(index%64)&1 == 1 || o.fixed.Has(index)
}

func (o *overlay) Add(index protocol.BurnIndex) { o.recent[index/64] |= 1 << (index % 64) }

// drop forgets a burn that the fixed nullifiers now have.
func (o *overlay) drop(index protocol.BurnIndex) {
	o.recent[index/64] &^= 1 << (index % 64)
	if o.recent[index/64] == 0 {
		delete(o.recent, index/64)
	}
}

func (o *overlay) Err() error { return o.fixed.Err() }
