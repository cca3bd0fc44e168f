//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// person holds a key, and chooses its orders as a wallet does.
type person struct {
	protocol.Signer
	seed     [32]byte
	plain    bool // on the base chain she counts plain nonces from 0, as a wallet from before orders does
	unopened bool // she has not seen her account open, and so draws every order

	mu           sync.Mutex
	draws        *rand.Rand
	rollup, base count
}

// count is where a wallet has got to on one layer.
type count struct {
	next  protocol.Order
	drawn bool
}

// nextOrder draws once, and then counts.
func (w *world) nextOrder(p *person, onRollup bool) protocol.Order {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := &p.base
	if onRollup {
		c = &p.rollup
	}
	if (onRollup || !p.plain) && (!c.drawn || p.unopened) {
		if p.draws == nil {
			p.draws = rand.New(rand.NewChaCha8(p.seed))
		}
		*c = count{next: w.drawOrder(p.draws, w.tip()), drawn: true}
	}
	order := c.next
	c.next = order.Next()
	return order
}

func (w *world) drawOrder(random *rand.Rand, height protocol.Height) protocol.Order {
	return protocol.NewOrder(height, random.Uint32())
}

// endRun makes her next order on the rollup a fresh draw.
func (p *person) endRun() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rollup.drawn = false
}

// draftOf returns a rider, and her payment of an order that is not from her count.
func (w *world) draftOf(random *rand.Rand, order protocol.Order) (*person, protocol.Request) {
	rider := pick(random, w.riders)
	rider.endRun()
	return rider, protocol.Request{
		Kind: protocol.KindPay, To: pick(random, w.vendors).Key(), Amount: protocol.Amount(1 + random.IntN(500)), Nonce: order.Try(0), Expiry: w.tip() + protocol.DefaultLifetime,
	}
}

// bill pays an order that a till drew.
func (w *world) bill(random *rand.Rand) {
	rider, request := w.draftOf(random, w.drawOrder(random, w.tip()))
	w.present(random, collectOf(w.sign("bill", rider, request)))
}

// sendAnyhow sends a payment to a gate, or to a till. Or its payer forces the same try.
func (w *world) sendAnyhow(random *rand.Rand, payment int) {
	if random.IntN(5) == 0 {
		w.force(random, payment)
		return
	}
	w.present(random, pick(random, []Tap{admitOf(payment), collectOf(payment)}))
}

// twoDevices pay one bill with one key, at once or long apart. Their bytes differ, and their tries may.
func (w *world) twoDevices(random *rand.Rand) {
	order := w.drawOrder(random, w.tip())
	rider, request := w.draftOf(random, order)
	first := w.sign("two devices", rider, request)
	other := split(random)
	together(func() { w.sendAnyhow(random, first) }, func() {
		if w.awaitBlocks(w.loading, pick(other, []int{0, 0, other.IntN(150)})) {
			request.Nonce = order.Try(pick(other, []int{0, 1, protocol.Tries - 1}))
			request.Expiry--
			w.sendAnyhow(other, w.sign("two devices", rider, request))
		}
	})
}

// offline is a ticket from a phone that has to guess the height. If that was too high, she shows it again later.
func (w *world) offline(random *rand.Rand) {
	guess := (w.tip() + protocol.Height(random.IntN(450))).Minus(300)
	rider, request := w.draftOf(random, w.drawOrder(random, guess))
	request.Expiry -= protocol.Height(random.IntN(20_000))
	tap := admitOf(w.sign("offline", rider, request))
	if w.tap(pick(random, w.gates), tap).Code == protocol.TooEarly && w.awaitBlocks(w.loading, 100) {
		w.tap(pick(random, w.gates), tap)
	}
}

// tryAgain is declined, tops up, and signs the next try. Meanwhile someone sends the declined bytes again.
func (w *world) tryAgain(random *rand.Rand) {
	const price = 500
	payer := pick(random, w.thrifty)
	request := w.draft(protocol.KindPay, payer, pick(random, w.vendors).Key(), price)
	first := w.sign("try again", payer, request)
	if random.IntN(8) == 0 {
		w.force(random, first)
		w.awaitBlocks(w.loading, random.IntN(150))
	} else if w.present(random, admitOf(first)).Code != protocol.InsufficientFunds {
		return
	}
	if w.tap(pick(random, w.gates), collectOf(w.pay("top-up", pick(random, w.riders), payer, price))).Code != "" {
		return
	}
	if !w.awaitBlocks(w.loading, pick(random, []int{0, 0, random.IntN(150)})) {
		return
	}
	w.sendAnyhow(random, first)
	request.Expiry--
	for try := 1; try < protocol.Tries; try++ {
		request.Nonce = request.Nonce.Order().Try(try)
		if w.present(random, admitOf(w.sign("try again", payer, request))).Code != protocol.Declined {
			return
		}
	}
}

// forcedInVain forces a payment to a key with no account, or a try that may be too early.
func (w *world) forcedInVain(random *rand.Rand) {
	sender := pick(random, w.crowd)
	if random.IntN(2) == 0 {
		w.force(random, w.pay("no payee", sender, w.stranger(), 100))
		return
	}
	request := w.draft(protocol.KindPay, sender, pick(random, w.vendors).Key(), 100)
	request.Nonce = protocol.NewOrder(w.tip()+protocol.Height(random.IntN(200)), random.Uint32()).Try(0)
	early := w.sign("early", sender, request)
	w.force(random, early)
	w.tap(pick(random, w.gates), collectOf(early))
}

const (
	// devices is how many wallets a sharer has for her one key.
	devices = 3
	// All of them pay billPrice for one order, and then each pays ownPrice for an order of its own.
	billPrice, ownPrice protocol.Amount = 7, 8
)

// startSharers has riders run the same command on several devices at once.
func (w *world) startSharers() {
	random := w.random(22)
	for _, user := range w.sharers {
		path := w.keyFile(user)
		payee := pick(random, w.vendors).Key().String()
		bill := w.drawOrder(random, w.tip())
		payOnEach := func(record Command, price protocol.Amount, flag string) {
			var payments sync.WaitGroup
			for device := range devices {
				wallet := filepath.Join(w.dir, fmt.Sprint("device-", device))
				payments.Go(func() {
					w.runCommand(w.living, untilDone, record, "pay", path, payee, price.String(), flag, "--wallet", wallet, "--timeout", "5s")
				})
			}
			payments.Wait()
		}
		w.stories.Go(func() {
			payOnEach(Command{Name: "device", Key: user.Key(), Order: bill}, billPrice, "--order="+bill.String())
			payOnEach(Command{Name: "device", Key: user.Key()}, ownPrice, "--new")
		})
		if !sleep(w.loading, 4*time.Second) {
			return
		}
	}
}
