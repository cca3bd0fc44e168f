package machine_test

import (
	"reflect"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/keypool"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Whatever keys the leader packed by, and whatever keys a replica prepared by, the verdict is that of the machine as it stands.
func TestAnAccountThatADepositOpenedIsNamedByItsIndex(t *testing.T) {
	genesis := scenario.Genesis(scenario.Crowd(2), scenario.WithVersion5(1<<40))
	deposits := make([]protocol.Entry, keypool.PageSize)
	for i := range deposits {
		deposits[i] = protocol.Entry{Height: 10, Request: protocol.Request{Kind: protocol.KindDeposit, To: protocol.Key{2, byte(i), byte(i >> 8)}, Amount: 100}}
	}
	after := func(step *machine.Step) *machine.Machine {
		m := machine.New(machine.Config{
			Genesis: genesis,
			Keyring: func() []protocol.Signer { return []protocol.Signer{scenario.Operator} },
			Cores:   parallel.Serial,
			Keep:    blob.InMemory,
			Audit:   machine.AuditAtOnce(parallel.Serial, nil),
		})
		if result := m.Apply(machine.Encode(0, step)); result != nil {
			t.Fatal(result)
		}
		return m
	}
	opening := &machine.Step{Entries: deposits, Through: 10, Clock: 10}
	taps := []machine.Tap{{Request: protocol.Request{
		Kind: protocol.KindPay, From: deposits[7].Request.To, To: deposits[len(deposits)-1].Request.To,
		Amount: 1, Nonce: protocol.NewOrder(74, 1).Try(0), Expiry: 100,
	}}}
	all := new(after(opening).Keys())
	none := new(after(&machine.Step{}).Keys())
	short := machine.Pack(genesis, all, taps, machine.Stance{})
	long := machine.Pack(genesis, none, taps, machine.Stance{})
	if saved := len(long) - len(short); saved < 2*(protocol.KeySize-1) {
		t.Fatalf("the indexes save %d bytes", saved)
	}
	for name, c := range map[string]struct {
		step    *machine.Step
		failure protocol.Code
	}{
		"open":         {opening, ""},
		"not yet open": {&machine.Step{Entries: deposits, Through: 10, Clock: 9}, protocol.TooEarly},
		"gone back":    {&machine.Step{}, protocol.Unavailable},
	} {
		byKey := after(c.step)
		want := byKey.Apply(long)
		for _, known := range []*account.Keys{all, none} {
			var prepared machine.Prepared
			prepared.Fill(genesis, known, &scenario.Operator, short)
			m := after(c.step)
			got := m.ApplyPrepared(&prepared).(machine.Verdicts)
			if got.Each[0].Failure != c.failure || c.failure != protocol.Unavailable && !reflect.DeepEqual(got, want) {
				t.Errorf("%s, prepared by %d keys: %+v, and by key %+v", name, known.Len(), got, want)
			}
			if again, wanted := m.Apply(long), byKey.Apply(long); !reflect.DeepEqual(again, wanted) { // so it was recorded under its own ID
				t.Errorf("%s, prepared by %d keys: a copy gets %+v, and not %+v", name, known.Len(), again, wanted)
			}
		}
	}
}
