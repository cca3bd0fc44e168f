//go:build linux

package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/devnettest"
)

// programVariable makes this test binary act as the program, which has to run itself again in a network of its own.
const programVariable = "STRESS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		main()
		return
	}
	m.Run()
}

func TestEveryTapIsServedThoughADistantSiteIsLost(t *testing.T) {
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-kestrel", devnettest.ShippedBinary(t),
		"-seed", "1", "-members", "3", "-accounts", "1000", "-gates", "20", "-rate", "100", "-duration", "10s", "-site-trip", "15ms", "-gate-trip", "40ms", "site-2gw")
	command.Env = append(os.Environ(), programVariable+"=1")
	output, err := command.CombinedOutput()
	if err != nil || !regexp.MustCompile(`\nsite-2gw: taps=\d{3} .* over500=\d+ late=\d+ ok=true\n$`).Match(output) {
		t.Fatalf("%v:\n%s", err, output)
	}
}

func TestAnUnservedTapWaitsForEver(t *testing.T) {
	r := report{name: "case", to: 3 * time.Second, events: []event{{time.Second, "fault"}, {2 * time.Second, "undone"}}}
	for due := time.Duration(0); due < r.to; due += 10 * time.Millisecond {
		r.taps = append(r.taps, tap{due: due, wait: 2 * time.Millisecond})
	}
	r.taps[95].wait = 700 * time.Millisecond // it was on its way when the fault came
	r.taps[130] = tap{due: r.taps[130].due, wait: forever, failure: "busy"}
	r.taps[131] = tap{due: r.taps[131].due, wait: forever, failure: "busy"}
	var out strings.Builder
	r.print(&out)
	const want = `  1.0 s fault: taps=100 p50=2.0 p99=inf longest=700.0 over500=3 unserved=map[busy:2] slow_for=500ms
  2.0 s undone: taps=110 p50=2.0 p99=2.0 longest=2.0 over500=0 slow_for=0s
case: taps=300 p50=2.0 p99=2.0 longest=700.0 over500=3 unserved=map[busy:2] late=0 ok=true
`
	if out.String() != want {
		t.Errorf("got\n%swant\n%s", &out, want)
	}
}

func TestARowIsMetOnlyIfEveryRunMeetsEveryTarget(t *testing.T) {
	r := row{"case", []target{most("p99", 40), least("served%", 80)}}
	const good = "case: p99=40.0 served%=80 late=3 ok=true"
	for line, want := range map[string]string{
		"case: p99=9.5 served%=91 late=1 ok=true":   "40.0, 9.5; 80, 91 | 3, 1 | met |",
		"case: p99=40.1 served%=91 late=1 ok=true":  "40.0, 40.1; 80, 91 | 3, 1 | missed |",
		"case: p99=inf served%=91 late=1 ok=true":   "40.0, inf; 80, 91 | 3, 1 | missed |",
		"case: p99=9.5 served%=79.9 late=1 ok=true": "40.0, 9.5; 80, 79.9 | 3, 1 | missed |",
		"case: p99=9.5 served%=91 late=1 ok=false":  "40.0, 9.5; 80, 91 | 3, 1 | NOT OK |",
		"stress: gateway:0 is not ready":            "40.0, ?; 80, ? | 3, ? | missed |",
	} {
		if got := r.judge([]string{good, line}); got != "| `case` | p99 ≤ 40; served% ≥ 80 | "+want {
			t.Errorf("%q gives %q", line, got)
		}
	}
	if got := r.judge(nil); !strings.HasSuffix(got, "| not run |") {
		t.Errorf("no runs give %q", got)
	}
}
