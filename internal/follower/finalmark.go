package follower

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	finalMarkFile = "final"
	// The file is a height, a block's hash and their checksum. It is less than a sector, and is overwritten in place.
	finalMarkSize = 8 + len(protocol.Hash{}) + crc32.Size
	// finalMarkRest spares the disk when blocks come fast, as they do while a follower catches up.
	finalMarkRest = time.Second
)

// blockID names a block.
type blockID struct {
	height protocol.Height
	hash   protocol.Hash
}

func idOf(header *protocol.Header) blockID { return blockID{header.Height, header.Hash()} }

func (b blockID) errLost() error {
	return fmt.Errorf("%w: the base chain has lost final blocks, block %d among them", ErrDiverged, b.height)
}

// finalMark is the newest block that this follower has called final. After a kill the checkpoint is older
// than that, and so cannot show that the base chain has lost it (journal/bugs/N121). Any goroutine may use it.
type finalMark struct {
	file    disk.File
	written chan struct{}

	mu      sync.Mutex
	block   blockID
	inDoubt bool // it is from an earlier run, and has yet to be found on the chain
}

func openFinalMark(dir disk.FS, log *slog.Logger) (*finalMark, error) {
	file, err := dir.OpenOrCreate(finalMarkFile)
	if err != nil {
		return nil, fmt.Errorf("opening the record of the last final block: %w", err)
	}
	m := &finalMark{file: file, written: make(chan struct{}, 1)}
	record := make([]byte, finalMarkSize)
	size, err := file.ReadAt(record, 0)
	body := record[:finalMarkSize-crc32.Size]
	switch {
	case size == finalMarkSize && crc32.ChecksumIEEE(body) == binary.BigEndian.Uint32(record[len(body):]):
		m.block = blockID{protocol.Height(binary.BigEndian.Uint64(body)), protocol.Hash(body[8:])}
		m.inDoubt = true
	case size > 0 || !errors.Is(err, io.EOF):
		log.Warn("the record of the last final block is damaged; going by the checkpoint", "error", err)
	}
	err = dir.Sync()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("creating the record of the last final block: %w", err), file.Close())
	}
	return m, nil
}

// doubted returns the block, if the chain has yet to be asked for it.
func (m *finalMark) doubted() (block blockID, inDoubt bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.block, m.inDoubt
}

// advance takes a final block of the chain, before anyone is told of it. It fails if the mark
// names another of that height. A mark that is in doubt stays until it has been compared.
func (m *finalMark) advance(block blockID) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case block == m.block:
		m.inDoubt = false
		return nil
	case block.height == m.block.height:
		return m.block.errLost()
	case block.height < m.block.height || m.inDoubt:
		return nil
	}
	record := binary.BigEndian.AppendUint64(nil, uint64(block.height))
	record = append(record, block.hash[:]...)
	record = binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
	_, err := m.file.WriteAt(record, 0)
	if err != nil {
		return fmt.Errorf("recording that block %d is final: %w", block.height, err)
	}
	m.block = block
	await.Wake(m.written)
	return nil
}

// keepSynced makes each mark outlast a power cut too, until ctx ends. No block waits for that.
func (m *finalMark) keepSynced(ctx context.Context) error {
	for {
		select {
		case <-m.written:
		case <-ctx.Done():
			return nil
		}
		err := m.file.Sync()
		if err != nil {
			return fmt.Errorf("syncing the record of the last final block: %w", err)
		}
		await.Sleep(ctx, finalMarkRest)
	}
}

func (m *finalMark) close() error { return errors.Join(m.file.Sync(), m.file.Close()) }
