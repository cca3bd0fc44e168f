package clerk

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// maxGroup is how many bytes of records a group takes before the next begins.
	maxGroup = 2 << 20
	// groupInterval is the least from the turn of a group that uploads have shared to that of the next. A group costs as much as several uploads.
	groupInterval = 10 * time.Millisecond
)

// intake makes one view and one append serve all the uploads that come while another is under way, since a log commits one at a time.
type intake struct {
	mu      sync.Mutex
	last    *group // which the next must wait for
	isGoing bool   // it has its turn, so that no more may join it
}

type group struct {
	uploads []*arrival
	size    int
	count   int // of the uploads, once it is done
	began   time.Time
	done    chan struct{}
	epoch   booklog.Epoch
	err     error
}

type arrival struct {
	*gate.Upload
	tip     protocol.Height
	records items
	have    uint32 // the answer
	forged  error
}

// Upload takes what an enrolled gate has sent, at a tip, if any signature that is left to check is good.
// The run that it answers with is the log's epoch, so after a restore every gate asks what the log lacks.
func (c *Clerk) Upload(ctx context.Context, upload *gate.Upload, tip protocol.Height) (gate.Received, error) {
	a := &arrival{Upload: upload, tip: tip, records: recordsOf(upload)}
	own, before := c.intake.join(a)
	if before != own {
		c.intake.awaitTurn(own, before)
		own.epoch, own.err = c.commit(context.WithoutCancel(ctx), own.uploads) // no one caller may cut it short
		own.count = len(own.uploads)
		own.uploads = nil
		close(own.done)
	}
	<-own.done
	if err := cmp.Or(a.forged, own.err); err != nil {
		return gate.Received{}, err
	}
	return gate.Received{Run: uint64(own.epoch), Have: a.have}, nil
}

func (c *Clerk) commit(ctx context.Context, arrivals []*arrival) (booklog.Epoch, error) {
	uploads := make([]*gate.Upload, len(arrivals))
	for i, a := range arrivals {
		uploads[i] = a.Upload
	}
	var genuine []*arrival
	for i, forged := range gate.CheckUploads(uploads...) {
		arrivals[i].forged = forged
		if forged == nil {
			genuine = append(genuine, arrivals[i])
		}
	}
	if len(genuine) == 0 {
		return 0, nil
	}
	return c.change(ctx, func(view booklog.View) ([]booklog.Entry, error) { return takeUploads(view, genuine, false) })
}

// join returns an upload's group, and the last group before it joined. If the two differ, the caller must commit its own.
func (in *intake) join(a *arrival) (own, before *group) {
	in.mu.Lock()
	defer in.mu.Unlock()
	before = in.last
	if before == nil || in.isGoing || before.size >= maxGroup {
		in.last = &group{done: make(chan struct{})}
		in.isGoing = false
	}
	in.last.uploads = append(in.last.uploads, a)
	in.last.size += len(a.records) + sourceSize
	return in.last, before
}

func (in *intake) awaitTurn(own, before *group) {
	if before != nil {
		<-before.done
		if before.count > 1 && before.size < maxGroup {
			time.Sleep(time.Until(before.began.Add(groupInterval)))
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	own.began = time.Now()
	in.isGoing = in.isGoing || in.last == own
}
