package deploy

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// list writes a cluster file with these sequencers and followers, and loads it.
func list(t *testing.T, dir string, sequencers, followers []string) *File {
	t.Helper()
	file := File{Layout: Layout{Followers: followers}}
	for _, address := range sequencers {
		file.Sequencers = append(file.Sequencers, Replica{API: address})
	}
	encoded, err := json.Marshal(file)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, FileName), encoded, 0o644); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestAnAddressKeepsItsFirstRole(t *testing.T) {
	dir := t.TempDir()
	running := list(t, dir, []string{"a:1"}, []string{"f:1"})

	list(t, dir, []string{"a:1", "b:1", "f:1"}, []string{"f:1"})
	if added := running.AddedNodes(Sequencer); !slices.Equal(added, []string{"http://b:1"}) {
		t.Errorf("the added sequencers are %q, and f:1 is a follower", added)
	}
	list(t, dir, []string{"a:1"}, []string{"f:1", "b:1"})
	if added := running.AddedNodes(Follower); len(added) > 0 {
		t.Errorf("%q would be asked for a sequencer's certificate", added)
	}
	if role := running.roleAt("b:1"); role != Sequencer {
		t.Errorf("the link to the sequencer at b:1 now requires the role %q", role)
	}
}

func TestAnAddressWhoseRoleWouldBeMissedIsRefused(t *testing.T) {
	for _, address := range []string{"b", "b:", "b:1/", "me@b:1", "b:1?", "b:1#", "bücher.example:1", "https://b:1", "f:1"} {
		dir := t.TempDir()
		running := list(t, dir, []string{"a:1", "[::1]:1"}, []string{"f:1"})
		if err := running.checkAddresses(); err != nil {
			t.Fatal(err)
		}
		starting := list(t, dir, []string{"a:1", "[::1]:1", address}, []string{"f:1"})
		if added := running.AddedNodes(Sequencer); len(added) > 0 {
			t.Errorf("a running node would dial %q", added)
		}
		env := node.NewEnv("", slog.New(slog.DiscardHandler))
		if err := starting.Secure(env, pki.Name{Role: Gateway}, nil); !errors.Is(err, protocol.Malformed) {
			t.Errorf("a node that starts with a sequencer at %q says: %v", address, err)
		}
	}
}
