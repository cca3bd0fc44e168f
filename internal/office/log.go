package office

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/oldbooks"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These are in an office's directory.
const (
	logDir      = "log"
	cacheDir    = "cache"
	oldBooksDir = "books"
	// elsewhereName keeps an office that has lost its setting from beginning empty books.
	elsewhereName = "log-is-in-postgresql"
	// carriedSuffix ends the name of a directory whose content is in the log, and which may be deleted.
	carriedSuffix = ".carried"
)

// openLog also moves into the log whatever the directory has in another form.
func (o *Office) openLog(ctx context.Context) error {
	log, err := o.connect(ctx)
	if err != nil {
		return err
	}
	o.store.log = log
	o.clerk.Log = guardedLog{log, o.store}
	if o.config.wrap != nil {
		o.clerk.Log = o.config.wrap(o.clerk.Log)
	}
	if o.config.Postgres != "" {
		if err := o.carry(logDir, func(dir string) error { return o.copyEmbeddedLog(ctx, dir) }); err != nil {
			return err
		}
	}
	return o.carry(oldBooksDir, func(dir string) error {
		options := o.store.options()
		options.ReadOnly = true
		db, err := pebble.Open(dir, options)
		if err != nil {
			return err // as it is: carry says what was being done
		}
		return errors.Join(oldbooks.CarryOver(ctx, db, o.clerk), db.Close())
	})
}

func (o *Office) connect(ctx context.Context) (booklog.Log, error) {
	elsewhere := filepath.Join(o.config.Dir, elsewhereName)
	if o.config.Postgres == "" {
		if _, err := os.Stat(elsewhere); !errors.Is(err, fs.ErrNotExist) {
			return nil, protocol.Malformed.With("this office's log is in PostgreSQL, so give --postgres. To begin empty books instead, delete %s", elsewhere)
		}
		return o.store.openEmbedded(filepath.Join(o.config.Dir, logDir))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	log, err := booklog.OpenPostgres(ctx, o.config.Postgres)
	if err != nil {
		return nil, fmt.Errorf("opening the agency's log: %w", err)
	}
	if err := disk.WriteBytes(elsewhere, nil, 0o644); err != nil {
		return nil, errors.Join(storeFailure(err), log.Close())
	}
	return log, nil
}

func (s *store) openEmbedded(dir string) (booklog.Log, error) {
	var log booklog.Log
	err := s.write(func() (err error) {
		log, err = booklog.OpenEmbedded(dir, s.options())
		return err // as it is: it says what was being opened
	})
	if err != nil {
		return nil, err
	}
	return log, nil
}

func (o *Office) copyEmbeddedLog(ctx context.Context, dir string) error {
	from, err := o.store.openEmbedded(dir)
	if err != nil {
		return err
	}
	return errors.Join(o.clerk.CopyLog(ctx, from), from.Close())
}

// carry moves a directory's content into the log, if there is one of that name. After a crash it begins again.
func (o *Office) carry(name string, move func(dir string) error) error {
	files := o.config.files
	dir := filepath.Join(o.config.Dir, name)
	if _, err := files.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	o.config.Log.Info("carrying the books over into the log, which reads them once", "from", dir)
	err := o.store.await(func() error { return move(dir) })
	if err == nil {
		err = errors.Join(files.RemoveAll(dir+carriedSuffix), files.Rename(dir, dir+carriedSuffix))
	}
	if err != nil {
		return fmt.Errorf("carrying %s over: %w", dir, err)
	}
	return nil
}

// guardedLog fails once the office has closed, or its disk has failed.
type guardedLog struct {
	booklog.Log
	store *store
}

func (g guardedLog) View(ctx context.Context, read func(booklog.View) error) error {
	return g.guard(ctx, func(ctx context.Context) error { return g.Log.View(ctx, read) })
}

func (g guardedLog) Append(ctx context.Context, epoch booklog.Epoch, entries ...booklog.Entry) error {
	return g.guard(ctx, func(ctx context.Context) error { return g.Log.Append(ctx, epoch, entries...) })
}

func (g guardedLog) Drop(ctx context.Context, epoch booklog.Epoch, below uint64) error {
	return g.guard(ctx, func(ctx context.Context) error { return g.Log.Drop(ctx, epoch, below) })
}

func (g guardedLog) Renew(ctx context.Context) error { return g.guard(ctx, g.Log.Renew) }

// viewTimeout bounds a view, of which the longest has every gate.
const viewTimeout = 4 * callTimeout

func (g guardedLog) guard(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	return g.store.guard(func() error { return call(ctx) })
}
