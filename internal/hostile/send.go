package hostile

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/api"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const pollInterval = 20 * time.Millisecond

// doors reaches the base nodes without the client library, which would hold back
// an oversized transaction and hide a full pool behind its retries.
type doors struct {
	stubs []kestrelv1.BaseServiceClient
	turn  atomic.Uint64
	close func()
}

func newDoors(addresses []string) *doors {
	caller := &http.Client{Transport: api.NewTransport(nil)}
	d := &doors{close: caller.CloseIdleConnections}
	for _, address := range addresses {
		d.stubs = append(d.stubs, kestrelv1.NewBaseServiceClient(caller, api.URL(address)))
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
func (s *siege) send(until wait, txs ...[]byte) []answer {
	answers := make([]answer, len(txs))
	for more := s.going(); more; more = s.pause(pollInterval) {
		stub := s.doors.stubs[s.doors.turn.Add(1)%uint64(len(s.doors.stubs))]
		response, err := stub.Submit(s.ctx, &kestrelv1.SubmitRequest{Transactions: txs, NoWait: until == forPool})
		if err = api.FromWire(err); err != nil {
			s.require(protocol.CodeOf(err).Class() != protocol.Refused, "a whole call was refused: %v", err)
			continue
		}
		for i, result := range response.Results {
			answers[i] = answer{protocol.CodeOf(api.Err(result.Failure)), protocol.Height(result.Height)}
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
func (s *siege) try(until wait, groups ...[]attempt) protocol.Height {
	attempts := slices.Concat(groups...)
	txs := make([][]byte, len(attempts))
	for i, a := range attempts {
		txs[i] = a.tx
	}
	answers := s.send(until, txs...)
	for i, a := range attempts {
		if a.Tries++; s.going() {
			s.judge(a.Attack, answers[i].code)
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
func (s *siege) carry(o order) step {
	s.books.enter(o)
	return honest("an honest " + o.Kind.String()).by(o)
}

func (s *siege) seal(parent protocol.BatchRef, queue protocol.QueueMark, steps ...step) *protocol.Tx {
	builder := protocol.NewBatchBuilder(0)
	for i := range steps {
		builder.Add(&steps[i].Op)
	}
	return builder.Seal(s.genesis.Chain, s.key, parent, queue)
}

// next seals the operator's next batch, and notes the receipts that it must give.
func (s *siege) next(steps ...step) []byte {
	batch := s.seal(s.head, s.queue, steps...)
	s.head = batch.BatchRef()
	for _, step := range steps {
		if step.Attack != nil {
			step.Tries++
			s.replay.posted = append(s.replay.posted, step.Attack)
		}
	}
	return batch.Encoded
}

// post returns the height of the block that takes the operator's next batch.
func (s *siege) post(steps ...step) protocol.Height {
	return s.try(forBlock, honest("a well-formed batch").with(s.next(steps...)))
}

// queued notes the receipt that a queue entry must get, and returns its transaction.
func (s *siege) queued(attack *Attack, o order) []byte {
	attack.Tries++
	s.replay.queued[o.ID(s.genesis.Chain)] = attack
	return s.encode(o)
}

func (s *siege) tip() protocol.Header {
	_, tip, err := s.base.Chain(s.ctx)
	s.check(err)
	return tip
}

func (s *siege) header(height protocol.Height) protocol.Header {
	header, err := s.base.Header(s.ctx, height)
	s.check(err)
	return header
}

// queueAt returns the true mark of the queue after a block.
func (s *siege) queueAt(height protocol.Height) protocol.QueueMark { return s.header(height).Queue }

// await lets the chain reach a height at its own pace.
func (s *siege) await(height protocol.Height) {
	for s.tip().Height < height && s.pause(pollInterval) {
	}
}

// skipTo hurries the chain to a height, or a block or two beyond. The new blocks
// take nothing from the pool.
func (s *siege) skipTo(height protocol.Height) {
	for tip := s.tip().Height; tip < height && s.going(); tip = s.tip().Height {
		_, err := s.base.Reorg(s.ctx, client.Reorg{Depth: 1, Growth: min(height-tip, protocol.MaxReorgGrowth)})
		s.check(err)
	}
}
