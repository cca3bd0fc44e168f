package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/settings"
)

type shown map[string]struct{ Value, From string }

func showSettings(t *testing.T, config string, args ...string) (all shown) {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, settings.FileName), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	status := run(t.Context(), append(args, "--show-settings", "--json", "--dir", dir), &output, &output)
	if err := json.Unmarshal(output.Bytes(), &all); status != cli.ExitDone || err != nil {
		t.Fatalf("kestrel %v ended with %d: %s", args, status, &output)
	}
	return all
}

// sample returns a value that a flag takes, and does not have by default.
func sample(flag *pflag.Flag) string {
	for _, text := range []string{"true", "77", "77s", "warn", "none"} {
		if flag.Value.Set(text) == nil {
			return text
		}
	}
	return ""
}

func TestEveryFlagOfANodeIsAlsoAVariableAndALineOfTheFile(t *testing.T) {
	t.Setenv(settings.Variable(diskReserveFlag), "") // `make test` sets it
	for _, role := range deploy.Roles {
		command, _, _ := new(app).root().Find([]string{role})
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Hidden || flag.Name == "config" || flag.Name == "show-settings" {
				return
			}
			t.Run(role+"/"+flag.Name, func(t *testing.T) {
				name := flag.Name
				text := sample(flag)
				args := []string{role}
				if partner, paired := map[string]string{"tls-cert": "--tls-key=k", "tls-key": "--tls-cert=c"}[name]; paired {
					args = append(args, partner)
				}
				byFlag := showSettings(t, "", append(args, "--"+name+"="+text)...)[name]
				byFile := showSettings(t, fmt.Sprintf("[%s]\n%s = %q", role, name, text), args...)[name]
				t.Setenv(settings.Variable(name), text)
				byVariable := showSettings(t, "", args...)[name]
				if byFlag.Value == flag.DefValue || byFile.Value != byFlag.Value || byVariable.Value != byFlag.Value {
					t.Errorf("%q became %v, %v and %v", text, byFlag, byVariable, byFile)
				}
			})
		})
	}
}

func TestANodeTakesEachSettingFromItsStrongestSource(t *testing.T) {
	const config = "[gateway]\nnode = 1\nworkers = 1\nlisten = 'file'\n[follower]\nlisten = 'elsewhere'"
	t.Setenv("KESTREL_NODE", "2")
	t.Setenv("KESTREL_WORKERS", "2")
	all := showSettings(t, config, "gateway", "3")
	if got := fmt.Sprint(all["node"], all["workers"], all["listen"], all["log-level"]); got != "{3 command line} {2 environment} {file file} {INFO default}" {
		t.Error(got)
	}
	if workers := showSettings(t, config, "gateway", "--supervised")["workers"]; workers.From != "file" {
		t.Errorf("a supervised node has the workers %v", workers)
	}
}

func TestInitRefusesSettingsThatANodeWould(t *testing.T) {
	for line, want := range map[string]string{
		"max-backlog = 1":  `"max-backlog" is not a setting`,
		"workers = 'many'": "workers",
		"tls-cert = 'c'":   "tls-key",
		"dir = '/'":        "cannot be in it",
	} {
		path := filepath.Join(t.TempDir(), "topology.toml")
		if err := os.WriteFile(path, []byte("[[gateway]]\nhost = 'a'\nsettings = {"+line+"}"), 0o600); err != nil {
			t.Fatal(err)
		}
		var output bytes.Buffer
		status := run(t.Context(), []string{"init", "--topology", path, "--dir", t.TempDir()}, &output, &output)
		if status != cli.ExitFailed || !strings.Contains(output.String(), want) {
			t.Errorf("%s: status %d, %s", line, status, &output)
		}
	}
}

// N445.
func TestATopologyCannotGiveANodeNoWorkers(t *testing.T) {
	for _, role := range []string{"base", "sequencer", "gateway", "follower"} {
		for workers, valid := range map[int64]bool{-1: false, 0: false, 1: true} {
			if err := checkSettings(role, map[string]any{"workers": workers}); (err == nil) != valid {
				t.Errorf("a %s with %d workers: %v", role, workers, err)
			}
		}
	}
}
