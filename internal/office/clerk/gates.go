package clerk

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Gate is what the log knows of one.
type Gate struct {
	Name string // empty unless it is enrolled
	Report
}

// Report is the last time that a gate handed in its whole journal.
type Report struct {
	Epoch  booklog.Epoch
	Height protocol.Height
	Sealed protocol.Height // the expiry up to which the log has every passage that it will ever give
}

func readGate(view booklog.View, key protocol.Key) (g Gate, err error) {
	g.Name, _, err = get[string](view, shelfEnrolled.name(key[:]))
	if err == nil {
		g.Report, _, err = get[Report](view, shelfReports.name(key[:]))
	}
	return g, err
}

// Gates returns all that have ever been enrolled, or have reported.
func (c *Clerk) Gates(ctx context.Context) (gates map[protocol.Key]Gate, epoch booklog.Epoch, err error) {
	gates = map[protocol.Key]Gate{}
	err = c.read(ctx, func(view booklog.View) error {
		epoch = view.Epoch()
		return errors.Join(readGates(view, shelfEnrolled, gates), readGates(view, shelfReports, gates))
	})
	return gates, epoch, err
}

// readGates adds those that have a register on a shelf.
func readGates(view booklog.View, s shelf, gates map[protocol.Key]Gate) error {
	for after := []byte(nil); ; {
		next, err := view.Scan(s.name(), after, 1)
		if err != nil {
			return fmt.Errorf("listing the gates: %w", err)
		}
		if len(next) == 0 {
			return nil
		}
		if len(next[0].Name) != 1+protocol.KeySize+8 {
			return damaged(next[0])
		}
		key := protocol.Key(next[0].Name[1:])
		if _, isRead := gates[key]; !isRead {
			gates[key], err = readGate(view, key)
			if err != nil {
				return err
			}
		}
		after = s.name(key[:], mark(uint64(0)))
	}
}

// Enrol has returns wait for some gates. One whose name is empty is retired instead, with whatever it has not handed in.
func (c *Clerk) Enrol(ctx context.Context, names map[protocol.Key]string) error {
	_, err := c.change(ctx, func(view booklog.View) (entries []booklog.Entry, err error) {
		for key, name := range names {
			register := shelfEnrolled.name(key[:])
			had, changes, err := get[string](view, register)
			if err != nil {
				return nil, err
			}
			if had != name {
				entries = append(entries, set(register, changes, name))
			}
		}
		return entries, nil
	})
	return err
}

// Seal notes an expiry that, in an epoch, every enrolled gate has sealed.
func (c *Clerk) Seal(ctx context.Context, epoch booklog.Epoch, sealed protocol.Height) error {
	return c.append(ctx, epoch, booklog.Entry{Name: shelfSealed.name(mark(sealed))})
}
