package drill

import (
	"cmp"
	"context"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// subscriber is an app that shows riders their deposits, and knows only what a follower streams to it.
type subscriber struct {
	address    string
	disconnect func() // returns once the stream is closed

	mu       sync.Mutex
	cursor   string
	deposits map[string]*shownDeposit // by ID
	first    protocol.Height          // of the first deposit that it was shown
	final    int
	// nonsense counts events that do not follow from what it had been told, such
	// as a second credit, or one less than 64 blocks after the deposit.
	nonsense int
}

// shownDeposit is what a subscriber believes of one deposit.
type shownDeposit struct {
	stage               kestrelv1.Stage
	height, firstHeight protocol.Height
	reverted            bool // ever
}

func newSubscriber(address string) *subscriber {
	return &subscriber{address: address, deposits: map[string]*shownDeposit{}}
}

// connect takes up the stream where it was left.
func (s *subscriber) connect(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var stream sync.WaitGroup
	stream.Go(func() {
		follower := client.NewFollower([]string{s.address})
		defer follower.Close()
		// Whatever else ends the stream shows in the verdict, as events that never came.
		_ = follower.Watch(ctx, s.cursor, nil, s.handle)
	})
	s.disconnect = func() {
		cancel()
		stream.Wait()
	}
}

func (s *subscriber) handle(message *kestrelv1.WatchResponse) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, event := range message.Events {
		if s.deposits[event.Id] == nil {
			s.deposits[event.Id] = &shownDeposit{}
		}
		if !s.deposits[event.Id].follow(event) {
			s.nonsense++
		}
		if event.Stage == kestrelv1.Stage_STAGE_FINAL {
			s.final++
		}
		if s.first == 0 {
			s.first = protocol.Height(event.GetQueueHeight())
		}
	}
	s.cursor = message.Cursor
	return nil
}

// follow reports whether the event makes sense. A deposit's stages are numbered in
// order, and it goes up or down by one at a time.
func (d *shownDeposit) follow(event *kestrelv1.Receipt) bool {
	was := d.stage
	d.stage = event.Stage
	switch event.Stage {
	case kestrelv1.Stage_STAGE_REVERTED:
		d.stage = event.Reverts - 1
		d.reverted = d.reverted || event.Reverts == kestrelv1.Stage_STAGE_OBSERVED
		return event.Reverts == was && was != kestrelv1.Stage_STAGE_FINAL
	case kestrelv1.Stage_STAGE_OBSERVED:
		d.height = protocol.Height(event.GetQueueHeight())
		d.firstHeight = cmp.Or(d.firstHeight, d.height)
	case kestrelv1.Stage_STAGE_POSTED:
		if protocol.Height(event.GetBatchHeight()) < d.height+protocol.FinalityDepth {
			return false
		}
	}
	return d.stage == was+1
}

// counts returns how many deposits it has been shown, how many of them as final, and the first one's height.
func (s *subscriber) counts() (shown, final int, first protocol.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.deposits), s.final, s.first
}
