package legacy

import (
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/sequencer/legacy/legacypb"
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
	// kindCommand has an legacypb.Command.
	kindCommand byte = 2
	// kindTapsOutOfDate has the same body as kindTaps. Only the released program writes it, when a fallback may have
	// paid any request. A collect that cannot be confirmed then gets protocol.Unavailable.
	kindTapsOutOfDate byte = 3
	// kindRaiseLevel has the level in one byte, or no body for level 2.
	kindRaiseLevel byte = 4
	// kindTapsCrowded has the same body as kindPackedTaps. The backlog had no room for declines.
	kindTapsCrowded byte = 5
	// kindPackedTaps has a base height in 8 bytes, and then packed taps.
	kindPackedTaps byte = 6

	prefixSize = 2
	heightSize = 8
)

// planned is a command, with the revision and the base tip for which a leader made it.
type planned struct {
	revision uint64
	tip      Tip
	command  Command
}

// decodeCommand reads the body of an entry of kindCommand.
func decodeCommand(body []byte, chain protocol.Hash) (planned, error) {
	message := new(legacypb.Command)
	err := versioned.Unmarshal(body, message, FormatVersion)
	if err != nil {
		return planned{}, err // as it is: it names the message
	}
	decoded := planned{revision: message.GetRevision(), tip: decodeTip(message.GetTip())}
	switch kind := message.GetKind().(type) {
	case *legacypb.Command_Step:
		decoded.command, err = decodeStep(kind.Step)
	case *legacypb.Command_Stage:
		decoded.command = &Stage{First: kind.Stage.GetFirst(), Piece: kind.Stage.GetPiece()}
	case *legacypb.Command_Rewind:
		decoded.command, err = decodeRewind(kind.Rewind)
	case *legacypb.Command_Adopt:
		decoded.command, err = decodeAdopt(kind.Adopt, chain)
	case *legacypb.Command_Rerun:
		decoded.command = &Rerun{Limit: int(kind.Rerun.GetLimit())}
	default:
		err = errors.New("a command has no kind")
	}
	return decoded, err
}

func decodeStep(message *legacypb.Step) (*Step, error) {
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

func decodeRewind(message *legacypb.Rewind) (*Rewind, error) {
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

func decodeAdopt(message *legacypb.Adopt, chain protocol.Hash) (*Adopt, error) {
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

func encodeTip(tip Tip) *legacypb.Tip {
	return &legacypb.Tip{Fork: tip.Fork, Height: uint64(tip.Height)}
}

func decodeTip(message *legacypb.Tip) Tip {
	return Tip{Fork: message.GetFork(), Height: protocol.Height(message.GetHeight())}
}

func decodeBatchRef(message *legacypb.BatchRef) (protocol.BatchRef, error) {
	id := message.GetId()
	if len(id) != len(protocol.Hash{}) {
		return protocol.BatchRef{}, fmt.Errorf("its ID has %d bytes", len(id))
	}
	return protocol.BatchRef{Number: message.GetNumber(), ID: protocol.Hash(id)}, nil
}
