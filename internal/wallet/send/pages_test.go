package send

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// tiring confirms so many taps, and then has no answer. Its store fails from some write on.
type tiring struct {
	Operator
	outbox.Outbox
	confirms, taps, writes int
}

func (o *tiring) Present(_ client.Presentation, _ time.Time, done func(client.Confirmation, error)) {
	o.taps++
	if o.taps > o.confirms {
		done(client.Confirmation{}, protocol.OutcomeUnknown)
	} else {
		done(client.Confirmation{}, nil)
	}
}

func (o *tiring) Update(change func(*outbox.Tx)) error {
	o.writes--
	if o.writes < 0 {
		return os.ErrPermission
	}
	return o.Outbox.Update(change)
}

func TestManyPagesStopAtSilenceOrAFailedWriteAndEachJobShowsWhetherItLeft(t *testing.T) {
	const count = 2*storedAtOnce + 1
	for name, c := range map[string]struct{ confirms, writes, mostSent int }{
		"no fault":       {confirms: count, writes: 6, mostSent: count},
		"silence":        {confirms: 10, writes: 6, mostSent: 10 + tapsAtOnce},
		"a failed write": {confirms: count, writes: 1, mostSent: storedAtOnce},
	} {
		o := &tiring{Outbox: outbox.Outbox{Dir: t.TempDir()}, confirms: c.confirms, writes: c.writes}
		sender := Sender{Store: o, Operator: o, Sign: func(*outbox.Record) []byte { return []byte{1} }}
		jobs := make([]*Job, count)
		terms := purchase.Terms{Kind: protocol.KindPay, Amount: 1}
		for i := range jobs {
			jobs[i] = &Job{Record: outbox.NewRecord(outbox.Account{}, protocol.NewOrder(0, uint32(i)), terms), Press: purchase.Event{Type: purchase.Press, Terms: terms}}
			jobs[i].Row = true
		}
		err := sender.Pay(context.Background(), jobs...)
		o.Close()
		if (err != nil) != (c.writes == 1) || o.taps > c.mostSent || o.taps < min(c.confirms+1, c.mostSent) {
			t.Errorf("with %s it sent %d, and says %v", name, o.taps, err)
		}
		for i, job := range jobs {
			if job.State.IsAccepted() != (i < min(o.taps, c.confirms)) || job.State.IsInDoubt() != (c.confirms <= i && i < o.taps) {
				t.Fatalf("with %s job %d is %s, after %d were sent", name, i, job.State, o.taps)
			}
		}
	}
}
