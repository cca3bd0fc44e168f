package cold

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

var errHung = errors.New("its file system does not answer")

// watchdog makes the calls to one file system, which may never return, as when a hard NFS mount has lost its server.
type watchdog struct {
	lifetime context.Context
	hung     atomic.Int64 // the calls that were given up, and have yet to return
}

// watched returns what call does, unless stallLimit passes without a call of alive, or the node stops. The call
// is then given up, which alive tells it, and no other is made until it returns: each would hold one more thread.
func watched[T any](w *watchdog, call func(alive func() error) (T, error)) (T, error) {
	var value, none T
	if w.hung.Load() > 0 {
		return none, errHung
	}
	ctx, giveUp := context.WithCancelCause(w.lifetime)
	defer giveUp(nil)
	stalled := time.AfterFunc(stallLimit, func() { giveUp(errHung) })
	defer stalled.Stop()
	returned := make(chan error, 1)
	go func() {
		var err error
		value, err = call(func() error {
			stalled.Reset(stallLimit)
			return context.Cause(ctx)
		})
		returned <- err
	}()
	select {
	case err := <-returned:
		return value, err
	case <-ctx.Done():
		w.hung.Add(1)
		go func() {
			<-returned
			w.hung.Add(-1)
		}()
		return none, context.Cause(ctx)
	}
}

// do is watched for a call that has no result.
func (w *watchdog) do(call func(alive func() error) error) error {
	_, err := watched(w, func(alive func() error) (struct{}, error) { return struct{}{}, call(alive) })
	return err
}
