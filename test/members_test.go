package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
)

// enlist appends a machine at new addresses to the cluster file, and returns its name.
func (w *world) enlist(role string) string {
	w.Helper()
	file, err := deploy.Load(w.net.File().Dir())
	w.must(err)
	addresses, err := w.net.SpareAddresses(2)
	w.must(err)
	group := map[string]*[]deploy.Replica{deploy.Base: &file.Base, deploy.Sequencer: &file.Sequencers}[role]
	*group = append(*group, deploy.Replica{API: addresses[0], Peer: addresses[1]})
	encoded, err := json.Marshal(file)
	w.must(err)
	w.must(os.WriteFile(filepath.Join(file.Dir(), deploy.FileName), encoded, 0o644))
	w.must(file.Certify(pki.Name{Role: role, Number: len(*group) - 1}))
	name := fmt.Sprint(role, ":", len(*group)-1)
	wantExit(w.ctx, w.T, 0, "", "certify", name, "--dir", file.Dir())
	return name
}

// In the end no address is left that the other nodes knew when they started.
func TestEveryMemberIsReplacedByAMachineAtANewAddress(t *testing.T) {
	forEachGroup(t, func(w *world, load *traffic, role string) {
		var newcomers, addresses []string
		for range 3 {
			newcomers = append(newcomers, w.enlist(role))
			addresses = append(addresses, w.api(newcomers[len(newcomers)-1]))
		}
		if role == deploy.Base {
			known := client.NewBase(append(w.net.File().BaseAPIs(), addresses...))
			w.Cleanup(known.Close)
			w.base = known
		}
		for number, newcomer := range newcomers {
			dead := fmt.Sprint(role, ":", number)
			w.do("wipe", dead)
			w.startByHand(newcomer)
			w.untilNewcomerWaits(newcomer)
			w.members("replace", dead, newcomer)
			w.untilReady(newcomer)
			w.members("lead", newcomer)
			load.carriesOn()
			if role == deploy.Base {
				w.wantWholeArchive(newcomer)
			}
		}
		for _, newcomer := range newcomers {
			if members := w.describe(newcomer).GetReplica().GetMembers(); len(members) != 3 || members[0].Id != 4 {
				w.Errorf("%s has the members %v", newcomer, members)
			}
		}
	})
}

func TestAGroupGrowsToFiveAndOutlivesTwo(t *testing.T) {
	forEachGroup(t, func(w *world, load *traffic, role string) {
		for range 2 {
			newcomer := w.enlist(role)
			w.startByHand(newcomer)
			w.members("add", newcomer)
			w.untilReady(newcomer)
		}
		w.members("list")
		w.members("lead", role+":0")
		w.do("kill", role+":0")
		w.do("kill", role+":1")
		load.carriesOn()
		w.members("remove", role+":0")
		w.members("remove", role+":1")
	})
}

// With one member dead, another that restarts waits, and the group with it.
func TestVouchingForADiskEndsTheWait(t *testing.T) {
	forEachGroup(t, func(w *world, load *traffic, role string) {
		dead, restarted, other := w.group(role)
		w.do("kill", dead)
		load.carriesOn()
		w.do("kill", restarted)
		w.do("start", restarted)
		w.untilSays(restarted, "to answer the restart poll")
		w.untilSays(other, "leader")
		w.wantNoLeaderAmong(restarted, other)
		w.members("vouch", restarted)
	})
}

func TestAChangeThatWouldDoHarmIsRefused(t *testing.T) {
	w := newWorld(t, devnet.Config{}, deploy.Base)
	refused := func(status int, why string, args ...string) {
		t.Helper()
		w.until(fmt.Sprint(args, " to be refused"), func() bool { // on a busy machine a node may be slow to answer
			command := exec.CommandContext(w.ctx, devnettest.Binary(t), append([]string{"members", "--dir", w.net.File().Dir()}, args...)...)
			began := time.Now()
			output, err := command.CombinedOutput()
			if err == nil && time.Since(began) < 2*time.Second { // so no node was taken for gone because it was slow
				t.Fatalf("%v was carried out: %s", args, output)
			}
			return command.ProcessState.ExitCode() == status && strings.Contains(string(output), why)
		})
	}
	refused(1, "base:1 still answers", "excuse", "base:1")
	w.do("kill", "base:2")
	refused(3, "no answer from base:2", "remove", "base:1")
	refused(3, "no answer from base:2, base:3", "add", w.enlist(deploy.Base))
	w.waitBlocks(3) // which it would not, had either been carried out
}

// A newcomer has no log yet, so with one member down the group would have to wait for it.
func TestANewcomerThatCannotVoteIsNotAdded(t *testing.T) {
	w := newWorld(t, devnet.Config{}, deploy.Base)
	w.do("kill", "base:2")
	newcomer := w.enlist(deploy.Base)
	w.startByHand(newcomer)
	w.untilNewcomerWaits(newcomer)
	w.until("the change to be refused", func() bool {
		output, err := exec.CommandContext(w.ctx, devnettest.Binary(t), "members", "--dir", w.net.File().Dir(), "add", newcomer).CombinedOutput()
		if err == nil {
			t.Fatalf("it was added: %s", output)
		}
		return strings.Contains(string(output), "first bring back or remove base:2")
	})
	w.waitBlocks(3)
}
