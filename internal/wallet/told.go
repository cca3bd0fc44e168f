package wallet

import (
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The wallet goes by what the rider was last told, so whatever shows her a request's fate notes it first.

// noteFate notes the answer to her question about one request.
func (s *Store) noteFate(status *Status) error {
	if status.isSetback() {
		return s.noteUnpaid(status.ID)
	}
	if status.Reached(TierConfirmed) && !status.Unjudged {
		_ = s.noteTold(status.ID, choose.Taken) // this is no refusal, and must be shown whatever the disk does
	}
	_ = s.noteRuns([]*Status{status})
	return nil
}

// noteUnpaid is for a request that is said to have had no effect. That may be a lie.
func (s *Store) noteUnpaid(id protocol.Hash) error {
	if err := s.noteTold(id, choose.Unpaid); err != nil {
		return errUnrecorded(id, err)
	}
	return nil
}

// noteTold writes nothing unless the request is the wallet's own, and this is news.
func (s *Store) noteTold(id protocol.Hash, told choose.Told) error {
	box, err := s.readOutbox()
	if item := box.find(id); item == nil || item.Told == told && !item.Retracted {
		return err
	}
	return s.updateOutbox(func(file *outboxFile) {
		if item := file.Requests.find(id); item != nil {
			item.Unsettled = item.Unsettled || item.Told == choose.Sending // its command may never hear a verdict
			item.tell(told)
		}
	})
}

// noteRuns is noteFate for the lines of a history or a feed, each of which tells of one run or one block.
func (s *Store) noteRuns(runs []*Status) error {
	if len(runs) == 0 {
		return nil
	}
	note := func(box outbox) (changed bool) {
		byID := map[protocol.Hash]*outgoing{}
		for _, item := range box {
			byID[item.id] = item
		}
		for _, run := range runs {
			if item := byID[run.ID]; item != nil && item.noteRun(run, runs) {
				changed = true
			}
		}
		return changed
	}
	box, err := s.readOutbox()
	if err == nil && note(box) {
		err = s.updateOutbox(func(file *outboxFile) { note(file.Requests) })
	}
	setback := slices.IndexFunc(runs, func(run *Status) bool { return run.Failure != "" || run.State == StateReverted })
	if err != nil && setback >= 0 {
		return errUnrecorded(runs[setback].ID, err)
	}
	return nil
}

// voided returns a reverted line for each request that a feed of some accounts, or of all, takes back by voiding the blocks above one.
func (box outbox) voided(above protocol.Height, keys []protocol.Key) []*Status {
	var lines []*Status
	for _, item := range box {
		watched := len(keys) == 0 || slices.Contains(keys, item.request.From) || slices.Contains(keys, item.request.To)
		if watched && item.PostedAt > above {
			lines = append(lines, &Status{ID: item.id, State: StateReverted, Reverts: StatePosted})
		}
	}
	return lines
}

// outlives reports whether a failed run leaves standing what the rider knows of a request's success.
func (o *outgoing) outlives(failed *Status, runs []*Status) bool {
	if slices.ContainsFunc(runs, func(run *Status) bool { return run.ID == o.id && run.rank() == rankSuccess }) {
		return true
	}
	if o.Position == nil {
		return false
	}
	earlier := failed.Source == SourceBase && *failed.Position < *o.Position
	return earlier || failed.Failure == protocol.NonceUsed // which is how any copy of a confirmed request ends
}

// errUnrecorded stands in for a refusal that the wallet could not write down. A rider
// who took it for one would pay again under a new order, and might be charged for both.
func errUnrecorded(id protocol.Hash, err error) error {
	return protocol.OutcomeUnknown.With("%v is said to have had no effect, but it is still valid, and the wallet could not note that (%v)", id, err)
}

// noteRun takes in one of some lines, and reports whether it was news. Nobody may be reading
// a feed, so it neither takes back a refusal that she has heard nor stands for a missing verdict.
func (o *outgoing) noteRun(line *Status, lines []*Status) bool {
	before := *o
	switch {
	case o.Told == choose.Closed, o.Told == choose.Sending, o.Told == choose.Unpaid && !o.Retracted:
		return false
	case line.Reverts == StateClaimed, line.Reverts == StateObserved && o.Position != nil:
	case line.State == StateReverted:
		o.retract()
	case line.Failure != "":
		if !o.outlives(line, lines) {
			o.tell(choose.Unpaid)
		}
	case line.State == StateObserved:
		o.InBlock = o.InBlock || line.Source == SourceBase
	case line.Tier != TierNone && !line.Unjudged:
		if o.Retracted || o.Told == choose.HandedOut {
			o.tell(choose.Taken)
		}
		if line.Source == SourceOperator { // of a ticket, this is the first news
			o.Position = cmp.Or(o.Position, line.Position)
		}
		if line.Tier == TierPosted {
			o.PostedAt = max(o.PostedAt, cmp.Or(line.BatchHeight, line.Height))
		} else if line.Tier == TierFinal {
			o.PostedAt = 0
		}
	}
	if line.Tier != TierFinal && line.State != StateReverted {
		o.PostedAt = max(o.PostedAt, line.shownAt)
	}
	return o.Told != before.Told || o.Retracted != before.Retracted || o.InBlock != before.InBlock || o.PostedAt != before.PostedAt || o.Position != before.Position
}

// retract notes that she has reason to think a request unpaid, though nobody has refused it.
func (o *outgoing) retract() {
	if o.Told == choose.Taken || o.Told == choose.HandedOut {
		o.tell(choose.Unpaid)
		o.Retracted = true
	}
}
