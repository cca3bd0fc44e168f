package test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// shell runs the real program as a rider would, with a wallet of its own.
type shell struct {
	*world
	env     []string
	input   string
	program string // if it is not the one built from this tree
}

// answer has the fields of every command's JSON, under the names that the docs give.
type answer struct {
	ID, Key, Kind, State, Tier, Step, Next, Poster, Failure, Path, Words, Source, Cursor, Order string

	PrivateKey string `json:"private_key"`

	Request, Ticket                                    []byte
	Try                                                int
	Depth                                              protocol.Height
	Nonce, Clock, Height, Orphaned                     uint64
	Amount, Claimed, Fee, Requested                    protocol.Amount
	Confirmed, Posted, Final, Base, Observed           json.RawMessage
	Proved, Complete, Encrypted, Unjudged, Provisional bool

	RunFailure                                    protocol.Code `json:"run_failure"`
	History, Events, Payouts, Keys, Nodes, Stages []json.RawMessage
	Error                                         struct {
		Code   protocol.Code
		Detail string
	}
}

// shell returns a shell that knows the cluster's directory.
func (w *world) shell() shell { return w.laptop().with("KESTREL_DIR=" + w.net.File().Dir()) }

// laptop returns a shell on a machine that has never heard of the cluster.
func (w *world) laptop() shell {
	return shell{world: w, env: append(os.Environ(), "KESTREL_PASSPHRASE=", "KESTREL_WALLET="+w.TempDir(), "KESTREL_DIR="+w.TempDir())}
}

func (s shell) with(variable string) shell {
	s.env = append(slices.Clip(s.env), variable)
	return s
}

func (s shell) command(format string, args ...any) *exec.Cmd {
	command := exec.CommandContext(s.ctx, cmp.Or(s.program, devnettest.Binary(s)), strings.Fields(fmt.Sprintf(format, args...))...)
	command.Env = s.env
	command.Stdin = strings.NewReader(s.input)
	command.Stderr = s.Output()
	return command
}

// try runs a command under --json, and returns its exit status and its last line.
func (s shell) try(format string, args ...any) (int, answer) {
	s.Helper()
	command := s.command(format+" --json", args...)
	output, _ := command.Output()
	var last answer
	for line := range bytes.Lines(output) {
		last = answer{}
		if err := json.Unmarshal(line, &last); err != nil {
			s.Errorf("%v printed %q, which is not JSON: %v", command.Args[1:], line, err)
		}
	}
	return command.ProcessState.ExitCode(), last
}

func (s shell) fails(status int, code protocol.Code, format string, args ...any) answer {
	s.Helper()
	got, last := s.try(format, args...)
	if got != status || last.Error.Code != code {
		s.Fatalf("kestrel %s: got status %d and %+v; want %d and %q", fmt.Sprintf(format, args...), got, last, status, code)
	}
	return last
}

func (s shell) run(format string, args ...any) answer {
	s.Helper()
	return s.fails(0, "", format, args...)
}

// says runs a command as a person would, and looks for phrases in all that it prints.
func (s shell) says(line string, phrases ...string) {
	s.Helper()
	command := s.command("%s", line)
	command.Stderr = nil
	output, err := command.CombinedOutput()
	for _, phrase := range phrases {
		if err != nil || !bytes.Contains(output, []byte(phrase)) {
			s.Fatalf("kestrel %s: want %q, got %v:\n%s", line, phrase, err, output)
		}
	}
}

func (s shell) check(holds bool, got any) {
	s.Helper()
	if !holds {
		s.Fatalf("got %+v", got)
	}
}

// stream is a command that prints as it goes.
type stream struct {
	shell
	process *exec.Cmd
	lines   *json.Decoder
}

func (s shell) start(format string, args ...any) stream {
	s.Helper()
	command := s.command(format+" --json", args...)
	stdout, err := command.StdoutPipe()
	s.must(err)
	s.must(command.Start())
	s.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return stream{s, command, json.NewDecoder(stdout)}
}

// next skips to the first line that matches.
func (s stream) next(what string, matches func(answer) bool) answer {
	s.Helper()
	for {
		var line answer
		if err := s.lines.Decode(&line); err != nil {
			s.Fatalf("%v ended before %s: %v", s.process.Args[1:], what, err)
		}
		if matches(line) {
			return line
		}
	}
}

func (s stream) step(name string) answer {
	s.Helper()
	return s.next("the step "+name, func(line answer) bool { return line.Step == name })
}

// event waits for a request to be shown in some states, in order. One line can hold several of them.
func (s stream) event(id string, states ...string) {
	s.Helper()
	s.next("the events "+strings.Join(states, ", "), func(line answer) bool {
		for _, raw := range line.Events {
			var event answer
			if len(states) > 0 && json.Unmarshal(raw, &event) == nil && event.ID == id && event.State == states[0] {
				states = states[1:]
			}
		}
		return len(states) == 0
	})
}

func (s stream) wantStatus(status int) {
	s.Helper()
	if err := s.process.Wait(); s.process.ProcessState.ExitCode() != status {
		s.Fatalf("%v ended with %v; want status %d", s.process.Args[1:], err, status)
	}
}

// roomy is a chain whose 40 blocks last long enough for a test to start a process within them.
func roomy() devnet.Config {
	genesis := testGenesis()
	genesis.Params.BlockTime = 150 * time.Millisecond
	return devnet.Config{Genesis: genesis, NoFallbacks: true}
}

func TestCommandsFromDepositToClaim(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	me := s.run("key new me")
	s.fails(1, protocol.UnknownAccount, "pay me metro 1")
	sent := s.run("transfer alice me 20 --wait=final")
	s.check(sent.Tier == "final" && s.run("status %s", sent.ID).Kind == "transfer", sent)

	deposit := s.run("deposit me 12.5")
	s.check(deposit.State == "observed" && deposit.Amount == 12_50, deposit)
	deposit = s.run("status %s --wait=posted", deposit.ID)
	s.until("the deposit to be credited", func() bool {
		want := "posted"
		if deposit.Depth >= protocol.FinalityDepth {
			want = "final"
		} else if deposit.Depth >= protocol.MaxReorgDepth {
			want = "credited"
		}
		s.check(deposit.State == want, deposit)
		deposit = s.run("status %s", deposit.ID)
		return want != "posted"
	})

	paid := s.run("pay me metro 2.75")
	s.check(paid.State == "confirmed" && paid.Tier == "confirmed", paid)
	burn := s.run("withdraw me 4 --wait=final")
	s.check(burn.Tier == "final" && strings.Contains(burn.Next, "kestrel claim"), burn)
	s.says("status "+paid.ID, "pay 2.75 from me to metro", "final")
	s.until("every tier of the balance", func() bool {
		b := s.run("balance %s", me.Key)
		return fmt.Sprintf("%s %s %s %s", b.Confirmed, b.Posted, b.Final, b.Base) == "575 575 575 750" && b.Proved
	})
	s.check(len(s.run("history me").History) == 3 && len(s.run("history me --limit 2").History) == 2, "another history")

	claim := s.run("claim me --wait=final")
	s.check(claim.Claimed == 4_00 && len(claim.Payouts) == 1, claim)
	s.fails(1, protocol.AlreadyClaimed, "claim %s", burn.ID)
	s.fails(1, protocol.NotFound, "claim me")
	s.fails(1, protocol.NotFound, "claim %s", paid.ID)
	s.says("status "+burn.ID, "claimed in block")

	s.check(s.run("withdraw me all --to bob --claim").Claimed == 5_75, "another claim")
	s.wantBase(s.bob, startBase+5_75)
	s.says("balance me", "confirmed", "posted", "final", "11.50")
	s.says("history me", "deposit 12.50 for me", "burn 5.75 from me to bob", "claimed in block")
	s.says("status", "locked", "sequencer:2", "leading")
	s.check(len(s.run("status").Nodes) == len(s.net.Nodes()), "other nodes")
}

func TestCommandsKeepFailuresApart(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	withNonce := fmt.Sprintf(" --nonce %d", protocol.NewOrder(0, 7).Try(0))
	s.run("pay alice bob 1%s", withNonce)
	s.waitBlocks(2)
	for line, code := range map[string]protocol.Code{
		"pay alice bob 1000000":                          protocol.InsufficientFunds,
		"deposit alice 1000000":                          protocol.InsufficientFunds,
		"pay alice carol 2" + withNonce:                  protocol.NonceUsed,
		"pay alice carol 2 --nonce 7":                    protocol.WrongKind,
		"transfer alice bob 1 --expiry 1":                protocol.Expired,
		"withdraw alice 0":                               protocol.ZeroAmount,
		"pay alice nobody 1":                             "unknown_name",
		"pay alice " + unlisted(0).Key().String() + " 1": protocol.UnknownPayee,
		"status " + protocol.Hash{1}.String():            protocol.NotFound,
		"fallback":                                       protocol.NothingToProcess,
		"reorg --depth 41":                               protocol.BadReorg,
		"send AAAA":                                      protocol.Malformed,
	} {
		s.fails(1, code, "%s", line)
	}
	for _, line := range []string{
		"pay alice bob", "pay alice bob 1.234", "pay alice bob all", "pay alice bob 1 --wait=soon", "status 12", "force transfer",
		"reorg --orphans keep", "pay alice bob 1 --base " + s.net.File().Base[0].API,
	} {
		s.fails(2, "usage", "%s", line)
	}
	s.laptop().fails(2, "usage", "balance alice")
	s.wantConfirmed(s.alice, startRollup-1_00)
	s.says("__complete pay al", "alice")
	s.says("__complete pay alice bob 1 --wait=", "confirmed", "final")

	s.do("kill", "operator")
	s.fails(3, protocol.Unavailable, "pay alice bob 1 --timeout 2s")
	s.says("status", "down")
	s.until("a balance with no confirmed tier", func() bool {
		b := s.run("balance alice")
		return string(b.Confirmed) == "null" && b.Proved
	})
}

func TestCommandsAtOnceNeverCollide(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	var commands sync.WaitGroup
	for range 4 {
		for _, line := range []string{"pay alice bob 1", "transfer alice bob 1"} {
			commands.Go(func() { s.try("%s", line) })
		}
	}
	commands.Wait()
	s.wantBase(s.bob, startBase+4_00)
	s.wantConfirmed(s.bob, startRollup+4_00)

	// The network has not heard of this one's nonce when the next is signed.
	forced := s.run("force pay alice bob 1")
	s.run("pay alice bob 1")
	s.check(s.run("status %s --wait=posted", forced.ID).Poster != "", "no poster")

	offline := s.run("pay alice bob 1 --sign-only")
	for range 2 {
		s.check(s.run("send %s", base64.StdEncoding.EncodeToString(offline.Request)).ID == offline.ID, "another ID")
	}
	s.run("status %s --wait=final", offline.ID)
	s.wantFinal(s.bob, startRollup+7_00)
}

// unansweringBase passes calls on to a base node, but holds back its answers to Submit.
func (w *world) unansweringBase(submitted chan<- struct{}) string {
	target, err := url.Parse(rpc.URL(w.net.File().Base[0].API))
	w.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = rpc.NewTransport(nil)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/Submit") {
			proxy.ServeHTTP(out, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		select {
		case submitted <- struct{}{}:
		case <-r.Context().Done():
		}
		<-r.Context().Done()
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	w.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestCommandWhoseAnswerIsLost(t *testing.T) {
	s := newWorld(t, devnet.Config{}, "base").shell()
	submitted := make(chan struct{})
	transfer := s.start("transfer alice bob 1 --base %s", s.unansweringBase(submitted))
	select {
	case <-submitted:
	case <-s.ctx.Done():
		t.Fatal("nothing was submitted")
	}
	s.must(transfer.process.Process.Signal(os.Interrupt))
	lost := transfer.next("the signed bytes", func(line answer) bool { return line.Request != nil })
	transfer.next("the error", func(line answer) bool { return line.Error.Code == protocol.OutcomeUnknown })
	transfer.wantStatus(4)

	again := s.run("send %s", base64.StdEncoding.EncodeToString(lost.Request))
	s.check(again.ID == lost.ID, again)
	s.wantBase(s.bob, startBase+1_00)
}

func TestKeyCommands(t *testing.T) {
	s := newWorld(t, devnet.Config{}, "base").shell()
	made := s.run("key new me")
	s.fails(1, "name_taken", "key new me")
	s.input = s.run("key export me").PrivateKey
	locked := s.with("KESTREL_PASSPHRASE=open-sesame")
	copied := locked.run("key import copy --passphrase")
	s.check(copied.Key == made.Key && copied.Encrypted && s.run("key show copy").Key == made.Key, copied)
	s.check(len(s.run("key list").Keys) == 2, "other keys")
	s.says("__complete balance c", "copy")

	s.run("transfer alice copy 2")
	s.fails(2, "usage", "transfer copy bob 1")
	s.with("KESTREL_PASSPHRASE=guess").fails(1, "bad_passphrase", "transfer copy bob 1")
	locked.run("transfer copy bob 1")
	s.laptop().run("transfer %s bob 1 --base %s", made.Path, s.net.File().Base[1].API)
	s.wantBase(s.bob, startBase+2_00)
	s.must(os.Chmod(made.Path, 0o644))
	s.fails(1, "key_exposed", "transfer me bob 1")
}

func TestForceFallbackAndClaimCommands(t *testing.T) {
	w := newWorld(t, roomy(), "base")
	s := w.laptop()
	base := "--base " + w.net.File().Base[2].API
	paid := s.run("force pay alice bob 3 %s", base)
	overdraft := s.run("force burn carol 1000000 --nonce 0 %s", base)
	failedTry := s.run("force burn carol 1000000 %s", base)
	burn := s.run("force burn bob all %s", base)
	s.fails(1, protocol.NotOverdue, "fallback %s", base)
	params := s.net.Params()
	s.skipTo(params.OverdueAt(protocol.Height(burn.Height)))
	posted := s.run("fallback %s", base)
	s.check(posted.Clock == burn.Height, posted)
	s.fails(1, protocol.NotFound, "claim %s %s", burn.ID, base)

	s.skipTo(protocol.Height(posted.Height) + protocol.FinalityDepth)
	status := s.run("status %s %s", paid.ID, base)
	s.check(status.Tier == "final" && status.Amount == 3_00 && !status.Unjudged, status)
	s.run("status %s --wait=final %s", paid.ID, base)

	status = s.run("status %s --wait=final %s", burn.ID, base)
	s.check(status.State == "final" && status.Amount == startRollup+3_00 && !status.Unjudged, status)
	s.fails(1, protocol.InsufficientFunds, "status %s --wait=final %s", overdraft.ID, base) // no gate takes it, though its nonce is unused
	s.fails(1, protocol.NotFound, "claim %s %s", overdraft.ID, base)
	s.fails(1, protocol.InsufficientFunds, "status %s --wait=final %s", failedTry.ID, base)
	status = s.run("status %s %s", failedTry.ID, base)
	s.check(!status.Provisional && status.Amount == 0 && status.Requested == 1000000_00, status)
	s.says("balance bob "+base, "proved against", "unclaimed", "10003.00")
	s.check(s.run("claim bob %s", base).Claimed == startRollup+3_00, "another amount")
	s.fails(1, protocol.AlreadyClaimed, "claim %s %s", burn.ID, base)
	s.skipTo(s.tip().Height + 2*protocol.FinalityDepth) // by when base nodes no longer list it
	s.fails(1, protocol.AlreadyClaimed, "claim %s %s", burn.ID, base)
	s.says("status "+burn.ID+" "+base, "claimed in block")
}

func TestWatchAndReorgCommands(t *testing.T) {
	s := newWorld(t, roomy(), "base", "follower").shell()
	s.waitBlocks(1) // the genesis cannot be replaced
	s.skipTo(protocol.MaxReorgDepth)
	watch := s.start("watch alice")
	watch.next("its first line", func(answer) bool { return true })

	rival := base64.StdEncoding.EncodeToString(s.run("transfer alice bob 5 --nonce 7 --sign-only").Request)
	deposit := s.run("deposit alice 5 --nonce 7")
	watch.event(deposit.ID, "observed")
	s.check(s.run("reorg --depth 40 --growth 2 --orphans shuffle --seed 1 --inject %s", rival).Orphaned == 1, "other orphans")
	watch.event(deposit.ID, "reverted")
	s.wantBase(s.bob, startBase+5_00)
	s.wantBase(s.alice, startBase-5_00)

	// A command that is waiting puts its request back.
	waiting := s.start("deposit carol 1 --wait=posted")
	s.until("the deposit", func() bool { return s.tip().Queue.Length == 1 })
	s.check(s.run("reorg --depth 40 --orphans drop").Orphaned > 0, "no orphans")
	s.until("the deposit to be back", func() bool { return s.tip().Queue.Length == 1 })
	s.skipTo(s.tip().Height + protocol.MinDeadline)
	waiting.wantStatus(0)

	s.must(watch.process.Process.Signal(os.Interrupt))
	watch.wantStatus(0)
}

// A claim is the one step after finality whose event has no position to check.
func TestWatchGoesOnPastAClaim(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	watch := s.start("watch alice")
	watch.next("its first line", func(answer) bool { return true })
	burn := s.run("withdraw alice 3 --wait=posted")
	s.skipTo(s.tip().Height + protocol.FinalityDepth)
	s.run("claim alice")

	// A base node that is slow to answer leaves an event unverified, so either state will do.
	watch.next("the claim", func(line answer) bool {
		return slices.ContainsFunc(line.Events, func(raw json.RawMessage) bool {
			var event struct{ ID, State, Reported string }
			return json.Unmarshal(raw, &event) == nil && event.ID == burn.ID && cmp.Or(event.Reported, event.State) == "claimed"
		})
	})
	watch.event(s.run("deposit alice 5").ID, "observed")
}

func TestStatusStopsWaitingForARevertedDeposit(t *testing.T) {
	s := newWorld(t, roomy(), "base", "follower").shell()
	s.waitBlocks(1) // the genesis cannot be replaced
	s.skipTo(protocol.MaxReorgDepth)
	watch := s.start("watch alice")
	watch.next("its first line", func(answer) bool { return true })
	deposit := s.run("deposit alice 5")
	watch.event(deposit.ID, "observed")
	s.run("reorg --depth 40 --orphans drop")
	watch.event(deposit.ID, "reverted")
	s.fails(4, protocol.OutcomeUnknown, "status %s --wait=final", deposit.ID)
}

func TestExitCommandWithEveryoneElseDead(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	s.run("pay bob alice 7")
	s.run("withdraw alice 3 --wait=posted")
	s.do("kill", "operator")
	s.do("kill", "follower")
	s.run("deposit carol 5 --to alice")
	exit := "exit alice --base " + s.net.File().Base[0].API

	// Each run is killed, and the next starts on another machine.
	for _, step := range []string{"queue", "finality"} {
		run := s.laptop().start("%s", exit)
		s.check(len(run.next("its first line", func(answer) bool { return true }).Stages) > 0, "no timeline first")
		run.step(step)
		s.must(run.process.Process.Kill())
	}
	result := s.laptop().run("%s", exit)
	s.check(result.Complete && result.Claimed >= startRollup+9_00, result)
	s.check(s.tip().Queue.Length == 2, "more than one burn beside the deposit")

	s.reorg(client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansDrop})
	s.wantBase(s.alice, startBase+startRollup+12_00)
	s.laptop().says(exit+" --replay", "An exit goes like this", "nothing to take out")
}

func TestExitCommandThroughReorgs(t *testing.T) {
	w := newWorld(t, roomy(), "base")
	w.waitBlocks(1) // the genesis cannot be replaced
	w.skipTo(protocol.MaxReorgDepth)
	run := w.laptop().start("exit alice --base %s", strings.Join(w.net.File().BaseAPIs(), ","))
	drop := client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansDrop}

	first := run.step("burn")
	w.reorg(drop)
	run.step("resend")
	second := run.step("burn")
	run.check(first.ID == second.ID, second)
	w.skipTo(protocol.Height(second.Height) + protocol.MinDeadline - protocol.FallbackLead)
	run.step("finality")
	w.skipTo(w.tip().Height + protocol.FinalityDepth)

	run.step("claim")
	w.reorg(drop)
	run.step("resend")
	result := run.next("the result", func(line answer) bool { return line.Step == "" })
	run.wantStatus(0)
	run.check(result.Complete && result.Claimed == startRollup, result)
	w.reorg(drop)
	w.wantBase(w.alice, startBase+startRollup)
}

func TestReplayCommand(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	s.run("deposit alice 5 --to %v", unlisted(0).Key())
	paid := s.run("pay alice bob 2.75 --sign-only")
	s.run("send %s", base64.StdEncoding.EncodeToString(paid.Request))
	s.run("withdraw bob 1 --wait=final")

	path := filepath.Join(t.TempDir(), "chain")
	fromBase := s.run("replay --export %s", path)
	fromFile := s.laptop().run("replay %s --workers 1", path)
	header, err := s.base.Header(s.ctx, protocol.Height(fromBase.Height))
	s.must(err)
	var final struct {
		StateRoot protocol.Hash `json:"state_root"`
		BurnRoot  protocol.Hash `json:"burn_root"`
		Burns     int
	}
	s.must(json.Unmarshal(fromBase.Final, &final))
	s.check(final.StateRoot == header.Settled.StateRoot && final.BurnRoot == header.Settled.BurnRoot && final.Burns == 1, final)
	s.check(bytes.Equal(fromFile.Final, fromBase.Final) && bytes.Equal(fromFile.Posted, fromBase.Posted), fromFile)
	s.says("replay --all "+path+" --base "+s.net.File().Base[0].API, final.StateRoot.String(), "every header agrees")

	whole, err := os.ReadFile(path)
	s.must(err)
	signature := paid.Request[len(paid.Request)-len(protocol.Signature{}):]
	for _, part := range [][]byte{signature, final.StateRoot[:]} {
		tampered := slices.Clone(whole)
		tampered[bytes.Index(whole, part)] ^= 1
		s.must(os.WriteFile(path, tampered, 0o600))
		s.laptop().fails(1, "mismatch", "replay %s", path)
	}
}
