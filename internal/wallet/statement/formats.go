package statement

import (
	"bufio"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func timeIn(zone *time.Location, ms uint64) string {
	return time.UnixMilli(int64(ms)).In(zone).Format(time.RFC3339)
}

// csv has the columns of the vendor's page. Its amounts add up to the change in the balance.
type csv struct {
	out  *bufio.Writer
	zone *time.Location
}

func (c *csv) open(period *kestrelv1.StatementPeriod) {
	fmt.Fprint(c.out, "time,block,kind,counterparty,id,amount,balance,order,refund_of,gift\r\n")
	fmt.Fprintf(c.out, ",%d,opening balance,,,,%v,,,\r\n", period.OpeningHeight, protocol.Amount(period.OpeningBalance))
}

func (c *csv) line(line *kestrelv1.StatementLine) {
	change := protocol.Amount(max(line.Change, -line.Change)).String()
	if line.Change < 0 {
		change = "-" + change
	}
	row := c.out.AvailableBuffer()
	for _, cell := range [...]string{
		timeIn(c.zone, line.TimeMs), strconv.FormatUint(line.Height, 10), line.Kind, line.Counterparty, line.Id,
		change, protocol.Amount(line.Balance).String(), line.Order, line.RefundOf,
	} {
		row = append(append(row, cell...), ',')
	}
	if line.Kind == "gift" {
		row = append(row, protocol.Amount(line.Amount).String()...)
	}
	_, _ = c.out.Write(append(row, "\r\n"...))
}

func (c *csv) close(period *kestrelv1.StatementPeriod) {
	if !period.Complete {
		fmt.Fprintf(c.out, ",,%s,,,,,,,\r\n", leftOut(period))
	}
	fmt.Fprintf(c.out, ",%d,closing balance,,,,%v,,,\r\n", period.ClosingHeight, protocol.Amount(period.ClosingBalance))
}

type jsonLines struct {
	*Statement
	out      *bufio.Writer
	isProved bool
}

type jsonLine struct {
	Kind         string          `json:"kind"`
	Time         string          `json:"time"`
	Height       uint64          `json:"height"`
	Position     uint64          `json:"position"`
	Counterparty string          `json:"counterparty"`
	ID           string          `json:"id"`
	Amount       protocol.Amount `json:"amount"`
	Change       int64           `json:"change"`
	Balance      protocol.Amount `json:"balance"`
	Order        string          `json:"order,omitempty"`
	RefundOf     string          `json:"refund_of,omitempty"`
	Sale         string          `json:"sale,omitempty"`
}

func (j *jsonLines) print(object any) { _ = json.NewEncoder(j.out).Encode(object) }

func (j *jsonLines) open(period *kestrelv1.StatementPeriod) {
	j.print(map[string]any{"kind": "opening balance", "key": j.Key, "height": period.OpeningHeight, "balance": protocol.Amount(period.OpeningBalance)})
}

func (j *jsonLines) line(line *kestrelv1.StatementLine) {
	j.print(&jsonLine{
		Kind:         line.Kind,
		Time:         timeIn(j.Zone, line.TimeMs),
		Height:       line.Height,
		Position:     line.Position,
		Counterparty: line.Counterparty,
		ID:           line.Id,
		Amount:       protocol.Amount(line.Amount),
		Change:       line.Change,
		Balance:      protocol.Amount(line.Balance),
		Order:        line.Order,
		RefundOf:     line.RefundOf,
		Sale:         line.Sale,
	})
}

func (j *jsonLines) close(period *kestrelv1.StatementPeriod) {
	j.print(map[string]any{
		"kind": "closing balance", "height": period.ClosingHeight, "balance": protocol.Amount(period.ClosingBalance),
		"proved": j.isProved, "complete": period.Complete, "pending": period.Pending, "posted_balance": protocol.Amount(period.PostedBalance),
	})
}
