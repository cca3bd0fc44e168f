package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestScripts(t *testing.T) {
	for name, targets := range map[string][]string{"keys": {"base"}, "deposit_to_claim": nil} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, devnet.Config{}, targets...)
			bin := t.TempDir()
			w.must(os.Symlink(devnettest.Binary(t), filepath.Join(bin, "kestrel")))
			testscript.Run(t, testscript.Params{
				Files: []string{filepath.Join("testdata/script", name+".txtar")},
				Setup: func(env *testscript.Env) error {
					env.Setenv("PATH", bin+":"+env.Getenv("PATH"))
					env.Setenv("KESTREL_DIR", w.net.File().Dir())
					env.Setenv("KESTREL_WALLET", filepath.Join(env.WorkDir, "wallet"))
					env.Setenv("BASE1", w.net.File().Base[1].API)
					env.Setenv("NODES", strconv.Itoa(len(w.net.Nodes())))
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"fails": scriptFails,
					"set":   scriptSet,
					"want":  scriptWant,
					"until": scriptUntil,
					"base":  w.scriptBase,
				},
			})
		})
	}
}

// scriptFails is `fails STATUS CODE ARGS`. The built-in `! exec` cannot tell one status from another.
func scriptFails(ts *testscript.TestScript, _ bool, args []string) {
	var exit *exec.ExitError
	err := ts.Exec("kestrel", append(args[2:], "--json")...)
	if !errors.As(err, &exit) || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want status %s", err, args[0])
	}
	scriptWant(ts, false, []string{"error.code", args[1]})
}

// scriptField reads a field of the last line of JSON. The name len gives a list's length.
func scriptField(ts *testscript.TestScript, path string) string {
	var value any
	decoder := json.NewDecoder(bytes.NewBufferString(ts.ReadFile("stdout")))
	decoder.UseNumber()
	for decoder.More() {
		ts.Check(decoder.Decode(&value))
	}
	for name := range strings.SplitSeq(path, ".") {
		if list, ok := value.([]any); ok && name == "len" {
			return strconv.Itoa(len(list))
		}
		object, _ := value.(map[string]any)
		value = object[name]
	}
	return fmt.Sprint(value)
}

// scriptSet is `set VARIABLE FIELD`.
func scriptSet(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], scriptField(ts, args[1]))
}

// scriptMismatch returns the first of some pairs, FIELD PATTERN, that does not match.
func scriptMismatch(ts *testscript.TestScript, pairs []string) string {
	for i := 0; i < len(pairs); i += 2 {
		got := scriptField(ts, pairs[i])
		if !regexp.MustCompile("^(" + pairs[i+1] + ")$").MatchString(got) {
			return pairs[i] + " is " + got
		}
	}
	return ""
}

// scriptWant is `want FIELD PATTERN ...`.
func scriptWant(ts *testscript.TestScript, _ bool, args []string) {
	if mismatch := scriptMismatch(ts, args); mismatch != "" {
		ts.Fatalf("%s", mismatch)
	}
}

// scriptUntil is `until 'ARGS' FIELD PATTERN ...`. Scripts have no loops.
func scriptUntil(ts *testscript.TestScript, _ bool, args []string) {
	for start := time.Now(); time.Since(start) < 5*time.Minute; time.Sleep(pollEvery) {
		ts.Check(ts.Exec("kestrel", strings.Fields(args[0]+" --json")...))
		if scriptMismatch(ts, args[1:]) == "" {
			return
		}
	}
	ts.Fatalf("gave up")
}

// scriptBase is `base NAME CENTS`, which asks the chain and not the program under test.
func (w *world) scriptBase(ts *testscript.TestScript, _ bool, args []string) {
	accounts, err := w.base.Accounts(w.ctx, namedRider(args[0]).Key())
	ts.Check(err)
	cents, err := strconv.ParseUint(args[1], 10, 64)
	ts.Check(err)
	if accounts[0].Balance != protocol.Amount(cents) {
		ts.Fatalf("the balance is %v", accounts[0].Balance)
	}
}
