package follower

import (
	"encoding/binary"
	"io/fs"
	"iter"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// rush is a chain of fares as gates admit them: each has an order and an attempt, a tenth
// are declined, and a few of the 18,000 payees get most of them.
type rush struct {
	genesis *account.Genesis
	seed    uint64
	fares   int             // in each block
	paid    []protocol.Hash // a sample
	copied  int             // the sum of copiedBytes
}

func newRush(riders, fares int, changes ...func(*protocol.Genesis)) *rush {
	withOrders := func(g *protocol.Genesis) { g.Owner = scenario.Owner.Key() }
	genesis := scenario.Genesis(append(changes, scenario.Crowd(riders), withOrders)...)
	return &rush{genesis: genesis, seed: rand.Uint64(), fares: fares}
}

// contents is for withRoots, whose first pass needs only the blocks that become final.
func (r *rush) contents(blocks int) iter.Seq[[]*protocol.Tx] {
	count := blocks - int(r.genesis.Params.Depths.Finality)
	return func(yield func([]*protocol.Tx) bool) {
		defer func() { count = blocks }()
		random := rand.New(rand.NewPCG(r.seed, 1))
		payees := rand.NewZipf(random, 1.1, 1, 17_999)
		rides := make([]uint8, len(r.genesis.Keys))
		r.paid = nil
		r.copied = 0
		var parent protocol.BatchRef
		for range count {
			var txs []*protocol.Tx
			for left := r.fares; left > 0; left -= loadBatch {
				builder := protocol.NewBatchBuilder(600 << 10)
				for i := range min(left, loadBatch) {
					op := drawFare(random, payees, rides)
					builder.Add(&op)
					r.copied += copiedBytes(&op)
					if i%375 == 0 && op.Amount == 275 {
						request := protocol.Request{Kind: op.Kind, From: r.genesis.Keys[op.From], To: r.genesis.Keys[op.To], Amount: op.Amount, Nonce: op.Nonce, Expiry: op.Expiry}
						r.paid = append(r.paid, request.ID(r.genesis.Chain))
					}
				}
				txs = append(txs, builder.Seal(r.genesis.Chain, scenario.Operator, parent, protocol.QueueMark{}))
				parent = txs[len(txs)-1].BatchRef()
			}
			if !yield(txs) {
				return
			}
		}
	}
}

// copiedBytes is what a history keeps of a fare's block: its ID, order, attempt, parties and amount.
func copiedBytes(op *protocol.Op) int {
	size := len(protocol.Hash{}) + 8 + 8
	var room [binary.MaxVarintLen64]byte
	for _, number := range []uint64{uint64(op.From), uint64(op.To), uint64(op.Amount)} {
		size += binary.PutUvarint(room[:], number)
	}
	return size
}

func drawFare(random *rand.Rand, payees *rand.Zipf, rides []uint8) protocol.Op {
	from := random.IntN(len(rides))
	rides[from]++
	op := protocol.Op{
		Kind:    protocol.KindPay,
		From:    protocol.AccountIndex(from),
		To:      protocol.AccountIndex(payees.Uint64()),
		Amount:  275,
		Nonce:   protocol.NewOrder(0, uint32(from)*2654435761>>5+uint32(rides[from])).Try(0),
		Expiry:  protocol.DefaultLifetime,
		Attempt: protocol.EncryptedAttempt(random.Uint64() | 1),
	}
	if random.IntN(10) == 0 {
		op.Amount = 1 << 40
	}
	return op
}

// BenchmarkRush is all that a follower does with a fare but receive it and check its signature. Its CPU time
// includes making the blocks. Run it with -benchtime 1x. The larger takes 8 GB of memory, and 4 of disk.
func BenchmarkRush(b *testing.B) {
	b.Run("4M", func(b *testing.B) { benchmarkRush(b, 4_000_000, 100_000) })
	b.Run("30M", func(b *testing.B) { benchmarkRush(b, 30_000_000, 400_000) })
}

func benchmarkRush(b *testing.B, riders, fares int) {
	const blocks = 80
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // as a node sets it
	r := newRush(riders, fares)
	l := follow(b, r.genesis, r.contents(blocks), func(protocol.Height) {})
	settling := slices.Sorted(slices.Values(l.took[protocol.FinalityDepth:]))
	b.ReportMetric(float64(settling[len(settling)/2].Milliseconds()), "median-block-ms")
	b.ReportMetric(float64(len(settling)*fares)/l.wall.Seconds(), "fares/s")
	b.ReportMetric(l.cpu.Seconds()*1e6/float64(len(settling)*fares), "cpu-µs/fare")
	b.ReportMetric(float64(l.historyBytes())/float64(blocks*fares), "disk-B/fare")
	b.ReportMetric(float64(l.historyBytes()-int64(r.copied))/float64(blocks*fares), "beside-block-B/fare")
	b.ReportMetric(float64(len(r.paid))*1000/timed(func() {
		for page := range slices.Chunk(r.paid, maxNames) {
			for _, receipt := range must(l.core.Status(page, "")).Receipts {
				if receipt.Position == nil || receipt.Amount != 275 {
					b.Fatal(receipt)
				}
			}
		}
	}), "statuses/s")
	b.ReportMetric(timed(func() { check(l.core.Rewind(blocks - protocol.MaxReorgDepth)) }), "rewind-40-ms")
}

// historyBytes is the size of every file but the checkpoint.
func (l *load) historyBytes() (size int64) {
	check(fs.WalkDir(os.DirFS(string(l.dir.(disk.Dir))), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == checkpointFile {
			return err
		}
		if info, err := entry.Info(); err == nil && !strings.HasSuffix(path, ".tmp") { // a merge may be under way
			size += info.Size()
		}
		return nil
	}))
	return size
}
