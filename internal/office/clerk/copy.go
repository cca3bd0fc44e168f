package clerk

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/protocol"
)

// CopyLog adds all of another log, and may be repeated. What vouches for the rest goes last, so that nothing says that more is here than is.
func (c *Clerk) CopyLog(ctx context.Context, from booklog.Log) error {
	var epoch booklog.Epoch
	if err := c.read(ctx, func(view booklog.View) error {
		epoch = view.Epoch()
		return nil
	}); err != nil {
		return err
	}
	return from.View(ctx, func(view booklog.View) error { // as it is: the log says what failed
		for s := shelf('a'); s <= 'z'; s++ {
			if slices.Contains(vouching, s) {
				continue
			}
			if err := c.copyShelf(ctx, epoch, view, s); err != nil {
				return err
			}
		}
		err := c.copyPages(ctx, epoch, view)
		for i := 0; i < len(vouching) && err == nil; i++ {
			err = c.copyShelf(ctx, epoch, view, vouching[i])
		}
		return err
	})
}

// copyShelf keeps the higher of two versions.
func (c *Clerk) copyShelf(ctx context.Context, epoch booklog.Epoch, from booklog.View, s shelf) error {
	const atOnce = 256
	for after := []byte(nil); ; {
		entries, err := from.Scan(s.name(), after, atOnce)
		if err != nil || len(entries) == 0 {
			return err // as it is: the log says what failed
		}
		var names [][]byte
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
		after = names[len(names)-1]
		err = c.readIn(ctx, epoch, func(view booklog.View) error {
			had, err := view.Get(names...)
			for i := range had {
				entries[i].Replaces = had[i].Version
			}
			return err // as it is: the log says what failed
		})
		if err == nil {
			err = c.append(ctx, epoch, slices.DeleteFunc(entries, func(e booklog.Entry) bool { return e.Replaces >= max(1, e.Version) })...)
		}
		if err != nil {
			return err
		}
	}
}

func (c *Clerk) copyPages(ctx context.Context, epoch booklog.Epoch, from booklog.View) error {
	pages, err := from.Pages(0, 1)
	if len(pages) == 0 {
		return err // as it is: the log says what failed
	}
	name := shelfCopied.name(number(pages[0].Tag))
	deleted, err := readDeletion(from)
	for isDone := false; err == nil && !isDone; {
		var copied booklog.Entry
		var last booklog.Cursor
		err = c.readIn(ctx, epoch, func(view booklog.View) (err error) {
			if copied, _, err = first(view, name); err == nil {
				last, err = view.Last()
			}
			return err // as it is: the log says what failed
		})
		if err == nil {
			pages, err = from.Pages(copied.Version, pagesAtOnce)
		}
		isDone = len(pages) == 0
		if err == nil && !isDone && deleted.Through > 0 && last.Number != copied.Version { // a cut names pages by their numbers
			err = errNotAlone
		}
		if err == nil && !isDone {
			err = c.append(ctx, epoch, copiesOf(pages, name, copied.Version)...)
		}
	}
	return err // as it is: the log says what failed
}

func copiesOf(pages []booklog.Page, name []byte, had uint64) []booklog.Entry {
	entries := []booklog.Entry{{Name: name, Version: pages[len(pages)-1].Number, Replaces: had}, booklog.NewPageFrom(pages[0].Number, pages[0].Body)}
	for _, page := range pages[1:] {
		entries = append(entries, booklog.NewPage(page.Body))
	}
	return entries
}

var errNotAlone = protocol.Malformed.With("these books have deleted old taps, so they can move only into a database that no other office has used")
