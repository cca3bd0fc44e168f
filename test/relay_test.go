package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// startRelay returns once it serves.
func (s shell) startRelay(base, data string) (address string, process *exec.Cmd) {
	s.Helper()
	process = s.command("relay --json --base %s --listen 127.0.0.1:0 --data %s", base, data)
	process.Stderr = nil
	log, err := process.StderrPipe()
	s.must(err)
	s.must(process.Start())
	s.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	lines := bufio.NewScanner(log)
	for lines.Scan() {
		fmt.Fprintln(s.Output(), lines.Text())
		var line struct{ Msg, Address string }
		if json.Unmarshal(lines.Bytes(), &line) == nil && line.Msg == "serving" {
			go func() {
				for lines.Scan() { // or the relay would wait to log
				}
			}()
			return line.Address, process
		}
	}
	s.Fatal("the relay ended before it served")
	return "", nil
}

func TestARelayPaysRidersWhoHaveLeftWhileTheOperatorIsDead(t *testing.T) {
	config := roomy()
	config.Base = 1
	config.Sequencers = 1
	config.Gateways = 1
	config.Followers = 1
	w := newWorld(t, config)
	w.do("kill", "operator")
	s := w.laptop()
	base := w.net.File().Base[0].API
	data := t.TempDir()
	relay, process := s.startRelay(base, data)

	s.run("key new stranger")
	s.fails(1, protocol.UnknownAccount, "exit stranger --relay %s", relay)
	s.fails(2, "usage", "exit alice --relay %s", base)
	s.check(s.run("exit alice --relay %s", relay).Step == "handed_over", "another step")
	alone := s.start("exit bob --base %s", base) // whose claim races the relay's

	s.must(process.Process.Kill())
	_ = process.Wait()
	s.startRelay(base, data)
	w.until("her money to be out for good", func() bool {
		accounts, err := w.base.Accounts(w.ctx, w.alice.Key())
		return err == nil && accounts[0].FixedBalance == startBase+startRollup
	})
	result := alone.next("the result", func(line answer) bool { return line.Step == "" })
	s.check(result.Complete, result)
	alone.wantStatus(0)
	w.wantBase(w.bob, startBase+startRollup)
}
