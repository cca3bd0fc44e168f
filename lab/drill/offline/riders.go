package offline

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// lowGuess is how far below the height a phone guesses.
const lowGuess = 1000

type phone struct {
	signer  quickKey
	pass    gate.Pass
	tickets atomic.Uint32
	atRisk  atomic.Int32 // rides, and taps in progress that may become such
	rides   atomic.Int32
}

func (d *District) ticket(p *phone, number uint32, try int) protocol.Ticket {
	payment := protocol.Request{
		Kind:   protocol.KindPay,
		From:   p.signer.key,
		To:     agencyKey.Key(),
		Amount: Fare,
		Nonce:  protocol.NewOrder(0, number).Try(try),
		Expiry: d.bulletin.Height(time.Now()) + protocol.ExitLifetime - lowGuess,
	}
	payment.Signature = p.signer.sign("", payment.Encode(d.cluster.Chain)[:protocol.RequestSize-len(payment.Signature)])
	id := payment.ID(d.cluster.Chain)
	return protocol.Ticket{Request: payment, PayerProof: p.signer.sign("kestrel admit ", id[:])}
}

// screen returns what a phone shows whenever it is looked at, if its clock is behind by so much.
func (d *District) screen(p *phone, ticket protocol.Ticket, age time.Duration) func() string {
	return func() string {
		code := gate.RideCode{Ticket: ticket, Time: time.Now().Add(-age), Pass: &p.pass}
		digest := sha256.Sum256(binary.BigEndian.AppendUint64(ticket.Encode(d.cluster.Chain), uint64(code.Time.UnixMilli())))
		code.Signature = p.signer.sign(string(protocol.TopicRide), digest[:])
		return code.Text(d.cluster.Chain)
	}
}

// StartRush has honest riders come, and gates lose power. The drill's first tap was due at began.
// Every district draws the arrivals and the power cuts of the whole city, and plays those that are its own.
func (d *District) StartRush(began time.Time, _ *struct{}) error {
	ctx, cancel := context.WithCancel(context.Background())
	d.rushes++
	arrivals := rand.New(rand.NewPCG(d.Seed, 2*d.rushes))
	cuts := rand.New(rand.NewPCG(d.Seed, 2*d.rushes+1))
	standIns := rand.New(rand.NewPCG(d.Seed, d.rushes<<32+uint64(d.Number)))
	var rush sync.WaitGroup
	rush.Go(func() {
		idle := make(chan func()) // a goroutine takes many riders, since growing a new stack costs a tenth of a tap
		defer close(idle)
		room := 1000 + d.Rate/d.Districts // for more of them. On a starved machine their stacks would fill its memory
		// Riders come when they are due, however slow the gates are, and their waits count from then.
		for due := time.Now(); ctx.Err() == nil; {
			due = due.Add(time.Duration(arrivals.ExpFloat64() * float64(time.Second) / float64(d.Rate)))
			account := arrivals.IntN(1 + arrivals.IntN(d.Riders)) // the low ones ride most
			if account%d.Districts != d.Number {
				continue
			}
			time.Sleep(time.Until(due))
			rider := d.withinLimit(account/d.Districts, standIns)
			at := due
			ride := func() { d.ride(rider, began, at) }
			select {
			case idle <- ride:
			default:
				if room == 0 {
					idle <- ride
					continue
				}
				room--
				rush.Go(func() {
					for next := ride; next != nil; next = <-idle {
						next()
					}
				})
			}
		}
	})
	rush.Go(func() {
		const stepsOfATap = 6
		for await.Sleep(ctx, d.BetweenCuts) {
			number := cuts.IntN(d.Gates)
			fuse := 1 + cuts.IntN(stepsOfATap)
			if number%d.Districts == d.Number {
				d.posts[number/d.Districts].life.Load().disk.light(fuse)
			}
		}
	})
	d.stopRush = func() {
		cancel()
		rush.Wait()
	}
	return nil
}

// StopRush waits for the last rider.
func (d *District) StopRush(struct{}, *struct{}) error {
	d.stopRush()
	return nil
}

// withinLimit returns a rider, or another if she may be at her limit.
func (d *District) withinLimit(rider int, random *rand.Rand) int {
	for range 1000 {
		if int(d.phones[rider].atRisk.Load()) < gate.DefaultLimits.Key {
			break
		}
		rider = random.IntN(len(d.phones))
	}
	d.phones[rider].atRisk.Add(1)
	return rider
}

func (d *District) ride(rider int, began, due time.Time) {
	p := &d.phones[rider]
	number := p.tickets.Add(1)
	home := uint64(rider) * 0x9e3779b97f4a7c15 >> 32
	at := d.posts[(home+uint64(number))%uint64(len(d.posts))] // so she is within her limit at each gate
	verdict, when, interrupted := at.show(d.screen(p, d.ticket(p, number, 0), 0))
	if verdict.Open {
		p.rides.Add(1)
	}
	if !verdict.AtRisk && !interrupted {
		p.atRisk.Add(-1)
	}
	d.tally.add(due.Sub(began), when.Sub(due), verdict, interrupted)
}
