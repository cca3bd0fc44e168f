package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

// N1472. The machine of office:0 runs on, and the administrator's copy of the agency's file still names it.
func TestBooksGivesNoTokenToARevokedOffice(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var tokens atomic.Int32
	stolen := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tokens.Add(int32(len(r.Header["Authorization"])))
		_, _ = w.Write([]byte("{}"))
	}))
	address := "https://" + stolen.Listener.Addr().String()
	dir := t.TempDir()
	var output bytes.Buffer
	run(t.Context(), []string{"init", "--development", "--dir", dir, "--base", "127.0.0.1:1", "--sequencers", "127.0.0.1:2"}, &output, &output)
	file, err := deploy.Load(dir)
	check(err)
	file.Offices = []string{stolen.Listener.Addr().String()}
	first := pki.Name{Role: deploy.Office}
	check(file.Certify(first))
	certificate, err := pki.ReadCertificate(file.CertificatePath(first), file.CertificatePath(first))
	check(err)
	stolen.TLS = pki.PublicConfig(certificate)
	stolen.StartTLS()
	defer stolen.Close()

	metro, _ := devkeys.Named("metro")
	terms := gate.Agency{Name: "Metro", BlockTimeMs: 2000, Payee: metro.Key(), Fare: 2_75, Limits: gate.DefaultLimits, Gateways: []string{"127.0.0.1:3"}, Office: address}
	signed, err := terms.Sign(metro)
	check(err)
	copied := filepath.Join(dir, "agency.txt")
	check(os.WriteFile(copied, signed, 0o600))

	for name, test := range map[string]struct {
		next    string
		revoked []string
	}{
		"in service":              {"https://127.0.0.1:4", nil},
		"replaced elsewhere":      {"https://127.0.0.1:4", []string{"office:0"}},
		"replaced at its address": {address, []string{"office:0"}},
	} {
		file.Offices = []string{address, test.next}
		file.Revoked = test.revoked
		encoded, err := json.Marshal(file)
		check(err)
		check(os.WriteFile(filepath.Join(dir, "cluster.json"), encoded, 0o600))
		output.Reset()
		status := run(t.Context(), []string{"books", "--agency", copied, "--dir", dir}, &output, &output)
		if given, trusted := tokens.Swap(0) > 0, test.revoked == nil; given != trusted || (status == cli.ExitDone) != trusted {
			t.Errorf("%s: it got the token: %t, with status %d: %s", name, given, status, &output)
		}
	}
}
