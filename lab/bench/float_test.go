package bench_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

const withFloat = `, "float": 10000, "guaranteed": [0, 1]`

// awaitTip returns once the audit has a tip that passes a test.
func awaitTip(ctx context.Context, s *bench.Stage, passes func(protocol.Header) bool) error {
	for ; ctx.Err() == nil && !passes(s.Auditor.Status().Tip); time.Sleep(5 * time.Millisecond) {
	}
	return ctx.Err()
}

func TestGuaranteesVoidsAndTheOrdersOfANewAccount(t *testing.T) {
	t.Parallel()
	result, out := script{more: withFloat, cues: []time.Duration{time.Second}, rows: []string{
		`0,admit,0,2,1,275                 confirmed,applied,275,.*,1$`,
		`0,pay,1,3,4,100                   confirmed,applied,100,.*,0$`,
		`0,pay,2,4,1,2000000               refused:insufficient_funds,failed:insufficient_funds,0,`,
		`0,pay,3,4,777,1                   refused:unknown_payee,failed:unknown_payee,0,`,
		`0,force-pay,0,8,2,10              accepted,applied,10,`,
		`0,deposit,0,900,900,5000          accepted,applied,5000,`,
		`1000000,pay,0,900,1,50            confirmed,applied,50,.*,1$`,
		`1000000,force-burn,0,900,0,70     accepted,applied,70,`,
		`1000000,resend,1,6,0,0            confirmed,absent,`,
		`1000000,resend,1,0,0,0            confirmed,absent,`,
		`1000000,readmit,1,0,0,0           refused:spent,absent,`,
		`1000000,resend,1,2,0,0            refused:insufficient_funds,absent,`,
	}, hook: func(ctx context.Context, s *bench.Stage) error {
		defer s.Cue()
		return awaitTip(ctx, s, func(tip protocol.Header) bool { return tip.Queue.Length == 2 && tip.Settled.Position == 6 })
	}}.play(t)
	wantLines(t, out, "balances.csv", "1,1000325,5000", "900,4880,0")
	if r := result.Report; r.Covered != 0 || *r.Float != 10000 || len(readLines(t, out, "balances.csv")) != 102 {
		t.Errorf("the report is %+v", r)
	}
}

func TestRidersWhoTapAndThenExitFromASeveredOperatorAreCovered(t *testing.T) {
	t.Parallel()
	result, out := script{more: withFloat, blockMs: 50, cues: []time.Duration{time.Millisecond, time.Second}, rows: []string{
		`1000,admit,0,2,1,275   confirmed,covered,275,.*,1$`,
		`1000,admit,0,3,1,300   confirmed,applied,300,.*,1$`,
		`1000000,exit,0,2,0,0   accepted,applied,1000000,`,
	}, hook: func(ctx context.Context, s *bench.Stage) error {
		if err := s.Do(ctx, workload.Sever, workload.Operator); err != nil {
			return fmt.Errorf("severing the operator: %w", err)
		}
		s.Cue()
		tapped := awaitTip(ctx, s, func(protocol.Header) bool { return s.Answered() == 2 })
		s.Cue()
		overtaken := awaitTip(ctx, s, func(tip protocol.Header) bool { return tip.Inbox.Processed == 1 })
		return errors.Join(tapped, overtaken, s.Do(ctx, workload.Heal, workload.Operator))
	}}.play(t)
	wantLines(t, out, "balances.csv", "1,1000575,5000", "2,0,5000")
	if r := result.Report; r.Covered != 1 || *r.Float != 10000-275 || r.ConfirmedNotFinal != 0 {
		t.Errorf("the report is %+v", r)
	}
}
