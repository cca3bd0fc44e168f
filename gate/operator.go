package gate

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	watchInterval = time.Second
	// questionTimeout bounds a call to the operator for which no rider waits.
	questionTimeout = 5 * time.Second
	// firstDialTime is how long after its start a gate takes the lack of a connection for its own doing.
	firstDialTime = 2 * time.Second
	// backlogPause is how long a gate believes backlog_full. An operator in that state still answers questions.
	backlogPause = 10 * time.Second
	// heightRefresh is how many blocks a gate counts by its clock, with no word from the office, before it asks the operator.
	// It is less than a ticket may be ahead, so that a short stall of the chain lets no rider choose too_early.
	heightRefresh = 24
)

// Operator is what a gate needs of a [client.Gate].
type Operator interface {
	SendAdmit(ticket []byte, attempt client.Attempt, deadline time.Time, done func(protocol.Position, error))
	Send(request []byte, deadline time.Time, done func(protocol.Position, error))
	Balances(ctx context.Context, keys ...protocol.Key) ([]protocol.Amount, error)
	Terms(ctx context.Context) (protocol.Params, protocol.Height, error)
	Account(ctx context.Context, key protocol.Key) (protocol.Amount, protocol.Nonce, error)
	InService() bool
	Close()
}

// Connect begins to dial an agency's gateways, in an order of its own, and does not wait for them.
func Connect(agency *Agency, options ...client.Option) *client.Gate {
	gateways := slices.Clone(agency.Gateways)
	rand.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
	operator := client.NewGate(gateways, append([]client.Option{client.WithStandby(), client.WithRoots(agency.Roots())}, options...)...)
	ended, end := context.WithCancel(context.Background())
	end()
	_ = operator.Connect(ended) // it goes on dialling
	return operator
}

func (g *Gate) link() (operator Operator, outage bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.operator, g.outage
}

func (g *Gate) awaitFirstDial(operator Operator) {
	dialler, dials := operator.(interface{ Starting() bool })
	for dials && time.Since(g.started) < firstDialTime && dialler.Starting() {
		time.Sleep(time.Millisecond)
	}
}

// suspectOutage spares the next riders the wait that one has had, until the operator answers a question.
func (g *Gate) suspectOutage(answer protocol.Code) {
	if answer == protocol.BacklogFull {
		g.mu.Lock()
		g.probeAt = time.Now().Add(backlogPause)
		g.mu.Unlock()
	}
	g.setOutage(true)
	await.Wake(g.doubt)
}

func (g *Gate) setOutage(outage bool) {
	g.mu.Lock()
	was := g.outage
	g.outage = outage
	if !was {
		g.outageAt = time.Now()
	}
	g.mu.Unlock()
	switch {
	case outage && !was:
		g.config.Log.Warn("the operator does not answer, so the gate opens at the agency's risk")
	case was && !outage:
		g.config.Log.Info("the operator answers again")
	}
}

func (g *Gate) watchOperator(ctx context.Context, waits jitter) error {
	for interval := watchInterval; idle(ctx, g.doubt, waits.about(interval)); {
		g.probe(ctx)
		g.followGateways()
		interval = g.probeInterval()
	}
	return nil
}

// probeInterval is short while an outage is young, since most are over in a moment.
func (g *Gate) probeInterval() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.outage {
		return g.calmInterval()
	}
	longest := watchInterval
	if !g.operator.InService() { // a probe then asks nothing of anyone
		longest /= 4
	}
	return min(max(time.Since(g.outageAt)/4, watchInterval/10), longest)
}

// calmInterval is how often a task with nothing to do looks at the bulletin, which changes once in a round.
func (g *Gate) calmInterval() time.Duration {
	return max(watchInterval, g.config.Bulletin.Agency().Round()/2)
}

// idle waits for so long, or until it is woken. It returns false if ctx has ended.
func idle(ctx context.Context, wake <-chan struct{}, interval time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-wake:
	case <-time.After(interval):
	}
	return true
}

// probe finds out whether there is an outage, at no rider's expense.
func (g *Gate) probe(ctx context.Context) {
	operator, outage := g.link()
	g.mu.Lock()
	due := !time.Now().Before(g.probeAt)
	g.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	bulletin := g.config.Bulletin
	switch {
	case outage && due && operator.InService(): // questions have a connection of their own, which may be back sooner
		_, _, err := operator.Account(ctx, bulletin.Agency().Payee)
		g.setOutage(err != nil && codeOf(err) != protocol.UnknownAccount)
	case !outage && bulletin.heightIsOlder(g.config.Now(), heightRefresh):
		// A height that stands still is that of an outage, through which riders' phones count on, and so must the gate.
		_, height, err := operator.Terms(ctx)
		isMoving := g.probed != 0 && height != g.probed
		if err == nil && (isMoving || bulletin.Height(g.config.Now()) < height) {
			bulletin.noteHeight(g.config.Now(), height)
		}
		g.probed = height
	default:
		g.probed = 0
	}
}

// followGateways connects anew if the agency's file names other gateways.
func (g *Gate) followGateways() {
	agency := g.config.Bulletin.Agency()
	if slices.Equal(agency.Gateways, g.connected.Gateways) && agency.Authority == g.connected.Authority {
		return
	}
	next := g.config.Connect(agency)
	g.mu.Lock()
	last := g.operator
	g.operator = next
	g.connected = agency
	g.mu.Unlock()
	time.AfterFunc(g.config.Patience, last.Close)
}
