package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// testChain is a chain whose settlement is made up: all the money was burned before
// block 1, and the clock stands still. Nothing here checks a signature.
type testChain struct {
	*Chain
	genesis *account.Genesis
	paid    *bridge.Bits
	keys    []protocol.Key
	root    protocol.Hash
}

var operator = protocol.NewSigner([32]byte{1})

func newTestChain(t rapid.TB, accounts int, change func(*protocol.Params)) *testChain {
	g := &protocol.Genesis{
		Params:       protocol.Params{Sequencer: operator.Key(), Deadline: protocol.DefaultDeadline, Space: protocol.DefaultSpace, Depths: protocol.StandardDepths},
		BaseBalances: slices.Repeat([]protocol.Amount{1 << 30}, accounts),
		Balances:     slices.Repeat([]protocol.Amount{1 << 20}, accounts),
	}
	for i := range accounts {
		point := sha256.Sum256(fmt.Append(nil, i))
		g.Keys = append(g.Keys, protocol.Key(append([]byte{1}, point[:]...)))
	}
	change(&g.Params)
	genesis, err := account.IndexGenesis(g)
	if err != nil {
		t.Fatal(err)
	}
	c := &testChain{genesis: genesis, paid: &bridge.Bits{}, keys: g.Keys}
	c.Chain = New(genesis, protocol.Commitment{Supply: g.Locked()}, c.paid)
	c.mine(t)
	return c
}

func shares(n uint32) func(*protocol.Params) {
	return func(p *protocol.Params) {
		p.Space.Transfers = n
		p.Space.Deposits = n
		p.Space.Forced = n
		p.Space.Exits = n
		p.Space.Claims = n
	}
}

const madeUpBurns = 1 << 30

func (c *testChain) settled(height protocol.Height) (protocol.Commitment, error) {
	return protocol.Commitment{Height: height, Burns: madeUpBurns, BurnRoot: c.root, Burned: c.genesis.Locked()}, nil
}

func (c *testChain) mine(t rapid.TB) Update {
	update, err := c.Mine(0, 0, c.settled)
	if err != nil {
		t.Fatal(err)
	}
	return update
}

func (c *testChain) height() protocol.Height { return c.Tip().Head().Height }

func (c *testChain) request(r protocol.Request) *protocol.Tx {
	tx, err := protocol.DecodeTx(c.genesis.Chain, r.Encode(c.genesis.Chain))
	if err != nil {
		panic(err)
	}
	return tx
}

func (c *testChain) exit(from int, signed protocol.Height) *protocol.Tx {
	return c.request(protocol.Request{Kind: protocol.KindExit, From: c.keys[from], To: c.keys[from], Expiry: signed + protocol.ExitLifetime})
}

func (c *testChain) send(kind protocol.Kind, from int, nonce protocol.Nonce, expiry protocol.Height) *protocol.Tx {
	return c.request(protocol.Request{Kind: kind, From: c.keys[from], To: c.keys[0], Amount: 1, Nonce: nonce, Expiry: expiry})
}

// claim returns a claim that is taken to lead to the recorded root. It has no encoding.
func (c *testChain) claim(from int, index protocol.BurnIndex, exit bool, tag uint64) *protocol.Tx {
	burn := protocol.Burn{Exit: exit, Sender: protocol.AccountIndex(from), Recipient: c.keys[from], Amount: 1}
	return &protocol.Tx{
		Kind:  protocol.KindClaim,
		ID:    sha256.Sum256(fmt.Append(nil, index, tag)),
		Claim: &protocol.PostedClaim{Burn: burn, Tag: tag, Index: index, Size: madeUpBurns, Root: c.root},
	}
}

// blocksUntilMined sends a transaction before every block, after the flood, until one takes it.
func (c *testChain) blocksUntilMined(t *testing.T, tx *protocol.Tx, flood func()) int {
	for blocks := 1; blocks <= 1000; blocks++ {
		flood()
		c.Submit(tx)
		flood()
		if slices.Contains(c.mine(t).Added[0].Txs, tx) {
			return blocks
		}
	}
	t.Fatal("no block takes it")
	return 0
}

const far protocol.Height = 1 << 40

// Each flood refills a pool that holds 16, from 100 accounts, and the victim has the highest index.
func TestNoFloodKeepsAnyoneOutForMoreThanOneRound(t *testing.T) {
	const hostile, share = 100, 2
	var serial uint64
	floods := map[string]struct {
		victim func(c *testChain) *protocol.Tx
		flood  func(c *testChain, from int) *protocol.Tx
	}{
		"exits": {
			func(c *testChain) *protocol.Tx { return c.exit(hostile, 1) },
			func(c *testChain, from int) *protocol.Tx { return c.exit(from, c.height()) },
		},
		"forced payments": {
			func(c *testChain) *protocol.Tx { return c.send(protocol.KindPay, hostile, 0, far) },
			func(c *testChain, from int) *protocol.Tx {
				return c.send(protocol.KindPay, from, protocol.Nonce(serial), far)
			},
		},
		"forced payments that are about to expire": {
			func(c *testChain) *protocol.Tx { return c.send(protocol.KindPay, hostile, 0, far) },
			func(c *testChain, from int) *protocol.Tx {
				return c.send(protocol.KindPay, from, protocol.Nonce(serial), c.height()+1)
			},
		},
		"claims of exits that were saved up": {
			func(c *testChain) *protocol.Tx { return c.claim(hostile, madeUpBurns-1, true, 0) },
			func(c *testChain, from int) *protocol.Tx { return c.claim(from, protocol.BurnIndex(serial), true, 0) },
		},
		"claims of dust": {
			func(c *testChain) *protocol.Tx { return c.claim(hostile, madeUpBurns-1, true, 0) },
			func(c *testChain, from int) *protocol.Tx { return c.claim(from, protocol.BurnIndex(serial), false, 0) },
		},
		"claims of dust, when her own burn is no exit": {
			func(c *testChain) *protocol.Tx { return c.claim(hostile, madeUpBurns-1, false, 0) },
			func(c *testChain, from int) *protocol.Tx { return c.claim(from, protocol.BurnIndex(serial), false, 0) },
		},
		"claims of exits, when her own burn is none": {
			func(c *testChain) *protocol.Tx { return c.claim(hostile, madeUpBurns-1, false, 0) },
			func(c *testChain, from int) *protocol.Tx { return c.claim(from, protocol.BurnIndex(serial), true, 0) },
		},
		"claims of her own withdrawals": {
			func(c *testChain) *protocol.Tx { return c.claim(hostile, madeUpBurns-1, true, 0) },
			func(c *testChain, _ int) *protocol.Tx { return c.claim(hostile, protocol.BurnIndex(serial), false, 0) },
		},
	}
	for name, f := range floods {
		c := newTestChain(t, hostile+1, shares(share))
		took := c.blocksUntilMined(t, f.victim(c), func() {
			for from := range hostile {
				serial++
				c.Submit(f.flood(c, from))
			}
		})
		if took > hostile/share+1 {
			t.Errorf("under a flood of %s it took %d blocks", name, took)
		}
	}
}

func TestOneSenderCannotFillALane(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.KindTransfer, protocol.KindDeposit} {
		c := newTestChain(t, 2, shares(2))
		var nonce protocol.Nonce
		took := c.blocksUntilMined(t, c.send(kind, 1, 0, far), func() {
			for range 100 {
				nonce++
				c.Submit(c.send(kind, 0, nonce, far))
			}
		})
		if took != 1 {
			t.Errorf("a %v took %d blocks", kind, took)
		}
	}
}

func TestTheClaimOfAnExitTakesThePlaceOfItsOwnersOtherClaim(t *testing.T) {
	c := newTestChain(t, mempoolBlocks, shares(1))
	for from := range mempoolBlocks {
		c.Submit(c.claim(from, protocol.BurnIndex(from), false, 0))
	}
	const last = mempoolBlocks - 1
	_, waiting, evicted := c.Submit(c.claim(last, mempoolBlocks, true, 0))
	if !waiting || len(evicted) != 1 || evicted[0].ID != c.claim(last, last, false, 0).ID {
		t.Errorf("waiting: %t; it evicted %+v", waiting, evicted)
	}
}

func TestWhatMakesWayIsToldSo(t *testing.T) {
	c := newTestChain(t, mempoolBlocks+2, shares(1))
	for from := 1; from <= mempoolBlocks; from++ {
		c.Submit(c.exit(from, 0))
	}
	if result, _, _ := c.Submit(c.exit(mempoolBlocks+1, 0)); !errors.Is(result.Err, protocol.Busy) {
		t.Errorf("one behind all in a full lane got %v", result.Err)
	}
	_, waiting, evicted := c.Submit(c.exit(0, 0))
	if !waiting || len(evicted) != 1 || evicted[0].ID != c.exit(mempoolBlocks, 0).ID || !errors.Is(evicted[0].Err, protocol.Busy) {
		t.Errorf("one ahead of all evicted %+v", evicted)
	}
	_, waiting, evicted = c.Submit(c.exit(0, 1))
	if !waiting || len(evicted) != 1 || evicted[0].ID != c.exit(0, 0).ID || !errors.Is(evicted[0].Err, protocol.Superseded) {
		t.Errorf("a later exit of the same account evicted %+v", evicted)
	}
	if result, _, _ := c.Submit(c.exit(0, 0)); !errors.Is(result.Err, protocol.Superseded) {
		t.Errorf("the earlier one, sent again, got %v", result.Err)
	}
}

func TestABlockKeepsTheOrderOfArrival(t *testing.T) {
	c := newTestChain(t, 3, shares(8))
	sent := []*protocol.Tx{c.send(protocol.KindPay, 2, 0, far), c.send(protocol.KindPay, 2, 1, far), c.exit(1, 1), c.send(protocol.KindBurn, 0, 0, far)}
	for _, tx := range sent {
		c.Submit(tx)
	}
	if mined := c.mine(t).Added[0].Txs; !slices.Equal(mined, sent) {
		t.Error("the block has them in another order")
	}
}

func TestABurnIsPaidOnceAtEveryDepth(t *testing.T) {
	c := newTestChain(t, 1, shares(8))
	c.Submit(c.claim(0, 5, false, 1))
	if result, _, _ := c.Submit(c.claim(0, 5, false, 2)); !errors.Is(result.Err, protocol.QuotaExceeded) {
		t.Errorf("a rival in the pool got %v", result.Err)
	}
	for range 2 * protocol.FinalityDepth {
		c.mine(t)
		if result, _, _ := c.Submit(c.claim(0, 5, false, 2)); !errors.Is(result.Err, protocol.AlreadyClaimed) {
			t.Fatalf("at height %d a second claim got %v", c.height(), result.Err)
		}
	}
	if claimed := c.Tip().Head().Claimed; claimed != 1 || !c.paid.Has(5) {
		t.Errorf("%v is claimed", claimed)
	}
}

func TestAReorgThatDropsAClaimLetsItsBurnBePaidAgain(t *testing.T) {
	c := newTestChain(t, 1, shares(8))
	for _, burn := range []protocol.BurnIndex{4, 5} {
		c.Submit(c.claim(0, burn, false, 1))
		c.mine(t)
	}
	if _, err := c.Reorg(&Reorg{Depth: 1, Orphans: Drop}, 0, c.settled); err != nil {
		t.Fatal(err)
	}
	if result, _, _ := c.Submit(c.claim(0, 4, false, 2)); !errors.Is(result.Err, protocol.AlreadyClaimed) {
		t.Errorf("a second claim of the burn below the fork got %v", result.Err)
	}
	if result, waiting, _ := c.Submit(c.claim(0, 5, false, 2)); !waiting {
		t.Errorf("a claim of the burn above the fork got %v", result.Err)
	}
	c.mine(t)
	if claimed := c.Tip().Head().Claimed; claimed != 2 {
		t.Errorf("%v is claimed", claimed)
	}
}

func TestOnlyBlocksThatAreNotFinalAreRemembered(t *testing.T) {
	c := newTestChain(t, 1, shares(8))
	for nonce := range protocol.Nonce(500) {
		c.Submit(c.send(protocol.KindTransfer, 0, nonce, far))
		c.Submit(c.claim(0, protocol.BurnIndex(nonce), false, 0))
		c.mine(t)
	}
	const window = int(protocol.FinalityDepth)
	nullifiers := 0
	for _, word := range c.Chain.paid.recent {
		nullifiers += max(1, bits.OnesCount64(word)) // an empty word would be a leak too
	}
	if c.index.requests.count() != window || c.index.payouts.count() != window || nullifiers != int(protocol.MaxReorgDepth) {
		t.Errorf("it holds %d requests, %d payouts and %d nullifiers", c.index.requests.count(), c.index.payouts.count(), nullifiers)
	}
	oldest, found := c.FindRequest(c.send(protocol.KindTransfer, 0, protocol.Nonce(500-window), far).ID)
	if !found || oldest.Height != c.Forgotten()+1 {
		t.Errorf("the oldest is at %+v, and it has forgotten through %d", oldest, c.Forgotten())
	}
}

// A replica that starts from a snapshot must evict and mine exactly as the others do.
func TestASnapshotBehavesAsTheOriginal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const accounts = 24
		original := newTestChain(t, accounts, shares(1))
		restored := *original
		restore := func() {
			paid := original.paid.Clone()
			err := codec.Decode(codec.Encode(original.Snapshot()), func(r *codec.Reader) { restored.Chain = Read(r, original.genesis, paid) })
			if err != nil {
				t.Fatal(err)
			}
		}
		restore()
		both := func(command func(*testChain) any) {
			if a, b := fmt.Sprint(command(original)), fmt.Sprint(command(&restored)); a != b {
				t.Fatalf("the original answers\n%s\nand the copy\n%s", a, b)
			}
		}
		kinds := []protocol.Kind{protocol.KindPay, protocol.KindBurn, protocol.KindDeposit, protocol.KindExit}
		t.Repeat(map[string]func(*rapid.T){
			"restore": func(*rapid.T) { restore() },
			"mine": func(t *rapid.T) {
				both(func(c *testChain) any { return []any{c.mine(t).Results, c.Tip().Head()} })
			},
			"reorg": func(t *rapid.T) {
				order := Reorg{Depth: 1, Orphans: Orphans(rapid.IntRange(0, 2).Draw(t, "orphans"))}
				order.Depth = protocol.Height(rapid.IntRange(1, len(original.Recent())).Draw(t, "depth"))
				both(func(c *testChain) any {
					update, err := c.Reorg(&order, 0, c.settled)
					return []any{update.Results, err, c.Tip().Head()}
				})
			},
			"submit": func(t *rapid.T) {
				for range 12 {
					kind := rapid.SampledFrom(kinds).Draw(t, "kind")
					from := rapid.IntRange(0, accounts-1).Draw(t, "from")
					n := rapid.IntRange(0, 5).Draw(t, "number")
					tx := original.exit(from, original.height().Minus(protocol.Height(n)))
					if kind != protocol.KindExit {
						tx = original.send(kind, from, protocol.Nonce(n), original.height()+protocol.Height(n))
					}
					both(func(c *testChain) any { return fmt.Sprint(c.Submit(tx)) })
				}
			},
		})
	})
}

// BenchmarkFullLanes times a block while every lane of the pool is full, at the default
// shares. Its metrics are the time to refill the pool, the heap at the end, and a deep reorg then.
func BenchmarkFullLanes(b *testing.B) {
	const hostile = 655_360
	c := newTestChain(b, hostile, func(*protocol.Params) {})
	serial := 0
	refill := func(blocks int) (txs []*protocol.Tx) {
		for range blocks * int(c.params.Space.Claims) {
			serial++
			from := serial % hostile
			txs = append(txs, c.claim(from, protocol.BurnIndex(serial), false, 0), c.exit(from, c.height()))
			for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindTransfer, protocol.KindDeposit} {
				txs = append(txs, c.send(kind, from, protocol.Nonce(serial/hostile), far))
			}
		}
		return txs
	}
	var submitting time.Duration
	submit := func(txs []*protocol.Tx) {
		start := time.Now()
		for _, tx := range txs {
			c.Submit(tx)
		}
		submitting += time.Since(start)
	}
	submit(refill(mempoolBlocks))
	submitting = 0
	for b.Loop() {
		c.mine(b)
		b.StopTimer()
		submit(refill(1))
		b.StartTimer()
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(submitting.Milliseconds())/float64(b.N), "refill-ms/op")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	start := time.Now()
	if _, err := c.Reorg(&Reorg{Depth: protocol.Height(len(c.Recent())), Orphans: Drop}, 0, c.settled); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "reorg-ms")
}
