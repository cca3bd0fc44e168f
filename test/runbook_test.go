package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Each test here follows one procedure of docs/runbook.md.

func TestRunbookReplaceAMachine(t *testing.T) {
	t.Parallel()
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		t.Run(role, func(t *testing.T) {
			s := newSite(t)
			load := s.startTraffic()
			rebuilt := role + ":0"
			dead := role + ":1"
			newcomer := role + ":3"
			s.kill(rebuilt)
			s.must(os.RemoveAll(s.folder(rebuilt)))
			s.sendOut()
			s.boot(rebuilt)
			s.untilHealth(health.Healthy)
			if role == deploy.Base {
				s.wantWholeArchive(rebuilt)
			}

			s.kill(dead)
			s.retire(dead)
			s.list(newcomer)
			s.sendOut()
			s.boot(newcomer)
			s.untilNewcomerWaits(newcomer)
			s.members("replace", dead, newcomer)
			o := s.untilHealth(health.Healthy)
			s.check(stateOf(&o, dead) == health.Retired, o)
			s.members("lead", newcomer)
			s.kill(rebuilt) // so the newcomer has to count
			load.carriesOn()
			s.boot(rebuilt)
			s.finish(load)
		})
	}
}

func TestRunbookUpgradeAndRenewCertificates(t *testing.T) {
	s := newSite(t)
	load := s.startTraffic()
	const expiry = "kestrel_certificate_expiry_timestamp_seconds"
	before := s.metric("base:0", expiry)
	s.waitBlocks(40) // expiries are in whole seconds
	s.sendOut()
	for _, name := range slices.Backward(s.listed) {
		if role, _ := splitName(name); s.describe(name).GetReplica().GetLeading() {
			s.members("lead", slices.DeleteFunc(s.named(role), func(other string) bool { return other == name })[0])
		}
		s.nodes[name].stop()
		s.boot(name)
		s.untilHealth(health.Healthy)
		load.flows()
	}
	s.check(s.metric("base:0", expiry) > before, "the old certificate")
	s.finish(load)
}

func TestRunbookAfterALongOutage(t *testing.T) {
	s := newSite(t)
	paid := s.sign(protocol.KindPay, s.alice, s.metro, 1)
	s.tap(paid)
	operator := s.named(deploy.Sequencer, deploy.Gateway)
	s.kill(slices.Concat(operator, s.named(deploy.Follower))...)
	dave := namedRider("dave")
	forced := s.force(protocol.KindPay, dave, dave, 5)
	queuedAt := s.post(forced.bytes)
	s.untilStatus("the deadline", func(o *health.Report) bool {
		return o.Health == health.Failing && o.Chain != nil && o.Chain.DueAt == queuedAt+protocol.MinDeadline
	})
	s.until("the alerts' metrics to show it", func() bool {
		return s.metric("base:0", "kestrel_base_queue_blocks_left") < float64(protocol.MinDeadline/2) && s.metric("base:0", "kestrel_base_posting_lag_blocks") > 15
	})
	s.until("the last call", func() bool {
		return s.metric("base:0", "kestrel_base_queue_blocks_left") == float64(protocol.MinDeadline)
	})

	s.boot(slices.Concat(operator, s.named(deploy.Follower))...)
	s.untilHealth(health.Healthy)
	s.final(paid, forced)
	s.tap(s.sign(protocol.KindPay, s.metro, s.alice, 1)) // which puts the balances back, for the traffic's books
	s.finish(s.startTraffic())
	var rebases float64
	for _, name := range s.named(deploy.Sequencer) {
		rebases += s.metric(name, `kestrel_sequencer_rebases_total{why="stale"}`) + s.metric(name, `kestrel_sequencer_rebases_total{why="diverged"}`)
	}
	s.check(rebases > 0, "no rebase")
}

func TestRunbookBackUpAndRestore(t *testing.T) {
	s := newSite(t)
	load := s.startTraffic()
	backup := t.TempDir()
	export := filepath.Join(t.TempDir(), "chain.bin")
	restore := func() {
		s.empty("base:2")
		s.must(os.CopyFS(s.data("base:2"), os.DirFS(backup)))
	}
	kept := s.run("pay dave dave 1 --wait=final")
	live := filepath.Join(t.TempDir(), "base-2")
	output, err := exec.CommandContext(t.Context(), devnettest.Binary(t), "base", "--dir", s.folder("base:2"), "--backup", live).CombinedOutput()
	s.check(err == nil, string(output))
	s.kill("base:2")
	s.empty("base:2")
	s.must(os.CopyFS(s.data("base:2"), os.DirFS(filepath.Dir(live))))
	s.boot("base:2")
	s.untilHealth(health.Healthy)

	s.nodes["base:2"].stop()
	s.must(os.CopyFS(backup, os.DirFS(s.data("base:2"))))
	s.boot("base:2")
	s.untilHealth(health.Healthy)
	s.run("replay --export %s", export)
	s.laptop().run("replay %s", export)

	lost := s.run("pay dave dave 2 --wait=final")
	s.kill("base:2")
	restore()
	s.boot("base:2")
	s.finish(load)

	s.kill(s.listed...)
	s.empty(s.listed...)
	restore()
	s.boot(s.named(deploy.Base)...)
	s.untilStatus("base:2 waiting", func(o *health.Report) bool { return stateOf(o, "base:2") == health.Waiting })
	s.untilSays("base:0", "vouch for it")
	s.untilSays("base:1", "vouch for it")
	s.members("vouch", "base:2")
	s.boot(s.named(deploy.Sequencer, deploy.Gateway, deploy.Follower)...)
	s.members("restored")
	s.untilHealth(health.Healthy)
	s.run("pay dave dave 3 --wait=final")
	s.check(s.run("status %s", kept.ID).State == "final", "a payment from before the backup is gone")
	s.fails(1, protocol.NotFound, "status %s", lost.ID)
	s.run("replay")
}

// forge has the sequencer confirm a request, as only the thief of a gateway's key could.
func (s *site) forge(request protocol.Request) {
	identity, err := s.net.File().Identity(pki.Name{Role: deploy.Gateway})
	s.must(err)
	transport := rpc.NewFramedTransport(s.net.File().Dial(identity, rpc.DialTCP))
	s.until("a replica to confirm the forgery", func() bool {
		return slices.ContainsFunc(s.named(deploy.Sequencer), func(name string) bool {
			conn, err := rpc.DialFramed(s.ctx, transport, "http://"+s.api(name)+rpc.FramedOrderPath, 1<<10)
			s.must(err)
			defer conn.Close()
			s.must(conn.Send(&kestrelv1.OrderRequest{Group: 1, Requests: (&tapwire.Tap{Request: request, Attempt: 1}).Append(nil)}))
			s.must(conn.Flush())
			var answer kestrelv1.OrderResponse
			for len(answer.Verdicts) == 0 {
				s.must(conn.Receive(&answer))
			}
			return answer.Verdicts[0].Failure == "" && len(answer.Verdicts[0].Failures) == 0
		})
	})
}

func TestRunbookAGatewayHasPassedOnAForgery(t *testing.T) {
	s := newSite(t)
	forgery := s.sign(protocol.KindPay, s.alice, s.bob, 1)
	forgery.Amount = startRollup
	s.forge(forgery.Request)
	s.until("the leader to find the forgery", func() bool {
		return slices.ContainsFunc(s.named(deploy.Sequencer), func(name string) bool {
			return strings.Contains(s.nodes[name].said(), "a gateway has passed on a forged payment")
		})
	})
	s.run("pay dave dave 3 --wait=final") // by when every replica would have halted
	s.untilHealth(health.Healthy)
	s.run("replay")

	s.kill(s.named(deploy.Gateway, deploy.Sequencer)...)
	s.retire("gateway:0")
	s.retire("gateway:1")
	s.list("gateway:2")
	s.sendOut()
	s.boot(s.named(deploy.Sequencer, deploy.Gateway)...)
	s.untilHealth(health.Healthy)
	s.finish(s.startTraffic()) // which finds alice's money where it was

	identity, err := s.net.File().Identity(pki.Name{Role: deploy.Gateway})
	s.must(err)
	s.check(s.orderVia(s.net.File().Dial(identity, rpc.DialTCP), s.api("sequencer:0")) != nil, "the stolen key still works")
}

// N339. A gateway is ready once it has a stream, so one whose taps a replica cannot read must get none.
func TestAGatewayWithOlderTapsGetsNoStream(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	identity, err := w.net.File().Identity(pki.Name{Role: deploy.Gateway})
	w.must(err)
	transport := rpc.NewFramedTransport(w.net.File().Dial(identity, rpc.DialTCP))
	dial := func(path string) error {
		_, err := rpc.DialFramed(w.ctx, transport, "http://"+w.api("sequencer:0")+path, 1<<10)
		return err
	}
	w.must(dial(rpc.FramedOrderPath))
	if dial("/kestrel.v1.SequencerService/Order/line") == nil {
		t.Error("a gateway of c93af6f gets a stream")
	}
}
