package payout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// Intent names an empty file, which says that a list was to be paid afresh and has not been signed since.
// Without it, the repeat of a command that failed early would pass for a repeat of last month's payout.
type Intent string

// IntentOf goes by the payer's name and the list's path, which are known before any node answers.
func IntentOf(walletDir, payer, list string) Intent {
	if whole, err := filepath.Abs(list); err == nil {
		list = whole
	}
	return Intent(filepath.Join(walletDir, "payouts", fmt.Sprintf("%x.new", sha256.Sum256([]byte(payer+"\x00"+list)))))
}

// Store returns once the intent is on disk.
func (i Intent) Store() error {
	if err := errors.Join(disk.MakeDirs(filepath.Dir(string(i)), 0o700), disk.WriteFile(string(i), disk.Bytes(nil))); err != nil {
		return fmt.Errorf("noting a new payout: %w", err)
	}
	return nil
}

// Check refuses to take a list for a finished payout while the intent stands.
func (i Intent) Check(p *Payout) error {
	if _, err := os.Stat(string(i)); errors.Is(err, fs.ErrNotExist) || !p.Complete {
		return nil
	}
	return CheckPayout.With("this list was last run with --new, which signed nothing. To pay it, add --new again; if you mean the finished payout, add --name %s", p.Name)
}

// End is for a list that has been signed.
func (i Intent) End() { _ = os.Remove(string(i)) } // if it stays, the payer only has to name her payout
