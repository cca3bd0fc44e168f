package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/lab/released"
	"github.com/kestrel-transit/kestrel/protocol"
)

// releases returns the directory of the earlier releases' programs.
func (w *world) releases() string {
	w.Helper()
	dir, err := released.Find(w.Context(), w.TempDir())
	w.must(err)
	return dir
}

func (s shell) running(program string) shell {
	s.program = program
	return s
}

func (w *world) chainState() client.ChainState {
	w.Helper()
	state, err := w.base.State(w.ctx)
	w.must(err)
	return state
}

func (w *world) untilOrdersRun() {
	w.Helper()
	w.until("the rollup's clock to reach the first appointment", func() bool {
		state := w.chainState()
		return state.Tip.Inbox.Clock >= state.FinalMandate.OrdersFrom
	})
}

// replaceProgram is step 1 of docs/upgrading.md.
func (s *site) replaceProgram(program string, load *traffic, names ...string) {
	s.Helper()
	for _, name := range names {
		if role, _ := splitName(name); s.describe(name).GetReplica().GetLeading() {
			s.members("lead", slices.DeleteFunc(s.named(role), func(other string) bool { return other == name })[0])
		}
		s.nodes[name].stop()
		s.bootProgram(program, name)
		s.untilHealth(health.Healthy)
		load.flows()
	}
}

func (s *site) untilNextStep(phrase string) {
	s.Helper()
	s.untilStatus(phrase, func(o *health.Report) bool { return strings.Contains(o.NextStep, phrase) })
}

// handOverBase moves the base chain's secrets to an office of their own, and returns a shell there.
func (s *site) handOverBase() shell {
	ours := s.net.File().Dir()
	theirs := s.TempDir()
	s.must(os.Mkdir(filepath.Join(theirs, "secrets"), 0o700))
	s.must(os.Rename(filepath.Join(ours, "secrets/base"), filepath.Join(theirs, "secrets/base")))
	for _, name := range []string{"cluster.json", "genesis.bin"} {
		s.must(os.Link(filepath.Join(ours, name), filepath.Join(theirs, name)))
	}
	return s.with("KESTREL_DIR=" + theirs)
}

// It follows docs/upgrading.md. Three riders tap from the first step to the last.
func TestAClusterOfTheLastReleaseUpgradesUnderLoad(t *testing.T) {
	s := planSite(t)
	releases := s.releases()
	oldProgram := filepath.Join(releases, released.Last, "kestrel")
	newProgram := devnettest.Binary(t)
	for _, name := range s.named(deploy.Base, deploy.Sequencer) {
		s.entries[name] = strings.Replace(s.entries[name], "settings = {", "settings = { snapshot-after-bytes = 32768,", 1)
	}
	s.deployWith(oldProgram)
	oldWallet := s.running(oldProgram).with("KESTREL_WALLET=" + t.TempDir())
	oldGate := s.startExampleGate(filepath.Join(releases, released.Last, "gate"), s.net.File().Gateways...)
	firstGate := s.startExampleGate(filepath.Join(releases, "gate"), s.net.File().Gateways...)
	oldWallet.run("withdraw dave 5")
	load := s.startTraffic()
	logWait := func(during string) { t.Logf("the longest wait of a tap %s: %v", during, load.longestWait()) }
	s.waitBlocks(protocol.FinalityDepth)
	logWait("before the upgrade")

	s.replaceProgram(newProgram, load, s.named(deploy.Follower)...)
	s.replaceProgram(newProgram, load, s.named(deploy.Gateway)...)
	logWait("while followers and gateways rolled")
	for _, role := range []string{deploy.Sequencer, deploy.Base} {
		s.replaceProgram(newProgram, load, role+":0")
		s.members("lead", role+":0")
		load.carriesOn()
		// An old member takes the new leader's snapshot. Then that leader goes back, on the files that it wrote.
		s.nodes[role+":2"].stop()
		s.empty(role + ":2")
		s.bootProgram(oldProgram, role+":2")
		s.untilHealth(health.Healthy)
		s.replaceProgram(oldProgram, load, role+":0")
		s.replaceProgram(newProgram, load, role+":0", role+":1")
		for _, line := range []string{"upgrade finalize", "appoint --upgrade"} {
			refusal := s.fails(1, admin.NotUpgraded, "%s", line).Error.Detail
			s.check(strings.Contains(refusal, role+":2 runs an earlier release"), refusal)
		}
		s.untilNextStep(role + ":2")
		s.replaceProgram(newProgram, load, role+":2")
		logWait("while the " + role + " group rolled")
	}
	s.run("upgrade finalize")
	s.finish(load)
	t.Logf("%d taps were confirmed", len(load.confirmed))
	s.check(s.untilHealth(health.Healthy).NextStep == "", "a step that is left")

	for _, gate := range []*exampleGate{oldGate, firstGate} {
		ordered := s.run("pay dave metro 2.75 --sign-only")
		gate.wantVerdict("an order", ordered.Ticket, gateOpens)
		gate.wantVerdict("its copy", ordered.Ticket, gateUsed)
	}
	oldGate.wantVerdict("the old wallet's ticket", oldWallet.run("pay dave metro 2.75 --sign-only").Ticket, gateOpens)
	oldWallet.run("pay dave metro 1 --wait=final")
	s.check(oldWallet.run("balance dave").Proved, "a balance with no proof")
	oldWallet.run("claim dave")
	oldWallet.run("exit dave")
	s.wantBase(namedRider("dave"), startBase+startRollup-3*gateFare-1_00)
}

// It follows docs/upgrading.md for a chain with no cold key, with the two parties apart.
func TestTheTwoPartiesTurnOrdersOnUnderLoad(t *testing.T) {
	s := planSite(t)
	firstProgram := filepath.Join(s.releases(), "kestrel")
	s.startWith(firstProgram)
	firstWallet := s.running(firstProgram).with("KESTREL_WALLET=" + t.TempDir())
	s.until("the first release to be healthy", func() bool { return firstWallet.command("status --check").Run() == nil })
	firstWallet.run("withdraw dave 5")
	s.stop(s.listed...)
	s.boot(s.listed...)
	s.untilHealth(health.Healthy)
	load := s.startTraffic()

	baseOffice := s.handOverBase()
	s.untilNextStep("level of the sequencer group")
	baseOffice.run("upgrade finalize")
	s.fails(1, admin.NotUpgraded, "appoint")
	s.run("upgrade finalize")
	s.run("upgrade finalize")
	s.untilNextStep("kestrel appoint")

	appointment := s.run("appoint --sign-only").Path
	s.fails(1, protocol.Forbidden, "appoint")
	sent, err := os.ReadFile(appointment)
	s.must(err)
	s.must(os.WriteFile(appointment, append([]byte("\uFEFF"), sent...), 0o600)) // as an editor may save it
	baseOffice.run("appoint %s", appointment)
	s.untilOrdersRun()
	s.check(s.run("appoint").State == "final" && s.run("appoint").State == "unchanged", "another appointment")
	s.finish(load)

	ordered := s.run("pay dave metro 2.75 --sign-only")
	s.check(protocol.Nonce(ordered.Nonce).IsTry(), ordered)
	firstWallet.run("pay dave metro 1 --wait=final")
	s.check(firstWallet.run("balance dave").Proved, "a balance with no proof")
	firstWallet.run("claim dave")
	firstWallet.run("exit dave")
	s.wantBase(namedRider("dave"), startBase+startRollup-1_00)

	for _, role := range []string{deploy.Base, deploy.Sequencer, deploy.Follower} {
		s.nodes[role+":0"].stop()
		refusal := s.running(firstProgram).fails(1, protocol.WrongGenesis, "%s --dir %s", role, s.folder(role+":0")).Error.Detail
		s.check(strings.Contains(refusal, "format"), refusal)
		s.boot(role + ":0")
	}
	s.check(s.untilHealth(health.Healthy).NextStep == "", "a step that is left")
}

// cutPowerAtConversion runs a command, and kills every node the moment that one of a role marks its directory as converted.
func (s shell) cutPowerAtConversion(role, line string) {
	s.Helper()
	identities := func() (all string) {
		for number := range s.net.File().APIs(role) {
			all += readFile(s.T, filepath.Join(s.net.File().DataDir(role, number), "identity"))
		}
		return all
	}
	before := identities()
	command := s.start("%s", line)
	for identities() == before { // with no pause, since a conversion takes milliseconds
		s.must(s.ctx.Err())
	}
	s.do("kill", "all")
	_ = command.process.Process.Kill() // it may have ended
	s.do("start", "all")
	s.must(s.net.WaitReady(s.ctx))
}

func TestAPowerCutDuringEachConversionLosesNothing(t *testing.T) {
	s := newWorld(t, devnet.Config{Ownerless: true, SnapshotAfterBytes: frequentSnapshots}).shell()
	load := s.startTraffic()
	s.waitBlocks(protocol.FinalityDepth)
	backedUp := []string{"base:0", "sequencer:0", "follower:0"}
	for _, name := range backedUp {
		s.do("backup", name)
	}

	s.do("kill", "follower:1")
	refusal := s.fails(1, admin.NotUpgraded, "upgrade finalize").Error.Detail
	s.check(strings.Contains(refusal, "follower:1 cannot be reached"), refusal)
	s.do("start", "follower:1")
	s.untilReady("follower:1")

	s.cutPowerAtConversion(deploy.Sequencer, "upgrade finalize")
	s.run("upgrade finalize")
	load.flows()
	s.cutPowerAtConversion(deploy.Follower, "appoint")
	s.run("appoint")
	s.untilOrdersRun()
	s.check(s.chainState().Mandate.Epoch == 1, "a second appointment")
	for _, name := range backedUp { // a directory from before the upgrade converts again
		s.do("restore", name)
		s.do("start", name)
		s.wantRoot(s.api(name))
	}
	load.carriesOn()
	load.finish()
}
