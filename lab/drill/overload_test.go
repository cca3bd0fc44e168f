package drill

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The drill gives a cluster eight seconds from the end of the flood to confirm a tap. Ten nodes
// with the race detector, on one core, take half a minute or more to work through the flood, so the
// drill would be timing the detector. Here the same riders, with the same timeout and the same
// judge, come once the gateways have nothing more to answer.
func TestOverloadUnderTheRaceDetector(t *testing.T) {
	if testing.Short() || !devnettest.RaceDetector() {
		t.Skip("TestEveryDrillKeepsItsPromises runs the drill without it")
	}
	const floodEnd = 3250 * time.Millisecond // as overloadScript has it at the small size
	const relief = floodEnd + riderTimeout
	drill := Drill{Name: "overload", script: func(c Config) *script {
		cued := overloadScript(c)
		rest := cued.direct
		cued.cues = []time.Duration{relief}
		cued.direct = func(ctx context.Context, s *stage) error {
			if err := s.await(ctx, "the flood's last rider to leave", s.answered(relief)); err != nil {
				return err
			}
			if err := awaitQuietGateways(ctx, s); err != nil {
				return err
			}
			s.Cue()
			return rest(ctx, s)
		}
		return cued
	}}
	verdict, err := drill.Run(t.Context(), small(t))
	if err != nil {
		t.Fatal(err)
	}
	if !verdict.OK || verdict.SpeedJudged {
		t.Error(verdict.Summary())
	}
}

// awaitQuietGateways returns when for some blocks no gateway has confirmed a tap or said "busy".
// One that is stuck is quiet too, and then fails the riders who follow.
func awaitQuietGateways(ctx context.Context, s *stage) error {
	const quietBlocks = 8
	var (
		next    protocol.Height
		before  = -1
		readErr error
	)
	err := s.await(ctx, "the gateways to fall quiet", func(tip *protocol.Header) bool {
		if tip.Height < next {
			return false
		}
		var answers int
		if answers, readErr = gatewayAnswers(ctx, s); readErr != nil || answers == before {
			return true
		}
		before = answers
		next = s.tip().Height + quietBlocks
		return false
	})
	return errors.Join(err, readErr)
}

func gatewayAnswers(ctx context.Context, s *stage) (total int, err error) {
	for _, address := range s.File.Gateways {
		for _, series := range []string{`kestrel_gateway_failures_total{code="busy"}`, "kestrel_gateway_confirmation_seconds_count"} {
			count, err := s.metric(ctx, deploy.Gateway, address, series)
			if err != nil {
				return 0, err
			}
			total += count
		}
	}
	return total, nil
}
