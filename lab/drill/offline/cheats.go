package offline

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The members of a gang, who have accounts after the honest riders'.
const (
	sharer = iota // gives a key with little on it to a crowd, which shows it ten times a second
	pauper        // has nothing
	copier        // has her code shown at other gates, and a photograph of it too
	closer        // shows two tries of one order
	leaver        // exits, and then rides
	gangSize
)

const (
	sharedBalance = 2 * Fare
	// From firstStranger on, numbers stand for keys that have no account, and show an honest rider's pass.
	firstStranger = 1 << 41
)

// Cheats is what the gangs got.
type Cheats struct {
	Taps, Rides int
	Tickets     int // that opened a gate
	Paid        int // of those, by the chain
	// Forbidden is the rides that no limit excuses: with an empty or unknown account, a photograph, or no standing.
	Forbidden    int
	MostAtGate   int           // rides of one key at one gate
	MostOfKey    int           // and at all
	SlowestToBar time.Duration // from an exit's block, or a shared key's first ride, until the gates know

	mu      sync.Mutex
	tickets map[protocol.Hash]bool
	rides   map[[2]int]int // by account and gate, or -1 for all
}

func (c *city) member(gang, kind int) int { return c.Riders + gang*gangSize + kind }

// cheat returns once every gang has been stopped.
func (c *city) cheat(ctx context.Context) error {
	c.result.Cheats.tickets = map[protocol.Hash]bool{}
	c.result.Cheats.rides = map[[2]int]int{}
	state, err := c.base.State(ctx)
	if err != nil {
		return fmt.Errorf("asking for the height: %w", err)
	}
	gangs, ctx := errgroup.WithContext(ctx)
	for gang := range c.Gangs {
		gangs.Go(func() error { return c.rideUntilBarred(ctx, c.member(gang, sharer)) })
		gangs.Go(func() error {
			account := c.member(gang, leaver)
			exit := protocol.NewExit(c.chain, protocol.NewSigner(seedOf(uint64(account))), state.Tip.Height)
			if err := c.base.Submit(ctx, exit.Encode(c.chain))[0].Err; err != nil {
				return fmt.Errorf("sending a cheat's exit: %w", err)
			}
			return c.rideUntilBarred(ctx, account)
		})
		gangs.Go(func() error {
			c.tryTricks(gang)
			return nil
		})
	}
	return gangs.Wait()
}

func (c *city) rideUntilBarred(ctx context.Context, account int) error {
	random := rand.New(rand.NewPCG(c.Seed, uint64(account)))
	var tickets uint32
	began := time.Now()
	err := c.until(ctx, "a cheat has lost her standing", patience, func() bool {
		barred := c.allBar(account)
		tickets++
		c.try(Trick{Account: account, Gate: random.IntN(c.Gates), Ticket: tickets, Forbidden: barred})
		return barred
	})
	cheats := &c.result.Cheats
	cheats.mu.Lock()
	defer cheats.mu.Unlock()
	cheats.SlowestToBar = max(cheats.SlowestToBar, time.Since(began))
	return err
}

func (c *city) allBar(account int) bool {
	for district := range c.districts {
		if !ask[bool](c, (account+district)%len(c.districts), "Bars", account) {
			return false
		}
	}
	return true
}

func (c *city) tryTricks(gang int) {
	by := func(kind int, ticket uint32, try int) Trick {
		return Trick{Account: c.member(gang, kind), Ticket: ticket, Try: try}
	}
	empty := by(pauper, 1, 0)
	empty.Forbidden = true
	copied := by(copier, 1, 0)
	photograph := by(copier, 2, 0)
	photograph.Age = time.Minute
	photograph.Forbidden = true
	unknown := Trick{Account: firstStranger + gang, Ticket: 1, Forbidden: true}
	for i, t := range []Trick{empty, unknown, copied, copied, copied, photograph, by(closer, 1, 0), by(closer, 1, 1)} {
		t.Gate = (7*gang + i) % c.Gates
		c.try(t)
	}
}

// Trick is one tap of a cheat's.
type Trick struct {
	Account, Gate int
	Ticket        uint32
	Try           int
	Age           time.Duration
	Forbidden     bool
	Verdict       gate.Verdict // once it has been played
}

// Play returns a trick with its verdict. Any is forbidden at a gate that knows its account to have no standing.
func (d *District) Play(t Trick, played *Trick) error {
	p := &phone{signer: newQuickKey(seedOf(uint64(t.Account))), pass: d.phones[0].pass}
	if t.Account < firstStranger {
		p.pass = d.passOf(p.signer.key, t.Account)
		t.Forbidden = t.Forbidden || !d.bulletin.InGoodStanding(p.pass.Account)
	}
	at := d.posts[t.Gate/d.Districts]
	t.Verdict, _, _ = at.show(d.screen(p, d.ticket(p, t.Ticket, t.Try), t.Age))
	if t.Verdict.Open {
		go at.repeatPassage(t.Verdict.Opening)
	}
	*played = t
	return nil
}

func (c *city) try(t Trick) { c.result.Cheats.note(ask[Trick](c, t.Gate%len(c.districts), "Play", t)) }

func (c *Cheats) note(t Trick) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Taps++
	if !t.Verdict.Open {
		return
	}
	c.Rides++
	if t.Forbidden {
		c.Forbidden++
	}
	c.tickets[t.Verdict.ID] = true
	c.Tickets = len(c.tickets)
	c.rides[[2]int{t.Account, t.Gate}]++
	c.rides[[2]int{t.Account, -1}]++
	c.MostAtGate = max(c.MostAtGate, c.rides[[2]int{t.Account, t.Gate}])
	c.MostOfKey = max(c.MostOfKey, c.rides[[2]int{t.Account, -1}])
}
