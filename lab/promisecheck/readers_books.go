//go:build linux

package main

import (
	"context"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These are the questions on which books, payouts and refunds rest.

const (
	accountsListed = 300
	pendingCounted = 100
)

func (w *world) startBookkeepers() {
	random := w.random(500)
	keepAsking := func(ask func(context.Context, *rand.Rand)) {
		random := split(random)
		w.clients.Go(func() {
			for sleep(w.living, 100*time.Millisecond) {
				ctx, cancel := context.WithTimeout(w.living, 2*time.Second)
				ask(ctx, random)
				cancel()
			}
		})
	}
	for _, m := range w.base {
		base := w.newBase(addresses(m))
		keepAsking(func(ctx context.Context, random *rand.Rand) { w.readFixed(ctx, random, base, m) })
		keepAsking(func(ctx context.Context, random *rand.Rand) { w.readOwnBurns(ctx, random, base, m) })
	}
	for _, m := range w.followers {
		follower := client.NewFollower(addresses(m), w.operatorRoots)
		keepAsking(func(ctx context.Context, random *rand.Rand) { w.readOrders(ctx, random, follower, m) })
		keepAsking(func(ctx context.Context, random *rand.Rand) { w.readPayments(ctx, random, follower, m) })
		keepAsking(func(ctx context.Context, random *rand.Rand) {
			if random.IntN(4) == 0 {
				w.readAccountList(ctx, random, m)
			} else {
				w.readStatement(ctx, random, follower, m)
			}
		})
	}
	for _, m := range w.gateways {
		gate := client.NewGate(addresses(m), w.operatorRoots)
		keepAsking(func(ctx context.Context, random *rand.Rand) { w.readBalances(ctx, random, gate, m) })
	}
}

func (w *world) readFixed(ctx context.Context, random *rand.Rand, base *client.Base, m *machine) {
	request := w.someSubmitted(random, protocol.KindTransfer, protocol.KindDeposit).Request
	read := Read{Kind: "fixed balance", Node: m.name, Key: request.From}
	start := w.now()
	if isTry(request.Nonce) && random.IntN(2) == 0 {
		atTip, forGood, err := base.OrderClosed(ctx, read.Key, request.Nonce.Order())
		read.Kind = "closed order"
		read.Number = uint64(request.Nonce)
		read.Answer = fmt.Sprint(atTip, forGood)
		w.keepAnswer(read, start, err)
		return
	}
	accounts, err := base.Accounts(ctx, read.Key)
	if err == nil {
		read.Answer = fmt.Sprint(accounts[0].Balance, " fixed ", accounts[0].FixedBalance)
	}
	w.keepAnswer(read, start, err)
}

func (w *world) readOwnBurns(ctx context.Context, random *rand.Rand, base *client.Base, m *machine) {
	request := w.someSubmitted(random, protocol.KindBurn).Request
	sender := slices.Index(w.genesis.Keys, request.From)
	if sender < 0 {
		return
	}
	start := w.now()
	page, err := base.BurnsBy(ctx, protocol.AccountIndex(sender), request.To, 0, 256)
	read := Read{Kind: "own burns", Node: m.name, Key: request.To, Number: uint64(sender), Answer: fmt.Sprint(openBurns(page.Burns, page.Tip.Height))}
	read.dated(page.Tip.Height, page.Tip.Height)
	w.keepAnswer(read, start, err)
}

func (w *world) readPayments(ctx context.Context, random *rand.Rand, follower *client.Follower, m *machine) {
	request := w.someRequest(random).Request
	if request.Kind != protocol.KindPay || !isTry(request.Nonce) {
		return
	}
	start := w.now()
	found, err := follower.FindPayments(ctx, client.PaymentSearch{Payee: request.To, Order: request.Nonce.Order()})
	var list []string
	for _, r := range found.GetReceipts() {
		list = append(list, fmt.Sprint(r.GetId(), "@", r.GetPosition()))
	}
	read := Read{Kind: "payments", Node: m.name, Key: request.To, Number: uint64(request.Nonce &^ lastTryMask), Answer: fmt.Sprint(list)}
	read.dated(protocol.Height(found.GetHeight()), protocol.Height(found.GetHeight()))
	w.keepAnswer(read, start, err)
}

func orderStateText(state kestrelv1.OrderState, paid, covered string, nextTry uint32) string {
	return fmt.Sprintf("%v, paid by %q, covered for %q, next try %d", state, paid, covered, nextTry)
}

// readOrders asks what became of a few orders, mostly of riders whose payments can fail.
func (w *world) readOrders(ctx context.Context, random *rand.Rand, follower *client.Follower, m *machine) {
	var asked []protocol.Request
	var request kestrelv1.GetOrderRequest
	for range 40 {
		signed := w.someRequest(random)
		if r := signed.Request; r.Kind.OnRollup() && isTry(r.Nonce) && (signed.Story != "fare" || len(asked) == 0) {
			asked = append(asked, r)
			request.Questions = append(request.Questions, &kestrelv1.OrderQuestion{Payer: r.From.Hex(), Order: r.Nonce.Order().String()})
		}
	}
	start := w.now()
	response, _ := follower.Orders(ctx, &request) // then it has no answers
	for i, status := range response.GetOrders() {
		if state := status.GetState(); state == kestrelv1.OrderState_ORDER_STATE_UNSPECIFIED || state == kestrelv1.OrderState_ORDER_STATE_PRUNED {
			continue
		}
		answer := orderStateText(status.GetState(), status.GetPaid().GetId(), status.GetCovered().GetId(), status.GetNextTry())
		read := Read{Kind: "order state", Node: m.name, Key: asked[i].From, Number: uint64(asked[i].Nonce &^ lastTryMask), Answer: answer}
		read.dated(protocol.Height(response.GetHeight()), protocol.Height(response.GetHeight()))
		w.keepRead(read, start)
	}
}

func accountListText(keys []byte, balances []uint64) string {
	return fmt.Sprintf("final: %d accounts, %x", len(balances), crc64.Checksum(fmt.Append(keys, balances), digestTable))
}

func (w *world) readAccountList(ctx context.Context, random *rand.Rand, m *machine) {
	request := &kestrelv1.ListAccountsRequest{FromIndex: uint64(random.IntN(len(w.genesis.Balances))), Limit: accountsListed}
	start := w.now()
	page, err := kestrelv1.NewFollowerServiceClient(w.operatorHTTP, "https://"+m.address()).ListAccounts(ctx, request)
	if err != nil || page.GetFinalHeight() == 0 {
		return
	}
	read := Read{Kind: "account list", Node: m.name, Number: request.GetFromIndex(), Answer: accountListText(page.GetKeys(), page.GetBalances())}
	height := protocol.Height(page.GetFinalHeight()) + protocol.FinalityDepth
	read.dated(height, height)
	w.keepRead(read, start)
}

func statementText(period *kestrelv1.StatementPeriod, lines []*kestrelv1.StatementLine) string {
	var sum uint64
	for _, l := range lines {
		sum = crc64.Update(sum, digestTable, fmt.Appendln(nil, l.GetId(), l.GetHeight(), l.GetPosition(), l.GetAmount(), l.GetChange(), l.GetBalance()))
	}
	return fmt.Sprintf("opens %d with %d, closes %d with %d, %d lines %x, %d pending, posted %d", period.GetOpeningHeight(), period.GetOpeningBalance(),
		period.GetClosingHeight(), period.GetClosingBalance(), len(lines), sum, min(period.GetPending(), pendingCounted), period.GetPostedBalance())
}

// readStatement may go on at another follower after any page.
func (w *world) readStatement(ctx context.Context, random *rand.Rand, follower *client.Follower, m *machine) {
	read := Read{Kind: "statement", Node: m.name, Key: w.someKey(random), Number: 1 + uint64(recent(random, int(w.tip())+1, 100, 200))}
	request := &kestrelv1.GetStatementRequest{Key: read.Key.Hex(), FromHeight: read.Number, Limit: uint32(20 + random.IntN(500))}
	start := w.now()
	page, err := follower.Statement(ctx, request)
	period := page.GetPeriod()
	lines := page.GetLines()
	for err == nil && page.GetCursor() != "" {
		request.Cursor = page.GetCursor()
		page, err = pick(random, []*client.Follower{follower, w.anyFollower}).Statement(ctx, request)
		lines = append(lines, page.GetLines()...)
	}
	read.Answer = statementText(period, lines)
	w.keepAnswer(read, start, err)
}

func (w *world) readBalances(ctx context.Context, random *rand.Rand, gate *client.Gate, m *machine) {
	keys := []protocol.Key{w.stranger().Key()}
	for range random.IntN(8) {
		keys = append(keys, w.someKey(random))
	}
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	start := w.now()
	balances, err := gate.Balances(ctx, keys...)
	for i := 0; err == nil && i < len(keys); i++ {
		w.keepRead(Read{Kind: "balances", Node: m.name, Key: keys[i], Answer: fmt.Sprint("has ", balances[i])}, start)
	}
}
