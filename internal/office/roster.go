package office

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Refunds wait for every gate that the log has enrolled. One is retired only if staff revoke it, or
// take it off the list while the office runs. So a list from an old backup, or none, gives no gate up.

// roster is the log's gates, as of the books' cursor.
type roster struct {
	mu     sync.Mutex    // held to change these, which only keepBooks does
	epoch  booklog.Epoch // in which they were read
	gates  map[protocol.Key]clerk.Gate
	listed map[protocol.Key]string // at the last look
	sealed protocol.Height         // as last noted in this epoch

	unlisted []string // those that are enrolled and that the list lacked at the last look, each as its line would be
}

func (o *Office) followGates(ctx context.Context, news *clerk.News) error {
	r := &o.roster
	if news.Epoch != r.epoch {
		return o.reloadGates(ctx, news.Epoch)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, g := range news.Gates {
		if g.Report != r.gates[key].Report { // perhaps at another office
			o.intake.calledAt.Store(new(o.Height()))
		}
		r.gates[key] = g
	}
	return nil
}

func (o *Office) reloadGates(ctx context.Context, epoch booklog.Epoch) error {
	gates, itsEpoch, err := o.clerk.Gates(ctx)
	if err != nil {
		return fmt.Errorf("reading the gates: %w", err)
	}
	if itsEpoch != epoch {
		return booklog.ErrNewEpoch
	}
	r := &o.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	r.epoch = epoch
	r.gates = gates
	r.sealed = 0
	return nil
}

// enrol has the log follow the list.
func (o *Office) enrol(ctx context.Context) error {
	r := &o.roster
	listed := o.config.Gates()
	changes := map[protocol.Key]string{}
	for key, name := range listed {
		if r.gates[key].Name != name {
			changes[key] = name
		}
	}
	var unlisted []string
	for key, g := range r.gates {
		switch {
		case g.Name == "" || listed[key] != "":
		case listed != nil && r.listed[key] != "", o.config.IsRevoked != nil && o.config.IsRevoked(key):
			changes[key] = ""
		default:
			unlisted = append(unlisted, fmt.Sprintf("%s,%v", g.Name, key))
		}
	}
	if len(changes) > 0 {
		if err := o.clerk.Enrol(ctx, changes); err != nil {
			return fmt.Errorf("enrolling or retiring %d gates: %w", len(changes), err)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, name := range changes {
		r.gates[key] = clerk.Gate{Name: name, Report: r.gates[key].Report}
	}
	if listed != nil && !maps.Equal(listed, r.listed) {
		r.listed = maps.Clone(listed)
	}
	slices.Sort(unlisted)
	r.unlisted = unlisted
	return nil
}

// seal notes the expiry that every gate has sealed.
func (o *Office) seal(ctx context.Context) error {
	r := &o.roster
	sealed := protocol.Never
	o.eachGate(func(_ string, report clerk.Report) {
		if report.Epoch != r.epoch { // it may have been made after a loss that was not known yet
			report.Sealed = 0
		}
		sealed = min(sealed, report.Sealed)
	})
	if sealed == protocol.Never || sealed <= r.sealed {
		return nil
	}
	if err := o.clerk.Seal(ctx, r.epoch, sealed); err != nil {
		return fmt.Errorf("noting what the gates have sealed: %w", err)
	}
	r.sealed = sealed
	return nil
}

// eachGate visits those that are listed or enrolled. It holds the roster's lock.
func (o *Office) eachGate(visit func(name string, report clerk.Report)) {
	listed := o.config.Gates()
	r := &o.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, name := range listed {
		visit(name, r.gates[key].Report)
	}
	for key, g := range r.gates {
		if g.Name != "" && listed[key] == "" {
			visit(g.Name, g.Report)
		}
	}
}

// silentGates names those whose whole journal has not come lately, or not since the log last started.
func (o *Office) silentGates() []string {
	silent := []string{}
	now := cmp.Or(o.view.Load(), new(view))
	o.eachGate(func(name string, report clerk.Report) {
		heard := cmp.Or(report.Height, now.started) // it may have called before a base node answered
		if report.Epoch == 0 || report.Epoch != o.roster.epoch || heard+seldom < now.Height {
			silent = append(silent, name)
		}
	})
	slices.Sort(silent)
	return slices.Compact(silent)
}

// unlistedGates describes the first few that are enrolled and that the list lacks, and counts them all.
func (o *Office) unlistedGates() (some []string, count int) {
	r := &o.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unlisted[:min(len(r.unlisted), 10)], len(r.unlisted)
}
