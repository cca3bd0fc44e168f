package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func testFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	flags.Int("max-backlog", 1, "")
	flags.StringSlice("base", []string{"default"}, "")
	flags.Int("nonce", 0, "")
	Offer(flags, "max-backlog", "base")
	return flags
}

func resolve(t *testing.T, flags *pflag.FlagSet, file string) error {
	path := filepath.Join(t.TempDir(), FileName)
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := FromEnvironment(flags); err != nil {
		return err
	}
	config, err := Read(path, []string{"follower", "gateway"})
	if err != nil {
		return err
	}
	return FromTable(flags, config["follower"])
}

func TestTheStrongestSourceWinsInEveryCombination(t *testing.T) {
	for sources := range 8 {
		flags := testFlags()
		file := "[gateway]\nmax-backlog = 9\n"
		origin := Default
		backlog := "1"
		base := "[default]"
		t.Setenv("KESTREL_MAX_BACKLOG", "")
		t.Setenv("KESTREL_BASE", "")
		if sources&1 != 0 {
			file += "[follower]\nmax-backlog = 2_000\nbase = ['a', 'b']\n"
			origin = File
			backlog = "2000"
			base = "[a,b]"
		}
		if sources&2 != 0 {
			t.Setenv("KESTREL_MAX_BACKLOG", "3")
			t.Setenv("KESTREL_BASE", "c,d")
			origin = Environment
			backlog = "3"
			base = "[c,d]"
		}
		if sources&4 != 0 {
			_ = flags.Parse([]string{"--max-backlog=1", "--base=e"}) // the default, given on purpose
			origin = CommandLine
			backlog = "1"
			base = "[e]"
		}
		if err := resolve(t, flags, file); err != nil {
			t.Fatal(err)
		}
		for name, want := range map[string]string{"max-backlog": backlog, "base": base} {
			if flag := flags.Lookup(name); flag.Value.String() != want || OriginOf(flag) != origin {
				t.Errorf("with sources %03b, %s is %v from %v, want %s from %v", sources, name, flag.Value, OriginOf(flag), want, origin)
			}
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for file, want := range map[string]string{
		"[follower]\nmax-backlg = 1":       `"max-backlg" is not a setting`,
		"[follower]\nnonce = 1":            `"nonce" is not a setting`,
		"[follower]\nmax-backlog = 'much'": "max-backlog",
		"[follower]\nmax-backlog = [1]":    "max-backlog",
		"[folower]\nmax-backlog = 1":       "[folower]",
		"max-backlog = 1":                  "only tables",
	} {
		if err := resolve(t, testFlags(), file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", file, err, want)
		}
	}
	t.Setenv("KESTREL_MAX_BACKLOG", "much")
	if err := resolve(t, testFlags(), ""); err == nil || !strings.Contains(err.Error(), "KESTREL_MAX_BACKLOG") {
		t.Errorf("a bad variable gave %v", err)
	}
}

func TestAFlagThatIsNoSettingIgnoresTheEnvironment(t *testing.T) {
	t.Setenv("KESTREL_NONCE", "7")
	flags := testFlags()
	if err := FromEnvironment(flags); err != nil || flags.Changed("nonce") {
		t.Errorf("the nonce is %v, %v", flags.Lookup("nonce").Value, err)
	}
}
