package booklog

import (
	"context"
	"sync"
	"time"
)

const (
	// maxGroup is how many entries a group takes before the next begins.
	maxGroup = 1 << 16
	// groupTimeout bounds a group's append, which no one caller may cut short.
	groupTimeout = time.Minute
)

// Grouped makes one append of those that come while another is under way, since a log commits one at a time.
func Grouped(log Log) Log { return &grouped{Log: log, turn: make(chan struct{}, 1)} }

type grouped struct {
	Log
	turn chan struct{} // full while a group is being appended

	mu      sync.Mutex
	waiting *group // that others may still join
}

type group struct {
	epoch   Epoch
	entries []Entry
	done    chan struct{}
	err     error
}

func (g *grouped) Append(ctx context.Context, epoch Epoch, entries ...Entry) error {
	g.mu.Lock()
	own := g.waiting
	isFirst := own == nil || own.epoch != epoch || len(own.entries) >= maxGroup
	if isFirst {
		own = &group{epoch: epoch, done: make(chan struct{})}
		g.waiting = own
	}
	own.entries = append(own.entries, entries...)
	g.mu.Unlock()
	if isFirst {
		g.commit(ctx, own)
	}
	<-own.done
	return own.err
}

func (g *grouped) commit(ctx context.Context, own *group) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), groupTimeout)
	defer cancel()
	g.turn <- struct{}{}
	g.mu.Lock()
	if g.waiting == own {
		g.waiting = nil
	}
	g.mu.Unlock()
	own.err = g.Log.Append(ctx, own.epoch, own.entries...)
	<-g.turn
	close(own.done)
}
