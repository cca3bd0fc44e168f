package send_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/internal/wallet/send"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/lab/wallettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

var seeds = flag.Uint64("seeds", 24, "how many histories the model runs")

func named(name string) protocol.Signer {
	signer, _ := devkeys.Named(name)
	return signer
}

var alice = named("alice")

// bill is a purchase that she means to make, on whichever device.
type bill struct {
	order protocol.Order
	purchase.Terms
}

// model is one rider with two devices, and what they have told her.
type model struct {
	*testing.T
	*wallettest.World
	random  *rand.Rand
	devices [2]*wallettest.Device
	backups []*wallettest.Device
	bills   []*bill
	// told has a check of each thing that a device has said for good.
	told    []func(runs []wallettest.Run)
	reached map[purchase.State]bool
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{T: t, World: wallettest.New(t), random: rand.New(rand.NewPCG(seed, 0)), reached: map[purchase.State]bool{}}
	m.devices = [2]*wallettest.Device{m.NewDevice(), m.NewDevice()}
	return m
}

func pick[T any](m *model, choices ...T) T { return choices[m.random.IntN(len(choices))] }

func (m *model) newBill(kind protocol.Kind, amount protocol.Amount) *bill {
	b := &bill{order: protocol.NewOrder(m.Tip().Height, m.random.Uint32()), Terms: purchase.Terms{Kind: kind, To: named("kiosk").Key(), Amount: amount}}
	m.bills = append(m.bills, b)
	return b
}

func (m *model) stored(d *wallettest.Device, b *bill) *outbox.Record {
	r := outbox.NewRecord(outbox.Account{Chain: m.ID, Payer: alice.Key()}, b.order, b.Terms)
	if err := (&outbox.Outbox{Dir: d.Dir}).View(func(tx *outbox.Tx) { r = tx.Get(r) }); err != nil {
		m.Error(err)
	}
	return r
}

// run presses, or with no press follows, and returns the state that she is shown, if the command lives to show one.
func (m *model) run(d *wallettest.Device, b *bill, press *purchase.Event, faults wallettest.Faults) purchase.State {
	job := &send.Job{Record: m.stored(d, b)}
	d.OnSend = func(request *protocol.Request) {
		if request.Nonce.Order() != b.order || m.stored(d, b).Index(request.ID(m.ID)) < 0 {
			m.Errorf("%+v left, and is not on the disk as a try of its order", request)
		}
		if press == nil && !m.HasHeld(request.ID(m.ID)) {
			m.Errorf("%+v was sent unasked, and no block has held it", request)
		}
	}
	var err error
	hasEnded := d.Command(faults, func(sender *send.Sender) {
		sender.Sign = m.sign
		if press == nil {
			sender.Follow(context.Background(), job)
			return
		}
		job.Press = *press
		job.Press.Type = purchase.Press
		job.Press.Terms = b.Terms
		job.Press.Height = m.Tip().Height
		job.Press.Expiry += job.Press.Height
		if press.Forced {
			sender.Refresh(context.Background(), job)
		}
		err = sender.Pay(context.Background(), job)
	})
	m.Logf("block %d, operator %s: %v %d, press %v, %+v: %s %s", m.Tip().Height, m.Operator, b.Kind, b.order.Number(), press != nil, faults, job.State, job.Code)
	if !hasEnded || err != nil {
		return ""
	}
	m.hear(*job.Record)
	return job.State
}

func (m *model) sign(r *outbox.Record) []byte {
	try := r.Newest()
	request := protocol.Request{Kind: r.Kind, To: r.To, Amount: r.Amount, Nonce: r.Order.Try(try.Try), Expiry: try.Expiry, Forced: try.Forced}
	request.Sign(m.ID, alice)
	return request.Encode(m.ID)
}

// hear notes what a record promises, to be judged against the chain as it ends.
func (m *model) hear(r outbox.Record) {
	m.reached[r.State] = true
	if r.State.IsSettled() && r.Payment != nil && r.Payment.Height > m.Tip().Settled.Height {
		m.Errorf("%d is called %s before its block is final", r.Order.Number(), r.State)
	}
	m.told = append(m.told, func(runs []wallettest.Run) {
		has := func(wanted func(run wallettest.Run, terms purchase.Terms) bool) bool {
			return slices.ContainsFunc(runs, func(run wallettest.Run) bool {
				request := &run.Request
				return request.From == r.Payer && request.Nonce.Order() == r.Order && run.PayeePaid() &&
					wanted(run, purchase.Terms{Kind: request.Kind, To: request.To, Amount: request.Amount})
			})
		}
		isTrue := true
		switch r.State {
		case purchase.Paid, purchase.Covered:
			isTrue = has(func(run wallettest.Run, terms purchase.Terms) bool {
				return terms == r.Terms && run.ID == r.Payment.ID && run.Covered == (r.State == purchase.Covered)
			})
		case purchase.Taken:
			isTrue = has(func(run wallettest.Run, terms purchase.Terms) bool { return terms != r.Terms && run.ID == r.Payment.ID })
		case purchase.Forgotten:
			isTrue = !has(func(wallettest.Run, purchase.Terms) bool { return true })
		case purchase.Lapsed:
			isTrue = !has(func(run wallettest.Run, _ purchase.Terms) bool { return r.Index(run.ID) >= 0 })
		}
		if !isTrue {
			m.Errorf("she was told that %d is %s, and the chain says otherwise: %+v", r.Order.Number(), r.State, r.Purchase)
		}
	})
}

func (m *model) anyFaults() wallettest.Faults {
	nth := 1 + m.random.IntN(3)
	return pick(m, wallettest.Faults{}, wallettest.Faults{}, wallettest.Faults{}, wallettest.Faults{},
		wallettest.Faults{CrashBefore: nth}, wallettest.Faults{CrashAfter: nth}, wallettest.Faults{FailsFrom: nth},
		wallettest.Faults{LoseAnswer: 1}, wallettest.Faults{LoseRequest: 1}, wallettest.Faults{LoseAnswer: 2},
		wallettest.Faults{NoFollower: true}, wallettest.Faults{NoBase: true})
}

func (m *model) act() {
	device := m.random.IntN(2)
	if len(m.bills) == 0 || m.random.IntN(8) == 0 {
		kind := pick(m, protocol.KindPay, protocol.KindPay, protocol.KindPay, protocol.KindBurn, protocol.KindTransfer, protocol.KindDeposit)
		m.newBill(kind, pick(m, 1_00, 2_00, wallettest.Start/2, wallettest.Start-10_00))
	}
	b := m.bills[max(0, len(m.bills)-1-m.random.IntN(3))]
	switch m.random.IntN(20) {
	case 0, 1, 2, 3, 4, 5, 6:
		press := &purchase.Event{Forced: b.Kind.OnRollup() && m.random.IntN(3) == 0, HandOut: m.random.IntN(10) == 0}
		press.Expiry = pick(m, 30, protocol.DefaultLifetime, protocol.DefaultLifetime)
		m.run(m.devices[device], b, press, m.anyFaults())
	case 7, 8, 9, 10, 11:
		m.run(m.devices[device], b, nil, m.anyFaults())
	case 12, 13:
		m.Wait(pick[protocol.Height](m, 1, 3, 45, 70, 140))
	case 14, 15:
		m.Reorg(chain.Reorg{Depth: pick[protocol.Height](m, 2, 40), Orphans: pick(m, chain.Drop, chain.Shuffle), Seed: m.random.Uint64()})
	case 16:
		m.Operator = pick(m, wallettest.Honest, wallettest.Honest, wallettest.Dead, wallettest.Dead, wallettest.Denies, wallettest.Boasts)
	case 17:
		m.backups = append(m.backups, m.devices[device].Copy())
		m.devices[m.random.IntN(2)] = pick(m, m.backups...).Copy()
	case 18:
		b.Amount++ // the till keeps its order
	case 19:
		pick(m, m.LoseDisks, m.crowdOut)()
	}
}

// crowdOut has her pay so many other bills that her account forgets the unpaid ones.
func (m *model) crowdOut() {
	m.Wait(1)
	var jobs []*send.Job
	for i := range 70 {
		terms := purchase.Terms{Kind: protocol.KindPay, To: alice.Key(), Amount: 1}
		record := outbox.NewRecord(outbox.Account{Chain: m.ID, Payer: alice.Key()}, protocol.NewOrder(m.Tip().Height, uint32(2*i)), terms)
		jobs = append(jobs, &send.Job{Record: record, Press: purchase.Event{Type: purchase.Press, Terms: terms, Expiry: protocol.DefaultLifetime}})
	}
	m.NewDevice().Command(wallettest.Faults{}, func(sender *send.Sender) {
		sender.Store = nil
		sender.Sign = m.sign
		_ = sender.Pay(context.Background(), jobs...) // only a store fails
	})
	m.Wait(1)
}

// finish has each device see every bill through, with no operator if it is dead. Only a want of money may leave one unsettled.
func (m *model) finish() {
	if m.Operator != wallettest.Dead {
		m.Operator = wallettest.Honest
	}
	for _, b := range m.bills {
		if m.run(m.devices[0], b, nil, wallettest.Faults{}).IsAccepted() { // and so takes no other price
			b.Terms = m.stored(m.devices[0], b).Terms
		}
	}
	for range 3 {
		for _, b := range m.bills {
			m.run(m.devices[0], b, &purchase.Event{Forced: b.Kind.OnRollup() && m.Operator == wallettest.Dead, Expiry: protocol.DefaultLifetime}, wallettest.Faults{})
		}
		m.Wait(protocol.MinDeadline + protocol.FinalityDepth + 2)
		for _, b := range m.bills {
			m.run(m.devices[0], b, nil, wallettest.Faults{})
			m.run(m.devices[1], b, nil, wallettest.Faults{})
		}
	}
	for _, b := range m.bills {
		r := m.stored(m.devices[0], b)
		isAnothersBaseMoney := r.State == purchase.Closed && !b.Kind.OnRollup()
		if !r.State.IsSettled() && r.Code != protocol.InsufficientFunds && !isAnothersBaseMoney && len(r.Tries) > 0 {
			m.Errorf("%d is stuck: %+v", b.order.Number(), r.Purchase)
		}
	}
	runs := m.Runs()
	for _, check := range m.told {
		check(runs)
	}
	m.wantAtMostOneCharge(runs)
}

func (m *model) wantAtMostOneCharge(runs []wallettest.Run) (charges int) {
	for _, b := range m.bills {
		own := slices.DeleteFunc(slices.Clone(runs), func(run wallettest.Run) bool { return run.Request.Nonce.Order() != b.order || run.Failure != "" })
		if len(own) > 1 {
			m.Errorf("%d was charged %d times", b.order.Number(), len(own))
		}
		charges += len(own)
	}
	return charges
}

func TestTwoDevicesTellTheTruthThroughAnyFaults(t *testing.T) {
	reached := map[purchase.State]bool{}
	var ran uint64
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				m := newModel(t, seed)
				m.reached = reached
				ran++
				for range 80 {
					m.act()
				}
				m.finish()
			})
		})
	}
	rare := []purchase.State{purchase.Reverted, purchase.Closed, purchase.Lapsed, purchase.Taken, purchase.Forgotten}
	if missed := slices.DeleteFunc(rare, func(state purchase.State) bool { return reached[state] }); ran == *seeds && len(missed) > 0 {
		t.Errorf("no history reached %v", missed)
	}
}

// Each way to pay is cut short at each of its writes and sendings in turn, and then repeated, on the same device or another.
func TestAPurchaseThatIsCutShortAnywhereIsPaidOnceByItsRepeat(t *testing.T) {
	var all []wallettest.Faults
	for n := 1; n <= 3; n++ {
		all = append(all, wallettest.Faults{CrashBefore: n}, wallettest.Faults{CrashAfter: n}, wallettest.Faults{FailsFrom: n}, wallettest.Faults{LoseRequest: n}, wallettest.Faults{LoseAnswer: n})
	}
	for seed := range uint64(2) {
		bubble.Test(t, func(t *testing.T) {
			m := newModel(t, seed)
			for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindBurn, protocol.KindTransfer, protocol.KindDeposit} {
				for _, faults := range all {
					b := m.newBill(kind, 1)
					press := &purchase.Event{Expiry: protocol.DefaultLifetime}
					m.run(m.devices[0], b, press, faults)
					press.Forced = kind.OnRollup() && m.random.IntN(2) == 0
					m.run(pick(m, m.devices[:]...), b, press, wallettest.Faults{})
					m.Wait(protocol.FinalityDepth + 2)
				}
			}
			m.finish()
			if charges := m.wantAtMostOneCharge(m.Runs()); charges != len(m.bills) {
				t.Errorf("%d of %d were paid", charges, len(m.bills))
			}
		})
	}
}

func TestRetriesOnAnEmptyAccountUseUpNoOrder(t *testing.T) {
	for seed := range uint64(2) {
		bubble.Test(t, func(t *testing.T) {
			m := newModel(t, seed)
			b := m.newBill(protocol.KindPay, wallettest.Start+1)
			for range 2 * protocol.Tries {
				m.run(m.devices[0], b, &purchase.Event{Expiry: protocol.DefaultLifetime}, wallettest.Faults{})
				m.Wait(2)
			}
			if r := m.stored(m.devices[0], b); r.State != purchase.Refused || r.Code != protocol.InsufficientFunds || len(r.Tries) != 1 {
				t.Errorf("got %+v", r.Purchase)
			}
		})
	}
}

func TestAConfirmationThatSheOverdrawsThroughTheQueueIsCovered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newModel(t, 1)
		fare := m.newBill(protocol.KindPay, 2_75)
		m.run(m.devices[0], fare, &purchase.Event{Expiry: protocol.DefaultLifetime}, wallettest.Faults{})
		m.Operator = wallettest.Dead
		m.run(m.devices[1], m.newBill(protocol.KindBurn, wallettest.Start), &purchase.Event{Forced: true, Expiry: protocol.DefaultLifetime}, wallettest.Faults{})
		m.Wait(protocol.MinDeadline + 1)
		m.Operator = wallettest.Honest
		m.finish()
		for _, device := range m.devices {
			if state := m.run(device, fare, nil, wallettest.Faults{}); state != purchase.Covered {
				t.Errorf("it is %s", state)
			}
		}
	})
}

// A refusal is of one try. No node can know of all that another device has signed, so the bound is one charge.
func TestAnOrderThatOneDeviceHeardRefusedIsChargedOnceByTheOthersForcedTry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newModel(t, 1)
		b := m.newBill(protocol.KindPay, wallettest.Start+1)
		press := &purchase.Event{Expiry: protocol.DefaultLifetime}
		m.run(m.devices[0], b, press, wallettest.Faults{LoseRequest: 1})
		topUp := &bill{order: b.order.Next(), Terms: purchase.Terms{Kind: protocol.KindDeposit, To: alice.Key(), Amount: wallettest.Start}}
		m.run(m.devices[0], topUp, press, wallettest.Faults{})
		m.run(m.devices[0], b, &purchase.Event{Forced: true, Expiry: protocol.DefaultLifetime}, wallettest.Faults{})
		if state := m.run(m.devices[1], b, press, wallettest.Faults{}); state != purchase.Refused {
			t.Fatalf("the second device hears %s", state)
		}
		m.Wait(3 * protocol.FinalityDepth)
		m.run(m.devices[1], b, press, wallettest.Faults{})
		m.Wait(3 * protocol.FinalityDepth)
		if state := m.run(m.devices[1], b, nil, wallettest.Faults{}); state != purchase.Paid || m.wantAtMostOneCharge(m.Runs()) != 1 {
			t.Errorf("after its repeat the second device shows %s", state)
		}
	})
}
