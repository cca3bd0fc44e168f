package relay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	cacheBytes = 512 << 20
	// mostScanned bounds the time of one search for exits that are due.
	mostScanned = 1 << 20
)

// bag holds one exit for each key, so the accounts bound its size.
type bag struct {
	db *pebble.DB
	// changing is held from reading an exit until replacing it.
	changing sync.Mutex
}

// heldExit is stored under its signer's key.
type heldExit struct {
	request protocol.Request
	due     protocol.Height // the first tip at which to post it, or to post it again; never once it is done with
}

const never = protocol.Never

func (h *heldExit) encode() []byte {
	return h.request.AppendBody(binary.BigEndian.AppendUint64(nil, uint64(h.due)))
}

func decodeHeldExit(value []byte) (heldExit, error) {
	const dueSize = 8
	if len(value) < dueSize {
		return heldExit{}, errors.New("a stored exit is cut short")
	}
	request, err := protocol.DecodeRequestBody(value[dueSize:])
	return heldExit{request: request, due: protocol.Height(binary.BigEndian.Uint64(value))}, err // as it is: callers say that it was stored
}

// quiet leaves out Pebble's notes on its own files.
type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openBag(fs vfs.FS, dir string) (*bag, error) {
	options := &pebble.Options{FS: fs, CacheSize: cacheBytes, MemTableSize: cacheBytes / 8, MaxOpenFiles: listener.CacheFiles(), Logger: quiet{pebble.DefaultLogger}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the lower levels inherit it
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("opening the exits: %w", err)
	}
	return &bag{db: db}, nil
}

func (b *bag) close() error { return b.db.Close() }

// change calls decide with each exit and the one that is stored for its key, if any, and stores those for which it says so.
func (b *bag) change(exits []heldExit, durability *pebble.WriteOptions, decide func(exit, stored *heldExit) bool) error {
	b.changing.Lock()
	defer b.changing.Unlock()
	batch := b.db.NewIndexedBatch()
	defer batch.Close()
	for i := range exits {
		exit := &exits[i]
		stored, err := find(batch, exit.request.From)
		switch {
		case err != nil || !decide(exit, stored):
		case exit.due == never:
			err = batch.Delete(exit.request.From[:], nil)
		default:
			err = batch.Set(exit.request.From[:], exit.encode(), nil)
		}
		if err != nil {
			return fmt.Errorf("changing the exit of %v: %w", exit.request.From, err)
		}
	}
	if err := batch.Commit(durability); err != nil {
		return fmt.Errorf("storing exits: %w", err)
	}
	return nil
}

func find(in pebble.Reader, key protocol.Key) (*heldExit, error) {
	value, closer, err := in.Get(key[:])
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err // as it is: the caller names the key
	}
	defer closer.Close()
	stored, err := decodeHeldExit(value)
	return &stored, err
}

// add returns once the disk has each exit, or a later one of its key, which takes the same money out.
func (b *bag) add(exits []heldExit) error {
	return b.change(exits, pebble.Sync, func(exit, stored *heldExit) bool {
		return stored == nil || stored.request.SignedAt() < exit.request.SignedAt()
	})
}

// update stores when some exits are next due, unless they have been replaced. If a crash undoes that, they are only posted again.
func (b *bag) update(exits []heldExit) error {
	return b.change(exits, pebble.NoSync, func(exit, stored *heldExit) bool { return stored != nil && stored.request == exit.request })
}

// due returns up to limit exits that are due, going round the keys at most once from a cursor, and the cursor to go on from.
// So each has its turn in every lap, whatever others hand over.
func (b *bag) due(tip protocol.Height, cursor []byte, limit int) (exits []heldExit, next []byte, err error) {
	scanned := 0
	for _, stretch := range []pebble.IterOptions{{LowerBound: cursor}, {UpperBound: cursor}} {
		stored, err := b.db.NewIter(&stretch)
		if err != nil {
			return nil, nil, fmt.Errorf("going through the exits: %w", err)
		}
		for stored.First(); stored.Valid() && err == nil && len(exits) < limit && scanned < mostScanned; stored.Next() {
			var exit heldExit
			exit, err = decodeHeldExit(stored.Value())
			if exit.due <= tip {
				exits = append(exits, exit)
			}
			scanned++
		}
		if stored.Valid() {
			next = bytes.Clone(stored.Key())
		}
		if err := errors.Join(err, stored.Close()); err != nil {
			return nil, nil, fmt.Errorf("going through the exits: %w", err)
		}
		if next != nil || cursor == nil {
			return exits, next, nil
		}
	}
	return exits, cursor, nil
}
