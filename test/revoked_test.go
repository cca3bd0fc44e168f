package test

import (
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A stolen machine cannot be stopped. It is the first that the operator's nodes call.
func TestARetiredBaseNodeThatStillRunsStopsNobody(t *testing.T) {
	s := newSite(t)
	s.list("base:3")
	s.sendOut()
	s.boot("base:3")
	s.untilSays("base:3", "waiting for a leader")
	s.members("add", "base:3")
	s.untilReady("base:3")
	s.members("remove", "base:0")
	s.retire("base:0")
	s.sendOut()
	s.untilHealth(health.Healthy)

	others := s.named(deploy.Follower, deploy.Sequencer)
	s.kill(others...)
	s.boot(others...)
	s.until("the restarted nodes to be ready", func() bool {
		ready := true
		for _, name := range others {
			select {
			case <-s.nodes[name].ended:
				t.Fatalf("%s has ended: %s", name, s.nodes[name].said())
			default:
			}
			node := s.describe(name)
			ready = ready && node != nil && node.NotReady == ""
		}
		return ready
	})
	paid := s.sign(protocol.KindPay, s.alice, s.metro, 1)
	s.tap(paid)
	s.final(paid)

	// No command may turn to it either: beyond loopback its certificate is refused, and the command would fail.
	s.kill("base:1")
	file, err := deploy.Load(filepath.Join(s.office, "chain"))
	s.must(err)
	told, err := admin.Apply(s.ctx, file, admin.Excuse, "base:1")
	if err != nil || slices.Contains(told, "base:0") {
		t.Errorf("an excuse went to %v: %v", told, err)
	}
}

func TestMineAndReorgGiveNoTokenToARevokedNodeThatBaseNames(t *testing.T) {
	s := newSite(t)
	path := filepath.Join(s.folder("base:0"), "secrets", "base", "base-0.pem")
	stolen, err := pki.ReadCertificate(path, path)
	s.must(err)
	s.kill("base:0")
	s.retire("base:0")
	s.sendOut()
	dir := filepath.Join(s.office, "chain")
	file, err := deploy.Load(dir)
	s.must(err)
	token, err := file.AdminToken(deploy.Base)
	s.must(err)

	socket, err := net.Listen("tcp", strings.TrimPrefix(s.api("base:0"), "https://"))
	s.must(err)
	var tokens atomic.Int32
	thief := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), token) {
			tokens.Add(1)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	})}
	go thief.Serve(tls.NewListener(socket, pki.PublicConfig(stolen)))
	defer thief.Close()

	for _, order := range []string{"mine 1", "reorg --depth 1"} {
		s.until(order+" to work", func() bool {
			command := s.command("%s --base https://%s,https://%s,https://%s --ca %s", order,
				s.api("base:0"), s.api("base:1"), s.api("base:2"), filepath.Join(dir, "base-ca.crt"))
			command.Env = append(slices.Clip(command.Env), "KESTREL_DIR="+dir)
			return command.Run() == nil
		})
		if count := tokens.Swap(0); count > 0 {
			t.Errorf("%s gave the thief the token %d times", order, count)
		}
	}
}
