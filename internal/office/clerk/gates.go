package clerk

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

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

func (r Report) encode() []byte {
	return slices.Concat(number(r.Epoch), number(r.Height), number(r.Sealed))
}

func decodeReport(entry booklog.Entry) (Report, error) {
	if entry.Version == 0 {
		return Report{}, nil
	}
	if len(entry.Body) != 3*8 {
		return Report{}, damaged(entry)
	}
	return Report{Epoch: booklog.Epoch(binary.BigEndian.Uint64(entry.Body)), Height: heightAt(entry.Body[8:]), Sealed: heightAt(entry.Body[16:])}, nil
}

func readGates(view booklog.View, keys []protocol.Key, gates map[protocol.Key]Gate) error {
	names := make([][]byte, 0, 2*len(keys))
	for _, s := range []shelf{shelfEnrolled, shelfReports} {
		for _, key := range keys {
			names = append(names, s.name(key[:]))
		}
	}
	entries, err := view.Get(names...)
	for i := 0; i < len(keys) && err == nil; i++ {
		g := Gate{Name: string(entries[i].Body)}
		g.Report, err = decodeReport(entries[len(keys)+i])
		gates[keys[i]] = g
	}
	return err // as it is: the log says what failed
}

// Gates returns all that have ever been enrolled, or have reported.
func (c *Clerk) Gates(ctx context.Context) (gates map[protocol.Key]Gate, epoch booklog.Epoch, err error) {
	gates = map[protocol.Key]Gate{}
	take := func(entry booklog.Entry) (err error) {
		if len(entry.Name) != 1+protocol.KeySize {
			return damaged(entry)
		}
		key := protocol.Key(entry.Name[1:])
		g := gates[key]
		if shelf(entry.Name[0]) == shelfEnrolled {
			g.Name = string(entry.Body)
		} else {
			g.Report, err = decodeReport(entry)
		}
		gates[key] = g
		return err
	}
	err = c.read(ctx, func(view booklog.View) error {
		epoch = view.Epoch()
		if err := each(view, shelfEnrolled.name(), take); err != nil {
			return err
		}
		return each(view, shelfReports.name(), take)
	})
	return gates, epoch, err
}

// Enrol has returns wait for some gates. One whose name is empty is retired instead, with whatever it has not handed in.
func (c *Clerk) Enrol(ctx context.Context, names map[protocol.Key]string) error {
	keys := slices.Collect(maps.Keys(names))
	registers := make([][]byte, len(keys))
	for i, key := range keys {
		registers[i] = shelfEnrolled.name(key[:])
	}
	_, err := c.change(ctx, func(view booklog.View) (entries []booklog.Entry, err error) {
		had, err := view.Get(registers...)
		var page items
		for i := range had {
			if name := names[keys[i]]; string(had[i].Body) != name {
				entries = append(entries, booklog.Entry{Name: registers[i], Body: []byte(name), Version: had[i].Version + 1, Replaces: had[i].Version})
				page.add(itemGate, keys[i][:])
			}
		}
		if len(page) > 0 {
			entries = append(entries, page.entry())
		}
		return entries, err // as it is: the log says what failed
	})
	return err
}

// Seal notes an expiry that, in an epoch, every enrolled gate has sealed.
func (c *Clerk) Seal(ctx context.Context, epoch booklog.Epoch, sealed protocol.Height) error {
	return c.append(ctx, epoch, booklog.Entry{Name: shelfSealed.name(mark(sealed))})
}
