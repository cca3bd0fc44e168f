package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	riderCount      = 6
	unopenedRiders  = 2 // have no rollup account until a deposit opens one
	startingBalance = 300
	gateTimeout     = 10 * time.Second
)

// rider is a wallet, and the gates at which it taps.
type rider struct {
	name   string
	signer protocol.Signer
	key    protocol.Key
	nonce  protocol.Nonce           // the last plain one
	runs   map[bool]*protocol.Order // the last order that she drew or counted, by whether it is on the rollup
	signed []*protocol.Request      // all but her exits
	exits  []*protocol.Request
	// leaving is set while she follows an exit, since a wallet follows one at a time.
	leaving bool
}

func newRider(name string, seed [32]byte) *rider {
	signer := protocol.NewSigner(seed)
	return &rider{name: name, signer: signer, key: signer.Key(), runs: map[bool]*protocol.Order{}}
}

// riderOf returns the honest rider who has a key, or nil.
func (w *world) riderOf(key protocol.Key) *rider {
	for _, r := range w.riders {
		if r.key == key {
			return r
		}
	}
	return nil
}

func (w *world) castRiders(g *protocol.Genesis) {
	for i := range riderCount {
		r := newRider(fmt.Sprint("rider", i+1), [32]byte{byte(i)})
		w.riders = append(w.riders, r)
		// The first has nothing on the base chain, and must be able to leave all the same.
		g.Keys = append(g.Keys, r.key)
		g.BaseBalances = append(g.BaseBalances, protocol.Amount(i*1000))
		if i < riderCount-unopenedRiders {
			g.Balances = append(g.Balances, startingBalance)
		}
	}
}

func (w *world) sign(from *rider, kind protocol.Kind, to *rider, amount protocol.Amount) *protocol.Request {
	life := protocol.DefaultLifetime
	if w.chance(0.1) {
		life = w.blocksUpTo(w.params.Deadline)
	}
	return w.signAs(from, protocol.Request{Kind: kind, To: to.key, Amount: amount, Nonce: w.nonceFor(from, kind), Expiry: w.fork.height() + life})
}

// signAs returns one pointer for the same bytes, since the books go by it.
func (w *world) signAs(from *rider, request protocol.Request) *protocol.Request {
	request.Sign(w.genesis.Chain, from.signer)
	if w.signed[request.Signature] == nil {
		from.signed = append(from.signed, &request)
		w.signed[request.Signature] = &request
	}
	return w.signed[request.Signature]
}

func (w *world) recentRequest(r *rider) *protocol.Request {
	return pick(w, r.signed[max(0, len(r.signed)-4):]...)
}

func (w *world) signExit(r *rider, height protocol.Height) *protocol.Request {
	exit := protocol.NewExit(w.genesis.Chain, r.signer, height)
	r.exits = append(r.exits, &exit)
	return &exit
}

// signedAs finds a request by its signature. A batch names accounts only by index.
func (w *world) signedAs(signature protocol.Signature) *protocol.Request {
	w.require(w.signed[signature] != nil, "P1: a batch holds a request that nobody signed")
	return w.signed[signature]
}

func (w *world) cents(limit int) protocol.Amount { return protocol.Amount(1 + w.random.IntN(limit)) }

// commute starts the riders' errands, which go on until the faults end.
func (w *world) commute() {
	every := func(gap time.Duration, errand func(*rider)) {
		w.city.spawn(func() {
			for ; !w.calm; w.sleep(w.upTo(2 * gap)) {
				w.city.spawn(func() { errand(pick(w, w.riders...)) })
			}
		})
	}
	deadline := blocks(w.params.Deadline)
	every(deadline/30, w.ride)
	every(deadline/15, func(*rider) { w.readmit() })
	every(deadline/pick[time.Duration](w, 2, 5, 12), w.useQueue)
	every(deadline/6, w.showDeclined)
	every(deadline/6, w.tryAgain)
	every(deadline/4, func(r *rider) { w.claim(r) })
	every(deadline/pick[time.Duration](w, 1, 3), w.leave)
	every(deadline/4, w.tendFloat)
	every(deadline/4, w.refund)
}

func (w *world) ride(r *rider) {
	switch choice := w.random.IntN(20); {
	case choice == 0:
		amount := w.cents(20)
		if w.chance(0.2) {
			amount = protocol.Everything
		}
		w.tap(w.sign(r, protocol.KindBurn, r, amount))
	case choice == 1 && len(r.signed) > 0:
		w.tap(w.recentRequest(r))
	case choice < 6:
		w.tap(w.sign(r, protocol.KindPay, pick(w, w.riders...), w.cents(80)))
	default:
		payment := w.sign(r, protocol.KindPay, pick(w, w.riders...), w.cents(80))
		if choice < 9 { // two gates at once
			w.city.spawn(func() { w.admit(payment) })
		}
		w.admit(payment)
	}
	for _, n := range w.replicas {
		if n.paused || w.chance(0.1) {
			w.city.spawn(func() { w.askAfterConfirmation(n) })
		}
	}
}

func (w *world) tryAgain(r *rider) {
	if len(r.signed) == 0 {
		return
	}
	switch request := w.nextTry(r); {
	case !request.Kind.OnRollup() || request.Forced || w.chance(0.2):
		w.postAside(w.encodeForQueue(request))
	case request.Kind == protocol.KindPay && !request.Refund:
		w.admit(request)
	default:
		w.tap(request)
	}
}

// tap collects a request, and reports whether it was confirmed or refused.
func (w *world) tap(request *protocol.Request) (answered bool) {
	w.present(request)
	return w.send(tapwire.Collect, request, w.random.Uint64())
}

// useQueue posts a deposit or a forced request, often one that takes the ground from under a tap.
func (w *world) useQueue(r *rider) {
	var request *protocol.Request
	switch choice := w.random.IntN(10); {
	case choice < 4 || len(r.signed) == 0:
		request = w.sign(r, protocol.KindDeposit, pick(w, w.riders...), w.cents(200))
	case choice < 6:
		request = w.sign(r, protocol.KindPay, pick(w, w.riders...), w.cents(startingBalance))
	case choice < 7:
		request = w.sign(r, protocol.KindBurn, r, protocol.Everything)
	case choice < 8:
		request = w.recentRequest(r)
	default:
		request = w.rival(r)
	}
	w.postAside(w.encodeForQueue(request))
}

// rival signs another request with the nonce of a rider's latest.
func (w *world) rival(r *rider) *protocol.Request {
	request := *r.signed[len(r.signed)-1]
	request.Amount++
	return w.signAs(r, request)
}

func (w *world) post(tx []byte) error {
	return w.newClient().Post(w.city.within(gateTimeout), tx)[0].Err
}

// exitStatus is what a base node tells a wallet that is leaving.
type exitStatus struct {
	bridge.Activity
	opened bool
	tip    protocol.Header
}

func (w *world) exitStatusOf(r *rider) exitStatus {
	answer, err := read(context.Background(), w.newClient(), current, func(n *baseNode) (s exitStatus, _ error) {
		s.Activity, s.opened = n.inline.Bridge().Activity(&r.key)
		s.tip = n.tip()
		return s, nil
	})
	w.must(err)
	return answer
}

// leave follows the wallet's recipe. It sends an exit for every block until one of
// hers is queued, again if a reorg takes that, and signs anew if her turn has passed
// it. Once that is settled, it sends its claim for every block.
func (w *world) leave(r *rider) {
	if r.leaving {
		return
	}
	r.leaving = true
	defer func() { r.leaving = false }()

	now := w.exitStatusOf(r)
	begun := now.tip.Height
	exit := w.signExit(r, begun)
	for ; now.opened; now = w.exitStatusOf(r) {
		switch {
		case now.LastExit <= begun:
			if now.Turn > exit.SignedAt() {
				w.reach("exit signed anew")
				exit = w.signExit(r, now.tip.Height)
			}
			w.postAside(exit.Encode(w.genesis.Chain))
		case now.LastExit > now.tip.Settled.Clock:
			if !w.calm && w.chance(0.02) { // she starts again on another phone
				begun = now.tip.Height
				exit = w.signExit(r, begun)
			}
		case w.owedForAnExit(r):
			w.city.spawn(func() { w.claim(r) })
		default:
			return
		}
		w.sleep(blockTime * 3 / 4)
	}
}

// owedForAnExit reports whether an exit of hers has burned money that has not been claimed.
func (w *world) owedForAnExit(r *rider) bool {
	ledger := w.fork.tip().model
	for i, burn := range ledger.Rollup.Burns {
		if burn.Exit && burn.Recipient == r.key && !ledger.Paid(protocol.BurnIndex(i)) {
			return true
		}
	}
	return false
}

// claim posts a rider's claims, as some follower proves them. It returns what the
// follower says that the rider has on the rollup, or is about to.
func (w *world) claim(r *rider) (holds bool) {
	type holdings struct {
		account *kestrelv1.GetAccountResponse
		claims  *kestrelv1.GetClaimsResponse
	}
	f := pick(w, w.watchers...)
	found, _ := call(f.host, func() (h holdings, err error) {
		if !f.current() {
			return h, protocol.Unavailable
		}
		h.account, err = f.core.Account(&r.key)
		if err == nil {
			h.claims, err = f.core.ClaimsFor(&r.key, 0, 1000)
		}
		return h, err // as it is: the simulated transport passes it on unchanged
	})
	for _, claim := range found.claims.GetClaims() {
		w.require(claim.Failure == nil, "P5: %s cannot prove final burn %s", f.name, claim.Id)
		w.postAside(claim.Transaction)
	}
	return found.account.GetPosted().GetBalance()+found.account.GetObservedDeposits() > 0
}
