package test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Two base disks of three are lost, and the third node had been cut off. The runbook says that the
// nodes then wait for a vouch. They do if both machines come back at their old addresses. If one is
// replaced, its lost disk is not counted as empty, and the stale survivor replaces final blocks.
func TestReplacingOneOfTwoLostBaseMachinesStillNeedsAVouch(t *testing.T) {
	w := newWorld(t, devnet.Config{}, deploy.Base)
	w.do("isolate", "base:2")
	height := w.post(w.sign(protocol.KindTransfer, w.alice, w.bob, 5).bytes)
	w.waitBlocks(protocol.FinalityDepth + 10)
	final, err := w.base.Header(w.ctx, height)
	w.must(err)

	w.do("wipe", "base:0")
	w.do("wipe", "base:1")
	w.do("heal", "base:2")
	w.do("start", "base:1")
	newcomer := w.enlist(deploy.Base)
	w.startByHand(newcomer)
	w.untilSays("base:1", "to answer the restart poll")
	w.untilSays(newcomer, "to answer the restart poll")

	ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
	defer cancel()
	for ctx.Err() == nil { // "If the command says to try again, run it again."
		replace := exec.CommandContext(ctx, devnettest.Binary(t), "members", "--dir", w.net.File().Dir(), "replace", "base:0", newcomer)
		if replace.Run() == nil {
			w.until("the chain to grow again", func() bool { return w.tip().Height > height+protocol.FinalityDepth })
			now, err := w.base.Header(w.ctx, height)
			w.must(err)
			t.Fatalf("with nobody vouching, final block %d went from %.8s to %.8s", height, final.Hash().String(), now.Hash().String())
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// retireTwoBaseMachines loses two of three, and takes the first steps of "Replace a machine" for both.
func retireTwoBaseMachines(t *testing.T) (*site, protocol.Header) {
	s := newSite(t)
	s.waitBlocks(3)
	tip := s.tip()
	s.until("base:2 to have the tip", func() bool { return s.describe("base:2").GetHeight() >= uint64(tip.Height) })
	s.kill(s.named(deploy.Base)...)
	s.empty("base:0", "base:1")
	s.retire("base:0")
	s.retire("base:1")
	s.list("base:3")
	s.list("base:4")
	s.sendOut()
	return s, tip
}

func TestRunbookTooManyBaseMachinesWereRetired(t *testing.T) {
	s, tip := retireTwoBaseMachines(t)
	s.boot("base:3", "base:4") // N337: these have read that base:1 is revoked
	s.untilSays("base:3", "to answer the restart poll")
	s.untilSays("base:4", "to answer the restart poll")
	s.unretire("base:1")
	s.sendOut()
	s.stop("base:3", "base:4")

	s.boot("base:1", "base:2", "base:3", "base:4") // the last is listed, and so awaited
	for _, name := range []string{"base:1", "base:2", "base:3"} {
		s.untilSays(name, "is base:0")
	}
	s.until("base:1 to ask for a vouch", func() bool {
		s.members("excuse", "base:0")
		return strings.Contains(s.describe("base:1").GetNotReady(), "vouch for it")
	})
	s.members("vouch", "base:2")
	s.members("replace", "base:0", "base:3")
	s.until("the chain to grow on the new machine", func() bool { return s.describe("base:3").GetHeight() > uint64(tip.Height)+20 })
}

func (s *site) unretire(name string) {
	s.entries[name] = strings.TrimSuffix(s.entries[name], "retired = true\n")
	file := s.net.File()
	file.Revoked = slices.DeleteFunc(file.Revoked, func(other string) bool { return other == name })
	encoded, err := json.Marshal(file)
	s.must(err)
	s.must(os.WriteFile(filepath.Join(file.Dir(), deploy.FileName), encoded, 0o644))
}

// The addresses of the two lost machines are gone with them, so neither can come back under its number.
func TestTheSurvivorOfTwoBaseMachinesThatAreGoneGetsAMajorityAgain(t *testing.T) {
	s, tip := retireTwoBaseMachines(t)
	s.boot("base:2")
	s.untilSays("base:2", "to answer the restart poll")
	s.members("vouch", "base:2")
	s.untilSays("base:2", "no leader is known")
	s.kill("base:2")
	wantExit(s.ctx, t, 1, protocol.Forbidden, "base", "--dir", s.folder("base:4"), "--regroup") // it is empty
	wantExit(s.ctx, t, 0, "", "base", "--dir", s.folder("base:2"), "--regroup")
	s.boot("base:2", "base:3", "base:4")
	for _, newcomer := range []string{"base:3", "base:4"} {
		s.members("add", newcomer)
		s.untilReady(newcomer)
	}
	s.kill("base:2")
	now := uint64(0)
	s.until("base:3 to answer", func() bool {
		now = s.describe("base:3").GetHeight()
		return now >= uint64(tip.Height)
	})
	s.until("the chain to grow on the new machines", func() bool { return s.describe("base:4").GetHeight() > now+uint64(protocol.FinalityDepth) })
	s.wantWholeArchive("base:4")
	kept, err := s.base.Header(s.ctx, tip.Height)
	s.must(err)
	if kept != tip {
		t.Errorf("block %d has been replaced", tip.Height)
	}
}
