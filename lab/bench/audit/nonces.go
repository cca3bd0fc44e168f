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
	if h.DrawsLate(row) {
		return protocol.NewOrder(protocol.Height(h.drawn[row].Load()), drawOf(r.From)+h.counts[row]).Try(0)
	}
	height := protocol.Height(r.At() / h.BlockTime())
	return protocol.NewOrder(h.OrdersFrom+height-height%wallets.RunLife, drawOf(r.From)+h.counts[row]).Try(0)
}

// A deposit that opens an account closes the orders below its own height, which is not known when the clock starts.
func (h *History) opensLater(r *workload.Row) bool {
	return uint64(r.From) >= h.Accounts && r.Kind.TakesNonce() && r.Kind != workload.Deposit
}

// DrawsLate reports whether a row's order must be drawn as it is sent.
func (h *History) DrawsLate(row int) bool {
	return h.drawn != nil && h.Rows[row].Kind.Presigned() && h.opensLater(&h.Rows[h.Original(row)])
}

// Draw fixes the order of such a row, unless a repeat of it has. A tap's is of the next block. A forced
// request may follow its account's deposit at once, so its order is above all that this can close.
func (h *History) Draw(row int, tip protocol.Height) {
	row = h.Original(row)
	height := tip + 1
	if !h.Rows[row].Kind.AtGate() {
		height = tip + (protocol.FinalityDepth+protocol.OrderLead)/2
	}
	h.drawn[row].CompareAndSwap(0, uint64(height))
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
