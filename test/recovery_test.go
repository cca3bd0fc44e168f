package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// manyElections is how long a test watches for something that must not happen.
const manyElections = 3 * time.Second

// forEachGroup runs a drill on the base nodes and on the sequencer's replicas, under payments.
func forEachGroup(t *testing.T, drill func(w *world, load *traffic, role string)) {
	t.Parallel()
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		t.Run(role, func(t *testing.T) {
			w := newWorld(t, devnet.Config{SnapshotAfterBytes: frequentSnapshots})
			load := w.startTraffic()
			drill(w, load, role)
			load.carriesOn()
			load.finish()
		})
	}
}

// carriesOn waits until both groups have done some more work.
func (load *traffic) carriesOn() {
	load.w.Helper()
	load.flows()
	load.w.waitBlocks(10)
}

// group returns the names of a role's leader and of its two followers.
func (w *world) group(role string) (leader, second, third string) {
	w.Helper()
	leader, err := w.net.Leader(w.ctx, role)
	w.must(err)
	_, number := splitName(leader)
	return leader, fmt.Sprint(role, ":", (number+1)%3), fmt.Sprint(role, ":", (number+2)%3)
}

func (w *world) wantNoLeaderAmong(names ...string) {
	w.Helper()
	for end := time.Now().Add(manyElections); time.Now().Before(end); time.Sleep(pollEvery) {
		for _, name := range names {
			if w.describe(name).GetReplica().GetLeading() {
				w.Fatalf("P8: %s leads, though only the member that is down is sure to have everything", name)
			}
		}
	}
}

// The leader and one follower commit without the third. Then the leader dies, and
// that follower loses what it knew. The two that are left are a majority.
func TestABadDiskWaitsForTheLeaderThatIsDown(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"restore", "wipe"} {
		t.Run(loss, func(t *testing.T) {
			forEachGroup(t, func(w *world, load *traffic, role string) {
				w.do("backup", role)
				_, _, absent := w.group(role)
				w.do("isolate", absent)
				load.carriesOn()
				leader, forgetful, other := w.group(role)
				if forgetful == absent {
					forgetful = other
				}
				known := w.tip()
				w.do("kill", leader)
				w.do(loss, forgetful)
				w.do("start", forgetful)
				w.do("heal", absent)
				w.untilSays(forgetful, "to answer the restart poll")
				w.wantNoLeaderAmong(forgetful, absent)

				w.do("start", leader)
				if kept, err := w.base.Header(w.ctx, known.Height); err != nil || kept != known {
					w.Fatalf("P8: block %d has been lost: %v", known.Height, err)
				}
			})
		})
	}
}

// Questions are put to the old leader while it is away, so that they are the
// first thing that it finds when it wakes, ahead of the news that it was deposed.
func TestADeposedLeaderServesNothingStale(t *testing.T) {
	t.Parallel()
	for _, drill := range [][2]string{{"pause", "resume"}, {"isolate", "heal"}} {
		t.Run(drill[0], func(t *testing.T) {
			forEachGroup(t, func(w *world, load *traffic, role string) {
				leader, _, _ := w.group(role)
				ask, current := w.askOnly(leader)
				ask(w.ctx) // which opens the connection
				w.do(drill[0], leader)
				load.carriesOn()
				atLeast := current()
				answers := make(chan uint64, 16)
				ctx, cancel := context.WithTimeout(w.ctx, 2*manyElections)
				defer cancel()
				for range cap(answers) {
					go func() { answers <- ask(ctx) }()
				}
				load.flows()
				w.do(drill[1], leader)
				for range cap(answers) {
					if answer := <-answers; answer != 0 && answer < atLeast {
						w.Errorf("P8: %s answered %d when the truth had reached %d", leader, answer, atLeast)
					}
				}
			})
		})
	}
}

// askOnly returns two ways to learn a number that only grows: from one node alone,
// with 0 for no answer, and from the cluster.
func (w *world) askOnly(name string) (ask func(context.Context) uint64, current func() uint64) {
	if role, _ := splitName(name); role == deploy.Base {
		only := client.NewBase([]string{w.api(name)})
		w.Cleanup(only.Close)
		return func(ctx context.Context) uint64 {
			_, tip, _ := only.Chain(ctx)
			return uint64(tip.Height)
		}, func() uint64 { return uint64(w.tip().Height) }
	}
	only := w.asGateway(name)
	query := &kestrelv1.QueryRequest{Question: &kestrelv1.QueryRequest_Account{Account: &kestrelv1.GetConfirmedAccountRequest{Key: w.metro.Key().String()}}}
	return func(ctx context.Context) uint64 {
			answer, _ := only.Query(ctx, query)
			return answer.GetAccount().GetBalance()
		}, func() uint64 {
			balance, _, err := w.gate.Account(w.ctx, w.metro.Key())
			w.must(err)
			return uint64(balance)
		}
}

// A gateway can still reach the leader, and the other replicas cannot.
func TestALeaderWithoutItsPeersConfirmsNothing(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.tap(w.sign(protocol.KindPay, w.alice, w.metro, 1))
	_, second, third := w.group(deploy.Sequencer)
	w.do("pause", second)
	w.do("pause", third)
	payment := w.sign(protocol.KindPay, w.alice, w.metro, 2)
	ctx, cancel := context.WithTimeout(w.ctx, manyElections)
	defer cancel()
	if _, err := w.gate.Tap(ctx, payment.bytes); err == nil || protocol.CodeOf(err).Class() == protocol.Refused {
		t.Fatalf("P7: with one replica of three, a tap got %v", err)
	}
	w.do("resume", deploy.Sequencer)
	w.tap(payment)
	w.final(payment)
	w.wantFinal(w.metro, startRollup+3)
}

// What was confirmed and not yet posted may be lost here, which P7 allows. What was posted may not.
func TestTheSequencerRebuildsFromTheBaseChain(t *testing.T) {
	t.Parallel()
	for name, losses := range map[string][3]string{
		"empty": {"wipe", "wipe", "wipe"}, "old": {"restore", "restore", "restore"}, "mixed": {"wipe", "restore", "wipe"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, devnet.Config{SnapshotAfterBytes: frequentSnapshots})
			final := w.sign(protocol.KindPay, w.alice, w.metro, 1)
			w.tap(final)
			w.do("backup", deploy.Sequencer)
			forgotten := w.sign(protocol.KindPay, w.alice, w.metro, 10)
			w.tap(forgotten)
			w.final(final, forgotten)
			posted := w.sign(protocol.KindPay, w.bob, w.metro, startRollup)
			position := w.tap(posted)
			w.until("the payment to be posted", func() bool {
				status, err := w.follower.Status(w.ctx, posted.id)
				return err == nil && status.Receipts[0].Stage >= kestrelv1.Stage_STAGE_POSTED
			})

			w.do("kill", deploy.Sequencer)
			for number, loss := range losses {
				w.do(loss, fmt.Sprint("sequencer:", number))
			}
			w.do("start", deploy.Sequencer)
			_, err := w.gate.Tap(w.ctx, w.sign(protocol.KindPay, w.bob, w.metro, 1).bytes)
			w.wantCode("spending again what a posted batch has spent", err, protocol.InsufficientFunds)
			if again := w.tap(posted); again != position {
				t.Errorf("a posted payment was confirmed at position %d, and now at %d", position, again)
			}
			later := w.sign(protocol.KindPay, w.alice, w.metro, 100)
			w.tap(later)
			w.final(posted, later)
			w.wantFinal(w.metro, 2*startRollup+111)
		})
	}
}

func TestAFollowerWithAnOldDiskSaysThatItIsBehind(t *testing.T) {
	w := newWorld(t, devnet.Config{Followers: 1})
	const name = "follower:0"
	w.waitBlocks(protocol.FinalityDepth + 10)
	w.do("kill", name)
	node := w.startByHand(name)
	w.untilReady(name)
	node.stop() // which leaves a checkpoint on the disk
	w.do("backup", name)
	w.do("start", name)
	w.final(w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 7)))

	w.do("restore", name)
	w.do("pause", deploy.Base)
	w.do("start", name)
	w.untilSays(name, "has not reached the base chain")
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	if account, err := w.follower.Account(ctx, w.metro.Key(), nil); err == nil {
		t.Fatalf("P8: a follower that cannot know how old it is answered %v", account)
	}
	w.do("resume", deploy.Base)
	account, err := w.follower.Account(w.ctx, w.metro.Key(), nil)
	w.must(err)
	if protocol.Amount(account.GetFinal().GetBalance()) != startRollup+7 {
		t.Fatalf("P8: its first answer is stale: %v", account)
	}
}

// Each node is asked to end, as for an upgrade, and the next waits until it is back.
func TestARollingRestartLosesNothing(t *testing.T) {
	w := newWorld(t, devnet.Config{SnapshotAfterBytes: frequentSnapshots})
	w.do("kill", "all")
	var names []string
	var nodes []*byHand
	for _, node := range w.net.Nodes() {
		names = append(names, node.Name)
		nodes = append(nodes, w.startByHand(node.Name))
	}
	w.untilReady(names...)
	load := w.startTraffic()
	for i, name := range slices.Backward(names) {
		nodes[i].stop()
		load.carriesOn()
		w.startByHand(name)
		w.untilReady(name)
	}
	load.finish()
	for _, name := range []string{"base:0", "base:1", "base:2", "sequencer:0", "sequencer:1", "sequencer:2", "follower:0", "follower:1"} {
		w.wantRoot(w.api(name))
	}
}
