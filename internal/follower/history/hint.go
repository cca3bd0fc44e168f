package history

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A hint is a key without a value: a table, the end of a name, a rank and a
// counter. Names that end alike cost a wasted read, and nothing worse.
const (
	tableRequests   = 'r' // request ID -> address of a record
	tableBlocks     = 'b' // block hash -> address of its seal
	tableRecipients = 'c' // key -> index of a burn that pays it

	nameSize   = 8
	prefixSize = 1 + nameSize
	hintSize   = prefixSize + 1 + counterSize
)

// The operator can post one failing payment any number of times. Ranking those
// last lets a search stop at the first of them.
const (
	rankDecisive = iota
	rankFailedAtGate
)

const (
	indexCacheSize    = 64 << 20
	indexMemTableSize = 64 << 20
)

// reachKey holds the address up to which the index has every hint.
var reachKey = []byte{'e'}

func openIndex(fs vfs.FS, dir string, logger *slog.Logger, damaged func(error) error) (*pebble.DB, error) {
	options := &pebble.Options{
		FS: fs, Logger: pebbleLogger{logger}, FormatMajorVersion: pebble.FormatNewest,
		CacheSize: indexCacheSize, MemTableSize: indexMemTableSize,
		DisableWAL: true, // the log is the index's write-ahead log
		// Every flush covers the whole key space, so each is one more level to search.
		L0CompactionThreshold: 2, L0StopWritesThreshold: 64,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = damaged(info.Details) },
			BackgroundError: func(err error) { logger.Error("the index failed in the background", "error", err) },
		},
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return pebble.Open(dir, options)
}

func appendHint[N ~uint64](b []byte, table byte, name []byte, rank byte, counter N) []byte {
	b = append(append(append(b, table), name[len(name)-nameSize:]...), rank)
	return appendCounter(b, counter)
}

func setHint[N ~uint64](hints *pebble.Batch, table byte, name []byte, rank byte, counter N) {
	op := hints.SetDeferred(hintSize, 0)
	appendHint(op.Key[:0], table, name, rank, counter)
	_ = op.Finish() // only a batch that can be read from has anything to finish
}

func hintRecord(hints *pebble.Batch, r *Record, at address) {
	rank := byte(rankDecisive)
	if r.Failure != "" && !r.Queued {
		rank = rankFailedAtGate
	}
	setHint(hints, tableRequests, r.ID[:], rank, at)
	if r.Burned() {
		setHint(hints, tableRecipients, r.To[:], rankDecisive, r.Burn)
	}
}

func hintBlock(hints *pebble.Batch, block *Block) {
	seal := block.first + address(block.Records)
	setHint(hints, tableBlocks, block.Hash[:], rankDecisive, seal)
	_ = hints.Set(reachKey, appendCounter(nil, seal+1), nil) // fails only as Finish does
}

// reach returns the address up to which the index has every hint.
func (h *History) reach() (address, error) {
	value, closer, err := h.index.Get(reachKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 1, nil
	}
	if err != nil {
		return 0, h.damaged(err)
	}
	defer closer.Close()
	if f := fields(value); len(f) == counterSize {
		return max(1, address(f.counter())), nil
	}
	return 0, h.damaged(errors.New("the index does not say how far it reaches"))
}

// search runs use with an iterator over the index.
func (h *History) search(use func(hints *pebble.Iterator) error) error {
	hints, err := h.index.NewIter(nil)
	if err != nil {
		return h.damaged(err)
	}
	err = use(hints)
	if failure := hints.Close(); failure != nil {
		return h.damaged(failure)
	}
	return err
}

// eachHint visits the counters under a name, from the given one on, for as long
// as visit returns true.
func (h *History) eachHint(hints *pebble.Iterator, table byte, name []byte, from uint64, visit func(counter uint64) (bool, error)) error {
	start := appendHint(make([]byte, 0, hintSize), table, name, rankDecisive, from)
	for ok := hints.SeekGE(start); ok && len(hints.Key()) == hintSize && bytes.HasPrefix(hints.Key(), start[:prefixSize]); ok = hints.Next() {
		counter := fields(hints.Key()[hintSize-counterSize:])
		if more, err := visit(counter.counter()); !more || err != nil {
			return err
		}
	}
	if err := hints.Error(); err != nil {
		return h.damaged(err)
	}
	return nil
}

// hinted reads the slot that a hint leads to. It is nil unless it is of the sort
// wanted, since a crash can leave hints to slots that were lost, and then reused.
func (h *History) hinted(at address, wantSeal bool) ([]byte, error) {
	if at == 0 || at >= h.tail.next {
		return nil, nil
	}
	slot, err := h.readSlots(at, 1)
	if err != nil {
		return nil, err
	}
	if _, ok := openSlot(slot); !ok {
		return nil, h.damaged(fmt.Errorf("slot %d: %w", at, errBadSlot))
	}
	if isSeal(slot) != wantSeal {
		return nil, nil
	}
	return slot, nil
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. Pebble calls it when it cannot write its manifest.
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
