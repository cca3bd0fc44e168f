package base

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrDiverged marks the end of a node whose blocks or roots are not the group's.
var ErrDiverged = errors.New("this node's chain differs from the group's")

// agreementTimeout is how long a call or the miner waits for the members to agree. They take milliseconds.
const agreementTimeout = 2 * time.Second

// agreement is how far a majority of the members have computed the same chain. Raft gives them the
// same commands, but not the same results, so each attests to its own in the log. This follows from
// the log alone, and so is the same on a node that has gone wrong. It never changes.
//
// Invariant: no tip is above a ceiling that the log had reached before it. So a block is final only once
// it and its roots are agreed, and a node that differed has halted by then. The first majority in the
// log binds, whoever leads and whatever a member says later. journal/bugs/A2 has the argument.
type agreement struct {
	blocks   tally // of headers' hashes, on the tip's fork
	roots    tally // of settlement's results
	replaced chan struct{}
}

// tally counts the members' votes on a series of hashes, one for each height.
type tally struct {
	agreed protocol.Height
	votes  []vote // each member's latest, in the order of their IDs
}

type vote struct {
	member raft.ID
	hashRun
}

// hashRun is the hashes of consecutive heights.
type hashRun struct {
	first  protocol.Height
	hashes []protocol.Hash
}

func (r hashRun) at(height protocol.Height) (hash protocol.Hash, found bool) {
	if height < r.first || height-r.first >= protocol.Height(len(r.hashes)) {
		return protocol.Hash{}, false
	}
	return r.hashes[height-r.first], true
}

// with returns the tally after a vote, and the hashes from low to high that it has made agreed.
func (t tally) with(cast vote, members []raft.ID, low, high protocol.Height) (tally, hashRun) {
	t.votes = slices.DeleteFunc(slices.Clone(t.votes), func(v vote) bool {
		return v.member == cast.member || !slices.Contains(members, v.member)
	})
	t.votes = append(t.votes, cast)
	slices.SortFunc(t.votes, func(a, b vote) int { return cmp.Compare(a.member, b.member) })
	decided := hashRun{first: max(t.agreed+1, low)}
	for height := decided.first; height <= high; height++ {
		hash, found := t.majority(height, len(members))
		if !found {
			break
		}
		decided.hashes = append(decided.hashes, hash)
		t.agreed = height
	}
	return t, decided
}

func (t tally) majority(height protocol.Height, members int) (hash protocol.Hash, found bool) {
	counts := map[protocol.Hash]int{}
	for _, v := range t.votes {
		if hash, voted := v.at(height); voted {
			counts[hash]++
			if 2*counts[hash] > members {
				return hash, true
			}
		}
	}
	return protocol.Hash{}, false
}

// dispute names two members who differ about something that no majority has decided, if any do.
func (t tally) dispute(subject string) string {
	for i, one := range t.votes {
		for _, other := range t.votes[:i] {
			for height := max(t.agreed+1, one.first, other.first); ; height++ {
				first, inFirst := one.at(height)
				second, inSecond := other.at(height)
				if !inFirst || !inSecond {
					break
				}
				if first != second {
					return fmt.Sprintf("members %d and %d differ about %s %d, and no majority has decided it", other.member, one.member, subject, height)
				}
			}
		}
	}
	return ""
}

// dispute says why no member can be sure that its chain is the group's, or nothing.
func (a *agreement) dispute() string {
	return cmp.Or(a.blocks.dispute("block"), a.roots.dispute("the roots after block"))
}

// ceiling returns the greatest height that the tip may have.
func (a *agreement) ceiling(depths *protocol.Depths) protocol.Height {
	return min(a.blocks.agreed+depths.Reorg, a.roots.agreed+depths.Finality)
}

func (m *machine) publishAgreement(blocks, roots tally) {
	if old := m.agreement.Swap(&agreement{blocks: blocks, roots: roots, replaced: make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// attest counts a member's results, and fails if that decides against this node's.
func (m *machine) attest(c attestCommand) error {
	if c.fence {
		m.fence = m.view.Load().tip.Height
	}
	if !slices.Contains(c.members, c.member) {
		return nil
	}
	v := m.view.Load()
	m.disks.note(c, v.tip.Height)
	before := m.agreement.Load()
	blocks := before.blocks
	if c.fork == v.tip.Fork { // otherwise a reorg came between, and the member will attest again
		var decided hashRun
		// A header's hash covers its ancestors, so those below the fixed block need no votes.
		blocks, decided = blocks.with(vote{member: c.member, hashRun: c.blocks}, c.members, v.fixed.Height, v.tip.Height)
		for i, hash := range decided.hashes {
			height := decided.first + protocol.Height(i)
			if own := v.hash(height); own != hash {
				return fmt.Errorf("%w: most members made block %d as %v, and this node made it as %v", ErrDiverged, height, hash, own)
			}
		}
	}
	roots, decided := before.roots.with(vote{member: c.member, hashRun: c.roots}, c.members, 0, v.fixed.Height)
	for i, hash := range decided.hashes {
		if err := m.settler.expect(decided.first+protocol.Height(i), hash); err != nil {
			return err
		}
	}
	m.publishAgreement(blocks, roots)
	return nil
}

// forgetVotesAbove follows a reorg that has kept the blocks up to a height.
func (m *machine) forgetVotesAbove(kept protocol.Height) {
	before := m.agreement.Load()
	m.publishAgreement(tally{agreed: min(before.blocks.agreed, kept)}, before.roots)
}

// awaitCeiling returns a ceiling that is at least height, once there is one and nothing is in dispute.
func (m *machine) awaitCeiling(ctx context.Context, height protocol.Height) (ceiling protocol.Height, err error) {
	err = m.awaitAgreement(ctx, func(a *agreement) bool {
		ceiling = a.ceiling(&m.genesis.Params.Depths)
		return height <= ceiling
	})
	return ceiling, err
}

// agreedView returns the newest view, once its fixed blocks are agreed and nothing is in dispute.
// A deep reorg that also grows the chain fixes blocks as it makes them, before anyone can attest to them.
func (m *machine) agreedView(ctx context.Context) (*view, error) {
	for {
		v := m.view.Load()
		fixed := v.fixed.Height
		if a := m.agreement.Load(); fixed <= a.blocks.agreed && a.dispute() == "" {
			return v, nil
		}
		endTurn(ctx)
		if err := m.awaitAgreement(ctx, func(a *agreement) bool { return fixed <= a.blocks.agreed }); err != nil {
			return nil, err
		}
	}
}

// newestAgreed returns the newest block of a view that this node has executed, and whose roots are agreed.
// What it has made of later ones may be its own mistake, so it tells no client.
func (m *machine) newestAgreed(v *view) protocol.Height {
	return min(m.settler.progress.Load().newest().Height, v.fixed.Height, m.agreement.Load().roots.agreed)
}

// agreedResult returns the result of that block, or the one that the tip makes final if that is newer.
func (m *machine) agreedResult(v *view) protocol.Commitment {
	if result, err := m.settler.commitment(m.newestAgreed(v)); err == nil && result.Height > v.tip.Settled.Height {
		return result
	}
	return v.tip.Settled
}

// awaitAgreement fails with the reason, which is an answer to a client, if it has to wait for long.
func (m *machine) awaitAgreement(ctx context.Context, suffices func(*agreement) bool) error {
	deadline := time.Now().Add(agreementTimeout)
	for {
		a := m.agreement.Load()
		dispute := a.dispute()
		if dispute == "" && suffices(a) {
			return nil
		}
		select {
		case <-a.replaced:
			continue
		case <-m.running.Done():
			return errStopping
		case <-ctx.Done():
		case <-time.After(time.Until(deadline)):
		}
		if dispute != "" {
			return protocol.Unavailable.With("%s", dispute)
		}
		return protocol.Unavailable.With("most members have yet to compute the blocks after %d, or the roots after %d", a.blocks.agreed, a.roots.agreed)
	}
}

// memberMachine is the machine as Raft is given it. A snapshot is finished only once its blocks and roots
// are agreed. Until then the log stays, and so a member that was away computes them, and does not copy
// them from a leader that differs, only to vote with it.
type memberMachine struct{ *machine }

func (m memberMachine) Snapshot() func(io.Writer) error {
	v := m.view.Load()
	tip := v.tip.Height
	fixed := v.fixed.Height
	write := m.machine.Snapshot()
	return func(out io.Writer) error {
		if err := write(out); err != nil {
			return err
		}
		for a := m.agreement.Load(); a.blocks.agreed < tip || a.roots.agreed < fixed; a = m.agreement.Load() {
			select {
			case <-a.replaced:
			case <-time.After(raftHeartbeat):
			}
			// Raft waits for this function when it stops, and says so by failing every write.
			if _, err := out.Write(nil); err != nil {
				return fmt.Errorf("waiting for the members to agree on block %d: %w", tip, err)
			}
		}
		return nil
	}
}
