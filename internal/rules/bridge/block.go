package bridge

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Lane is a kind of transaction with its own share of a block.
type Lane uint8

const (
	LaneBatches Lane = iota
	LaneFallbacks
	LaneTransfers
	LaneDeposits
	LaneForced
	LaneExits
	LaneClaims
	LaneAppointments
	Lanes // how many there are
)

// LaneOf returns the lane of a kind of transaction.
func LaneOf(kind protocol.Kind) Lane {
	switch kind {
	case protocol.KindBatch:
		return LaneBatches
	case protocol.KindTransfer:
		return LaneTransfers
	case protocol.KindDeposit:
		return LaneDeposits
	case protocol.KindPay, protocol.KindBurn:
		return LaneForced
	case protocol.KindExit:
		return LaneExits
	case protocol.KindClaim:
		return LaneClaims
	case protocol.KindAppointment:
		return LaneAppointments
	default:
		return LaneFallbacks
	}
}

// Shares returns how many transactions of each lane a block takes, while none is narrowed.
func Shares(space *protocol.Space) [Lanes]int {
	return [Lanes]int{
		LaneBatches:      int(space.Batches),
		LaneFallbacks:    int(space.Fallbacks),
		LaneTransfers:    int(space.Transfers),
		LaneDeposits:     int(space.Deposits),
		LaneForced:       int(space.Forced),
		LaneExits:        int(space.Exits),
		LaneClaims:       int(space.Claims),
		LaneAppointments: 1,
	}
}

var errLastCall = protocol.WrongKind.With("only a block's producer adds a last call")

// Draft is a block being made. It changes its Bridge as it goes, and must be closed.
type Draft struct {
	bridge     *Bridge
	sequencer  protocol.Key // an appointment in this block counts from the next
	txs        []*protocol.Tx
	room       [Lanes]int // what is left of each share
	batchBytes int        // used so far,
	batchLimit int        // of so many
	forced     map[quota]uint32
}

// quota keeps an account's burns apart from its payments, or the operator could
// crowd out a victim's forced burn with the victim's own old payments.
type quota struct {
	account protocol.AccountIndex
	kind    protocol.Kind
}

// Open starts the next block. It records settled, which is settlement's result
// for the block that this one makes final.
func (b *Bridge) Open(fork, timeMs uint64, settled protocol.Commitment) *Draft {
	h := &b.head
	h.Parent = h.Hash()
	h.Height++
	h.Fork = fork
	h.TimeMs = timeMs
	h.Settled = settled
	b.recordRoot()
	b.marks = b.marks[b.markAt(settled.Clock):]
	return &Draft{
		bridge:     b,
		sequencer:  b.mandate().Sequencer,
		room:       b.NextShares(),
		batchLimit: int(b.params.Space.BatchBytes),
		forced:     map[quota]uint32{},
	}
}

// NextShares returns how many transactions of each lane the next block takes.
func (b *Bridge) NextShares() [Lanes]int {
	shares := Shares(&b.params.Space)
	if b.Backlog() >= protocol.QueueIndex(b.params.Space.Backlog) { // P10
		narrow := int(b.params.NarrowShare())
		shares[LaneDeposits] = min(shares[LaneDeposits], narrow)
		shares[LaneForced] = min(shares[LaneForced], narrow)
	}
	return shares
}

// Head returns the block's header as it stands so far.
func (d *Draft) Head() *protocol.Header { return &d.bridge.head }

// Room returns how many more transactions of a lane the block takes.
func (d *Draft) Room(lane Lane) int { return d.room[lane] }

// LimitBatches gives batches fewer bytes than the rules would, or none at all. That is
// the producer's choice, and no part of the block's validity.
func (d *Draft) LimitBatches(bytes int) {
	d.batchLimit = min(d.batchLimit, bytes)
}

// LimitRequests does the same for the number of transfers, of deposits and of forced requests.
func (d *Draft) LimitRequests(each int) {
	for _, lane := range []Lane{LaneTransfers, LaneDeposits, LaneForced} {
		d.room[lane] = min(d.room[lane], each)
	}
}

// Precheck is Bridge.Precheck for this block, as it stands so far.
func (d *Draft) Precheck(tx *protocol.Tx) error {
	return d.bridge.precheck(tx, d.bridge.head.Height, d.sequencer)
}

// Add puts a transaction in the block, or refuses it and changes nothing. The
// caller has checked the signature of a request. protocol.Busy and protocol.QuotaExceeded
// mean only that this block has no more room for it.
func (d *Draft) Add(tx *protocol.Tx) error {
	b := d.bridge
	lane := LaneOf(tx.Kind)
	if d.room[lane] == 0 {
		return protocol.Busy
	}
	var err error
	switch tx.Kind {
	case protocol.KindBatch:
		err = d.postBatch(tx)
	case protocol.KindFallback:
		err = b.postFallback(tx.Clock)
	case protocol.KindTransfer:
		err = b.transfer(tx.Request)
	case protocol.KindDeposit:
		err = b.deposit(tx)
	case protocol.KindPay, protocol.KindBurn:
		err = d.force(tx)
	case protocol.KindExit:
		err = b.exit(tx)
	case protocol.KindClaim:
		err = b.claim(tx.Claim)
	case protocol.KindAppointment:
		err = b.appoint(tx)
	default:
		err = errLastCall
	}
	if err != nil {
		return err
	}
	d.room[lane]--
	d.txs = append(d.txs, tx)
	return nil
}

// Close makes the last call, checks solvency, and returns the block.
func (d *Draft) Close() (*protocol.Block, error) {
	b := d.bridge
	// P3: whatever reaches its deadline now is processed, with or without room.
	due := b.marks[b.markAt(b.head.Height.Minus(b.params.Deadline))]
	if due.queue.Length > b.head.Inbox.Processed {
		b.advance(due.height)
		d.txs = append(d.txs, protocol.NewLastCall(b.chain, due.height))
	}
	d.closeInbox()
	b.head.TxHash = protocol.TxHash(d.txs)
	block := &protocol.Block{Header: b.head, Txs: d.txs}
	if err := b.paid.Err(); err != nil {
		return block, fmt.Errorf("keeping the nullifiers of block %d: %w", block.Height, err)
	}
	return block, b.checkSolvency()
}

// checkSolvency asserts P1. The two sides are found independently: one by
// adding up balances and burns after execution, the other from the deposits.
func (b *Bridge) checkSolvency() error {
	h := &b.head
	settled := &h.Settled
	credited := b.marks[b.markAt(settled.Clock)].locked
	held, ok := settled.Supply.Plus(settled.Burned)
	switch {
	case settled.Height != b.params.Eligible(h.Height):
		return fmt.Errorf("%w: block %d records the settlement of block %d", ErrBroken, h.Height, settled.Height)
	case !ok || held != credited || credited > h.Locked || h.Claimed > settled.Burned:
		return fmt.Errorf("%w: P1 fails in block %d: balances %d, burned %d, claimed %d, credited %d, locked %d",
			ErrBroken, h.Height, settled.Supply, settled.Burned, h.Claimed, credited, h.Locked)
	}
	return nil
}

// Replay makes the next block again, and checks that it comes out the same. It
// takes the block's word for its requests' signatures and its settlement. After an error
// the Bridge must not be used.
func (b *Bridge) Replay(block *protocol.Block) error {
	draft := b.Open(block.Fork, block.TimeMs, block.Settled)
	for n, tx := range block.Txs {
		b.Warm(n, len(block.Txs), func(i int) *protocol.Tx { return block.Txs[i] })
		if tx.Kind == protocol.KindLastCall {
			continue
		}
		if err := draft.Add(tx); err != nil {
			return fmt.Errorf("%w: block %d holds %v %v, which the rules refuse: %v", ErrBroken, block.Height, tx.Kind, tx.ID, err)
		}
	}
	made, err := draft.Close()
	if err == nil && made.Header != block.Header {
		err = fmt.Errorf("%w: the header of block %d does not follow from its parent and transactions", ErrBroken, block.Height)
	}
	return err
}

// markAt returns the index of the mark that describes the queue at a height. A
// height below the settled clock gets the oldest mark kept, which is processed.
func (b *Bridge) markAt(height protocol.Height) int {
	after, _ := slices.BinarySearchFunc(b.marks, height, func(m mark, height protocol.Height) int {
		if m.height <= height {
			return -1
		}
		return 1
	})
	return max(after-1, 0)
}
