package base

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/nullifiers"
	"github.com/kestrel-transit/kestrel/internal/base/txindex"
	"github.com/kestrel-transit/kestrel/internal/burnlog"
	"github.com/kestrel-transit/kestrel/internal/disk"
)

// The folders of a node's directory, beside the replica's files.
const (
	archiveDir = "archive"
	indexDir   = "index"
	burnLogDir = "burns"
)

// stores is where a node keeps all that grows with the chain's age. A simulation
// gives only blocks, and gets nullifiers and an index in memory, and no burn log or receipts.
type stores struct {
	blocks     Archive
	seams      *seams
	nullifiers nullifiers.Config
	index      *txindex.Index
	burns      *burnlog.Log
	receipts   *receiptTables
}

func openStores(dir string, indexCacheBytes int64, log *slog.Logger) (stores, error) {
	blocks, err := archive.Open(filepath.Join(dir, archiveDir))
	if err != nil {
		return stores{}, fmt.Errorf("opening the archive: %w", err)
	}
	seams, err := loadSeams(disk.Dir(dir))
	if err != nil {
		return stores{}, err
	}
	burns, err := openBurnLog(dir, log)
	if err != nil {
		return stores{}, fmt.Errorf("opening the burn log: %w", err)
	}
	records, err := txindex.Open(vfs.Default, filepath.Join(dir, indexDir), indexCacheBytes, log)
	if err != nil {
		return stores{}, errors.Join(err, burns.Close())
	}
	receipts, err := openReceiptTables(disk.Dir(dir), log)
	if err != nil {
		return stores{}, errors.Join(err, burns.Close(), records.Close())
	}
	scratch := nullifiers.Config{Scratch: nullifiers.TempFiles(dir)}
	return stores{
		blocks:     blocks,
		seams:      seams,
		nullifiers: scratch,
		index:      records,
		burns:      burns,
		receipts:   receipts,
	}, nil
}

func openBurnLog(dir string, log *slog.Logger) (*burnlog.Log, error) {
	burns, err := burnlog.Open(disk.Dir(dir), burnLogDir)
	if !errors.Is(err, burnlog.ErrDamaged) {
		return burns, err // as it is: the caller says what was being opened
	}
	log.Warn("the burn log is damaged, and will be made again", "error", err)
	if err := disk.Dir(dir).RemoveAll(burnLogDir); err != nil {
		return nil, fmt.Errorf("removing the damaged burn log: %w", err)
	}
	return burnlog.Open(disk.Dir(dir), burnLogDir)
}

// close only spares the next start some work, so a failure is no reason to stop differently.
func (s *stores) close(log *slog.Logger) {
	if err := errors.Join(s.index.Close(), s.burns.Close(), s.receipts.close()); err != nil {
		log.Warn("cannot close the index, the burn log or the receipts", "error", err)
	}
}

// syncIndexes comes before a snapshot, after which no restart executes its blocks again.
func (m *machine) syncIndexes() error {
	if m.burns == nil {
		return nil
	}
	m.indexer.flush()
	m.receipts.sync()
	return m.burns.sync()
}
