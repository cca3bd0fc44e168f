package test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// station is a cluster with a gate at each gateway. Its chain grows only when the test
// says so, so no payment becomes final because the machine is slow. It has no followers.
type station struct {
	*world
	gates []*client.Gate
}

// passage is a payment, and the attempt that opened a gate for it.
type passage struct {
	signed
	attempt client.Attempt
}

func newStation(t *testing.T) *station {
	genesis := testGenesis()
	genesis.Params.BlockTime = time.Hour
	config := devnet.Config{Genesis: genesis, SnapshotAfterBytes: frequentSnapshots}
	s := &station{world: newWorld(t, config, "base", "sequencer", "gateway")}
	for _, address := range s.net.File().Gateways {
		gate := client.NewGate([]string{address})
		t.Cleanup(gate.Close)
		s.gates = append(s.gates, gate)
	}
	return s
}

// mine makes blocks until the chain has reached a height.
func (s *station) mine(height protocol.Height) {
	s.Helper()
	for tip := s.tip().Height; tip < height; {
		var err error
		tip, err = s.base.Mine(s.ctx, tip+1)
		s.must(err)
	}
}

// raceFares shows each of some new payments at every gate at once, and requires that one opens for each.
func (s *station) raceFares(count int) []passage {
	s.Helper()
	deadline, _ := s.ctx.Deadline()
	passages := make([]passage, count)
	opened := make([]int, count)
	var mutex sync.Mutex
	var answers sync.WaitGroup
	for i := range passages {
		passages[i].signed = s.sign(protocol.KindPay, s.alice, s.metro, 1)
		for _, gate := range s.gates {
			attempt := client.NewAttempt()
			answers.Add(1)
			gate.SendAdmit(passages[i].ticket(), attempt, deadline, func(_ protocol.Position, err error) {
				defer answers.Done()
				if err != nil {
					s.wantCode("the gate that lost the race", err, protocol.AlreadyUsed)
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				opened[i]++
				passages[i].attempt = attempt
			})
		}
	}
	answers.Wait()
	for i, gates := range opened {
		if gates != 1 {
			s.Fatalf("P11: payment %d opened %d gates", i, gates)
		}
	}
	return passages
}

// wantAdmits shows each payment again, with a new attempt and with the one that opened a gate.
func (s *station) wantAdmits(when string, passages []passage, other, own protocol.Code) {
	s.Helper()
	for i, p := range passages {
		gate := s.gates[i%len(s.gates)]
		_, err := gate.Admit(s.ctx, p.ticket(), client.NewAttempt())
		s.wantCode("another attempt "+when, err, other)
		_, err = gate.Admit(s.ctx, p.ticket(), p.attempt)
		s.wantCode("the same attempt "+when, err, own)
		if s.Failed() {
			s.FailNow()
		}
	}
}

func TestOneFareOpensOneGateThroughFailoversAndSnapshots(t *testing.T) {
	s := newStation(t)
	passages := s.raceFares(32)
	s.wantAdmits("at once", passages, protocol.AlreadyUsed, "")

	victim := s.do("wipe", "sequencer:leader")[0]
	s.wantAdmits("after a failover", passages, protocol.AlreadyUsed, "")

	// A snapshot of each survivor must hold those payments, so that no restart finds them only in the log.
	s.mine(2)
	paid := len(passages)
	for _, name := range []string{"sequencer:0", "sequencer:1", "sequencer:2"} {
		for name != victim && s.newestFile(name, "raft-snapshot-*") == "" {
			paid += len(s.raceFares(16))
		}
	}
	s.do("start", victim)
	s.untilReady(victim)
	s.do("kill", "sequencer")
	s.do("start", "sequencer")
	s.wantAdmits("after a restart from snapshots", passages, protocol.AlreadyUsed, "")
	s.wantConfirmed(s.alice, startRollup-protocol.Amount(paid))
}

func TestOneFareOpensOneGateThroughALateBatchAndFinality(t *testing.T) {
	s := newStation(t)
	passages := s.raceFares(8)

	// The reorg drops whatever the sequencer has posted, and the outage lets a fallback go ahead of it.
	s.do("kill", "sequencer")
	s.mine(1)
	s.reorg(client.Reorg{Depth: 1, Orphans: client.OrphansDrop})
	forced := s.force(protocol.KindPay, s.bob, s.metro, 1)
	s.must(s.base.Post(s.ctx, forced.bytes)[0].Err)
	s.mine(s.tip().Height + 1)
	s.skipTo(s.tip().Height + protocol.MinDeadline)
	s.do("start", "sequencer")
	s.wantAdmits("after a late batch", passages, protocol.AlreadyUsed, "")
	_, err := s.gates[0].Admit(s.ctx, forced.ticket(), client.NewAttempt())
	s.wantCode("its payer's ticket for a payment that the queue executed", err, protocol.WrongKind)
	if s.tap(passages[0].signed) == 0 || s.tip().Inbox.Processed != 1 {
		t.Fatal("the forced payment did not go ahead of the confirmed ones")
	}

	s.until("the sequencer to forget them", func() bool {
		time.Sleep(testBlockTime)
		s.mine(s.tip().Height + 1)
		_, err := s.gate.Confirmation(s.ctx, passages[len(passages)-1].id)
		return protocol.CodeOf(err) == protocol.NotFound
	})
	s.do("start", "follower") // which alone knows the attempts of final payments
	s.wantAdmits("once it is final", passages, protocol.Spent, "")
	s.wantConfirmed(s.alice, startRollup-protocol.Amount(len(passages)))
}

// A copy is refused alike before and after its payment is made, even with the attempt that paid, and costs its payer nothing.
func TestAnAdmitWithoutItsPayersProofChangesNothing(t *testing.T) {
	s := newStation(t)
	payment := s.sign(protocol.KindPay, s.alice, s.metro, 275)
	attempt := client.NewAttempt()
	showCopies := func(when string) {
		t.Helper()
		for code, shown := range map[protocol.Code][]byte{protocol.NoPayerProof: payment.bytes, protocol.BadPayerProof: withFalseProof(payment.bytes)} {
			for range 8 { // the first join a group, and the rest are verified alone
				_, err := s.gates[0].Admit(s.ctx, shown, attempt)
				s.wantCode("a copy "+when, err, code)
			}
			body, err := json.Marshal(map[string]any{"request": shown, "purpose": "PURPOSE_ADMIT", "attempt": fmt.Sprint(attempt)})
			s.must(err)
			s.curl(s.net.File().Gateways[1], kestrelv1.GatewayServicePayProcedure, string(body), http.StatusBadRequest, string(code))
		}
	}
	s.tap(s.sign(protocol.KindPay, s.bob, s.metro, 1)) // so a sequencer is answering
	showCopies("before the payment")
	s.wantConfirmed(s.alice, startRollup)
	for range 2 {
		_, err := s.gates[0].Admit(s.ctx, payment.ticket(), attempt)
		s.must(err)
		showCopies("after the payment")
	}
	s.wantConfirmed(s.alice, startRollup-275)
}

// docs/gates.md has a gate collect with the bytes that it was shown.
func TestATicketThatIsSentOnLeavesItsProofBehind(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	printed := s.run("pay alice metro 2.75 --sign-only")
	ticket, err := protocol.DecodeTicket(s.chain, printed.Ticket)
	s.must(err)
	s.must(ticket.Verify(s.chain))
	s.check(len(s.run("force pay alice metro 1 --sign-only").Ticket) == 0, "a payment for the queue has a proof")

	s.check(s.run("send %s", base64.StdEncoding.EncodeToString(printed.Ticket)).ID == printed.ID, "another ID")
	_, err = s.gate.Tap(s.ctx, printed.Ticket)
	s.must(err)
	s.wantConfirmed(s.alice, startRollup-275)
}

func TestAdmitsByCurlAndBadAdmits(t *testing.T) {
	s := newStation(t)
	pay := func(request signed, purpose any, attempt string, wantStatus int, wantText protocol.Code) {
		t.Helper()
		body, err := json.Marshal(map[string]any{"request": request.ticket(), "purpose": purpose, "attempt": attempt, "protocol": 5})
		s.must(err)
		s.curl(s.net.File().Gateways[0], kestrelv1.GatewayServicePayProcedure, string(body), wantStatus, string(wantText))
	}
	const attempt, another = "7046029254386353131", "4354685564936845319"
	payment := s.sign(protocol.KindPay, s.alice, s.metro, 275)
	pay(payment, "PURPOSE_ADMIT", "0", http.StatusBadRequest, protocol.Malformed)
	pay(payment, 256, attempt, http.StatusBadRequest, protocol.Malformed)
	pay(s.sign(protocol.KindBurn, s.alice, s.metro, 275), "PURPOSE_ADMIT", attempt, http.StatusBadRequest, protocol.WrongKind)
	_, err := s.gate.Admit(s.ctx, payment.ticket(), 0)
	s.wantCode("an admit with no attempt", err, protocol.Malformed)
	s.tap(s.sign(protocol.KindPay, s.bob, s.metro, 1)) // so a sequencer is answering
	s.wantConfirmed(s.alice, startRollup)

	pay(payment, "PURPOSE_ADMIT", attempt, http.StatusOK, "TIER_CONFIRMED")
	pay(payment, "PURPOSE_ADMIT", another, http.StatusBadRequest, protocol.AlreadyUsed)
	pay(payment, "PURPOSE_COLLECT", another, http.StatusOK, "TIER_CONFIRMED")
}
