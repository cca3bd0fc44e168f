package legacy

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Each file is a random history of taps, steps, rebases and keys that a release ran. A line has a log entry, and what digestOf
// gave after it, or a dash. Those programs are fixed, so never make the files again.
func TestItDoesAndWritesWhatEachReleaseDid(t *testing.T) {
	paths, _ := filepath.Glob("testdata/released-*.gz")
	if len(paths) == 0 {
		t.Fatal("there are no histories")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			live := machineFor(t, path)
			twin := machineFor(t, path) // which is often restored
			for i, line := range readLines(t, path) {
				encoded, want, _ := strings.Cut(line, " ")
				entry, err := hex.DecodeString(encoded)
				must(t, err)
				for _, m := range []*Machine{live, twin} {
					if result := m.Apply(entry); want != "-" && digestOf(m, result) != want {
						t.Fatalf("the result or the snapshot differs after entry %d, which gave %v", i, result)
					}
				}
				if i%7 == 0 {
					var snapshot bytes.Buffer
					must(t, twin.Snapshot()(&snapshot))
					twin = machineFor(t, path)
					must(t, twin.Restore(&snapshot))
				}
			}
			_, err := live.Estate()
			must(t, err)
		})
	}
}

func TestItHaltsAtAnEntryThatItCannotRead(t *testing.T) {
	for _, entry := range [][]byte{{}, {FormatVersion}, {FormatVersion + 9, kindCommand}, {FormatVersion, 99}, {FormatVersion, kindCommand, 0xff}, {FormatVersion, kindTaps, 1}} {
		m := machineFor(t, "")
		m.Apply(entry)
		if _, err := m.Estate(); !errors.Is(err, ErrUnreadable) {
			t.Errorf("after %x its estate comes with %v", entry, err)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func machineFor(t *testing.T, path string) *Machine {
	options := []func(*protocol.Genesis){scenario.Crowd(3), scenario.WithFees(1, 3, 50)}
	if strings.Contains(path, "level") { // the others begin as a67a205 did
		options = append(options, scenario.WithOwner)
	}
	keys := func() []protocol.Signer { return []protocol.Signer{scenario.Operator, scenario.Successor} }
	m := New(scenario.Genesis(options...), keys, parallel.Serial, inlineAudit(t))
	if strings.Contains(path, "shrunk") { // it forgets after a few of each thing, so that a short history reaches its limits
		for _, p := range m.attempts.both() {
			p.keep = 6
			p.largest = 4
		}
		m.finalized.leastAccounts = 0
		m.finalized.leastCost = 0
		m.declined = newDeclines(3, 2, 1)
	}
	return m
}

func inlineAudit(t *testing.T) Audit {
	atOnce := func(job func()) (wait func()) {
		job()
		return func() {}
	}
	return Audit{Later: atOnce, Run: parallel.Serial, Report: func(_ protocol.Commitment, err error) { must(t, err) }}
}

func readLines(t *testing.T, path string) (all []string) {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	must(t, err)
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		all = append(all, lines.Text())
	}
	must(t, lines.Err())
	return all
}

func digestOf(m *Machine, result any) string {
	digest := sha256.New()
	verdicts, _ := result.(Verdicts)
	fmt.Fprintln(digest, result == nil, verdicts.ForgottenBelow)
	for _, verdict := range verdicts.Each {
		fmt.Fprintln(digest, verdict.Position, string(verdict.Failure), verdict.ConfirmIfPostedWith)
	}
	fmt.Fprintln(digest, m.Snapshot()(digest))
	return hex.EncodeToString(digest.Sum(nil)[:4])
}
