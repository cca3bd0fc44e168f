package core

import (
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// review is one more round of the poll, for a member below its floor that no leader
// comes for.
//
// A floor may name an entry that was never committed, and has since been overwritten
// or lost with its only disk. No leader could ever bring it. Any round after the
// first finds every entry that our earlier lives helped to commit, so long as only a
// minority of disks is bad. So the floor may sink to the best log that is on a disk
// now. Where most disks are plainly empty it stays, and the group waits for a Vouch.
type review struct {
	open bool
	best wire.Position
}

func (c *Core) tickReview() {
	if !c.belowFloor() || c.now%TicksPerHeartbeat != 0 {
		return
	}
	if r := &c.restart; !r.review.open {
		r.round = r.round + 1
		r.answered = nil
		r.holders = nil
		r.review = review{open: true}
		c.advanceReview(c.report())
	}
	c.sendPolls()
}

func (c *Core) advanceReview(report wire.Report) {
	r := &c.restart
	c.learnMembers(report)
	if r.review.best.Before(report.Durable) {
		r.review.best = report.Durable
	}
	if len(c.absentFrom(r.answered)) > 0 {
		return
	}
	if c.mostDisksHoldALog() && r.review.best.Before(r.floor) {
		r.floor = r.review.best
		c.liftFloor()
		c.explain()
	}
	r.review = review{}
}
