// Package cold keeps old segments of the chain away from the nodes, in archives that they may share.
//
// A segment is one file that never changes: its blocks' encodings, and then the offset at which each begins
// and the last ends, as big-endian u64. Its name has the hash of its last block, so every node writes the same
// bytes under the same name, and a chain or a history never takes another's.
//
// An archive is trusted for nothing, and so needs no checksum: a block is read only against its header.
package cold

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	offsetSize = 8
	tableSize  = (archive.SegmentBlocks + 1) * offsetSize
	// maxBlockSize is above the largest block that any genesis allows.
	maxBlockSize = 1 << 30
)

// ErrMissing means that an archive has no sound copy of a block. Any other failure may pass.
var ErrMissing = errors.New("the archive has no sound copy")

// errHidden is how S3 says that there is no such file to keys that may not list the bucket.
var errHidden = errors.New("access is denied: the file is absent, or the keys lack the right s3:GetObject")

// MayLack reports whether writing a copy may mend a read's failure.
func MayLack(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, errHidden) }

// Archive is a [Directory] or a [Bucket]. A file that is absent, or too short for a read, is ErrMissing or gives fewer bytes.
type Archive interface {
	fmt.Stringer
	// put makes or replaces a file, durably and in one step.
	put(name string, write func(io.Writer) error) error
	// settle makes a file durable, since another node may have written it, and drops it from this machine's cache.
	settle(name string) error
	// lasts fails if, when a file was last read, the archive said that it will delete it.
	lasts(name string) error
	tail(name string, length int64) ([]byte, error)
	section(name string, offset, length int64) (io.ReadCloser, error)
}

// Segment is one segment's file in one archive.
type Segment struct {
	Archive Archive
	Chain   protocol.Hash
	Last    protocol.Header
}

// First returns the height of its first block.
func (s *Segment) First() protocol.Height { return s.Last.Height + 1 - archive.SegmentBlocks }

func (s *Segment) name() string { return fmt.Sprintf("%012d-%v.blocks", s.First(), s.Last.Hash()) }

// Write makes or replaces the file.
func (s *Segment) Write(blockAt func(protocol.Height) (*protocol.Block, error)) error {
	err := s.Archive.put(s.name(), func(file io.Writer) error {
		out := bufio.NewWriterSize(file, disk.BytesPerSync)
		table := make([]byte, offsetSize, tableSize)
		var end uint64
		for height := s.First(); height <= s.Last.Height; height++ {
			block, err := blockAt(height)
			if err != nil {
				return err
			}
			written, err := out.Write(block.Encode())
			if err != nil {
				return fmt.Errorf("writing block %d: %w", height, err)
			}
			end += uint64(written)
			table = binary.BigEndian.AppendUint64(table, end)
		}
		return cmp.Or(disk.Bytes(table)(out), out.Flush())
	})
	if err != nil {
		return fmt.Errorf("writing %s: %w", s.name(), err)
	}
	return nil
}

// Block returns the block that has a header.
func (s *Segment) Block(header *protocol.Header) (*protocol.Block, error) {
	blocks, err := s.open(header.Height, header.Height)
	if err != nil {
		return nil, err
	}
	defer blocks.Close()
	return blocks.next(header)
}

// Check makes the file durable, and reads every block back from where it is kept.
func (s *Segment) Check(headerAt func(protocol.Height) (protocol.Header, error)) error {
	if err := s.Archive.settle(s.name()); err != nil {
		return err
	}
	blocks, err := s.open(s.First(), s.Last.Height)
	if err != nil {
		return err
	}
	defer blocks.Close()
	for height := s.First(); height <= s.Last.Height; height++ {
		header, err := headerAt(height)
		if err != nil {
			return err
		}
		if _, err := blocks.next(&header); err != nil {
			return err
		}
	}
	return cmp.Or(s.Archive.settle(s.name()), s.Lasts()) // nobody will want it soon
}

// Lasts fails if, at the last read, the archive said that it will delete the file. Until then the file can be read, but it is no copy to prune beside.
func (s *Segment) Lasts() error { return s.Archive.lasts(s.name()) }

// reader yields some consecutive blocks of a file.
type reader struct {
	io.ReadCloser
	chain protocol.Hash
	sizes []uint64 // of those that are left
}

// Find fails unless the file is there to stay, up to the table at its end. It costs one small read.
func (s *Segment) Find() error {
	_, _, _, err := s.locate(s.First(), s.Last.Height)
	return cmp.Or(err, s.Lasts())
}

// open costs two requests, however many blocks are to be read.
func (s *Segment) open(from, to protocol.Height) (*reader, error) {
	offset, length, sizes, err := s.locate(from, to)
	if err != nil {
		return nil, err
	}
	section, err := s.Archive.section(s.name(), offset, length)
	return &reader{ReadCloser: section, chain: s.Chain, sizes: sizes}, err
}

// locate reads from the table where some blocks are.
func (s *Segment) locate(from, to protocol.Height) (offset, length int64, sizes []uint64, err error) {
	badTable := fmt.Errorf("%w of the table in %s", ErrMissing, s.name())
	table, err := s.Archive.tail(s.name(), tableSize)
	if err != nil || len(table) != tableSize {
		return 0, 0, nil, cmp.Or(err, badTable)
	}
	offsetOf := func(height protocol.Height) uint64 {
		return binary.BigEndian.Uint64(table[(height-s.First())*offsetSize:])
	}
	for height := from; height <= to; height++ {
		size := offsetOf(height+1) - offsetOf(height)
		if size == 0 || size > maxBlockSize || offsetOf(height) > archive.SegmentBlocks*maxBlockSize {
			return 0, 0, nil, badTable
		}
		sizes = append(sizes, size)
	}
	return int64(offsetOf(from)), int64(offsetOf(to+1) - offsetOf(from)), sizes, nil
}

func (r *reader) next(header *protocol.Header) (*protocol.Block, error) {
	size := r.sizes[0]
	r.sizes = r.sizes[1:]
	encoded, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if !errors.Is(err, io.ErrUnexpectedEOF) { // which is a broken connection, since a short file just ends
		err = blame(err)
	}
	if err != nil {
		return nil, fmt.Errorf("reading block %d: %w", header.Height, err)
	}
	block, err := protocol.DecodeBlock(r.chain, encoded)
	if err != nil || block.Header != *header || uint64(len(encoded)) != size {
		return nil, fmt.Errorf("%w of block %d", ErrMissing, header.Height)
	}
	return block, nil
}

func blame(err error) error {
	if disk.IsDamage(err) {
		return fmt.Errorf("%w: %v", ErrMissing, err)
	}
	return err
}
