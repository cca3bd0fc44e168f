package office

import (
	"errors"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// loss is what gates have shown of books that are lost. It is stored, since they may be out of reach after a restart.
type loss struct {
	Since    protocol.Height // when it was noticed. No gate is given up for its silence before that
	Enrolled int             // the most gates that any of their editions has counted
	Ever     int             // likewise, with the retired ones. Empty books leave it out, since they could name none of those
	IsOpen   bool            // these books have yet to be whole
}

func (o *Office) recallLoss() error {
	c := &o.catchUp
	err := errors.Join(o.store.getState("loss", &c.kept), o.store.getState("horizon", &c.horizon))
	c.loss.Since = c.kept.Since
	if c.kept.IsOpen {
		c.loss = c.kept
		c.wentBack.Store(c.lap.Add(1))
	}
	return err
}

// keepLoss stores the loss, if it has changed.
func (o *Office) keepLoss() error {
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	lap := c.wentBack.Load()
	c.loss.IsOpen = lap != 0 && (c.reviewed.Load() < lap || !c.isWhole.Load())
	if c.loss == c.kept {
		return nil
	}
	change := o.store.begin()
	if c.kept.IsOpen && !c.loss.IsOpen {
		// Only for later runs. In this one, a gate that is listed late may yet show that the list is short.
		change.setState("horizon", o.view.Load().Time.Truncate(time.Millisecond)) // as an update has it
	}
	c.kept = c.loss
	change.setState("loss", c.loss)
	return change.commit()
}

// watched returns since when these books would have heard any gate that called.
func (o *Office) watched(view *view) protocol.Height {
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.loss.Since == 0 && c.wentBack.Load() != 0 {
		c.loss.Since = view.started
	}
	return max(view.Watched, c.loss.Since)
}
