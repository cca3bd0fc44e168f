package lockout

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// withdrawalTimeout outlasts any failover.
	withdrawalTimeout = 2 * time.Minute
	// honestShare is the part of the deposits' lane that honest top-ups take.
	honestShare = 2

	// What a request leaves on the disks, roughly: its index and its burn on a base node,
	// and its receipt on a follower.
	indexBytes   = 100
	historyBytes = 150
)

// SoakReport is what [SoakLanes] or [SoakHonest] saw.
type SoakReport struct {
	Run
	Lasted time.Duration // from when the nodes were ready until the load ended
	// Loaded holds the blocks from the first that took a claim until the load ended.
	Loaded []Block
	Burns  Verdicts // at the gates
}

// SoakLanes keeps the lanes of requests and claims full for a time, with an honest
// operator and a follower running. It opens no account.
func SoakLanes(ctx context.Context, config Config, duration time.Duration) (*SoakReport, error) {
	space := config.space()
	requests := float64(space.Transfers + space.Deposits + space.Forced + space.Claims)
	blockBytes := float64(config.Replicas)*(laneBytes(space)+requests*indexBytes) + requests*historyBytes
	w, err := newWorld(ctx, config, config.cast(), float64(duration/config.BlockTime+100)*blockBytes)
	if err != nil {
		return nil, err
	}
	s := &soak{world: w}
	s.play(func(load context.Context) {
		w.fillLanes(load)
		w.floodExits(load, w.takeAddresses(3))
		w.floodClaims(load, 2*int(space.Claims), false)
		// The botnet's forced burns give the rest of the claims, once they are final.
		s.withdraw(load, int(space.Claims), func(n int) []byte { return w.encode(w.people.dust(n)) })
		w.awaitFull(Claims)
		w.say("the lanes are full, for %v from now", duration)
		await.Sleep(load, duration)
	})
	return &s.report, nil
}

// SoakHonest has riders top up and withdraw, pairs times each, until the last has
// been claimed. It opens no account.
func SoakHonest(ctx context.Context, config Config, pairs int) (*SoakReport, error) {
	const batchedBurnSize = 110
	pairBytes := float64(config.Replicas)*float64(protocol.RequestSize+batchedBurnSize+claimSize+2*indexBytes) + 2*historyBytes
	w, err := newWorld(ctx, config, config.cast(), float64(pairs)*pairBytes)
	if err != nil {
		return nil, err
	}
	s := &soak{world: w}
	s.play(func(load context.Context) {
		// The same accounts as the botnet's, which here behave themselves.
		riders := w.people.botnet
		request := func(kind protocol.Kind, n int) []byte {
			return w.encode(order{kind: kind, from: n % riders, to: n % riders, amount: topUp, nonce: n / riders})
		}
		perBlock := int(w.params.Space.Deposits) / honestShare
		w.launch(load, &flood{
			name:       Deposits.String(),
			perBlock:   perBlock,
			burst:      perBlock,
			limit:      pairs,
			persistent: true,
			page:       each(func(n int) []byte { return request(protocol.KindDeposit, n) }),
		}, w.takeAddresses(4))
		w.floodClaims(load, int(w.params.Space.Claims), false)
		s.withdraw(load, perBlock, func(n int) []byte {
			if n >= pairs {
				return nil
			}
			return request(protocol.KindBurn, n)
		})

		// However slowly it goes, it goes on while each stretch of blocks brings progress.
		for done := 0; done < 2*pairs && w.going(); {
			w.awaitRecord("more top-ups or claims", w.headers.tip().Height+timeout, func(r *record) bool {
				before := done
				done = r.total(Deposits) + r.total(Claims)
				return done > before
			})
		}
	})
	return &s.report, nil
}

type soak struct {
	*world
	mu     sync.Mutex // guards report.Burns
	report SoakReport
}

// play runs a load on the whole cluster, until that returns.
func (s *soak) play(load func(context.Context)) {
	s.report.Burns = Verdicts{}
	s.start(deploy.Roles...)
	began := time.Now()
	if s.going() {
		load(s.ctx)
	}
	s.report.Lasted = time.Since(began)
	s.report.Run = s.finish()
	for height := range s.report.Blocks {
		if s.report.Blocks[height].Taken[Claims] > 0 {
			s.report.Loaded = s.report.Blocks[height:]
			break
		}
	}
}

// withdraw starts sending burns to the gates.
func (s *soak) withdraw(ctx context.Context, perBlock int, burn func(n int) []byte) {
	count := func(_ []byte, err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.going() {
			s.report.Burns[protocol.CodeOf(err)]++
		}
	}
	s.background.Go(func() {
		s.tap(ctx, tapper{perBlock: perBlock, timeout: withdrawalTimeout, request: burn, answered: count})
	})
}
