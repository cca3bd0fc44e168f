package test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Alice rides, Bob is charged and kept out, and Carol rides at risk and pays her order to a friend. Two logs that know nothing of each other return Bob's fare.
func TestTwoClerksReadARealChainAndReturnCreditOnce(t *testing.T) {
	t.Run("version 4", func(t *testing.T) { newWorld(t, devnet.Config{}).runTwoClerks() })
	t.Run("version 5", func(t *testing.T) { newWorldOnVersion5(t, devnet.Config{}).runTwoClerks() })
}

func (w *world) runTwoClerks() {
	const fare = 2_75
	w.skipTo(2 * protocol.FinalityDepth)
	start := w.tip().Height
	ticket := func(from, to *rider, life protocol.Height) signed {
		return w.sign(protocol.KindPay, from, to, fare, func(r *protocol.Request) {
			r.Nonce = protocol.NewOrder(start, 1).Try(0)
			r.Expiry = start + life
		})
	}
	rode := ticket(w.alice, w.metro, protocol.DefaultLifetime)
	keptOut := ticket(w.bob, w.metro, 200)
	cheated := ticket(w.carol, w.metro, protocol.DefaultLifetime)
	w.final(w.tapped(rode), w.tapped(keptOut), w.tapped(ticket(w.carol, w.alice, protocol.DefaultLifetime)))
	w.skipTo(keptOut.Expiry + 2*protocol.FinalityDepth)
	var records []gate.Record
	note := func(ticket signed, events ...gate.Event) {
		for _, event := range events {
			records = append(records, gate.Record{Event: event, Time: time.Now(), ID: ticket.id, Payment: ticket.Request})
		}
	}
	note(rode, gate.Sent, gate.Opened, gate.Passed)
	note(keptOut, gate.Sent, gate.Shut)
	note(cheated, gate.OpenedAtRisk, gate.Passed)

	stile := unlisted(7)
	var clerks []*clerk.Clerk
	for range 2 {
		log, err := booklog.OpenEmbedded(w.TempDir(), new(pebble.Options))
		w.must(err)
		defer log.Close()
		c := &clerk.Clerk{
			Chain: w.chain, Key: w.metro.Signer, Payees: []protocol.Key{w.metro.Key()}, Tariff: ledger.Flat{}, EntryCharge: fare,
			Log: log, Base: w.base, Follower: w.follower, Orders: client.Orders{Followers: w.follower, Trusted: true}, Operator: w.gate,
		}
		w.must(c.Enrol(w.ctx, stile.Key(), "north"))
		w.until("the follower has the final block", func() bool { return c.ReadChain(w.ctx) == nil })
		var run uint64
		for range 2 { // the first tells it the run
			upload := gate.Upload{To: uint32(len(records)), Records: records, Completes: max(1, run), Sealed: keptOut.Expiry}
			signed := upload.Sign(w.chain, stile.Signer)
			answer, err := c.Upload(w.ctx, signed)
			w.must(err)
			received, err := gate.ParseReceived(w.metro.Key(), signed, answer)
			w.must(err)
			run = received.Run
		}
		_, err = c.Seal(w.ctx)
		w.must(err)
		w.must(c.FindFailures(w.ctx))
		clerks = append(clerks, c)
	}

	for _, c := range clerks {
		w.until("Bob's return is final", func() bool {
			for _, each := range clerks { // an answer may be lost, or the follower trail
				_ = each.ReadChain(w.ctx)
				_ = each.ReturnCredit(w.ctx)
			}
			account, _, err := c.Account(w.ctx, w.bob.Key())
			w.must(err)
			return account.Returned > 0
		})
		for who, owed := range map[*rider]ledger.Cents{w.alice: 0, w.bob: 0, w.carol: fare} {
			account, _, err := c.Account(w.ctx, who.Key())
			w.must(err)
			if account.Owed() != owed || account.Credit() != -owed {
				w.Errorf("one who owes %d has the account %+v", owed, account)
			}
		}
	}
	if balance := w.confirmedBalance(w.bob); balance != startRollup {
		w.Errorf("Bob has %v", balance)
	}
}
