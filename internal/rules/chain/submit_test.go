package chain

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestSendingAgainGetsTheFirstAnswer(t *testing.T) {
	c := newTestChain(t, 2, shares(8))
	tx := c.send(protocol.KindPay, 1, 0, far) // which no rule stops from being queued twice
	for attempt := range 2 {
		_, _, isNew := c.Precheck(tx)
		result, waiting, _ := c.Submit(tx)
		if isNew != (attempt == 0) || !waiting || c.NextBlockTxs() != 1 {
			t.Fatalf("attempt %d is new: %v, and gets %+v with %d waiting", attempt, isNew, result, c.NextBlockTxs())
		}
	}
	first := c.mine(t).Results[0]
	if again, waiting, _ := c.Submit(tx); waiting || again != first {
		t.Errorf("the first answer is %+v, and the second %+v", first, again)
	}
}

func TestPrecheckKnowsWhatThePoolWouldRefuse(t *testing.T) {
	c := newTestChain(t, 1, shares(8))
	c.Submit(c.claim(0, 5, false, 1))
	if result, _, admissible := c.Precheck(c.claim(0, 5, false, 2)); admissible || !errors.Is(result.Err, protocol.QuotaExceeded) {
		t.Errorf("a rival claim gets %v", result.Err)
	}
}

func TestAReorgQueuesNoRequestTwice(t *testing.T) {
	c := newTestChain(t, 2, shares(8))
	tx := c.send(protocol.KindPay, 1, 0, far)
	c.Submit(tx)
	c.mine(t)
	update, err := c.Reorg(&Reorg{Depth: 1, Inject: []*protocol.Tx{tx, tx}}, 0, c.settled)
	if err != nil || !slices.Equal(update.Added[0].Txs, []*protocol.Tx{tx}) {
		t.Errorf("the new block has %d transactions: %v", len(update.Added[0].Txs), err)
	}
}

func TestNoBlockIsMadeOnAMissingOrInsolventSettlement(t *testing.T) {
	errLate := errors.New("settlement has stopped")
	for want, settled := range map[error]Settled{
		errLate: func(protocol.Height) (protocol.Commitment, error) { return protocol.Commitment{}, errLate },
		bridge.ErrBroken: func(h protocol.Height) (protocol.Commitment, error) {
			return protocol.Commitment{Height: h, Supply: 1}, nil
		},
	} {
		if _, err := newTestChain(t, 1, shares(8)).Mine(0, 0, settled); !errors.Is(err, want) {
			t.Errorf("mining gives %v, not %v", err, want)
		}
		if _, err := newTestChain(t, 1, shares(8)).Reorg(&Reorg{Depth: 1, Growth: 1}, 0, settled); !errors.Is(err, want) {
			t.Errorf("a reorg gives %v, not %v", err, want)
		}
	}
}
