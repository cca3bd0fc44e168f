package sheet

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/protocol"
)

// A typed row can be sound CSV, and yet not say what a person reads in it. These checks find such rows.

var (
	wholeNumber = regexp.MustCompile(`^\$?[\d\p{Zs}]*\d$`)
	// restOfNumber is what can follow a comma in an amount: cents or thousands, and then anything, such as a unit.
	restOfNumber  = regexp.MustCompile(`^(\d\d?|\d{3}(\.\d+)?|\d\d00+)($|[^\d.]|\.($|\D))`)
	withCents     = regexp.MustCompile(`\.\d\d`)
	betweenDigits = regexp.MustCompile(`\d\x00\d`)
	anySeparator  = regexp.MustCompile("[" + separators + "]")
	dateOrTime    = regexp.MustCompile(`^\d\d?(/\w{1,3}/\d\d|-\w{1,3}-\d\d|\.\d\d?\.\d\d|:[0-5]\d\b)`)
)

// checkQuotes refuses a row in which two stray quotes, such as ditto marks, have made one cell of all between them.
func (h *header) checkQuotes(row []string) error {
	separator := string(h.separator)
	for _, cell := range row {
		if !strings.ContainsAny(cell, separators) {
			continue
		}
		bare := strings.Trim(cell, " ")
		ends := separator + "\n"
		standAlone := strings.Contains(cell, separator) && strings.Contains(ends, bare[:1]) && strings.Contains(ends, bare[len(bare)-1:])
		if standAlone || strings.Contains(cell, "\n") && holdsRow(cell) {
			return protocol.Malformed.With(`a " begins a cell that takes in other cells or rows: write out what a ditto mark stands for`)
		}
	}
	return nil
}

func holdsRow(cell string) bool {
	for line := range strings.Lines(cell) {
		parts := anySeparator.Split(line, -1)
		if len(parts) > 1 && slices.ContainsFunc(parts, func(part string) bool { return isAccount(strings.TrimSpace(part)) }) {
			return true
		}
	}
	return false
}

// checkCommas refuses the row that was last read if it would be as sound with a comma taken as part of an amount.
func (h *header) checkCommas(from *rowReader, row []string) error {
	if h.separator != ',' || len(row) == slices.Max(h.places)+1 {
		return nil
	}
	for _, place := range h.amounts {
		quoted := bytes.Contains(from.typed, []byte(`"`+row[place]+`",`))
		goesOn := restOfNumber.MatchString(row[place+1]) && !dateOrTime.MatchString(row[place+1])
		if !quoted && goesOn && wholeNumber.MatchString(strings.TrimSpace(row[place])) {
			return protocol.Malformed.With("%.40q could be one amount or two cells: write the amount with a point and two decimals, and no comma",
				row[place]+","+row[place+1])
		}
		if !quoted && !withCents.MatchString(row[place]) && h.mayBePushed(from, row, place) {
			return protocol.Malformed.With("the amount could be %.20q or, if a comma has split an earlier cell, %.20q: write it with a point and two decimals", row[place], row[place+1])
		}
	}
	return nil
}

// mayBePushed reports whether the cell after an amount would be the amount, if an earlier comma were part of a spare cell.
// Such a comma stands between digits, or has a space after it where others have none.
func (h *header) mayBePushed(from *rowReader, row []string, amount int) bool {
	isSpaced := func(place int) bool {
		_, start := from.FieldPos(place)
		_, next := from.FieldPos(place + 1)
		return next-start == len(row[place])+len(", ")
	}
	if !isAmount(row[amount+1]) {
		return false
	}
	for place := amount - 1; place >= 0 && !slices.Contains(h.places, place); place-- {
		if betweenDigits.MatchString(row[place]+"\x00"+row[place+1]) || isSpaced(place) && !isSpaced(amount) {
			return true
		}
	}
	return false
}

// mayHaveSlipped reports whether a cell too many or too few would have put another number in an amount's column.
// That shows in a row's length only if every row has all its cells. A wanted cell that is no number, such as an
// account, is refused if it slips, and so holds all before it in place.
func (h *header) mayHaveSlipped(row []string) bool {
	if h.amounts == nil {
		return false
	}
	last := slices.Max(h.places)
	for place := last; place >= 0; place-- {
		switch {
		case !slices.Contains(h.places, place):
			isShort := len(row) < filled(h.names)
			return slices.ContainsFunc(row[last+1:], isAmount) || isShort && isAmount(row[place])
		case strings.TrimSpace(row[place]) != "" && !isAmount(row[place]):
			return false
		}
	}
	return false
}

// unevenRows finds the rows that may have slipped, in a file where some rows leave cells off.
type unevenRows struct {
	shortLine int // the first that does
	suspects  []int
}

func (u *unevenRows) add(h *header, line int, row []string) {
	if u.shortLine == 0 && len(row) < filled(h.names) {
		u.shortLine = line
	}
	canBeShort := filled(h.names) > slices.Max(h.places)+1
	if canBeShort && len(u.suspects) < maxFaults && h.mayHaveSlipped(row) {
		u.suspects = append(u.suspects, line)
	}
}

func (u *unevenRows) faults() (faults []error) {
	if u.shortLine == 0 {
		return nil
	}
	for _, line := range u.suspects {
		faults = append(faults, protocol.Malformed.With("line %d: more than one of its numbers could be the amount, since line %d leaves cells off: give every row all its cells",
			line, u.shortLine))
	}
	return faults
}
