package bench_test

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// script is a small workload, written as its files are. A row may be followed by
// what its line of the history must match, from the answer onwards.
type script struct {
	faults          string
	cluster         string
	fee, openingFee int
	rows            []string
	traffic         time.Duration // of fares among accounts 10 to 99, after the rows
	// timeout is for scripts in which some tap is never answered.
	timeout time.Duration
	export  bool
	more    string // of workload.json, with a comma before it
	blockMs int    // 20 if it is not set
	cues    []time.Duration
	hook    func(context.Context, *bench.Stage) error
}

func (s script) write(t *testing.T) string {
	t.Helper()
	spec := fmt.Sprintf(`{"name": %q, "accounts": 100, "balance": 1000000, "base_balance": 5000, "gates": 4,
		"block_ms": %d, "deadline": 192, "cluster": {%s}, "faults": [%s], "fee": %d, "opening_fee": %d%s}`,
		t.Name(), cmp.Or(s.blockMs, 20), s.cluster, s.faults, s.fee, s.openingFee, s.more)
	events := "at_us,kind,gate,from,to,amount\n"
	var last int64
	for _, row := range s.rows {
		event, _, _ := strings.Cut(row, " ")
		events += event + "\n"
		fmt.Sscan(strings.Split(event, ",")[0], &last)
	}
	for fare := range (workload.Traffic{Accounts: 90, Gates: 4, Rate: 100, Duration: s.traffic, Seed: 1}).Payments() {
		events += fmt.Sprintf("%d,pay,%d,%d,%d,%d\n", last+fare.AtUs, fare.Gate, 10+fare.From, 10+fare.To, fare.Amount)
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"workload.json": spec, "events.csv": events} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func (s script) options(t *testing.T) bench.Options {
	return bench.Options{Workload: s.write(t), Out: t.TempDir(), Local: devnet.Config{Binary: devnettest.Binary(t)}, Timeout: s.timeout}
}

// play runs the script, which must keep every promise and match its expectations.
func (s script) play(t *testing.T) (*bench.Result, string) {
	t.Helper()
	options := s.options(t)
	options.Export = s.export
	options.Cues = s.cues
	options.Hook = s.hook
	result := mustRun(t, options)
	history := readLines(t, options.Out, "history.csv")
	if len(history) != len(result.History.Rows) {
		t.Fatalf("the history has %d lines for %d rows", len(history), len(result.History.Rows))
	}
	for i, row := range s.rows {
		_, want, _ := strings.Cut(row, " ")
		line := history[i][:strings.LastIndex(history[i], ",")] // busy_us depends on the machine's load
		if want = strings.TrimSpace(want); !regexp.MustCompile(fmt.Sprintf(`^%d,\d*,(%s)`, i, want)).MatchString(line) {
			t.Errorf("row %s\ngave %s", row, history[i])
		}
	}
	return result, options.Out
}

func mustRun(t *testing.T, options bench.Options) *bench.Result {
	t.Helper()
	result, err := bench.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if !result.Report.OK {
		logs, _ := filepath.Glob(filepath.Join(result.Report.ClusterDir, "logs", "*"))
		for _, log := range logs {
			text, _ := os.ReadFile(log)
			t.Logf("%s ends:\n%s", filepath.Base(log), text[max(0, len(text)-2000):])
		}
		t.Fatal(result.Report.Summary())
	}
	return result
}

// readLines returns the lines of a well-formed CSV file, after its header.
func readLines(t *testing.T, dir, name string) (lines []string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	records, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records[1:] {
		lines = append(lines, strings.Join(record, ","))
	}
	return lines
}

func wantLines(t *testing.T, dir, name string, want ...string) {
	t.Helper()
	lines := readLines(t, dir, name)
	for _, pattern := range want {
		if !slices.ContainsFunc(lines, regexp.MustCompile("^"+pattern+"$").MatchString) {
			t.Errorf("%s has no line like %s", name, pattern)
		}
	}
}

func TestEveryKindOfRow(t *testing.T) {
	t.Parallel()
	const (
		tapped = `,,\d+,\d+,,sequencer,\d+,,\d+,0$`
		voided = `,0,,\d+,\d+,,sequencer,,,\d+,$`
		queued = `,\d+,\d+,\d+,\d+,[a-z-]+,,,\d+,$`
		absent = `,absent,,,,,,,,,\d*,$`
		resent = `,absent,,,,,,,\d+,,,[01]$`
	)
	result, out := script{export: true, rows: []string{
		`0,pay,0,1,2,275                   confirmed,applied,275` + tapped,
		`0,pay,1,3,3,100                   confirmed,applied,100` + tapped,
		`0,pay,2,4,2,9223372036854775807   refused:insufficient_funds,failed:insufficient_funds` + voided,
		`0,pay,3,4,777,1                   refused:unknown_payee,failed:unknown_payee` + voided,
		`0,pay,0,777,4,1                   refused:unknown_account` + absent,
		`0,pay,0,4,2,0                     refused:zero_amount` + absent,
		`0,forge,1,4,2,50                  refused:bad_signature` + absent,
		`0,burn,2,5,0,400                  confirmed,applied,400` + tapped,
		`0,burn,3,6,0,0                    confirmed,applied,1000000` + tapped,
		`0,burn,0,7,0,1000001              refused:insufficient_funds,failed:insufficient_funds` + voided,
		`0,resend,3,0,0,0                  confirmed` + resent,
		`0,resend,1,2,0,0                  refused:insufficient_funds` + absent,
		`0,deposit,0,1,5000000000000,3000  accepted,applied,3000` + queued,
		`0,deposit,0,900,900,5000          accepted,applied,5000` + queued,
		`0,deposit,0,2,2,5001              refused:insufficient_funds` + absent,
		`0,force-pay,0,8,2,10              accepted,applied,10` + queued,
		`0,force-pay,0,8,777,10            accepted,failed:unknown_payee,0` + queued,
		`0,force-burn,0,9,0,2000000        accepted,failed:insufficient_funds,0` + queued,
		`0,force-burn,0,777,0,0            refused:unknown_account` + absent,
		`0,claim,0,7,0,0                   accepted,applied,400,\d+,,,,,,,,$`,
		`0,claim,0,8,0,0                   accepted,applied,1000000|refused:already_claimed,absent`,
		`0,claim,0,8,0,0                   accepted,applied,1000000|refused:already_claimed,absent`,
		`0,claim,0,9,0,0                   refused:not_found` + absent,
		`0,claim,0,17,0,0                  refused:not_found` + absent,
		`0,claim,0,25,0,0                  accepted,applied,3000,\d+,,,,,,,,$`,
		`5000000,force-burn,0,5000000000000,0,0  accepted,applied,3000` + queued,
		`6000000,resend,2,0,0,0            confirmed` + resent,
		`6000000,resend,2,8,0,0            confirmed` + resent,
	}}.play(t)
	wantLines(t, out, "balances.csv",
		"1,999725,2000", "2,1000285,5000", "3,1000000,5000", "5,999600,5400", "6,0,1005000", "777,0,5000", "900,5000,0", "5000000000000,0,8000")
	if r := result.Report; r.Locked != 100*1000000+8000 || r.Claimed != 1003400 || r.Unjudged != 0 || len(r.StateRoots) != 8 {
		t.Errorf("the report is %+v", r)
	}
	for _, line := range readLines(t, out, "history.csv") {
		if cells := strings.Split(line, ","); cells[2] == "confirmed" && cells[3] == "applied" && cells[10] != cells[7] {
			t.Errorf("P7: the two positions differ in %s", line)
		}
	}
	replayed, err := (&replay.Audit{File: filepath.Join(out, "chain.bin"), To: math.MaxUint64, Workers: 1}).Run(t.Context())
	if err != nil || replayed.Final.StateRoot.String() != result.Report.StateRoots["base:0"] {
		t.Errorf("the exported chain gives %+v, %v", replayed, err)
	}
}

func TestExitsAndFees(t *testing.T) {
	t.Parallel()
	const queued = `,\d+,\d+,\d+,\d+,[a-z-]+,,,\d*,$`
	result, out := script{fee: 10, openingFee: 100, rows: []string{
		`0,exit,0,1,0,0           accepted,applied,1000000` + queued,
		`0,exit,0,1,0,0           accepted,failed:insufficient_funds,0` + queued,
		`0,exit,0,777,0,0         refused:unknown_account,absent`,
		`0,claim,0,0,0,0          accepted,applied,1000000|refused:already_claimed,absent`,
		`0,claim,0,0,0,0          accepted,applied,1000000|refused:already_claimed,absent`,
		`0,claim,0,1,0,0          refused:not_found,absent`,
		`0,claim,0,2,0,0          refused:not_found,absent`,
		`0,deposit,0,2,2,4990     accepted,applied,4990`,
		`0,deposit,0,3,3,4991     refused:insufficient_funds,absent`,
		`0,deposit,0,4,800,4891   refused:insufficient_funds,absent`,
		`0,deposit,0,5,900,40     accepted,applied,40`,
		`0,deposit,0,5,900,2      accepted,applied,2`,
		`0,burn,0,6,0,1           confirmed,applied,1`, // to its own key, so below the opening fee or not
		`0,claim,0,12,0,0         accepted,applied,1,`,
		`3000000,exit,0,900,0,0   accepted,applied,42` + queued,
		`3000000,claim,0,14,0,0   accepted,applied,42`,
	}}.play(t)
	wantLines(t, out, "balances.csv", "1,0,1005000", "2,1004990,0", "3,1000000,5000", "5,1000000,4838", "6,999999,5001", "900,0,5042")
	if lines := readLines(t, out, "balances.csv"); len(lines) != 103 || result.Report.Fees != 130 {
		t.Errorf("balances.csv has %d accounts, and the fees came to %d", len(lines), result.Report.Fees)
	}
}

// Somebody else with the key gets an exit in first. The row's own is refused while
// that one is pending, and then the height that it first signed is behind the turn.
func TestExitOutlastsAnEarlierOne(t *testing.T) {
	t.Parallel()
	options := script{rows: []string{"1000,exit,0,1,0,0"}}.options(t)
	options.Cues = []time.Duration{time.Millisecond}
	var earlier client.Result
	options.Hook = func(ctx context.Context, stage *bench.Stage) error {
		chain := stage.History.Genesis.Chain
		exit := protocol.NewExit(chain, devkeys.Numbered(1), 0)
		earlier = stage.Base.Submit(ctx, exit.Encode(chain))[0]
		stage.Cue()
		return earlier.Err
	}
	result := mustRun(t, options)
	wantLines(t, options.Out, "history.csv", `0,\d+,accepted,failed:insufficient_funds,0,.*`)
	if height := protocol.Height(result.History.Outcomes[0].Height); height < earlier.Height+2*protocol.FinalityDepth {
		t.Errorf("the exits are in blocks %d and %d", earlier.Height, height)
	}
}

// One account's quota spreads the flood over 50 blocks, and the exit must not wait for them.
func TestAFloodAndALaterExitAreAllApplied(t *testing.T) {
	t.Parallel()
	flood := 50 * int(protocol.DefaultSpace.ForcedPerAccount)
	rows := slices.Repeat([]string{"0,force-pay,0,1,2,1 accepted,applied"}, flood)
	result, _ := script{rows: append(rows, "0,exit,0,3,0,0 accepted,applied")}.play(t)
	if answers := result.History.Answers; answers[flood].AtUs >= answers[flood-1].AtUs {
		t.Error("the exit was not answered until the flood was")
	}
}

// fault writes one fault. More holds any further fields.
func fault(atMs int, do, target string, more ...string) string {
	return fmt.Sprintf(`{"at_ms": %d, "do": %q, "target": %q%s}`, atMs, do, target, strings.Join(append([]string{""}, more...), ", "))
}

func faults(each ...string) string { return strings.Join(each, ",") }

// baseRows keeps the queue and the claims busy, from the start of a script.
var baseRows = []string{
	`0,force-burn,0,1,0,0  accepted,applied,1000000`,
	`0,claim,0,0,0,0       accepted,applied,1000000`,
	`0,force-pay,0,2,3,7   accepted,applied,7`,
	`0,deposit,0,4,4,9     accepted`,
	`0,exit,0,5,0,0        accepted,applied,1000000`,
	`0,claim,0,4,0,0       accepted,applied,1000000`,
}

func TestFaultsCostOnlyTime(t *testing.T) {
	t.Parallel()
	for name, each := range map[string][]string{
		"leaders killed": {
			fault(500, "kill", "sequencer:leader"), fault(700, "kill", "base:leader"), fault(900, "kill", "gateway:0"),
			fault(2000, "start", "operator"), fault(2000, "start", "base"),
		},
		"leaders paused": {
			fault(500, "pause", "sequencer:leader"), fault(700, "pause", "base:leader"), fault(900, "pause", "gateway:1"), fault(900, "pause", "follower:0"),
			fault(2500, "resume", "operator"), fault(2500, "resume", "base"), fault(2500, "resume", "follower:0"),
		},
		"leaders cut off": {
			fault(500, "isolate", "sequencer:leader"), fault(700, "isolate", "base:leader"), fault(900, "isolate", "gateway:0"),
			fault(2500, "heal", "operator"), fault(2500, "heal", "base"),
		},
		"power cut": {
			fault(1000, "kill", "operator"), fault(1000, "kill", "base"), fault(1000, "kill", "follower"),
			fault(1500, "start", "operator"), fault(1500, "start", "base"), fault(1500, "start", "follower"),
		},
		"empty and old disks": {
			fault(300, "backup", "base:1"), fault(300, "backup", "sequencer:1"), fault(500, "wipe", "follower:0"),
			fault(1500, "restore", "base:1"), fault(1500, "wipe", "sequencer:2"),
			fault(2000, "start", "base"), fault(2000, "start", "sequencer"), fault(2000, "start", "follower"),
		},
		"reorgs": {
			fault(200, "reorg", "base", `"depth": 40`, `"orphans": "drop"`), fault(1200, "reorg", "base", `"depth": 40`, `"orphans": "shuffle"`),
			fault(1200, "reorg", "base", `"depth": 1`, `"orphans": "remine"`), fault(3300, "reorg", "base", `"depth": 40`, `"growth": 8`, `"orphans": "drop"`),
		},
		"censorship lifted": {
			fault(0, "censor", "sequencer", `"accounts": [10, 50]`, `"queue": true`), fault(2000, "relent", "sequencer"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, out := script{faults: faults(each...), rows: baseRows, traffic: 3 * time.Second}.play(t)
			if r := result.Report; r.Unjudged != 0 || r.ConfirmedNotFinal != 0 {
				t.Error(r.Summary())
			}
			if done := readLines(t, out, "faults.csv"); len(done) < len(each) {
				t.Errorf("of %d faults, only these were done: %q", len(each), done)
			}
			abandoned := slices.ContainsFunc(readLines(t, out, "blocks.csv"), func(l string) bool { return strings.Split(l, ",")[4] == "0" })
			if abandoned != (name == "reorgs") {
				t.Errorf("whether blocks.csv has an abandoned block: %v", abandoned)
			}
		})
	}
}

func TestOperatorNeverReturns(t *testing.T) {
	t.Parallel()
	result, out := script{faults: fault(0, "kill", "operator"), timeout: 10 * time.Second, rows: []string{
		`0,deposit,0,1,500,70      accepted,applied,70,.*,(fallback|last-call),,,\d*,$`,
		`0,force-burn,0,2,0,0      accepted,applied,1000000,.*,(fallback|last-call),,,\d*,$`,
		`0,claim,0,1,0,0           accepted,applied,1000000`,
		`3000000,pay,0,3,4,5       (unknown|refused:unavailable),absent`,
	}}.play(t)
	if !result.Report.Wait.P50.Infinite() {
		t.Errorf("a tap that nobody answered waited %v ms", result.Report.Wait.P50)
	}
	if done := readLines(t, out, "faults.csv"); len(done) != 5 {
		t.Errorf("the five processes of the operator were to be killed, and no more: %q", done)
	}
}

func TestNobodyButTheBaseChain(t *testing.T) {
	t.Parallel()
	result, out := script{faults: faults(fault(0, "wipe", "operator"), fault(0, "kill", "follower")), rows: []string{
		`500000,force-burn,0,2,0,0   accepted,applied,1000000,.*,last-call,,,\d*,$`,
		`500000,claim,0,0,0,0        accepted,applied,1000000`,
		`500000,exit,0,3,0,0         accepted,applied,1000000,.*,last-call,,,\d*,$`,
		`500000,claim,0,2,0,0        accepted,applied,1000000`,
	}}.play(t)
	wantLines(t, out, "faults.csv", `\d+,start,follower:0`)
	wantLines(t, out, "balances.csv", "2,0,1005000", "3,0,1005000")
	if result.Report.OwnProofs != 2 {
		t.Errorf("the load generator made %d proofs itself", result.Report.OwnProofs)
	}
}

func TestCensorshipNeverLifted(t *testing.T) {
	t.Parallel()
	script{faults: fault(0, "censor", "sequencer", `"accounts": [1, 2]`, `"queue": true`), timeout: 10 * time.Second, traffic: 4 * time.Second, rows: []string{
		`2000000,pay,0,1,3,5           (unknown|refused:unavailable),absent`,
		`2000000,force-burn,0,2,0,0    accepted,applied,1000000,.*,(fallback|last-call),,,\d*,$`,
		`2000000,claim,0,1,0,0         accepted,applied,1000000`,
	}}.play(t)
}

func TestSequencerDisksLost(t *testing.T) {
	t.Parallel()
	script{faults: faults(fault(1000, "wipe", "sequencer"), fault(1000, "reorg", "base", `"depth": 40`, `"orphans": "drop"`), fault(1500, "start", "sequencer")),
		rows: baseRows, traffic: 3 * time.Second}.play(t)
}

func TestBaseChainLeftDownIsHealed(t *testing.T) {
	t.Parallel()
	_, out := script{faults: faults(fault(100, "kill", "base:0"), fault(100, "isolate", "base:1")), rows: baseRows, traffic: time.Second / 2}.play(t)
	wantLines(t, out, "faults.csv", `\d+,start,base:0`, `\d+,heal,base:1`)
}

// A paused node wakes up to calls that their senders gave up on long ago. These
// were refused elsewhere meanwhile, and would now succeed.
func TestLateCopyOfARefusedRequestHasNoEffect(t *testing.T) {
	t.Parallel()
	s := script{faults: faults(fault(500, "pause", "base:1"), fault(9000, "resume", "base:1"))}
	for i := range 30 {
		s.rows = append(s.rows, fmt.Sprintf("%d,force-pay,0,%d,0,1", 600_000+5000*i, 200+i))
	}
	for i := range 30 {
		s.rows = append(s.rows, fmt.Sprintf("8000000,deposit,0,%d,%d,5 accepted,applied", i, 200+i))
	}
	s.play(t)
}

func TestRunThatWentWrongIsNotOK(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(*script, *bench.Options, context.CancelFunc){
		"could not resume base:0": func(s *script, _ *bench.Options, _ context.CancelFunc) { s.faults = fault(0, "resume", "base:0") },
		"no block for": func(s *script, o *bench.Options, _ context.CancelFunc) {
			s.faults = fault(0, "wipe", "base")
			o.Timeout = 5 * time.Second
		},
		"rows were sent": func(s *script, o *bench.Options, cancel context.CancelFunc) {
			s.rows = append(s.rows, "600000000,pay,0,1,2,3")
			o.Hook = func(context.Context, *bench.Stage) error { cancel(); return nil }
		},
		"P8: gateway:1": func(_ *script, o *bench.Options, _ context.CancelFunc) {
			o.Hook = func(_ context.Context, stage *bench.Stage) error {
				nodes := stage.Net.Nodes()
				process, _ := os.FindProcess(nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == "gateway:1" })].PID)
				return process.Kill()
			}
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s := script{rows: []string{"0,pay,0,1,2,3"}}
			options := s.options(t)
			spoil(&s, &options, cancel)
			options.Workload = s.write(t)
			result, err := bench.Run(ctx, options)
			if err != nil {
				t.Fatal(err)
			}
			if r := result.Report; r.OK || !strings.Contains(r.Summary(), want) {
				t.Error(r.Summary())
			}
			if lines := readLines(t, options.Out, "history.csv"); len(lines) != len(s.rows) {
				t.Errorf("the history is %q", lines)
			}
		})
	}
}

// The audit starts on base:0. Every abandoned block must be on record all the same, or
// nobody could tell when the chain first reached its height.
func TestRecordHasTheBlocksThatAFrozenNodeMissed(t *testing.T) {
	t.Parallel()
	result, out := script{traffic: time.Second, faults: `
		{"at_ms": 100, "do": "pause", "target": "base:0"},
		{"at_ms": 110, "do": "reorg", "target": "base", "depth": 40},
		{"at_ms": 900, "do": "reorg", "target": "base", "depth": 40},
		{"at_ms": 1000, "do": "resume", "target": "base:0"},
		{"at_ms": 1100, "do": "kill", "target": "base"},
		{"at_ms": 1200, "do": "reorg", "target": "base", "depth": 40},
		{"at_ms": 1300, "do": "start", "target": "base"}`,
	}.play(t)
	abandoned := 0
	for _, block := range result.Headers {
		if !block.Canonical {
			abandoned++
		}
	}
	if lines := len(readLines(t, out, "blocks.csv")); abandoned != 3*40 || lines != len(result.Headers) {
		t.Errorf("three reorgs of 40 left %d abandoned blocks, and blocks.csv has %d lines of %d", abandoned, lines, len(result.Headers))
	}
}

// So many fares in one second take two shards, and the audit then waits until they are sent.
func TestEveryRowOfSeveralShardsIsJudged(t *testing.T) {
	dir := t.TempDir()
	traffic := workload.Traffic{Accounts: 5000, Gates: 8, Rate: 42_000, Duration: time.Second, Seed: 1}
	spec := workload.Spec{Accounts: traffic.Accounts, Balance: workload.Riches, Gates: traffic.Gates, BlockMs: 100, Deadline: protocol.DefaultDeadline}
	// The fares collect, since a slow machine may retry one after it is final, when an admit would be spent.
	err := workload.Write(dir, spec, func(yield func(workload.Event) bool) {
		for fare := range traffic.Payments() {
			fare.Kind = workload.Pay
			if !yield(fare) {
				return
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	options := bench.Options{Workload: dir, Out: t.TempDir(), Local: devnet.Config{Binary: devnettest.Binary(t)}, Timeout: 5 * time.Minute}
	mustRun(t, options)
	for _, line := range readLines(t, options.Out, "history.csv") {
		if !strings.Contains(line, ",confirmed,applied,") {
			t.Fatalf("a row ended as %s", line)
		}
	}
}
