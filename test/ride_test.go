package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N662.
func TestTheRideCommandAllowsForAGateThatIsBehind(t *testing.T) {
	a := newWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}).localAgency()
	output, err := a.command("ride alice --agency %s", a.file).Output()
	a.must(err)
	after := a.tip().Height
	code, err := gate.ParseRideCode(a.chain, strings.TrimSpace(string(output)))
	a.must(err)
	if expiry := code.Ticket.Request.Expiry; expiry > after+protocol.DefaultLifetime-256 || expiry < protocol.DefaultLifetime-256 {
		t.Errorf("by block %d it signed the expiry %d", after, expiry)
	}
}

// N1153.
func TestTheRideCommandGoesByTheOfficesFare(t *testing.T) {
	a := newWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}).localAgency()
	earlier, err := gate.ParseAgency([]byte(readFile(t, a.file)))
	a.must(err)
	earlier.Serial--
	earlier.Fare--
	file, err := earlier.Sign(a.metro.Signer)
	a.must(err)
	path := filepath.Join(t.TempDir(), "agency.txt")
	a.must(os.WriteFile(path, file, 0o600))
	output, err := a.command("ride alice --agency %s", path).Output()
	a.must(err)
	code, err := gate.ParseRideCode(a.chain, strings.TrimSpace(string(output)))
	a.must(err)
	a.check(code.Ticket.Request.Amount == earlier.Fare+1, code.Ticket.Request)
}
