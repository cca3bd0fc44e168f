package test

import (
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// D14. The certificates of both groups run out together, as they were issued. On a machine so slow
// that a node has not started by then, it is down as well, and the remedy is the same.
func TestRunbookRenewCertificatesThatHaveAllExpired(t *testing.T) {
	s := newSite(t)
	paid := s.sign(protocol.KindPay, s.alice, s.metro, 1)
	s.tap(paid)
	members := s.named(deploy.Base, deploy.Sequencer)
	s.kill(members...)
	expires := time.Now().Add(15 * time.Second)
	for _, member := range members {
		role, number := splitName(member)
		name := pki.Name{Role: role, Number: number}
		s.issueShortLived(name, expires)
		machine, err := deploy.Load(s.folder(member))
		s.must(err)
		s.must(os.WriteFile(machine.CertificatePath(name), []byte(readFile(t, s.net.File().CertificatePath(name))), 0o600))
	}
	s.boot(members...)
	time.Sleep(time.Until(expires) + time.Second)
	s.untilHealth(health.Failing)

	s.sendOut()
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		s.kill(s.named(role)...)
		s.boot(s.named(role)...)
	}
	s.untilHealth(health.Healthy)
	s.final(paid)
	s.tap(s.sign(protocol.KindPay, s.metro, s.alice, 1)) // which puts the balances back, for the traffic's books
	s.finish(s.startTraffic())
}
