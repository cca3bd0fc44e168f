package test

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
)

// N443 and N444.
func TestMembersRefusesADeadLeaderAndANewcomerThatIsAMember(t *testing.T) {
	w := newWorld(t, devnet.Config{}, deploy.Base)
	w.members("lead", "base:1")
	w.do("kill", "base:0")
	for line, refusal := range map[string]string{
		"members lead base:0":           "cannot take the lead",
		"members replace base:0 base:1": "base:1 is a member already",
	} {
		w.until(line+" to be refused", func() bool {
			command := w.shell().command("%s", line)
			command.Stderr = nil
			said, err := command.CombinedOutput()
			if err == nil {
				t.Fatalf("%s: %s", line, said)
			}
			return strings.Contains(string(said), refusal)
		})
	}
	w.until("base:1 to show three members", func() bool { return len(w.describe("base:1").GetReplica().GetMembers()) == 3 })
}
