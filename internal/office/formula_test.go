package office

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These hold the formula to the books, on a flat fare.

// statements is a follower that keeps the blocks above a floor.
type statements struct {
	*world
	floor protocol.Height
}

func (s statements) Statement(_ context.Context, request *kestrelv1.GetStatementRequest) (*kestrelv1.GetStatementResponse, error) {
	from := protocol.Height(request.FromHeight)
	if from != 0 && from <= s.floor {
		return nil, protocol.Pruned
	}
	page := &kestrelv1.GetStatementResponse{Period: &kestrelv1.StatementPeriod{ClosingHeight: request.GetToHeight()}}
	for _, r := range s.runs {
		line := &kestrelv1.StatementLine{
			Id: r.ID(s.terms.Chain).String(), Height: uint64(r.height), Kind: "payment", Amount: uint64(r.Amount), Order: r.Nonce.Order().String(),
		}
		switch {
		case r.failure != "" || r.height < max(from, s.floor+1) || uint64(r.height) > request.GetToHeight():
			continue
		case r.To.String() == request.Key:
			line.Counterparty = r.From.String()
			line.Change = int64(r.Amount)
		case r.From.String() == request.Key:
			line.Counterparty = r.To.String()
			line.Change = -int64(r.Amount)
		default:
			continue
		}
		page.Lines = append(page.Lines, line)
	}
	return page, nil
}

func (w *world) Tap(_ context.Context, request []byte) (protocol.Position, error) {
	if failure := w.execute(must(protocol.DecodeRequest(w.terms.Chain, request))); failure != "" {
		return 0, failure
	}
	return 0, nil
}

func (w *world) Look(_ context.Context, questions ...client.OrderQuestion) []client.OrderAnswer {
	answers := make([]client.OrderAnswer, len(questions))
	for i, q := range questions {
		answers[i].State = client.OrderOpen
		for _, r := range w.runs {
			if r.From == q.Payer && r.Nonce.Order() == q.Order && r.failure == "" {
				paid := &client.Payment{ID: r.ID(w.terms.Chain), Kind: r.Kind, To: r.To, Amount: r.Amount}
				answers[i] = client.OrderAnswer{State: client.OrderPaid, Paid: paid, Final: r.height+protocol.FinalityDepth <= w.height}
			}
		}
	}
	return answers
}

// newClerk has an empty log, which the caller closes.
func (w *world) newClerk(floor protocol.Height) *clerk.Clerk {
	options := &pebble.Options{FS: vfs.NewMem(), Logger: pebbleLogger{slog.New(slog.DiscardHandler), w.office.store}}
	return &clerk.Clerk{
		Chain: w.terms.Chain, Key: agencyKey, Payees: w.office.Payees(), Tariff: ledger.Flat{}, EntryCharge: ledger.Cents(w.terms.Fare),
		Log: must(booklog.OpenEmbedded("log", options)), Base: w, Follower: statements{w, floor}, Orders: w, Operator: w,
	}
}

// position is what the books and the formula can both say of a rider.
type position struct {
	price, owed, credit ledger.Cents
	copies              int
}

func (w *world) expectTheFormulaToAgree(c *clerk.Clerk) {
	w.Helper()
	want := map[protocol.Key]position{}
	for _, tap := range w.expectRowsToAddUp() {
		hers := want[tap.Payment.From]
		amount := ledger.Cents(tap.Payment.Amount)
		switch tap.Outcome {
		case Paid, Repaid:
			hers.price += amount
		case Owed:
			hers.owed += amount
			fallthrough
		case Unsettled:
			hers.price += amount
			hers.credit -= amount
		case KeptOut:
			hers.credit += amount
		case ShownTwice:
			hers.copies++
		}
		want[tap.Payment.From] = hers
	}
	w.check(c.Accounts(w.Context(), func(key protocol.Key, account ledger.Account) {
		if got := (position{account.Price, account.Owed(), account.Credit(), account.Copies}); got != want[key] {
			w.Errorf("the books have %+v, and the formula %+v, of %+v", want[key], got, account)
		}
		delete(want, key)
	}))
	if len(want) > 0 {
		w.Errorf("the formula lacks %+v", want)
	}
}

// clerksDesk takes a gate's journal, and answers nothing else.
type clerksDesk struct {
	gate.Office
	clerk *clerk.Clerk
}

func (d clerksDesk) Upload(ctx context.Context, signed []byte) ([]byte, error) {
	return d.clerk.Upload(ctx, signed)
}

// auditTheFormula fills one log from the books, and another from copies of the gates, which send it all that they have.
func (m *model) auditTheFormula() {
	carried := m.newClerk(0)
	m.check(m.office.CarryOver(m.Context(), carried))
	m.expectTheFormulaToAgree(carried)

	fresh := m.newClerk(0)
	m.check(fresh.ReadChain(m.Context()))
	for n, t := range m.stiles {
		m.check(fresh.Enrol(m.Context(), gateKey(n).Key(), "gate"))
		disk := t.disk.AfterPowerCut(rand.New(rand.NewPCG(0, 0)))
		bulletin := must(gate.OpenBulletin(gate.BulletinConfig{Dir: disk, File: m.firstFile, Now: m.now, Office: clerksDesk{clerk: fresh}}))
		connect := func(*gate.Agency) gate.Operator { return line{m, func() bool { return true }, new(bool)} }
		copied := must(gate.Open(gate.Config{Dir: disk, Key: gateKey(n), Bulletin: bulletin, Now: m.now, Connect: connect}))
		m.check(errors.Join(copied.Report(m.Context()), copied.Close()))
	}
	must(fresh.Seal(m.Context()))
	m.check(fresh.FindFailures(m.Context()))
	m.expectTheFormulaToAgree(fresh)
	m.check(fresh.Accounts(m.Context(), func(key protocol.Key, account ledger.Account) {
		if account.Held+account.Prepaid+account.Returnable() > 0 {
			m.Errorf("the books have refunded all that is due to %v, and the formula has %+v", key, account)
		}
	}))
	m.check(errors.Join(carried.Log.Close(), fresh.Log.Close()))
}

func TestReleasedBooksAreCarriedOverWithTheirDebts(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		w := openReleased(t)
		var floor protocol.Height
		if isPruned {
			floor = w.height - protocol.FinalityDepth - 1
		}
		c := w.newClerk(floor)
		for range 2 {
			w.check(w.office.CarryOver(t.Context(), c))
			w.expectTheFormulaToAgree(c)
		}

		// Only rider 5 has anything to get back, and only once the gates have sealed her ticket.
		runs := len(w.runs)
		for _, due := range []int{0, 1, 1} {
			for n := range 2 {
				question := (&gate.Upload{}).Sign(w.terms.Chain, gateKey(n))
				run := must(gate.ParseReceived(agencyKey.Key(), question, must(c.Upload(t.Context(), question)))).Run
				w.check(c.ReadChain(t.Context()))
				must(c.Upload(t.Context(), (&gate.Upload{Completes: run, Sealed: w.seal()}).Sign(w.terms.Chain, gateKey(n))))
			}
			must(c.Seal(t.Context()))
			w.check(c.ReturnCredit(t.Context()))
			if len(w.runs) != runs+due || w.balances[rider(5).Key()] != 100_00-protocol.Amount(1-due)*testFare {
				t.Fatalf("by block %d the clerk has sent %+v", w.height, w.runs[runs:])
			}
			w.height += protocol.DefaultLifetime + ledger.Turn
		}
		w.check(c.Log.Close())
	}
}

func TestBooksOfFormat1AreCarriedOverWithTheirDebts(t *testing.T) {
	w := newWorld(t)
	w.dir = t.TempDir()
	w.check(os.CopyFS(w.dir, os.DirFS("testdata/8ffac259")))
	w.restart()
	lost := w.terms
	lost.Fare = 3_50 // that the books have set taps aside for, as the formula does not
	must(w.Upload(t.Context(), (&gate.Upload{File: must(lost.Sign(agencyKey))}).Sign(w.terms.Chain, gateKey(0))))
	w.check(w.office.enterJournals(t.Context()))
	c := w.newClerk(0)
	w.check(w.office.CarryOver(t.Context(), c))
	w.expectTheFormulaToAgree(c)
	w.check(c.Log.Close())
}
