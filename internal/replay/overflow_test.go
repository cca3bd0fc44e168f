package replay

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// An export from a stranger is a mismatch, and no panic. Its deposits need not even be signed.
func TestAnExportWhoseDepositsOverflowIsAMismatch(t *testing.T) {
	genesis := &protocol.Genesis{Params: protocol.Params{
		Sequencer: protocol.NewSigner([32]byte{1}).Key(),
		BlockTime: protocol.DefaultBlockTime,
		Deadline:  protocol.DefaultDeadline,
		Space:     protocol.DefaultSpace,
		Depths:    protocol.StandardDepths,
	}}
	genesis.Seal()
	chain := genesis.Params.Chain()
	block := &protocol.Block{Header: protocol.Header{Height: 1}}
	for nonce := range protocol.Nonce(2) {
		deposit := protocol.Request{Kind: protocol.KindDeposit, To: protocol.Key{1, 2, 3}, Amount: math.MaxUint64, Nonce: nonce}
		tx, err := protocol.DecodeTx(chain, deposit.Encode(chain))
		must(t, err)
		block.Txs = append(block.Txs, tx)
	}
	block.TxHash = protocol.TxHash(block.Txs)
	var file bytes.Buffer
	exporter := NewExporter(&file, genesis)
	must(t, errors.Join(exporter.Add(block), exporter.Close(block.Hash())))

	audit := &Audit{To: everything}
	from, err := audit.fromFile(&file)
	must(t, err)
	_, err = audit.check(t.Context(), from, func(*protocol.Block) error { return nil })
	if !errors.Is(err, Mismatch) {
		t.Errorf("got %v, want a mismatch", err)
	}
}
