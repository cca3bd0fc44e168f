package scenario

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	searchMoves = flag.Int("search.moves", 3, "how many moves, other than mining, the exhaustive search makes after each opening")
	// More blocks reach more states. It is off because each multiplies the time. Raise it after changing a rule. Its
	// gain was not measured by itself (journal/decisions/013).
	searchBlocks = flag.Int("search.blocks", 0, "how many blocks further than usual the exhaustive search mines")
)

// An opening is a fixed start, which takes the search to where something is
// about to happen. From there it tries everything.
type opening struct {
	name   string
	script string          // moves by name; "." mines a block
	blocks protocol.Height // how far to mine after the script
	reach  []string        // what the search must come across, or it has proved nothing
}

// The scripts are timed for reorgs of 1 block with growth 1, so finality 2,
// overdue after 4 blocks and the last call after 6.
var shallowOpenings = []opening{
	{"genesis", "", 4, []string{"deposit credited", "claim paid", "early batch held back", "nonce_used"}},
	{"overdue", "deposit . burn . . .", 3, []string{"fallback", "last-call", "skips_overdue", "behind_fallback", "not_overdue"}},
	{"last call", "burn . . . . . . .", 3, []string{"last-call", "claim paid after a reorg", "unknown_burn_root"}},
	{"claims", "batch-burn . .", 3, []string{"claim unwound and paid again", "already_claimed"}},
}

// These are for reorgs of 2 with growth 1: finality 3, overdue 6, last call 9.
var deepOpenings = []opening{
	{"eligible", "deposit . burn . .", 2, []string{"deposit credited", "early batch held back"}},
	{"overdue", "deposit . burn . . . . . . .", 2, []string{"fallback", "last-call", "skips_overdue"}},
	{"claims", "batch-burn . . .", 3, []string{"claim unwound and paid again", "already_claimed"}},
}

// TestEveryInterleaving checks P1 to P5 and P12 in every state within reach of each opening.
func TestEveryInterleaving(t *testing.T) {
	ownerless := func(*protocol.Genesis) {}
	for _, family := range []struct {
		name     string
		reorg    protocol.Height
		openings []opening
		moves    func(*search, node) []move
		version  func(*protocol.Genesis)
	}{
		{"reorg 1", 1, shallowOpenings, (*search).moneyMoves, ownerless},
		{"reorg 2", 2, deepOpenings, (*search).moneyMoves, ownerless},
		{"appointments", 1, appointmentOpenings, (*search).appointmentMoves, ownerless},
		{"upgrade", 1, upgradeOpenings, (*search).version5Moves, WithOwner},
		{"late batches", 1, lateOpenings, (*search).version5Moves, WithVersion5(150)},
	} {
		for _, o := range family.openings {
			t.Run(family.name+"/"+o.name, func(t *testing.T) {
				t.Parallel()
				s, start := newSearch(t, Genesis(Scaled(family.reorg, 1), family.version), family.moves, o.script)
				s.horizon = start.Height() + o.blocks + protocol.Height(*searchBlocks)
				s.explore(start, *searchMoves)
				t.Logf("%d states, %d steps, heights %d to %d; %d steps paid a claim after a reorg, %d of them one that it had unwound",
					len(s.visited), s.steps, start.Height(), s.horizon, s.reached["claim paid after a reorg"], s.reached["claim unwound and paid again"])
				for _, event := range o.reach {
					if s.reached[event] == 0 {
						t.Errorf("the search never reached %q", event)
					}
				}
			})
		}
	}
}

type search struct {
	t        *testing.T
	moves    func(*search, node) []move
	horizon  protocol.Height
	requests map[string]*protocol.Tx
	sealed   map[string]*protocol.Tx // signing is the dearest part of a step
	visited  map[protocol.Hash]int   // the most moves that were left there
	steps    int
	reached  map[string]int
}

type node struct {
	*World
	key      protocol.Hash
	orphaned []*protocol.Tx // by any reorg so far, in order of ID
	path     []string
}

// A move submits a transaction, or orders a reorg, or else mines a block.
type move struct {
	name  string
	tx    *protocol.Tx
	reorg *chain.Reorg
}

var mine = move{name: "."}

func newSearch(t *testing.T, genesis *account.Genesis, moves func(*search, node) []move, script string) (*search, node) {
	world := NewWorld(genesis)
	sign := func(from protocol.Signer, kind protocol.Kind, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) *protocol.Tx {
		return Sign(world.Genesis.Chain, from, protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: nonce, Expiry: Never})
	}
	s := &search{t: t, moves: moves, sealed: map[string]*protocol.Tx{}, visited: map[protocol.Hash]int{}, reached: map[string]int{}}
	s.requests = map[string]*protocol.Tx{
		"deposit":      sign(Carol, protocol.KindDeposit, Dave, 300, 0),
		"double-spend": sign(Carol, protocol.KindTransfer, Alice, 900, 0),
		"fare":         sign(Alice, protocol.KindPay, Bob, 100, 0),
		"burn":         sign(Alice, protocol.KindBurn, Dave, protocol.Everything, 1),
		"theft":        sign(Operator, protocol.KindBurn, Operator, protocol.Everything, 0),
	}
	s.signAppointments(world.Genesis.Chain)
	s.signVersion5(world.Genesis.Chain)
	n := node{World: world}
	for name := range strings.FieldsSeq(script) {
		moves := append(s.moves(s, n), mine)
		n = s.step(n, moves[slices.IndexFunc(moves, func(m move) bool { return m.name == name })])
	}
	s.steps = 0
	clear(s.reached)
	return s, n
}

func (s *search) explore(n node, left int) {
	if most, found := s.visited[n.key]; found && most >= left {
		return
	}
	s.visited[n.key] = left
	if n.Height() < s.horizon {
		s.explore(s.step(n, mine), left)
	}
	if left == 0 {
		return
	}
	for _, m := range s.moves(s, n) {
		if m.tx != nil && n.Height() < s.horizon || m.reorg != nil && n.Height()+m.reorg.Growth <= s.horizon {
			s.explore(s.step(n, m), left-1)
		}
	}
}

func (s *search) moneyMoves(n node) []move {
	var moves []move
	for _, name := range []string{"deposit", "fare", "burn"} {
		moves = append(moves, move{name: name, tx: s.requests[name]})
	}
	moves = append(moves, n.fallbacks()...)
	// A tag of its own makes each claim a second claim, and not the first sent again.
	burns := n.Tip().Commitment.Burns
	for index := range burns {
		moves = append(moves, move{name: fmt.Sprint("claim-", index), tx: n.Claim(index, burns, uint64(len(n.path)))})
	}
	return slices.Concat(moves, n.repostings(), s.batches(n), reorgMoves(n.World, s.requests["double-spend"]))
}

func (n node) fallbacks() (moves []move) {
	for _, entry := range n.Queue()[n.Tip().Block.Inbox.Processed:] {
		moves = append(moves, move{name: fmt.Sprint("fallback-", entry.Height), tx: protocol.NewFallback(n.Genesis.Chain, entry.Height)})
	}
	return moves
}

func (n node) repostings() (moves []move) {
	for _, tx := range n.orphaned {
		if tx.Batch != nil {
			moves = append(moves, move{name: "post-again", tx: tx})
		}
	}
	return moves
}

func (s *search) batch(n node, signer protocol.Signer, name string, clock protocol.Height, ops ...protocol.Op) move {
	inbox := n.Tip().Block.Inbox
	mark := n.Mark(max(clock, inbox.BatchClock))
	key := name + fmt.Sprint(clock, inbox.Batch, mark)
	if s.sealed[key] == nil {
		s.sealed[key] = n.BatchBy(signer, inbox.Batch, mark, ops...)
	}
	return move{name: name, tx: s.sealed[key]}
}

func (s *search) batches(n node) []move {
	next := n.Height() + 1
	eligible := n.Genesis.Params.Eligible(next)
	overdue := n.Genesis.Params.Overdue(next)
	fare := n.Op(s.requests["fare"].Request)
	burn := n.Op(s.requests["burn"].Request)
	theft := n.Op(s.requests["theft"].Request)
	theft.From = 1 // bob
	batch := func(name string, clock protocol.Height, ops ...protocol.Op) move {
		return s.batch(n, Operator, name, clock, ops...)
	}
	return []move{
		batch("batch-burn", eligible, protocol.Advance(eligible), burn),
		batch("batch-slow-thief", overdue, fare, theft, protocol.Advance(overdue)),
		batch("batch-censors", overdue.Minus(1), protocol.Advance(overdue.Minus(1))),
		batch("batch-early", eligible+1, protocol.Advance(eligible+1)),
	}
}

// reorgMoves returns every kind of reorg. Those that "replace" put the rivals ahead of the orphans.
func reorgMoves(w *World, rivals ...*protocol.Tx) (moves []move) {
	depths := w.Genesis.Params.Depths
	for depth := range min(depths.Reorg, w.Height()) {
		for growth := range depths.Growth + 1 {
			for i, mode := range []string{"remine", "shuffle", "drop", "replace"} {
				r := &chain.Reorg{Depth: depth + 1, Growth: growth, Orphans: chain.Orphans(i % 3)}
				if mode == "replace" {
					r.Inject = rivals
				}
				moves = append(moves, move{name: fmt.Sprintf("%s-%d+%d", mode, r.Depth, growth), reorg: r})
			}
		}
	}
	return moves
}

func (s *search) step(from node, m move) node {
	s.steps++
	n := node{from.Clone(), from.key, from.orphaned, append(slices.Clip(from.path), m.name)}
	var update chain.Update
	var err error
	switch {
	case m.tx != nil:
		result, _, _ := n.Chain.Submit(m.tx)
		update.Results = append(update.Results, result)
	case m.reorg != nil:
		update, err = n.Reorg(m.reorg)
	default:
		update, err = n.Mine()
	}
	if err != nil {
		s.t.Fatalf("after %v: %v", n.path, err)
	}
	for _, block := range update.Removed {
		n.orphaned = append(slices.Clip(n.orphaned), block.Txs...)
		slices.SortFunc(n.orphaned, func(a, b *protocol.Tx) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	}
	s.note(n, update)
	if n.Chain.Tip().Mandate().Epoch < from.Chain.Tip().Mandate().Epoch {
		s.reached["appointment undone"]++
	}
	// The batch was alone in the pool and has the right parent, so only its clock can have kept it there.
	if m == mine && from.Chain.Waiting() == 1 && from.path[len(from.path)-1] == "batch-early" && n.Chain.Waiting() == 1 {
		s.reached["early batch held back"]++
	}
	n.key = n.name(m)
	return n
}

// name says when two nodes are the same state. The tip's hash covers the whole
// fork. What was orphaned counts too, though it should have left no trace,
// because a trace is the very bug to be found. The pool is not open to view, so
// until it is empty again a node is known by the moves that led to it.
func (n node) name(last move) protocol.Hash {
	if n.Chain.Waiting() > 0 {
		trail := append(n.key[:], last.name...)
		if last.tx != nil {
			trail = append(trail, last.tx.ID[:]...)
		}
		return sha256.Sum256(trail)
	}
	tip := n.Tip().Block.Hash()
	orphaned := protocol.TxHash(n.orphaned)
	return protocol.NodeHash(&tip, &orphaned)
}

func (s *search) note(n node, update chain.Update) {
	for _, result := range update.Results {
		s.reached[string(protocol.CodeOf(result.Err))]++
	}
	for _, block := range update.Added {
		s.noteVersion5(n, block)
		for _, receipt := range n.Fork[block.Height].Receipts {
			if receipt.Request.Kind == protocol.KindDeposit {
				s.reached["deposit credited"]++
			} else if receipt.Request.Nonce.IsTry() {
				s.reached["try "+cmp.Or(string(receipt.Failure), "paid")]++
			}
		}
		for _, tx := range block.Txs {
			s.reached[tx.Kind.String()]++
			if tx.Claim == nil {
				continue
			}
			s.reached["claim paid"]++
			if block.Fork > 0 {
				s.reached["claim paid after a reorg"]++
			}
			if slices.ContainsFunc(n.orphaned, func(old *protocol.Tx) bool {
				return old.Claim != nil && old.Claim.Index == tx.Claim.Index && old.ID != tx.ID
			}) {
				s.reached["claim unwound and paid again"]++
			}
		}
	}
}
