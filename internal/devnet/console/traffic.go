package console

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// Top-ups bring in a little more than fares and withdrawals take out, so the
	// riders never run dry.
	topUpAmount    = protocol.Amount(50_00)
	withdrawAmount = protocol.Amount(20_00)
	// actTimeout bounds one act, so that a dead operator holds nobody up for long.
	actTimeout = time.Second
)

// fares lists each vendor's price.
var fares = []struct {
	vendor string
	price  protocol.Amount
}{{"metro", 2_75}, {"metro", 2_75}, {"ferry", 4_50}, {"kiosk", 1_20}}

// traffic is made by the riders of the demo. They are ordinary clients, and shrug off
// every failure: those are what the demo is there to cause.
type traffic struct {
	*Console
	riders   []*account
	gate     *client.Gate
	follower *client.Follower
}

// RunDemoTraffic makes light traffic of every kind until ctx ends. The chain must have been funded with its riders.
func (c *Console) RunDemoTraffic(ctx context.Context) {
	file := c.local.File()
	people := &traffic{
		Console:  c,
		riders:   newDemoRiders(file.Chain),
		gate:     client.NewGate(file.Gateways, file.Trust(deploy.Gateway)),
		follower: client.NewFollower(file.Followers, file.Trust(deploy.Follower)),
	}
	defer people.gate.Close()
	defer people.follower.Close()
	var habits sync.WaitGroup
	habits.Go(func() { people.repeat(ctx, 60*time.Millisecond, people.payFare) })
	habits.Go(func() { people.repeat(ctx, 700*time.Millisecond, people.topUp) })
	habits.Go(func() { people.repeat(ctx, 2*time.Second, people.forceFare) })
	habits.Go(func() { people.repeat(ctx, 2*time.Second, people.withdraw) })
	habits.Go(func() { people.repeat(ctx, 100*time.Millisecond, people.claim) })
	habits.Wait()
}

// repeat has one rider after another act, at random intervals around the mean.
func (c *traffic) repeat(ctx context.Context, mean time.Duration, act func(context.Context, *account, *client.ChainState)) {
	for turn := rand.N(len(c.riders)); await.Sleep(ctx, rand.N(2*mean)); turn++ {
		if chain, err := c.base.State(ctx); err == nil {
			act(ctx, c.riders[turn%len(c.riders)], &chain)
		}
	}
}

func signFare(rider *account, chain *client.ChainState) protocol.Ticket {
	fare := fares[rand.N(len(fares))]
	vendor, _ := devkeys.Named(fare.vendor)
	payment := rider.spend(protocol.KindPay, vendor.Key(), fare.price, chain)
	return protocol.NewTicket(rider.chain, rider.Signer, &payment)
}

func (c *traffic) tap(ctx context.Context, request []byte) error {
	ctx, cancel := context.WithTimeout(ctx, actTimeout)
	defer cancel()
	_, err := c.gate.Tap(ctx, request)
	return err // as it is: only its code is looked at
}

func (c *traffic) payFare(ctx context.Context, rider *account, chain *client.ChainState) {
	ctx, cancel := context.WithTimeout(ctx, actTimeout)
	defer cancel()
	ticket := signFare(rider, chain)
	_, _ = c.gate.Admit(ctx, ticket.Encode(rider.chain), client.NewAttempt())
}

func (c *traffic) forceFare(ctx context.Context, rider *account, chain *client.ChainState) {
	ticket := signFare(rider, chain)
	c.base.Post(ctx, rider.force(ticket.Request))
}

func (c *traffic) topUp(ctx context.Context, rider *account, chain *client.ChainState) {
	c.base.Post(ctx, c.faucet.sign(protocol.KindDeposit, rider.Key(), topUpAmount, chain.Tip.Height))
}

// withdraw asks the operator first, and goes to the queue if it will not answer.
func (c *traffic) withdraw(ctx context.Context, rider *account, chain *client.ChainState) {
	burn := rider.spend(protocol.KindBurn, rider.Key(), withdrawAmount, chain)
	if err := c.tap(ctx, burn.Encode(rider.chain)); err != nil && protocol.CodeOf(err).Class() != protocol.Refused {
		c.base.Post(ctx, rider.force(burn))
	}
}

// claim collects the rider's final burns, and so again any whose claim a reorg dropped.
func (c *traffic) claim(ctx context.Context, rider *account, _ *client.ChainState) {
	claims, _ := c.follower.ClaimsFor(ctx, rider.Key())
	for _, claim := range claims {
		c.base.Post(ctx, claim.Encode(rider.chain))
	}
}

// PayFirstFare has alice pay metro on a new chain, and returns the payment's ID.
func PayFirstFare(ctx context.Context, file *deploy.File, amount protocol.Amount) (protocol.Hash, error) {
	gate := client.NewGate(file.Gateways)
	defer gate.Close()
	alice, _ := devkeys.Named("alice")
	metro, _ := devkeys.Named("metro")
	fare := protocol.Request{Kind: protocol.KindPay, To: metro.Key(), Amount: amount, Expiry: protocol.DefaultLifetime}
	base := client.NewBase(file.BaseAPIs())
	defer base.Close()
	chain, err := base.State(ctx)
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("asking which protocol the chain has: %w", err)
	}
	if chain.Mandate.TakesForcedKinds() {
		fare.Nonce = protocol.NewOrder(0, 0).Try(0)
	}
	fare.Sign(file.Chain, alice)
	ticket := protocol.NewTicket(file.Chain, alice, &fare)
	_, err = gate.Admit(ctx, ticket.Encode(file.Chain), client.NewAttempt())
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("tapping at a gateway: %w", err)
	}
	return fare.ID(file.Chain), nil
}
