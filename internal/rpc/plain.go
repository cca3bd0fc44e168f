package rpc

import (
	"strings"
	"unicode"
)

// maxCodeSize is the most bytes in a failure's code.
const maxCodeSize = 40

// Plain makes another's text safe to print within a line: it cannot start a new one,
// command a terminal, or be of any great length.
func Plain(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) && r != unicode.ReplacementChar {
			return r
		}
		return ' '
	}, Shorten(text))
}

func isCode(text string) bool {
	isOther := func(r rune) bool { return r != '_' && (r < 'a' || r > 'z') }
	return text != "" && len(text) <= maxCodeSize && !strings.ContainsFunc(text, isOther)
}

// plainError is an error whose text quotes a server.
type plainError struct{ error }

func (e plainError) Error() string { return Plain(e.error.Error()) }
func (e plainError) Unwrap() error { return e.error }

// plainly returns err, with a text that is Plain.
func plainly(err error) error {
	if err == nil || Plain(err.Error()) == err.Error() {
		return err
	}
	return plainError{err}
}
