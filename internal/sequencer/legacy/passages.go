package legacy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// keptPassages lasts 769 s at 30,000 admits a second, even if all are kept, as at the released
	// level: the 128 s until a payment is final, and over ten minutes more.
	keptPassages = 22 << 20

	// Volumes are larger than generations, since an admit that is spent has to search them all.
	volumeSize = 1 << 20
)

// passages is the newest of some payments that have taken effect and have an attempt, final or not. Each is added
// as it is executed, and a Rewind cuts off those that it undoes. So finality, which may come to
// millions at once, has nothing to do here. Like positions, it never moves an entry or grows a table.
// Where its volumes begin decides what is forgotten, so that is part of a snapshot.
type passages struct {
	volumes []volume // oldest first
	keep    int      // the oldest volume goes once the others hold this many
	largest int      // volumeSize, except in tests

	// The rest is zero at the released level.
	storage         *Storage        // nil if full volumes stay in memory
	lastExpiry      protocol.Height // the highest that a payment can have which is added now
	forgottenExpiry protocol.Height // the same for those that are forgotten
	failure         error           // of a read. It makes every result since then void
}

// volume is never empty. A full one is in memory until it has been filed, and then its indexed is zero.
type volume struct {
	indexed[passage]
	size       int
	lastExpiry protocol.Height
	filing     func(wait bool) any
	filed      *filedVolume
}

type passage struct {
	fingerprint fingerprint
	position    protocol.Position
}

// fingerprint stands for a payment and an attempt together. Nobody can foresee a gate's attempt, so nobody can
// search for a match that opens a gate. To match two pairs that are both one's own takes 2^64 hashes, and opens none.
type fingerprint [16]byte

func fingerprintOf(id protocol.Hash, attempt uint64) fingerprint {
	var pair [len(id) + 8]byte
	copy(pair[:], id[:])
	binary.BigEndian.PutUint64(pair[len(id):], attempt)
	hash := sha256.Sum256(pair[:])
	return fingerprint(hash[:])
}

func (p *passage) hash() uint64 { return maphash.Bytes(slotSeed, p.fingerprint[:]) }

func newVolume(size int) indexed[passage] { return newIndexed(size, (*passage).hash) }

// add takes positions in ascending order.
func (p *passages) add(entry passage) {
	n := len(p.volumes)
	if n == 0 {
		p.begin(min(firstGenerationSize, p.largest))
	} else if size := p.volumes[n-1].size; p.volumes[n-1].isFull() {
		p.forgetOldest()
		p.begin(min(2*size, p.largest))
	}
	v := &p.volumes[len(p.volumes)-1]
	v.add(entry)
	v.lastExpiry = max(v.lastExpiry, p.lastExpiry)
	if v.isFull() && p.storage != nil {
		v.file(p.storage)
	}
}

func (p *passages) begin(size int) {
	room := newVolume(size)
	p.volumes = append(p.volumes, volume{indexed: room, size: size})
}

func (p *passages) forgetOldest() {
	count := 0
	for i := len(p.volumes) - 1; i > 0; i-- {
		count += p.volumes[i].size
		if count >= p.keep {
			p.forget(i)
			return
		}
	}
}

// forget lets go of the first few volumes.
func (p *passages) forget(count int) {
	for _, v := range p.volumes[:count] {
		p.forgottenExpiry = max(p.forgottenExpiry, v.lastExpiry)
	}
	p.volumes = slices.Delete(p.volumes, 0, count)
}

// tend takes the highest expiry that can be admitted by now. It forgets the volumes whose
// tickets have all expired, and frees those that have been filed.
func (p *passages) tend(lastExpiry protocol.Height) {
	p.lastExpiry = max(p.lastExpiry, lastExpiry)
	for len(p.volumes) > 0 && p.volumes[0].lastExpiry < p.lastExpiry.Minus(protocol.MaxTapLifetime) {
		p.forget(1)
	}
	for i := range p.volumes {
		p.volumes[i].collect(false)
	}
}

// startFiling is for passages of the released level, which knew no expiries and stayed in memory.
func (p *passages) startFiling(storage *Storage, lastExpiry protocol.Height) {
	p.storage = storage
	if len(p.volumes) > 0 && p.volumes[0].size != firstGenerationSize {
		p.forgottenExpiry = lastExpiry
	}
	for i := range p.volumes {
		v := &p.volumes[i]
		v.lastExpiry = lastExpiry
		if v.isFull() {
			v.file(storage)
		}
	}
}

func (v *volume) file(storage *Storage) {
	entries := v.entries
	v.filing = storage.Start(func() any { return fileVolume(entries, storage.Keep) })
}

// collect lets go of the volume's memory, if it has been filed by now.
func (v *volume) collect(wait bool) {
	if v.filing == nil {
		return
	}
	if filed, done := v.filing(wait).(*filedVolume); done {
		*v = volume{size: v.size, lastExpiry: v.lastExpiry, filed: filed}
	}
}

func (p *passages) find(wanted fingerprint) (protocol.Position, bool) {
	if n := len(p.volumes); n > 0 {
		p.volumes[n-1].catchUp()
	}
	hash := (&passage{fingerprint: wanted}).hash()
	for n := len(p.volumes) - 1; n >= 0; n-- {
		v := &p.volumes[n]
		if v.filed != nil {
			position, found, err := v.filed.find(wanted)
			p.failure = cmp.Or(p.failure, err)
			if found {
				return position, true
			}
			continue
		}
		for place := range v.candidates(hash) {
			if v.entries[place].fingerprint == wanted {
				return v.entries[place].position, true
			}
		}
	}
	return 0, false
}

// cutAt removes the entries at or after a position. It copies the volume that it cuts, which a snapshot may share.
func (p *passages) cutAt(end protocol.Position) {
	for n := len(p.volumes); n > 0 && p.volumes[n-1].last() >= end; n-- {
		v := p.volumes[n-1]
		p.volumes = slices.Delete(p.volumes, n-1, n)
		kept, err := v.below(end)
		p.failure = cmp.Or(p.failure, err)
		if len(kept) > 0 {
			p.begin(v.size)
			for _, entry := range kept {
				p.add(entry)
			}
			return
		}
	}
}

func (v *volume) last() protocol.Position {
	if v.filed != nil {
		return v.filed.last
	}
	return v.entries[len(v.entries)-1].position
}

func (v *volume) below(end protocol.Position) ([]passage, error) {
	if v.filed != nil {
		return v.filed.below(end)
	}
	return v.entries[:sort.Search(len(v.entries), func(i int) bool { return v.entries[i].position >= end })], nil
}

// capture returns the passages as they are now, for any goroutine to write.
func (p *passages) capture() passages {
	captured := *p
	captured.volumes = slices.Clone(p.volumes)
	return captured
}

func (p *passages) write(w *namingWriter) {
	w.Uint(uint64(p.lastExpiry))
	w.Uint(uint64(p.forgottenExpiry))
	w.Len(len(p.volumes))
	for _, v := range p.volumes {
		v.collect(true)
		v.write(w.Writer, 0)
		w.Uint(uint64(v.lastExpiry))
		if v.filed != nil {
			w.Uint(uint64(v.filed.first))
			w.Uint(uint64(v.filed.last))
			w.name(v.filed.stored)
		}
	}
}

// read leaves the filed volumes for open.
func (p *passages) read(r *namedReader) {
	p.lastExpiry = r.Height()
	p.forgottenExpiry = r.Height()
	for range r.Each {
		v := readVolume(r.Reader, 0)
		v.lastExpiry = r.Height()
		if len(v.entries) == 0 {
			v.filed = &filedVolume{first: protocol.Position(r.Uint()), last: protocol.Position(r.Uint()), stored: r.next()}
		}
		p.volumes = append(p.volumes, v)
	}
}

func (p *passages) open() error {
	for _, v := range p.volumes {
		if v.filed == nil {
			continue
		}
		if err := v.filed.open(v.size); err != nil {
			return err
		}
	}
	return nil
}

// write writes the entries that are in memory.
func (v *volume) write(w *codec.Writer, previous protocol.Position) {
	w.Len(v.size)
	w.Len(len(v.entries))
	for i := range v.entries {
		entry := &v.entries[i]
		w.Fixed(entry.fingerprint[:])
		w.Uint(uint64(entry.position - previous))
		previous = entry.position
	}
}

func readVolume(r *codec.Reader, previous protocol.Position) volume {
	size := r.Uint()
	count := r.Uint()
	if size == 0 || size > volumeSize || size&(size-1) != 0 || count > size {
		r.Fail(fmt.Errorf("a volume has %d passages and room for %d", count, size))
		return volume{}
	}
	v := volume{size: int(size)}
	if count > 0 {
		v.indexed = newVolume(v.size)
	}
	entry := passage{position: previous}
	for ; count > 0 && r.OK(); count-- {
		r.Fixed(entry.fingerprint[:])
		entry.position += protocol.Position(r.Uint())
		v.add(entry)
	}
	return v
}
