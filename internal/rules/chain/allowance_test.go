package chain

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// C5. Each account sends all that the mempool takes, before every block. The lane is a 64th of the default, and so is the crowd.
func TestAFewAccountsCannotFillTheForcedLaneForEver(t *testing.T) {
	const crowd, burst, refill, blocks = 5, 4096, 16, 320
	c := newTestChain(t, crowd+1, shares(protocol.DefaultSpace.Forced/64))
	var nonce protocol.Nonce
	flood := func() {
		for from := range crowd {
			for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindBurn} {
				for waiting := true; waiting; nonce++ {
					_, waiting, _ = c.Submit(c.send(kind, from, nonce, far))
				}
			}
		}
	}
	for range blocks {
		flood()
		c.mine(t)
		if c.height()%100 == 0 { // a restart gives nobody anything back
			snapshot := codec.Encode(c.Snapshot())
			if err := codec.Decode(snapshot, func(r *codec.Reader) { c.Chain = Read(r, c.genesis, c.paid) }); err != nil {
				t.Fatal(err)
			}
		}
	}
	const least, most = 2 * crowd * (burst + blocks/refill - 1), 2 * crowd * (burst + blocks/refill)
	if queued := c.Tip().Head().Queue.Length; queued < least || queued > most {
		t.Errorf("%d accounts queued %d requests in %d blocks, and not %d to %d", crowd, queued, blocks, least, most)
	}
	if waited := c.blocksUntilMined(t, c.send(protocol.KindPay, crowd, 0, far), flood); waited > 1 {
		t.Errorf("another account's payment took %d blocks", waited)
	}
}

// The operator can use up a rider's allowance of payments, if it holds enough that she has signed.
func TestAnAccountWithNoAllowanceOfPaymentsIsNotShutOut(t *testing.T) {
	c := newTestChain(t, 1, func(*protocol.Params) {})
	var next *protocol.Tx
	for nonce := protocol.Nonce(0); ; nonce++ {
		next = c.send(protocol.KindPay, 0, nonce, far)
		result, _, _ := c.Submit(next)
		if errors.Is(result.Err, protocol.QuotaExceeded) && c.Waiting() == 0 {
			break
		}
		if result.Err != nil {
			c.mine(t)
		}
		if nonce == 10_000 {
			t.Fatal("her allowance has no end")
		}
	}
	wayOut := []*protocol.Tx{c.send(protocol.KindBurn, 0, 1<<20, far), c.exit(0, c.height())}
	for _, tx := range wayOut {
		c.Submit(tx)
	}
	if !slices.Equal(c.mine(t).Added[0].Txs, wayOut) {
		t.Error("her burn and her exit are not in the next block")
	}
	if waited := c.blocksUntilMined(t, next, func() {}); waited > 16 {
		t.Errorf("her next payment took %d blocks", waited)
	}
}
