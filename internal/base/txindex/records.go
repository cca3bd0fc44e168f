package txindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The first byte of a key says what the record is. A value is a list of varints.
const (
	prefixReach   = 'a' //                             -> format, height, burns, paidBelow
	prefixBurn    = 'b' // recipient's name, burn index -> nothing; an unpaid burn that is no exit
	prefixExit    = 'e' // recipient's name, burn index -> nothing; an unpaid exit
	prefixPayout  = 'p' // burn index                   -> height, tag, the claim's fingerprint
	prefixRequest = 'r' // the ID's name                -> height, queue index
	prefixSent    = 's' // the name of sender and recipient, burn index -> nothing; each record of prefixBurn again

	// format changes with any of the above. An index of another format is made again.
	format = 2

	// nameSize is how much of a hash stands for an ID or a key. To be taken for
	// somebody else's request or account takes a second preimage of 128 bits.
	nameSize = 16
)

// Request is where a transfer, deposit, forced request or exit is.
type Request struct {
	ID protocol.Hash
	chain.Inclusion
}

// Payout is the claim that was paid for a burn.
type Payout struct {
	chain.Payout
	Fingerprint uint64 // of the claim's ID
}

// Fingerprint tells a claim that is sent again from another one for the same burn.
func Fingerprint(id protocol.Hash) uint64 { return uint64(binary.BigEndian.Uint32(id[:])) }

// Burn is as much of a burn as it takes to list it.
type Burn struct {
	Index     protocol.BurnIndex
	Sender    protocol.AccountIndex
	Recipient protocol.Key
	Exit      bool
}

// Claim is a burn and its payout.
type Claim struct {
	Burn   Burn
	Payout Payout
}

// Block is what the index takes from a fixed block.
type Block struct {
	Height   protocol.Height
	Requests []Request
	Claims   []Claim
}

// Extract returns what the index takes from a block.
func Extract(block *protocol.Block) *Block {
	digest := chain.DigestOf(block)
	extract := &Block{
		Height:   block.Height,
		Requests: make([]Request, len(digest.Requests)),
		Claims:   make([]Claim, 0, len(digest.Claims)),
	}
	for i, request := range digest.Requests {
		extract.Requests[i] = Request{ID: request.ID, Inclusion: chain.Inclusion{Height: block.Height, QueueIndex: request.QueueIndex}}
	}
	for _, tx := range block.Txs {
		if claim := tx.Claim; claim != nil {
			extract.Claims = append(extract.Claims, Claim{
				Burn:   Burn{Index: claim.Index, Sender: claim.Burn.Sender, Recipient: claim.Burn.Recipient, Exit: claim.Burn.Exit},
				Payout: Payout{Payout: chain.Payout{Height: block.Height, Tag: claim.Tag}, Fingerprint: Fingerprint(tx.ID)},
			})
		}
	}
	return extract
}

// key has room for the longest key, so that a block's keys are one allocation.
type key struct {
	size  uint8
	bytes [1 + nameSize + 8]byte
}

func (k *key) slice() []byte { return k.bytes[:k.size] }

func newKey(prefix byte) key {
	k := key{size: 1}
	k.bytes[0] = prefix
	return k
}

// named hashes even what is a hash already, or a caller could match a name by changing its tail.
func (k key) named(what []byte) key {
	hash := sha256.Sum256(what)
	k.size += uint8(copy(k.bytes[k.size:], hash[:nameSize]))
	return k
}

func (k key) numbered(index protocol.BurnIndex) key {
	binary.BigEndian.PutUint64(k.bytes[k.size:], uint64(index))
	k.size += 8
	return k
}

func requestKey(id protocol.Hash) key        { return newKey(prefixRequest).named(id[:]) }
func payoutKey(index protocol.BurnIndex) key { return newKey(prefixPayout).numbered(index) }

// listKey is what the keys of one recipient's exits, or of its other burns, start with.
func listKey(recipient protocol.Key, exits bool) key {
	if exits {
		return newKey(prefixExit).named(recipient[:])
	}
	return newKey(prefixBurn).named(recipient[:])
}

// sentListKey is what the keys of one account's burns to one recipient start with. Nobody else can add to that list.
func sentListKey(sender protocol.AccountIndex, recipient protocol.Key) key {
	return newKey(prefixSent).named(binary.BigEndian.AppendUint32(recipient[:], uint32(sender)))
}

// comparer has Pebble's filters hold the list of an exit instead of its whole key, so
// that the look which every leaving rider takes skips the files that have nothing of hers.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "kestrel.txindex"
	c.Split = func(key []byte) int {
		if len(key) > 1+nameSize && key[0] == prefixExit {
			return 1 + nameSize
		}
		return len(key)
	}
	return &c
}()

// appendChanges adds the changes that put a burn in each of its lists, or take it out of them.
func (b *Burn) appendChanges(changes []change, paid bool) []change {
	changes = append(changes, change{key: listKey(b.Recipient, b.Exit).numbered(b.Index), delete: paid})
	if b.Exit {
		return changes
	}
	return append(changes, change{key: sentListKey(b.Sender, b.Recipient).numbered(b.Index), delete: paid})
}

// burnIndexOf reads the end of a key that was numbered.
func burnIndexOf(key []byte) protocol.BurnIndex {
	return protocol.BurnIndex(binary.BigEndian.Uint64(key[len(key)-8:]))
}

func appendNumbers(value []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		value = binary.AppendUvarint(value, number)
	}
	return value
}

// get fills numbers from a key's value, if there is one.
func get(db pebble.Reader, k key, numbers []uint64) (found bool, err error) {
	value, closer, err := db.Get(k.slice())
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("reading key %x: %w", k.slice(), err)
	}
	defer closer.Close()
	for i := range numbers {
		number, size := binary.Uvarint(value)
		if size <= 0 {
			return false, fmt.Errorf("the value of key %x is cut short", k.slice())
		}
		numbers[i] = number
		value = value[size:]
	}
	return true, nil
}

func (r *Reach) encode() []byte {
	return appendNumbers(nil, format, uint64(r.Height), uint64(r.Burns), uint64(r.paidBelow))
}

func readReach(db pebble.Reader) (Reach, error) {
	var numbers [4]uint64
	found, err := get(db, newKey(prefixReach), numbers[:])
	if !found {
		return Reach{}, err
	}
	if numbers[0] != format {
		return Reach{}, fmt.Errorf("the index has format %d, not %d", numbers[0], format)
	}
	return Reach{
		Height:    protocol.Height(numbers[1]),
		Burns:     protocol.BurnIndex(numbers[2]),
		paidBelow: protocol.BurnIndex(numbers[3]),
	}, nil
}
