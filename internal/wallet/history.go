package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// historyPage is one follower's answer, as far as the base chain bears it out.
type historyPage struct {
	statuses []*Status
	next     string
}

// History returns a page of an account's requests, newest first, and the cursor of the next
// page if there is one. Each that is final has been checked with a base node. That none has
// been left out is a follower's word.
func (w *Wallet) History(ctx context.Context, key protocol.Key, cursor string, limit int) ([]*Status, string, error) {
	if err := w.NeedFollower(); err != nil {
		return nil, "", err
	}
	var questions []question[historyPage]
	for _, follower := range w.followers() {
		questions = append(questions, func(ctx context.Context) (historyPage, error) {
			return w.askHistory(ctx, follower, key, cursor, limit)
		})
	}
	pages, failures := askAll(ctx, questions, func(page historyPage) bool { return len(page.statuses) > 0 })
	if len(pages) == 0 {
		// A refusal is passed on only if every follower gave one.
		silent := slices.IndexFunc(failures, func(err error) bool { return protocol.CodeOf(err).Class() != protocol.Refused })
		return nil, "", Unanswered("a follower", failures[max(0, silent)])
	}
	page := slices.MaxFunc(pages, func(a, b historyPage) int { return cmp.Compare(len(a.statuses), len(b.statuses)) })
	if err := w.Store.noteRuns(page.statuses); err != nil {
		return nil, "", err
	}
	return page.statuses, page.next, nil
}

func (w *Wallet) askHistory(ctx context.Context, follower *client.Follower, key protocol.Key, cursor string, limit int) (historyPage, error) {
	briefly, cancel := optional(ctx, len(w.followers()) > 1)
	defer cancel()
	page, err := follower.History(briefly, key, cursor, limit)
	if err != nil {
		return historyPage{}, fmt.Errorf("asking a follower: %w", err)
	}
	statuses := fromReceipts(page.Receipts, 0)
	if err := w.verify(ctx, statuses...); err != nil {
		return historyPage{}, err
	}
	// A real payment that is listed twice, or is between two other accounts, would pass for money received.
	listed := map[protocol.Position]bool{}
	for _, status := range statuses {
		status.adviseAsRun()
		if status.Source != SourceBase {
			continue
		}
		if listed[*status.Position] || status.From != key && status.To != key {
			return historyPage{}, errContradicted
		}
		listed[*status.Position] = true
	}
	return historyPage{statuses: statuses, next: page.Cursor}, nil
}

// Update is one message of a follower's stream.
type Update struct {
	Height protocol.Height `json:"height"`
	// VoidAbove, if set, takes back all that was said of the blocks above it, except that something is final.
	VoidAbove *uint64   `json:"void_above,omitempty"`
	Events    []*Status `json:"events"`
	Cursor    string    `json:"cursor"`
}

// Watch hands over the events of some accounts, or everyone's, after a cursor. It checks
// with a base node those that are said to be final. If a follower refuses, or the base
// chain contradicts it, the stream goes on from another.
func (w *Wallet) Watch(ctx context.Context, cursor string, keys []protocol.Key, handle func(Update) error) error {
	if err := w.NeedFollower(); err != nil {
		return err
	}
	var stopped error
	relay := func(message *kestrelv1.WatchResponse) error {
		events := fromReceipts(message.Events, message.Height)
		if err := w.verifyEvents(ctx, events); err != nil {
			return err
		}
		stopped = w.Store.noteRuns(events)
		if stopped == nil {
			stopped = handle(Update{Height: protocol.Height(message.Height), VoidAbove: message.VoidAbove, Events: events, Cursor: message.Cursor})
		}
		cursor = message.Cursor
		return stopped
	}
	var failures []error
	for range w.followers() {
		err := w.Follower.Watch(ctx, cursor, keys, relay)
		if stopped != nil || ctx.Err() != nil {
			return err // as it is: it is the handler's own, or the end of ctx
		}
		failures = append(failures, err)
		w.Follower.Skip()
	}
	if slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, errContradicted) }) {
		return errContradicted
	}
	return cmp.Or(failures...)
}

// verifyEvents leaves each event the step that it is, although the request may be further on by now.
func (w *Wallet) verifyEvents(ctx context.Context, events []*Status) error {
	var final, unclaimed []*Status
	for _, event := range events {
		if event.Reported == StateClaimed && event.Position == nil && event.burnIndex != nil {
			if err := w.verifyClaim(ctx, event); err != nil {
				return err
			}
		} else if event.State == StateUnverified {
			final = append(final, event)
		}
		if event.Reported == StateFinal {
			unclaimed = append(unclaimed, event)
		}
	}
	if err := w.verify(ctx, final...); err != nil {
		return err
	}
	for _, event := range unclaimed {
		if event.State == StateClaimed {
			event.State = StateFinal
			event.ClaimHeight = 0
		}
	}
	for _, event := range events {
		event.adviseAsRun()
	}
	return nil
}

func fromReceipts(receipts []*kestrelv1.Receipt, height uint64) []*Status {
	list := make([]*Status, len(receipts))
	for i, receipt := range receipts {
		list[i] = fromReceipt(receipt, height)
	}
	return list
}
