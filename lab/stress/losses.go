//go:build linux

package main

import (
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
)

// A victims chooses what is lost in a turn, together with the sequencer's leader.
type victims func(s *script, leader *node, turn int) []*node

func wholeSite(s *script, leader *node, _ int) []*node {
	return s.where(func(n *node) bool { return n.site == leader.site })
}

func twoReplicas(s *script, leader *node, turn int) []*node {
	replicas := s.group(deploy.Sequencer)
	return []*node{leader, replicas[(leader.number+1+turn%(len(replicas)-1))%len(replicas)]}
}

// cutsInTurn brings both leaders to each member in turn, and cuts off some nodes for a while. Its figures are the
// longest waits at a loss and at a return, and leave out the moves of the lead between them.
func cutsInTurn(choose victims) func(*script) {
	const first, interval, length, settling = 3 * second, 8 * second, 3 * second, 2 * second
	return func(s *script) {
		var losses, returns []time.Duration
		for turn := 0; first+time.Duration(turn)*interval+length+settling < s.end; turn++ {
			at := first + time.Duration(turn)*interval
			s.at(at - settling)
			s.event("move the lead")
			s.check(s.awaitReady(s.ctx, s.nodes...))
			for _, role := range []string{deploy.Base, deploy.Sequencer} {
				_, err := s.command(s.ctx, "members", "lead", s.group(role)[turn%s.members].String())
				s.check(err)
			}
			s.at(max(at, s.stage.Now()+second))
			lost := choose(s, s.leader(deploy.Sequencer), turn)
			s.event("cut %v", lost)
			losses = append(losses, s.stage.Now())
			heal := s.cut(packetsOf(lost...)...)
			s.at(s.stage.Now() + length)
			s.event("undone")
			returns = append(returns, s.stage.Now())
			heal()
		}
		s.addFigure("loss", s.longestAfter(losses, length-inFlight))
		s.addFigure("return", s.longestAfter(returns, interval-length-settling))
	}
}

func (s *script) longestAfter(moments []time.Duration, span time.Duration) func() float64 {
	return func() float64 {
		var longest time.Duration
		for _, at := range moments {
			longest = max(longest, s.figures(at-inFlight, at+span).longest)
		}
		return float64(longest.Milliseconds())
	}
}
