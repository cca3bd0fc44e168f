package test

import (
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
)

// Status 3 says that nobody answered, so a script would try again.
func TestAWatchEndsAtAClosedPipeAndBlamesNoFollower(t *testing.T) {
	s := newWorld(t, devnet.Config{Base: 1, Followers: 1}, deploy.Base, deploy.Follower).shell()
	reader, writer, err := os.Pipe()
	s.must(err)
	defer writer.Close()
	s.must(reader.Close())
	watch := s.command("watch metro --json")
	watch.Stdout = writer
	_ = watch.Run()
	if watch.ProcessState.ExitCode() != 1 {
		t.Errorf("the watch ended with %v", watch.ProcessState)
	}
}
