package payout

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// A run with neither flag takes a list for an earlier payout only if every payout that was begun after that one has been signed.
// Otherwise it may be the repeat of one that was not. Nothing here goes by that one's payer, file or rows,
// since any of them may be what failed, and may have been changed since (journal/decisions/377).

const startSuffix = ".begun"

// Start is the file that a run with a flag keeps until its rows are signed. It is empty for any other run.
type Start string

// start is what that file holds.
type start struct {
	Name    string   `json:"name,omitempty"`
	Earlier []string `json:"earlier"` // the path of every record that there was, from the directory of payouts
}

func payoutsDir(walletDir string) string { return filepath.Join(walletDir, "payouts") }

// Begin notes a run on disk, with its payout's name if it gives one.
func Begin(walletDir, name string) (Start, error) {
	dir := payoutsDir(walletDir)
	earlier, _ := fs.Glob(os.DirFS(dir), "*/*/*"+recordSuffix)   // the pattern is good
	text, _ := json.Marshal(start{Name: name, Earlier: earlier}) // these are strings
	file := filepath.Join(dir, rand.Text()+startSuffix)
	if err := errors.Join(disk.MakeDirs(dir, 0o700), disk.WriteFile(file, disk.Bytes(text))); err != nil {
		return "", fmt.Errorf("noting a new payout: %w", err)
	}
	return Start(file), nil
}

// End is for a run whose payout has a record.
func (s Start) End() { _ = os.Remove(string(s)) } // if it stays, the payer only has to name her payouts

// checkLatest refuses to take a list for this payout if a later one has signed nothing.
func (p *Payout) checkLatest() error {
	dir := os.DirFS(payoutsDir(p.walletDir))
	files, _ := fs.Glob(dir, "*"+startSuffix) // the pattern is good
	for _, file := range files {
		var later start
		had := func(name string) bool {
			return slices.Contains(later.Earlier, path.Join(p.account.Chain.String(), p.signer.Key().String(), name+recordSuffix))
		}
		text, err := fs.ReadFile(dir, file)
		if errors.Is(err, fs.ErrNotExist) { // it has just been signed
			continue
		}
		if err != nil || json.Unmarshal(text, &later) != nil || had(p.Name) && !had(later.Name) {
			return CheckPayout.With("the payout %s has these rows, but a later one was begun and signed nothing. "+
				"To pay every row afresh, add --new; if you mean the earlier payout, add --name %[1]s", p.Name)
		}
	}
	return nil
}
