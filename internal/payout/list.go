// Package payout pays a list of accounts, each row at most once, however often it is run.
//
// Each row gets an order, which is on disk before anything is sent. From there it is a purchase
// like any other, in the wallet's outbox (journal/decisions/137).
package payout

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/sheet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// MaxRows is the most that one payout has.
const MaxRows = 1_000_000

// due is what a row asks for.
type due struct {
	To     protocol.Key
	Amount protocol.Amount
}

// List is the rows of a file.
type List struct {
	dues  []due
	lines []int
}

// ReadList reads CSV with the columns account and amount. It refuses an account that allow does.
func ReadList(file io.Reader, allow func(protocol.Key) error) (*List, error) {
	var list List
	var total protocol.Amount
	err := sheet.Read(file, []sheet.Column{{Name: "account"}, {Name: "amount", IsAmount: true}}, func(line int, row []string) error {
		to, toErr := sheet.Account(row[0])
		amount, amountErr := sheet.Amount(row[1])
		switch err := cmp.Or(toErr, amountErr, allow(to)); {
		case err != nil:
			return err
		case amount == 0:
			return protocol.ZeroAmount.With("the amount must be at least 0.01")
		case amount > protocol.MaxAmount-total:
			return protocol.Overflow.With("the total is above %v", protocol.MaxAmount)
		case len(list.dues) == MaxRows:
			return protocol.TooLarge.With("a payout has at most %d rows", MaxRows)
		}
		total += amount
		list.dues = append(list.dues, due{to, amount})
		list.lines = append(list.lines, line)
		return nil
	})
	if err == nil && len(list.dues) == 0 {
		err = protocol.Malformed.With("it has no rows")
	}
	return &list, err // as it is: it names the lines
}

// fingerprint is the same for the same rows in any order.
func (l *List) fingerprint() protocol.Hash {
	hash := sha256.New()
	for _, d := range slices.SortedFunc(slices.Values(l.dues), func(a, b due) int {
		return cmp.Or(bytes.Compare(a.To[:], b.To[:]), cmp.Compare(a.Amount, b.Amount))
	}) {
		hash.Write(binary.BigEndian.AppendUint64(d.To[:], uint64(d.Amount)))
	}
	return protocol.Hash(hash.Sum(nil))
}
