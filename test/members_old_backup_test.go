package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
)

// backUpAndReplace backs up member 2 of a group, and then replaces the first so many of its peers.
func (s *site) backUpAndReplace(role string, count int) (backup string) {
	s.Helper()
	backup = s.TempDir()
	s.stop(role + ":2")
	s.must(os.CopyFS(backup, os.DirFS(s.data(role+":2"))))
	s.boot(role + ":2")
	s.untilHealth(health.Healthy)
	for i := range count {
		dead := fmt.Sprint(role, ":", i)
		newcomer := fmt.Sprint(role, ":", 3+i)
		s.kill(dead)
		s.retire(dead)
		s.list(newcomer)
		s.sendOut()
		s.boot(newcomer)
		s.untilNewcomerWaits(newcomer)
		s.members("replace", dead, newcomer)
		s.untilHealth(health.Healthy)
	}
	return backup
}

// N421. "Only a backup of the base chain is left", and one of its three members is retired.
func TestRunbookOnlyABackupFromBeforeAReplacement(t *testing.T) {
	s := newSite(t)
	kept := s.run("pay dave dave 1 --wait=final")
	backup := s.backUpAndReplace(deploy.Base, 1)
	s.keepOnly("base:2", backup, s.listed)
	s.boot(s.named(deploy.Base)...)
	for _, name := range s.named(deploy.Base) {
		s.untilSays(name, "is base:0")
	}
	s.members("excuse", "base:0")
	s.untilSays("base:1", "vouch for it")
	s.untilSays("base:3", "vouch for it")
	s.members("vouch", "base:2")
	s.members("replace", "base:0", "base:3")
	s.boot(s.named(deploy.Sequencer, deploy.Gateway, deploy.Follower)...)
	s.members("restored")
	s.wantGatesToOpen()
	s.check(s.run("status %s", kept.ID).State == "final", "a payment from before the backup is gone")
}

// N421. The same, and two are retired.
func TestRunbookOnlyABackupOfMembersThatAreMostlyRetired(t *testing.T) {
	s := newSite(t)
	kept := s.run("pay dave dave 1 --wait=final")
	backup := s.backUpAndReplace(deploy.Base, 2)
	s.keepOnly("base:2", backup, s.listed)
	s.replay("base:2", 1)
	s.regroup("base:2")
	s.addNewMachines()
	s.boot(s.named(deploy.Sequencer, deploy.Gateway, deploy.Follower)...)
	s.members("restored")
	s.wantGatesToOpen()
	s.check(s.run("status %s", kept.ID).State == "final", "a payment from before the backup is gone")
}

// N421. "Empty that disk too", in "Several disks are lost".
func TestRunbookASequencerBackupOfMembersThatAreMostlyRetired(t *testing.T) {
	s := newSite(t)
	backup := s.backUpAndReplace(deploy.Sequencer, 2)
	replicas := s.named(deploy.Sequencer)
	s.keepOnly("sequencer:2", backup, replicas)
	s.boot(replicas...)
	for _, name := range replicas {
		s.untilSays(name, "is sequencer:0")
	}
	s.stop(replicas...)
	s.empty("sequencer:2")
	s.boot(replicas...)
	s.members("restored")
	s.wantGatesToOpen()
}

// keepOnly kills and empties some nodes, and puts one of them on its backup.
func (s *site) keepOnly(name, backup string, lost []string) {
	s.Helper()
	s.kill(lost...)
	s.empty(lost...)
	s.must(os.CopyFS(s.data(name), os.DirFS(backup)))
}
