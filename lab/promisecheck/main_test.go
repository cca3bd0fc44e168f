//go:build linux

package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// programVariable makes this test binary act as promisecheck, which has to run itself again in a network of its own.
const programVariable = "PROMISECHECK_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		main()
		return
	}
	m.Run()
}

// check runs promisecheck, which must find every promise kept, and returns what it printed.
func check(t *testing.T, flags ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "/proc/self/exe", append([]string{"-members", "3", "-rate", "200", "-accounts", "0", "-site-trip", "0", "-kestrel", devnettest.ShippedBinary(t)}, flags...)...)
	command.Env = append(os.Environ(), programVariable+"=1")
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
	return string(output)
}

func wantEvents(t *testing.T, output string, patterns ...string) {
	t.Helper()
	for _, event := range patterns {
		if !regexp.MustCompile(event).MatchString(output) {
			t.Errorf("the run has no %q", event)
		}
	}
}

func TestAShortRunHoldsAndEveryCorruptionOfItIsCaught(t *testing.T) {
	if strings.Contains(check(t, "-duration", "30s", "-faults", "reorg,kill,appoint", "-selftest"), "selftest: no case") {
		t.Error("a corruption had nothing to work on")
	}
}

func TestPausesAmongKillsAndReorgsBreakNoPromise(t *testing.T) {
	if !strings.Contains(check(t, "-duration", "30s", "-faults", "reorg,kill,pause", "-agency=false"), "over: pause") {
		t.Error("no node was paused")
	}
}

func TestASequencerThatIsKilledPausedAndPassedOverBreaksNoPromise(t *testing.T) {
	output := check(t, "-duration", "30s", "-faults", "leader-killed,leader-paused,fallback", "-agency=false")
	wantEvents(t, output, `leader-killed: \S+ has taken over`, `leader-paused: \S+ has taken over`, `; [1-9]\d* blocks have a fallback`)
}

func TestTwoOfFiveMembersAndASiteAndACrashBreakNoPromise(t *testing.T) {
	output := check(t, "-members", "5", "-duration", "1s", "-faults", "dead-and-crash,site-and-crash,impostor,leader-split", "-agency=false",
		"-accounts", "70000", "-site-trip", "15ms", "-snapshot-after-bytes", "200000")
	wantEvents(t, output, `[1-9]\d* taps answered by a standby, [1-9]\d* starts from an image`)
	wantEvents(t, output, `over: dead-and-crash`, `over: site-and-crash site-\d is excused`, `over: impostor`, `leader-split: \S+ has taken over`)
}

func TestAnAgencyAndNodesThatPruneBreakNoPromise(t *testing.T) {
	output := check(t, "-prune", "-duration", "30s", "-faults", "agency,fallback,leader-killed", "-snapshot-after-bytes", "200000", "-selftest")
	wantEvents(t, output, `over: old-books`, `over: gate-restart`, `[1-9]\d* opened at risk`, `base nodes said pruned [1-9]`, `followers said pruned [1-9]`)
	if strings.Contains(output, "selftest: no case") {
		t.Error("a corruption had nothing to work on")
	}
}

func TestRidersWhoLeaveDuringACutBreakNoPromise(t *testing.T) {
	output := check(t, "-duration", "1s", "-faults", "leave-unseen", "-agency=false", "-selftest")
	wantEvents(t, output, `the float paid [1-9]`, `caught +by 141`)
}

func TestALeaderThatKeptItsDiskBreaksNoPromise(t *testing.T) {
	check(t, "-duration", "10s", "-faults", "two-disks")
}

// No run lasts until a gap ages.
func TestTheModelsWindowAgreesWithTheVectors(t *testing.T) {
	encoded, err := os.ReadFile("../../docs/protocol-vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors struct {
		Runs []struct {
			Nonce    string
			Time     protocol.Height
			Funded   bool
			Result   protocol.Code
			GapsHash protocol.Hash `json:"gaps_hash"`
		} `json:"order_window"`
	}
	if err := json.Unmarshal(encoded, &vectors); err != nil || len(vectors.Runs) == 0 {
		t.Fatalf("%d vectors: %v", len(vectors.Runs), err)
	}
	key := usurper.Key()
	genesis := &protocol.Genesis{Owner: key, Keys: []protocol.Key{key}, BaseBalances: []protocol.Amount{0}, Balances: []protocol.Amount{1}}
	genesis.Params.Fees.GapBond = 100
	l := newLedger(newModel(genesis, new(verdicts)))
	for i, run := range vectors.Runs {
		nonce, err := strconv.ParseUint(run.Nonce, 16, 64)
		if err != nil {
			t.Fatal(err)
		}
		r := &receipt{id: protocol.Hash{byte(i)}, request: protocol.Request{Kind: protocol.KindPay, From: key, To: key, Amount: 2, Nonce: protocol.Nonce(nonce), Expiry: run.Time}}
		if run.Funded {
			r.request.Amount = 1
		}
		l.genuine[r.id] = true
		l.execute(r, run.Time)
		if got := l.account(key).nonces.gapsHash(); r.failure != run.Result || got != run.GapsHash {
			t.Fatalf("run %d gives %q and %v, want %q and %v", i, r.failure, got, run.Result, run.GapsHash)
		}
	}
}
