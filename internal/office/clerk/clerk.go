// Package clerk keeps an agency's books by the formula of package ledger. It has nothing of its own: it puts the gates' records
// and the final chain in the log, and works every answer out from one view of that. So any number of clerks may serve one
// log, each may be killed at any moment, and a log from a backup is only behind.
package clerk

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Base is what a clerk needs of a [client.Base].
type Base interface {
	State(ctx context.Context) (client.ChainState, error)
	Header(ctx context.Context, height protocol.Height) (protocol.Header, error)
}

// Follower is what a clerk needs of a [client.Follower]. It is believed, so it should be the agency's own.
type Follower interface {
	Statement(ctx context.Context, request *kestrelv1.GetStatementRequest) (*kestrelv1.GetStatementResponse, error)
	Skip()
}

// Clerk is safe for concurrent use. All the clerks of a log must have the same chain, key and tariff.
type Clerk struct {
	Chain  protocol.Hash
	Key    protocol.Key // the agency's. Returns come from its account
	Tariff ledger.Tariff

	Log      booklog.Log
	Base     Base
	Follower Follower
}

// change adds to the log what follows from one view of it.
func (c *Clerk) change(ctx context.Context, decide func(booklog.View) ([]booklog.Entry, error)) (epoch booklog.Epoch, err error) {
	var entries []booklog.Entry
	err = c.read(ctx, func(view booklog.View) (err error) {
		epoch = view.Epoch()
		entries, err = decide(view)
		return err
	})
	if err != nil {
		return 0, err
	}
	return epoch, c.append(ctx, epoch, entries...)
}

func (c *Clerk) read(ctx context.Context, read func(booklog.View) error) error {
	return c.Log.View(ctx, read) // as it is: the log says what failed, and so does read
}

func (c *Clerk) append(ctx context.Context, epoch booklog.Epoch, entries ...booklog.Entry) error {
	if err := c.Log.Append(ctx, epoch, withNotice(entries)...); err != nil {
		return fmt.Errorf("adding %d entries: %w", len(entries), err)
	}
	return nil
}

// Note adds facts about riders, all or none: what the agency has decided, or has seen to fail. Taps come only by [Clerk.Upload].
func (c *Clerk) Note(ctx context.Context, facts ...*ledger.Facts) error {
	var entries []booklog.Entry
	for _, hers := range facts {
		if len(hers.Taps) > 0 {
			return protocol.Malformed.With("taps come only from a gate's journal")
		}
		entries = append(entries, entriesOf(hers)...)
	}
	return c.add(ctx, entries...)
}

// add is for entries that follow from nothing in the log.
func (c *Clerk) add(ctx context.Context, entries ...booklog.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	_, err := c.change(ctx, func(booklog.View) ([]booklog.Entry, error) { return entries, nil })
	return err
}
