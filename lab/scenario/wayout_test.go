package scenario

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// More moves reach more sieges. It is off because each multiplies the time. Raise it after changing the mempool. Its
// gain was not measured by itself (journal/decisions/068).
var siegeMoves = flag.Int("siege.moves", 0, "how many moves more than usual the search for P9 makes in each siege")

// A siege is one honest rider who wants her money, against everybody else. The
// others have habits, which they keep up in every block, and a few moves, which
// the search spends in every possible way. Then the habits alone go on until she
// has been paid.
type siege struct {
	name     string
	hostile  int             // accounts in the genesis, besides one that pays for what they do
	share    uint32          // of exits, and of claims
	reorg    protocol.Height // the deepest
	newcomer bool            // her account is opened by the move "open-hers", and not in the genesis
	script   string          // moves by name; "." mines a block
	blocks   protocol.Height // for how long after the script moves are made
	moves    int
	reach    []string // what the search must come across, or it has proved nothing
}

// With reorgs of 1 block, finality takes 2 blocks and the last call 6. So an
// account that the operator helps can exit every 4 blocks, and twenty of them can
// keep both a share of 1 and its pool full for ever.
var sieges = []siege{
	{
		name: "exits", hostile: 2, share: 1, reorg: 1, script: "operator . begin", blocks: 1, moves: 3,
		reach: []string{"exit passed over", "an old exit of hers came first", "her exit unwound", "exit_pending"},
	},
	{
		name: "exits and deeper reorgs", hostile: 3, share: 2, reorg: 2, script: "operator exits . begin", blocks: 3, moves: 2,
		reach: []string{"exit passed over", "her exit unwound"},
	},
	{
		name: "second round", hostile: 2, share: 1, reorg: 1, script: "operator replay exits . . . . begin", blocks: 3, moves: 2,
		reach: []string{"exit passed over", "turn_passed", "a new account exits"},
	},
	{
		name: "an earlier exit and no operator", hostile: 2, share: 1, reorg: 1, script: "replay . pay-her . exits begin", blocks: 8, moves: 1,
		reach: []string{"waited for an earlier exit", "last-call"},
	},
	{
		name: "newcomer", hostile: 2, share: 1, reorg: 2, newcomer: true, script: "operator . open-hers . exits begin", blocks: 2, moves: 2,
		reach: []string{"exit passed over", "signed anew"},
	},
	{
		name: "claims", hostile: 2, share: 1, reorg: 1, script: "operator dust exits . . begin . . . .", blocks: 4, moves: 2,
		reach: []string{"claim passed over", "her claim unwound", "somebody else claimed for her"},
	},
	{
		name: "hoarded claims", hostile: 2, share: 1, reorg: 1, script: "operator dust exits " + strings.Repeat(". ", 16) + "begin . . . . claims", blocks: 3, moves: 1,
		reach: []string{"claim passed over", "stale_proof"},
	},
	{
		name: "a crowd", hostile: 20, share: 1, reorg: 1, script: "operator dust exits claims . begin", blocks: 22, moves: 1,
		reach: []string{"exit passed over", "her exit found no room", "a wait took most of its bound"},
	},
}

// TestTheWayOutStaysOpen checks P9, beside P1 to P5, in every state within reach of each siege.
func TestTheWayOutStaysOpen(t *testing.T) {
	for _, s := range sieges {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			search, start := newSiegeSearch(t, s)
			search.explore(start, s.moves+*siegeMoves)
			t.Logf("%d states, %d steps; the longest waits were %d blocks for an exit and %d for a claim",
				len(search.visited), search.steps, search.longest[protocol.KindExit], search.longest[protocol.KindClaim])
			for _, event := range append(s.reach, "she was paid") {
				if search.reached[event] == 0 {
					t.Errorf("the search never reached %q", event)
				}
			}
		})
	}
}

type siegeSearch struct {
	t       *testing.T
	chain   protocol.Hash
	rider   protocol.Signer
	hostile []protocol.Signer // the first has money to spare, and the last no account until it is opened
	horizon protocol.Height

	signed  map[protocol.Request]*protocol.Tx // signing is the dearest part of a step
	visited map[protocol.Hash]int             // the most moves that were left there
	steps   int
	reached map[string]int
	longest map[protocol.Kind]int
}

// habits say what the rider's enemies do before each block.
type habits struct {
	operator bool // posts a batch, which processes all that it may
	dust     bool // that batch burns two cents, and gives two empty hostile accounts a cent to exit with
	exiting  bool // every hostile account sends an exit
	claiming bool // every hostile burn is claimed
}

// wallet is what the rider remembers, and the observer's count of her wait.
type wallet struct {
	begun    bool
	begunAt  protocol.Height
	signedAt protocol.Height
	sent     bool // for the next block
	waiting  bool
	wait     oracle.Wait
	waitsFor protocol.Kind
}

type siegeNode struct {
	*World
	habits
	wallet
	key   protocol.Hash
	exits []*protocol.Tx // all that any fork has held, and one that she signed and never sent
	path  []string
}

type siegeMove struct {
	name string
	do   func(*siegeNode)
}

func newSiegeSearch(t *testing.T, siege siege) (*siegeSearch, *siegeNode) {
	s := &siegeSearch{
		t:       t,
		rider:   Alice,
		signed:  map[protocol.Request]*protocol.Tx{},
		visited: map[protocol.Hash]int{},
		reached: map[string]int{},
		longest: map[protocol.Kind]int{},
	}
	s.hostile = append(s.hostile, Bob)
	for i := range siege.hostile + 1 {
		s.hostile = append(s.hostile, Signer(fmt.Sprint("hostile", i)))
	}
	genesis := Genesis(Scaled(siege.reorg, 1), func(g *protocol.Genesis) {
		g.Params.Space.Exits = siege.share
		g.Params.Space.Claims = siege.share
		// As on a real chain, a proof outlives the longest wait.
		g.Params.Depths.ProofLifetime = protocol.Height(siege.hostile + 5)
		g.Keys = nil
		for _, signer := range s.hostile[:len(s.hostile)-1] {
			g.Keys = append(g.Keys, signer.Key())
		}
		if !siege.newcomer { // last, so that she loses every tie
			g.Keys = append(g.Keys, s.rider.Key())
		}
		g.Balances = slices.Repeat([]protocol.Amount{100}, len(g.Keys))
		g.BaseBalances = make([]protocol.Amount, len(g.Keys))
		g.Balances[0] = 1 << 20
		g.BaseBalances[0] = 1 << 20
	}, WithFees(1, 5, 10))
	s.chain = genesis.Chain

	n := &siegeNode{World: NewWorld(genesis), exits: []*protocol.Tx{s.exit(s.rider, 0)}}
	for name := range strings.FieldsSeq(siege.script) {
		moves := slices.Concat(s.moves(n), s.scriptedMoves())
		n = s.step(n, moves[slices.IndexFunc(moves, func(m siegeMove) bool { return m.name == name })])
	}
	s.horizon = n.Height() + siege.blocks
	s.steps = 0
	clear(s.reached)
	return s, n
}

func (s *siegeSearch) explore(n *siegeNode, left int) {
	if n.Height() > s.horizon {
		left = 0
	}
	if most, found := s.visited[n.key]; found && most >= left {
		return
	}
	s.visited[n.key] = left
	paid := s.paid(n)
	if paid {
		s.reached["she was paid"]++
	}
	// The waits have their own bounds. This one is for all that lies between them.
	params := &n.Genesis.Params
	if !paid && n.Height() > s.horizon+4*params.Deadline+4*protocol.Height(len(s.hostile)) {
		s.t.Fatalf("after %v: P9: she has not been paid", n.path)
	}
	if !paid || left > 0 && n.Height() < s.horizon {
		s.explore(s.step(n, siegeMove{".", s.mine}), left)
	}
	if left == 0 {
		return
	}
	for _, m := range s.moves(n) {
		s.explore(s.step(n, m), left-1)
	}
}

func (s *siegeSearch) step(from *siegeNode, m siegeMove) *siegeNode {
	s.steps++
	n := *from
	n.World = from.Clone()
	n.path = append(slices.Clip(from.path), m.name)
	m.do(&n)

	// The pool is not open to view, so until it is empty a node is known by the moves that led to it.
	if n.Chain.Waiting() > 0 {
		n.key = sha256.Sum256(append(from.key[:], m.name...))
	} else {
		n.key = sha256.Sum256(fmt.Append(nil, n.Tip().Block.Hash(), protocol.TxHash(n.exits), n.habits, n.wallet))
	}
	return &n
}

// scriptedMoves set the scene. The search itself does not make them.
func (s *siegeSearch) scriptedMoves() []siegeMove {
	return []siegeMove{
		{".", s.mine},
		{"dust", func(n *siegeNode) { n.dust = true }},
		{"pay-her", func(n *siegeNode) { s.submit(n, s.request(protocol.KindPay, s.rider, 1, 1<<30)) }},
		{"open-hers", s.openHers},
		{"begin", func(n *siegeNode) { n.wallet = wallet{begun: true, begunAt: n.Height(), signedAt: n.Height()} }},
	}
}

func (s *siegeSearch) moves(n *siegeNode) []siegeMove {
	newcomer := s.hostile[len(s.hostile)-1]
	moves := []siegeMove{
		{"operator", func(n *siegeNode) { n.operator = !n.operator }},
		{"exits", func(n *siegeNode) { n.exiting = !n.exiting }},
		{"claims", func(n *siegeNode) { n.claiming = !n.claiming }},
		{"open", func(n *siegeNode) { s.submit(n, s.request(protocol.KindDeposit, newcomer, 1, 0)) }},
		{"replay", func(n *siegeNode) { s.submit(n, n.exits...) }},
	}
	if n.begun && !n.sent { // otherwise she is the last to reach the pool
		moves = append(moves, siegeMove{"she-is-early", s.send})
	}
	if !n.exiting {
		for i, signer := range s.hostile[1:min(3, len(s.hostile))] {
			moves = append(moves, siegeMove{fmt.Sprint("exit-", i), func(n *siegeNode) { s.submit(n, s.exit(signer, n.Height())) }})
		}
	}
	if len(n.Tip().Model.FinalBurns()) > 0 {
		moves = append(moves, siegeMove{"claim-all", s.claimAll})
	}
	// A reorg may start with the latest exit of any fork, or with one of hers that no block will take for a while.
	for _, m := range reorgMoves(n.World, n.exits[len(n.exits)-1], s.exit(s.rider, postdated)) {
		if n.Height()+m.reorg.Growth <= s.horizon {
			moves = append(moves, siegeMove{m.name, func(n *siegeNode) { s.reorg(n, m.reorg) }})
		}
	}
	return moves
}

func (s *siegeSearch) sign(from protocol.Signer, r protocol.Request) *protocol.Tx {
	r.From = from.Key()
	if s.signed[r] == nil {
		s.signed[r] = Sign(s.chain, from, r)
	}
	return s.signed[r]
}

func (s *siegeSearch) exit(from protocol.Signer, signedAt protocol.Height) *protocol.Tx {
	return s.sign(from, protocol.Request{Kind: protocol.KindExit, To: from.Key(), Expiry: signedAt + protocol.ExitLifetime})
}

// request signs for the hostile account that has money to spare.
func (s *siegeSearch) request(kind protocol.Kind, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) *protocol.Tx {
	return s.sign(s.hostile[0], protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: nonce, Expiry: Never})
}

func (s *siegeSearch) openHers(n *siegeNode) {
	s.submit(n, s.request(protocol.KindDeposit, s.rider, 100, 1))
}

func (s *siegeSearch) submit(n *siegeNode, txs ...*protocol.Tx) (last protocol.Code) {
	for _, tx := range txs {
		result, _, _ := n.Chain.Submit(tx)
		last = protocol.CodeOf(result.Err)
		s.reached[string(last)]++
	}
	return last
}

// claimAll claims every burn, hers too, against the oldest log that holds it and
// then against the newest. So the claim that waits is the one that goes stale first.
func (s *siegeSearch) claimAll(n *siegeNode) {
	ledger := n.Tip().Model
	for i := range ledger.FinalBurns() {
		index := protocol.BurnIndex(i)
		var size protocol.BurnIndex
		for _, frame := range n.Fork[n.Height().Minus(n.Genesis.Params.Depths.ProofLifetime):] {
			if burns := frame.Block.Settled.Burns; burns > max(index, size) && !ledger.Paid(index) {
				size = burns
				s.submit(n, n.Claim(index, size, othersTag))
			}
		}
	}
}

// postdated is a height beyond any search, which a lying follower once had her sign.
const postdated = 1000

const (
	ridersTag = iota
	othersTag
)

func (s *siegeSearch) keepHabits(n *siegeNode) {
	ledger := n.Tip().Model
	if n.operator {
		s.submit(n, s.batch(n))
	}
	if n.exiting {
		for _, signer := range s.hostile[1:] {
			s.submit(n, s.exit(signer, n.Height()))
		}
	}
	if n.claiming {
		burns := ledger.FinalBurns()
		for i, burn := range burns {
			if index := protocol.BurnIndex(i); burn.Recipient != s.rider.Key() && !ledger.Paid(index) {
				s.submit(n, n.Claim(index, protocol.BurnIndex(len(burns)), othersTag))
			}
		}
	}
}

func (s *siegeSearch) batch(n *siegeNode) *protocol.Tx {
	eligible := n.Genesis.Params.Eligible(n.Height() + 1)
	ops := []protocol.Op{protocol.Advance(eligible)}
	nonce := protocol.Nonce(n.Tip().Commitment.Position)
	add := func(kind protocol.Kind, to protocol.Signer) {
		ops = append(ops, n.Op(s.request(kind, to, 1, nonce).Request))
		nonce++
	}
	if n.dust {
		add(protocol.KindBurn, s.hostile[0])
		add(protocol.KindBurn, s.hostile[0])
	}
	for _, signer := range s.hostile[1:min(3, len(s.hostile))] {
		if n.dust && n.Tip().Model.Rollup.Balance(signer.Key()) == 0 {
			add(protocol.KindPay, signer)
		}
	}
	return n.Batch(n.Tip().Block.Inbox.Batch, n.Mark(eligible), ops...)
}

// queued reports whether an exit of hers has joined the queue since she began.
func (s *siegeSearch) queued(n *siegeNode) bool {
	return n.Tip().Model.LastExit(s.rider.Key()) > n.begunAt
}

// unclaimed returns the first final burn of an exit of hers that has not been paid.
func (s *siegeSearch) unclaimed(n *siegeNode) (index protocol.BurnIndex, found bool) {
	ledger := n.Tip().Model
	for i, burn := range ledger.FinalBurns() {
		if burn.Exit && burn.Recipient == s.rider.Key() && !ledger.Paid(protocol.BurnIndex(i)) {
			return protocol.BurnIndex(i), true
		}
	}
	return 0, false
}

// paid reports whether all that she has ever had on the rollup is in her base account.
func (s *siegeSearch) paid(n *siegeNode) bool {
	key := s.rider.Key()
	_, unclaimed := s.unclaimed(n)
	if !s.queued(n) || n.Tip().Model.ExitPending(key) || unclaimed {
		return false
	}
	if base, _ := n.Chain.Tip().Account(&key); base < 100 || n.Tip().Model.Rollup.Balance(key) > 0 {
		s.t.Fatalf("after %v: P9: her exit is over, and she has %d on the base chain", n.path, base)
	}
	return true
}

// send is the wallet's recipe: send the exit for every block, sign anew if the
// turn has passed it, and then claim whatever an exit of hers has burned.
func (s *siegeSearch) send(n *siegeNode) {
	key := s.rider.Key()
	ledger := n.Tip().Model
	n.sent = true
	activity, opened := n.Chain.Tip().Activity(&key)
	index, unclaimed := s.unclaimed(n)
	switch {
	case !opened: // a reorg has taken her deposit
		s.openHers(n)
	case !s.queued(n):
		if activity.Turn > n.signedAt {
			n.signedAt = n.Height()
			s.reached["signed anew"]++
		}
		n.beginWait(protocol.KindExit, ledger.WaitForExit(key))
		switch s.submit(n, s.exit(s.rider, n.signedAt)) {
		case protocol.Busy:
			s.reached["her exit found no room"]++
		case protocol.ExitPending:
			s.reached["waited for an earlier exit"]++
		}
	case unclaimed:
		n.beginWait(protocol.KindClaim, ledger.WaitForClaim(key))
		s.submit(n, n.Claim(index, n.Tip().Block.Settled.Burns, ridersTag))
	}
}

func (w *wallet) beginWait(kind protocol.Kind, wait oracle.Wait) {
	if !w.waiting {
		w.waiting = true
		w.waitsFor = kind
		w.wait = wait
	}
}

func (s *siegeSearch) mine(n *siegeNode) {
	s.keepHabits(n)
	if n.begun && !n.sent {
		s.send(n)
	}
	before := n.Tip().Model
	update, err := n.Mine()
	s.note(n, update, err)
	switch {
	case !n.waiting:
	case n.wait.ServedBy(n.Tip().Model):
		s.longest[n.waitsFor] = max(s.longest[n.waitsFor], n.wait.Blocks+1)
		if 4*(n.wait.Blocks+1) >= 3*n.wait.Bound {
			s.reached["a wait took most of its bound"]++
		}
		n.endWait()
	default:
		s.reached[n.waitsFor.String()+" passed over"]++
		n.wait, err = n.wait.PassedOver(before, n.Tip().Model)
		if err != nil {
			s.t.Fatalf("after %v: %v", n.path, err)
		}
	}
}

func (w *wallet) endWait() {
	w.waiting = false
	w.wait = oracle.Wait{}
}

func (s *siegeSearch) reorg(n *siegeNode, order *chain.Reorg) {
	wasQueued := s.queued(n)
	wasPaid := s.paid(n)
	update, err := n.Reorg(order)
	s.note(n, update, err)
	n.endWait()
	if wasQueued && !s.queued(n) {
		s.reached["her exit unwound"]++
	}
	if wasPaid && !s.paid(n) {
		s.reached["her claim unwound"]++
	}
}

func (s *siegeSearch) note(n *siegeNode, update chain.Update, err error) {
	if err != nil {
		s.t.Fatalf("after %v: %v", n.path, err)
	}
	n.sent = false
	for _, block := range update.Added {
		for _, tx := range block.Txs {
			s.reached[tx.Kind.String()]++
			if tx.Claim != nil && tx.Claim.Burn.Recipient == s.rider.Key() && tx.Claim.Tag == othersTag {
				s.reached["somebody else claimed for her"]++
			}
			if tx.Kind == protocol.KindExit {
				s.noteExit(n, tx)
			}
		}
	}
}

func (s *siegeSearch) noteExit(n *siegeNode, tx *protocol.Tx) {
	if !slices.Contains(n.exits, tx) {
		n.exits = append(slices.Clip(n.exits), tx)
	}
	switch tx.Request.From {
	case s.rider.Key():
		if tx.Request.SignedAt() < n.begunAt {
			s.reached["an old exit of hers came first"]++
		}
	case s.hostile[len(s.hostile)-1].Key():
		s.reached["a new account exits"]++
	}
}
