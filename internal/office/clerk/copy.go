package clerk

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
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
	var copied booklog.Entry
	name := shelfCopied.name(number(pages[0].Tag))
	err = c.readIn(ctx, epoch, func(view booklog.View) (err error) {
		copied, _, err = first(view, name)
		return err
	})
	for err == nil {
		pages, err = from.Pages(copied.Version, pagesAtOnce)
		if len(pages) == 0 || err != nil {
			break
		}
		copied = booklog.Entry{Name: name, Version: pages[len(pages)-1].Number, Replaces: copied.Version}
		entries := []booklog.Entry{copied}
		for _, page := range pages {
			entries = append(entries, booklog.NewPage(page.Body))
		}
		err = c.append(ctx, epoch, entries...)
	}
	return err // as it is: the log says what failed
}
