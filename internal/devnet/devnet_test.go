package devnet

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The faults are tested on real nodes, in test/. These tests start none.

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestClustersNeverSharePortsOrADirectory(t *testing.T) {
	nets := make([]*Net, 4)
	errs := make([]error, 4)
	var creating sync.WaitGroup
	for i := range nets {
		creating.Go(func() {
			nets[i], errs[i] = Create(Config{Dir: t.TempDir(), Genesis: devkeys.Genesis(1, 1), FirstPort: 9000})
		})
	}
	creating.Wait()
	check(t, errors.Join(errs...))
	var addresses []string
	for _, n := range nets {
		defer n.Close()
		addresses = append(addresses, n.File().Addresses()...)
	}
	slices.Sort(addresses)
	if len(slices.Compact(addresses)) != len(addresses) {
		t.Error("an address was given out twice")
	}
	if _, err := Create(Config{Dir: nets[0].File().Dir()}); !errors.Is(err, protocol.DirectoryInUse) {
		t.Errorf("a second cluster on one directory got %v", err)
	}
}

func TestRestoreBringsBackTheDiskOfTheBackup(t *testing.T) {
	n, err := Create(Config{Dir: t.TempDir(), Genesis: devkeys.Genesis(1, 1)})
	check(t, err)
	defer n.Close()
	do := func(action string) error {
		_, err := n.Do(t.Context(), action, "base:1")
		return err
	}
	if do("restore") == nil {
		t.Fatal("a node without a backup was restored")
	}

	disk := n.File().DataDir("base", 1)
	sparse := filepath.Join(disk, "nested", "sparse")
	later := filepath.Join(disk, "later")
	check(t, os.Mkdir(filepath.Dir(sparse), 0o700))
	file, err := os.Create(sparse)
	check(t, err)
	for _, offset := range []int64{1 << 20, 3 << 20} {
		_, err := file.WriteAt([]byte("between holes"), offset)
		check(t, err)
	}
	check(t, errors.Join(file.Truncate(5<<20), file.Close()))
	want, err := os.ReadFile(sparse)
	check(t, err)

	check(t, do("backup"))
	for range 2 { // a backup is not used up
		check(t, errors.Join(os.WriteFile(sparse, []byte("new"), 0o600), os.WriteFile(later, nil, 0o600)))
		check(t, do("restore"))
		if got, err := os.ReadFile(sparse); !bytes.Equal(got, want) {
			t.Fatalf("the file came back as %d other bytes: %v", len(got), err)
		}
		if _, err := os.Stat(later); err == nil {
			t.Fatal("a file from after the backup survived")
		}
	}
	check(t, do("wipe"))
	if left, _ := os.ReadDir(disk); len(left) > 0 {
		t.Errorf("a wipe left %v", left)
	}
}
