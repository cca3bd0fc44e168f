package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	startBalance protocol.Amount = 10_000_00
	// gatesPerGateway may each have a line, a standby and a connection for questions there, within a limit of 20,000 files.
	gatesPerGateway = 3000
)

// city is all that a run has going.
type city struct {
	Config
	fail   context.CancelCauseFunc
	over   <-chan struct{} // closed by fail
	tasks  sync.WaitGroup
	result Result
	began  time.Time

	net      *devnet.Net
	chain    protocol.Hash
	base     *client.Base
	follower *client.Follower
	operator *client.Gate

	office     office.Client
	agencyFile []byte
	districts  []*rpc.Client
	children   map[string][]int // the processes that are not the cluster's, by role

	mu   sync.Mutex
	news News // of the whole run
}

func (c *city) build(ctx context.Context) error {
	for _, step := range []struct {
		name string
		do   func(context.Context) error
	}{
		{"starting the districts", c.startDistricts},
		{"starting the cluster", c.startCluster},
		{"starting the office", c.startOffice},
		{"starting the gates", c.startGates},
	} {
		c.Progress(step.name)
		if err := cmp.Or(step.do(ctx), ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (c *city) startCluster(ctx context.Context) (err error) {
	accounts := c.member(c.Gangs, 0) + 1 // the last is the payee's
	genesis := &protocol.Genesis{
		Params:       protocol.Params{BlockTime: c.BlockTime},
		Keys:         make([]protocol.Key, accounts),
		Balances:     slices.Repeat([]protocol.Amount{startBalance}, accounts),
		BaseBalances: make([]protocol.Amount, accounts),
	}
	c.eachDistrict(func(district int) {
		plan := Plan{
			Number: district, Districts: len(c.districts), Seed: c.Seed,
			Riders: c.Riders, Gates: c.Gates, Rate: c.Rate, BetweenCuts: c.Outage / time.Duration(c.PowerCuts),
		}
		keys := ask[[]byte](c, district, "Populate", plan)
		for own := range len(keys) / protocol.KeySize {
			genesis.Keys[plan.inCity(own)] = protocol.Key(keys[own*protocol.KeySize:])
		}
	})
	for account := c.Riders; account < accounts-1; account++ {
		genesis.Keys[account] = protocol.NewSigner(seedOf(uint64(account))).Key()
	}
	for gang := range c.Gangs {
		genesis.Balances[c.member(gang, sharer)] = sharedBalance
		genesis.Balances[c.member(gang, pauper)] = 0
	}
	genesis.Keys[accounts-1] = agencyKey.Key()

	config := c.Local
	config.Genesis = genesis
	config.Followers = cmp.Or(config.Followers, 1)
	config.Gateways = cmp.Or(config.Gateways, max(2, (c.Gates+gatesPerGateway-1)/gatesPerGateway))
	c.net, err = devnet.Create(config)
	if err != nil {
		return err // as it is: build names the step
	}
	file := c.net.File()
	c.chain = file.Chain
	token, tokenErr := file.AdminToken(deploy.Base)
	c.base = client.NewBase(file.BaseAPIs(), client.WithToken(token))
	c.follower = client.NewFollower(file.Followers)
	c.operator = dial(file, 0)
	_, err = c.net.Start(ctx, "all")
	if err := errors.Join(tokenErr, err); err != nil {
		return err // as it is: build names the step
	}
	return c.net.WaitReady(ctx)
}

func (c *city) startGates(context.Context) error {
	askAll[struct{}](c, "Open", Opening{ClusterDir: c.Local.Dir, AgencyFile: c.agencyFile})
	return nil
}

func (c *city) close() error {
	c.tasks.Wait()
	if c.net == nil {
		return nil
	}
	c.operator.Close()
	c.base.Close()
	c.follower.Close()
	err := c.net.Close()
	c.result.Usage = c.net.Usage()
	return errors.Join(append(c.net.Crashes(), err)...)
}
