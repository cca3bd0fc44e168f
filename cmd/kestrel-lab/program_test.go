package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
)

func TestEachWayOfFindingKestrel(t *testing.T) {
	kestrel := devnettest.ShippedBinary(t)
	alone := filepath.Join(t.TempDir(), "kestrel-lab")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", alone, ".").CombinedOutput()
	if err != nil {
		t.Fatalf("building kestrel-lab: %v\n%s", err, output)
	}
	beside := filepath.Join(t.TempDir(), "kestrel-lab")
	if err := os.Link(alone, beside); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(kestrel, filepath.Join(filepath.Dir(beside), "kestrel")); err != nil {
		t.Fatal(err)
	}

	elsewhere := t.TempDir()
	for _, test := range []struct {
		name    string
		command []string
		dir     string
		noGo    bool // so that no checkout can be found, as on a machine that only has a copy
		builds  bool
		refusal string
	}{
		{name: "beside it", command: []string{beside}, dir: "."},
		{name: "named", command: []string{alone, "--kestrel", kestrel}, dir: elsewhere},
		{name: "from a checkout", command: []string{alone}, dir: ".", builds: true},
		{name: "nowhere", command: []string{alone}, dir: elsewhere, noGo: true, refusal: "name one with --kestrel"},
		{name: "named, and missing", command: []string{beside, "--kestrel", "missing"}, dir: elsewhere, refusal: "--kestrel: "},
	} {
		t.Run(test.name, func(t *testing.T) {
			temporary := t.TempDir()
			bench := strings.Fields("bench --accounts 100 --gates 2 --rate 20 --duration 1s --block-time 20ms")
			command := exec.CommandContext(t.Context(), test.command[0], append(test.command[1:], bench...)...)
			command.Dir = test.dir
			command.Env = append(os.Environ(), "TMPDIR="+temporary)
			if test.noGo {
				command.Env = append(command.Env, "PATH="+elsewhere)
			}
			output, err := command.CombinedOutput()

			want := cli.ExitDone
			if test.refusal != "" {
				want = cli.ExitUsage
			}
			if command.ProcessState.ExitCode() != want || !strings.Contains(string(output), test.refusal) {
				t.Fatalf("it ended with %v, and should with status %d and %q:\n%s", err, want, test.refusal, output)
			}
			if built := strings.Contains(string(output), "building kestrel"); built != test.builds {
				t.Errorf("built kestrel: %v, and not %v", built, test.builds)
			}
			left, err := os.ReadDir(temporary)
			if err != nil || len(left) > 0 {
				t.Errorf("it left %v among the temporary files (%v)", left, err)
			}
		})
	}
}

func TestFormerFlagNamesStillWork(t *testing.T) {
	command := new(app).benchCommand()
	if err := command.ParseFlags(strings.Fields("--deputies 3 --floors=false --patience 2m --referee there:1")); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"workers": "3", "baselines": "false", "timeout": "2m0s", "coordinator": "there:1"} {
		if got := command.Flags().Lookup(name).Value.String(); got != want {
			t.Errorf("--%s is %s, and not %s", name, got, want)
		}
	}
}
