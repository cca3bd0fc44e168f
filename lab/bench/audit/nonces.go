package audit

import (
	wallets "github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Nonce returns what the bytes of a row carry. Each row is a purchase of its own, and so try 0 of its order. As a
// wallet does, a sender draws an order once in wallets.RunLife blocks, at a height that is too low, and counts on from it.
func (h *History) Nonce(row int) protocol.Nonce {
	r := &h.Rows[row]
	// A deposit that opens an account closes the orders below its own height, which is not known when the rows are signed.
	opensLater := uint64(r.From) >= h.Accounts && r.Kind != workload.Deposit
	if !h.Orders || opensLater {
		return protocol.Nonce(h.counts[row])
	}
	height := protocol.Height(r.At() / h.BlockTime())
	return protocol.NewOrder(height-height%wallets.RunLife, drawOf(r.From)+h.counts[row]).Try(0)
}

// countOf reverses Nonce, for a sender's slot.
func countOf(slot uint32, nonce protocol.Nonce) uint64 {
	if !nonce.IsTry() {
		return uint64(nonce)
	}
	return (uint64(nonce)/protocol.Tries - uint64(drawOf(slot))) % protocol.OrderNumbers
}

// drawOf stands for a wallet's random number. Every load generator gets the same, and it leaves room to count.
func drawOf(slot uint32) uint32 { return slot * 0x9e3779b1 % (protocol.OrderNumbers / 2) }
