// Package textfile reads text as editors save it: UTF-8, with or without a byte order mark, or UTF-16 with one.
package textfile

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Reader returns the text of r as UTF-8.
func Reader(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

// Read returns the text of a file as UTF-8.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err // as it is: it names the file
	}
	defer file.Close()
	return io.ReadAll(Reader(file))
}

// Tidy undoes what copying does to a text. Each line ends in a line feed with no space before it, and neither the first nor the last is blank.
func Tidy(text []byte) (tidy []byte) {
	for line := range bytes.Lines(bytes.TrimSpace(text)) {
		tidy = append(append(tidy, bytes.TrimRight(line, " \t\r\n")...), '\n')
	}
	return tidy
}
