package store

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
	ArchiveDir = "archive"
	IndexDir   = "index"
	BurnLogDir = "burns"
)

// Files is where a node keeps all that grows with the chain's age. A simulation
// gives only blocks, and gets nullifiers and an index in memory, and no burn log or receipts.
type Files struct {
	Blocks     Archive
	local      *archive.Archive // the same, unless they are a simulation's
	dir        string           // the node's; empty in a simulation
	Retention  Retention
	seams      *seams
	Nullifiers nullifiers.Config
	Index      *txindex.Index
	Burns      *burnlog.Log
	receipts   *ReceiptTables
	results    *OwnResults
	// Answers stands in for the index, if there is none. It is in memory unless it is set.
	Answers FirstAnswers
}

// OpenFiles opens those of a node's directory, and creates any that is missing.
func OpenFiles(dir string, indexCacheBytes int64, log *slog.Logger) (Files, error) {
	blocks, err := archive.Open(filepath.Join(dir, ArchiveDir))
	if err != nil {
		return Files{}, fmt.Errorf("opening the archive: %w", err)
	}
	seams, err := loadSeams(disk.Dir(dir))
	if err != nil {
		return Files{}, err
	}
	results, err := loadResults(disk.Dir(dir))
	if err != nil {
		return Files{}, err
	}
	burns, err := openBurnLog(dir, log)
	if err != nil {
		return Files{}, fmt.Errorf("opening the burn log: %w", err)
	}
	records, err := txindex.Open(vfs.Default, filepath.Join(dir, IndexDir), indexCacheBytes, log)
	if err != nil {
		return Files{}, errors.Join(err, burns.Close())
	}
	receipts, err := openReceiptTables(disk.Dir(dir), log)
	if err != nil {
		return Files{}, errors.Join(err, burns.Close(), records.Close())
	}
	scratch := nullifiers.Config{Scratch: nullifiers.TempFiles(dir)}
	return Files{
		Blocks:     blocks,
		local:      blocks,
		dir:        dir,
		seams:      seams,
		Nullifiers: scratch,
		Index:      records,
		Burns:      burns,
		receipts:   receipts,
		results:    results,
	}, nil
}

func openBurnLog(dir string, log *slog.Logger) (*burnlog.Log, error) {
	burns, err := burnlog.Open(disk.Dir(dir), BurnLogDir)
	if !errors.Is(err, burnlog.ErrDamaged) {
		return burns, err // as it is: the caller says what was being opened
	}
	log.Warn("the burn log is damaged, and will be made again", "error", err)
	if err := disk.Dir(dir).RemoveAll(BurnLogDir); err != nil {
		return nil, fmt.Errorf("removing the damaged burn log: %w", err)
	}
	return burnlog.Open(disk.Dir(dir), BurnLogDir)
}

// Close only spares the next start some work, so a failure is no reason to stop differently.
func (s *Files) Close(log *slog.Logger) {
	if err := errors.Join(s.Index.Close(), s.Burns.Close(), s.receipts.close()); err != nil {
		log.Warn("cannot close the index, the burn log or the receipts", "error", err)
	}
}
