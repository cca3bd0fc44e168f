package wallet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// orderRun is what a wallet needs to choose one account's next order.
type orderRun struct {
	Chain  protocol.Hash `json:"chain"`
	Key    protocol.Key  `json:"key"`
	OnBase bool          `json:"on_base,omitempty"`

	Last  *protocol.Order `json:"last,omitempty"`
	Ended bool            `json:"ended,omitempty"` // the next order must be drawn
	// Opening is a height at which the account was seen open. Its opening closed no order from there on.
	Opening *protocol.Height `json:"opening,omitempty"`
	// Floor is the height below which a deposit that was on its way would close the orders.
	Floor protocol.Height `json:"floor,omitempty"`
}

// runOf returns an account's run, which it adds if there is none.
func (f *outboxFile) runOf(payer account) *orderRun {
	for _, r := range f.Runs {
		if (account{chain: r.Chain, key: r.Key, onBase: r.OnBase}) == payer {
			return r
		}
	}
	added := &orderRun{Chain: payer.chain, Key: payer.key, OnBase: payer.onBase}
	f.Runs = append(f.Runs, added)
	return added
}

// isSeenOpen disregards an opening that a node's height shows to have been a lie.
func (r *orderRun) isSeenOpen(terms *Terms) bool {
	return r.Opening != nil && (!terms.HeardAt.IsZero() || *r.Opening <= terms.Height+gatewayLag)
}

// secondOpinionTime is how long a ticket waits for an operator that may be down.
const secondOpinionTime = time.Second

// isSaidClosed asks about the order that the wallet would count to. The key's other devices may have crowded it out, and an
// older wallet takes the next plain nonce. Silence costs at most a refusal, and a lie one draw.
func (b *buyer) isSaidClosed(ctx context.Context, order protocol.Order) bool {
	ctx, cancel := context.WithTimeout(client.WithHedging(ctx), shareOfTime(ctx, 4))
	defer cancel()
	switch {
	case b.payer.onBase:
		accounts, err := b.Base.Accounts(ctx, b.payer.key)
		return err == nil && accounts[0].NextNonce > order.Try(0)
	case b.terms.fromBase && !b.hearsVerdict():
		nonces, err := b.Base.Nonces(ctx, b.payer.key)
		if isClosed := err == nil && !nonces.Unused(lastTry(order)); isClosed || b.Gate == nil || b.Force {
			return isClosed
		}
		ctx, cancel = context.WithTimeout(ctx, secondOpinionTime) // the operator knows 40 blocks more
		defer cancel()
	}
	if order.IsPlain() {
		_, next, err := b.Gate.Account(ctx, b.payer.key)
		return err == nil && next > order.Try(0)
	}
	isClosed, err := b.Gate.OrderClosed(ctx, b.payer.key, order)
	return err == nil && isClosed
}

// NewOrder draws an order for a bill, which any wallet can pay.
func (w *Wallet) NewOrder(ctx context.Context) (protocol.Order, error) {
	terms, err := w.Terms(ctx)
	if err != nil {
		return 0, err
	}
	w.keepTerms()
	facts := choose.Facts{New: true, OrdersOn: terms.Orders, Height: terms.Height, Random: rand.Uint32()}
	return choose.Next(&facts).Nonce.Order(), nil
}

// Two copies of a wallet that counted on from one order would take each other's payments for their own. So would a
// wallet and its past, once a backup is put back. So runs count only in the very file that this machine last wrote, since it was started.

func (s *Store) stampPath() string { return filepath.Join(s.Dir, "outbox", "stamp") }

// outboxIdentity is what no copy keeps: a program cannot set a file's time of change. It is empty if there is no outbox.
func (s *Store) outboxIdentity() string {
	var stat unix.Stat_t
	if unix.Stat(s.outboxPath(), &stat) != nil {
		return ""
	}
	// These tell apart the clones of a disk. Each is left empty where the system has none.
	host, _ := os.Hostname()
	path, _ := filepath.Abs(s.outboxPath())
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%q %q %q %d %d %d", host, path, boot, stat.Dev, stat.Ino, stat.Ctim.Nano())
}

func (s *Store) stampOutbox() {
	_ = os.WriteFile(s.stampPath(), []byte(s.outboxIdentity()), 0o600) // losing it costs one draw
}

func (s *Store) noteIfCopied(file *outboxFile) {
	stamp, err := os.ReadFile(s.stampPath())
	if err == nil && string(stamp) == s.outboxIdentity() {
		return
	}
	for _, r := range file.Runs {
		r.Ended = true
	}
	for _, item := range file.Requests {
		item.Inherited = true
	}
}

// TakeOrders draws count orders in a row, and returns the first. The wallet counts on from the last. It needs a base node.
func (w *Wallet) TakeOrders(ctx context.Context, key protocol.Key, kind protocol.Kind, count int) (first protocol.Order, err error) {
	terms, err := w.Terms(ctx)
	if err != nil {
		return 0, err
	}
	_, tip, err := w.Base.Chain(ctx)
	if err != nil {
		return 0, Unanswered("the base chain", err)
	}
	err = w.Store.updateOutbox(func(file *outboxFile) {
		run := file.runOf(accountOf(terms.Params.Chain(), key, kind))
		first = choose.Next(&choose.Facts{
			New: true, Last: run.Last, RunEnded: true, OrdersOn: terms.Orders, Height: tip.Height,
			Opening: run.learn(terms, opening{}, true), Random: rand.Uint32(),
		}).Nonce.Order()
		run.Last = new(first + protocol.Order(count-1)*(first.Next()-first))
		run.Ended = false
	})
	return first, err
}
