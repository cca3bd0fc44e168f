package payout

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// CheckByHand is a [wallet.Wallet.CheckRows]. It fails if a request could pay a row beside one of the payout's own that no node would tell of.
func CheckByHand(walletDir string, chain protocol.Hash, request *protocol.Request) error {
	dir := filepath.Join(payoutsDir(walletDir), chain.String(), request.From.String())
	files, _ := fs.Glob(os.DirFS(dir), "*"+recordSuffix) // the pattern is good
	order := request.Nonce.Order()
	for _, file := range files {
		payout, err := readRecord(filepath.Join(dir, file), func(s summary) bool { return s.Highest == 0 && !s.Complete || s.Lowest <= order && order <= s.Highest })
		if err != nil { // which the next payout reports. It must not stop every bill
			continue
		}
		name := strings.TrimSuffix(file, recordSuffix)
		for _, row := range payout.rows {
			switch {
			case row.Kind.OnRollup() == request.Kind.OnRollup():
			case !slices.ContainsFunc(row.Signed, func(signed terms) bool { return signed.Nonce.Order() == order }):
			case row.nonce().Order() != order:
				return wallet.WrongLayer.With("the payout %s has replaced this order with %v; name that", name, row.nonce().Order())
			case !row.Idle && row.PaidWith == nil:
				return wallet.WrongLayer.With("the payout %s has sent this order on the other layer, and heard no refusal. "+
					"Run it again; or if you know that the row will never arrive, add --insist", name)
			}
		}
	}
	return nil
}
