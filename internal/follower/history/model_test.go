package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	modelAccounts = 4
	smallSegments = 4 * pageSize
)

var employer = protocol.Key{1, 2, 3}

// modelBlock is a block, with all that the history should know after it.
type modelBlock struct {
	header   protocol.Header
	records  []Record
	executed []Record // on its fork, up to and in it
	balances [modelAccounts]protocol.Amount
}

func modelGenesis() *modelBlock {
	return &modelBlock{balances: [modelAccounts]protocol.Amount{1e9, 1e9, 1e9, 1e9}}
}

// child makes a block of payments, of which some fail and some are to oneself, and of the employer's deposits.
func (parent *modelBlock) child(random *rand.Rand, count int) *modelBlock {
	b := &modelBlock{balances: parent.balances}
	b.header = protocol.Header{Height: parent.header.Height + 1, Parent: parent.header.Hash(), Fork: random.Uint64(), TimeMs: parent.header.TimeMs + 2000}
	for i := range count {
		r := Record{Step: Executed, Kind: protocol.KindPay, Poster: protocol.KindBatch, Height: b.header.Height, TimeMs: b.header.TimeMs}
		binary.BigEndian.PutUint64(r.ID[:], random.Uint64())
		r.Position = protocol.Position(len(parent.executed) + i)
		r.Amount = protocol.Amount(1 + random.IntN(1000))
		r.Nonce = protocol.NewOrder(b.header.Height, random.Uint32N(8)).Try(0)
		for i := range 2 {
			r.Parties[i] = Party{Open: true, Listed: true, Account: protocol.AccountIndex(random.IntN(modelAccounts))}
		}
		r.Parties[1].Listed = r.Parties[0].Account != r.Parties[1].Account
		switch random.IntN(10) {
		case 0:
			r.Failure = protocol.Expired
			r.Parties[1].Listed = false
		case 1:
			r.Kind = protocol.KindDeposit
			r.From = employer
			r.Parties = Parties{1: {Open: true, Listed: true, Account: 1}}
		}
		for i := range r.Parties {
			if party := &r.Parties[i]; party.Listed {
				b.balances[party.Account] += protocol.Amount(r.Change(party.Account))
				party.Balance = b.balances[party.Account]
			}
		}
		b.records = append(b.records, r)
	}
	b.executed = slices.Concat(parent.executed, b.records)
	return b
}

func (b *modelBlock) addTo(h *History) error {
	draft, err := h.Begin(&b.header)
	if err != nil {
		return err
	}
	draft.Add(slices.Clone(b.records)...)
	return draft.Commit()
}

var errWrong = errors.New("a wrong answer")

func sameRecords(what string, got, want []Record, err error) error {
	same := slices.EqualFunc(got, want, func(a, b Record) bool {
		for _, r := range []*Record{&a, &b} {
			for i, party := range r.Parties {
				r.Parties[i] = Party{Open: party.Open, Listed: party.Listed, Account: party.Account}
			}
		}
		return a == b
	})
	if err == nil && !same {
		return fmt.Errorf("%w: %s gives %d records that are not the %d expected", errWrong, what, len(got), len(want))
	}
	return err
}

func listOf(r *Record) []Record {
	if r == nil {
		return nil
	}
	return []Record{*r}
}

// audit asks a history whose tip is this block every kind of question.
func (b *modelBlock) audit(h *History, random *rand.Rand) error {
	var failures []error
	for i, want := range b.executed {
		traces, err := h.Trace([]protocol.Hash{want.ID})
		if err != nil {
			return err
		}
		at, err := h.At(want.Position)
		failures = append(failures, sameRecords("an ID", listOf(traces[0].Outcome), b.executed[i:][:1], nil), sameRecords("a position", listOf(at), b.executed[i:][:1], err))
	}
	for account := range protocol.AccountIndex(modelAccounts) {
		from := random.IntN(len(b.executed) + 1)
		below := from + random.IntN(len(b.executed)+1-from)
		failures = append(failures, b.auditAccount(h, account, 0, len(b.executed), 1<<12), b.auditAccount(h, account, from, below, 1+random.IntN(150)))
	}
	burns, err := h.BurnsFor(&employer, 0, 1)
	if len(burns) > 0 {
		err = fmt.Errorf("%w: nothing was burned", errWrong)
	}
	return errors.Join(append(failures, err, b.auditRecords(h, random))...)
}

// auditRecords is for a block on any fork.
func (b *modelBlock) auditRecords(h *History, random *rand.Rand) error {
	block, found, err := h.FindBlock(b.header.Hash())
	if !found || block.Records != uint64(len(b.records)) {
		return cmp.Or(err, fmt.Errorf("%w: block %d is %+v", errWrong, b.header.Height, block))
	}
	from := random.IntN(len(b.records) + 1)
	count := random.IntN(len(b.records) + 1 - from)
	records, err := h.Records(&block, uint64(from), uint64(count))
	return sameRecords("a block", records, b.records[from:][:count], err)
}

// auditAccount takes account 0 for the employer's.
func (b *modelBlock) auditAccount(h *History, account protocol.AccountIndex, from, below, limit int) error {
	holder := Holder{Open: true, Account: account, Balance: b.balances[account]}
	if account == 0 {
		holder.Key = employer
	}
	var ledger, payments, tries []Record
	for _, r := range b.executed {
		if r.IsPayment() && r.Parties[0].Account == account && r.Nonce.Order().Number() == 3 && r.Height > h.floor.Height {
			tries = append(tries, r)
		}
	}
	gotTries, triesErr := h.Tries(&account, protocol.NewOrder(0, 3), 0)
	before := holder.Balance
	for i, r := range b.executed[from:] {
		before -= protocol.Amount(r.Change(account))
		if _, listed := r.PartyOf(account); (listed || r.From == employer && account == 0) && from+i < below && len(ledger) < limit {
			ledger = append(ledger, r)
		}
		if r.IsPayment() && r.Parties[1].Account == account && r.Nonce.Order().Number() == 3 && len(payments) < limit {
			payments = append(payments, r)
		}
	}
	balance, err := h.BalanceBefore(&holder, protocol.Position(from))
	if err == nil && balance != before {
		err = fmt.Errorf("%w: the balance before position %d is %d, not %d", errWrong, from, balance, before)
	}
	gotLedger, ledgerErr := h.Ledger(&holder, protocol.Position(from), protocol.Position(below), limit, parallel.Serial)
	gotPayments, paymentsErr := h.Payments(account, protocol.NewOrder(0, 3), protocol.Position(from), limit)
	return errors.Join(err, sameRecords("a payer", gotTries.Records, tries, triesErr), sameRecords("a ledger", gotLedger, ledger, ledgerErr), sameRecords("an order", gotPayments, payments, paymentsErr))
}
