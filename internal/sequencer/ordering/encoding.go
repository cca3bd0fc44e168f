package ordering

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering/orderingpb"
	"github.com/kestrel-transit/kestrel/protocol"
)

// FormatVersion numbers the encoding of commands and snapshots. A new level only adds
// kinds and fields to it, each of which stops a program that does not know them.
const FormatVersion = 6

// An entry in the replicated log is FormatVersion, one of these kinds, and then its body.
// See journal/decisions/089.
const (
	// kindTaps has a base height in 8 bytes, and then taps of TapSize each. It is the hot path, and so is flat.
	kindTaps byte = 1
	// kindCommand has an orderingpb.Command.
	kindCommand byte = 2
	// kindTapsOutOfDate has the same body as kindTaps. Only the released program writes it, when a fallback may have
	// paid any request. A collect that cannot be confirmed then gets protocol.Unavailable.
	kindTapsOutOfDate byte = 3
	// kindRaiseLevel has the level in one byte, or no body for level 2.
	kindRaiseLevel byte = 4
	// kindTapsCrowded has the same body as kindPackedTaps. See Pack.
	kindTapsCrowded byte = 5
	// kindPackedTaps has a base height in 8 bytes, and then packed taps.
	kindPackedTaps byte = 6

	prefixSize = 2
	heightSize = 8
)

// Order returns the log entry that executes taps, at base height now.
func Order(taps []Tap, now protocol.Height) []byte {
	entry := beginOrder(kindTaps, now, len(taps)*TapSize)
	for i := range taps {
		entry = taps[i].Append(entry)
	}
	return entry
}

func beginOrder(kind byte, now protocol.Height, room int) []byte {
	entry := append(make([]byte, 0, prefixSize+heightSize+room), FormatVersion, kind)
	return binary.BigEndian.AppendUint64(entry, uint64(now))
}

// Encode returns the log entry for a command that was planned from the View of a revision, for a base tip.
func Encode(revision uint64, tip Tip, command Command) []byte {
	message := &orderingpb.Command{Revision: revision, Tip: encodeTip(tip)}
	command.encode(message)
	return append([]byte{FormatVersion, kindCommand}, versioned.Marshal(message)...)
}

// planned is the arguments of Encode.
type planned struct {
	revision uint64
	tip      Tip
	command  Command
}

// decodeCommand reads the body of what Encode returned.
func decodeCommand(body []byte, chain protocol.Hash) (planned, error) {
	message := new(orderingpb.Command)
	err := versioned.Unmarshal(body, message, FormatVersion)
	if err != nil {
		return planned{}, err // as it is: it names the message
	}
	decoded := planned{revision: message.GetRevision(), tip: decodeTip(message.GetTip())}
	switch kind := message.GetKind().(type) {
	case *orderingpb.Command_Step:
		decoded.command, err = decodeStep(kind.Step)
	case *orderingpb.Command_Stage:
		decoded.command = &Stage{First: kind.Stage.GetFirst(), Piece: kind.Stage.GetPiece()}
	case *orderingpb.Command_Rewind:
		decoded.command, err = decodeRewind(kind.Rewind)
	case *orderingpb.Command_Adopt:
		decoded.command, err = decodeAdopt(kind.Adopt, chain)
	case *orderingpb.Command_Rerun:
		decoded.command = &Rerun{Limit: int(kind.Rerun.GetLimit())}
	default:
		err = errors.New("a command has no kind")
	}
	return decoded, err
}

func (s *Step) encode(into *orderingpb.Command) {
	entries := make([]byte, 0, len(s.Entries)*protocol.EntrySize)
	for i := range s.Entries {
		entries = s.Entries[i].Append(entries)
	}
	into.Kind = &orderingpb.Command_Step{Step: &orderingpb.Step{
		Entries:  entries,
		Through:  uint64(s.Through),
		Clock:    uint64(s.Clock),
		Seal:     s.Seal,
		Header:   s.Header.Append(nil),
		Posted:   encodeBatchRef(s.Posted),
		Orphaned: encodeBatchRef(s.Orphaned),

		OrdersFrom: uint64(s.OrdersFrom),
	}}
}

func decodeStep(message *orderingpb.Step) (*Step, error) {
	entries, err := protocol.DecodeEntries(message.GetEntries())
	if err != nil {
		return nil, fmt.Errorf("decoding a step's entries: %w", err)
	}
	header, err := protocol.DecodeHeader(message.GetHeader())
	if err != nil {
		return nil, fmt.Errorf("decoding a step's header: %w", err)
	}
	posted, err := decodeBatchRef(message.GetPosted())
	if err != nil {
		return nil, fmt.Errorf("decoding a step's posted batch: %w", err)
	}
	orphaned, err := decodeBatchRef(message.GetOrphaned())
	if err != nil {
		return nil, fmt.Errorf("decoding a step's orphaned batch: %w", err)
	}
	return &Step{
		Entries:  entries,
		Through:  protocol.Height(message.GetThrough()),
		Clock:    protocol.Height(message.GetClock()),
		Seal:     message.GetSeal(),
		Header:   header,
		Posted:   posted,
		Orphaned: orphaned,

		OrdersFrom: protocol.Height(message.GetOrdersFrom()),
	}, nil
}

func (s *Stage) encode(into *orderingpb.Command) {
	into.Kind = &orderingpb.Command_Stage{Stage: &orderingpb.Stage{First: s.First, Piece: s.Piece}}
}

func (c *Rewind) encode(into *orderingpb.Command) {
	into.Kind = &orderingpb.Command_Rewind{Rewind: &orderingpb.Rewind{
		Keep:         encodeBatchRef(c.Keep),
		ToCheckpoint: c.ToCheckpoint,
		Queued:       uint64(c.Queued),
		Forged:       c.Forged,
		Settled:      encodeBatchRef(c.Settled),
		Key:          encodeKey(c.Key),
		InOrder:      c.InOrder,
		OnlyToSign:   c.OnlyToSign,
	}}
}

func decodeRewind(message *orderingpb.Rewind) (*Rewind, error) {
	keep, err := decodeBatchRef(message.GetKeep())
	if err != nil {
		return nil, fmt.Errorf("decoding the batch that a rewind keeps: %w", err)
	}
	settled, err := decodeBatchRef(message.GetSettled())
	if err != nil {
		return nil, fmt.Errorf("decoding the final batch that a rewind names: %w", err)
	}
	key, err := decodeKey(message.GetKey())
	if err != nil {
		return nil, fmt.Errorf("decoding the key that a rewind names: %w", err)
	}
	return &Rewind{
		Keep:         keep,
		ToCheckpoint: message.GetToCheckpoint(),
		Queued:       protocol.QueueIndex(message.GetQueued()),
		Forged:       message.GetForged(),
		Settled:      settled,
		Key:          key,
		InOrder:      message.GetInOrder(),
		OnlyToSign:   message.GetOnlyToSign(),
	}, nil
}

func (a *Adopt) encode(into *orderingpb.Command) {
	into.Kind = &orderingpb.Command_Adopt{Adopt: &orderingpb.Adopt{
		Batch:      a.Tx.Encoded,
		Forged:     forgedPlaces(a.Forged),
		Key:        encodeKey(a.Key),
		Unreadable: a.Unreadable,
	}}
}

func decodeAdopt(message *orderingpb.Adopt, chain protocol.Hash) (*Adopt, error) {
	tx, err := protocol.DecodeTx(chain, message.GetBatch())
	if err != nil {
		return nil, fmt.Errorf("decoding a batch to adopt: %w", err)
	}
	forged, err := forgedFlags(tx, message.GetForged())
	if err != nil {
		return nil, fmt.Errorf("checking a batch to adopt: %w", err)
	}
	key, err := decodeKey(message.GetKey())
	if err != nil {
		return nil, fmt.Errorf("decoding the key of a batch to adopt: %w", err)
	}
	return &Adopt{Tx: tx, Forged: forged, Key: key, Unreadable: message.GetUnreadable()}, nil
}

func (c *Rerun) encode(into *orderingpb.Command) {
	into.Kind = &orderingpb.Command_Rerun{Rerun: &orderingpb.Rerun{Limit: int64(c.Limit)}}
}

// forgedPlaces lists the flags that are set, of which there are seldom any.
func forgedPlaces(forged []bool) []uint64 {
	var places []uint64
	for i := range forged {
		if forged[i] {
			places = append(places, uint64(i))
		}
	}
	return places
}

// forgedFlags checks that tx is a batch, and reverses forgedPlaces for it. It returns nil if nothing is forged.
func forgedFlags(tx *protocol.Tx, places []uint64) ([]bool, error) {
	if tx.Batch == nil {
		return nil, errors.New("a batch was expected")
	}
	if len(places) == 0 {
		return nil, nil
	}
	forged := make([]bool, tx.Batch.Shape.Requests)
	for _, place := range places {
		if place >= uint64(len(forged)) {
			return nil, errors.New("a forgery lies outside its batch")
		}
		forged[place] = true
	}
	return forged, nil
}

// encodeKey leaves out the zero Key, so that the released program can read what has no use for one.
func encodeKey(key protocol.Key) []byte {
	if key == (protocol.Key{}) {
		return nil
	}
	return key[:]
}

func decodeKey(encoded []byte) (key protocol.Key, err error) {
	if len(encoded) != 0 && len(encoded) != len(key) {
		return key, fmt.Errorf("it has %d bytes", len(encoded))
	}
	copy(key[:], encoded)
	return key, nil
}

func encodeTip(tip Tip) *orderingpb.Tip {
	return &orderingpb.Tip{Fork: tip.Fork, Height: uint64(tip.Height)}
}

func decodeTip(message *orderingpb.Tip) Tip {
	return Tip{Fork: message.GetFork(), Height: protocol.Height(message.GetHeight())}
}

func encodeBatchRef(ref protocol.BatchRef) *orderingpb.BatchRef {
	return &orderingpb.BatchRef{Number: ref.Number, Id: ref.ID[:]}
}

func decodeBatchRef(message *orderingpb.BatchRef) (protocol.BatchRef, error) {
	id := message.GetId()
	if len(id) != len(protocol.Hash{}) {
		return protocol.BatchRef{}, fmt.Errorf("its ID has %d bytes", len(id))
	}
	return protocol.BatchRef{Number: message.GetNumber(), ID: protocol.Hash(id)}, nil
}
