// Package offline takes a city's gates through an outage of the operator. The gates are the real ones,
// some hundreds to a process, beside the office and a cluster. It records, and package drill judges.
package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Fare is what a ride costs.
const Fare protocol.Amount = 2_75

const (
	// calmBlocks is how long riders come before the outage.
	calmBlocks = 10
	// patience bounds a wait for anything but the backlog.
	patience = 5 * time.Minute
)

// Config describes a run.
type Config struct {
	Local     devnet.Config // with its Dir and Binary
	Seed      uint64
	BlockTime time.Duration

	Riders, Gates int
	Rate          int // taps a second
	Gangs         int // each has one cheat of every kind
	PowerCuts     int // in the outage, and at that rate before and after

	Outage time.Duration   // for which riders come
	Idle   protocol.Height // blocks that are mined in the middle of it, while none do

	Progress func(string)
}

// Result is what a run saw. Times count from its first tap.
type Result struct {
	Killed, Back, Drained time.Duration // the operator is killed, is ready again, and has had the backlog
	Idled                 time.Duration // of the outage
	Seconds               []Second
	Backlog               int // when the operator is ready again

	Honest    Honest
	Cheats    Cheats
	PowerCuts int

	Books         office.Report
	Takings       protocol.Amount // what the payee's final balance has gained
	WrongBalances int             // honest riders who have not paid just one fare a ride

	Usage map[string]devnet.Usage
}

// Run plays the drill. It starts this program again for each district: see [ServeIfDistrict].
func Run(ctx context.Context, config Config) (*Result, error) {
	ctx, fail := context.WithCancelCause(ctx)
	c := &city{Config: config, fail: fail, over: ctx.Done(), children: map[string][]int{}}
	err := c.build(ctx)
	if err == nil {
		err = c.play(ctx)
	}
	err = cmp.Or(context.Cause(ctx), err)
	fail(nil)
	return &c.result, errors.Join(err, c.close())
}

func (c *city) play(ctx context.Context) error {
	r := &c.result
	c.began = time.Now()
	c.tasks.Go(func() {
		for await.Sleep(ctx, sampleInterval) {
			c.sample()
		}
	})
	c.tasks.Go(func() { c.narrate(ctx) })
	start := func() { askAll[struct{}](c, "StartRush", c.began) }
	stop := func() { askAll[struct{}](c, "StopRush", struct{}{}) }
	start()
	await.Sleep(ctx, calmBlocks*c.BlockTime)

	c.Progress("the operator is killed; until now: " + c.waitsSince(0))
	r.Killed = time.Since(c.began)
	if _, err := c.net.Do(ctx, "kill", "operator"); err != nil {
		return fmt.Errorf("killing the operator: %w", err)
	}
	if err := c.cheat(ctx); err != nil {
		return err
	}
	c.Progress(fmt.Sprintf("the cheats are barred, after %d rides, of which %d were forbidden", r.Cheats.Rides, r.Cheats.Forbidden))
	if c.Idle > 0 {
		await.Sleep(ctx, r.Killed+c.Outage/2-time.Since(c.began))
		stop()
		if err := c.idle(ctx); err != nil {
			return err
		}
		start()
	}
	await.Sleep(ctx, r.Killed+r.Idled+c.Outage-time.Since(c.began))

	c.Progress("the operator is started")
	if _, err := c.net.Do(ctx, "start", "operator"); err != nil {
		return fmt.Errorf("starting the operator: %w", err)
	}
	if err := c.until(ctx, "the operator is back", patience, func() bool { return c.operatorAnswers(ctx) }); err != nil {
		return err
	}
	r.Back = time.Since(c.began)
	c.sample()
	r.Backlog = c.backlog()
	c.Progress(fmt.Sprintf("the operator is back after %.0f s, to %d fares; in the outage: %s", (r.Back - r.Killed).Seconds(), r.Backlog, c.waitsSince(r.Killed)))
	err := c.until(ctx, "the backlog has drained", patience+3*c.Outage, func() bool {
		if time.Since(c.began) > r.Back+max(patience, c.Outage+time.Minute) {
			stop() // the target is missed, and more riders would only fill the machine before the audit
		}
		return c.backlog() <= r.Cheats.Rides
	})
	if err != nil {
		return err
	}
	r.Drained = time.Since(c.began)
	stop()
	c.sample()
	c.Progress(fmt.Sprintf("the backlog has drained in %.0f s; meanwhile: %s", (r.Drained - r.Back).Seconds(), c.waitsSince(r.Back)))
	return c.audit(ctx)
}

// idle lets hours of blocks pass.
func (c *city) idle(ctx context.Context) error {
	c.Progress(fmt.Sprintf("%d blocks pass", c.Idle))
	began := time.Now()
	state, err := c.base.State(ctx)
	if err != nil {
		return fmt.Errorf("asking for the height: %w", err)
	}
	goal := state.Tip.Height + c.Idle
	for height := state.Tip.Height; height < goal; {
		height, err = c.base.Mine(ctx, height+1)
		if err != nil {
			return fmt.Errorf("mining: %w", err)
		}
	}
	err = c.until(ctx, "the gates know the height", patience, func() bool {
		return slices.Min(askAll[protocol.Height](c, "Height", struct{}{})) >= goal
	})
	c.result.Idled = time.Since(began)
	return err
}

func (c *city) operatorAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _, err := c.operator.Account(ctx, agencyKey.Key())
	return err == nil
}

func (c *city) until(ctx context.Context, what string, limit time.Duration, holds func() bool) error {
	for deadline := time.Now().Add(limit); !holds(); {
		if crashes := c.net.Crashes(); len(crashes) > 0 {
			return errors.Join(crashes...)
		}
		if time.Now().After(deadline) || !await.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("gave up waiting until %s", what)
		}
	}
	return nil
}
