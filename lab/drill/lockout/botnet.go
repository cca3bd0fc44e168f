package lockout

import (
	"context"
	"net/netip"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The names of the floods that a judge looks for.
const (
	FloodOfForgedExits = "forged exits"
	FloodOfFallbacks   = "early fallbacks"
	FloodOfReplays     = "the victims' old requests"
)

// topUp is what the botnet deposits, so that an account that has exited can go on.
const topUp protocol.Amount = 1000

// overfill returns a flood that fills a lane's pool, and then offers each block a
// quarter more than it can take.
func overfill(lane Lane, share uint32, tx func(n int) []byte) *flood {
	return &flood{name: lane.String(), perBlock: int(share + share/4), burst: poolBlocks * int(share), page: each(tx)}
}

// fillLanes has the botnet keep the lanes of transfers, deposits and forced requests full.
// Its members take turns. Whatever the pool evicts leaves a gap in their nonces.
func (w *world) fillLanes(ctx context.Context) {
	space := &w.params.Space
	botnet := w.people.botnet
	transfers := overfill(Transfers, space.Transfers, func(n int) []byte {
		return w.encode(order{kind: protocol.KindTransfer, from: n % botnet, to: (n + 1) % botnet, amount: 1, nonce: 2 * (n / botnet)})
	})
	deposits := overfill(Deposits, space.Deposits, func(n int) []byte {
		return w.encode(order{kind: protocol.KindDeposit, from: n % botnet, to: n % botnet, amount: topUp, nonce: 2*(n/botnet) + 1})
	})
	w.launch(ctx, transfers, w.takeAddresses(2))
	w.launch(ctx, deposits, w.takeAddresses(1))
	w.launch(ctx, overfill(Forced, space.Forced, w.forcedRequest), w.takeAddresses(2))
}

// forcedRequest returns the botnet's nth: a payment or a burn of a cent, in turn.
func (w *world) forcedRequest(n int) []byte {
	botnet := w.people.botnet
	o := order{kind: protocol.KindPay, from: n % botnet, to: (n + 1) % botnet, amount: 1, nonce: n / botnet, forced: true}
	if n%2 == 0 {
		o.kind = protocol.KindBurn
		o.to = o.from
	}
	return w.encode(o)
}

// floodExits has each member of the botnet in turn send an exit, over and over. An
// account can have only one on its way, so this lane cannot be kept full for ever.
func (w *world) floodExits(ctx context.Context, addresses []netip.Addr) {
	exits := overfill(Exits, w.params.Space.Exits, func(n int) []byte {
		exit := protocol.NewExit(w.chain, w.people.signer(n%w.people.botnet), w.headers.tip().Height)
		return exit.Encode(w.chain)
	})
	exits.persistent = true
	w.launch(ctx, exits, addresses)
}

// exitEarly has some other riders exit at once, and leave their burns unclaimed. So the botnet
// has claims of exits to set against the victims', even if its own lose the race to the queue.
func (w *world) exitEarly(ctx context.Context, addresses []netip.Addr) {
	exits := overfill(Exits, w.params.Space.Exits, func(n int) []byte {
		exit := protocol.NewExit(w.chain, w.people.signer(w.people.firstRider()+n), 0)
		return exit.Encode(w.chain)
	})
	exits.name = "early exits"
	exits.limit = w.people.botnet / 2
	exits.persistent = true
	w.launch(ctx, exits, addresses)
}

// floodForgedExits sends exits in the victims' names. Each bears a real signature of
// something else, which is not found out until the whole computation has been done.
func (w *world) floodForgedExits(ctx context.Context) {
	people := w.people
	signature := w.sign(people.dust(0)).Signature
	share := int(w.params.Space.Exits)
	w.launch(ctx, &flood{
		name:     FloodOfForgedExits,
		perBlock: share,
		burst:    poolBlocks * share,
		page: each(func(n int) []byte {
			victim := people.keys[people.firstVictim()+n%people.victims]
			forgery := protocol.Request{
				Kind:      protocol.KindExit,
				From:      victim,
				To:        victim,
				Expiry:    w.headers.tip().Height + protocol.ExitLifetime,
				Signature: signature,
			}
			return forgery.Encode(w.chain)
		}),
	}, w.takeAddresses(1))
}

// floodFallbacks crowds the fallbacks' pool with ones for blocks that are not overdue
// yet. Those that are would help the victims.
func (w *world) floodFallbacks(ctx context.Context, addresses []netip.Addr) {
	const margin = 8 // blocks that a call may take, without its fallbacks coming due
	share := w.scaled(int(w.params.Space.Fallbacks), leastShare)
	waiting := int(w.params.OverdueAt(0)) - margin
	w.launch(ctx, &flood{
		name:     FloodOfFallbacks,
		perBlock: poolBlocks * share,
		burst:    poolBlocks * share,
		page: each(func(n int) []byte {
			clock := w.params.Overdue(w.headers.tip().Height) + margin + protocol.Height(n%waiting)
			return protocol.NewFallback(w.chain, clock).Encoded
		}),
	}, addresses)
}
