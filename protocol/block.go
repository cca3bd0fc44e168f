package protocol

import (
	"crypto/sha256"
	"encoding/binary"
)

// HeaderSize is the size of an encoded [Header].
const HeaderSize = (3*8 + 2*32) + 2*8 + 40 + (40 + 3*8) + (7*8 + 40 + 2*32)

// Header is all that a light client needs from a base block.
type Header struct {
	Height Height
	Parent Hash   // for block 0, the chain's identity
	Fork   uint64 // reorgs before this block was made; tips are ordered by (Fork, Height)
	TimeMs uint64 // the producer's wall clock, for people; no rule reads it
	TxHash Hash

	Locked  Amount // genesis balances and every deposit, not net of claims
	Claimed Amount
	Queue   QueueMark
	Inbox   Inbox
	Settled Commitment // of the block that is now final
}

// Inbox says how far the posted batches have taken the rollup.
type Inbox struct {
	Batch      BatchRef   // the latest sequencer batch
	BatchClock Height     // the greatest advance in sequencer batches
	Clock      Height     // the greatest advance in any batch
	Processed  QueueIndex // entries up to Clock
}

// Commitment is the rollup's state after the batches of one block, as every
// base node found it by running them.
type Commitment struct {
	Height    Height
	Batch     BatchRef // the latest sequencer batch
	Clock     Height
	Position  Position // requests and queue entries executed
	Accounts  uint64
	StateRoot Hash
	Burns     BurnIndex
	BurnRoot  Hash
	Supply    Amount // the sum of all balances
	Burned    Amount // the sum of all burns
}

// Hash covers all that a header will record of a commitment. It is the hash of a header that has nothing else.
func (c *Commitment) Hash() Hash {
	return (&Header{Settled: *c}).Hash()
}

// Hash names the block.
func (h *Header) Hash() Hash {
	return hashOf(h.Append(append(make([]byte, 0, 1+HeaderSize), tagHeader)))
}

// Append appends the encoding of h.
func (h *Header) Append(b []byte) []byte {
	b = append(appendUint64(b, h.Height), h.Parent[:]...)
	b = append(appendUint64(appendUint64(b, h.Fork), h.TimeMs), h.TxHash[:]...)
	b = h.Queue.append(appendUint64(appendUint64(b, h.Locked), h.Claimed))

	in := &h.Inbox
	b = appendUint64(appendUint64(appendUint64(in.Batch.append(b), in.BatchClock), in.Clock), in.Processed)

	c := &h.Settled
	b = appendUint64(appendUint64(c.Batch.append(appendUint64(b, c.Height)), c.Clock), c.Position)
	b = append(appendUint64(b, c.Accounts), c.StateRoot[:]...)
	b = append(appendUint64(b, c.Burns), c.BurnRoot[:]...)
	return appendUint64(appendUint64(b, c.Supply), c.Burned)
}

// DecodeHeader reverses Append.
func DecodeHeader(encoded []byte) (Header, error) {
	d := newDecoder(encoded)
	h := d.header()
	return h, d.finish("header")
}

func (d *decoder) header() Header {
	return Header{
		Height:  d.height(),
		Parent:  d.hash(),
		Fork:    d.uint64(),
		TimeMs:  d.uint64(),
		TxHash:  d.hash(),
		Locked:  d.amount(),
		Claimed: d.amount(),
		Queue:   d.queueMark(),
		Inbox:   Inbox{Batch: d.batchRef(), BatchClock: d.height(), Clock: d.height(), Processed: QueueIndex(d.uint64())},
		Settled: Commitment{
			Height:    d.height(),
			Batch:     d.batchRef(),
			Clock:     d.height(),
			Position:  Position(d.uint64()),
			Accounts:  d.uint64(),
			StateRoot: d.hash(),
			Burns:     BurnIndex(d.uint64()),
			BurnRoot:  d.hash(),
			Supply:    d.amount(),
			Burned:    d.amount(),
		},
	}
}

// Block is a header and the transactions that the bridge accepted, in order.
// Refused transactions leave no trace. A Block is never changed once made.
type Block struct {
	Header
	Txs []*Tx
}

// TxHash commits to a block's transactions.
func TxHash(txs []*Tx) Hash {
	digest := sha256.New()
	digest.Write([]byte{tagTxList})
	for _, tx := range txs {
		digest.Write(tx.ID[:])
	}
	return Hash(digest.Sum(nil))
}

// Entries returns what the block added to the queue.
func (b *Block) Entries() []Entry {
	count := 0
	for _, tx := range b.Txs {
		if tx.Kind.Queued() {
			count++
		}
	}
	if count == 0 {
		return nil
	}
	entries := make([]Entry, 0, count) // exactly, since they may wait for a long time
	for _, tx := range b.Txs {
		if tx.Kind.Queued() {
			entries = append(entries, Entry{b.Height, *tx.Request})
		}
	}
	return entries
}

// Encode returns the header followed by each transaction with its length.
func (b *Block) Encode() []byte {
	size := HeaderSize
	for _, tx := range b.Txs {
		size += 4 + len(tx.Encoded)
	}
	return AppendTxs(b.Header.Append(make([]byte, 0, size)), b.Txs)
}

// DecodeBlock reverses Encode, and checks the transactions against the header.
// The result keeps encoded, which the caller must not change afterwards.
func DecodeBlock(chain Hash, encoded []byte) (*Block, error) {
	header, err := DecodeHeader(encoded[:min(len(encoded), HeaderSize)])
	if err != nil {
		return nil, err
	}
	txs, err := DecodeTxs(chain, encoded[HeaderSize:])
	if err != nil {
		return nil, err
	}
	if TxHash(txs) != header.TxHash {
		return nil, Malformed.With("the transactions of block %d do not match its header", header.Height)
	}
	return &Block{header, txs}, nil
}

// AppendTxs appends each transaction, preceded by its length.
func AppendTxs(b []byte, txs []*Tx) []byte {
	for _, tx := range txs {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(tx.Encoded))), tx.Encoded...)
	}
	return b
}

// DecodeTxs reverses AppendTxs.
func DecodeTxs(chain Hash, encoded []byte) ([]*Tx, error) {
	var txs []*Tx
	d := newDecoder(encoded)
	for d.More() {
		field := d.sized()
		if d.Failed() {
			return nil, d.finish("list of transactions")
		}
		tx, err := DecodeTx(chain, field)
		if err != nil {
			return nil, err
		}
		txs = append(txs, tx)
	}
	return txs, nil
}
