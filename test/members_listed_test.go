package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
)

// For all that their disks say, a listed machine may be a member. A retired one cannot be heard in any case.
func TestAfterAPowerCutAGroupWaitsForAListedMachineAndNotForARetiredOne(t *testing.T) {
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		t.Run(role, func(t *testing.T) {
			s := newSite(t)
			s.kill(role + ":0")
			s.retire(role + ":0")
			s.list(role + ":3")
			s.sendOut()
			s.boot(role + ":3")
			s.untilNewcomerWaits(role + ":3")
			s.members("replace", role+":0", role+":3")
			s.untilHealth(health.Healthy)

			members := s.named(role)
			s.list(role + ":4")
			s.sendOut()
			s.kill(members...)
			s.boot(members...)
			for _, name := range members {
				s.untilSays(name, "members [5] to answer the restart poll (5 is "+role+":4)")
			}
			s.members("excuse", role+":4")
			s.untilReady(members...)
		})
	}
}
