package account

import "github.com/kestrel-transit/kestrel/protocol"

// WarmAtOnce is how many accounts it pays to warm together.
const WarmAtOnce = 64

// Warm brings into the processor's cache what finding some keys, and then moving
// money between their accounts, will read. It changes nothing.
//
// Among millions of accounts that is three misses for each, and each needs the one
// before. Taken in stages, with no branch on what was read, the misses of different
// keys overlap. Accounts opened after genesis are left out. The result means
// nothing: it keeps the compiler from leaving out the reads.
//
//go:noinline
func Warm(d *Directory, t *Table, keys []*protocol.Key) (read uint64) {
	x := d.genesis
	if d.fromGenesis == 0 {
		return 0
	}
	var scratch [WarmAtOnce]int
	places := scratch[:min(len(keys), WarmAtOnce)]
	for i := range places {
		places[i] = x.home(keys[i])
	}
	// A key is nearly always in its home slot or the next.
	var candidates [2 * WarmAtOnce]uint32
	for i, at := range places {
		candidates[2*i] = x.slots[at]
		candidates[2*i+1] = x.slots[(at+1)&(len(x.slots)-1)]
	}
	for _, slot := range candidates[:2*len(places)] {
		i := min(max(slot, 1), uint32(d.fromGenesis)) - 1
		key := &x.keys[i]
		read += uint64(key[0]) + uint64(key[len(key)-1]) + uint64(t.Balance(protocol.AccountIndex(i)))
	}
	return read
}
