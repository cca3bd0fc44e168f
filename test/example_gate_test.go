package test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// What examples/gate displays.
const (
	gateOpens    = "open"
	gateUsed     = "shut: that payment has been used"
	gateNotAFare = "shut: that is not the fare"
	gateNoProof  = "shut: no_payer_proof"
	gateBadProof = "shut: bad_payer_proof"
	gateNoAnswer = "shut: no answer, show it again"

	gateFare protocol.Amount = 2_75
)

// exampleGate is a running examples/gate, whose fares go to metro.
type exampleGate struct {
	*world
	phone   io.Writer
	display *bufio.Scanner
}

func (w *world) buildExampleGate() (program string) {
	program = filepath.Join(w.TempDir(), "gate")
	w.shell().paste("..", "go build -o "+program+" ./examples/gate")
	return program
}

// startExampleGate returns once the gate has its connection.
func (w *world) startExampleGate(program string, gateways ...string) *exampleGate {
	w.Helper()
	process := exec.CommandContext(w.ctx, program, "--vendor", w.metro.Key().String(), "--gateways", strings.Join(gateways, ","))
	process.Stderr = w.Output()
	phone, err := process.StdinPipe()
	w.must(err)
	stdout, err := process.StdoutPipe()
	w.must(err)
	w.must(process.Start())
	w.Cleanup(func() {
		phone.Close()
		_ = process.Wait() // the test's context may have ended it first
	})
	gate := &exampleGate{world: w, phone: phone, display: bufio.NewScanner(stdout)}
	gate.wantVerdict("no bytes", nil, "shut: malformed")
	return gate
}

// show hands the gate a request, and returns what it then displays.
func (g *exampleGate) show(request []byte) string {
	g.Helper()
	_, err := fmt.Fprintln(g.phone, base64.StdEncoding.EncodeToString(request))
	g.must(err)
	if !g.display.Scan() {
		g.Fatal("the gate has stopped")
	}
	return g.display.Text()
}

// wantVerdict shows a request as often as the gate asks for it, as a rider would.
func (g *exampleGate) wantVerdict(what string, request []byte, want string) {
	g.Helper()
	var displayed string
	g.until("a verdict on "+what, func() bool {
		displayed = g.show(request)
		return displayed != gateNoAnswer
	})
	if displayed != want {
		g.Errorf("%s: the gate displays %q, want %q", what, displayed, want)
	}
}

// copyFromBlock does what a fare dodger can: it rebuilds a block's first payment from public data.
func (w *world) copyFromBlock(height protocol.Height) []byte {
	w.Helper()
	genesis, err := w.base.Genesis(w.ctx)
	w.must(err)
	block, err := w.base.Block(w.ctx, height)
	w.must(err)
	for _, tx := range block.Txs {
		if tx.Batch == nil {
			continue
		}
		for _, op := range tx.Batch.Ops.All() {
			if op.Kind != protocol.KindPay {
				continue
			}
			request := protocol.Request{
				Kind:      op.Kind,
				From:      genesis.Keys[op.From],
				To:        genesis.Keys[op.To],
				Amount:    op.Amount,
				Nonce:     op.Nonce,
				Expiry:    op.Expiry,
				Signature: op.Signature,
			}
			return request.Encode(w.chain)
		}
	}
	w.Fatalf("block %d has no payment", height)
	return nil
}

// withFalseProof makes a ticket of a copied payment, with the only signature of its payer that a stranger has.
func withFalseProof(copied []byte) []byte {
	return slices.Concat(copied, copied[protocol.RequestSize-len(protocol.Signature{}):])
}

// N300. No gateway can answer, so a forgery that gets its verdict was not sent, and can hold up no fare.
func TestTheExampleGateKeepsForgeriesOffItsStream(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	gate := w.startExampleGate(w.buildExampleGate(), w.net.File().Gateways...)
	fare := w.sign(protocol.KindPay, w.alice, w.metro, gateFare)
	forged := w.sign(protocol.KindPay, w.bob, w.metro, gateFare)
	forged.Amount++
	w.do("pause", deploy.Gateway)
	for want, ticket := range map[string][]byte{"shut: bad_signature": forged.ticket(), gateBadProof: withFalseProof(fare.bytes)} {
		if displayed := gate.show(ticket); displayed != want {
			t.Errorf("the gate displays %q, want %q", displayed, want)
		}
	}
	w.do("resume", deploy.Gateway)
	gate.wantVerdict("the payer's own ticket", fare.ticket(), gateOpens)
}

func TestTheExampleGateOpensForNoStranger(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	program := w.buildExampleGate()
	gate := w.startExampleGate(program, w.net.File().Gateways...)

	paid := w.sign(protocol.KindPay, w.alice, w.metro, gateFare)
	w.tap(paid)
	gate.wantVerdict("a fare that was paid elsewhere", paid.ticket(), gateUsed)
	copied := w.copyFromBlock(protocol.Height(w.final(paid)[0].GetBatchHeight()))

	w.untilTapsExpire(1)
	forged := w.sign(protocol.KindPay, w.bob, w.metro, gateFare)
	forged.Amount++
	invalidFares := []struct {
		what    string
		request []byte
		want    string
	}{
		{what: "a fare copied from a block", request: copied, want: gateNoProof},
		{what: "a copy with a proof made up", request: withFalseProof(copied), want: gateBadProof},
		{what: "a final fare, from its payer", request: paid.ticket(), want: gateUsed},
		{what: "a forgery", request: forged.ticket(), want: "shut: bad_signature"},
		{what: "an unknown key", request: w.sign(protocol.KindPay, unlisted(0), w.metro, gateFare).ticket(), want: "shut: unknown_account"},
		{what: "another payee's fare", request: w.sign(protocol.KindPay, w.bob, w.carol, gateFare).ticket(), want: gateNotAFare},
		{what: "a cent too little", request: w.sign(protocol.KindPay, w.bob, w.metro, gateFare-1).ticket(), want: gateNotAFare},
		{what: "a withdrawal", request: w.sign(protocol.KindBurn, w.bob, w.metro, gateFare).ticket(), want: gateNotAFare},
		{
			what:    "an expired fare",
			request: w.sign(protocol.KindPay, w.bob, w.metro, gateFare, func(r *protocol.Request) { r.Expiry = 1 }).ticket(),
			want:    "shut: expired",
		},
	}
	// Each gate is new, so that nothing rests on what one remembers.
	gate = w.startExampleGate(program, w.net.File().Gateways...)
	for _, s := range invalidFares {
		gate.wantVerdict(s.what+", with every node up", s.request, s.want)
	}
	w.do("pause", deploy.Follower)
	gate = w.startExampleGate(program, w.net.File().Gateways...)
	for _, s := range invalidFares {
		if s.want != gateUsed { // only a follower knows which attempt paid a final fare
			gate.wantVerdict(s.what+", with the followers paused", s.request, s.want)
		} else if displayed := gate.show(s.request); displayed != gateUsed && displayed != gateNoAnswer {
			t.Errorf("%s, with the followers paused: the gate displays %q", s.what, displayed)
		}
	}
	w.do("resume", deploy.Follower)

	gate = w.startExampleGate(program, w.net.File().Gateways...)
	w.do("kill", deploy.Sequencer)
	for _, s := range invalidFares {
		displayed := gate.show(s.request)
		if displayed != s.want && displayed != gateNoAnswer {
			t.Errorf("%s, with no sequencer: the gate displays %q", s.what, displayed)
		}
	}
}

func TestTheExampleGateOpensOnceForATornTap(t *testing.T) {
	// The payment does not become final before the test's end.
	genesis := testGenesis()
	genesis.Params.BlockTime = 5 * time.Second
	w := newWorld(t, devnet.Config{Genesis: genesis})
	program := w.buildExampleGate()
	gateways := w.net.File().Gateways
	link := w.newLossyLink(gateways[0])
	gate := w.startExampleGate(program, link.address)
	neighbor := w.startExampleGate(program, gateways[1])

	fare := w.sign(protocol.KindPay, w.alice, w.metro, gateFare)
	link.losing.Store(true)
	w.until("the fare to be paid", func() bool {
		displayed := gate.show(fare.ticket())
		if displayed != gateNoAnswer {
			t.Fatalf("with no verdict the gate displays %q", displayed)
		}
		_, err := w.gate.Confirmation(w.ctx, fare.id)
		return err == nil
	})
	link.losing.Store(false)

	neighbor.wantVerdict("the torn tap at another gate", fare.ticket(), gateUsed)
	gate.wantVerdict("a stranger's copy at the gate that keeps its attempt", fare.bytes, gateNoProof)
	gate.wantVerdict("the same with a proof made up", withFalseProof(fare.bytes), gateBadProof)
	gate.wantVerdict("the torn tap at its own gate", fare.ticket(), gateOpens)
	gate.wantVerdict("the same once more", fare.ticket(), gateUsed)
	w.wantConfirmed(w.metro, startRollup+gateFare)

	dear := w.sign(protocol.KindPay, w.bob, w.metro, startRollup+1)
	neighbor.wantVerdict("a fare beyond the balance", dear.ticket(), "shut: insufficient_funds")
	w.tap(w.sign(protocol.KindPay, w.carol, w.bob, 1))
	neighbor.wantVerdict("the same after a top-up", dear.ticket(), "shut: declined")
	nextTry := w.sign(protocol.KindPay, w.bob, w.metro, dear.Amount, func(r *protocol.Request) { r.Nonce = dear.Nonce + 1 })
	neighbor.wantVerdict("her next try", nextTry.ticket(), gateOpens)
}

// lossyLink is a TCP proxy to a gateway. While it is losing, a gate can open
// a connection and send taps, but it breaks in place of the first answer.
type lossyLink struct {
	address string
	losing  atomic.Bool
}

func (w *world) newLossyLink(gateway string) *lossyLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { listener.Close() })
	link := &lossyLink{address: listener.Addr().String()}
	go func() {
		for {
			gate, err := listener.Accept()
			if err != nil {
				return
			}
			go link.carry(gate, gateway)
		}
	}()
	return link
}

func (l *lossyLink) carry(gate net.Conn, address string) {
	defer gate.Close()
	gateway, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer gateway.Close()
	go func() {
		_, _ = io.Copy(gateway, gate)
		gateway.Close()
	}()
	buffer := make([]byte, 4096)
	for handshake := true; ; handshake = false {
		n, err := gateway.Read(buffer)
		if err != nil {
			return
		}
		if !handshake && l.losing.Load() {
			return
		}
		_, err = gate.Write(buffer[:n])
		if err != nil {
			return
		}
	}
}
