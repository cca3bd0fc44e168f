package pki

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// N1470.
func TestSecretsAndCertificatesAreReadAsEditorsSaveThem(t *testing.T) {
	authority := must(NewAuthority("test"))
	name := Name{Role: "base"}
	for title, saver := range map[string]encoding.Encoding{"UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		t.Run(title, func(t *testing.T) {
			save := func(text []byte) string {
				path := filepath.Join(t.TempDir(), "saved")
				saved := must(saver.NewEncoder().String(strings.ReplaceAll(string(text), "\n", "\r\n")))
				return must(path, os.WriteFile(path, []byte(saved), 0o600))
			}
			if token, err := ReadSecret(save([]byte("0123abcd"))); string(token) != "0123abcd" {
				t.Errorf("the token is %q: %v", token, err)
			}
			if _, err := ReadRoots(save(authority.Certificate())); err != nil {
				t.Error(err)
			}
			own := save(must(authority.Issue(name, "base.example.org")))
			if _, err := ReadCertificate(own, own); err != nil {
				t.Error(err)
			}
			if hosts, err := HostsOf(own, name); !slices.Contains(hosts, "base.example.org") {
				t.Errorf("its hosts are %v: %v", hosts, err)
			}
		})
	}
}
