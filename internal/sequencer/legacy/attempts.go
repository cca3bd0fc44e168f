package legacy

import (
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// latestPassages spare a small network any need of a follower. A large one has used them up before they are final.
	latestPassages   = 1 << 16
	latestVolumeSize = 1 << 13
)

// attempts is what the machine knows, once a payment is final, of the attempt that admitted it. That is little,
// since the posted batch has the attempt, and a gateway can ask a follower for it (journal/decisions/296).
type attempts struct {
	// unposted has those that no batch holds, as when a rebase left the payment to the queue, until their tickets
	// have expired. At the released level it takes every attempt, and forgets by count alone.
	unposted passages
	latest   passages // of the others. It stays in memory
	// formerKeys have encrypted attempts that may still be asked for. Its elements never change.
	formerKeys []formerKey
}

type formerKey struct {
	key        protocol.Key
	lastExpiry protocol.Height // of any payment that it can have posted
}

func newAttempts() attempts {
	return attempts{
		unposted: passages{keep: keptPassages, largest: volumeSize},
		latest:   passages{keep: latestPassages, largest: latestVolumeSize},
	}
}

// clear forgets everything but the limits, and goes back to the released level.
func (a *attempts) clear() {
	for _, p := range a.both() {
		*p = passages{keep: p.keep, largest: p.largest}
	}
	a.formerKeys = nil
}

func (a *attempts) both() [2]*passages { return [2]*passages{&a.latest, &a.unposted} }

func (a *attempts) atReleasedLevel() bool { return a.unposted.storage == nil }

// add takes positions in ascending order.
func (a *attempts) add(entry passage, posted bool) {
	if posted && !a.atReleasedLevel() {
		a.latest.add(entry)
	} else {
		a.unposted.add(entry)
	}
}

func (a *attempts) find(wanted fingerprint) (protocol.Position, bool) {
	if position, found := a.latest.find(wanted); found {
		return position, true
	}
	return a.unposted.find(wanted)
}

// mayHaveForgotten reports whether a payment with some expiry may have had an attempt that is no longer kept.
func (a *attempts) mayHaveForgotten(expiry protocol.Height) bool {
	forgotten := max(a.latest.forgottenExpiry, a.unposted.forgottenExpiry)
	return forgotten > 0 && expiry <= forgotten
}

// mayBeAskedFor lasts a whole life beyond a ticket's expiry, since one may pay in its last block.
func mayBeAskedFor(expiry, now protocol.Height) bool {
	return expiry >= now.Minus(protocol.MaxTapLifetime)
}

func (a *attempts) retire(newest formerKey, now protocol.Height) {
	needless := func(old formerKey) bool { return old.key == newest.key || !mayBeAskedFor(old.lastExpiry, now) }
	a.formerKeys = append(slices.DeleteFunc(slices.Clone(a.formerKeys), needless), newest)
}

// formerKeysOf returns those that may have posted a payment with some expiry, one after another.
func (a *attempts) formerKeysOf(expiry protocol.Height) (keys string) {
	for _, former := range a.formerKeys {
		if expiry <= former.lastExpiry {
			keys += string(former.key[:])
		}
	}
	return keys
}

// tend takes the highest expiry that can be admitted by now.
func (a *attempts) tend(lastExpiry protocol.Height) {
	if a.atReleasedLevel() {
		return
	}
	for _, p := range a.both() {
		p.tend(lastExpiry)
	}
}

func (a *attempts) cutAt(end protocol.Position) {
	for _, p := range a.both() {
		p.cutAt(end)
	}
}

// failure is that of a read. It makes every result since then void.
func (a *attempts) failure() error { return cmp.Or(a.latest.failure, a.unposted.failure) }

// capture returns the attempts as they are now, for any goroutine to write.
func (a *attempts) capture() attempts {
	return attempts{unposted: a.unposted.capture(), latest: a.latest.capture(), formerKeys: a.formerKeys}
}

func (a *attempts) write(w *namingWriter) {
	for _, p := range a.both() {
		p.write(w)
	}
	w.Len(len(a.formerKeys))
	for _, former := range a.formerKeys {
		w.Fixed(former.key[:])
		w.Uint(uint64(former.lastExpiry))
	}
}

// read leaves the filed volumes for open.
func (a *attempts) read(r *namedReader) {
	for _, p := range a.both() {
		p.read(r)
	}
	for range r.Each {
		a.formerKeys = append(a.formerKeys, formerKey{key: r.Key(), lastExpiry: r.Height()})
	}
}

func (a *attempts) open() error { return cmp.Or(a.latest.open(), a.unposted.open()) }
