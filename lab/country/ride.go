package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	fare = 1
	// faresPerBatch make about as large a batch as a sequencer's.
	faresPerBatch = 5000
	tapTimeout    = 5 * time.Second
	gates         = 16
)

// signedFare is one that a rider pays to the genesis's first account. Nearly each leaves a gap among her orders.
type signedFare struct {
	from    protocol.AccountIndex
	payer   protocol.Signer
	request protocol.Request
}

// drawFares takes the rollup's clock. A rider seldom draws the same order twice.
func (c *country) drawFares(count int, clock protocol.Height) []signedFare {
	fares := make([]signedFare, count)
	parallel.EveryCore()(count, func(i int) {
		f := &fares[i]
		f.from, f.payer = c.rider(rand.IntN(c.riders()))
		nonce := protocol.NewOrder(clock, rand.Uint32()>>6).Try(0)
		f.request = protocol.Request{Kind: protocol.KindPay, To: c.genesis.Keys[0], Amount: fare, Nonce: nonce, Expiry: clock + protocol.DefaultLifetime}
		f.request.Sign(c.genesis.Chain, f.payer)
	})
	return fares
}

// nextBatch is for a chain whose queue is empty.
func (c *country) nextBatch(sequencer protocol.Signer, tip *protocol.Header, parent protocol.BatchRef) *protocol.Tx {
	clock := c.genesis.Params.Eligible(tip.Height)
	batch := protocol.NewBatchBuilder(0)
	batch.Add(new(protocol.Advance(clock)))
	for _, f := range c.drawFares(faresPerBatch, clock) {
		op := f.request.Op()
		op.From = f.from
		batch.Add(&op)
	}
	return batch.Seal(c.genesis.Chain, sequencer, parent, tip.Queue)
}

// post stands in for the operator, and sends a block's batches at a time.
func (c *country) post(file *deploy.File, rate int, duration time.Duration) error {
	sequencer, err := file.SequencerSigner()
	if err != nil {
		return fmt.Errorf("reading the sequencer's key: %w", err)
	}
	base := client.NewBase(file.BaseAPIs(), file.Trust(deploy.Base), client.WithSequencerKey(sequencer))
	defer base.Close()
	ctx, cancel := context.WithTimeout(context.Background(), duration+time.Minute)
	defer cancel()
	_, tip, err := base.Chain(ctx)
	parent := tip.Inbox.Batch
	sent := 0
	for start := time.Now(); err == nil && time.Since(start) < duration; {
		var batches [][]byte
		for due := int(time.Since(start).Seconds() * float64(rate)); sent < due && len(batches)*faresPerBatch < 2*rate; sent += faresPerBatch {
			batch := c.nextBatch(sequencer, &tip, parent)
			parent = batch.BatchRef()
			batches = append(batches, batch.Encoded)
		}
		for _, result := range base.Post(ctx, batches...) {
			if result.Err != nil {
				return fmt.Errorf("posting a batch: %w", result.Err)
			}
		}
		time.Sleep(c.genesis.Params.BlockTime / 4)
		_, tip, err = base.Chain(ctx)
	}
	for err == nil && tip.Inbox.Batch != parent { // the pool takes batches that a block may yet refuse
		time.Sleep(c.genesis.Params.BlockTime / 4)
		_, tip, err = base.Chain(ctx)
	}
	if err != nil {
		return fmt.Errorf("waiting for a block to hold batch %d: %w", parent.Number, err)
	}
	fmt.Printf("posted %d fares in %v\n", sent, duration)
	return nil
}

// tap prints, every five seconds, how the taps went that were answered meanwhile. A wait counts from when its tap was sent.
func (c *country) tap(file *deploy.File, rate int, duration time.Duration) error {
	const step = 10 * time.Millisecond
	var lines []*client.Gate
	for range gates {
		line := client.NewGate(file.APIs(deploy.Gateway), file.Trust(deploy.Gateway))
		defer line.Close()
		lines = append(lines, line)
	}
	ctx, cancel := context.WithTimeout(context.Background(), duration+time.Minute)
	defer cancel()
	var answers tally
	for start := time.Now(); time.Since(start) < duration; answers.print() {
		_, height, err := lines[0].Terms(ctx)
		if err != nil {
			return fmt.Errorf("asking the gateway for the height: %w", err)
		}
		for began := time.Now(); time.Since(began) < 5*time.Second; {
			next := time.After(step)
			fares := c.drawFares(max(1, rate/int(time.Second/step)), c.genesis.Params.Eligible(height).Minus(8))
			sent := time.Now()
			for i := range fares {
				lines[i%gates].Send(fares[i].request.Encode(c.genesis.Chain), sent.Add(tapTimeout), func(_ protocol.Position, err error) { answers.add(time.Since(sent), err) })
			}
			<-next
		}
	}
	return nil
}

type tally struct {
	mu       sync.Mutex
	waits    []time.Duration
	failures map[protocol.Code]int
}

func (t *tally) add(wait time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.waits = append(t.waits, wait)
		return
	}
	if t.failures == nil {
		t.failures = map[protocol.Code]int{}
	}
	t.failures[protocol.CodeOf(err)]++
}

func (t *tally) print() {
	t.mu.Lock()
	waits := t.waits
	failures := t.failures
	t.waits = nil
	t.failures = nil
	t.mu.Unlock()
	line := fmt.Sprintf("%s confirmed %d, failed %v", time.Now().Format(time.TimeOnly), len(waits), failures)
	if count := len(waits); count > 0 {
		slices.Sort(waits)
		line += fmt.Sprintf(", p50 %v, p99 %v, longest %v", waits[count/2], waits[count*99/100], waits[count-1])
	}
	fmt.Println(line)
}
