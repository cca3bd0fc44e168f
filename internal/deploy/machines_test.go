package deploy

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

func TestAFolderKeepsAKeyThatTheAdministratorHasLost(t *testing.T) {
	file, err := Init(t.TempDir(), loopback(), devkeys.Genesis(100, 100))
	if err != nil {
		t.Fatal(err)
	}
	folder := t.TempDir()
	replica := pki.Name{Role: Sequencer}
	err = errors.Join(file.Provision(replica, folder), os.Remove(file.SequencerKeyPath()))
	newest, addErr := AddKey(file.SequencerKeyPath())
	if err := errors.Join(err, addErr, file.Provision(replica, folder)); err != nil {
		t.Fatal(err)
	}
	if keys, err := file.in(folder).SequencerSigners(); err != nil || len(keys) != 2 || keys[1].Key() != newest {
		t.Errorf("the folder has %d keys: %v", len(keys), err)
	}
}
