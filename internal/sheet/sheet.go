// Package sheet reads CSV files as people type them and spreadsheets save them. It refuses
// whatever could mean two things (journal/decisions/136).
package sheet

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/textfile"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	separators = ",;\t"
	// The header must be among the first maxTitleLines lines, each of at most maxHeaderSize bytes.
	maxTitleLines = 100
	maxHeaderSize = 64 << 10
	// maxFaults is how many bad rows are named before the reading stops.
	maxFaults = 1000
	// So many rows are read before any is visited, and parsed in jobs that are worth handing to another core.
	rowsAtOnce = 8192
	rowsPerJob = 128
)

// Column is one that a file must have.
type Column struct {
	Name     string
	IsAmount bool
}

// Read calls visit for each row that is not empty, with its cells of the named columns, trimmed and in that order.
// If any row is bad, or visit refuses it, the error names each such line, and has the code of the first.
func Read(saved io.Reader, columns []Column, visit func(line int, cells []string) error) error {
	return Parse(saved, columns, parallel.Serial, func(cells []string) ([]string, error) { return cells, nil }, visit)
}

// Parse is Read for millions of rows. It has run call parse for many at once, and then visits in order those that parse accepts.
func Parse[T any](saved io.Reader, columns []Column, run parallel.Runner, parse func(cells []string) (T, error), visit func(line int, parsed T) error) error {
	text := bufio.NewReaderSize(textfile.Reader(saved), maxHeaderSize)
	head, err := findHeader(text, columns)
	if err != nil {
		return err
	}
	from := new(rowReader)
	from.Reader = newRows(io.TeeReader(text, &from.ahead), head.separator)
	var rows []row
	var faults []error
	parsed := make([]T, rowsAtOnce)
	for err == nil {
		rows, err = head.readSome(from, rows[:0])
		run.Chunks(len(rows), rowsPerJob, func(first, end int) {
			for i := first; i < end; i++ {
				if rows[i].fault == nil {
					parsed[i], rows[i].fault = parse(rows[i].cells)
				}
			}
		})
		for i, r := range rows {
			if r.fault == nil {
				r.fault = visit(r.line, parsed[i])
			}
			if r.fault != nil {
				faults = append(faults, r.describeFault())
			}
			if len(faults) == maxFaults {
				return errors.Join(append(faults, fmt.Errorf("after %d bad rows, the rest was not read", maxFaults))...)
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("reading the rows: %w", err)
	}
	faults = append(faults, head.uneven.faults()...)
	return errors.Join(faults[:min(len(faults), maxFaults)]...)
}

// row is the wanted cells of a line, or why it is bad.
type row struct {
	line  int
	cells []string
	fault error
}

func (r *row) describeFault() error {
	if broken, ok := errors.AsType[*csv.ParseError](r.fault); ok {
		return protocol.Malformed.With("line %d: %v", r.line, broken.Err)
	}
	return fmt.Errorf("line %d: %w", r.line, r.fault)
}

// readSome appends rowsAtOnce rows that are not empty, or fewer and says why.
func (h *header) readSome(from *rowReader, rows []row) ([]row, error) {
	for len(rows) < rowsAtOnce {
		all, err := from.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			rows = append(rows, row{line: h.line + broken.StartLine, fault: broken})
		} else if err != nil {
			return rows, err // as it is: the caller says what it was reading
		} else if filled(all) > 0 {
			line, _ := from.FieldPos(0)
			cells := make([]string, len(h.places))
			fault := cmp.Or(h.checkQuotes(all), h.pick(all, cells))
			if fault == nil {
				fault = h.checkCommas(from, all)
			}
			if fault == nil {
				h.uneven.add(h, h.line+line, all)
			}
			rows = append(rows, row{line: h.line + line, cells: cells, fault: fault})
		}
	}
	return rows, nil
}

// rowReader also keeps the last row as it was typed, with its quotes.
type rowReader struct {
	*csv.Reader
	ahead bytes.Buffer // what the Reader has taken in, and not yet returned
	typed []byte
}

func (r *rowReader) Read() ([]string, error) {
	start := r.InputOffset()
	cells, err := r.Reader.Read()
	r.typed = r.ahead.Next(int(r.InputOffset() - start))
	return cells, err // as it is: the caller goes by its type
}

func newRows(text io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(text)
	rows.Comma = separator
	rows.TrimLeadingSpace = separator != '\t' // where it would swallow empty cells
	rows.FieldsPerRecord = -1
	rows.ReuseRecord = true
	return rows
}

// filled returns how many cells a row has, up to its last that is not blank.
func filled(row []string) int {
	for i, cell := range slices.Backward(row) {
		if strings.TrimSpace(cell) != "" {
			return i + 1
		}
	}
	return 0
}
