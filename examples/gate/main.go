// Gate is a fare gate in miniature, and the example of docs/gates.md. Each line of
// its input is what a phone hands over: a ticket, which is a payment and its payer's proof,
// in base64. It opens only when the operator admits that payment, so with no verdict it stays shut.
package main

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxUnanswered bounds the taps that a gate remembers in an outage. The oldest goes first.
const maxUnanswered = 10_000

type turnstile struct {
	gate    *client.Gate
	chain   protocol.Hash
	vendor  protocol.Key
	fare    protocol.Amount
	timeout time.Duration
	// unanswered holds the taps that got no verdict, oldest first. Each may have been paid,
	// and then only its own attempt can open a gate. A real gate would keep them on its disk.
	unanswered []tap
}

// tap is one attempt to admit a payment.
type tap struct {
	id      protocol.Hash
	attempt client.Attempt
}

func main() {
	gateways := flag.String("gateways", "127.0.0.1:7403,127.0.0.1:7404", "the gateways' addresses")
	authority := flag.String("ca", "", "the operator's authority (default: the system's)")
	vendor := flag.String("vendor", "", "the address that fares are paid to, the same for every gate of the network")
	fare := flag.String("fare", "2.75", "the least that opens the gate")
	timeout := flag.Duration("timeout", 500*time.Millisecond, "how long a rider is kept waiting")
	flag.Parse()

	options := []client.Option{client.WithStandby()}
	if *authority != "" {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile(*authority)))
		options = append(options, client.WithRoots(roots))
	}
	t := &turnstile{
		gate:    client.NewGate(strings.Split(*gateways, ","), options...),
		vendor:  must(protocol.ParseKey(*vendor)),
		fare:    must(protocol.ParseAmount(*fare)),
		timeout: *timeout,
	}
	defer t.gate.Close()
	t.chain = must(t.connect())

	for phone := bufio.NewReader(os.Stdin); ; {
		line, err := readLine(phone)
		if err == io.EOF {
			return
		} else if err != nil {
			log.Fatalf("reading the phone: %v", err)
		}
		signed, _ := base64.StdEncoding.DecodeString(line) // what is not base64 will not be a ticket either
		fmt.Println(t.decide(signed))
	}
}

// readLine returns as much of a line as fits the reader's buffer, which is far more than
// any payment, and skips the rest. A phone may hand over anything.
func readLine(phone *bufio.Reader) (string, error) {
	start, more, err := phone.ReadLine()
	line := string(start)
	for more && err == nil {
		_, more, err = phone.ReadLine()
	}
	return line, err // as it is: the caller compares it with io.EOF
}

// connect opens the line before the first rider comes, and learns which chain this is.
func (t *turnstile) connect() (protocol.Hash, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	params, _, err := t.gate.Terms(ctx)
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("asking a gateway for the chain: %w", err)
	}
	return params.Chain(), t.gate.Connect(ctx)
}

// decide returns what the rider sees.
func (t *turnstile) decide(signed []byte) string {
	ticket, err := protocol.DecodeTicket(t.chain, signed)
	if err != nil {
		return "shut: " + string(protocol.CodeOf(err))
	}
	request := &ticket.Request
	// The operator confirms any valid request. Only the gate knows what it should say.
	if request.Kind != protocol.KindPay || request.To != t.vendor || request.Amount < t.fare {
		return "shut: that is not the fare"
	}
	// A gateway would refuse a forgery too, but this gate's fares would wait behind it.
	// And a stranger with a copy must not make the gate forget the attempt of its payer.
	err = ticket.Verify(t.chain)
	if err != nil {
		return "shut: " + string(protocol.CodeOf(err))
	}

	ctx, cancel := context.WithTimeout(context.Background(), t.timeout)
	defer cancel()
	current := t.takeTap(request.ID(t.chain))
	_, err = t.gate.Admit(ctx, signed, current.attempt) // retries, and changes gateway, by itself
	code := protocol.CodeOf(err)
	switch {
	case err == nil:
		return "open"
	case code == protocol.AlreadyUsed, code == protocol.Spent:
		return "shut: that payment has been used"
	case code.Class() == protocol.Refused:
		return "shut: " + string(code)
	default:
		t.keep(current)
		return "shut: no answer, show it again"
	}
}

// takeTap resumes a payment's unanswered tap, or else begins a new one. The gate forgets it
// unless it is kept again: an attempt that has opened the gate must never be sent a second time.
func (t *turnstile) takeTap(id protocol.Hash) tap {
	i := slices.IndexFunc(t.unanswered, func(earlier tap) bool { return earlier.id == id })
	if i < 0 {
		return tap{id: id, attempt: client.NewAttempt()}
	}
	earlier := t.unanswered[i]
	t.unanswered = slices.Delete(t.unanswered, i, i+1)
	return earlier
}

// keep remembers a tap that got no verdict, for when its payment is shown again.
func (t *turnstile) keep(unanswered tap) {
	if len(t.unanswered) == maxUnanswered {
		t.unanswered = t.unanswered[1:]
	}
	t.unanswered = append(t.unanswered, unanswered)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
