//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// bookAnswer is the true answer to a question of readers_books.go.
func (l *ledger) bookAnswer(read *Read, final *protocol.Commitment) (answer string, known bool) {
	fixed := l.header.Height.Minus(protocol.MaxReorgDepth)
	switch read.Kind {
	case "fixed balance":
		return fmt.Sprint(l.base[read.Key].balance, " fixed ", l.baseAt(read.Key, fixed).balance), true
	case "closed order":
		closed := func(a baseAccount) bool { return a.nonces.refusal(protocol.Nonce(read.Number)) == protocol.NonceUsed }
		return fmt.Sprint(closed(l.base[read.Key]), closed(l.baseAt(read.Key, fixed))), true
	case "own burns":
		var list []string
		for index := range final.Burns {
			burn := &l.burns[index]
			paid := l.paid[index].height
			if burn.Recipient == read.Key && !burn.Exit && uint64(burn.Sender) == read.Number && (paid == 0 || paid > fixed) {
				list = append(list, burnText(index, burn.Amount, paid))
			}
		}
		return fmt.Sprint(list), true
	case "payments":
		var list []string
		for _, r := range cmp.Or(l.account(read.Key), &account{}).history {
			if r.request.Kind == protocol.KindPay && r.request.To == read.Key && r.failure == "" && uint64(r.request.Nonce&^lastTryMask) == read.Number {
				list = append(list, fmt.Sprint(r.id, "@", uint64(r.position)))
			}
		}
		return fmt.Sprint(list), true
	case "order state":
		return l.orderState(purchase{key: read.Key, order: protocol.Nonce(read.Number), onRollup: true}), true
	case "account list":
		var keys []byte
		var balances []uint64
		for i := read.Number; i < min(read.Number+accountsListed, final.Accounts); i++ {
			keys = append(keys, l.accounts[i].key[:]...)
			balances = append(balances, l.balanceAt(l.accounts[i].key, final.Position))
		}
		return accountListText(keys, balances), true
	case "statement":
		return l.statement(read.Key, protocol.Height(read.Number), final), true
	}
	return "", false
}

func (l *ledger) orderState(p purchase) string {
	var paid, covered string
	for _, r := range slices.Backward(l.byPurchase[p]) {
		switch {
		case !l.has(r):
		case r.failure == "":
			paid = r.id.String()
		case r.covered:
			covered = r.id.String()
		}
	}
	switch {
	case paid != "":
		return orderStateText(kestrelv1.OrderState_ORDER_STATE_PAID, paid, covered, 0)
	case covered != "":
		return orderStateText(kestrelv1.OrderState_ORDER_STATE_COVERED, paid, covered, 0)
	}
	windows := cmp.Or(l.account(p.key), &account{}).nonces
	for try := range lastTryMask + 1 {
		if windows.refusal(p.order+try) == "" {
			return orderStateText(kestrelv1.OrderState_ORDER_STATE_OPEN, "", "", uint32(try))
		}
	}
	return orderStateText(kestrelv1.OrderState_ORDER_STATE_FORGOTTEN, "", "", 0)
}

func (l *ledger) statement(key protocol.Key, first protocol.Height, final *protocol.Commitment) string {
	opening := min(first-1, l.header.Height)
	closing := max(opening, final.Height)
	from := l.settled[opening].Position
	below := l.settled[closing].Position
	period := &kestrelv1.StatementPeriod{
		OpeningHeight:  uint64(opening),
		OpeningBalance: l.balanceAt(key, from),
		ClosingHeight:  uint64(closing),
		ClosingBalance: l.balanceAt(key, below),
		PostedBalance:  l.balanceAt(key, protocol.Position(len(l.receipts))),
	}
	receipts := slices.Concat(cmp.Or(l.account(key), &account{}).history, l.gifts[key])
	slices.SortFunc(receipts, func(a, b *receipt) int { return cmp.Compare(a.position, b.position) })
	var lines []*kestrelv1.StatementLine
	for _, r := range receipts {
		switch {
		case !r.paysPayee() || r.covered && r.request.From == key || r.position < from || !l.has(r):
		case r.position >= below:
			period.Pending++
		default:
			after := l.balanceAt(key, r.position+1)
			lines = append(lines, &kestrelv1.StatementLine{
				Id:       r.id.String(),
				Height:   uint64(r.height),
				Position: uint64(r.position),
				Amount:   uint64(r.amount),
				Change:   int64(after - l.balanceAt(key, r.position)),
				Balance:  after,
			})
		}
	}
	return statementText(period, lines)
}

func (l *ledger) balanceAt(key protocol.Key, position protocol.Position) uint64 {
	if list, _ := l.holdings(key, position, position); len(list) > 0 {
		return uint64(list[0].balance)
	}
	return 0
}

// baseAt returns a base account as it was after an earlier block of this fork.
func (l *ledger) baseAt(key protocol.Key, height protocol.Height) baseAccount {
	for h := height + 1; h <= l.header.Height; h++ {
		if before, changed := l.undo[h][key]; changed {
			return before
		}
	}
	return l.base[key]
}

// noteBase keeps the base accounts that a block may change.
func (l *ledger) noteBase(block *protocol.Block) {
	before := map[protocol.Key]baseAccount{}
	for _, tx := range block.Txs {
		if tx.Request != nil {
			before[tx.Request.From] = l.base[tx.Request.From]
			before[tx.Request.To] = l.base[tx.Request.To]
		} else if tx.Claim != nil {
			before[tx.Claim.Burn.Recipient] = l.base[tx.Claim.Burn.Recipient]
		}
	}
	l.undo = append(l.undo, before)
}
