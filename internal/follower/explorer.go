package follower

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/follower/overview"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// overviewPatience is how long an overview waits for the newest block. The explorer gives a call only a few seconds.
const overviewPatience = time.Second

// GetOverview implements kestrelv1.ExplorerServiceHandler. A follower that is
// behind still answers, and says so: how the chain stood is worth seeing.
func (f *follower) GetOverview(ctx context.Context, request *kestrelv1.GetOverviewRequest) (*kestrelv1.GetOverviewResponse, error) {
	unheard := f.awaitTip(ctx, 0)
	height := f.freshness.baseTip().Height
	for deadline := time.Now().Add(overviewPatience); ; pause(ctx, nil, overviewPatience/20) {
		answer, err := f.readOverview(request, unheard)
		if err != nil || answer.Behind != "" || answer.GetTip().GetHeight() >= uint64(height) {
			return answer, err
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			answer.Behind = fmt.Sprintf("catching up: at block %d of %d", answer.GetTip().GetHeight(), height)
			return answer, nil
		}
	}
}

func (f *follower) readOverview(request *kestrelv1.GetOverviewRequest, unheard error) (*kestrelv1.GetOverviewResponse, error) {
	behind := f.freshness.Behind(f.progress(), time.Now()) // first, for it may catch up after the overview is read
	if unheard != nil && behind == "" {
		behind = tipUnconfirmed
	}
	tracker := f.overview
	if serving := f.serving(); serving != nil {
		tracker = serving.overview
	}
	answer, err := tracker.Overview(request.After)
	if err == nil {
		answer.Behind = behind
	}
	return answer, err // as it is: its code and text reach the client
}

// extendAndTrack is Extend, for a Core whose blocks a tracker is to be told of.
func (c *Core) extendAndTrack(block *protocol.Block, tracker *overview.Tracker) error {
	before := c.books()
	if err := c.Extend(block); err != nil {
		return err
	}
	c.recent[len(c.recent)-1].summary = tracker.Add(block, before, c.books())
	return nil
}

func (c *Core) books() overview.Books {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return overview.Books{
		Waiting:      c.queue.After(c.posted.Clock()),
		FinalWaiting: c.queue.UpTo(c.finalHeader.Height),
		Burned:       c.posted.Burned(),
		Declined:     c.declined,
		Position:     c.posted.Position(),
	}
}
