package lockout

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	fullGates = 256
	// tapsPerBlock is how many times a gate sends in a block's time, at most.
	tapsPerBlock = 20
)

// tapper sends requests to an honest operator at a steady rate, through many gates.
type tapper struct {
	perBlock int
	timeout  time.Duration // for each request's verdict
	// request returns the nth, or nil to skip it.
	request func(n int) []byte
	// answered is called once for each, from many goroutines.
	answered func(request []byte, err error)
}

// tap returns once ctx has ended and every request has had its answer. A gate that has
// a block's worth unanswered makes no more until it has fewer.
func (w *world) tap(ctx context.Context, t tapper) {
	gates := min(w.scaled(fullGates, 2), t.perBlock)
	perGate := (t.perBlock + gates - 1) / gates
	rounds := min(tapsPerBlock, perGate)
	var all sync.WaitGroup
	for g := range gates {
		all.Go(func() {
			gate := client.NewGate(w.urls(deploy.Gateway, g), client.WithDial(dialFrom(riderAddress(g))), w.net.File().Trust(deploy.Gateway))
			defer gate.Close()
			defer context.AfterFunc(w.ctx, gate.Close)()
			unanswered := make(chan struct{}, 2*perGate)
			var pending sync.WaitGroup
			defer pending.Wait()

			await.Sleep(ctx, w.BlockTime/time.Duration(rounds)*time.Duration(g)/time.Duration(gates))
			ticks := time.NewTicker(w.BlockTime / time.Duration(rounds))
			defer ticks.Stop()
			for round, sent := 1, 0; ctx.Err() == nil; round++ {
				for ; sent < round*perGate/rounds && ctx.Err() == nil; sent++ {
					request := t.request(sent*gates + g)
					if request == nil {
						continue
					}
					unanswered <- struct{}{}
					pending.Add(1)
					gate.Send(request, time.Now().Add(t.timeout), func(_ protocol.Position, err error) {
						t.answered(request, err)
						<-unanswered
						pending.Done()
					})
				}
				select {
				case <-ticks.C:
				case <-ctx.Done():
				}
			}
		})
	}
	all.Wait()
}

// Verdicts counts a gate's answers by their code. The empty code is a confirmation.
type Verdicts map[protocol.Code]int
