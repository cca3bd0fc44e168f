package protocol_test

import (
	"bytes"
	"encoding"
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// fuzzDecoder checks the contract of every decoder: it refuses with a stable
// code, or else what it read is written back as the very same bytes. So nothing
// has a second encoding. Each seed is also tried cut short, padded and damaged.
func fuzzDecoder[T any](f *testing.F, decode func([]byte) (T, error), encode func(T) []byte, seeds ...[]byte) {
	check := func(t testing.TB, encoded []byte) {
		value, err := decode(encoded)
		if err != nil && protocol.CodeOf(err).Class() != protocol.Refused {
			t.Fatalf("%x is refused without a stable code: %v", encoded, err)
		}
		if err == nil && !bytes.Equal(encode(value), encoded) {
			t.Fatalf("%x is a second encoding of %x", encoded, encode(value))
		}
	}
	for _, seed := range seeds {
		if _, err := decode(seed); err != nil {
			f.Fatalf("seed %x is refused: %v", seed, err)
		}
		f.Add(seed)
		check(f, append(bytes.Clone(seed), 0))
		for i := range seed {
			check(f, seed[:i])
			damaged := bytes.Clone(seed)
			damaged[i] ^= 0x81
			check(f, damaged)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { check(t, encoded) })
}

// storyTxs returns the story's transactions that pass a filter, encoded.
func storyTxs(keep func(*protocol.Tx) bool) (encoded [][]byte) {
	for _, frame := range story().Fork {
		for _, tx := range frame.Block.Txs {
			if keep(tx) {
				encoded = append(encoded, tx.Encoded)
			}
		}
	}
	return encoded
}

func onTestChain[T any](decode func(protocol.Hash, []byte) (T, error)) func([]byte) (T, error) {
	return func(encoded []byte) (T, error) { return decode(testChain, encoded) }
}

// rebuild encodes a transaction from its decoded fields, and checks its ID.
func rebuild(tx *protocol.Tx) []byte {
	var again *protocol.Tx
	switch {
	case tx.Request != nil:
		again = &protocol.Tx{ID: tx.Request.ID(testChain), Encoded: tx.Request.Encode(testChain)}
	case tx.Kind == protocol.KindFallback:
		again = protocol.NewFallback(testChain, tx.Clock)
	case tx.Kind == protocol.KindLastCall:
		again = protocol.NewLastCall(testChain, tx.Clock)
	case tx.Claim != nil:
		claim := must(protocol.DecodeClaim(testChain, tx.Encoded))
		return claim.Encode(testChain)
	default:
		builder := protocol.NewBatchBuilder(0)
		for _, op := range tx.Batch.Ops.All() {
			builder.Add(op)
		}
		again = builder.Seal(testChain, scenario.Operator, tx.Batch.Parent, tx.Batch.Queue)
		if again.Batch.Signature != tx.Batch.Signature {
			return bytes.Replace(again.Encoded, again.Batch.Signature[:], tx.Batch.Signature[:], 1)
		}
		if again.Batch.Shape != tx.Batch.Shape {
			return nil
		}
	}
	if again.ID != tx.ID {
		return nil
	}
	return again.Encoded
}

func FuzzDecodeTx(f *testing.F) {
	fuzzDecoder(f, onTestChain(protocol.DecodeTx), rebuild, storyTxs(func(*protocol.Tx) bool { return true })...)
}

func FuzzDecodeRequest(f *testing.F) {
	encode := func(r protocol.Request) []byte { return r.Encode(testChain) }
	fuzzDecoder(f, onTestChain(protocol.DecodeRequest), encode, storyTxs(func(tx *protocol.Tx) bool { return tx.Request != nil })...)
}

func FuzzDecodeTicket(f *testing.F) {
	payment := fare()
	ticket := protocol.NewTicket(testChain, scenario.Alice, &payment)
	fuzzDecoder(f, onTestChain(protocol.DecodeTicket), func(t protocol.Ticket) []byte { return t.Encode(testChain) }, ticket.Encode(testChain))
}

func FuzzDecodeRequestBody(f *testing.F) {
	r := fare()
	fuzzDecoder(f, protocol.DecodeRequestBody, func(r protocol.Request) []byte { return r.AppendBody(nil) }, r.AppendBody(nil))
}

func FuzzDecodeClaim(f *testing.F) {
	encode := func(c protocol.Claim) []byte { return c.Encode(testChain) }
	fuzzDecoder(f, onTestChain(protocol.DecodeClaim), encode, storyTxs(func(tx *protocol.Tx) bool { return tx.Claim != nil })...)
}

func FuzzDecodeOps(f *testing.F) {
	decode := func(encoded []byte) (protocol.Ops, error) {
		_, err := protocol.Ops(encoded).Shape()
		return encoded, err
	}
	encode := func(ops protocol.Ops) (b []byte) {
		for offset, op := range ops.All() {
			if offset != len(b) {
				return nil
			}
			b = op.Append(b)
		}
		return b
	}
	longest := longestOp()
	fuzzDecoder(f, decode, encode, story().Fork[65].Block.Txs[0].Batch.Ops, longest.Append(nil))
}

func FuzzDecodeEntries(f *testing.F) {
	encode := func(entries []protocol.Entry) (b []byte) {
		for i := range entries {
			b = entries[i].Append(b)
		}
		return b
	}
	fuzzDecoder(f, protocol.DecodeEntries, encode, encode(story().Queue()))
}

func FuzzDecodeHeader(f *testing.F) {
	fuzzDecoder(f, protocol.DecodeHeader, func(h protocol.Header) []byte { return h.Append(nil) }, story().Tip().Block.Header.Append(nil))
}

func FuzzDecodeBlock(f *testing.F) {
	fork := story().Fork
	fuzzDecoder(f, onTestChain(protocol.DecodeBlock), (*protocol.Block).Encode, fork[0].Block.Encode(), fork[1].Block.Encode(), fork[65].Block.Encode())
}

func FuzzDecodeTxs(f *testing.F) {
	encode := func(txs []*protocol.Tx) []byte { return protocol.AppendTxs(nil, txs) }
	fuzzDecoder(f, onTestChain(protocol.DecodeTxs), encode, encode(story().Fork[1].Block.Txs))
}

func FuzzDecodeParams(f *testing.F) {
	fuzzDecoder(f, protocol.DecodeParams, func(p protocol.Params) []byte { return p.Append(nil) }, scenario.Genesis().Params.Append(nil))
}

func FuzzDecodeGenesis(f *testing.F) {
	fuzzDecoder(f, protocol.DecodeGenesis, (*protocol.Genesis).Encode, scenario.Genesis().Encode())
}

func FuzzParseText(f *testing.F) {
	f.Add(scenario.Alice.Key().String())
	f.Add(testChain.String())
	f.Add("2.75")
	f.Fuzz(func(t *testing.T, text string) {
		check := func(value encoding.TextMarshaler, err error, refusal protocol.Code) {
			if err == nil && string(must(value.MarshalText())) != strings.ToLower(text) || err != nil && !errors.Is(err, refusal) {
				t.Fatalf("%q is read as %v, %v", text, value, err)
			}
		}
		key, err := protocol.ParseKey(text)
		check(key, err, protocol.BadAddress)
		hash, err := protocol.ParseHash(text)
		check(hash, err, protocol.Malformed)
		if amount, err := protocol.ParseAmount(text); err == nil && must(protocol.ParseAmount(amount.String())) != amount {
			t.Fatalf("%q is read as %v, which does not read back", text, amount)
		}
	})
}

func TestParseAmount(t *testing.T) {
	for text, want := range map[string]protocol.Amount{"3": 300, "2.5": 250, "2.05": 205, "0": 0, "92233720368547758.07": protocol.MaxAmount} {
		if got, err := protocol.ParseAmount(text); got != want || err != nil {
			t.Errorf("%q is read as %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", ".5", "-1", "+1", "1.234", "1e3", "1_0", "1.2.", " 1", "92233720368547758.08"} {
		if got, err := protocol.ParseAmount(text); err == nil {
			t.Errorf("%q is read as %d", text, got)
		}
	}
}

func longestOp() protocol.Op {
	const most = 1<<64 - 1
	return protocol.Op{Kind: protocol.KindBurn, From: protocol.MaxAccounts, Amount: most, Nonce: most, Expiry: most}
}

func TestAFullBatchFitsAndALargerOneDoesNot(t *testing.T) {
	op := longestOp()
	builder := protocol.NewBatchBuilder(0)
	if size := len(op.Append(nil)); size != protocol.MaxOpSize {
		t.Fatalf("the longest operation has %d bytes", size)
	}
	for !builder.Full() {
		builder.Add(&op)
	}
	full := builder.Seal(testChain, scenario.Operator, protocol.BatchRef{}, protocol.QueueMark{}).Encoded
	if _, err := protocol.DecodeTx(testChain, full); err != nil {
		t.Error(err)
	}
	if _, err := protocol.DecodeTx(testChain, op.Append(full)); !errors.Is(err, protocol.TooLarge) {
		t.Errorf("one more operation gives %v", err)
	}
}

func TestAGenesisThatWouldBreakAPromiseIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*protocol.Genesis)
		want   protocol.Code
	}{
		"nothing wrong":       {func(*protocol.Genesis) {}, ""},
		"shallow depths":      {func(g *protocol.Genesis) { g.Params.Depths.Finality-- }, protocol.Malformed},
		"a short deadline":    {func(g *protocol.Genesis) { g.Params.Deadline-- }, protocol.Malformed},
		"no block time":       {func(g *protocol.Genesis) { g.Params.BlockTime = 0 }, protocol.Malformed},
		"no room for exits":   {func(g *protocol.Genesis) { g.Params.Space.Forced = 0 }, protocol.Malformed},
		"no room for a batch": {func(g *protocol.Genesis) { g.Params.Space.BatchBytes = protocol.MaxBatchSize - 1 }, protocol.Malformed},
		"a weak sequencer":    {func(g *protocol.Genesis) { g.Params.Sequencer = scenario.Weak }, protocol.BadKey},
		"a weak rider":        {func(g *protocol.Genesis) { g.Keys[0] = scenario.Weak }, protocol.BadKey},
		"too much money":      {func(g *protocol.Genesis) { g.Balances[0] = 1<<64 - 2000 }, protocol.Overflow},
	} {
		if got := protocol.CodeOf(scenario.Genesis(c.change).Validate()); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func BenchmarkDecodeBatch(b *testing.B) {
	r := fare()
	builder := protocol.NewBatchBuilder(0)
	for i := range protocol.AccountIndex(60_000) {
		builder.Add(&protocol.Op{Kind: r.Kind, From: 64 * i, To: i % 9000, Amount: r.Amount, Expiry: r.Expiry, Signature: r.Signature})
	}
	encoded := builder.Seal(testChain, scenario.Operator, protocol.BatchRef{}, protocol.QueueMark{}).Encoded
	b.SetBytes(int64(len(encoded)))
	for b.Loop() {
		must(protocol.DecodeTx(testChain, encoded))
	}
}
