package machine

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/base/basepb"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// commandVersion is the same at both levels. A command's meaning may change only with the group's level.
const commandVersion = 2

// command is an entry in the replicated log: a SubmitCommand, a MineCommand, a ReorgCommand, an AttestCommand or a RaiseCommand.
type command interface {
	// Encode returns a basepb.Command.
	Encode() []byte
}

// SubmitCommand offers transactions to the mempool. The node that proposed it has
// checked their signatures.
type SubmitCommand []Submission

// Submission is the transactions of one call.
type Submission struct {
	Attempt
	Txs     []*protocol.Tx
	Checked protocol.Height // the proposer found none of them in a block up to this one
}

// Attempt places a call among a client's retries. One that a paused node proposes
// after a later attempt has been answered must do nothing: the client may have been
// told "refused", and by now the transaction might succeed.
type Attempt struct {
	Series uint64 // random, and shared by all the attempts
	Number uint64 // from 0
}

// MineCommand makes a block. It names the tip that it builds on, and does nothing
// on any other, so a leader that is unsure may propose it twice.
type MineCommand struct {
	Height protocol.Height
	Fork   uint64
	timeMs uint64
	// batchBytes is the room that its producer gives to batches, or 0 for all that the rules allow.
	batchBytes uint64
	Shortage   Shortage // of the group's disks, as its producer saw them
}

// ReorgCommand replaces blocks, unless one with the same id already has.
type ReorgCommand struct {
	Id      protocol.Hash
	TimeMs  uint64
	Order   chain.Reorg
	checked protocol.Height // the proposer found nothing that it injects in a block up to this one
	Ceiling protocol.Height // of the proposer's agreement, or 0 for a machine that is in no group
}

// AttestCommand is a member's results, for the others to compare with theirs.
type AttestCommand struct {
	member        raft.ID
	members       []raft.ID // the group, as it knew it
	fork          uint64    // of its tip
	Blocks, Roots hashRun
	Shortage      Shortage // of its disk
	Fence         bool     // see ../fence.go
}

// RaiseCommand changes nothing. It is in the logs of chains that the first release made, where later ones began to write
// today's snapshots and to take appointments. No appointment got into a log before it, so they replay as they were written.
type RaiseCommand struct{}

// Encode returns the entry for the log.
func (c SubmitCommand) Encode() []byte {
	submit := &basepb.Submit{}
	for _, call := range c {
		submit.Submissions = append(submit.Submissions, &basepb.Submission{
			Series:        call.Series,
			Attempt:       call.Number,
			Txs:           encodeTxs(call.Txs),
			CheckedHeight: uint64(call.Checked),
		})
	}
	return versioned.Marshal(&basepb.Command{Version: commandVersion, Kind: &basepb.Command_Submit{Submit: submit}})
}

// Encode returns the entry for the log.
func (c MineCommand) Encode() []byte {
	mine := &basepb.Mine{
		TipHeight:  uint64(c.Height),
		TipFork:    c.Fork,
		TimeMs:     c.timeMs,
		BatchBytes: c.batchBytes,
		Shortage:   uint32(c.Shortage),
	}
	return versioned.Marshal(&basepb.Command{Version: commandVersion, Kind: &basepb.Command_Mine{Mine: mine}})
}

// Encode returns the entry for the log.
func (c ReorgCommand) Encode() []byte {
	reorg := &basepb.Reorg{
		Id:            c.Id[:],
		TimeMs:        c.TimeMs,
		Depth:         uint64(c.Order.Depth),
		Growth:        uint64(c.Order.Growth),
		Orphans:       uint64(c.Order.Orphans),
		Seed:          c.Order.Seed,
		Inject:        encodeTxs(c.Order.Inject),
		CheckedHeight: uint64(c.checked),
		Forget:        encodeHashes(c.Order.Forget),
		Ceiling:       uint64(c.Ceiling),
	}
	return versioned.Marshal(&basepb.Command{Version: commandVersion, Kind: &basepb.Command_Reorg{Reorg: reorg}})
}

// Encode returns the entry for the log.
func (c AttestCommand) Encode() []byte {
	attest := &basepb.Attest{
		Member:   uint64(c.member),
		TipFork:  c.fork,
		Shortage: uint32(c.Shortage),
		Fence:    c.Fence,
		Blocks:   &basepb.HashRun{FirstHeight: uint64(c.Blocks.first), Hashes: encodeHashes(c.Blocks.Hashes)},
		Roots:    &basepb.HashRun{FirstHeight: uint64(c.Roots.first), Hashes: encodeHashes(c.Roots.Hashes)},
	}
	for _, member := range c.members {
		attest.Members = append(attest.Members, uint64(member))
	}
	return versioned.Marshal(&basepb.Command{Version: commandVersion, Kind: &basepb.Command_Attest{Attest: attest}})
}

// Encode returns the entry for the log.
func (RaiseCommand) Encode() []byte {
	raise := &basepb.RaiseLevel{Level: formatLevel}
	return versioned.Marshal(&basepb.Command{Version: commandVersion, Kind: &basepb.Command_RaiseLevel{RaiseLevel: raise}})
}

func encodeTxs(txs []*protocol.Tx) [][]byte {
	encoded := make([][]byte, len(txs))
	for i, tx := range txs {
		encoded[i] = tx.Encoded
	}
	return encoded
}

// decodeCommand fails on whatever it does not fully understand, and the machine then halts.
//
// Protobuf copies each transaction into memory of its own. Otherwise one that stays in the
// mempool or in a block would keep its whole command alive.
func decodeCommand(encoded []byte, identity protocol.Hash, run parallel.Runner) (command, error) {
	var message basepb.Command
	err := versioned.Unmarshal(encoded, &message, commandVersion)
	if err != nil {
		return nil, err // as it is: it names the message and what is wrong with it
	}
	switch kind := message.Kind.(type) {
	case *basepb.Command_Submit:
		return decodeSubmit(kind.Submit, identity, run)
	case *basepb.Command_Mine:
		return decodeMine(kind.Mine)
	case *basepb.Command_Reorg:
		return decodeReorg(kind.Reorg, identity, run)
	case *basepb.Command_Attest:
		return decodeAttest(kind.Attest)
	case *basepb.Command_RaiseLevel:
		return decodeRaise(kind.RaiseLevel)
	}
	return nil, errors.New("a Command is of no kind")
}

func decodeRaise(message *basepb.RaiseLevel) (command, error) {
	if message.GetLevel() != formatLevel {
		return nil, fmt.Errorf("this release cannot go to level %d", message.GetLevel())
	}
	return RaiseCommand{}, nil
}

func decodeMine(message *basepb.Mine) (command, error) {
	short, err := decodeShortage(message.Shortage)
	if err != nil {
		return nil, err
	}
	return MineCommand{
		Height:     protocol.Height(message.TipHeight),
		Fork:       message.TipFork,
		timeMs:     message.TimeMs,
		batchBytes: message.BatchBytes,
		Shortage:   short,
	}, nil
}

func decodeShortage(number uint32) (Shortage, error) {
	if Shortage(number) > InReserve {
		return 0, fmt.Errorf("%d is not a shortage of disk", number)
	}
	return Shortage(number), nil
}

func decodeAttest(message *basepb.Attest) (command, error) {
	short, shortErr := decodeShortage(message.Shortage)
	blocks, blocksErr := decodeHashes(message.Blocks.GetHashes())
	roots, rootsErr := decodeHashes(message.Roots.GetHashes())
	if err := cmp.Or(shortErr, blocksErr, rootsErr); err != nil {
		return nil, fmt.Errorf("decoding what a member attests to: %w", err)
	}
	c := AttestCommand{
		member:   raft.ID(message.Member),
		fork:     message.TipFork,
		Shortage: short,
		Fence:    message.Fence,
		Blocks:   hashRun{first: protocol.Height(message.Blocks.GetFirstHeight()), Hashes: blocks},
		Roots:    hashRun{first: protocol.Height(message.Roots.GetFirstHeight()), Hashes: roots},
	}
	for _, member := range message.Members {
		c.members = append(c.members, raft.ID(member))
	}
	return c, nil
}

// decodeSubmit decodes the transactions of all its submissions together. One submission is too
// small to share among the workers, and the next block waits until this is done.
func decodeSubmit(message *basepb.Submit, identity protocol.Hash, run parallel.Runner) (command, error) {
	var encoded [][]byte
	for _, call := range message.Submissions {
		encoded = append(encoded, call.Txs...)
	}
	txs, err := decodeTxs(encoded, identity, run)
	if err != nil {
		return nil, fmt.Errorf("decoding a submitted transaction: %w", err)
	}
	c := make(SubmitCommand, len(message.Submissions))
	for i, call := range message.Submissions {
		c[i] = Submission{
			Attempt: Attempt{Series: call.Series, Number: call.Attempt},
			Txs:     txs[:len(call.Txs)],
			Checked: protocol.Height(call.CheckedHeight),
		}
		txs = txs[len(call.Txs):]
	}
	return c, nil
}

func decodeReorg(message *basepb.Reorg, identity protocol.Hash, run parallel.Runner) (command, error) {
	id, err := decodeHash(message.Id)
	if err != nil {
		return nil, fmt.Errorf("decoding a reorg's id: %w", err)
	}
	forget, err := decodeHashes(message.Forget)
	if err != nil {
		return nil, fmt.Errorf("decoding what a reorg forgets: %w", err)
	}
	inject, err := decodeTxs(message.Inject, identity, run)
	if err != nil {
		return nil, fmt.Errorf("decoding what a reorg injects: %w", err)
	}
	return ReorgCommand{
		Id:     id,
		TimeMs: message.TimeMs,
		Order: chain.Reorg{
			Depth:   protocol.Height(message.Depth),
			Growth:  protocol.Height(message.Growth),
			Orphans: chain.Orphans(message.Orphans),
			Seed:    message.Seed,
			Forget:  forget,
			Inject:  inject,
		},
		checked: protocol.Height(message.CheckedHeight),
		Ceiling: protocol.Height(message.Ceiling),
	}, nil
}

// decodeTxs fails if any is malformed.
func decodeTxs(encoded [][]byte, identity protocol.Hash, run parallel.Runner) ([]*protocol.Tx, error) {
	txs := make([]*protocol.Tx, len(encoded))
	faults := make([]error, len(encoded))
	run.Chunks(len(encoded), protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			txs[i], faults[i] = protocol.DecodeTx(identity, encoded[i])
		}
	})
	return txs, cmp.Or(faults...)
}
