package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestRetentionThatCouldLoseBlocksIsRefused(t *testing.T) {
	params := &basefixture.ProductionGenesis(t, protocol.DefaultBlockTime).Params
	directory := func(path string) cold.Archive { return cold.NewDirectory(t.Context(), disk.Dir(path), "") }
	keys := filepath.Join(t.TempDir(), "keys")
	must(0, os.WriteFile(keys, []byte("access secret"), 0o600))(t)
	bucket := func(name string) cold.Archive { // which is never called
		return must(cold.OpenBucket(t.Context(), "https://127.0.0.1/"+name+"?keys="+keys))(t)
	}
	two := []cold.Archive{directory(t.TempDir()), directory(t.TempDir())}
	for name, r := range map[string]Retention{
		"no archive":  {Keep: 1 << 20},
		"one archive": {Keep: 1 << 20, Archives: two[:1]},
		"one host":    {Keep: 1 << 20, Archives: []cold.Archive{bucket("first"), bucket("second")}},
		"an hour":     {Keep: 1800, Archives: two},
	} {
		if r.Check(params) == nil {
			t.Errorf("%s is let through", name)
		}
	}
	if checkIndependent(t.TempDir(), directoriesAmong(two), false) == nil {
		t.Error("two folders of one disk count as two copies")
	}
	link := filepath.Join(two[1].String(), "link")
	must(0, os.Symlink(two[0].String(), link))(t)
	if checkIndependent(t.TempDir(), directoriesAmong([]cold.Archive{two[0], directory(link)}), true) == nil {
		t.Error("two names of one folder count as two copies")
	}
}
