package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// resultsFile is: count u8, that many times (height u64, hash), checksum u32. Whatever follows is left over.
	resultsFile = "results-1"
	resultSize  = 8 + len(protocol.Hash{})
	// maxResults is how many snapshots in a row may skip blocks before an archive is whole. Beyond that the oldest goes unchecked.
	maxResults = 64
)

// OwnResults is where each unbroken run of this node's settlement has ended. A leader's snapshot can
// take the place of the votes on those roots, while the receipts and burns that came with them stay
// on the disk. So each is kept, across restarts too, until it has been compared with the chain.
//
// Invariant: no receipt is written until the note on the disk covers its block, and no seam closes until the headers
// above it have been compared. A note that is damaged or missing halts nobody, and only leaves that check undone.
type OwnResults struct {
	dir disk.FS // nil to remember nothing across a restart

	mutex sync.Mutex
	ends  []ownResult // in the order of their heights
	named bool        // the note's name is known to be durable
}

type ownResult struct {
	height protocol.Height
	hash   protocol.Hash
}

func loadResults(dir disk.FS) (*OwnResults, error) {
	r := &OwnResults{dir: dir}
	note, err := disk.ReadFile(dir, resultsFile)
	if err != nil && !disk.IsDamage(err) {
		return nil, fmt.Errorf("reading the note of this node's results: %w", err)
	}
	if len(note) == 0 {
		return r, nil
	}
	end := 1 + int(note[0])*resultSize
	if len(note) < end+crc32.Size || binary.BigEndian.Uint32(note[end:]) != crc32.ChecksumIEEE(note[:end]) {
		return r, nil
	}
	for encoded := range slices.Chunk(note[1:end], resultSize) {
		r.ends = append(r.ends, ownResult{height: protocol.Height(binary.BigEndian.Uint64(encoded)), hash: protocol.Hash(encoded[8:])})
	}
	return r, nil
}

// add comes before a block's receipts and burns are written. The receipts may be only if it was durable, and did not fail.
func (r *OwnResults) add(own *protocol.Commitment, durable bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := len(r.ends) - 1; last >= 0 {
		switch height := r.ends[last].height; {
		case own.Height < height: // the log is being replayed
			return nil
		case own.Height <= height+1:
			r.ends = r.ends[:last]
		}
	}
	r.ends = append(r.ends[max(0, len(r.ends)+1-maxResults):], ownResult{height: own.Height, hash: HashCommitment(own)})
	return r.save(durable)
}

// Compare fails if a result is not the group's, and forgets those that are. It keeps those that find knows nothing of.
func (r *OwnResults) Compare(find func(protocol.Height) (group protocol.Commitment, found bool)) error {
	r.mutex.Lock()
	ends := slices.Clone(r.ends)
	r.mutex.Unlock()
	for _, own := range ends {
		group, found := find(own.height) // it may read the disk, and settlement must not wait for that
		if !found {
			continue
		}
		if HashCommitment(&group) != own.hash {
			return fmt.Errorf("%w: after block %d most members have state root %v and burn root %v, and this node had another result",
				ErrDiverged, group.Height, group.StateRoot, group.BurnRoot)
		}
		r.forget(own)
	}
	return nil
}

func (r *OwnResults) forget(compared ownResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ends = slices.DeleteFunc(r.ends, func(own ownResult) bool { return own == compared })
	_ = r.save(false) // at worst it is compared again
}

func (r *OwnResults) save(durable bool) error {
	if r.dir == nil {
		return nil
	}
	note := []byte{byte(len(r.ends))}
	for _, own := range r.ends {
		note = append(binary.BigEndian.AppendUint64(note, uint64(own.height)), own.hash[:]...)
	}
	file, err := r.dir.OpenOrCreate(resultsFile)
	if err != nil {
		return fmt.Errorf("opening the note of this node's results: %w", err)
	}
	_, err = file.WriteAt(binary.BigEndian.AppendUint32(note, crc32.ChecksumIEEE(note)), 0)
	if err == nil && durable {
		err = file.Sync()
	}
	if err == nil && durable && !r.named {
		err = r.dir.Sync()
		r.named = err == nil
	}
	return errors.Join(err, file.Close())
}

// compareResults goes by the headers that record results: those that have just come from a peer, and the archive's.
func (h *History) compareResults(fetched ...protocol.Header) error {
	v := h.fixedBlocks()
	return h.results.Compare(func(height protocol.Height) (protocol.Commitment, bool) {
		recordedAt := height + h.finality
		if i := slices.IndexFunc(fetched, func(header protocol.Header) bool { return header.Height == recordedAt }); i >= 0 {
			return fetched[i].Settled, fetched[i].Settled.Height == height
		}
		if recordedAt > v.Fixed.Height {
			return protocol.Commitment{}, false
		}
		header, err := v.Header(recordedAt)
		return header.Settled, err == nil && header.Settled.Height == height
	})
}

// ErrDiverged marks the end of a node whose blocks or roots are not the group's.
var ErrDiverged = errors.New("this node's chain differs from the group's")

// HashCommitment is what a member votes for.
func HashCommitment(c *protocol.Commitment) protocol.Hash {
	return c.Hash()
}
