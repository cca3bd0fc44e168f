package test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// wantExit runs a command to its end under --json, and checks its exit status
// and the code of its error, which is empty if it should succeed.
func wantExit(ctx context.Context, t *testing.T, status int, code protocol.Code, args ...string) {
	t.Helper()
	command := exec.CommandContext(ctx, devnettest.Binary(t), append(args, "--json")...)
	output, err := command.Output()
	var result struct{ Error struct{ Code protocol.Code } }
	if json.Unmarshal(output, &result) != nil || command.ProcessState.ExitCode() != status || result.Error.Code != code {
		t.Errorf("kestrel %v: want status %d and code %q, got %v: %s", args, status, code, err, output)
	}
}

// background starts a command that the test stops, or else its end does.
func background(ctx context.Context, t *testing.T, args ...string) (*exec.Cmd, *json.Decoder) {
	t.Helper()
	command := exec.CommandContext(ctx, devnettest.Binary(t), append(args, "--json")...)
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // ctx has ended by now, which kills it
	return command, json.NewDecoder(stdout)
}

func stopWith(t *testing.T, command *exec.Cmd, signal os.Signal) {
	t.Helper()
	if err := command.Process.Signal(signal); err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); err != nil && signal != os.Kill {
		t.Errorf("after %v, %v ended with %v", signal, command.Args[1], err)
	}
}

func alive(pid int) bool {
	if proc, err := procfs.NewProc(pid); err == nil { // a container's init may leave zombies for ever
		stat, err := proc.Stat()
		return err == nil && (stat.State != "Z" || stat.NumThreads > 1)
	}
	return syscall.Kill(pid, 0) == nil
}

func TestUpStartsResumesAndLeavesNoProcess(t *testing.T) {
	ctx := acquireSlot(t)
	dir := t.TempDir()
	// Nothing holds the cluster's ports while it is stopped, so they
	// must lie below those that other tests' clusters draw from.
	const ownPorts = "--port=8400"
	var chain protocol.Hash
	for run, signal := range []os.Signal{os.Interrupt, os.Kill, syscall.SIGTERM} {
		command, output := background(ctx, t, "up", "--dir", dir, ownPorts, "--block-time", testBlockTime.String(), "--deadline=192")
		var report struct {
			deploy.File
			Resumed bool
			PIDs    map[string]int
			Error   any
		}
		if err := output.Decode(&report); err != nil || len(report.PIDs) != 10 {
			t.Fatalf("up reported %+v, %v", report, err)
		}
		if report.Resumed != (run > 0) || report.Resumed && report.Chain != chain {
			t.Fatalf("in run %d of chain %v, up reported %+v", run, chain, report)
		}
		chain = report.Chain
		gate := client.NewGate(report.Gateways)
		if balance, _, err := gate.Account(ctx, namedRider("alice").Key()); balance != 100_00-2_75 {
			t.Errorf("in run %d, alice has %v, %v", run, balance, err)
		}
		gate.Close()
		wantExit(ctx, t, 1, protocol.DirectoryInUse, "up", "--dir", dir)

		if err := syscall.Kill(report.PIDs["follower:1"], syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		stopWith(t, command, signal)
		for name, pid := range report.PIDs {
			for signal == os.Kill && alive(pid) && ctx.Err() == nil { // nobody is left to wait for them
				time.Sleep(pollEvery)
			}
			if alive(pid) {
				t.Fatalf("%s outlived %v", name, signal)
			}
		}
	}
	wantExit(ctx, t, 1, protocol.WrongGenesis, "up", "--dir", dir, "--block-time=1s")
}

func TestNodesRefuseTheWrongDirectory(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	other := t.TempDir()
	wantExit(w.ctx, t, 0, "", "init", "--development", "--dir", other)
	load := w.startTraffic()
	for _, role := range []string{deploy.Base, deploy.Sequencer, deploy.Follower} {
		wantExit(w.ctx, t, 1, protocol.DirectoryInUse, role, "1", "--dir", file.Dir())
		w.do("kill", role+":1")
		wantExit(w.ctx, t, 1, protocol.WrongGenesis, role, "1", "--dir", other, "--data", file.DataDir(role, 1))
		w.do("start", role+":1")
		w.must(w.net.WaitReady(w.ctx))
	}
	load.finish()
}

func TestCommandsRefuseWhatIsUnsafe(t *testing.T) {
	ctx := acquireSlot(t)
	dir := t.TempDir()
	accounts := filepath.Join(t.TempDir(), "accounts.csv")
	if err := os.WriteFile(accounts, []byte("account,rollup,base\n"+protocol.NewSigner([32]byte{1}).Key().String()+",10,5\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		line   string
		status int
		code   protocol.Code
	}{
		{"base 0", 1, protocol.NotFound},
		{"init", 2, "usage"},
		{"init --no-such-flag", 2, "usage"},
		{"init --development --deadline 191", 1, protocol.Malformed},
		{"init --development --base a:1,b:1", 1, protocol.Malformed},
		{"init --accounts " + accounts, 0, ""},
		{"init --development", 1, protocol.DirectoryInUse},
		{"base 5", 2, "usage"},
		{"follower", 2, "usage"},
		{"sequencer 0 --allow-faults", 1, protocol.Forbidden},
	} {
		wantExit(ctx, t, step.status, step.code, append(strings.Fields(step.line), "--dir", dir)...)
	}
}

func TestNewFollowerAndReplayReachTheSameRoots(t *testing.T) {
	w := newWorld(t, devnet.Config{Followers: 3}, "base", "operator", "follower:0", "follower:1")
	file := w.net.File()
	w.follower = client.NewFollower(file.Followers[:2])
	defer w.follower.Close()
	load := w.startTraffic()
	dave := namedRider("dave")
	queued := []signed{w.sign(protocol.KindDeposit, dave, unlisted(0), 10), w.force(protocol.KindBurn, dave, dave, 20)}
	for _, request := range queued {
		w.post(request.bytes)
	}
	w.waitBlocks(10)
	w.reorg(client.Reorg{Depth: 10, Growth: 2})
	load.finish()
	w.final(queued...)
	w.do("kill", "operator")

	// A third party's follower: it has the genesis and one base address, and borrows a free port.
	follower, _ := background(w.ctx, t, "follower", "--dir", t.TempDir(), "--log-level=warn",
		"--genesis", file.GenesisPath(), "--base", file.Base[1].API, "--listen", file.Followers[2])
	w.wantRoot(file.Followers[2])
	stopWith(t, follower, syscall.SIGTERM)

	genesis, err := node.LoadGenesis(file.GenesisPath())
	w.must(err)
	tip := w.tip()
	for _, workers := range []int{1, 4} {
		blocks, _, err := replay.BaseChain(w.ctx, w.base, tip.Height)
		w.must(err)
		replayer := replay.New(genesis, workers)
		w.must(replayer.Run(w.ctx, blocks, func(*protocol.Block) error { return nil }))
		// No money has moved since the last final block, so the newest state is that block's.
		if got := replayer.Posted(); got.StateRoot != tip.Settled.StateRoot || got.BurnRoot != tip.Settled.BurnRoot || got.Burns != 1 {
			t.Errorf("P6: a replay on %d cores reached %+v, and the chain %+v", workers, got, tip.Settled)
		}
	}
}

// With one member dead, a restarted one has to wait. This is the way out.
func TestReplacingADeadMember(t *testing.T) {
	t.Parallel()
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		t.Run(role, func(t *testing.T) {
			w := newWorld(t, devnet.Config{})
			members := func(verb, number string) {
				t.Helper()
				_, err := w.net.Leader(w.ctx, role)
				w.must(err)
				wantExit(w.ctx, t, 0, "", "members", verb, role+":"+number, "--dir", w.net.File().Dir())
			}
			load := w.startTraffic()
			w.do("wipe", role+":2")
			w.do("kill", role+":1")
			w.do("start", role+":1")
			w.until("the restarted node to say that it waits", func() bool {
				restarted, _ := client.Describe(w.ctx, w.net.File().APIs(role)[1])
				return restarted.GetNotReady() != "" && restarted.GetReplica() != nil
			})
			wantExit(w.ctx, t, 0, "", "members", "excuse", role+":2", "--dir", w.net.File().Dir())
			members("remove", "2")
			load.flows()

			w.do("start", role+":2")
			w.until("the new node to answer", func() bool { return w.describe(role+":2").GetReplica() != nil })
			members("add", "2")
			w.must(w.net.WaitReady(w.ctx))
			members("lead", "2")
			w.do("kill", role+":0")
			load.flows()
			load.finish()
		})
	}
}
