package deploy

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

var accountColumns = []string{"account", "rollup", "base"}

// ReadAccounts reads a genesis's accounts from CSV:
//
//	account,rollup,base
//	kes16kl55…,20.00,5.00
//	alice,,100
//
// An account is an address or a well-known name. An empty rollup cell leaves the
// account unopened until its first deposit.
func ReadAccounts(r io.Reader) (*protocol.Genesis, error) {
	rows := csv.NewReader(r)
	rows.ReuseRecord = true
	if header, err := rows.Read(); err != nil || !slices.Equal(header, accountColumns) {
		return nil, protocol.Malformed.With("the first line must be account,rollup,base")
	}
	var opened, unopened protocol.Genesis
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, protocol.Malformed.With("%v", err)
		}
		key, keyErr := parseAccount(row[0])
		rollup, rollupErr := protocol.ParseAmount(cmp.Or(row[1], "0"))
		base, baseErr := protocol.ParseAmount(cmp.Or(row[2], "0"))
		if err := cmp.Or(keyErr, rollupErr, baseErr); err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		list := &unopened
		if row[1] != "" {
			list = &opened
			opened.Balances = append(opened.Balances, rollup)
		}
		list.Keys = append(list.Keys, key)
		list.BaseBalances = append(list.BaseBalances, base)
	}
	opened.Keys = append(opened.Keys, unopened.Keys...)
	opened.BaseBalances = append(opened.BaseBalances, unopened.BaseBalances...)
	return &opened, nil
}

func parseAccount(text string) (protocol.Key, error) {
	if signer, ok := devkeys.Named(text); ok {
		return signer.Key(), nil
	}
	return protocol.ParseKey(text)
}
