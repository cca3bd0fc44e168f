package replay

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// An export is the magic line and then records, each a 64-bit big-endian length
// and that many bytes: the genesis, every block from 1, an empty record, and the
// last block's hash. Without that ending, a file cut short would look whole.
const exportMagic = "kestrel export 1\n"

// Exporter writes a chain to a file. Close reports the first error.
type Exporter struct{ out *bufio.Writer }

// NewExporter starts an export.
func NewExporter(w io.Writer, genesis *protocol.Genesis) *Exporter {
	e := &Exporter{bufio.NewWriter(w)}
	_, _ = e.out.WriteString(exportMagic) // the writer remembers
	_ = e.record(genesis.Encode())
	return e
}

// Add writes the next block.
func (e *Exporter) Add(block *protocol.Block) error { return e.record(block.Encode()) }

// Close ends the export, given the hash of its last block.
func (e *Exporter) Close(last protocol.Hash) error {
	_ = e.record(nil)
	_ = e.record(last[:])
	return e.out.Flush()
}

func (e *Exporter) record(b []byte) error {
	_, _ = e.out.Write(binary.BigEndian.AppendUint64(nil, uint64(len(b))))
	_, err := e.out.Write(b)
	if err != nil {
		return fmt.Errorf("writing the export: %w", err)
	}
	return nil
}

// File is an export being read.
type File struct {
	Genesis *account.Genesis
	in      *bufio.Reader
}

// Open reads an export as far as its first block.
func Open(r io.Reader) (*File, error) {
	f := &File{in: bufio.NewReader(r)}
	magic := make([]byte, len(exportMagic))
	if _, err := io.ReadFull(f.in, magic); err != nil || string(magic) != exportMagic {
		return nil, protocol.Malformed.With("this is not a file from `kestrel replay --export`")
	}
	encoded, err := f.record()
	if err != nil {
		return nil, err
	}
	f.Genesis, err = account.DecodeGenesis(encoded, parallel.EveryCore())
	if err != nil {
		return nil, Mismatch.With("the genesis is damaged: %v", err)
	}
	return f, nil
}

// Blocks yields the blocks up to limit. It may be ranged over only once.
func (f *File) Blocks(limit protocol.Height) iter.Seq[Load] {
	return func(yield func(Load) bool) {
		for height := protocol.Height(1); height <= limit; height++ {
			encoded, err := f.record()
			if err == nil && len(encoded) == 0 {
				return
			}
			load := func(context.Context) (*protocol.Block, error) {
				if err != nil {
					return nil, err
				}
				block, err := protocol.DecodeBlock(f.Genesis.Chain, encoded)
				if err != nil {
					return nil, Mismatch.With("block %d is damaged: %v", height, err)
				}
				return block, nil
			}
			if !yield(load) || err != nil {
				return
			}
		}
	}
}

// CheckEnd checks what follows the blocks, once all of them have been read.
func (f *File) CheckEnd(last protocol.Hash) error {
	found, err := f.record()
	if err != nil {
		return err
	}
	if !bytes.Equal(found, last[:]) {
		return Mismatch.With("the file does not end with the hash of its last block")
	}
	if _, err := f.in.ReadByte(); !errors.Is(err, io.EOF) {
		return Mismatch.With("the file goes on after its end")
	}
	return nil
}

func (f *File) record() ([]byte, error) {
	const step = 64 << 20 // allocate no more than this on the word of a length
	var length [8]byte
	_, err := io.ReadFull(f.in, length[:])
	var record []byte
	for left := binary.BigEndian.Uint64(length[:]); left > 0 && err == nil; left -= min(left, step) {
		start := len(record)
		record = append(record, make([]byte, min(left, step))...)
		_, err = io.ReadFull(f.in, record[start:])
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, Mismatch.With("the file is cut short")
	}
	if err != nil {
		return record, fmt.Errorf("reading the export: %w", err)
	}
	return record, nil
}
