package machine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/basepb"
	"github.com/kestrel-transit/kestrel/internal/base/nullifiers"
	"github.com/kestrel-transit/kestrel/internal/image"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A snapshot is these, in order. The long streams are flat, and each message has its length before it.
//
//	the blobs of settlement's image, if it is large enough to have any
//	basepb.SnapshotHead
//	the recent blocks, as named.go has them
//	the nullifiers
//	the rest of that image
//	basepb.Commitments
//	the chain: the bridge's rows, which go by the image's keys, and the mempool
//	the latest attempt of each retried call
//
// That is rowsLevel. Below version 5 a peer may run an earlier program, so the snapshot is of formatLevel:
// settlement's checkpoint is whole, and the chain comes before it, and lists every key twice more.
//
// The first release wrote no level in its head. That has the recent blocks inside the
// chain too, and no account packed. It is still read, and the next snapshot replaces it.
const (
	snapshotVersion = 8
	formatLevel     = 2
	rowsLevel       = 3
)

// Snapshot captures the chain at once. Settlement and the archive lag behind it,
// so each gets a marker in its queue, and the writer waits for those.
func (m *Machine) Snapshot() func(io.Writer) error {
	if err := m.running.Err(); err != nil {
		return func(io.Writer) error { return err }
	}
	c := &capture{
		paid:      m.paid.Capture(),
		opened:    m.chain.FixedOpened(),
		repaidAt:  m.growth.repaidAt.Load(),
		fence:     m.fence,
		reorgs:    slices.Clone(m.reorgs),
		retries:   m.retries.History(),
		agreement: m.agreement.Load(),
	}
	recent := slices.Clone(m.chain.Recent())
	shelf := m.shelf
	c.writeBlocks = func(w *codec.Writer) error { return m.writeBlocks(w, recent, shelf) }
	captureState := (*image.Image).Capture
	if m.chain.FixedMandate().Version5From == protocol.Never {
		captureState = (*image.Image).Whole
		c.level = formatLevel
		c.writeChain = m.chain.SnapshotPacked()
	} else {
		c.level = rowsLevel
		c.writeChain = m.chain.SnapshotRows()
	}
	m.store.Covered(m.snapshotted) // Raft asks for a snapshot only once the last is durable
	m.noteSnapshot()
	settledSoFar, settlerErr := m.settler.mark(m.running, captureState)
	archived, historyErr := m.store.History.Mark(m.running)
	return func(out io.Writer) error {
		defer c.paid.Close()
		if err := cmp.Or(settlerErr, historyErr); err != nil {
			return err
		}
		if err := c.write(m.running, out, settledSoFar); err != nil {
			return err
		}
		// The log that this snapshot replaces is the only other copy of the fixed blocks, and of their burns.
		if _, err := await.Receive(m.running, archived); err != nil {
			return fmt.Errorf("waiting for the archive: %w", err)
		}
		return m.store.SyncIndexes()
	}
}

// noteSnapshot remembers how far a snapshot of this moment lets the store prune.
func (m *Machine) noteSnapshot() {
	m.snapshotted = m.chain.Fixed().Height
}

// capture is the machine at one moment, apart from settlement.
type capture struct {
	level       uint32
	opened      int // keys, which settlement must have too
	paid        *nullifiers.Capture
	writeBlocks func(*codec.Writer) error
	writeChain  func(*codec.Writer)
	repaidAt    uint64
	fence       protocol.Height
	reorgs      []ReorgAnswer
	retries     bounded.History[uint64, uint64]
	agreement   *Agreement
}

// write waits for nothing until the blocks are written, since until then it keeps 40 of them in memory.
// Blobs have to come first, so if there may be any, what names the blocks waits for them in a buffer.
func (c *capture) write(ctx context.Context, out io.Writer, settledSoFar <-chan marked) error {
	var held bytes.Buffer
	front := out
	if c.level == rowsLevel && c.opened >= image.Usual.LeastAccounts {
		front = &held
	}
	if err := writeFields(front, c.writeFront); err != nil {
		return err
	}
	s, err := await.Receive(ctx, settledSoFar)
	if err != nil {
		return fmt.Errorf("waiting for settlement: %w", err)
	}
	if s.Keys.Len() != c.opened {
		return fmt.Errorf("after block %d the bridge has %d rollup accounts, and settlement %d", s.Height, c.opened, s.Keys.Len())
	}
	if err := s.Attach(out, nil); err != nil {
		return err // as it is: it says what it was storing
	}
	return writeFields(out, func(w *codec.Writer) error {
		w.Fixed(held.Bytes())
		return c.writeBack(w, s)
	})
}

func writeFields(out io.Writer, fields func(*codec.Writer) error) (failure error) {
	err := codec.Write(out, func(w *codec.Writer) { failure = fields(w) })
	return cmp.Or(failure, err)
}

func (c *capture) writeFront(w *codec.Writer) error {
	head := &basepb.SnapshotHead{
		Version:        snapshotVersion,
		GrowthRepaidAt: c.repaidAt,
		FenceHeight:    uint64(c.fence),
		Level:          c.level,
		Blocks:         encodeTally(c.agreement.blocks),
		Roots:          encodeTally(c.agreement.roots),
	}
	for i := range c.reorgs {
		head.Reorgs = append(head.Reorgs, encodeReorgAnswer(&c.reorgs[i]))
	}
	w.Bytes(versioned.Marshal(head))
	return c.writeBlocks(w)
}

func (c *capture) writeBack(w *codec.Writer, s marked) error {
	if err := c.paid.Write(w); err != nil {
		return fmt.Errorf("copying the nullifiers: %w", err)
	}
	if c.level == formatLevel {
		c.writeChain(w)
		c.writeChain = nil
		s.WritePacked(w)
	} else {
		s.Write(w)
	}
	commitments := &basepb.Commitments{}
	for i := range s.commitments {
		commitments.Commitments = append(commitments.Commitments, encodeCommitment(&s.commitments[i]))
	}
	w.Bytes(versioned.Marshal(commitments))
	if c.level == rowsLevel {
		c.writeChain(w)
	}
	w.Len(c.retries.Len())
	for retry := range c.retries.All {
		w.Uint(retry.Key)
		w.Uint(retry.Value)
	}
	return nil
}

// Restore replaces all state. If that skips blocks, the archive now has a hole, and
// the index and the burn log are behind.
func (m *Machine) Restore(in io.Reader) error {
	s, err := m.readSnapshot(in)
	if err != nil {
		return err
	}
	if err := m.store.History.SkipTo(&m.view.Load().Fixed, new(s.chain.Fixed())); err != nil {
		s.paid.Close()
		return err // as it is: it says what differs, or which file failed
	}
	if err := m.settler.restore(m.running, s.settled); err != nil {
		s.paid.Close()
		return fmt.Errorf("restoring settlement: %w", err)
	}
	unlock := m.LockTip()
	m.paid.Close()
	m.paid = s.paid
	m.chain = s.chain
	m.shelf = nil
	m.notePosted(nil, s.chain.Recent())
	m.reorgs = s.reorgs
	m.fence = s.fence
	m.retries = s.retries
	unlock()
	m.growth.repaidAt.Store(s.repaidAt)
	m.publishAgreement(s.blocks, s.roots)
	m.publish(time.Now())
	m.waiters.Abandon() // their answers may have been in the commands that were skipped
	m.noteSnapshot()
	m.store.Covered(m.snapshotted)
	m.store.Restored()
	return nil
}

type snapshot struct {
	chain    *chain.Chain
	paid     *nullifiers.Set
	settled  settled
	repaidAt uint64
	fence    protocol.Height
	level    uint32 // 0 if the first release wrote it
	reorgs   []ReorgAnswer
	retries  bounded.Map[uint64, uint64]
	blocks   tally
	roots    tally
}

func (m *Machine) readSnapshot(in io.Reader) (snapshot, error) {
	blobs, in, err := blob.Detach(in)
	if err != nil {
		return snapshot{}, fmt.Errorf("detaching the blobs of the base chain's snapshot: %w", err)
	}
	var s snapshot
	err = codec.Read(in, func(r *codec.Reader) {
		r.Fail(s.decodeHead(r.Bytes()))
		var recent []*protocol.Block
		if s.level > 0 {
			recent = m.readBlocks(r)
		}
		if !r.OK() {
			return
		}
		s.paid = nullifiers.Read(r, m.store.Scratch)
		switch s.level {
		case rowsLevel:
			s.settled = readSettled(r, blobs, m.genesis, s.level)
			s.chain = chain.ReadRows(r, m.genesis, s.paid, recent, s.settled.checkpoint.State.Directory())
		case formatLevel:
			s.chain = chain.ReadPacked(r, m.genesis, s.paid, recent, m.workers)
			s.settled = readSettled(r, blobs, m.genesis, s.level)
		default:
			s.chain = chain.Read(r, m.genesis, s.paid)
			s.settled = readSettled(r, blobs, m.genesis, s.level)
		}
		s.retries = bounded.NewMap[uint64, uint64](rememberedRetries)
		for range r.Each {
			series := r.Uint()
			number := r.Uint()
			s.retries.Push(series, number)
		}
		if fixed := s.chain.Fixed().Height; fixed != s.settled.checkpoint.Height {
			r.Fail(fmt.Errorf("block %d is fixed, but settlement is at %d", fixed, s.settled.checkpoint.Height))
		}
	})
	if s.paid != nil {
		err = cmp.Or(s.paid.Err(), err)
		if err != nil {
			s.paid.Close()
		}
	}
	if err != nil {
		return snapshot{}, fmt.Errorf("reading the base chain's snapshot: %w", err)
	}
	return s, nil
}

func (s *snapshot) decodeHead(encoded []byte) error {
	var head basepb.SnapshotHead
	err := versioned.Unmarshal(encoded, &head, snapshotVersion)
	if err != nil {
		return err // as it is: it names the message and what is wrong with it
	}
	if head.Level != 0 && head.Level != formatLevel && head.Level != rowsLevel {
		return fmt.Errorf("this release does not know level %d", head.Level)
	}
	s.level = head.Level
	s.repaidAt = head.GrowthRepaidAt
	s.fence = protocol.Height(head.FenceHeight)
	for _, message := range head.Reorgs {
		answer, err := decodeReorgAnswer(message)
		if err != nil {
			return fmt.Errorf("decoding the answer to a reorg: %w", err)
		}
		s.reorgs = append(s.reorgs, answer)
	}
	s.blocks, err = decodeTally(head.Blocks)
	if err != nil {
		return err
	}
	s.roots, err = decodeTally(head.Roots)
	return err
}

func encodeTally(t tally) *basepb.Tally {
	message := &basepb.Tally{AgreedHeight: uint64(t.agreed)}
	for _, v := range t.votes {
		message.Votes = append(message.Votes, &basepb.Vote{Member: uint64(v.member), FirstHeight: uint64(v.first), Hashes: encodeHashes(v.Hashes)})
	}
	return message
}

func decodeTally(message *basepb.Tally) (tally, error) {
	t := tally{agreed: protocol.Height(message.GetAgreedHeight())}
	for _, v := range message.GetVotes() {
		hashes, err := decodeHashes(v.Hashes)
		if err != nil {
			return tally{}, fmt.Errorf("decoding the vote of member %d: %w", v.Member, err)
		}
		t.votes = append(t.votes, vote{member: raft.ID(v.Member), hashRun: hashRun{first: protocol.Height(v.FirstHeight), Hashes: hashes}})
	}
	return t, nil
}

func encodeReorgAnswer(answer *ReorgAnswer) *basepb.ReorgAnswer {
	message := &basepb.ReorgAnswer{
		Id:          answer.id[:],
		Refusal:     []byte(answer.Refusal),
		OldTip:      answer.OldTip.Append(nil),
		NewTip:      answer.NewTip.Append(nil),
		OrphanedTxs: answer.Orphaned,
		MinedTxs:    answer.Mined,
	}
	for i := range answer.Removed {
		message.RemovedHeaders = append(message.RemovedHeaders, answer.Removed[i].Append(nil))
	}
	return message
}

func decodeReorgAnswer(message *basepb.ReorgAnswer) (ReorgAnswer, error) {
	id, idErr := decodeHash(message.Id)
	oldTip, oldTipErr := protocol.DecodeHeader(message.OldTip)
	newTip, newTipErr := protocol.DecodeHeader(message.NewTip)
	answer := ReorgAnswer{
		id:       id,
		Refusal:  string(message.Refusal),
		OldTip:   oldTip,
		NewTip:   newTip,
		Orphaned: message.OrphanedTxs,
		Mined:    message.MinedTxs,
	}
	for _, encoded := range message.RemovedHeaders {
		header, err := protocol.DecodeHeader(encoded)
		if err != nil {
			return ReorgAnswer{}, err
		}
		answer.Removed = append(answer.Removed, header)
	}
	return answer, cmp.Or(idErr, oldTipErr, newTipErr)
}

func readSettled(r *codec.Reader, blobs []blob.Blob, genesis *account.Genesis, level uint32) settled {
	var s settled
	switch level {
	case rowsLevel:
		s.checkpoint, s.stored = image.Read(r, &blobs, genesis, parallel.EveryCore())
	case formatLevel:
		s.checkpoint = settlement.ReadPackedCheckpoint(r, genesis, parallel.EveryCore())
	default:
		s.checkpoint = settlement.ReadCheckpoint(r, genesis)
	}
	var message basepb.Commitments
	r.Fail(versioned.Unmarshal(r.Bytes(), &message, snapshotVersion))
	if len(message.Commitments) == 0 {
		r.Fail(errors.New("settlement has no results"))
	}
	for i, encoded := range message.Commitments {
		commitment, err := decodeCommitment(encoded)
		r.Fail(err)
		later := protocol.Height(len(message.Commitments) - 1 - i)
		if commitment.Height+later != s.checkpoint.Height {
			r.Fail(errors.New("settlement's results do not lead up to its checkpoint"))
		}
		s.commitments = append(s.commitments, commitment)
	}
	return s
}

func encodeCommitment(c *protocol.Commitment) *basepb.Commitment {
	return &basepb.Commitment{
		Height:      uint64(c.Height),
		BatchNumber: c.Batch.Number,
		BatchId:     c.Batch.ID[:],
		Clock:       uint64(c.Clock),
		Position:    uint64(c.Position),
		Accounts:    c.Accounts,
		StateRoot:   c.StateRoot[:],
		Burns:       uint64(c.Burns),
		BurnRoot:    c.BurnRoot[:],
		Supply:      uint64(c.Supply),
		Burned:      uint64(c.Burned),
	}
}

func decodeCommitment(message *basepb.Commitment) (protocol.Commitment, error) {
	batchID, batchErr := decodeHash(message.BatchId)
	stateRoot, stateErr := decodeHash(message.StateRoot)
	burnRoot, burnErr := decodeHash(message.BurnRoot)
	err := cmp.Or(batchErr, stateErr, burnErr)
	if err != nil {
		return protocol.Commitment{}, fmt.Errorf("decoding the commitment to block %d: %w", message.Height, err)
	}
	return protocol.Commitment{
		Height:    protocol.Height(message.Height),
		Batch:     protocol.BatchRef{Number: message.BatchNumber, ID: batchID},
		Clock:     protocol.Height(message.Clock),
		Position:  protocol.Position(message.Position),
		Accounts:  message.Accounts,
		StateRoot: stateRoot,
		Burns:     protocol.BurnIndex(message.Burns),
		BurnRoot:  burnRoot,
		Supply:    protocol.Amount(message.Supply),
		Burned:    protocol.Amount(message.Burned),
	}, nil
}
