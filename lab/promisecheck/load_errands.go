//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// startErrands has clerks use the commands that must pay once however they are stopped and repeated.
func (w *world) startErrands() {
	errands := []func(*rand.Rand, *person){w.payOut, w.refundSale, w.payBillTwice}
	random := w.random(60)
	for number, clerk := range w.clerks {
		own := split(random)
		w.stories.Go(func() { errands[number%len(errands)](own, clerk) })
		if !w.awaitBlocks(w.loading, 20) {
			return
		}
	}
}

func (w *world) newErrand(kind string, payer *person, dues ...Due) *Errand {
	errand := &Errand{Kind: kind, Payer: payer.Key(), Dues: dues}
	w.note(func(r *Record) { r.Errands = append(r.Errands, errand) })
	return errand
}

// runErrand runs a command on one of the payer's devices, kills it at the limit, and returns its exit status.
func (w *world) runErrand(errand *Errand, device int, limit time.Duration, arguments ...string) int {
	ctx, cancel := context.WithTimeout(w.living, limit)
	defer cancel()
	command := w.command(ctx, arguments...)
	command.Env = append(command.Env, "KESTREL_WALLET="+filepath.Join(w.dir, fmt.Sprintf("%v-%d", errand.Payer, device)))
	run := w.execute(command, Command{Name: arguments[0]})
	w.note(func(*Record) { errand.Runs = append(errand.Runs, run) })
	return run.Status
}

// finishErrand kills a command a few times, and then runs it for as long as it says to run it again.
func (w *world) finishErrand(random *rand.Rand, errand *Errand, device int, arguments ...string) {
	for range random.IntN(4) {
		limit := pick(random, []time.Duration{200 * time.Millisecond, w.blocks(10), w.blocks(70)})
		w.runErrand(errand, device, time.Duration(1+random.Int64N(int64(limit))), arguments...)
	}
	for w.runErrand(errand, device, untilDone, arguments...) >= statusTryAgain && sleep(w.living, time.Second) {
	}
}

// payOut pays a list of open accounts and new ones, after a dry run of another and one that the balance does not cover.
func (w *world) payOut(random *rand.Rand, clerk *person) {
	key := w.keyFile(clerk)
	prepare := func(kind, name string, cents protocol.Amount, more ...Due) (*Errand, []string) {
		dues := []Due{{w.stranger().Key(), cents}, {w.stranger().Key(), cents}}
		for _, i := range random.Perm(len(w.vendors))[:20] {
			dues = append(dues, Due{w.vendors[i].Key(), cents})
		}
		dues = append(dues, more...)
		list := []byte("account,amount\n")
		for _, due := range dues {
			list = fmt.Appendf(list, "%v,%v\n", due.To, due.Amount)
		}
		path := key + "." + name + ".csv"
		must(os.WriteFile(path, list, 0o600))
		return w.newErrand(kind, clerk, dues...), []string{"payout", key, path, "--name", name, "--wait=final"}
	}
	errand, arguments := prepare("idle payout", "dry", 1_01)
	w.runErrand(errand, 0, time.Minute, append(arguments, "--dry-run")...)
	errand, arguments = prepare("idle payout", "dear", 1_02, Due{w.riders[0].Key(), 9000_00})
	w.runErrand(errand, 0, time.Minute, arguments...)
	errand, arguments = prepare("payout", "wages", 1_03)
	w.finishErrand(random, errand, 0, arguments...)
	w.awaitBlocks(w.loading, random.IntN(1500))
	w.runErrand(errand, 0, time.Minute, arguments...)
}

// refundSale has several of a vendor's devices refund one sale at once, and another much later.
func (w *world) refundSale(random *rand.Rand, clerk *person) {
	const price = 3_20
	buyer := pick(random, w.riders)
	sale := w.pay("sale", buyer, clerk, price)
	if w.insist(random, collectOf(sale)).Code != "" {
		return
	}
	errand := w.newErrand("refund", clerk, Due{buyer.Key(), price})
	id := w.request(sale).ID
	w.note(func(*Record) { errand.Sale = id })
	arguments := []string{"refund", id.String(), w.keyFile(clerk), "--wait=final"}
	other := split(random)
	together(func() { w.finishErrand(random, errand, 0, arguments...) }, func() { w.finishErrand(other, errand, 1, arguments...) })
	w.awaitBlocks(w.loading, random.IntN(1500))
	w.runErrand(errand, 2, time.Minute, arguments...)
}

// payBillTwice pays a bill, and then has that device or another pay it again: in base money, by force, or in the same way.
func (w *world) payBillTwice(random *rand.Rand, clerk *person) {
	key := w.keyFile(clerk)
	for i, again := range [][]string{{"transfer"}, pick(random, [][]string{{"force", "pay"}, {"pay"}})} {
		due := Due{pick(random, w.vendors).Key(), protocol.Amount(4_00 + i)}
		errand := w.newErrand("bill", clerk, due)
		terms := []string{key, due.To.String(), due.Amount.String(), "--order", w.drawOrder(random, w.tip()).String(), "--timeout", "10s"}
		w.runErrand(errand, 0, time.Minute, append([]string{"pay"}, terms...)...)
		w.awaitBlocks(w.loading, pick(random, []int{0, random.IntN(100), random.IntN(700)}))
		w.runErrand(errand, random.IntN(2), time.Minute, append(again, terms...)...)
	}
}
