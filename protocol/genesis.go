package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
)

const (
	version5Magic = "kestrel genesis 5\n"
	// version5Mark follows the owner in such a file, where the chain's identity covers it.
	version5Mark = 5

	genesisMagic = "kestrel genesis 4\n"
	// ownerlessMagic starts the file of a chain that began with protocol 3, and so has no owner.
	ownerlessMagic = "kestrel genesis 3\n"

	allocationSize = KeySize + 8 + 8

	allocationsPerPiece = 1 << 7 // a base node holds a piece for each of thousands of downloads
	allocationsPerJob   = 1 << 16
)

// Genesis is where a chain starts. It is held in columns because it lists
// millions of accounts, and nodes keep only some of the columns.
type Genesis struct {
	Params Params
	// Owner is the cold key that can appoint another sequencer. A chain that has one starts with
	// orders on. It is the zero Key if the chain began with protocol 3.
	Owner Key
	// Version5 says that the chain has that version from its first block, which takes an owner. See [Genesis.StartOnVersion5].
	Version5 bool

	Keys         []Key
	BaseBalances []Amount // one for each key
	// Balances opens the first len(Balances) keys on the rollup, in order. This
	// money counts as locked in the bridge.
	Balances []Amount
}

// Seal commits Params to the owner and the accounts, which fixes the chain's identity. Call
// it once the accounts are complete.
func (g *Genesis) Seal() {
	digest := sha256.New()
	b := g.appendCounts([]byte{tagAllocations})
	for i := range g.Keys {
		digest.Write(b)
		b = g.appendAllocation(b[:0], i)
	}
	digest.Write(b)
	g.Params.Allocations = Hash(digest.Sum(nil))
}

// Locked returns the money that starts on the rollup.
func (g *Genesis) Locked() Amount {
	var locked Amount
	for _, balance := range g.Balances {
		locked += balance
	}
	return locked
}

// Validate checks everything but that the keys are distinct, which shows when
// they are indexed. Since all money ever is here and its sum fits in an Amount,
// no balance can overflow later.
func (g *Genesis) Validate() error { return g.validate(g.Keys) }

// validate is Validate for a caller that has checked all keys but some.
func (g *Genesis) validate(unchecked []Key) error {
	if err := g.Params.Validate(); err != nil {
		return err
	}
	if err := checkOwner(g.Owner, g.Params.Sequencer); err != nil && (g.Owner != (Key{}) || g.Version5) {
		return err
	}
	if len(g.BaseBalances) != len(g.Keys) || len(g.Balances) > len(g.Keys) || uint64(len(g.Keys)) > uint64(g.Params.Space.Accounts) {
		return Malformed.With("the genesis has %d keys, %d base balances and %d rollup balances, and room for %d accounts",
			len(g.Keys), len(g.BaseBalances), len(g.Balances), g.Params.Space.Accounts)
	}
	if err := checkUsable(unchecked); err != nil {
		return err
	}
	var total Amount
	for _, column := range [][]Amount{g.BaseBalances, g.Balances} {
		for _, balance := range column {
			var ok bool
			if total, ok = total.Plus(balance); !ok {
				return Overflow.With("the genesis balances add up to 2^64 cents or more")
			}
		}
	}
	return nil
}

func checkUsable(keys []Key) error {
	for _, key := range keys {
		if !key.Usable() {
			return BadKey.With("genesis key %v is not usable", key)
		}
	}
	return nil
}

// Encode returns the contents of the genesis file.
func (g *Genesis) Encode() []byte {
	b := make([]byte, 0, GenesisHeadSize+KeySize+1+8+len(g.Keys)*allocationSize)
	for piece := range g.Pieces {
		b = append(b, piece...)
	}
	return b
}

// Pieces yields what Encode returns, some 200 kB at a time. Each piece is overwritten by the next.
func (g *Genesis) Pieces(yield func([]byte) bool) {
	magic := genesisMagic
	if g.Version5 {
		magic = version5Magic
	} else if g.Owner == (Key{}) {
		magic = ownerlessMagic
	}
	b := g.appendCounts(g.Params.Append([]byte(magic)))
	for i := range g.Keys {
		if b = g.appendAllocation(b, i); (i+1)%allocationsPerPiece == 0 && i+1 < len(g.Keys) {
			if !yield(b) {
				return
			}
			b = b[:0]
		}
	}
	yield(b)
}

// appendCounts appends what lies between the parameters and the first account.
func (g *Genesis) appendCounts(b []byte) []byte {
	if g.Owner != (Key{}) {
		b = append(b, g.Owner[:]...)
	}
	if g.Version5 {
		b = append(b, version5Mark)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(g.Keys)))
	return binary.BigEndian.AppendUint32(b, uint32(len(g.Balances)))
}

func (g *Genesis) appendAllocation(b []byte, i int) []byte {
	var balance Amount
	if i < len(g.Balances) {
		balance = g.Balances[i]
	}
	return appendUint64(appendUint64(append(b, g.Keys[i][:]...), g.BaseBalances[i]), balance)
}

// GenesisHeadSize is how much of a genesis file [DecodeGenesisParams] reads.
const GenesisHeadSize = len(genesisMagic) + ParamsSize

// DecodeGenesisParams reads the parameters off the front of a genesis file, for
// those who have no use for the accounts.
func DecodeGenesisParams(encoded []byte) (Params, error) {
	known := hasOwner(encoded) || bytes.HasPrefix(encoded, []byte(ownerlessMagic))
	if len(encoded) < GenesisHeadSize || !known {
		return Params{}, Malformed.With("this is not a genesis file of protocol 3, 4 or 5")
	}
	return DecodeParams(encoded[len(genesisMagic):GenesisHeadSize])
}

func hasOwner(encoded []byte) bool {
	return bytes.HasPrefix(encoded, []byte(genesisMagic)) || bytes.HasPrefix(encoded, []byte(version5Magic))
}

// DecodeGenesisOwner reads [Genesis.Owner] off the first GenesisHeadSize+KeySize bytes of a genesis file.
func DecodeGenesisOwner(encoded []byte) (Key, error) {
	if !hasOwner(encoded) {
		return Key{}, nil
	}
	d := newDecoder(encoded[min(len(encoded), GenesisHeadSize):])
	owner := d.key()
	if d.Failed() || !owner.Usable() {
		return Key{}, errDamagedGenesis
	}
	return owner, nil
}

// DecodeGenesis reverses Encode, and validates the result.
func DecodeGenesis(encoded []byte) (*Genesis, error) {
	return DecodeGenesisOn(encoded, func(n int, job func(int)) {
		for i := range n {
			job(i)
		}
	})
}

// DecodeGenesisOn is DecodeGenesis for millions of accounts. It has run call a job
// once for each number below n, in any order and perhaps at the same time.
func DecodeGenesisOn(encoded []byte, run func(n int, job func(int))) (*Genesis, error) {
	params, err := DecodeGenesisParams(encoded)
	if err != nil {
		return nil, err
	}
	owner, err := DecodeGenesisOwner(encoded)
	if err != nil {
		return nil, err
	}
	d := newDecoder(encoded[GenesisHeadSize:])
	if owner != (Key{}) {
		d.key()
	}
	version5 := bytes.HasPrefix(encoded, []byte(version5Magic))
	if version5 {
		d.Require(d.Byte() == version5Mark)
	}
	keys := uint64(d.uint32())
	opened := uint64(d.uint32())
	if d.Failed() || opened > keys || uint64(len(d.Rest())) != keys*allocationSize {
		return nil, errDamagedGenesis
	}
	g := &Genesis{
		Params:       params,
		Owner:        owner,
		Version5:     version5,
		Keys:         make([]Key, keys),
		BaseBalances: make([]Amount, keys),
		Balances:     make([]Amount, opened),
	}
	faults := make([]error, 1+(keys+allocationsPerJob-1)/allocationsPerJob)
	run(len(faults), func(job int) {
		if job == 0 { // the longest, so it starts first
			faults[job] = checkAllocations(encoded[GenesisHeadSize:], params.Allocations)
		} else {
			faults[job] = g.decodeAllocations(d.Rest(), (job-1)*allocationsPerJob)
		}
	})
	if err := cmp.Or(faults...); err != nil {
		return nil, err
	}
	return g, g.validate(nil)
}

var errDamagedGenesis = Malformed.With("the genesis accounts are damaged")

func checkAllocations(encoded []byte, want Hash) error {
	digest := sha256.New()
	digest.Write([]byte{tagAllocations})
	digest.Write(encoded)
	if Hash(digest.Sum(nil)) != want {
		return errDamagedGenesis
	}
	return nil
}

// decodeAllocations does one job's share of all the allocations, and checks their keys.
func (g *Genesis) decodeAllocations(all []byte, first int) error {
	d := newDecoder(all[first*allocationSize:])
	end := min(len(g.Keys), first+allocationsPerJob)
	for i := first; i < end; i++ {
		g.Keys[i] = d.key()
		g.BaseBalances[i] = d.amount()
		if balance := d.amount(); i < len(g.Balances) {
			g.Balances[i] = balance
		} else if balance != 0 {
			return Malformed.With("genesis account %d has a rollup balance but is not open", i)
		}
	}
	return checkUsable(g.Keys[first:end])
}
