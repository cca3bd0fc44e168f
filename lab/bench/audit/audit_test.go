package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The rows of the story that every test starts from.
const (
	deposit = iota
	forced
	burn
	forge
	pay
	overdraft
	resend
	claim
	unposted
)

// The heights at which things happen in it.
const (
	queuedAt   = 2
	postedAt   = 70
	claimedAt  = 140
	lastHeight = 210
	blockUs    = 1_000_000
)

// story is an honest run, made with the real rules, for a test to doctor.
type story struct {
	*testing.T
	*History
	blocks        []*protocol.Block
	circumstances Circumstances
	rollup, base  []protocol.Amount
	fees          protocol.Amount
	// before is called ahead of each block, to interfere with the audit.
	before func(*Auditor, protocol.Height)
}

var operator = devkeys.Numbered(1000)

func storyClock(unixUs int64) time.Duration { return time.Duration(unixUs-1) * time.Microsecond }

func newStory(t *testing.T) *story {
	w := &workload.Workload{
		Spec: workload.Spec{Accounts: 3, Balance: 100, BaseBalance: 50, BlockMs: 1000, Deadline: protocol.MinDeadline},
		Rows: []workload.Row{
			deposit:   {Kind: workload.Deposit, From: 0, To: 1, Amount: 30},
			forced:    {Kind: workload.ForcePay, From: 1, To: 2, Amount: 5},
			burn:      {Kind: workload.Burn, From: 2, To: 2},
			forge:     {Kind: workload.Forge, From: 0, To: 1, Amount: 9},
			pay:       {Kind: workload.Pay, From: 0, To: 1, Amount: 10},
			overdraft: {Kind: workload.Pay, From: 1, To: 0, Amount: 900},
			resend:    {Kind: workload.Resend, From: pay, AtUs: 100 * blockUs},
			claim:     {Kind: workload.Claim, From: burn},
			unposted:  {Kind: workload.Pay, From: 0, To: 1, Amount: 1},
		},
	}
	s := &story{
		T: t, History: newHistory(t, w, protocol.DefaultSpace), circumstances: Circumstances{Clock: storyClock},
		rollup: []protocol.Amount{90, 135, 0, 0}, base: []protocol.Amount{20, 50, 155, 0},
	}
	s.mine(lastHeight, s.firstStory)
	for _, row := range []int{deposit, forced, claim} {
		s.Record(row, 0, 0, nil)
	}
	s.Record(burn, 68*blockUs, 2, nil)
	s.Record(forge, 68*blockUs, 0, protocol.BadSignature)
	s.Record(pay, 68*blockUs, 4, nil)
	s.Record(overdraft, 68*blockUs, 0, protocol.InsufficientFunds)
	s.Record(resend, 101*blockUs, 4, nil)
	s.Record(unposted, 0, 0, protocol.OutcomeUnknown)
	return s
}

func newHistory(t *testing.T, w *workload.Workload, space protocol.Space) *History {
	g := w.Genesis(parallel.Serial)
	g.Params.Sequencer = operator.Key()
	g.Params.Depths = protocol.StandardDepths
	g.Params.Space = space
	g.Owner = devkeys.Cold().Key()
	g.Seal()
	genesis, err := account.IndexGenesis(g)
	if err != nil {
		t.Fatal(err)
	}
	return NewHistory(w, genesis, 1000)
}

func (s *story) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *story) signed(row int) protocol.Request {
	return s.Sign(row, devkeys.Numbered(uint64(s.Rows[row].From)))
}

func (s *story) decode(encoded []byte) *protocol.Tx {
	tx, err := protocol.DecodeTx(s.Genesis.Chain, encoded)
	s.must(err)
	return tx
}

// batch returns a sequencer batch that follows tip: an advance, and then rows.
func (s *story) batch(tip *protocol.Header, clock protocol.Height, rows ...int) *protocol.Tx {
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(clock)))
	for _, row := range rows {
		r := s.signed(row)
		op := protocol.Op{Kind: r.Kind, From: protocol.AccountIndex(s.Rows[row].From), Amount: r.Amount, Nonce: r.Nonce, Expiry: r.Expiry, Signature: r.Signature}
		if r.Kind == protocol.KindBurn {
			op.Recipient = r.To
		} else {
			op.To = protocol.AccountIndex(s.Rows[row].To)
		}
		builder.Add(&op)
	}
	return builder.Seal(s.Genesis.Chain, operator, tip.Inbox.Batch, tip.Queue)
}

// firstStory returns what the base chain is sent after a tip.
func (s *story) firstStory(tip *protocol.Header, engine *settlement.Engine) []*protocol.Tx {
	switch height := tip.Height + 1; {
	case height == queuedAt:
		return []*protocol.Tx{s.tx(s.signed(deposit)), s.tx(s.signed(forced))}
	case height == postedAt: // the forgery and the second copy of the payment fail
		return []*protocol.Tx{s.batch(tip, queuedAt, burn, forge, pay, pay)}
	case height == claimedAt:
		return []*protocol.Tx{s.claim(engine, tip, 0, ClaimTag(claim))}
	case height > postedAt && height%20 == 1:
		return []*protocol.Tx{s.batch(tip, height-protocol.FinalityDepth)}
	}
	return nil
}

func (s *story) tx(r protocol.Request) *protocol.Tx { return s.decode(r.Encode(s.Genesis.Chain)) }

func (s *story) claim(engine *settlement.Engine, tip *protocol.Header, burn protocol.BurnIndex, tag uint64) *protocol.Tx {
	proof, err := engine.ProveBurn(burn, tip.Settled.Burns)
	s.must(err)
	proof.Tag = tag
	return s.decode(proof.Encode(s.Genesis.Chain))
}

// mine makes the story's blocks, up to a height, from what a script sends after each tip.
func (s *story) mine(last protocol.Height, script func(*protocol.Header, *settlement.Engine) []*protocol.Tx) {
	base := basetest.NewChain(s.Genesis, parallel.Serial)
	s.blocks = []*protocol.Block{{Header: base.Tip()}}
	for height := protocol.Height(1); height <= last; height++ {
		for _, tx := range script(new(base.Tip()), base.Engine) {
			result, _, _ := base.Rules.Submit(tx)
			s.must(result.Err)
		}
		update, err := base.Mine(uint64(height) * blockUs / 1000)
		s.must(err)
		s.blocks = append(s.blocks, update.Added...)
	}
}

// audit links the blocks again, whatever was done to them, and checks everything.
func (s *story) audit() (*Auditor, Unkept) {
	auditor := New(s.History, parallel.Serial)
	for height, block := range s.blocks {
		if height > 0 {
			block.Parent = s.blocks[height-1].Hash()
		}
		if s.before != nil {
			s.before(auditor, block.Height)
		}
		if auditor.Add(block, int64(block.TimeMs)*1000) != nil {
			return auditor, Unkept{}
		}
	}
	auditor.CheckBalances(s.rollup, s.base, s.fees)
	return auditor, auditor.CheckAnswers(s.circumstances)
}

// mustViolate takes a promise, and some words of the violation.
func (s *story) mustViolate(want string) {
	auditor, _ := s.audit()
	promise, words, _ := strings.Cut(want, " ")
	if !slices.ContainsFunc(auditor.Violations(), func(v string) bool { return strings.HasPrefix(v, promise) && strings.Contains(v, words) }) {
		s.Errorf("the audit found only %q", auditor.Violations())
	}
}

// sideFork has the auditor see a rival to one block, which is then abandoned.
func (s *story) sideFork(at protocol.Height, doctor func(*protocol.Block)) {
	s.before = func(a *Auditor, height protocol.Height) {
		if height == at {
			rival := protocol.Block{Header: s.blocks[at].Header, Txs: slices.Clone(s.blocks[at].Txs)}
			rival.TimeMs--
			doctor(&rival)
			s.must(a.Add(&rival, 0))
			s.must(a.Rewind(at - 1))
		}
	}
}

func TestHonestRun(t *testing.T) {
	s := newStory(t)
	s.sideFork(claimedAt, func(*protocol.Block) {}) // a claim that is mined again is not paid twice
	auditor, _ := s.audit()
	if status := auditor.Status(); len(auditor.Violations()) > 0 || !status.AtRest() || status.Overtaken {
		t.Fatalf("%q, with status %+v", auditor.Violations(), status)
	}
	want := []Outcome{
		deposit:  {Effect: Applied, Moved: 30, Height: queuedAt, BatchHeight: postedAt, Poster: protocol.KindBatch},
		forced:   {Effect: Applied, Moved: 5, Height: queuedAt, BatchHeight: postedAt, Poster: protocol.KindBatch, Position: 1, QueueIndex: 1},
		burn:     {Effect: Applied, Moved: 105, BatchHeight: postedAt, Poster: protocol.KindBatch, Position: 2},
		forge:    {Effect: Failed, Reason: s.reason(protocol.BadSignature), BatchHeight: postedAt, Poster: protocol.KindBatch, Position: 3},
		pay:      {Effect: Applied, Moved: 10, BatchHeight: postedAt, Poster: protocol.KindBatch, Position: 4},
		claim:    {Effect: Applied, Moved: 105, Height: claimedAt},
		unposted: {},
	}
	if !slices.Equal(s.Outcomes, want) {
		t.Errorf("the outcomes are\n%+v, and not\n%+v", s.Outcomes, want)
	}
	if blocks := auditor.Blocks(); blocks[claimedAt].Canonical || !blocks[claimedAt+1].Canonical {
		t.Error("the abandoned block is not marked so")
	}
}

func TestDoctoredRunsAreCaught(t *testing.T) {
	for _, c := range []struct {
		want   string // the promise, and some words of the violation
		doctor func(*story)
	}{
		{"P1 deposits and claims come to", func(s *story) { s.sideFork(10, func(b *protocol.Block) { b.Locked++ }) }},
		{"P1 locked and credited", func(s *story) { s.blocks[150].Settled.Supply++ }},
		{"P1 on the base chain", func(s *story) { s.base[2] *= 2 }},
		{"P2 not 64 deep", func(s *story) {
			s.sideFork(queuedAt+63, func(b *protocol.Block) { b.Txs = append(b.Txs, s.batch(&b.Header, queuedAt)) })
		}},
		{"P2 on top of a deposit", func(s *story) { s.Answers[pay].AtUs = (queuedAt + 63) * blockUs }},
		{"P3 past its deadline", func(s *story) {
			for _, block := range s.blocks[queuedAt+1:] {
				block.Txs = nil
				block.Inbox = protocol.Inbox{}
			}
		}},
		{"P3 skips an overdue entry", func(s *story) {
			for _, block := range s.blocks[queuedAt+1:] {
				block.Txs = nil
				block.Inbox = protocol.Inbox{}
			}
			s.blocks = s.blocks[:queuedAt+144+1]
			s.blocks[queuedAt+144].Txs = []*protocol.Tx{s.batch(&protocol.Header{}, queuedAt-1)}
		}},
		{"P3 not the one that the transactions make", func(s *story) { slices.Reverse(s.blocks[queuedAt].Txs) }},
		{"P3 never processed", func(s *story) {
			s.Rows[unposted].Kind = workload.ForcePay
			s.Answers[unposted].Reply = Accepted
		}},
		{"P4 had been 40 deep", func(s *story) {
			s.before = func(a *Auditor, height protocol.Height) {
				if height == 101 {
					_ = a.Rewind(100 - 41)
				}
			}
		}},
		{"P5 a second time", func(s *story) {
			s.sideFork(claimedAt+5, func(b *protocol.Block) { b.Txs = s.blocks[claimedAt].Txs })
		}},
		{"P5 no such burn is final", func(s *story) {
			s.sideFork(postedAt+63, func(b *protocol.Block) { b.Txs = s.blocks[claimedAt].Txs })
		}},
		{"P5 never paid", func(s *story) { s.blocks = s.blocks[:claimedAt]; s.Record(claim, 0, 0, protocol.BadProof) }},
		{"P6 a replay gives", func(s *story) { s.blocks[150].Settled.StateRoot[0]++ }},
		{"P6 a follower gives", func(s *story) { s.rollup[0], s.rollup[1] = s.rollup[1], s.rollup[0] }},
		{"P6 follower:0 has state root", func(s *story) {
			s.before = func(a *Auditor, height protocol.Height) {
				if height == lastHeight {
					a.CheckRoot("follower:0", postedAt, s.blocks[0].Settled.StateRoot.String())
				}
			}
		}},
		{"P6 the model finds", func(s *story) { // the real rules let through what the model does not
			s.before = func(a *Auditor, _ protocol.Height) { a.model.wallets[0].rollup = 9 }
		}},
		{"P7 not reported as dropped", func(s *story) { s.Record(unposted, 0, 6, nil) }},
		{"P7 not reported as dropped", func(s *story) { s.Record(unposted, 0, 4, nil); s.circumstances.OperatorGone = true }},
		{"P7 not reported as dropped", func(s *story) { s.Record(unposted, 9, 6, nil); s.circumstances.DisksLostUs = 8 }},
		{"P7 no batch was overtaken", func(s *story) { s.Record(unposted, 0, 6, nil); s.circumstances.Dropped = map[int]bool{unposted: true} }},
		{"P7 is final at 4", func(s *story) { s.Answers[resend].Position = 5 }},
		{"P7 resends the confirmed row", func(s *story) { s.Record(resend, 101*blockUs, 0, protocol.NonceUsed) }},
		{"P7 is forged", func(s *story) { s.Record(forge, 0, 3, nil) }},
		{"P8 and took effect", func(s *story) { s.Record(burn, 0, 0, protocol.Unavailable) }},
		{"P8 cannot be true", func(s *story) { s.Record(unposted, 0, 0, protocol.InsufficientFunds) }},
		{"P8 is on the chain", func(s *story) { s.Record(deposit, 0, 0, protocol.InsufficientFunds) }},
	} {
		t.Run(c.want, func(t *testing.T) {
			s := newStory(t)
			c.doctor(s)
			s.mustViolate(c.want)
		})
	}
}

// The taps were confirmed during block 68, on top of a deposit that was 64 deep from block 66.
func TestHeightProbesJudgeDepositsWithNoCommonClock(t *testing.T) {
	const confirmedUs, deep = 68 * blockUs, queuedAt + protocol.FinalityDepth
	for name, c := range map[string]struct {
		probes []HeightProbe
		early  bool
	}{
		"63 deep after the confirmation":  {[]HeightProbe{{0, deep - 2}, {confirmedUs + 1, deep - 1}, {confirmedUs + 2, deep}}, true},
		"64 deep after the confirmation":  {[]HeightProbe{{confirmedUs - 1, deep - 1}, {confirmedUs + 1, deep}}, false},
		"63 deep in the same microsecond": {[]HeightProbe{{confirmedUs, deep - 1}}, false},
	} {
		s := newStory(t)
		s.circumstances = Circumstances{HeightProbes: c.probes}
		auditor, _ := s.audit()
		if found := auditor.Violations(); (len(found) > 0) != c.early || c.early && !strings.HasPrefix(found[0], string(Deposits)) {
			t.Errorf("%s: the audit found %q", name, found)
		}
	}
}

func TestExceptionsToConfirmations(t *testing.T) {
	for want, excuse := range map[Unkept]func(*story){
		{DisksLost: 1}:    func(s *story) { s.circumstances.DisksLostUs = 10 },
		{OperatorGone: 1}: func(s *story) { s.circumstances.OperatorGone = true },
		{Dropped: 1}: func(s *story) {
			s.circumstances.Dropped = map[int]bool{unposted: true}
			s.sideFork(200, func(b *protocol.Block) { b.Txs = append(b.Txs, protocol.NewFallback(s.Genesis.Chain, queuedAt)) })
		},
	} {
		s := newStory(t)
		s.Record(unposted, 9, 6, nil)
		excuse(s)
		if auditor, unkept := s.audit(); unkept != want || len(auditor.Violations()) > 0 {
			t.Errorf("got %+v and %q, and not %+v", unkept, auditor.Violations(), want)
		}
	}
}

// A gateway that is cut off keeps the sequencer's answers, and delivers them when it is healed.
func TestALateConfirmationFromLostDisks(t *testing.T) {
	const lostUs, healedUs = 10, 20
	for name, c := range map[string]struct {
		sentUs, answeredUs int64
		want               Unkept
	}{
		"held back":               {sentUs: lostUs - 1, answeredUs: healedUs - 1, want: Unkept{DisksLost: 1}},
		"sent after the loss":     {sentUs: lostUs, answeredUs: healedUs - 1, want: Unkept{Vanished: 1}},
		"answered after the heal": {sentUs: lostUs - 1, answeredUs: healedUs, want: Unkept{Vanished: 1}},
	} {
		s := newStory(t)
		s.Rows[unposted].AtUs = c.sentUs
		s.Record(unposted, c.answeredUs, 6, nil)
		s.circumstances = Circumstances{DisksLostUs: lostUs, HeldBackUntilUs: healedUs}
		if _, unkept := s.audit(); unkept != c.want {
			t.Errorf("%s: got %+v, and not %+v", name, unkept, c.want)
		}
	}
}
