package test

import (
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
)

func TestAReplicaOnABackupFromBeforeARebuildCatchesUp(t *testing.T) {
	s := newSite(t)
	replicas := s.named(deploy.Sequencer)
	backup := t.TempDir()
	s.kill(replicas...)
	s.must(os.CopyFS(backup, os.DirFS(s.data("sequencer:1"))))
	s.empty(replicas...)
	s.boot(replicas...)
	s.untilHealth(health.Healthy)

	s.kill("sequencer:1")
	s.empty("sequencer:1")
	s.must(os.CopyFS(s.data("sequencer:1"), os.DirFS(backup)))
	s.boot("sequencer:1")
	s.untilReady("sequencer:1")
	s.kill("sequencer:2")
	s.boot("sequencer:2")
	s.untilHealth(health.Healthy)
}
