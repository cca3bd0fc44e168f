package audit

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The rows of the story of exits and fees.
const (
	opening = iota // a deposit that takes its sender's last cent
	topUp
	unaffordable
	firstExit
	secondExit
	exitClaim
	declined // a payment by the account that left
)

const (
	flatFee, openingFee = 2, 10
	newcomer            = 3 // the account that the first deposit opens
	secondExitAt        = claimedAt
	exitsEndAt          = 290
)

// outsidersBurn is a forced burn by account 2, which no row sends, to a key with no base account.
func (s *story) outsidersBurn(nonce protocol.Nonce, amount protocol.Amount) *protocol.Tx {
	r := protocol.Request{Kind: protocol.KindBurn, To: devkeys.Numbered(500 + uint64(nonce)).Key(), Amount: amount, Nonce: nonce, Expiry: 1000, Forced: true}
	r.Sign(s.Genesis.Chain, devkeys.Numbered(2))
	return s.tx(r)
}

func (s *story) exit(account uint64, at protocol.Height) *protocol.Tx {
	return s.tx(protocol.NewExit(s.Genesis.Chain, devkeys.Numbered(account), at))
}

// newExitStory has room for one more base account. So of the outsiders' three burns one is
// below the fee, one opens an account, and one goes back to its burner.
func newExitStory(t *testing.T) *story {
	spec := workload.Spec{
		Accounts: 3, Balance: 100, BaseBalance: 50, Gates: 1, BlockMs: 1000, Deadline: protocol.MinDeadline, Fee: flatFee, OpeningFee: openingFee,
	}
	dir := t.TempDir()
	events := []workload.Event{
		opening:      {Kind: workload.Deposit, From: 0, To: newcomer, Amount: 38},
		topUp:        {Kind: workload.Deposit, From: 2, To: newcomer, Amount: 5},
		unaffordable: {Kind: workload.Deposit, From: 1, To: 1, Amount: 49},
		firstExit:    {Kind: workload.Exit, From: 1},
		secondExit:   {Kind: workload.Exit, From: 1},
		exitClaim:    {Kind: workload.Claim, From: firstExit},
		declined:     {Kind: workload.Pay, From: 1, To: 0, Amount: 1},
	}
	s := &story{T: t}
	s.must(workload.Write(dir, spec, slices.Values(events)))
	w, err := workload.Load(dir)
	s.must(err)
	space := protocol.DefaultSpace
	space.Accounts = 7
	s.History = newHistory(t, w, space)
	s.mine(exitsEndAt, s.exitStory)
	for _, row := range []int{opening, topUp, firstExit, secondExit, exitClaim} {
		s.Record(row, 0, 0, nil)
	}
	s.Record(unaffordable, 0, 0, protocol.InsufficientFunds)
	s.Record(declined, 0, 0, protocol.InsufficientFunds)
	s.rollup = []protocol.Amount{100, 0, 70, 0, 43}
	s.base = []protocol.Amount{0, 150, 43 + 20, 0, 50}
	s.fees = 2*flatFee + 2*openingFee
	return s
}

func (s *story) exitStory(tip *protocol.Header, engine *settlement.Engine) []*protocol.Tx {
	leaver := devkeys.Numbered(1)
	switch height := tip.Height + 1; {
	case height == queuedAt:
		return []*protocol.Tx{
			s.tx(s.signed(opening)), s.tx(s.signed(topUp)), s.tx(s.SignExit(firstExit, leaver, tip.Height)),
			s.outsidersBurn(0, openingFee-1), s.outsidersBurn(1, openingFee), s.outsidersBurn(2, 20),
		}
	case height == claimedAt:
		return []*protocol.Tx{
			s.claim(engine, tip, 0, ClaimTag(exitClaim)), s.claim(engine, tip, 1, 0), s.claim(engine, tip, 2, 0),
			s.tx(s.SignExit(secondExit, leaver, tip.Height)),
		}
	case height >= postedAt && height%20 == 10:
		clock := height - protocol.FinalityDepth
		return []*protocol.Tx{s.batch(&protocol.Header{Inbox: tip.Inbox, Queue: s.blocks[clock].Queue}, clock)}
	}
	return nil
}

func TestHonestExitsAndFees(t *testing.T) {
	s := newExitStory(t)
	s.sideFork(queuedAt, func(*protocol.Block) {}) // an exit that is mined again is not queued twice
	auditor, _ := s.audit()
	if status := auditor.Status(); len(auditor.Violations()) > 0 || !status.AtRest() {
		t.Fatalf("%q, with status %+v", auditor.Violations(), status)
	}
	first := s.Outcomes[firstExit]
	second := s.Outcomes[secondExit]
	if first.Effect != Applied || first.Moved != 100 || first.Height != queuedAt || s.Outcomes[exitClaim].Moved != 100 {
		t.Errorf("the first exit ended as %+v", first)
	}
	if s.Code(second.Reason) != protocol.InsufficientFunds || second.Height != secondExitAt {
		t.Errorf("the second exit ended as %+v", second)
	}
}

// smuggle puts a transaction in a block whose rules would have refused it.
func (s *story) smuggle(height protocol.Height, tx *protocol.Tx) {
	s.blocks[height].Txs = append(s.blocks[height].Txs, tx)
}

// misjudge has the model differ from the real rules, which is how a bug in them would look to it.
func (s *story) misjudge(at protocol.Height, change func(*model)) {
	s.before = func(a *Auditor, height protocol.Height) {
		if height == at {
			change(a.model)
		}
	}
}

func TestDoctoredExitsAndFeesAreCaught(t *testing.T) {
	const late = 230 // both exits are queued by then, and only the first is settled
	for _, c := range []struct {
		want   string
		doctor func(*story)
	}{
		{"P1 the fee account has", func(s *story) { s.fees-- }},
		{"P1 account 2 has", func(s *story) { // a deposit was let off its fee
			s.base[2] += flatFee
			s.fees -= flatFee
		}},
		{"P1 and began with", func(s *story) { // the nodes and the model agree on a fee that nobody was paid
			s.fees -= flatFee
			s.misjudge(exitsEndAt, func(m *model) { m.wallets[m.collector].base -= flatFee })
		}},
		{"P1 does not have that and the fees", func(s *story) { s.misjudge(0, func(m *model) { m.fees.Flat++ }) }},
		{"P1 a deposit of 38 cents", func(s *story) { s.misjudge(0, func(m *model) { m.fees.Opening++ }) }},
		{"P1 account 2 has", func(s *story) { s.misjudge(0, func(m *model) { m.baseRoom++ }) }},
		{"P1 and 101 in the model", func(s *story) { // the exit left a cent behind
			s.misjudge(0, func(m *model) { m.wallets[1].rollup++ })
		}},
		{`P5 "exit_pending"`, func(s *story) { s.smuggle(10, s.exit(1, 9)) }},
		{`P5 "turn_passed"`, func(s *story) { s.smuggle(claimedAt-1, s.exit(1, 0)) }},
		{`P5 "turn_passed"`, func(s *story) { s.smuggle(10, s.exit(newcomer, queuedAt-1)) }},
		{`P5 "not_yet_valid"`, func(s *story) { s.smuggle(10, s.exit(0, 10)) }},
		{`P5 "unknown_account"`, func(s *story) { s.smuggle(10, s.exit(77, 9)) }},
		{`P5 "expired"`, func(s *story) {
			tx := s.exit(0, 0)
			tx.Request.Expiry = 9
			s.smuggle(10, tx)
		}},
		{`P5 "malformed"`, func(s *story) {
			tx := s.exit(0, 0)
			tx.Request.To = operator.Key()
			s.smuggle(10, tx)
		}},
		{"P5 and again in block", func(s *story) {
			s.sideFork(late, func(b *protocol.Block) { b.Txs = append(b.Txs, s.exit(1, queuedAt-1)) })
		}},
		{"P5 no such burn is final", func(s *story) { s.blocks[claimedAt].Txs[0].Claim.Burn.Exit = false }},
		{"P5 no such burn is final", func(s *story) { s.blocks[claimedAt].Txs[0].Claim.Burn.Sender = 0 }},
		{`P6 ended in ""; the model finds the faults ["below_fee"]`, func(s *story) {
			s.misjudge(postedAt, func(m *model) { m.fees.Opening++ })
		}},
		{`P6 ended in "below_fee"`, func(s *story) { s.misjudge(postedAt, func(m *model) { m.fees.Opening-- }) }},
		{`P6 the exit at position 6 ended in "insufficient_funds"`, func(s *story) {
			s.misjudge(late, func(m *model) { m.wallets[1].rollup++ })
		}},
		{"P2 cannot be true", func(s *story) { s.Rows[unaffordable].Amount-- }},
		{"P9 cannot be true", func(s *story) {
			s.blocks = s.blocks[:secondExitAt]
			s.Record(secondExit, 0, 0, protocol.TurnPassed)
		}},
		{"P9 never processed", func(s *story) { s.blocks = s.blocks[:secondExitAt] }},
	} {
		t.Run(c.want, func(t *testing.T) {
			s := newExitStory(t)
			c.doctor(s)
			s.mustViolate(c.want)
		})
	}
}

// The audit hears of a reorg before it has the new blocks. What was final stays so meanwhile.
func TestProofsDoNotFollowAReorgBack(t *testing.T) {
	s := newExitStory(t)
	s.blocks = s.blocks[:claimedAt]
	auditor, _ := s.audit()
	s.must(auditor.Rewind(claimedAt - 1 - protocol.MaxReorgDepth))
	claim := auditor.Prove([]int{exitClaim})[0]
	s.must(claim.Verify(&s.blocks[claimedAt-1].Settled))
}
