package sequencer

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A newer replica may have executed such an entry, so one that went on without it would differ.
func TestAReplicaHaltsAtAnEntryThatItCannotRead(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	payment := w.wantGuaranteed(w.payment(w.riders[0], kiosk, fare), false)
	snapshot := w.snapshot()
	taps := machine.Pack(w.genesis, new(account.Keys), []machine.Tap{{Request: payment}}, machine.Stance{})
	step := machine.Encode(w.leader.view().Revision, &machine.Step{})
	for name, entry := range map[string][]byte{
		"empty":                   nil,
		"taps of a newer version": append([]byte{machine.FormatVersion + 1}, taps[1:]...),
		"a new kind of entry":     {machine.FormatVersion, 99},
		"half a tap":              taps[:len(taps)/2],
		"a longer step":           append(slices.Clone(step), 1),
		"half a step":             step[:len(step)/2],
	} {
		w.restart(snapshot)
		s := w.leader.replica
		var cause error
		s.halt = func(err error) { cause = err }
		if s.Apply(machine.Encode(0, &machine.Step{})) != machine.ErrOvertaken || cause != nil {
			t.Fatalf("a command that was only overtaken halted it: %v", cause)
		}
		s.Apply(entry)
		if !errors.Is(cause, ErrHalted) || !errors.Is(cause, machine.ErrUnreadable) {
			t.Errorf("%s: the cause of its halt is %v", name, cause)
		}
		_, asked := s.machine.Account(&payment.From)
		for _, result := range []any{s.Apply(taps), s.Apply(step), s.Snapshot()(io.Discard), asked} {
			if err, _ := result.(error); !errors.Is(err, machine.ErrUnreadable) || protocol.CodeOf(err) != protocol.OutcomeUnknown {
				t.Errorf("%s: afterwards it says %v", name, result)
			}
		}
	}
}

func FuzzPackedTaps(f *testing.F) {
	w := newWorld(f, someRiders)
	start := slices.Clip(machine.Pack(w.genesis, new(account.Keys), nil, machine.Stance{}))
	body := machine.Pack(w.genesis, new(account.Keys), []machine.Tap{{Request: w.payment(w.riders[0], stranger, 1)}}, machine.Stance{})[len(start):]
	for i := range body {
		f.Add(body[:i])
		f.Add(append(append(body[:i:i], 0x7f), body[i+1:]...))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if err, failed := w.newMachine(nil).Apply(append(start, body...)).(error); failed && !errors.Is(err, machine.ErrUnreadable) {
			t.Fatal(err)
		}
	})
}
