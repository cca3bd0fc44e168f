package ordering_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering/orderingpb"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A newer replica may have executed such an entry, so one that went on without it would differ.
func TestAMachineHaltsAtAnEntryThatItCannotRead(t *testing.T) {
	genesis := scenario.Genesis(scenario.Crowd(2))
	payment := protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[0], To: genesis.Keys[1], Amount: 1, Expiry: protocol.DefaultLifetime}
	taps := ordering.Order([]ordering.Tap{{Request: payment}}, 0)
	step := ordering.Encode(0, ordering.Tip{}, &ordering.Step{})
	with := func(entry []byte, place int, value byte) []byte {
		changed := slices.Clone(entry)
		changed[place] = value
		return changed
	}
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	const stepField, newField = 3, 99
	prefix := step[:2]

	for name, entry := range map[string][]byte{
		"empty":                      nil,
		"taps of a newer version":    with(taps, 0, ordering.FormatVersion+1),
		"a step of an older version": with(step, 0, ordering.FormatVersion-1),
		"a new kind of entry":        with(taps, 1, 99),
		"a new purpose":              ordering.Order([]ordering.Tap{{Request: payment, Purpose: 99}}, 0),
		"taps with no height":        taps[:5],
		"no command":                 prefix,
		"a new command":              slices.Concat(prefix, field(newField, nil)),
		"a new field in a step":      slices.Concat(step, field(stepField, field(newField, nil))),
		"half a step":                step[:len(step)/2],
	} {
		t.Run(name, func(t *testing.T) {
			machine := steer(t, genesis)
			confirmed := machine.Apply(taps).(ordering.Verdicts).Each[0]
			if confirmed.Failure != "" {
				t.Fatal(confirmed.Failure)
			}
			expectHalt := func(what string, result any) {
				t.Helper()
				err, _ := result.(error)
				if !errors.Is(err, ordering.ErrUnreadable) || protocol.CodeOf(err) != protocol.OutcomeUnknown {
					t.Errorf("%s gave %v", what, result)
				}
			}
			expectHalt("the entry", machine.Apply(entry))
			expectHalt("a tap after it", machine.Apply(taps))
			expectHalt("a step after it", machine.Apply(step))
			expectHalt("a snapshot, which would cover the entry,", machine.Snapshot()(io.Discard))
			_, err := machine.Account(&payment.From)
			expectHalt("asking for an account", err)
			_, err = machine.Confirmation(payment.ID(genesis.Chain))
			expectHalt("asking for a confirmation", err)
		})
	}
}

func TestACommandThatIsReadAndRefusedHaltsNothing(t *testing.T) {
	machine := steer(t, scenario.Genesis(scenario.Crowd(2)))
	for _, entry := range [][]byte{
		ordering.Encode(7, ordering.Tip{}, &ordering.Step{}),
		ordering.Encode(0, ordering.Tip{}, &ordering.Rerun{}),
	} {
		err, _ := machine.Apply(entry).(error)
		if err == nil || errors.Is(err, ordering.ErrUnreadable) {
			t.Errorf("the result is %v", err)
		}
	}
	machine.must(&ordering.Step{})
}

func TestASnapshotOfAnotherVersionIsRefused(t *testing.T) {
	head := versioned.Marshal(&orderingpb.SnapshotHead{Version: ordering.FormatVersion + 1})
	snapshot := codec.Encode(func(w *codec.Writer) { w.Bytes(head) })
	err := steer(t, scenario.Genesis(scenario.Crowd(2))).Restore(bytes.NewReader(snapshot))
	if err == nil || !strings.Contains(err.Error(), "version") {
		t.Errorf("restoring it gave %v", err)
	}
}
