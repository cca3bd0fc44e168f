package workload

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/bench/spill"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxRows     = math.MaxInt32
	keysPerJob  = 1024
	sampledKeys = 4096
)

// Workload is a checked workload. Its rows take 32 bytes each and hold no
// pointers, so the garbage collector never looks at them.
type Workload struct {
	Spec
	Rows  []Row
	Spill *spill.Area // where Rows is, and other tables as long may go

	// later lists the accounts that rows name beyond those open at genesis.
	// Their numbers may be far apart, so they get the next free slots after the float's.
	later []uint64
}

// Row is an Event whose accounts are named by slot: their place in the genesis.
// An account that is open at genesis has its own number as its slot.
type Row struct {
	AtUs     int64
	Amount   protocol.Amount
	From, To uint32 // a burn's To is the burner; From is a row if the Kind refers to one
	Gate     uint32
	Kind     Kind
}

// At returns when the row is due.
func (r *Row) At() time.Duration { return time.Duration(r.AtUs) * time.Microsecond }

// Load streams the workload in dir into memory, and checks all of it.
func Load(dir string) (*Workload, error) { return LoadInto(dir, nil) }

// LoadInto is Load, but keeps the rows in an area on disk.
func LoadInto(dir string, area *spill.Area) (*Workload, error) {
	spec, err := ReadSpec(dir)
	if err != nil {
		return nil, err
	}
	count := 0 // a first pass costs less than growing a slice of gigabytes
	if err := scanLines(dir, func([]byte) error { count++; return nil }); err != nil {
		return nil, err
	}
	if count > maxRows {
		return nil, protocol.TooLarge.With("%s has more than %d rows", eventsFile, maxRows)
	}
	l := loader{Workload: &Workload{Spec: spec, Rows: spill.Table[Row](area, count)[:0], Spill: area}, count: count, slots: map[uint64]uint32{}}
	if err := scanLines(dir, l.add); err != nil {
		return nil, err
	}
	for i, row := range l.Rows { // a claim may come before its burn
		if row.Kind == Claim && (int(row.From) >= len(l.Rows) || !l.Rows[row.From].Kind.Burns()) {
			return nil, rowError(i, fmt.Errorf("it claims row %d, which is not a burn", row.From))
		}
	}
	return l.Workload, l.checkMoney()
}

type loader struct {
	*Workload
	count int
	slots map[uint64]uint32 // of the later accounts
}

func (l *loader) add(line []byte) error {
	e, err := parseEvent(line)
	switch n := len(l.Rows); {
	case err != nil:
		return err
	case n > 0 && e.AtUs < l.Rows[n-1].AtUs:
		return errors.New("rows must be sorted by at_us")
	case e.Kind.AtGate() && e.Gate >= l.Gates:
		return fmt.Errorf("there are %d gates, so no gate %d", l.Gates, e.Gate)
	case e.Kind == Resend && (e.From >= uint64(n) || !l.Rows[e.From].Kind.Resendable()):
		return fmt.Errorf("it resends row %d, which is not an earlier pay, admit or burn", e.From)
	case e.Kind == Readmit && (e.From >= uint64(n) || l.Rows[e.From].Kind != Admit):
		return fmt.Errorf("it readmits row %d, which is not an earlier admit", e.From)
	case e.Kind == Claim && e.From >= uint64(l.count):
		return fmt.Errorf("it claims row %d, and there are only %d", e.From, l.count)
	case l.Slots()+2 > protocol.MaxAccounts:
		return errors.New("there are too many accounts")
	}
	row := Row{AtUs: e.AtUs, Kind: e.Kind, Gate: e.Gate, Amount: e.Amount}
	switch {
	case e.Kind.Refers():
		row.From = uint32(e.From)
	case e.Kind.Burns():
		row.From = l.slot(e.From)
		row.To = row.From
	default:
		row.From = l.slot(e.From)
		row.To = l.slot(e.To)
	}
	l.Rows = append(l.Rows, row)
	return nil
}

func (l *loader) slot(account uint64) uint32 {
	if account < l.Accounts {
		return uint32(account)
	}
	slot, known := l.slots[account]
	if !known {
		slot = uint32(l.Slots())
		l.slots[account] = slot
		l.later = append(l.later, account)
	}
	return slot
}

func (w *Workload) checkMoney() error {
	rollupHigh, rollup := bits.Mul64(w.Accounts, uint64(w.Balance))
	baseHigh, base := bits.Mul64(uint64(w.Slots()), uint64(w.BaseBalance))
	both, carry := bits.Add64(rollup, base, 0)
	if rollupHigh|baseHigh|carry != 0 || both+uint64(w.Float) < both {
		return protocol.Overflow.With("%s: the balances of all accounts add up to 2^64 cents or more", specFile)
	}
	return nil
}

// Slots returns the number of accounts: those open at genesis, the float, and any others that a row names.
func (w *Workload) Slots() int { return int(w.Accounts) + 1 + len(w.later) }

// IsFloat reports whether a slot is the float's, which no row can name.
func (w *Workload) IsFloat(slot uint32) bool { return uint64(slot) == w.Accounts }

// Account returns the number of the account in a slot. The float has none, and gets the highest.
func (w *Workload) Account(slot uint32) uint64 {
	if uint64(slot) < w.Accounts {
		return uint64(slot)
	}
	if w.IsFloat(slot) {
		return math.MaxUint64
	}
	return w.later[uint64(slot)-w.Accounts-1]
}

// Original returns the row that a resend, readmit or claim refers to, or else row itself.
func (w *Workload) Original(row int) int {
	if r := &w.Rows[row]; r.Kind.Refers() {
		return int(r.From)
	}
	return row
}

// Span returns when the last row is due.
func (w *Workload) Span() time.Duration {
	if len(w.Rows) == 0 {
		return 0
	}
	return w.Rows[len(w.Rows)-1].At()
}

// Genesis returns the accounts and timing of a chain for this workload, with a
// key in each slot. Whoever creates the chain adds the other parameters.
func (w *Workload) Genesis(run parallel.Runner) *protocol.Genesis { return w.GenesisFrom(nil, run) }

// GenesisFrom is Genesis, but takes over keys in place of deriving them, if a sample
// shows them to be the workload's. No row from one that is wrong could be signed.
func (w *Workload) GenesisFrom(keys []protocol.Key, run parallel.Runner) *protocol.Genesis {
	fit := len(keys) == w.Slots()
	for slot := len(keys) - 1; fit && slot >= 0; slot -= 1 + len(keys)/sampledKeys {
		fit = keys[slot] == w.key(slot)
	}
	if !fit {
		keys = make([]protocol.Key, w.Slots())
		run.Chunks(len(keys), keysPerJob, func(from, to int) {
			for slot := from; slot < to; slot++ {
				keys[slot] = w.key(slot)
			}
		})
	}
	genesis := &protocol.Genesis{
		Params:       w.params(),
		Version5:     true,
		Keys:         keys,
		BaseBalances: slices.Repeat([]protocol.Amount{w.BaseBalance}, w.Slots()),
		Balances:     slices.Repeat([]protocol.Amount{w.Balance}, int(w.Accounts)),
	}
	genesis.Balances = append(genesis.Balances, w.Float)
	genesis.BaseBalances[w.Accounts] = 0
	return genesis
}

// FundersGenesis is the chain's genesis if the accounts are opened by deposit. It has the float, and their money in one base account.
func (w *Workload) FundersGenesis() *protocol.Genesis {
	genesis := &protocol.Genesis{
		Params:       w.params(),
		Keys:         []protocol.Key{devkeys.Funder().Key()},
		BaseBalances: []protocol.Amount{w.Balance * protocol.Amount(w.Accounts)},
	}
	genesis.StartOnVersion5(w.Float)
	return genesis
}

func (w *Workload) params() protocol.Params {
	params := protocol.Params{BlockTime: w.BlockTime(), Deadline: w.Deadline, Space: protocol.DefaultSpace, Fees: w.Fees()}
	_ = w.Peak.Size(&params) // the spec has been checked
	return params
}

func (w *Workload) key(slot int) protocol.Key {
	if w.IsFloat(uint32(slot)) {
		return protocol.FloatKey
	}
	return devkeys.Numbered(w.Account(uint32(slot))).Key()
}
