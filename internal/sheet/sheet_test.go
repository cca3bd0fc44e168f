package sheet

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/kestrel-transit/kestrel/protocol"
)

// read returns a list of names and amounts as one line.
func read(saved string) (string, error) {
	var list []string
	err := Read(strings.NewReader(saved), []Column{{Name: "account"}, {Name: "amount", IsAmount: true}}, func(_ int, cells []string) error {
		amount, err := Amount(cells[1])
		list = append(list, fmt.Sprint(cells[0], " ", amount))
		return err
	})
	return strings.Join(list, ", "), err
}

func inUTF16(text string, order unicode.Endianness, mark unicode.BOMPolicy) string {
	saved, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
	return saved
}

const clean = "account,amount\nalice,20.00\nbob,1234.50\n"

func TestAFileAsPeopleSaveItReadsLikeACleanOne(t *testing.T) {
	for name, saved := range map[string]string{
		"clean":              clean,
		"a byte order mark":  "\uFEFF" + clean,
		"UTF-16":             inUTF16(clean, unicode.LittleEndian, unicode.UseBOM),
		"big-endian UTF-16":  inUTF16(clean, unicode.BigEndian, unicode.UseBOM),
		"Windows' line ends": strings.ReplaceAll(clean, "\n", "\r\n"),
		"no last line end":   strings.TrimSpace(clean),
		"semicolons":         "account;amount\nalice;20,00\nbob;1.234,50\n",
		"tabs":               "account\tnote\tamount\nalice\t\t20\nbob\ta, b\t1234.5\n",
		"other columns":      "Name,AMOUNT,Account,Note\nRen\xe9e,20,alice\n\"Bob, \"\"B\"\"\nB\",1234.50,bob,x\n",
		"spaces":             " account , amount \n alice\u00a0, 20.00\nbob, \"1 234,50\"\n",
		"empty rows":         "\n,\naccount,amount,\n\nalice,20,\n,,\n   \nbob,1234.50,\n\n",
		"a title":            "The \"March\" payroll\nExported,1 March\n\n" + clean,
		"money":              "account,amount\nalice,$20.0000\nbob,\"$1,234.50\"\n",
	} {
		if got, err := read(saved); err != nil || got != "alice 20.00, bob 1234.50" {
			t.Errorf("%s: read %q, %v", name, got, err)
		}
	}
}

func TestWhatIsAmbiguousIsRefusedWithItsCause(t *testing.T) {
	for saved, cause := range map[string]string{
		"":                                       "needs a header",
		"account|amount\n":                       "commas, semicolons or tabs",
		"bob,1\naccount,amount\nalice,2\n":       "line 1 has an account",
		"account,amount,Amount\nalice,1,2\n":     "two columns are called amount",
		"account,amount\nalice,\"1,234\"\n":      "could be thousands",
		"account;amount\nalice;1.230\n":          "could be thousands",
		"account,amount\nalice,1,234\n":          "must be in quotes",
		"account,amount,\nalice,2,75\n":          "must be in quotes",
		"account,amount,note\nalice,1,234,\n":    "must be in quotes",
		"account,amount\nalice\n":                "ends before the column amount",
		"account,amount\nalice,\n":               "not an amount",
		"account,amount\nalice,1.2E+3\n":         "not an amount",
		"account,amount\nalice,(20.00)\n":        "not an amount",
		"account,amount\nalice,\"1,23.45\"\n":    "not an amount",
		"account,amount\nalice,\"1\nbob,2\n":     `line 2: extraneous or missing "`,
		strings.ReplaceAll(clean, "\n", "\r"):    "Macintosh",
		"PK\x03\x04\x14\x00":                     "save it as CSV",
		clean + strings.Repeat("bob,x\n", 50000): "the rest was not read",
	} {
		if _, err := read(saved); !errors.Is(err, protocol.Malformed) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.60q gives %.200v, and not %q", saved, err, cause)
		}
	}
}

func TestEveryBadRowIsNamedByItsLine(t *testing.T) {
	_, err := read("Payroll\n\naccount,amount,note\nalice,99999999999999999999,\nbob,1,\"two\nlines\"\n\ncarol,-1,\ndave\nerin,1,\n")
	var lines []string
	for fault := range strings.Lines(err.Error()) {
		line, _, _ := strings.Cut(fault, ":")
		lines = append(lines, line)
	}
	if got := strings.Join(lines, ", "); got != "line 4, line 8, line 9" || protocol.CodeOf(err) != protocol.Overflow {
		t.Errorf("got %v", err)
	}
}
