package gate

import (
	"encoding/json"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

const (
	directiveFileName = "directive"
	directiveSeed     = 3

	// maxReplySize has room for every revocation, should they all be on one shelf.
	maxReplySize = 256 << 10
)

// Mode is what staff have told a gate to do.
type Mode string

const (
	Normal   Mode = ""
	HeldOpen Mode = "open" // it opens for any scan, and charges nothing
	HeldShut Mode = "shut"
)

// Directive is what the control room wants of one gate.
type Directive struct {
	Mode    Mode  `json:"mode,omitempty"`
	UntilMs int64 `json:"untilMs,omitempty"` // when the mode ends by itself, so that a gate which is cut off does not stay in it

	Revoked Shelves `json:"revoked,omitempty"` // those that differ from the heartbeat's. On disk it is all of them
	HasMore bool    `json:"hasMore,omitempty"` // of those, so the gate asks again at once
}

func (d *Directive) modeAt(now time.Time) Mode {
	if now.UnixMilli() >= d.UntilMs {
		return Normal
	}
	return d.Mode
}

// directed is what a gate's directives add up to.
type directed struct {
	Directive // with no shelves
	Revocations
}

// directives holds the last that a gate has had, also on disk.
type directives struct {
	present atomic.Pointer[directed]

	taking sync.Mutex
	beat   uint64 // which that answered
}

func (d *directed) with(next Directive) *directed {
	return &directed{Directive{Mode: next.Mode, UntilMs: next.UntilMs}, d.With(next.Revoked)}
}

func (g *Gate) loadDirective() {
	var directive Directive
	stored, err := disk.ReadFile(g.config.Dir, directiveFileName)
	if !errors.Is(err, fs.ErrNotExist) && json.Unmarshal(readFrame(directiveSeed, stored), &directive) != nil {
		g.config.Log.Warn("the control room's last directive is damaged, and is passed over until it is sent again")
	}
	g.directives.present.Store(new(directed).with(directive))
}

// takeDirective takes the answer to a heartbeat, unless a later one has had its own.
func (g *Gate) takeDirective(asked *Heartbeat, next Directive) {
	g.directives.taking.Lock()
	defer g.directives.taking.Unlock()
	last := g.directives.present.Load()
	if asked.Beat < g.directives.beat {
		return
	}
	g.directives.beat = asked.Beat
	if len(next.Revoked) == 0 && next.Mode == last.Mode && next.UntilMs == last.UntilMs {
		return
	}
	now := last.with(next)
	g.directives.present.Store(now)
	g.config.Log.Info("the control room has sent a directive", "held", next.Mode, "revokes", len(next.Revoked) > 0)
	payload, err := json.Marshal(Directive{Mode: now.Mode, UntilMs: now.UntilMs, Revoked: now.shelves})
	if err == nil {
		err = disk.Replace(g.config.Dir, directiveFileName, disk.Throttle{}, disk.Bytes(frameHead(directiveSeed, payload), payload))
	}
	if err != nil {
		g.config.Log.Warn("the directive could not be stored, so a restart forgets it", "error", err)
	}
}

// mode returns what staff want of the gate now.
func (g *Gate) mode() Mode {
	directive := g.directives.present.Load()
	if directive.Mode == Normal {
		return Normal
	}
	return directive.modeAt(g.config.Bulletin.clock.now())
}
