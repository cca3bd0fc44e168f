package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The siege at full size.
const (
	siegeForgeries   = 10_000 // a second
	siegeForgers     = 100    // connections that send them
	siegeSlowReaders = 200    // connections that send, and never read
	siegeHalfOpen    = 2_000
	// siegeRelayed is the forgeries a second that honest gates pass on, as they would from a bad phone.
	siegeRelayed = 100
	// leastAttackers of each kind, so that a small run has one at every port.
	leastAttackers = 16
)

// siege attacks a healthy cluster from outside, in the middle of the rush hour.
type siege struct {
	Config
	begin, end    time.Duration // on the clock
	attackClients *attackClients
}

func siegeScript(c Config) *script {
	s := &siege{Config: c, begin: max(c.blocks(5), time.Second)}
	s.end = s.begin + max(c.blocks(30), 5*time.Second)
	attackers := func(full int) int { return max(c.scaled(full), leastAttackers) }
	s.attackClients = &attackClients{
		rate:        attackers(siegeForgeries),
		forgers:     attackers(siegeForgers),
		slowReaders: attackers(siegeSlowReaders),
		halfOpen:    attackers(siegeHalfOpen),
	}
	riders := c.riders(c.scaled(siegeRelayed) * int((s.end-s.begin)/time.Second))
	relayed := evenly(len(riders), s.begin, s.end, func(i int) workload.Event {
		return workload.Event{Kind: workload.Forge, Gate: uint32(i % c.scaled(fullGates)), From: riders[i], Amount: 275}
	})
	return &script{
		story: fmt.Sprintf("While gates take %s payments a second, outsiders send the gateways %s forged ones a second over %s connections, "+
			"hold %s more on which they send but never read, and leave %s half open at every port of every node. Honest gates pass on some forgeries too.",
			commas(c.scaled(fullRate)), commas(s.attackClients.rate), commas(s.attackClients.forgers), commas(s.attackClients.slowReaders), commas(s.attackClients.halfOpen)),
		spec:   c.city(protocol.DefaultDeadline),
		events: merged(c.fares(0, s.end), relayed),
		direct: s.direct,
		judge:  s.judge,
	}
}

func (s *siege) direct(ctx context.Context, stage *stage) error {
	if err := stage.await(ctx, "the siege", func(*protocol.Header) bool { return stage.Now() >= s.begin }); err != nil {
		return err
	}
	stage.Announce("under siege")
	if err := s.attackClients.besiege(ctx, stage.File, s.end-s.begin); err != nil {
		return err
	}
	return stage.finish(ctx)
}

func (s *siege) judge(out *outcome) {
	a := s.attackClients
	seconds := (s.end - s.begin).Seconds()
	out.judgeConfirmations()
	sent := int(a.forged.Load())
	out.promise(exactly("Forgeries that were answered with bad_signature", sent, int(a.refused.Load())))
	out.happened(exactly("Forgeries sent", a.forgers*a.quota(s.end-s.begin), sent))
	out.happened(atLeast("Connections that never read, and that the gateway held back", a.slowReaders, int(a.blocked.Load())))
	out.happened(atLeast("Connections left half open", a.halfOpen, int(a.opened.Load())))

	out.speed(unnoticed("Honest p99 during the siege", out.p99(s.begin, s.end)))
	out.speed(atLeast("Forgeries answered each second", a.rate*95/100, int(float64(sent)/max(seconds, a.lasted.Seconds()))))
	out.figure("Honest p99 in its worst 5 s", fmt.Sprintf("%.1f ms", out.worstP99(s.begin, s.end)))
	out.figure("Honest p99 before it", fmt.Sprintf("%.1f ms", out.p99(0, s.begin)))
	out.figure("Slow readers that were cut off", commas(int(a.cutOff.Load())))
	out.judgeBlockGaps()
}
