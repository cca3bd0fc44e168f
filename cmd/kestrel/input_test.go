package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/settings"
)

// W11.
func TestALeadingZeroDoesNotMeanOctal(t *testing.T) {
	t.Setenv("KESTREL_GATE_LIMIT", "025000")
	all := showSettings(t, "[office]\nsettle-rate = '09'", "office", "--key-limit", "010", "--key-limit-at-gate", "00")
	for name, want := range map[string]string{"gate-limit": "25000", "settle-rate": "9", "key-limit": "10", "key-limit-at-gate": "0"} {
		if all[name].Value != want {
			t.Errorf("%s is %s, and not %s", name, all[name].Value, want)
		}
	}
}

// W11.
func TestInitRefusesTermsThatTheOfficeWould(t *testing.T) {
	for name, value := range map[string]any{"key-limit": int64(2), "settle-rate": int64(2), "gate-limit": int64(50000), "name": "", "fare": "99999999"} {
		if checkSettings(deploy.Office, settings.Table{name: value}) == nil {
			t.Errorf("%s can be %v", name, value)
		}
	}
	if err := checkSettings(deploy.Office, settings.Table{"key-limit": int64(2), "key-limit-at-gate": int64(2)}); err != nil {
		t.Error(err)
	}
}

// W11.
func TestAGateTakesTheAgencysFileAsTextIsCopied(t *testing.T) {
	metro, _ := devkeys.Named("metro")
	terms := gate.Agency{Name: "Metro", BlockTimeMs: 2000, Payee: metro.Key(), Fare: 2_75, Limits: gate.DefaultLimits, Gateways: []string{"127.0.0.1:1"}, Office: "127.0.0.1:1"}
	file, err := terms.Sign(metro)
	if err != nil {
		t.Fatal(err)
	}
	signed := string(file)
	for copied, want := range map[string]int{
		"\uFEFF" + strings.ReplaceAll(signed, "\n", "\r\n"):   cli.ExitDone,
		strings.TrimSpace(signed):                             cli.ExitDone,
		"\n" + strings.ReplaceAll(signed, "\n", " \n") + "\n": cli.ExitDone,
		strings.Replace(signed, "Metro", "Ferry", 1):          cli.ExitFailed,
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, "agency.txt")
		if err := os.WriteFile(path, []byte(copied), 0o600); err != nil {
			t.Fatal(err)
		}
		var output bytes.Buffer
		if status := run(t.Context(), []string{"gate", "--address", "--agency", path, "--dir", dir}, &output, &output); status != want {
			t.Errorf("%.30q gives status %d: %s", copied, status, &output)
		}
	}
}
