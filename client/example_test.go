package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The addresses in these examples are those of `kestrel up`. They need that cluster, so
// `go test` only compiles them. A whole gate, which the tests do run, is in examples/gate.

// A wallet signs a payment and has the operator confirm it.
func ExampleGate_Tap() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	gate := client.NewGate([]string{"127.0.0.1:7403", "127.0.0.1:7404"})
	defer gate.Close()
	rider := protocol.NewSigner([32]byte{1}) // a real seed is random, and secret
	vendor := protocol.NewSigner([32]byte{2}).Key()

	params, height, err := gate.Terms(ctx)
	if err != nil {
		log.Fatal(err)
	}
	_, nonce, err := gate.Account(ctx, rider.Key())
	if err != nil {
		log.Fatal(err)
	}
	payment := protocol.Request{
		Kind:   protocol.KindPay,
		To:     vendor,
		Amount: 275,
		Nonce:  nonce,
		Expiry: height + protocol.DefaultLifetime,
	}
	payment.Sign(params.Chain(), rider)

	position, err := gate.Tap(ctx, payment.Encode(params.Chain()))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("confirmed at position", position)
}

// A turnstile opens only on a confirmation, and tells a refusal from silence.
func ExampleGate_Admit() {
	gate := client.NewGate([]string{"127.0.0.1:7403", "127.0.0.1:7404"}, client.WithStandby())
	defer gate.Close()
	var ticket []byte // an encoded protocol.Ticket from the rider's phone, once its kind, payee and amount have been checked

	ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
	defer cancel()
	attempt := client.NewAttempt()
	_, err := gate.Admit(ctx, ticket, attempt)
	switch {
	case err == nil:
		fmt.Println("open")
	case protocol.CodeOf(err).Class() == protocol.Refused:
		fmt.Println("shut:", protocol.CodeOf(err))
	default:
		fmt.Println("shut: keep the attempt, and use it if this payment is shown again")
	}
}

// A vendor asks whether a payment that was confirmed still stands.
func ExampleGate_Confirmation() {
	gate := client.NewGate([]string{"127.0.0.1:7403"})
	defer gate.Close()
	var id protocol.Hash // from the request's ID method

	confirmation, err := gate.Confirmation(context.Background(), id)
	switch {
	case errors.Is(err, protocol.NotFound):
		fmt.Println("never confirmed, or final by now: ask a follower")
	case err != nil:
		log.Fatal(err)
	case confirmation.Dropped != "":
		fmt.Println("dropped:", confirmation.Dropped)
	default:
		fmt.Println("confirmed at position", confirmation.Position)
	}
}

// Anyone can follow the base chain's headers, through reorgs and failed nodes.
func ExampleBase_Subscribe() {
	base := client.NewBase([]string{"127.0.0.1:7400"})
	defer base.Close()

	from := client.Subscription{FromTip: true, HeadersOnly: true}
	err := base.Subscribe(context.Background(), from, func(event client.Event) error {
		switch {
		case event.Reorg:
			fmt.Println("the blocks above", event.ReorgTo, "are gone")
		case event.Block != nil:
			fmt.Println("block", event.Block.Height, "settles block", event.Block.Settled.Height)
		}
		return nil
	})
	log.Fatal(err)
}

// A rider claims what a follower says it is owed. The bridge checks each proof.
func ExampleFollower_ClaimsFor() {
	ctx := context.Background()
	base := client.NewBase([]string{"127.0.0.1:7400"})
	defer base.Close()
	follower := client.NewFollower([]string{"127.0.0.1:7405"})
	defer follower.Close()
	var rider protocol.Key

	params, _, err := base.Chain(ctx)
	if err != nil {
		log.Fatal(err)
	}
	claims, err := follower.ClaimsFor(ctx, rider)
	if err != nil {
		log.Fatal(err)
	}
	for _, claim := range claims {
		result := base.Submit(ctx, claim.Encode(params.Chain()))[0]
		if result.Err != nil {
			log.Fatal(result.Err)
		}
		fmt.Println("paid in block", result.Height)
	}
}
