package payout

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/send"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// CheckPayout stops a list that may be a repeat, or an edited copy, of an earlier one.
	CheckPayout protocol.Code = "check_payout"
	// Changed says that a list lacks a row which its payout has signed.
	Changed protocol.Code = "payout_changed"

	// recent is for how long a complete payout stops other lists with its accounts.
	recent = 24 * time.Hour
)

// validName has no capitals, since some file systems ignore them.
var validName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// Choice says which payout a list belongs to. With neither field set, it is the newest that had the same rows, or else a new one.
type Choice struct {
	Name string // it is this one, which may be new, or gain rows
	New  bool   // it repeats no earlier one
}

// Base is a [client.Base].
type Base interface {
	Chain(ctx context.Context) (protocol.Params, protocol.Header, error)
	Header(ctx context.Context, height protocol.Height) (protocol.Header, error)
	Accounts(ctx context.Context, keys ...protocol.Key) ([]client.BaseAccount, error)
	Queue(ctx context.Context, from, to protocol.Height, limit int) ([]protocol.Entry, protocol.Height, error)
}

// Nodes are what a payout needs of a wallet.
type Nodes struct {
	Base   Base
	Sender *send.Sender
	// CheckOtherLayer is that of a tracker.
	CheckOtherLayer func(ctx context.Context, records []*outbox.Record) []error
	// TakeOrders is [wallet.Wallet.TakeOrders].
	TakeOrders func(ctx context.Context, account outbox.Account, kind protocol.Kind, count int) (*protocol.Order, error)
}

// Payout is a list, and what has been signed for it.
type Payout struct {
	Name string

	record
	Nodes
	signer    protocol.Signer
	terms     *wallet.Terms
	account   outbox.Account
	walletDir string
	dir       string
	lock      *flock.Flock
}

// Open finds what has been signed for a list. Until Close, no other command can open a payout of that key.
func Open(walletDir string, nodes Nodes, terms *wallet.Terms, signer protocol.Signer, list *List, choice Choice) (*Payout, error) {
	if choice.Name != "" && !validName.MatchString(choice.Name) {
		return nil, protocol.Malformed.With("a payout's name has up to 64 small letters, digits, dots and dashes")
	}
	p := &Payout{Nodes: nodes, signer: signer, terms: terms, walletDir: walletDir}
	p.account = outbox.Account{Chain: terms.Params.Chain(), Payer: signer.Key()}
	p.dir = filepath.Join(payoutsDir(walletDir), p.account.Chain.String(), signer.Key().String())
	if err := disk.MakeDirs(p.dir, 0o700); err != nil {
		return nil, fmt.Errorf("making the directory of payouts: %w", err)
	}
	p.lock = flock.New(filepath.Join(p.dir, "lock"))
	if locked, err := p.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("locking the payouts: %w", err)
	} else if !locked {
		return nil, protocol.Busy.With("another payout from this key is running")
	}
	p.Lists = []protocol.Hash{list.fingerprint()}
	signed, err := p.find(list, choice)
	if err == nil {
		err = p.match(list, signed)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close lets another payout begin.
func (p *Payout) Close() { _ = p.lock.Close() }

func (p *Payout) path(name string) string { return filepath.Join(p.dir, name+recordSuffix) }

// find names the payout, and returns its record, which is empty if it is new.
func (p *Payout) find(list *List, choice Choice) (*record, error) {
	files, err := os.ReadDir(p.dir)
	if err != nil {
		return nil, fmt.Errorf("listing the payouts: %w", err)
	}
	var names []string
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), recordSuffix); ok {
			names = append(names, name)
		}
	}
	p.Name = choice.Name
	if choice == (Choice{}) {
		p.Name, err = p.recognize(list, names)
		if p.Name != "" {
			err = p.checkLatest()
		}
	} else if choice.New {
		err = p.checkFinished(names)
	}
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, p.Name) {
		return readRecord(p.path(p.Name), func(summary) bool { return true })
	}
	for n := 1; p.Name == "" || slices.Contains(names, p.Name); n++ {
		p.Name = fmt.Sprint(time.Now().Format(time.DateOnly), ".", n)
	}
	return new(record), nil
}

// checkFinished refuses the rows of an unfinished payout, since whoever repeats a command after a crash repeats its flags too.
func (p *Payout) checkFinished(names []string) error {
	for _, name := range names {
		earlier, err := readRecord(p.path(name), func(summary) bool { return false })
		if err != nil {
			return err
		}
		if !earlier.Complete && slices.Contains(earlier.Lists, p.Lists[0]) {
			return CheckPayout.With("the payout %s has these rows, and is unfinished. "+
				"To finish it, put --name %[1]s in place of --new; if every row is to be paid afresh, give it another name", name)
		}
	}
	return nil
}

// recognize returns the name of the newest payout of the same rows. If there is none, it refuses a list that may be an edited copy.
func (p *Payout) recognize(list *List, names []string) (same string, err error) {
	listed := map[protocol.Key]bool{}
	for _, d := range list.dues {
		listed[d.To] = true
	}
	var newest time.Time
	var doubt error
	for _, name := range names {
		earlier, err := readRecord(p.path(name), func(s summary) bool {
			return !slices.Contains(s.Lists, p.Lists[0]) && (!s.Complete || time.Since(s.SignedAt) < recent)
		})
		switch {
		case err != nil:
			return "", err
		case slices.Contains(earlier.Lists, p.Lists[0]) && earlier.SignedAt.After(newest):
			same = name
			newest = earlier.SignedAt
		case slices.ContainsFunc(earlier.rows, func(row *Row) bool { return listed[row.To] }):
			doubt = CheckPayout.With("the payout %s, which is unfinished or of the last day, has some of these accounts. "+
				"If this is its list with more rows, add --name %[1]s; if every row is to be paid afresh, add --new", name)
		}
	}
	if same != "" {
		return same, nil
	}
	return "", doubt
}

// match gives each row of the list what was signed for it.
func (p *Payout) match(list *List, signed *record) error {
	p.SignedAt = signed.SignedAt
	p.Complete = signed.Complete
	p.Anchor = signed.Anchor
	p.Lists = slices.Compact(append(signed.Lists, p.Lists...))
	unmatched := map[due][]*Row{}
	for _, row := range signed.rows {
		d := due{row.To, row.Amount}
		unmatched[d] = append(unmatched[d], row)
	}
	for i, d := range list.dues {
		var row *Row
		if alike := unmatched[d]; len(alike) > 0 {
			row = alike[0]
			unmatched[d] = alike[1:]
		}
		row = cmp.Or(row, &Row{To: d.To, Amount: d.Amount, isNew: true})
		row.line = list.lines[i]
		p.rows = append(p.rows, row)
	}
	if gone := where(signed.rows, func(row *Row) bool { return row.line == 0 }); len(gone) > 0 {
		return Changed.With("the list lacks %d of the rows that the payout %s has signed, such as %v to %v. Those cannot be taken back, so keep them in it",
			len(gone), p.Name, gone[0].Amount, gone[0].To)
	}
	return nil
}

func where(rows []*Row, wanted func(*Row) bool) (some []*Row) {
	for _, row := range rows {
		if wanted(row) {
			some = append(some, row)
		}
	}
	return some
}

func ofKind(rows []*Row, kind protocol.Kind) []*Row {
	return where(rows, func(row *Row) bool { return row.Kind == kind })
}
