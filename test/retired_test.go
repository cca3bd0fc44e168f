package test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/follower/webproxy"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// silentMachine takes connections, counts them, and says nothing.
func silentMachine(t *testing.T, calls *atomic.Int32) string {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	go func() {
		for {
			conn, err := socket.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			calls.Add(1)
		}
	}()
	return socket.Addr().String()
}

// N334 and N335. A retired machine may be switched off, or a thief's with a public certificate that names no node.
func TestNoCommandCallsARetiredMachine(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := *w.net.File()
	var calls atomic.Int32
	for _, number := range "012345" {
		file.Base = slices.Insert(slices.Clone(file.Base), 0, deploy.Replica{API: silentMachine(t, &calls), Peer: silentMachine(t, &calls)})
		file.Gateways = slices.Insert(slices.Clone(file.Gateways), 0, silentMachine(t, &calls))
		file.Followers = slices.Insert(slices.Clone(file.Followers), 0, silentMachine(t, &calls))
		for _, role := range []string{deploy.Base, deploy.Gateway, deploy.Follower} {
			file.Revoked = append(file.Revoked, role+":"+string(number))
		}
	}
	dir := t.TempDir()
	encoded, err := json.Marshal(&file)
	w.must(err)
	w.must(os.WriteFile(filepath.Join(dir, deploy.FileName), encoded, 0o644))
	token, err := w.net.File().AdminToken(deploy.Base)
	w.must(err)
	tokenFile := filepath.Join(dir, "token")
	w.must(os.WriteFile(tokenFile, []byte(token), 0o600))
	s := w.laptop().with("KESTREL_DIR=" + dir)

	w.waitBlocks(2)
	s.run("reorg --depth 1 --token-file %s", tokenFile)
	s.fails(1, protocol.Forbidden, "reorg --depth 1 --token-file %s --dir %s --base %s --timeout 20s", tokenFile, dir, file.Base[0].API)
	if calls.Load() > 0 {
		t.Fatal("a command that bears the token called a retired machine")
	}
	paid := s.run("pay alice metro 1 --wait=final")
	s.check(paid.State == "final" && calls.Load() == 0, paid)
}

// N336.
func TestAFollowerGivesWalletsTheBaseNodesThatServeNow(t *testing.T) {
	s := newSite(t)
	s.retire("base:0")
	s.list("base:3")
	s.sendOut()
	var want []string
	for _, name := range s.named(deploy.Base) {
		want = append(want, rpc.URL(s.api(name)))
	}
	s.until("the follower to list the new machine, and not the retired one", func() bool {
		var settings webproxy.Settings
		status, text := s.tryCurl(s.api("follower:0"), webproxy.ConfigPath, "")
		return status == http.StatusOK && json.Unmarshal([]byte(text), &settings) == nil && slices.Equal(settings.BaseNodes, want)
	})
}
