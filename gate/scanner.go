package gate

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
)

// Scan calls [Gate.Show] for each line from a scanner, until the input ends. A line may end in
// CR, LF or both, and an empty one is passed over. One of any length is refused, and stops nothing.
func (g *Gate) Scan(scanner io.Reader, act func(Verdict)) error {
	return ReadScans(scanner, func(text string) { g.Show(text, act) })
}

// ReadScans splits a scanner's input as [Gate.Scan] does. A scan that was cut short, or a foreign barcode
// with no end of line, must not spoil the next rider's. So what comes before the start of a code is dropped.
func ReadScans(scanner io.Reader, take func(text string)) error {
	input := bufio.NewReader(scanner)
	line := make([]byte, 0, 2*MaxCodeLength)
	for {
		next, err := input.ReadByte()
		if err == nil && next != '\r' && next != '\n' {
			if len(line) == cap(line) { // it is too long already, and its end may be the start of a code
				line = slices.Delete(line, MaxCodeLength+1, MaxCodeLength+2)
			}
			line = append(line, next)
			if bytes.HasSuffix(line, []byte(codePrefix)) || bytes.HasSuffix(line, []byte(partsPrefix)) {
				line = slices.Delete(line, 0, len(line)-len(codePrefix))
			}
			continue
		}
		if text := bytes.TrimSpace(line); len(text) > 0 {
			take(string(text))
		}
		line = line[:0]
		if err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading from the scanner: %w", err)
		}
	}
}
