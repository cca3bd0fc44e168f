package workload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	eventsHeader = "at_us,kind,gate,from,to,amount"
	bufferSize   = 1 << 20 // also the longest line
)

// Kind is what a row sends.
type Kind uint8

const (
	Pay Kind = iota
	Admit
	Burn
	Resend
	Readmit
	Forge
	Deposit
	ForcePay
	ForceBurn
	Claim
	Exit
)

var kindNames = [...]string{"pay", "admit", "burn", "resend", "readmit", "forge", "deposit", "force-pay", "force-burn", "claim", "exit"}

func (k Kind) String() string { return kindNames[k] }

// AtGate reports whether such a row goes through a gate, and not to the base chain.
func (k Kind) AtGate() bool { return k <= Forge }

// IsFare reports whether such a row is a rider's payment at a gate, whose wait is measured.
func (k Kind) IsFare() bool { return k == Pay || k == Admit }

// Admits reports whether such a row asks to open its gate. Other rows at a gate collect.
func (k Kind) Admits() bool { return k == Admit || k == Readmit }

// Repeats reports whether such a row sends the bytes of an earlier one.
func (k Kind) Repeats() bool { return k == Resend || k == Readmit }

// Resendable reports whether a resend may refer to such a row.
func (k Kind) Resendable() bool { return k.IsFare() || k == Burn }

// Refers reports whether From is the number of another row, and not an account.
func (k Kind) Refers() bool { return k.Repeats() || k == Claim }

// Burns reports whether such a row withdraws money.
func (k Kind) Burns() bool { return k == Burn || k == ForceBurn || k == Exit }

// TakesNonce reports whether such a row uses up one of its sender's nonces.
func (k Kind) TakesNonce() bool { return !k.Refers() && k != Exit }

// Presigned reports whether the bytes of such a row follow from the workload alone.
func (k Kind) Presigned() bool { return k != Claim && k != Exit }

// Event is a line of events.csv.
type Event struct {
	AtUs     int64
	Kind     Kind
	Gate     uint32
	From, To uint64
	Amount   protocol.Amount
}

// Write puts a workload in dir. The events must be sorted by time.
func Write(dir string, spec Spec, events iter.Seq[Event]) error {
	if err := spec.check(); err != nil {
		return protocol.Malformed.With("%v", err)
	}
	text, err := json.MarshalIndent(spec, "", "  ")
	if err != nil {
		return fmt.Errorf("encoding %s: %w", specFile, err)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return fmt.Errorf("making the workload's directory: %w", err)
	}
	if err := os.WriteFile(filepath.Join(dir, specFile), append(text, '\n'), 0o644); err != nil {
		return fmt.Errorf("writing %s: %w", specFile, err)
	}
	file, err := os.Create(filepath.Join(dir, eventsFile))
	if err != nil {
		return fmt.Errorf("creating %s: %w", eventsFile, err)
	}
	out := bufio.NewWriterSize(file, bufferSize) // it keeps its first error for Flush
	out.WriteString(eventsHeader + "\n")
	for event := range events {
		out.Write(event.append(out.AvailableBuffer()))
	}
	// Synced now, or the kernel would write it back in the middle of the run.
	return errors.Join(out.Flush(), file.Sync(), file.Close())
}

func (e *Event) append(b []byte) []byte {
	b = append(append(strconv.AppendInt(b, e.AtUs, 10), ','), e.Kind.String()...)
	for _, number := range [...]uint64{uint64(e.Gate), e.From, e.To, uint64(e.Amount)} {
		b = strconv.AppendUint(append(b, ','), number, 10)
	}
	return append(b, '\n')
}

// scanLines calls visit with each line of events.csv after the header, blank ones aside.
func scanLines(dir string, visit func(line []byte) error) error {
	file, err := os.Open(filepath.Join(dir, eventsFile))
	if err != nil {
		return protocol.NotFound.With("%v", err)
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(make([]byte, bufferSize), bufferSize)
	if !lines.Scan() || !bytes.HasPrefix([]byte(lines.Text()+","), []byte(eventsHeader+",")) {
		return protocol.Malformed.With("%s must start with the header %s", eventsFile, eventsHeader)
	}
	for row := 0; lines.Scan(); {
		if len(lines.Bytes()) == 0 {
			continue
		}
		if err := visit(lines.Bytes()); err != nil {
			return rowError(row, err)
		}
		row++
	}
	if err := lines.Err(); err != nil {
		return protocol.Malformed.With("%s: %v", eventsFile, err)
	}
	return nil
}

func rowError(row int, err error) error {
	return protocol.Malformed.With("%s, row %d: %v", eventsFile, row, err)
}

// parseEvent reads the first six cells of a line. Later versions may add more.
func parseEvent(line []byte) (Event, error) {
	c := cells{rest: line}
	event := Event{
		AtUs:   int64(c.number("at_us", uint64(maxSpan.Microseconds()))),
		Kind:   c.kind(),
		Gate:   uint32(c.number("gate", math.MaxUint32)),
		From:   c.number("from", math.MaxUint64),
		To:     c.number("to", math.MaxUint64),
		Amount: protocol.Amount(c.number("amount", uint64(protocol.MaxAmount))),
	}
	return event, c.err
}

// cells reads a line from left to right, and keeps the first error.
type cells struct {
	rest []byte
	err  error
}

func (c *cells) next() (cell []byte) {
	cell, c.rest, _ = bytes.Cut(c.rest, []byte{','})
	return cell
}

func (c *cells) number(column string, limit uint64) uint64 {
	cell := c.next()
	n, err := strconv.ParseUint(string(cell), 10, 64)
	if (err != nil || n > limit) && c.err == nil {
		c.err = fmt.Errorf("%s is a whole number from 0 to %d, not %q", column, limit, cell)
	}
	return n
}

func (c *cells) kind() Kind {
	cell := c.next()
	for kind, name := range kindNames {
		if string(cell) == name {
			return Kind(kind)
		}
	}
	if c.err == nil {
		c.err = fmt.Errorf("%q is not a kind of row", cell)
	}
	return 0
}
