package main

import (
	"errors"
	"io"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/cli"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The explorer of a plain `up` suggests `up --demo`, so that has to work afterwards.
func TestTheDemoKeepsOutOfAChainThatWasBegunWithoutIt(t *testing.T) {
	t.Chdir(t.TempDir())
	for dir, demo := range map[string]bool{defaultDir: false, "plain": false, "with-riders": true} {
		u := upFlags{params: protocol.Params{BlockTime: protocol.DefaultBlockTime, Deadline: protocol.DefaultDeadline}, demo: demo, given: func(string) bool { return false }}
		local, _, err := u.create(dir)
		if err != nil || local.Close() != nil {
			t.Fatal(dir, err)
		}
	}
	for _, c := range []struct {
		dir, want string
		err       error
	}{{defaultDir, spareDemoDir, nil}, {"plain", "plain", protocol.WrongGenesis}, {"with-riders", "with-riders", nil}, {"new", "new", nil}} {
		a := &app{dir: c.dir, Output: cli.Output{Stderr: io.Discard}}
		if err := a.findRoomForDemo(); a.dir != c.want || !errors.Is(err, c.err) {
			t.Errorf("asked for %s, the demo goes into %s, with %v", c.dir, a.dir, err)
		}
	}
}
