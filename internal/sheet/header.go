package sheet

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/protocol"
)

// header is the row that names the columns.
type header struct {
	line      int // its last
	separator rune
	names     []string
	places    []int // of the columns that are wanted
	amounts   []int // those of the places that hold money
	uneven    unevenRows
}

// findHeader reads up to the first row that names every column. The lines above it are a title, which need not be CSV.
func findHeader(text *bufio.Reader, columns []Column) (*header, error) {
	var names []string
	for _, column := range columns {
		names = append(names, column.Name)
	}
	wanted := "a header with the columns " + strings.Join(names, ",")
	unclosed := "" // the lines since a quote that may begin a wrapped heading
	for number := 1; number <= maxTitleLines; number++ {
		saved, err := text.ReadSlice('\n')
		line := string(saved)
		switch {
		case strings.Contains(line, "\x00"):
			return nil, protocol.Malformed.With("this is not text: save it as CSV, in UTF-8")
		case strings.Contains(strings.TrimSpace(line), "\r"):
			return nil, protocol.Malformed.With("its lines end in a carriage return alone: save it as plain CSV, and not as Macintosh CSV")
		case errors.Is(err, bufio.ErrBufferFull):
			return nil, protocol.TooLarge.With("line %d has over %d bytes, and is not %s", number, maxHeaderSize, wanted)
		case err != nil && !errors.Is(err, io.EOF):
			return nil, fmt.Errorf("looking for the header: %w", err)
		}
		if isEntry(line) { // as after sorting a sheet together with its header
			return nil, protocol.Malformed.With("line %d has an account, and must come below %s", number, wanted)
		}
		readings := slices.Compact([]string{unclosed + line, line})
		unclosed = ""
		for _, row := range readings {
			head, goesOn := readHeader(row, columns)
			if head != nil {
				head.line = number
				return head, head.checkUnique()
			}
			if goesOn && len(row) < maxHeaderSize {
				unclosed = cmp.Or(unclosed, row)
			}
		}
	}
	return nil, protocol.Malformed.With("it needs %s, between commas, semicolons or tabs", wanted)
}

// readHeader returns the header that a text is, if any, or else whether the text ends within quotes.
func readHeader(text string, columns []Column) (_ *header, goesOn bool) {
	for _, separator := range separators {
		names, err := cellsOf(strings.ToLower(text), separator)
		if errors.Is(err, csv.ErrQuote) && strings.Count(text, `"`)%2 == 1 {
			goesOn = true
			continue
		}
		head := &header{separator: separator, names: names}
		for _, column := range columns {
			place := slices.Index(names, column.Name)
			head.places = append(head.places, place)
			if column.IsAmount {
				head.amounts = append(head.amounts, place)
			}
		}
		if !slices.Contains(head.places, -1) {
			return head, false
		}
	}
	return nil, goesOn
}

// isEntry reports whether a line has an address, or else a well-known name and an amount. A name alone may be a title.
func isEntry(line string) bool {
	isAddress := func(cell string) bool {
		_, err := protocol.ParseKey(cell)
		return err == nil
	}
	for _, separator := range separators {
		cells, _ := cellsOf(strings.ToLower(line), separator)
		if slices.ContainsFunc(cells, isAddress) || slices.ContainsFunc(cells, isAccount) && slices.ContainsFunc(cells, isAmount) {
			return true
		}
	}
	return false
}

// cellsOf returns the trimmed cells of a row, up to its first fault.
func cellsOf(row string, separator rune) ([]string, error) {
	cells, err := newRows(strings.NewReader(row), separator).Read()
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells, err // as it is: it is only compared
}

func (h *header) checkUnique() error {
	for _, place := range h.places {
		if slices.Contains(h.names[place+1:], h.names[place]) {
			return protocol.Malformed.With("line %d: two columns are called %s", h.line, h.names[place])
		}
	}
	return nil
}

// pick copies the wanted cells of a row.
func (h *header) pick(row, cells []string) error {
	switch {
	case len(row) > len(h.names), filled(row) > filled(h.names): // even an empty one may have been pushed out by 1,234
		return protocol.Malformed.With("it has more cells than the header names; a cell that holds %q must be in quotes", h.separator)
	case len(row) <= slices.Max(h.places):
		return protocol.Malformed.With("it ends before the column %s", h.names[slices.Max(h.places)])
	}
	for i, place := range h.places {
		cells[i] = strings.TrimSpace(row[place])
	}
	return nil
}
