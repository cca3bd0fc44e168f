package account_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

func richTable(accounts int) account.Table {
	balances := make([]protocol.Amount, accounts)
	for i := range balances {
		balances[i] = 1_000_000
	}
	return account.NewTable(balances)
}

func readPacked(packed []byte) (table account.Table, err error) {
	err = codec.Decode(packed, func(r *codec.Reader) { table = account.ReadPackedTable(r, parallel.Workers(3)) })
	return table, err
}

// The first accounts are the busiest, so their windows grow wide.
func TestAPackedTableGoesOnAsTheOriginalDoes(t *testing.T) {
	const accounts = 2*account.PageSize + 40
	random := rand.New(rand.NewPCG(1, 2))
	original := richTable(accounts)
	twin := richTable(accounts)
	for round := range 10 {
		for range 1000 {
			i := protocol.AccountIndex(random.IntN(accounts >> random.IntN(12)))
			nonce := protocol.NewOrder(0, random.Uint32N(500)).Try(random.IntN(3))
			if random.IntN(3) == 0 {
				nonce = protocol.Nonce(random.IntN(500))
			}
			declined := nonce.IsTry() && random.IntN(4) == 0
			for _, table := range []*account.Table{&original, &twin} {
				switch {
				case !table.Unused(i, nonce):
				case declined:
					table.Decline(i, nonce, 0, (&protocol.Fees{}).Widths(false))
				default:
					table.Spend(i, nonce, 1, 0, (&protocol.Fees{}).Widths(false))
				}
			}
		}
		packed := codec.Encode(twin.WritePacked)
		if _, err := readPacked(packed[:random.IntN(len(packed))]); err == nil {
			t.Fatal("part of a table passes for all of it")
		}
		var err error
		twin, err = readPacked(packed)
		if err != nil || !bytes.Equal(codec.Encode(twin.Write), codec.Encode(original.Write)) {
			t.Fatalf("the tables differ after round %d: %v", round, err)
		}
	}
}

// Each of a million accounts has paid with an order.
func BenchmarkEncodings(b *testing.B) {
	table := richTable(1_000_000)
	for i := range protocol.AccountIndex(table.Len()) {
		table.Spend(i, protocol.NewOrder(1000, rand.Uint32()).Try(0), 1, 1000, (&protocol.Fees{}).Widths(false))
	}
	run := func(name string, write func(*codec.Writer), read func(*codec.Reader) account.Table) {
		var encoded bytes.Buffer
		b.Run(name+"/write", func(b *testing.B) {
			for b.Loop() {
				encoded.Reset()
				codec.Write(&encoded, write)
			}
			b.ReportMetric(float64(encoded.Len())/float64(table.Len()), "B/account")
		})
		b.Run(name+"/read", func(b *testing.B) {
			for b.Loop() {
				codec.Decode(encoded.Bytes(), func(r *codec.Reader) { read(r) })
			}
		})
	}
	run("listed", table.Write, account.ReadTable)
	run("packed", table.WritePacked, func(r *codec.Reader) account.Table { return account.ReadPackedTable(r, parallel.Serial) })
}

func TestAPackedTableOfManyRoundsIsWholeAndItsMoneyFits(t *testing.T) {
	const accounts = 260*account.PageSize + 1
	table := richTable(accounts)
	for i := protocol.AccountIndex(0); i < accounts; i += account.PageSize {
		table.SetBalance(i, protocol.Amount(i))
	}
	packed := codec.Encode(table.WritePacked)
	twin, err := readPacked(packed)
	if err != nil || !bytes.Equal(codec.Encode(twin.WritePacked), packed) {
		t.Fatalf("the tables differ: %v", err)
	}
	table.SetBalance(0, 1<<63)
	table.SetBalance(accounts-1, 1<<63)
	if _, err := readPacked(codec.Encode(table.WritePacked)); err == nil {
		t.Fatal("it takes pages whose money overflows only together")
	}
}
