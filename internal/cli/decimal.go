package cli

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerType  = regexp.MustCompile(`^u?int\d*$`)
	leadingZeros = regexp.MustCompile(`^([-+]?)0[0_]*(\d)`)
)

// decimal is a flag for a whole number. Left to itself, pflag reads 0600 as octal.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

// ReadDecimal has the flags of a command, and of all below it, ignore a number's leading zeros.
func ReadDecimal(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if integerType.MatchString(flag.Value.Type()) {
				flag.Value = decimal{flag.Value}
			}
		})
	}
	for _, child := range command.Commands() {
		ReadDecimal(child)
	}
}
