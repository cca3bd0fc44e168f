package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"path/filepath"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/protocol"
)

const exportFile = "chain.bin"

// export writes the chain as `kestrel replay --export` does, but without checking
// it first: a chain that breaks a rule is the one most worth keeping.
func (r *run) export(ctx context.Context) error {
	r.enter("exporting the chain")
	asking, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	blocks, _, err := replay.BaseChain(asking, r.Base, math.MaxUint64)
	if err != nil {
		return fmt.Errorf("reading the base chain: %w", err)
	}
	return disk.WriteFile(filepath.Join(r.Out, exportFile), func(w io.Writer) error {
		exporter := replay.NewExporter(w, r.History.Genesis.Genesis)
		var last protocol.Hash // the clock never starts before block 1
		for load := range blocks {
			asking, cancel := context.WithTimeout(ctx, r.Timeout)
			block, err := load(asking)
			cancel()
			if err != nil {
				return err
			}
			if err := exporter.Add(block); err != nil {
				return fmt.Errorf("exporting block %d: %w", block.Height, err)
			}
			last = block.Hash()
		}
		return exporter.Close(last)
	})
}
