package statement

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// format writes a statement to a buffer, which reports any failure when it is flushed.
type format interface {
	open(*kestrelv1.StatementPeriod)
	line(*kestrelv1.StatementLine)
	close(*kestrelv1.StatementPeriod)
}

// books checks what a follower sends, and passes it on.
type books struct {
	format
	holder protocol.Key
	proved *proved // if it is set, the statement closes on it

	period  *kestrelv1.StatementPeriod
	lines   int
	balance uint64
	next    uint64 // the lowest position that may come
	height  uint64 // of the last line
	later   uint32 // lines that became final after the proof, and are left out
}

func (b *books) add(page *kestrelv1.GetStatementResponse) error {
	if b.period == nil {
		if page.Period == nil {
			return protocol.BadProof.With("the follower's statement has no period")
		}
		p := page.Period
		if b.proved != nil && p.ClosingHeight < b.proved.height {
			return protocol.BadProof.With("the follower's statement ends with block %d, and the period is final up to %d", p.ClosingHeight, b.proved.height)
		}
		if !p.Complete && p.ClosingHeight == p.OpeningHeight && p.OpeningHeight > 0 || b.proved != nil && b.proved.height < p.OpeningHeight {
			return protocol.TooEarly.With("no block of this period is final yet, so a reorg could change even its opening balance; ask again %d blocks after it has begun", protocol.FinalityDepth+1)
		}
		b.begin(page.Period)
	}
	for _, line := range page.Lines {
		if !isPlain(line) {
			return protocol.BadProof.With("line %d of the follower's statement cannot be read", b.lines+1)
		}
		if line.Position < b.next || line.Height < b.height || line.Balance != b.balance+uint64(line.Change) {
			return protocol.BadProof.With("line %d of the follower's statement does not follow from the one before", b.lines+1)
		}
		if err := b.reach(line.Height); err != nil {
			return err
		}
		b.balance = line.Balance
		b.next = line.Position + 1
		if b.proved != nil && line.Height > b.proved.height {
			b.later++
			continue
		}
		b.lines++
		b.nameOrder(line)
		b.line(line)
	}
	if page.Cursor != "" {
		return nil
	}
	if b.balance != b.period.ClosingBalance || b.height > b.period.ClosingHeight {
		return protocol.BadProof.With("the follower's statement does not add up to its closing balance")
	}
	if err := b.reach(math.MaxUint64); err != nil {
		return err
	}
	if b.proved != nil && b.proved.height < b.period.ClosingHeight {
		b.period.ClosingHeight = b.proved.height
		b.period.ClosingBalance = b.proved.balance
		b.period.Pending += b.later
		b.period.Complete = false
	}
	b.close(b.period)
	return nil
}

// nameOrder gives a deposit between two keys its order as a wallet shows it. The API has ord1…, which the rollup would take.
func (b *books) nameOrder(line *kestrelv1.StatementLine) {
	if line.Kind != "gift" && (line.Kind != "top-up" || line.Counterparty == b.holder.String()) {
		return
	}
	if order, err := protocol.ParseOrder(line.Order); err == nil {
		line.Order = protocol.OrderName{Order: order, BaseMoney: true}.String()
	}
}

func (b *books) begin(period *kestrelv1.StatementPeriod) {
	b.period = period
	b.balance = period.OpeningBalance
	b.height = period.OpeningHeight
	b.open(period)
}

// reach moves on to a block, and compares the balance if that leaves the proved one behind.
func (b *books) reach(height uint64) error {
	if p := b.proved; p != nil && b.height <= p.height && p.height < height && b.balance != p.balance {
		return protocol.BadProof.With("the follower's statement comes to %v after block %d, and the base chain proves %v",
			protocol.Amount(b.balance), p.height, protocol.Amount(p.balance))
	}
	b.height = height
	return nil
}

var kinds = []string{"payment", "covered", "refund", "top-up", "gift", "withdrawal", "exit"}

// isPlain reports whether all of a line's text is lower-case letters and digits. It then needs no
// quoting, and no spreadsheet can take it for a formula.
func isPlain(line *kestrelv1.StatementLine) bool {
	const idLength = 2 * len(protocol.Hash{})
	for _, text := range [...]string{line.Id, line.Counterparty, line.Order, line.RefundOf} {
		for i := range len(text) {
			if !plainBytes[text[i]] {
				return false
			}
		}
	}
	return slices.Contains(kinds, line.Kind) && len(line.Id) == idLength
}

// plainBytes is a table because no processor can predict which characters of a hash are digits.
var plainBytes = func() (plain [256]bool) {
	for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789" {
		plain[c] = true
	}
	return plain
}()

// leftOut says what a period that is not complete lacks.
func leftOut(period *kestrelv1.StatementPeriod) string {
	count := fmt.Sprint(period.Pending)
	if period.Pending >= maxPending {
		count += " or more"
	}
	return fmt.Sprintf("left out as not yet final: %s posted so far", count)
}

func (b *books) summary(zone *time.Location) string {
	name := zone.String()
	if zone == time.Local {
		name = "this machine's zone"
	}
	sentences := []string{fmt.Sprintf("Entries after block %d, through block %d: %d, on a follower's word, with times in %s.", b.period.OpeningHeight, b.period.ClosingHeight, b.lines, name)}
	if b.proved != nil {
		sentences = append(sentences, fmt.Sprintf("The base chain proves the balance after block %d.", b.proved.height))
	}
	if !b.period.Complete {
		sentences = append(sentences, fmt.Sprintf("All after block %d is %s, for a balance of %v.",
			b.period.ClosingHeight, leftOut(b.period), protocol.Amount(b.period.PostedBalance)))
	}
	return strings.Join(sentences, " ")
}
