package workload

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const plainSpec = `{"accounts": 10, "balance": 100, "base_balance": 7, "gates": 2}`

func load(t testing.TB, spec, events string) (*Workload, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{specFile: spec, eventsFile: events} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return Load(dir)
}

func TestLoadTakesWhatOtherProgramsWrite(t *testing.T) {
	w, err := load(t, `{"accounts": 10, "balance": 100, "base_balance": 7, "gates": 2, "novelty": true, "faults": [
		{"at_ms": 9, "do": "start", "target": "base"}, {"at_ms": 1.5, "do": "kill", "target": "base:leader"}]}`,
		eventsHeader+",note\r\n0,claim,0,2,0,0,x\r\n0,deposit,0,18446744073709551615,12,9223372036854775807,y\r\n5,burn,1,12,0,0,z\r\n\r\n")
	if err != nil {
		t.Fatal(err)
	}
	want := []Row{{Kind: Claim, From: 2}, {Kind: Deposit, From: 11, To: 12, Amount: protocol.MaxAmount}, {AtUs: 5, Kind: Burn, Gate: 1, From: 12, To: 12}}
	if !slices.Equal(w.Rows, want) || w.Account(11) != math.MaxUint64 || w.Faults[0].At() != 1500*time.Microsecond {
		t.Errorf("loaded %+v", w)
	}
	g := w.Genesis(parallel.Serial)
	if len(g.Balances) != 11 || g.Keys[10] != protocol.FloatKey || g.Keys[12] != devkeys.Numbered(12).Key() || g.BaseBalances[12] != 7 || g.Params.BlockTime != protocol.DefaultBlockTime {
		t.Errorf("the genesis is %+v", g)
	}
}

func TestLoadTakesExitsAndFees(t *testing.T) {
	w, err := load(t, `{"accounts": 10, "fee": 2, "opening_fee": 30}`, eventsHeader+"\n0,exit,0,12,0,0\n0,claim,0,0,0,0\n")
	if err != nil {
		t.Fatal(err)
	}
	if want := []Row{{Kind: Exit, From: 11, To: 11}, {Kind: Claim}}; !slices.Equal(w.Rows, want) {
		t.Errorf("loaded %+v", w.Rows)
	}
	g := w.Genesis(parallel.Serial)
	if fees := g.Params.Fees; fees.Flat != 2 || fees.Opening != 30 || fees.GapBond != 0 || slices.Contains(g.Keys, fees.Account) {
		t.Errorf("the fees are %+v", fees)
	}
}

func TestLoadSaysWhatIsWrong(t *testing.T) {
	refuses := func(spec, events, want string) {
		t.Helper()
		if _, err := load(t, spec, events); err == nil || !strings.Contains(err.Error(), want) || protocol.CodeOf(err).Class() != protocol.Refused {
			t.Errorf("%s with %q gave %v, and not %q", spec, events, err, want)
		}
	}
	refuses(plainSpec, "0,pay,0,1,2,3\n", "header")
	for rows, want := range map[string]string{
		"0,gift,0,1,2,3":                      `row 0: "gift" is not a kind`,
		"0,pay,0,1,2":                         "amount is a whole number",
		"0,pay,0,1,2,9223372036854775808":     "amount is a whole number",
		"-1,pay,0,1,2,3":                      "at_us is a whole number",
		"2,pay,0,1,2,3\n1,pay,0,1,2,3":        "row 1: rows must be sorted",
		"0,pay,2,1,2,3":                       "no gate 2",
		"0,resend,0,0,0,0":                    "not an earlier pay, admit or burn",
		"0,readmit,0,0,0,0":                   "not an earlier admit",
		"0,pay,0,1,2,3\n0,readmit,0,0,0,0":    "not an earlier admit",
		"0,admit,0,1,2,3\n0,readmit,2,0,0,0":  "no gate 2",
		"0,deposit,0,1,2,3\n0,resend,0,0,0,0": "not an earlier pay, admit or burn",
		"0,claim,0,4294967296,0,0":            "there are only 1",
		"0,pay,0,1,2,3\n0,claim,0,0,0,0":      "not a burn",
	} {
		refuses(plainSpec, eventsHeader+"\n"+rows, want)
	}
	for spec, want := range map[string]string{
		`{"accounts": -1}`:                                                            "accounts",
		`{"deadline": 191}`:                                                           "deadline is at least 192",
		`{"fee": 9223372036854775807}`:                                                "fee and opening_fee are at most",
		`{"block_ms": 0}`:                                                             "block_ms",
		`{"accounts": 3, "balance": 9223372036854775807}`:                             "add up to 2^64",
		`{"faults": [{"do": "melt", "target": "base"}]}`:                              "not a fault",
		`{"faults": [{"do": "kill", "target": "gateway:2"}]}`:                         `no "gateway:2"`,
		`{"faults": [{"do": "kill", "target": "follower:leader"}]}`:                   `no "follower:leader"`,
		`{"faults": [{"do": "reorg", "target": "base", "depth": 41}]}`:                "depth is from 1 to 40",
		`{"faults": [{"do": "reorg", "target": "base", "depth": 4, "orphans": "x"}]}`: "orphans",
		`{"faults": [{"do": "censor", "target": "sequencer", "accounts": [2, 1]}]}`:   "[low, high]",
	} {
		refuses(spec, eventsHeader, want)
	}
}

func TestGeneratedTraffic(t *testing.T) {
	traffic := Traffic{Accounts: 40_000, Gates: 9, Rate: 10_000, Duration: 2 * time.Second, Seed: 7}
	dir := t.TempDir()
	if err := traffic.Generate(dir, time.Second); err != nil {
		t.Fatal(err)
	}
	w, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	events := slices.Collect(traffic.Payments())
	if !slices.EqualFunc(w.Rows, events, func(r Row, e Event) bool {
		return e == Event{r.AtUs, r.Kind, r.Gate, uint64(r.From), uint64(r.To), r.Amount}
	}) {
		t.Error("the file does not hold what the same seed yields again")
	}
	sent := map[uint32]int{}
	received := map[uint32]int{}
	for _, row := range w.Rows {
		sent[row.From]++
		received[row.To]++
	}
	if n := len(w.Rows); n < 19_000 || n > 21_000 || w.Slots() != 40_001 || received[0] < 5*received[9] || sent[100] < 10 {
		t.Errorf("%d payments; vendors 0 and 9 took %d and %d; a hot sender made %d", n, received[0], received[9], sent[100])
	}
	traffic.Seed++
	if slices.Equal(events, slices.Collect(traffic.Payments())) {
		t.Error("another seed gave the same traffic")
	}
	for event := range (Traffic{Accounts: 2, Gates: 1, Rate: 100, Duration: time.Second}).Payments() {
		if event.Kind != Admit || event.From != 1 || event.To != 0 {
			t.Fatalf("with two accounts: %+v", event)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(plainSpec, "0,burn,0,1,0,0\n1,resend,1,0,0,0\n2,claim,0,0,0,0\n")
	f.Add(plainSpec, "0,admit,0,1,2,3\n0,readmit,1,0,0,0\n1,resend,1,0,0,0\n")
	f.Fuzz(func(t *testing.T, spec, rows string) {
		w, err := load(t, spec, eventsHeader+"\n"+rows)
		if err != nil {
			return
		}
		for i := range w.Rows {
			if row := w.Rows[w.Original(i)]; row.Kind.Refers() || int(max(row.From, row.To)) >= w.Slots() {
				t.Errorf("row %d leads to %+v", i, row)
			}
		}
	})
}
