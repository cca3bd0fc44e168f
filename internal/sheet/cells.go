package sheet

import (
	"regexp"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	// amountForms each capture the whole part, and then the cents.
	amountForms = []*regexp.Regexp{
		regexp.MustCompile(`^(\d+)(?:[.,](\d?\d?))?$`),
		regexp.MustCompile(`^()[.,](\d\d?)$`),
		regexp.MustCompile(`^(\d+)[.,](\d\d)00+$`),
		regexp.MustCompile(`^([1-9]\d?\d?(?:,\d{3})+)\.(\d\d?)$`),
		regexp.MustCompile(`^([1-9]\d?\d?(?:\.\d{3})+),(\d\d?)$`),
		regexp.MustCompile(`^([1-9]\d?\d?(?:\p{Zs}\d{3})+)(?:[.,](\d\d?))?$`),
	}
	ambiguousAmount = regexp.MustCompile(`^\d+[.,]\d{3}$`)
)

// Amount reads money as people write it, such as 3, $2.75, 2,75 or 1,234.50.
func Amount(text string) (protocol.Amount, error) {
	number := strings.TrimSpace(strings.TrimPrefix(strings.TrimSpace(text), "$"))
	if plain, err := protocol.ParseAmount(number); err == nil { // as the first form would read it, only sooner
		return plain, nil
	}
	for _, form := range amountForms {
		if parts := form.FindStringSubmatch(number); parts != nil {
			return protocol.ParseAmount("0" + digitsOf(parts[1]) + "." + parts[2])
		}
	}
	if ambiguousAmount.MatchString(number) {
		return 0, protocol.Malformed.With("%.40q could be thousands, or have a fraction of a cent: write it with two decimals", text)
	}
	return 0, protocol.Malformed.With("%.40q is not an amount such as 2.75", text)
}

func digitsOf(text string) string {
	return strings.Map(func(r rune) rune {
		if r < '0' || r > '9' {
			return -1
		}
		return r
	}, text)
}

// Account reads an address that can hold money, or a well-known name.
func Account(text string) (protocol.Key, error) {
	if signer, ok := devkeys.Named(text); ok {
		return signer.Key(), nil
	}
	key, err := protocol.ParseKey(text)
	if err == nil && !key.Usable() {
		err = protocol.BadKey.With("anyone can sign for %v", key)
	}
	return key, err
}

func isAccount(text string) bool {
	_, err := Account(text)
	return err == nil
}

func isAmount(text string) bool {
	_, err := Amount(text)
	return err == nil
}

// AsText returns a cell to write, which a spreadsheet will not take for a formula.
func AsText(cell string) string {
	if cell != "" && strings.ContainsRune("=+-@\t\r", rune(cell[0])) {
		return "'" + cell
	}
	return cell
}
