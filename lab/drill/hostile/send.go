package hostile

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const pollInterval = 20 * time.Millisecond

// rawClients reaches the base nodes without the client library, which would hold back
// an oversized transaction and hide a full pool behind its retries.
type rawClients struct {
	stubs []kestrelv1.BaseServiceClient
	turn  atomic.Uint64
	close func()
}

func newRawClients(addresses []string) *rawClients {
	caller := rpc.Caller(rpc.NewTransport(nil))
	d := &rawClients{close: caller.CloseIdleConnections}
	for _, address := range addresses {
		d.stubs = append(d.stubs, kestrelv1.NewBaseServiceClient(caller, rpc.URL(address)))
	}
	return d
}

type answer struct {
	code   protocol.Code
	height protocol.Height
}

// wait says how far a call follows its transactions.
type wait bool

const (
	forPool  wait = false
	forBlock wait = true
)

// send makes one call, and repeats it only while the call as a whole fails or an
// outcome is unknown. It may be called from any goroutine.
func (h *attackRun) send(until wait, txs ...[]byte) []answer {
	answers := make([]answer, len(txs))
	for more := h.going(); more; more = h.pause(pollInterval) {
		stub := h.rawClients.stubs[h.rawClients.turn.Add(1)%uint64(len(h.rawClients.stubs))]
		response, err := stub.Submit(h.ctx, &kestrelv1.SubmitRequest{Transactions: txs, NoWait: until == forPool})
		if err = rpc.FromWire(err); err != nil {
			h.require(protocol.CodeOf(err).Class() != protocol.Refused, "a whole call was refused: %v", err)
			continue
		}
		for i, result := range response.Results {
			answers[i] = answer{protocol.CodeOf(rpc.Err(result.Failure)), protocol.Height(result.Height)}
		}
		if !slices.ContainsFunc(answers, func(a answer) bool { return a.code == protocol.OutcomeUnknown }) {
			break
		}
	}
	return answers
}

// attempt is a transaction, and the attack that it belongs to.
type attempt struct {
	*Attack
	tx []byte
}

func (a *Attack) with(txs ...[]byte) (attempts []attempt) {
	for _, tx := range txs {
		attempts = append(attempts, attempt{a, tx})
	}
	return attempts
}

// try sends attempts in one call, so that they meet the same pool in this order,
// and judges each. It returns the height of the last, if a block took it.
func (h *attackRun) try(until wait, groups ...[]attempt) protocol.Height {
	attempts := slices.Concat(groups...)
	txs := make([][]byte, len(attempts))
	for i, a := range attempts {
		txs[i] = a.tx
	}
	answers := h.send(until, txs...)
	for i, a := range attempts {
		a.Tries++
		if h.going() {
			h.judge(a.Attack, answers[i].code)
		}
	}
	return answers[len(answers)-1].height
}

// step is an operation of a batch, and the attack that its receipt belongs to.
type step struct {
	*Attack // nil for an advance
	protocol.Op
}

func advance(clock protocol.Height) step { return step{Op: protocol.Advance(clock)} }

func (a *Attack) by(o order) step { return step{a, o.op()} }

// carry returns the step of an order that must succeed, and enters it in the books.
func (h *attackRun) carry(o order) step {
	h.books.enter(o)
	return honest("an honest " + o.Kind.String()).by(o)
}

func (h *attackRun) seal(parent protocol.BatchRef, queue protocol.QueueMark, steps ...step) *protocol.Tx {
	builder := protocol.NewBatchBuilder(0)
	for i := range steps {
		builder.Add(&steps[i].Op)
	}
	return builder.Seal(h.genesis.Chain, h.key, parent, queue)
}

// next seals the operator's next batch, and notes the receipts that it must give.
func (h *attackRun) next(steps ...step) []byte {
	batch := h.seal(h.head, h.queue, steps...)
	h.head = batch.BatchRef()
	for _, step := range steps {
		if step.Attack != nil {
			step.Tries++
			h.replay.posted = append(h.replay.posted, step.Attack)
		}
	}
	return batch.Encoded
}

// post returns the height of the block that takes the operator's next batch.
func (h *attackRun) post(steps ...step) protocol.Height {
	return h.try(forBlock, honest("a well-formed batch").with(h.next(steps...)))
}

// queued notes the receipt that a queue entry must get, and returns its transaction.
func (h *attackRun) queued(attack *Attack, o order) []byte {
	attack.Tries++
	h.replay.queued[o.ID(h.genesis.Chain)] = attack
	return h.encode(o)
}

func (h *attackRun) tip() protocol.Header {
	_, tip, err := h.base.Chain(h.ctx)
	h.check(err)
	return tip
}

func (h *attackRun) header(height protocol.Height) protocol.Header {
	header, err := h.base.Header(h.ctx, height)
	h.check(err)
	return header
}

// queueAt returns the true mark of the queue after a block.
func (h *attackRun) queueAt(height protocol.Height) protocol.QueueMark { return h.header(height).Queue }

// await lets the chain reach a height at its own pace.
func (h *attackRun) await(height protocol.Height) {
	for h.tip().Height < height && h.pause(pollInterval) {
	}
}

// skipTo fast-forwards the chain to a height, or a block or two beyond. The new blocks
// take nothing from the pool.
func (h *attackRun) skipTo(height protocol.Height) {
	for tip := h.tip().Height; tip < height && h.going(); tip = h.tip().Height {
		_, err := h.base.Reorg(h.ctx, client.Reorg{Depth: 1, Growth: min(height-tip, protocol.MaxReorgGrowth)})
		h.check(err)
	}
}
