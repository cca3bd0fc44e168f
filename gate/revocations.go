package gate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// A gate names each part of its list of revocations by a digest, and is sent the parts that differ (journal/decisions/833).

const (
	// MaxRevoked bounds the phones and permits that are revoked at one time.
	MaxRevoked = 10_000

	shelfCount, shelfDigestSize = 32, 8
	// enoughShelved is how many bytes of shelves a reply takes before it leaves the rest to the next. It is two seconds at 50 kbit/s.
	enoughShelved = 8 << 10
)

// Shelves has fingerprints of eight bytes, end to end and in order, by their remainder of 32.
type Shelves map[uint8][]byte

// Revocations is a list of revoked phones and permits. It is never changed, and the zero one is empty.
type Revocations struct {
	shelves Shelves
	digests []byte // of every shelf, or none if all are empty
}

// RevocationsOf revokes some riders' keys, and only the permits of others.
func RevocationsOf(keys, permitsOf []protocol.Key) Revocations {
	var all []fingerprint
	for _, key := range keys {
		all = append(all, fingerprintOf(key[:]))
	}
	for _, key := range permitsOf {
		all = append(all, fingerprintOf(permitsName(key)))
	}
	slices.Sort(all)
	shelves := Shelves{}
	for _, each := range all {
		shelves[uint8(each%shelfCount)] = appendUint64(shelves[uint8(each%shelfCount)], each)
	}
	return Revocations{}.With(shelves)
}

// With returns the list that has some shelves in place of its own.
func (r Revocations) With(changed Shelves) Revocations {
	if len(changed) == 0 {
		return r
	}
	next := Revocations{shelves: Shelves{}}
	maps.Copy(next.shelves, r.shelves)
	maps.Copy(next.shelves, changed)
	maps.DeleteFunc(next.shelves, func(_ uint8, shelf []byte) bool { return len(shelf) == 0 })
	if len(next.shelves) == 0 {
		return Revocations{}
	}
	next.digests = make([]byte, shelfCount*shelfDigestSize)
	copy(next.digests, r.digests)
	for number, shelf := range changed {
		var digest [sha256.Size]byte
		if len(shelf) > 0 {
			digest = sha256.Sum256(shelf)
		}
		copy(digestAt(next.digests, number), digest[:])
	}
	return next
}

// Digests is what a heartbeat says of the list. The caller must not change it.
func (r Revocations) Digests() []byte { return r.digests }

// digestAt is zeros for an empty shelf.
func digestAt(digests []byte, number uint8) []byte {
	if end := (int(number) + 1) * shelfDigestSize; end <= len(digests) {
		return digests[end-shelfDigestSize : end]
	}
	return make([]byte, shelfDigestSize)
}

// For returns the first shelves that a gate with some digests lacks, and whether there are more.
func (r Revocations) For(digests []byte) (changed Shelves, hasMore bool) {
	if bytes.Equal(digests, r.digests) {
		return nil, false
	}
	changed = Shelves{}
	size := 0
	for number := range uint8(shelfCount) {
		if bytes.Equal(digestAt(digests, number), digestAt(r.digests, number)) {
			continue
		}
		if size >= enoughShelved {
			return changed, true
		}
		changed[number] = r.shelves[number]
		size += len(r.shelves[number])
	}
	return changed, false
}

func permitsName(rider protocol.Key) []byte { return append([]byte("permit "), rider[:]...) }

// Revokes reports whether a rider's phone is revoked.
func (r Revocations) Revokes(rider protocol.Key) bool { return r.lists(rider[:]) }

func (r Revocations) revokesPermit(rider protocol.Key) bool { return r.lists(permitsName(rider)) }

func (r Revocations) lists(name []byte) bool {
	if len(r.shelves) == 0 {
		return false
	}
	wanted := fingerprintOf(name)
	for shelf := r.shelves[uint8(wanted%shelfCount)]; len(shelf) >= 8; shelf = shelf[8:] {
		if fingerprint(binary.BigEndian.Uint64(shelf)) == wanted {
			return true
		}
	}
	return false
}
