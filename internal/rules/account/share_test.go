package account_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// plainAccount is kept by package protocol's own functions. Its gaps are never changed in place.
type plainAccount struct {
	balance protocol.Amount
	plain   protocol.Nonces
	orders  protocol.Orders
}

// mapped is a table beside a plain map of what it should hold.
type mapped struct {
	table    account.Table
	accounts map[protocol.AccountIndex]plainAccount
	changed  map[int]bool
}

var bondedWidths = (&protocol.Fees{GapBond: 50}).Widths(true)

func newMapped(accounts int) *mapped {
	m := &mapped{table: richTable(accounts), accounts: map[protocol.AccountIndex]plainAccount{}, changed: map[int]bool{}}
	for i := range protocol.AccountIndex(accounts) {
		m.accounts[i] = plainAccount{balance: 1_000_000, orders: protocol.Orders{Next: protocol.FirstTry}}
	}
	return m
}

func (m *mapped) fork() *mapped {
	return &mapped{table: m.table.Clone(), accounts: maps.Clone(m.accounts), changed: maps.Clone(m.changed)}
}

func (m *mapped) set(i protocol.AccountIndex, a plainAccount) {
	a.plain = a.plain.Narrow(bondedWidths.Plain(a.balance))
	a.orders = a.orders.Narrow(bondedWidths, a.balance)
	m.accounts[i] = a
	m.changed[int(i)] = true
}

// block does the same to any tables that are equal. A few accounts in each page are so busy that their windows grow wide.
func (m *mapped) block(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 651))
	for range random.IntN(1 << random.IntN(10)) {
		i := m.table.Open()
		m.table.Credit(i, 5000)
		m.set(i, plainAccount{balance: 5000, orders: protocol.Orders{Next: protocol.FirstTry}})
	}
	ops := make([]protocol.Op, random.IntN(300))
	for n := range ops {
		from := random.IntN(m.table.Len())
		if random.IntN(3) == 0 {
			from &^= account.PageSize/2 - 1
		}
		ops[n] = protocol.Op{From: protocol.AccountIndex(from), To: protocol.AccountIndex(random.IntN(m.table.Len())), Amount: protocol.Amount(random.IntN(100))}
		ops[n].Nonce = protocol.NewOrder(0, random.Uint32N(1<<random.IntN(28))).Try(random.IntN(2))
		if random.IntN(6) == 0 {
			ops[n].Nonce = protocol.Nonce(random.IntN(300))
		}
	}
	if seed%3 == 0 {
		m.table.Unpack([][]protocol.Op{ops}, parallel.Workers(2))
		for n := range ops {
			m.changed[int(ops[n].From)] = true
		}
	}
	for n := range ops {
		m.table.Prefetch(ops, n)
		m.pay(t, &ops[n], random)
	}
}

func (m *mapped) pay(t *testing.T, op *protocol.Op, random *rand.Rand) {
	a := m.accounts[op.From]
	a.orders.Gaps = slices.Clone(a.orders.Gaps)
	unused := a.listed().Unused(op.Nonce)
	if m.table.Unused(op.From, op.Nonce) != unused {
		t.Errorf("account %d is wrong about nonce %d", op.From, op.Nonce)
	}
	switch {
	case random.IntN(200) == 0:
		m.table.Take(op.From, a.balance, bondedWidths)
		a.balance = 0
	case !unused || op.Amount > a.balance:
		return
	case op.Nonce.IsTry() && random.IntN(5) == 0:
		m.table.Decline(op.From, op.Nonce, 0, bondedWidths)
		a.orders = a.orders.Use(op.Nonce, false, 0)
	default:
		m.table.Spend(op.From, op.Nonce, op.Amount, 0, bondedWidths)
		a.balance -= op.Amount
		if op.Nonce.IsTry() {
			a.orders = a.orders.Use(op.Nonce, true, 0)
		} else {
			a.plain, _ = a.plain.Spend(op.Nonce)
		}
	}
	m.set(op.From, a)
	m.table.Credit(op.To, op.Amount)
	payee := m.accounts[op.To]
	payee.balance += op.Amount
	m.set(op.To, payee)
}

func (a *plainAccount) listed() protocol.Nonces {
	return protocol.Nonces{Next: a.plain.Next, Gaps: a.orders.AppendListed(slices.Clone(a.plain.Gaps))}
}

func (m *mapped) check(t *testing.T, name string) {
	if m.table.Len() != len(m.accounts) {
		t.Errorf("the %s table has %d accounts, not %d", name, m.table.Len(), len(m.accounts))
		return
	}
	sums := make([]protocol.Amount, (m.table.Len()+account.PageSize-1)/account.PageSize)
	for i, a := range m.accounts {
		sums[i/account.PageSize] += a.balance
		got := m.table.Nonces(i)
		if want := a.listed(); m.table.Balance(i) != a.balance || m.table.Next(i) != want.Next || !slices.Equal(got.Gaps, want.Gaps) {
			t.Errorf("in the %s table account %d has %d and %v, not %d and %v", name, i, m.table.Balance(i), got, a.balance, want)
			return
		}
	}
	for n, want := range sums {
		if got := m.table.SumOfPage(n); got != want {
			t.Errorf("in the %s table page %d adds up to %d, not %d", name, n, got, want)
		}
	}
}

func (m *mapped) checkChanged(t *testing.T) {
	if got, want := m.table.TakeChanged(), slices.Sorted(maps.Keys(m.changed)); !slices.Equal(got, want) {
		t.Errorf("changed are %v, not %v", got, want)
	}
	clear(m.changed)
}

// pack gives so many pages their turn.
func (m *mapped) pack(turns int) {
	for range turns {
		m.table.Pack(parallel.Workers(2))
	}
}

// restart goes through one of the two encodings.
func (m *mapped) restart(t *testing.T, packed bool) {
	var err error
	if packed {
		m.table, err = readPacked(codec.Encode(m.table.WritePacked))
	} else {
		err = codec.Decode(codec.Encode(m.table.Write), func(r *codec.Reader) { m.table = account.ReadTable(r) })
	}
	if err != nil {
		t.Error(err)
	}
	clear(m.changed)
}

// As in a node, the final table packs while the newest runs ahead and follows, and others read snapshots. Besides, the
// newest runs blocks that never become final, and a fork with a history of its own offers it pages too.
func TestTablesThatPackAndFollowAgreeWithPlainMaps(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			final := newMapped(3*account.PageSize - random.IntN(3))
			newest := final.fork()
			var unfinal []uint64
			var readers sync.WaitGroup
			defer readers.Wait()
			read := func(snapshot *mapped, packed bool) {
				readers.Go(func() {
					snapshot.check(t, "cloned")
					snapshot.restart(t, packed)
					snapshot.check(t, "restored")
				})
			}
			for step := 0; step < 60 && !t.Failed(); step++ {
				unfinal = append(unfinal, random.Uint64())
				due := unfinal[:random.IntN(len(unfinal)+1)/2]
				next := unfinal[len(unfinal)-1]
				unfinal = unfinal[len(due):]
				most := random.IntN(6)
				var both sync.WaitGroup
				both.Go(func() {
					for _, block := range due {
						final.block(t, block)
						if block%8 == 0 {
							read(final.fork(), step%2 == 0)
						}
						final.pack(int(block % 40))
					}
					final.check(t, "final")
				})
				newest.block(t, next)
				if next%8 == 0 {
					read(newest.fork(), step%2 == 0)
				}
				newest.table.Follow(most, parallel.Workers(2))
				newest.check(t, "newest")
				both.Wait()
				switch random.IntN(14) {
				case 2:
					stranger := newest.fork()
					stranger.block(t, random.Uint64())
					stranger.pack(40)
					stranger.check(t, "stranger's")
				case 3:
					newest.block(t, random.Uint64())
				case 4:
					final.restart(t, step%2 == 0)
					fallthrough
				case 5:
					newest = final.fork()
					unfinal = nil
					if step%2 == 0 {
						newest.table.Unshare(parallel.Workers(2))
					}
				case 6, 7:
					final.checkChanged(t)
				case 8:
					newest.checkChanged(t)
				}
			}
		})
	}
}

func TestAFollowerKeepsOnlyTheRowsInWhichItIsAhead(t *testing.T) {
	final := newMapped(4 * account.PageSize)
	newest := final.fork()
	const lag = 3
	for block := range uint64(100) {
		newest.block(t, block)
		if block >= lag {
			final.block(t, block-lag)
			final.pack(8)
		}
		newest.table.Follow(math.MaxInt, parallel.Serial)
	}
	for block := uint64(100 - lag); block < 100; block++ {
		final.block(t, block)
	}
	for range 40 {
		final.pack(1)
		newest.table.Follow(math.MaxInt, parallel.Serial)
	}
	newest.check(t, "newest")
	if held := newest.table.Unpacked(); !newest.table.SharesPackedRows(&final.table) || held > final.table.Unpacked() || held > account.PageSize+final.table.Len()/16 {
		t.Errorf("of %d accounts it keeps %d, and the final table %d", final.table.Len(), held, final.table.Unpacked())
	}
}

func TestATableLeavesItsRowsSharedWhileACloneIsWritten(t *testing.T) {
	final := newMapped(2 * account.PageSize)
	snapshot := final.table.Clone()
	for i := range protocol.AccountIndex(100) {
		final.table.Credit(account.PageSize+i, 1)
	}
	done := snapshot.Writing()
	final.pack(40)
	if !final.table.SharesPackedRows(&snapshot) {
		t.Error("P10: it has made a second copy")
	}
	done()
	final.pack(40)
	if rows := final.table.Unpacked(); rows > 0 {
		t.Errorf("afterwards it leaves %d rows unpacked", rows)
	}
}
