package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// stallTime, and a few blocks, without a new one shows that the faults have
	// left the base chain unable to go on.
	stallTime = 3 * time.Second
	// questionsAtOnce bounds the calls that ask about confirmations, and questionTime each.
	questionsAtOnce = 64
	questionTime    = 5 * time.Second
	// readersAtOnce ask for base balances, each for keysPerReader of them.
	readersAtOnce, keysPerReader = 6, 1 << 16
	// falseRests is how often the chain may come to rest and then stir again.
	falseRests = 16
)

var (
	errRestless = errors.New("somebody keeps moving money on this chain")
	errRetired  = errors.New("the node has been retired")
)

// findings is what the load generator learned from the nodes at the end of a run.
type findings struct {
	complete      bool // the chain came to rest with every answer in
	circumstances audit.Circumstances
	rollup, base  []protocol.Amount
	fees          protocol.Amount // the fee account's base balance
	rootsHeight   protocol.Height
	roots         map[string]string
	retired       []string

	usageBefore, usageAfter map[string]devnet.Usage
}

// conclude waits for every outcome, and then reads the final state from the nodes.
func (r *run) conclude(ctx context.Context) (found findings, err error) {
	// An audit that is behind could take the blocks from before the load for a chain at rest.
	r.enter("auditing")
	_, tip := r.headerLog.leader()
	for beat := (stallDetector{}); ; {
		audited := r.Auditor.Status().Tip.Height
		if audited >= tip.Height || beat.silence(audited) > stallTime || !await.Sleep(ctx, pollInterval) {
			break // if it is the base chain that has stopped, awaitRest mends that
		}
	}
	for range falseRests {
		r.enter("waiting for finality")
		rest, err := r.awaitOutcomes(ctx, &found.circumstances)
		found.usageAfter = r.usage()
		found.complete = err == nil
		if err != nil {
			return found, err
		}
		r.claimer.giveUp()

		r.enter("reading the final state")
		if err := r.readState(ctx, rest.Tip.Settled.Height, &found); err != nil {
			return found, err
		}
		// Another load generator may have moved money meanwhile.
		if err := r.catchUp(ctx); err != nil {
			return found, err
		}
		if r.Auditor.Status().Busy == rest.Busy {
			r.Auditor.CheckBalances(found.rollup, found.base, found.fees)
			return found, nil
		}
	}
	return found, errRestless
}

// catchUp waits until the auditor has every block that there is now.
func (r *run) catchUp(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	_, tip, err := r.Base.Chain(asking)
	if err != nil {
		return fmt.Errorf("asking the base chain for its tip: %w", err)
	}
	return r.awaitHeight(ctx, tip.Height)
}

// awaitOutcomes returns once the chain is at rest, and each confirmation is
// final or it is clear that it never will be.
func (r *run) awaitOutcomes(ctx context.Context, circumstances *audit.Circumstances) (audit.Status, error) {
	for range falseRests {
		rest, err := r.awaitRest(ctx, 0)
		if err != nil {
			return rest, err
		}
		var unkept []int
		var unanswered bool
		r.Auditor.Inspect(func(*protocol.Header) {
			unkept = r.History.Unkept()
			unanswered = r.History.Unanswered()
		})
		if len(unkept) == 0 && !unanswered {
			return rest, nil
		}
		// The sequencer may yet post them. Give it the time that finality would take,
		// and then as long again as it would need to come back, if it can.
		for deadline := time.Now().Add(r.Timeout); ; {
			later, err := r.awaitRest(ctx, max(rest.Tip.Height+protocol.FinalityDepth, r.Auditor.Status().Tip.Height+1))
			if err != nil {
				return later, err
			}
			if later.Busy != rest.Busy {
				break
			}
			if r.inquire(ctx, unkept, circumstances) || time.Now().After(deadline) {
				return later, nil
			}
			await.Sleep(ctx, progressInterval)
		}
	}
	return audit.Status{}, errRestless
}

// awaitRest returns once every row has its answer, all that is on the chain is
// final, and the chain has reached a height.
func (r *run) awaitRest(ctx context.Context, height protocol.Height) (audit.Status, error) {
	// The longest road is a forced burn's: its deadline, finality, its claim, finality again.
	longestRoad := 2 * (r.workload.Deadline + 2*protocol.FinalityDepth)
	var beat stallDetector
	var answered int64
	lastAnswer := stallDetector{r.Auditor.Status().Tip.Height, time.Now()}
	for healed := false; ; await.Sleep(ctx, pollInterval) {
		status := r.Auditor.Status()
		if status.AtRest() && status.Tip.Height >= height && r.tapping.Load() == 0 {
			r.claimer.flush(ctx)
			if r.poster.open.Load() == 0 && r.Auditor.Status().Busy == status.Busy {
				return status, nil
			}
		}
		// Blocks that came early before the last taps were posted would count as the sequencer's lag.
		if status.Tip.Height >= lastAnswer.height+levelPostLag {
			r.hurry(ctx)
		}
		silence := beat.silence(status.Tip.Height)
		if err := r.checkPulse(ctx, silence); err != nil {
			return status, err
		}
		if !healed && silence > stallTime+3*r.workload.BlockTime() {
			r.heal(ctx, deploy.Base)
			healed = true
		}
		if now := r.answered.Load(); now != answered {
			answered = now
			lastAnswer = stallDetector{status.Tip.Height, time.Now()}
		}
		if status.Tip.Height > lastAnswer.height+longestRoad && time.Since(lastAnswer.since) > 2*r.Timeout {
			return status, fmt.Errorf("%d blocks after the last answer, %d rows for the base chain are open or money still moves", longestRoad, r.poster.open.Load())
		}
	}
}

// hurry makes the next block now, if the run mines to finality and every tap has its answer.
func (r *run) hurry(ctx context.Context) {
	if r.MineToFinality && r.tapping.Load() == 0 {
		ctx, cancel := context.WithTimeout(ctx, stallTime)
		defer cancel()
		_, _ = r.Base.Mine(ctx, r.Auditor.Status().Tip.Height+1) // or else the block comes in its own time
	}
}

// inquire asks the operator about confirmations that are not on the chain, and
// reports whether there is no more to wait for.
func (r *run) inquire(ctx context.Context, rows []int, c *audit.Circumstances) bool {
	if 2*len(r.reachable(deploy.Sequencer)) <= len(r.File.Sequencers) {
		c.OperatorGone = true
		return true
	}
	if c.Dropped == nil {
		c.Dropped = map[int]bool{}
	}
	gate := client.NewGate(r.File.Gateways, r.File.Trust(deploy.Gateway))
	defer gate.Close()
	var mu sync.Mutex
	explained := true
	_, lostUs := r.disksLostUs()
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(questionsAtOnce)
	r.Auditor.Inspect(func(*protocol.Header) {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row int) bool {
			if r.History.ShowsDrop(row) {
				c.Dropped[row] = true
			}
			return r.History.ShowsDrop(row)
		})
	})
	for _, row := range rows {
		if ctx.Err() != nil {
			break
		}
		questions.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, questionTime)
			defer cancel()
			request := signedRequest(r.History, row)
			status, err := gate.Confirmation(ctx, request.ID(r.History.Genesis.Chain))
			unknown := errors.Is(err, protocol.NotFound)
			if err != nil && !unknown {
				return fmt.Errorf("asking about the confirmation of row %d: %w", row, err)
			}
			mu.Lock()
			defer mu.Unlock()
			c.Dropped[row] = status.Dropped != ""
			explained = explained && (c.Dropped[row] && !status.Provisional || unknown && lostUs > 0)
			return nil
		})
	}
	silent := questions.Wait() != nil
	c.OperatorGone = silent && !r.whole(deploy.Sequencer, deploy.Gateway)
	return explained && !silent
}

// readState has each node catch up to a height, and reads roots and balances.
func (r *run) readState(ctx context.Context, height protocol.Height, found *findings) error {
	if len(r.reachable(deploy.Follower)) == 0 {
		r.heal(ctx, deploy.Follower)
	}
	all, err := r.readMembership()
	if err != nil {
		return err
	}
	nodes := all.nodes
	roots := make([]string, len(nodes))
	errs := make([]error, len(nodes))
	var surveys sync.WaitGroup
	for i, node := range nodes {
		surveys.Go(func() { roots[i], errs[i] = r.survey(ctx, all, node, height) })
	}
	surveys.Wait()

	found.rootsHeight = height
	found.roots = map[string]string{}
	found.retired = nil
	var followers []string
	for i, node := range nodes {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(errs[i], errRetired):
			found.retired = append(found.retired, node.Name)
		case errs[i] != nil && r.mustServe(node):
			r.Auditor.Violate(audit.Faults, "%s has all that it needs, and has not caught up: %v", node.Name, errs[i])
		case errs[i] == nil && roots[i] != "":
			found.roots[node.Name] = roots[i]
			if node.Role == deploy.Follower {
				followers = append(followers, node.API)
			}
		}
	}
	var readers errgroup.Group
	readers.Go(func() error { return r.readRollup(ctx, followers, found) })
	readers.Go(func() error { return r.readBase(ctx, found) })
	return readers.Wait()
}

// mustServe reports whether a node has no excuse. A replica that has been
// restarted waits for every peer, and a gateway needs the sequencer.
func (r *run) mustServe(node devnet.Node) bool {
	switch node.Role {
	case deploy.Follower:
		return true
	case deploy.Gateway:
		return r.whole(deploy.Sequencer)
	}
	return r.whole(node.Role)
}

// survey waits for as long as a node gets closer to a height, and returns its
// state root if it computes one. No money has moved since, so the root of any
// later height is the root of that one.
func (r *run) survey(ctx context.Context, all finalMembership, node devnet.Node, height protocol.Height) (string, error) {
	timeout := stallTime
	if r.mustServe(node) {
		timeout = 2 * r.Timeout
	}
	for beat := (stallDetector{}); ; await.Sleep(ctx, pollInterval) {
		d := r.probe(ctx, node)
		final := protocol.Height(d.GetFinalHeight())
		stuck := beat.silence(min(final, height))
		switch ready := d != nil && d.NotReady == ""; {
		case ready && node.Role == deploy.Gateway:
			return "", nil
		case ready && d.StateRoot != "" && final >= height:
			return d.StateRoot, r.checkRoot(ctx, node.Name, d)
		case stuck > stallTime && r.retired(ctx, all, node):
			return "", cmp.Or(r.checkRoot(ctx, node.Name, d), errRetired) // it may stay behind, but not be wrong
		case stuck > timeout || ctx.Err() != nil:
			return "", fmt.Errorf("it is final at height %d of %d, and says %q", final, height, d.GetNotReady())
		case ready && node.Role == deploy.Sequencer:
			r.hurry(ctx) // a replica's height is its last final batch's, and blocks that were hurried may have had none
		}
	}
}

// checkRoot has the auditor judge the root that a node gave, if it gave one.
func (r *run) checkRoot(ctx context.Context, name string, d *kestrelv1.GetNodeResponse) error {
	final := protocol.Height(d.GetFinalHeight())
	err := r.awaitHeight(ctx, final+protocol.MaxReorgDepth)
	if err == nil && d.GetStateRoot() != "" {
		r.Auditor.CheckRoot(name, final, d.StateRoot)
	}
	return err
}

func (r *run) readRollup(ctx context.Context, followers []string, found *findings) error {
	if len(followers) == 0 {
		return errors.New("no follower can give the final balances")
	}
	ctx, cancel := context.WithTimeout(ctx, 4*r.Timeout)
	defer cancel()
	follower := client.NewFollower(followers, r.File.Trust(deploy.Follower))
	defer follower.Close()
	balances := make([]protocol.Amount, r.workload.Slots())
	slots := r.History.Opened.BaseDirectory()
	readers, ctx := errgroup.WithContext(ctx)
	part := uint64(max(len(balances)/readersAtOnce+1, keysPerReader))
	for first := uint64(0); first < uint64(len(balances)); first += part {
		end := first + part
		if end >= uint64(len(balances)) {
			end = math.MaxUint64 // outsiders may have opened accounts too
		}
		readers.Go(func() error {
			return listAccounts(ctx, follower, first, end, func(key protocol.Key, balance protocol.Amount) {
				if slot, ours := slots.Find(&key); ours {
					balances[slot] = balance
				}
			})
		})
	}
	if err := readers.Wait(); err != nil {
		return fmt.Errorf("reading balances from a follower: %w", err)
	}
	found.rollup = balances
	return nil
}

// listAccounts visits those of the accounts from one index up to another that exist.
func listAccounts(ctx context.Context, follower *client.Follower, next, end uint64, visit func(protocol.Key, protocol.Amount)) error {
	for next < end {
		count, _, err := follower.AccountsFrom(ctx, next, func(key protocol.Key, balance protocol.Amount) {
			if next < end {
				visit(key, balance)
			}
			next++
		})
		if err != nil {
			return fmt.Errorf("from account %d on: %w", next, err)
		}
		if count == 0 {
			break
		}
	}
	return nil
}

func (r *run) readBase(ctx context.Context, found *findings) error {
	ctx, cancel := context.WithTimeout(ctx, 4*r.Timeout)
	defer cancel()
	keys := r.History.Opened.Keys
	balances := make([]protocol.Amount, len(keys))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(readersAtOnce)
	for first := 0; first < len(keys); first += keysPerReader {
		readers.Go(func() error {
			accounts, err := r.Base.Accounts(ctx, keys[first:min(first+keysPerReader, len(keys))]...)
			if err != nil {
				return fmt.Errorf("reading base balances from account %d on: %w", first, err)
			}
			for i, account := range accounts {
				balances[first+i] = account.Balance
			}
			return nil
		})
	}
	readers.Go(func() error {
		fees := &r.History.Genesis.Params.Fees
		if !fees.Charged() { // so there may be no such account
			return nil
		}
		accounts, err := r.Base.Accounts(ctx, fees.Account)
		if err != nil {
			return fmt.Errorf("reading the fee account: %w", err)
		}
		for _, account := range accounts {
			found.fees = account.Balance
		}
		return nil
	})
	if err := readers.Wait(); err != nil {
		return fmt.Errorf("reading balances from the base chain: %w", err)
	}
	found.base = balances
	return nil
}
