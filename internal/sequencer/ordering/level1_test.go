package ordering_test

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
)

// Each file is a random history that the released program ran, with nonces of 2^63 and more, and with the taps of a leader that
// is out of date. A line has a log entry and what digestOf gave after it. That program is fixed, so never make the files again.
func TestTheReleasedLevelDoesAndWritesWhatTheReleasedProgramDid(t *testing.T) {
	paths, _ := filepath.Glob("testdata/released-*.gz")
	if len(paths) == 0 {
		t.Fatal("there are no histories")
	}
	for _, path := range paths {
		h := &history{t: t, genesis: scenario.Genesis(scenario.Crowd(3), scenario.WithFees(1, 3, 50)), shrunk: strings.Contains(path, "shrunk")}
		if strings.Contains(path, "level2") { // 8ffac259 ran it, and it ends with a full window
			h.genesis = scenario.Genesis(scenario.Crowd(3), scenario.WithFees(1, 3, 50), scenario.WithOwner)
		}
		machine := h.newMachine()
		file, err := os.Open(path)
		h.check(err)
		defer file.Close()
		text, err := gzip.NewReader(file)
		h.check(err)
		lines := bufio.NewScanner(text)
		lines.Buffer(nil, 1<<20)
		for lines.Scan() {
			encoded, want, _ := strings.Cut(lines.Text(), " ")
			entry, err := hex.DecodeString(encoded)
			h.check(err)
			h.log = append(h.log, entry)
			if result := machine.Apply(entry); digestOf(machine, result) != want {
				t.Fatalf("%s: the result or the snapshot differs after entry %d, which gave %v", path, len(h.log), result)
			}
		}
		h.check(lines.Err())
	}
}

func digestOf(machine *ordering.Machine, result any) string {
	digest := sha256.New()
	verdicts, _ := result.(ordering.Verdicts)
	fmt.Fprintln(digest, result == nil, verdicts.ForgottenBelow)
	for _, verdict := range verdicts.Each {
		fmt.Fprintln(digest, verdict.Position, string(verdict.Failure), verdict.ConfirmIfPostedWith)
	}
	fmt.Fprintln(digest, machine.Snapshot()(digest))
	return hex.EncodeToString(digest.Sum(nil)[:4])
}
