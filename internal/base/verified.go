package base

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	verifiedFile   = "checked"
	checkedVersion = 1
	checkedSize    = 1 + 8 + 8 + 4 // the version, the two heights and a checksum
)

// checked is a run of fixed blocks in which this node has found every signature
// good. A restart settles again all that came since the snapshot, and signatures
// would be most of that work. A fixed block never changes, so the note holds for
// ever; it needs no sync, since a copy that is old, torn or missing only costs time.
type verifiedRange struct {
	path     string          // empty to remember nothing
	from, to protocol.Height // from is in the run, and to is not
}

func loadVerified(path string) verifiedRange {
	note, _ := os.ReadFile(path)
	if len(note) != checkedSize {
		return verifiedRange{path: path}
	}
	c := verifiedRange{path: path, from: protocol.Height(binary.BigEndian.Uint64(note[1:])), to: protocol.Height(binary.BigEndian.Uint64(note[9:]))}
	if !slices.Equal(c.encode(), note) {
		return verifiedRange{path: path}
	}
	return c
}

func (c *verifiedRange) encode() []byte {
	note := binary.BigEndian.AppendUint64([]byte{checkedVersion}, uint64(c.from))
	note = binary.BigEndian.AppendUint64(note, uint64(c.to))
	return binary.BigEndian.AppendUint32(note, crc32.ChecksumIEEE(note))
}

func (c *verifiedRange) has(height protocol.Height) bool { return c.from <= height && height < c.to }

// settle is engine.Settle, which asks verify only about a block outside the run.
func (c *verifiedRange) settle(engine *settlement.Engine, block *protocol.Block, verify settlement.SignatureVerifier, observe settlement.Observer) (protocol.Commitment, error) {
	known := c.has(block.Height)
	clean := true
	commitment, err := engine.Settle(block, func(state *rollup.State, batch *protocol.Tx) (forged []bool) {
		if !known {
			forged = verify(state, batch)
			clean = clean && !slices.Contains(forged, true)
		}
		return forged
	}, observe)
	if err == nil && clean && block.Height >= c.to {
		c.add(block.Height)
	}
	return commitment, err
}

func (c *verifiedRange) add(height protocol.Height) {
	if height != c.to { // what lies between held a forgery, or came in a snapshot
		c.from = height
	}
	c.to = height + 1
	if c.path == "" {
		return
	}
	if file, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.Write(c.encode())
		_ = file.Close()
	}
}
