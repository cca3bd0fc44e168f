package deploy

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"iter"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/sheet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// sampleAddress is the one in deploy/accounts.csv. Nobody has its key.
const sampleAddress = "kes1umxge9sy347p7y4g89tm99hn7ap8zcfvwx2rawq688qtvmf6uc9qftejp9"

// ReadAccounts reads a genesis's accounts from CSV:
//
//	account,rollup,base
//	kes16kl55…,20.00,5.00
//	alice,,100
//
// An account is an address or a well-known name. An empty rollup cell leaves the
// account unopened until its first deposit. The genesis is on version 5, with the float that FundFloat gives
// by default. Its accounts lie in temporary files, and reading them takes 8 bytes of memory for each.
func ReadAccounts(r io.Reader) (*protocol.Genesis, error) {
	opened := newAccountList()
	defer opened.close()
	unopened := newAccountList()
	defer unopened.close()
	columns := []sheet.Column{{Name: "account"}, {Name: "rollup", IsAmount: true}, {Name: "base", IsAmount: true}}
	faults := sheet.Parse(r, columns, parallel.EveryCore(), parseAllocation, func(line int, row allocation) error {
		if row.open {
			opened.add(line, row)
		} else {
			unopened.add(line, row)
		}
		return nil
	})
	opened.add(0, allocation{key: protocol.FloatKey, open: true})
	opened.keys.addAll(unopened.keys)
	opened.base.addAll(unopened.base)
	opened.lines.addAll(unopened.lines)
	keys, keysErr := opened.keys.mapped()
	base, baseErr := opened.base.mapped()
	rollup, rollupErr := opened.rollup.mapped()
	lines, linesErr := opened.lines.mapped()
	if err := cmp.Or(keysErr, baseErr, rollupErr, linesErr); err != nil {
		return nil, errors.Join(faults, err)
	}
	if err := errors.Join(faults, checkDistinct(keys, lines)); err != nil {
		return nil, err // as it is: it names the lines
	}
	genesis := &protocol.Genesis{Version5: true, Keys: keys, BaseBalances: base, Balances: rollup}
	return genesis, FundFloat(genesis, "")
}

// accountList is the columns of a genesis, and the line that each account came from.
type accountList struct {
	keys         *spool[protocol.Key]
	base, rollup *spool[protocol.Amount]
	lines        *spool[int]
}

func newAccountList() *accountList {
	return &accountList{keys: newSpool[protocol.Key](), base: newSpool[protocol.Amount](), rollup: newSpool[protocol.Amount](), lines: newSpool[int]()}
}

func (l *accountList) add(line int, row allocation) {
	l.keys.add(row.key)
	l.base.add(row.base)
	l.lines.add(line)
	if row.open {
		l.rollup.add(row.rollup)
	}
}

func (l *accountList) close() {
	l.keys.close()
	l.base.close()
	l.rollup.close()
	l.lines.close()
}

// maxRepeats is how many repeated accounts are named.
const maxRepeats = 1000

func checkDistinct(keys []protocol.Key, lines []int) error {
	var pairs [][2]int // a line, and an earlier one with the same account
	for first, again := range repeats(keys) {
		pairs = append(pairs, [2]int{max(lines[first], lines[again]), min(lines[first], lines[again])})
		if len(pairs) == maxRepeats {
			break
		}
	}
	slices.SortFunc(pairs, func(a, b [2]int) int { return slices.Compare(a[:], b[:]) })
	var faults []error
	for _, pair := range pairs {
		faults = append(faults, protocol.Malformed.With("line %d: this account is on line %d too", pair[0], pair[1]))
	}
	return errors.Join(faults...)
}

// repeats yields the first place of each key that is listed again, with each later place. It sorts
// 32 bits of each key's hash above its place, and looks only at the keys whose hashes are alike.
func repeats(keys []protocol.Key) iter.Seq2[uint32, uint32] {
	return func(yield func(first, again uint32) bool) {
		seed := maphash.MakeSeed()
		sorted := make([]uint64, len(keys))
		for i := range keys {
			sorted[i] = maphash.Bytes(seed, keys[i][:])<<32 | uint64(i)
		}
		slices.Sort(sorted)
		start := 0 // of the run with the same hash
		for n, entry := range sorted {
			if entry>>32 != sorted[start]>>32 {
				start = n
			}
			same := slices.IndexFunc(sorted[start:n], func(earlier uint64) bool { return keys[uint32(earlier)] == keys[uint32(entry)] })
			if same >= 0 && !yield(uint32(sorted[start+same]), uint32(entry)) {
				return
			}
		}
	}
}

// allocation is one row of the accounts.
type allocation struct {
	key          protocol.Key
	open         bool
	rollup, base protocol.Amount
}

func parseAllocation(cells []string) (allocation, error) {
	key, keyErr := sheet.Account(cells[0])
	if key == protocol.FloatKey {
		keyErr = errListsFloat
	}
	rollup, rollupErr := sheet.Amount(cmp.Or(cells[1], "0"))
	base, baseErr := sheet.Amount(cmp.Or(cells[2], "0"))
	return allocation{key: key, open: cells[1] != "", rollup: rollup, base: base}, cmp.Or(keyErr, rollupErr, baseErr)
}

// CheckMoney refuses accounts with which a chain could never hold any.
func CheckMoney(genesis *protocol.Genesis) error {
	for i, key := range genesis.Keys {
		funded := genesis.BaseBalances[i] > 0 || i < len(genesis.Balances) && genesis.Balances[i] > 0
		if funded && key != protocol.FloatKey && key.String() != sampleAddress {
			return nil
		}
	}
	return protocol.Malformed.With("the first accounts hold all the money that there will ever be, and these hold none that anyone can spend; " +
		"nobody has the sample's key, so list an address from `kestrel key new`, with a balance")
}
