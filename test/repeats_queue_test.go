package test

import (
	"encoding/base64"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
)

// She does what the wallet advises, and waits until a block has the first. Another device sends that.
func TestAForcedPaymentDoesNotPassForAMissingOneThatHasReachedTheQueue(t *testing.T) {
	for name, asksStatus := range map[string]bool{"unseen": false, "seen with status": true} {
		t.Run(name, func(t *testing.T) {
			s, base := slowShell(t)
			first := s.run("force pay alice metro 5 --sign-only %s", base)
			s.reorg(client.Reorg{Depth: 1})
			s.fails(1, "check_declined", "force pay alice metro 7 %s", base)
			s.laptop().run("send --force %s %s", base64.StdEncoding.EncodeToString(first.Request), base)
			if asksStatus {
				s.try("status %s %s", first.ID, base)
			}
			s.fails(1, "check_declined", "force pay alice metro 7 %s", base) // she may think that it replaces the first
			second := s.run("force pay alice metro 7 %s", base)
			s.check(s.nonceOf(first.Request) != s.nonceOf(s.bytesOnChain(second)), "the two have one nonce")
		})
	}
}
