package scenario

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// RunScripts runs each .txt file in the calling package's testdata, and compares what its
// commands print with the transcript in the file. With REWRITE_SCRIPTS set, it replaces the
// transcripts instead. README.md explains the commands.
func RunScripts(t *testing.T) {
	// Rewriting turns a change of behaviour into a diff. It is off because the scripts then check nothing. Turn it on
	// after a change that was meant, and read the diff. Nothing was measured, and there is no journal entry.
	rewrite := os.Getenv("REWRITE_SCRIPTS") != ""
	paths := must(filepath.Glob("testdata/*.txt"))
	if len(paths) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			want := strings.Split(string(must(os.ReadFile(path))), "\n")
			got := transcribe(t, want)
			if rewrite {
				if err := os.WriteFile(path, []byte(strings.Join(got, "\n")), 0o644); err != nil {
					t.Fatal(err)
				}
				return
			}
			for i := range min(len(got), len(want)) {
				if got[i] != want[i] {
					t.Fatalf("%s:%d:\n got: %s\nwant: %s", path, i+1, got[i], want[i])
				}
			}
			if len(got) != len(want) {
				t.Fatalf("%s: the transcript has %d lines, not %d", path, len(got), len(want))
			}
		})
	}
}

// transcribe runs the commands among lines, and puts under each what it printed.
func transcribe(t *testing.T, lines []string) (transcript []string) {
	s := &script{t: t}
	for _, line := range lines {
		if strings.HasPrefix(line, "  ") {
			continue
		}
		transcript = append(transcript, line)
		if line == "" || line[0] == '#' {
			continue
		}
		s.run(line)
		for len(s.output) > 0 {
			text := s.output[0]
			repeats := 0
			for ; len(s.output) > 0 && s.output[0] == text; s.output = s.output[1:] {
				repeats++
			}
			if repeats > 1 {
				text += fmt.Sprintf(" (%d times)", repeats)
			}
			transcript = append(transcript, "    "+text)
		}
	}
	return transcript
}

type command struct {
	words   []string
	options map[string]string
}

func parse(line string) command {
	c := command{options: map[string]string{}}
	for _, field := range strings.Fields(line) {
		if name, value, _ := strings.Cut(field, "="); value != "" {
			c.options[name] = value
		} else {
			c.words = append(c.words, field)
		}
	}
	return c
}

func number(text string) uint64 { return must(strconv.ParseUint(text, 10, 64)) }

// option returns a numeric option, or otherwise if it is not given.
func option[T ~uint32 | ~uint64](c command, name string, otherwise T) T {
	if text, given := c.options[name]; given {
		return T(number(text))
	}
	return otherwise
}

type script struct {
	*World
	t      *testing.T
	output []string

	messages map[string][][]byte      // by name; a flood has many
	names    map[protocol.Hash]string // by transaction
	nonces   map[string]protocol.Nonce
	crowd    []string
	always   []string // commands to run before each block
}

func (s *script) say(format string, args ...any) {
	s.output = append(s.output, fmt.Sprintf(format, args...))
}

func (s *script) run(line string) {
	c := parse(line)
	switch verb := c.words[0]; {
	case verb == "always":
		s.always = append(s.always, strings.TrimPrefix(line, "always "))
	case len(c.words) > 2 && c.words[1] == "=":
		c.words = c.words[2:]
		s.define(verb, c)
	case verb == "genesis":
		s.start(c)
	case verb == "send":
		for _, name := range c.words[1:] {
			s.send(name)
		}
	case verb == "mine" && c.options["until"] != "":
		s.mineUntil(c.options["until"])
	case verb == "mine":
		for height := option(c, "to", s.Height()+1); s.Height() < height; {
			s.report(s.mine())
		}
	case verb == "reorg":
		s.reorg(c)
	case verb == "show":
		for _, name := range c.words[1:] {
			s.show(name)
		}
	default:
		s.t.Fatalf("%q is not a command", verb)
	}
}

// mine makes a block, after the commands that come before each. What those print is dropped.
func (s *script) mine() (chain.Update, error) {
	printed := len(s.output)
	for _, line := range s.always {
		s.run(line)
	}
	s.output = s.output[:printed]
	return s.Mine()
}

// mineUntil reports only the block that takes the named transaction, and how many of its kind went first.
func (s *script) mineUntil(name string) {
	const mostBlocks = 100
	wanted := s.tx(name)
	ahead := 0
	for range mostBlocks {
		if _, err := s.mine(); err != nil {
			s.t.Fatal(err)
		}
		for _, tx := range s.Tip().Block.Txs {
			if tx.ID == wanted.ID {
				s.say("block %d takes %s, after %d others of its kind", s.Height(), name, ahead)
				return
			}
			if tx.Kind == wanted.Kind {
				ahead++
			}
		}
	}
	s.say("%d blocks do not take %s", mostBlocks, name)
}

func (s *script) start(c command) {
	s.crowd = nil
	s.always = nil
	fees := WithFees(option(c, "flat", protocol.Amount(0)), option(c, "opening", protocol.Amount(0)), option(c, "bond", protocol.Amount(0)))
	genesis := Genesis(fees, func(g *protocol.Genesis) {
		g.Params.Deadline = option(c, "deadline", g.Params.Deadline)
		g.BaseBalances[2] = option(c, "carol", g.BaseBalances[2])
		if slices.Contains(c.words, "owned") {
			WithOwner(g)
		}
		space := &g.Params.Space
		for name, share := range map[string]*uint32{
			"batches": &space.Batches, "transfers": &space.Transfers, "deposits": &space.Deposits,
			"forced": &space.Forced, "claims": &space.Claims, "quota": &space.ForcedPerAccount,
			"exits": &space.Exits, "backlog": &space.Backlog, "accounts": &space.Accounts,
		} {
			*share = option(c, name, *share)
		}
		for i := range int(option(c, "crowd", uint32(0))) { // ahead of the cast, so that it wins every tie
			s.crowd = append(s.crowd, fmt.Sprint("crowd", i))
			g.Keys = slices.Insert(g.Keys, i, key(s.crowd[i]))
			g.BaseBalances = slices.Insert(g.BaseBalances, i, 100)
			g.Balances = slices.Insert(g.Balances, i, 100)
		}
		if _, given := c.options["float"]; given {
			WithVersion5(option(c, "float", protocol.Amount(0)))(g)
		}
	})
	if err := genesis.Validate(); err != nil {
		s.say("refused: %s", protocol.CodeOf(err))
	}
	// No genesis file can have these two, so they come after its validation.
	if slices.Contains(c.words, "scaled") {
		Scaled(1, 1)(genesis.Genesis)
	}
	genesis.Params.Depths.ProofLifetime = option(c, "proofs", protocol.ProofLifetime)
	genesis.Params.Depths.LateBlocks = option(c, "late", genesis.Params.Depths.LateBlocks)
	s.World = NewWorld(genesis)
	s.messages = map[string][][]byte{}
	s.names = map[protocol.Hash]string{}
	s.nonces = map[string]protocol.Nonce{}
}

func key(name string) protocol.Key {
	switch name {
	case "weak":
		return Weak
	case "float":
		return protocol.FloatKey
	}
	return Signer(name).Key()
}

func (s *script) tx(name string) *protocol.Tx {
	return must(protocol.DecodeTx(s.Genesis.Chain, s.messages[name][0]))
}

func (s *script) define(name string, c command) {
	s.messages[name] = nil
	for _, c := range s.expand(c) {
		var encoded []byte
		switch c.words[0] {
		case "batch":
			encoded = s.batch(c)
		case "appoint", "upgrade":
			sign := protocol.NewAppointment
			if c.words[0] == "upgrade" {
				sign = protocol.NewUpgrade
			}
			signer := Signer(cmp.Or(c.options["signer"], "owner"))
			owner := key(cmp.Or(c.options["owner"], "owner"))
			encoded = sign(s.Genesis.Chain, signer, number(c.words[1]), key(c.words[2]), owner).Encoded
		case "claim":
			encoded = s.claim(c)
		case "fallback":
			encoded = protocol.NewFallback(s.Genesis.Chain, protocol.Height(number(c.words[1]))).Encoded
		case "last-call":
			encoded = protocol.NewLastCall(s.Genesis.Chain, protocol.Height(number(c.words[1]))).Encoded
		case "exit":
			encoded = s.exit(c)
		default:
			encoded = s.request(c)
		}
		s.messages[name] = append(s.messages[name], encoded)
		if tx, err := protocol.DecodeTx(s.Genesis.Chain, encoded); err == nil {
			s.names[tx.ID] = name
		}
	}
}

// expand returns a definition once for each message that it stands for.
func (s *script) expand(c command) (each []command) {
	with := func(word, replacement string) command {
		words := strings.Fields(strings.ReplaceAll(strings.Join(c.words, " "), word, replacement))
		return command{words: words, options: c.options}
	}
	switch {
	case slices.Contains(c.words, "crowd"):
		for _, member := range s.crowd {
			each = append(each, with("crowd", member))
		}
	case slices.Contains(c.words, "crowd's"):
		for i, burn := range s.Tip().Model.FinalBurns() {
			if int(burn.Sender) < len(s.crowd) && !s.Tip().Model.Paid(protocol.BurnIndex(i)) {
				each = append(each, with("crowd's", fmt.Sprint(i)))
			}
		}
	default:
		each = append(each, c)
	}
	return slices.Repeat(each, int(option(c, "count", uint64(1))))
}

func (s *script) exit(c command) []byte {
	exit := protocol.NewExit(s.Genesis.Chain, Signer(c.words[1]), option(c, "at", s.Height()))
	exit.Amount = option(c, "amount", exit.Amount)
	exit.Nonce = option(c, "nonce", exit.Nonce)
	if name, given := c.options["to"]; given {
		exit.To = key(name)
	}
	exit.Sign(s.Genesis.Chain, Signer(cmp.Or(c.options["signer"], c.words[1])))
	exit.From = key(c.words[1])
	return exit.Encode(s.Genesis.Chain)
}

func (s *script) request(c command) []byte {
	r := protocol.Request{Kind: protocol.KindPay, To: key(c.words[2]), Expiry: option(c, "expiry", Never)}
	for r.Kind.String() != c.words[0] && r.Kind <= protocol.KindDeposit {
		r.Kind++
	}
	if c.words[3] != "everything" {
		r.Amount = protocol.Amount(number(c.words[3]))
	}
	r.Forced = slices.Contains(c.words[4:], "forced")
	if sale, given := c.options["refunds"]; given {
		r.Refund = true
		r.Sale = s.tx(sale).Request.Nonce.Order()
		r.Expiry = min(r.Expiry, math.MaxUint32)
	}
	counter := fmt.Sprint(c.words[1], r.Kind.OnRollup())
	r.Nonce = option(c, "nonce", s.nonces[counter])
	if height, drawn, given := strings.Cut(c.options["order"], "."); given {
		r.Nonce = protocol.NewOrder(protocol.Height(number(height)), uint32(number(drawn))).Try(int(option(c, "try", uint32(0))))
	}
	s.nonces[counter] = r.Nonce + option(c, "step", protocol.Nonce(1))

	chain := s.Genesis.Chain
	if c.options["chain"] == "other" {
		chain[0]++
	}
	r.Sign(chain, Signer(cmp.Or(c.options["signer"], c.words[1])))
	r.From = key(c.words[1])
	return r.Encode(chain)
}

func (s *script) batch(c command) []byte {
	parent := s.Tip().Block.Inbox.Batch
	clock := s.Tip().Block.Inbox.BatchClock
	if name, given := c.options["parent"]; given {
		parent = s.tx(name).BatchRef()
	}
	builder := protocol.NewBatchBuilder(0)
	for _, word := range c.words[1:] {
		if word == "advance" {
			word = fmt.Sprint("advance:", s.Genesis.Params.Eligible(s.Height()+1))
		}
		if text, isAdvance := strings.CutPrefix(word, "advance:"); isAdvance {
			op := protocol.Advance(protocol.Height(number(text)))
			builder.Add(&op)
			clock = max(clock, op.Clock)
		}
		name, mode, _ := strings.Cut(word, "/")
		for _, encoded := range s.messages[name] {
			request := must(protocol.DecodeRequest(s.Genesis.Chain, encoded))
			op := s.Op(&request)
			switch mode {
			case "":
			case "covered":
				op.Mode = protocol.Covered
			case "drawn":
				op.Mode = protocol.Draw
				op.Signature = protocol.Signature{}
			default:
				op.Void(protocol.Code(mode), request.To)
			}
			builder.Add(&op)
		}
	}
	signer := Signer(cmp.Or(c.options["signer"], "operator"))
	return builder.Seal(s.Genesis.Chain, signer, parent, s.Mark(option(c, "queue", clock))).Encoded
}

func (s *script) claim(c command) []byte {
	size := s.Tip().Commitment.Burns
	if slices.Contains(c.words, "final") {
		size = s.Tip().Block.Settled.Burns
	}
	claim := must(s.Tip().Engine.ProveBurn(s.burnIndex(c.words[1]), option(c, "log", size)))
	claim.Tag = uint64(len(s.messages))
	claim.Burn.Amount = option(c, "amount", claim.Burn.Amount)
	claim.Proof.Index = option(c, "index", claim.Proof.Index)
	claim.Proof.Size = option(c, "size", claim.Proof.Size)
	if name, given := c.options["to"]; given {
		claim.Burn.Recipient = key(name)
	}
	return append(claim.Encode(s.Genesis.Chain), make([]byte, option(c, "pad", uint64(0)))...)
}

// burnIndex takes a burn's number, or the name of the request that made it.
func (s *script) burnIndex(word string) protocol.BurnIndex {
	if s.messages[word] == nil {
		return protocol.BurnIndex(number(word))
	}
	id := s.tx(word).ID
	return protocol.BurnIndex(slices.IndexFunc(s.Tip().Engine.Burns(), func(burn protocol.Burn) bool { return burn.Request == id }))
}

// send does what a base node does with bytes from the network.
func (s *script) send(name string) {
	for _, encoded := range s.messages[name] {
		tx, err := protocol.DecodeTx(s.Genesis.Chain, encoded)
		if err == nil && tx.Request != nil && !tx.Request.Verify(s.Genesis.Chain) {
			err = protocol.BadSignature
		}
		if err == nil {
			result, waiting, evicted := s.Chain.Submit(tx)
			for _, out := range evicted {
				s.say("%s makes way for %s: %s", s.names[out.ID], name, protocol.CodeOf(out.Err))
			}
			err = result.Err
			if err == nil && !waiting {
				s.say("%s is already in block %d", name, result.Inclusion.Height)
			}
		}
		if err != nil {
			s.say("%s is refused: %s", name, protocol.CodeOf(err))
		}
	}
}

func (s *script) reorg(c command) {
	r := chain.Reorg{
		Depth: protocol.Height(number(c.words[1])), Growth: option(c, "growth", protocol.Height(0)), Seed: option(c, "seed", uint64(0)),
		Orphans: map[string]chain.Orphans{"remine": chain.Remine, "shuffle": chain.Shuffle, "drop": chain.Drop}[c.words[2]],
	}
	if name, given := c.options["inject"]; given {
		for _, encoded := range s.messages[name] {
			r.Inject = append(r.Inject, must(protocol.DecodeTx(s.Genesis.Chain, encoded)))
		}
	}
	if name, given := c.options["forget"]; given {
		r.Forget = append(r.Forget, s.tx(name).ID)
	}
	update, err := s.Reorg(&r)
	if protocol.CodeOf(err) == protocol.BadReorg {
		s.say("refused: %s", protocol.BadReorg)
		return
	}
	if err == nil {
		s.say("blocks %d to %d give way to %[1]d to %[3]d", update.Removed[0].Height, update.Removed[r.Depth-1].Height, s.Height())
	}
	s.report(update, err)
}

func (s *script) report(update chain.Update, err error) {
	if err != nil {
		s.t.Fatal(err)
	}
	for _, block := range update.Added {
		for _, tx := range block.Txs {
			if tx.Kind == protocol.KindLastCall {
				s.say("block %d ends with the last call for height %d", block.Height, tx.Clock)
			} else if _, known := s.names[tx.ID]; !known && tx.IsFallback() {
				s.say("block %d adds a fallback for height %d", block.Height, tx.Clock)
			} else {
				s.say("block %d takes %s", block.Height, s.names[tx.ID])
			}
			s.reportReceipts(s.Fork[block.Height], tx)
		}
		if now, before := block.Settled, s.Fork[block.Height-1].Block.Settled; now.Position != before.Position {
			s.say("block %d makes block %d final: supply %d, burned %d", block.Height, now.Height, now.Supply, now.Burned)
		}
	}
	for _, result := range update.Results {
		if result.Err != nil {
			s.say("%s is refused: %s", s.names[result.ID], protocol.CodeOf(result.Err))
		}
	}
}

func (s *script) reportReceipts(frame *Frame, batch *protocol.Tx) {
	for _, receipt := range frame.Receipts {
		name := cmp.Or(s.names[receipt.Request.ID(s.Genesis.Chain)], "a request")
		switch {
		case receipt.Batch != batch:
		case receipt.Covered:
			s.say("  %s fails: %s, and the float pays %d", name, receipt.Failure, receipt.Moved)
		case receipt.Voided:
			s.say("  %s is voided: %s", name, receipt.Failure)
		case receipt.Failure != "":
			s.say("  %s fails: %s", name, receipt.Failure)
		case receipt.Request.Kind.Burns():
			s.say("  %s burns %d, as burn %d", name, receipt.Moved, receipt.Burn)
		default:
			s.say("  %s moves %d", name, receipt.Moved)
		}
	}
}

func (s *script) show(name string) {
	head := s.Tip().Block
	if name == "bridge" {
		s.say("height %d: locked %d, claimed %d, %d of %d entries processed, clock %d, batch %d, %d in the pool", head.Height,
			head.Locked, head.Claimed, head.Inbox.Processed, head.Queue.Length, head.Inbox.Clock, head.Inbox.Batch.Number, s.Chain.Waiting())
		return
	}
	if name == "clocks" {
		s.say("height %d: clock %d, batch clock %d", head.Height, head.Inbox.Clock, head.Inbox.BatchClock)
		return
	}
	key := key(name)
	onRollup := func(frame *Frame) string {
		leaf, proof, err := frame.Engine.ProveAccount(&key)
		if err != nil {
			return "unopened"
		}
		if err := leaf.Verify(proof, &frame.Commitment); err != nil {
			s.t.Fatal(err)
		}
		return fmt.Sprint(uint64(leaf.Balance))
	}
	base, _ := s.Chain.Tip().Account(&key)
	s.say("%s: base %d, posted %s, final %s", name, base, onRollup(s.Tip()), onRollup(s.final(head.Height)))
}
