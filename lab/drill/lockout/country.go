package lockout

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// CountryAccounts is the population whose shares the drill has.
	CountryAccounts = 200_000_000

	// The riders hand over their exits in calls of the most that a relay takes, so many at a time.
	exitsPerCall, callsAtOnce = 16, 256
	// exitBytes is about what an exit and its claim leave on a base node's disk.
	exitBytes = 1700
)

// CountryReport is what became of a whole population's exits.
type CountryReport struct {
	Run
	Paid   int             // riders who have exactly their balance on the base chain
	Killed protocol.Height // the tip when the relay was
}

// Country has every rider hand an exit to a relay, while no operator runs. The relay is killed once half are queued, and started again.
func Country(ctx context.Context, config Config, riders int) (*CountryReport, error) {
	sized := protocol.Genesis{}
	deploy.Expect(&sized, CountryAccounts)
	config.usual = deploy.CompleteSpace(sized.Params.Space)
	w, err := newWorld(ctx, config, cast{riders: riders}, float64(riders*config.Replicas)*exitBytes)
	if err != nil {
		return nil, err
	}
	var found CountryReport
	w.start(deploy.Base)
	addresses, err := w.net.SpareAddresses(1)
	w.check("finding an address for the relay", err)
	if w.going() {
		kill := w.startRelay(addresses[0])
		w.background.Go(func() { w.handOverExits(addresses[0]) })
		limit := 10*protocol.Height(riders/int(w.params.Space.Exits)) + w.Deadline + protocol.FinalityDepth + timeout
		w.awaitRecord("half of the exits", limit, func(r *record) bool { return r.total(Exits) >= riders/2 })
		kill()
		found.Killed = w.headers.tip().Height
		kill = w.startRelay(addresses[0])
		w.awaitRecord("every claim", limit, func(r *record) bool { return r.total(Claims) >= riders })
		kill()
		found.Paid = w.countPaid()
	}
	found.Run = w.finish()
	return &found, nil
}

// startRelay runs `kestrel relay` until it is killed. The run ends if it dies by itself.
func (w *world) startRelay(address string) (kill func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	command := exec.CommandContext(ctx, w.net.Binary(), "relay", "--listen", address, "--data", filepath.Join(w.Dir, "relay"),
		"--wallet", filepath.Join(w.Dir, "wallet"), "--base", strings.Join(w.urls(deploy.Base, 0), ","), "--ca", w.net.File().AuthorityPath(deploy.Base))
	var running sync.WaitGroup
	running.Go(func() {
		log, err := os.OpenFile(filepath.Join(w.Dir, "relay.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err == nil {
			defer log.Close()
			command.Stderr = log
			err = command.Run()
		}
		if ctx.Err() == nil {
			w.fail("the relay has ended: %v", err)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// handOverExits hands over each rider's exit until the relay has said that it holds it, and never again.
func (w *world) handOverExits(address string) {
	relay := client.NewBase([]string{address})
	defer relay.Close()
	var next atomic.Int64
	var callers sync.WaitGroup
	for range callsAtOnce {
		callers.Go(func() {
			for w.going() {
				first := int(next.Add(exitsPerCall)) - exitsPerCall
				if first >= w.people.riders {
					return
				}
				var exits [][]byte
				for rider := first; rider < min(first+exitsPerCall, w.people.riders); rider++ {
					exit := protocol.NewExit(w.chain, w.people.signer(rider), w.headers.tip().Height)
					exits = append(exits, exit.Encode(w.chain))
				}
				for _, result := range relay.Post(w.ctx, exits...) {
					w.check("handing over an exit", result.Err)
				}
			}
		})
	}
	callers.Wait()
}

func (w *world) countPaid() int {
	const keysPerJob = 1 << 14
	var paid atomic.Int64
	parts := slices.Collect(slices.Chunk(w.people.keys, keysPerJob))
	w.cores(len(parts), func(part int) {
		accounts, err := w.base.Accounts(w.ctx, parts[part]...)
		w.check(fmt.Sprint("reading the balances from rider ", part*keysPerJob), err)
		for _, account := range accounts {
			if account.Balance == riderBalance {
				paid.Add(1)
			}
		}
	})
	return int(paid.Load())
}
