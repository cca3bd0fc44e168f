//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// settleTime is how long the end of a run waits for its stories, and then for the chain.
const settleTime = 3 * time.Minute

// awaitStories records whether every rider has had her answer in time. It then waits as long again, so that the rest can be judged.
func (w *world) awaitStories() {
	ended := make(chan struct{})
	go func() {
		w.stories.Wait()
		close(ended)
	}()
	for range 2 {
		select {
		case <-ended:
			return
		case <-time.After(settleTime):
			w.unsettled("some stories did not end" + w.lastTapText())
		}
	}
}

func (w *world) unsettled(text string) {
	w.say("%s", text)
	w.note(func(r *Record) { r.Unsettled = append(r.Unsettled, text) })
}

// settle waits until the stories have ended, all that they did is final, and the burns have been claimed.
func (w *world) settle() {
	hurrying, stopHurrying := context.WithCancel(w.living)
	defer stopHurrying()
	if w.blockTime > hurriedBlockTime {
		go func() {
			for sleep(hurrying, hurriedBlockTime) {
				_, _ = w.admin.Mine(hurrying, w.tip()+1) // it only saves time
			}
		}()
	}
	w.awaitStories()
	ctx, cancel := context.WithTimeout(w.living, settleTime)
	defer cancel()
	lastTap := w.tip()
	for sleep(ctx, 200*time.Millisecond) {
		_, tip, err := w.admin.Chain(ctx)
		if err != nil || tip.Height < lastTap+protocol.FinalityDepth+16 || tip.Inbox.Processed < tip.Queue.Length {
			continue
		}
		final, err := w.admin.Header(ctx, tip.Settled.Height)
		if err == nil && final.Inbox.Processed == tip.Queue.Length && tip.Claimed == tip.Settled.Burned {
			w.awaitStreams(ctx, tip.Height)
			return
		}
	}
	w.unsettled("the chain did not settle")
}

// lastTapText shows whether some rider is still asking.
func (w *world) lastTapText() (text string) {
	w.note(func(r *Record) {
		if len(r.Taps) > 0 {
			tap := r.Taps[len(r.Taps)-1]
			signed := r.Requests[tap.Request]
			text = fmt.Sprintf("; the last tap, at %v, was of %q %v, and got %q", tap.Span, signed.Story, signed.ID, string(tap.Code))
		}
	})
	return text
}

func (w *world) awaitStreams(ctx context.Context, height protocol.Height) {
	for behind := true; behind && sleep(ctx, time.Second); {
		w.note(func(r *Record) {
			behind = slices.ContainsFunc(r.Streams, func(s *Stream) bool { return s.Kind == "watch" && s.Ended == "" && s.To < height })
		})
	}
}
