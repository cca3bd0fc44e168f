// Gate is a fare gate in miniature, and the example of docs/gates.md. Each line of
// its input is what a phone hands over: a signed payment, in base64.
package main

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// settleTime is how long a tap that got no verdict is pursued, after the rider has gone.
const settleTime = time.Minute

type turnstile struct {
	gate     *client.Gate
	chain    protocol.Hash
	vendor   protocol.Key
	fare     protocol.Amount
	patience time.Duration
	admitted map[protocol.Hash]bool
	settling sync.WaitGroup
}

func main() {
	gateways := flag.String("gateways", "127.0.0.1:7403,127.0.0.1:7404", "the gateways' addresses")
	authority := flag.String("ca", "", "the operator's authority (default: the system's)")
	vendor := flag.String("vendor", "", "the key that fares are paid to")
	fare := flag.String("fare", "2.75", "the least that opens the gate")
	patience := flag.Duration("patience", 500*time.Millisecond, "how long a rider is kept waiting")
	flag.Parse()

	t := &turnstile{patience: *patience, admitted: map[protocol.Hash]bool{}}
	t.vendor, t.fare = must(protocol.ParseKey(*vendor)), must(protocol.ParseAmount(*fare))
	options := []client.Option{client.WithStandby()}
	if *authority != "" {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile(*authority)))
		options = append(options, client.WithRoots(roots))
	}
	t.gate = client.NewGate(strings.Split(*gateways, ","), options...)
	defer t.gate.Close()
	t.chain = must(t.connect())

	for phone := bufio.NewScanner(os.Stdin); phone.Scan(); {
		signed, _ := base64.StdEncoding.DecodeString(phone.Text()) // what is not base64 will not be a request either
		fmt.Println(t.tap(signed))
	}
	t.settling.Wait()
}

// connect opens the line before the first rider comes, and learns which chain this is.
func (t *turnstile) connect() (protocol.Hash, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	params, _, err := t.gate.Terms(ctx)
	return params.Chain(), errors.Join(err, t.gate.Connect(ctx))
}

// tap decides what the rider sees.
func (t *turnstile) tap(signed []byte) string {
	request, err := protocol.DecodeRequest(t.chain, signed)
	if err != nil {
		return "shut: " + string(protocol.CodeOf(err))
	}
	// The operator confirms any valid request. Only the gate knows what it should say.
	if request.Kind != protocol.KindPay || request.To != t.vendor || request.Amount < t.fare {
		return "shut: that is not the fare"
	}
	// The same bytes are confirmed again, but paid only once.
	id := request.ID(t.chain)
	if t.admitted[id] {
		return "shut: that payment has been used"
	}

	ctx, cancel := context.WithTimeout(context.Background(), t.patience)
	defer cancel()
	_, err = t.gate.Tap(ctx, signed) // retries, and changes gateway, by itself
	switch code := protocol.CodeOf(err); {
	case err == nil:
		t.admitted[id] = true
		return "open: confirmed"
	case code.Class() == protocol.Refused:
		return "shut: " + string(code)
	case !request.Verify(t.chain):
		return "shut: " + string(protocol.BadSignature)
	default: // no verdict in time: risk one fare rather than hold up the queue
		t.admitted[id] = true
		t.settling.Go(func() { t.settle(id, signed) })
		return "open: on trust"
	}
}

// settle sends the same bytes until they have a verdict. A real gate would first
// write them to its disk, and keep trying until they expire.
func (t *turnstile) settle(id protocol.Hash, signed []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), settleTime)
	defer cancel()
	if _, err := t.gate.Tap(ctx, signed); err != nil {
		fmt.Printf("unpaid: %v: %v\n", id, err)
		return
	}
	fmt.Printf("settled: %v\n", id)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
