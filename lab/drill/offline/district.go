package offline

import (
	"context"
	"fmt"
	"net/rpc"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// districtVariable makes a program a district.
const districtVariable = "OFFLINE_DRILL_DISTRICT"

const dialsAtOnce = 8

// ServeIfDistrict never returns in a process that [Run] has started. A program that calls Run must begin with it.
func ServeIfDistrict() {
	if os.Getenv(districtVariable) == "" {
		return
	}
	await.LowLatencyScheduling.Apply() // real gates have processors of their own
	server := rpc.NewServer()
	if err := server.Register(new(District)); err != nil {
		die(err)
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}

// die ends a district, and so the drill.
func die(err error) {
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

// District is a process with some of the gates, and the honest riders who use them. The city calls its methods, by package rpc.
// In one process, all the gates would stall together whenever it collected its garbage (journal/incidents/264).
type District struct {
	Plan
	phones []phone // of the accounts Number, Number + Districts, and so on
	posts  []*post // of the gates, likewise

	ballast  []byte
	cluster  *deploy.File
	bulletin *gate.Bulletin
	rushes   uint64
	stopRush func()
	tally    tally
}

// Plan tells a district which it is, and the size of the whole city.
type Plan struct {
	Number, Districts   int
	Seed                uint64
	Riders, Gates, Rate int
	BetweenCuts         time.Duration
}

// share returns how many of the city's accounts, or gates, are the district's.
func (p *Plan) share(all int) int { return (all - p.Number + p.Districts - 1) / p.Districts }

// inCity returns the number of one of the district's accounts, or gates.
func (p *Plan) inCity(own int) int { return own*p.Districts + p.Number }

// Populate makes the riders' keys, and returns them end to end.
func (d *District) Populate(plan Plan, keys *[]byte) error {
	d.Plan = plan
	d.ballast = d.makeRoom()
	d.phones = make([]phone, d.share(d.Riders))
	*keys = make([]byte, len(d.phones)*protocol.KeySize)
	d.eachPhone(func(own int, p *phone) {
		p.signer = newQuickKey(seedOf(uint64(d.inCity(own))))
		copy((*keys)[own*protocol.KeySize:], p.signer.key[:])
	})
	return nil
}

func (d *District) eachPhone(visit func(int, *phone)) {
	parallel.EveryCore().Chunks(len(d.phones), 4096, func(from, to int) {
		for own := from; own < to; own++ {
			visit(own, &d.phones[own])
		}
	})
}

// Opening is what gates need in order to start.
type Opening struct {
	ClusterDir string
	AgencyFile []byte
}

// Open gives the riders their passes, and returns once every gate has the standing and a gateway.
func (d *District) Open(opening Opening, _ *struct{}) (err error) {
	ctx := context.Background() // everything lasts as long as the process
	d.cluster, err = deploy.Load(opening.ClusterDir)
	if err != nil {
		return err // as it is: it names the cluster file
	}
	d.bulletin, err = gate.OpenBulletin(gate.BulletinConfig{Dir: newFlash(), File: opening.AgencyFile})
	if err != nil {
		return fmt.Errorf("reading the agency's file: %w", err)
	}
	d.eachPhone(func(own int, p *phone) { p.pass = d.passOf(p.signer.key, d.inCity(own)) })
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !d.bulletin.InGoodStanding(0) {
		err := d.bulletin.Refresh(gate.WithBadge(waiting, gate.NewBadge(d.bulletin.Agency(), gateKey(0))))
		if !await.Sleep(waiting, 100*time.Millisecond) {
			return fmt.Errorf("the office has published no standing: %v", err)
		}
	}

	var starting errgroup.Group
	starting.SetLimit(dialsAtOnce)
	for own := range d.share(d.Gates) {
		p := &post{district: d, number: d.inCity(own)}
		d.posts = append(d.posts, p)
		starting.Go(func() error {
			p.boot(newFlash())
			return p.life.Load().line.Connect(waiting)
		})
	}
	if err := starting.Wait(); err != nil {
		return fmt.Errorf("connecting the gates: %w", err)
	}
	go d.bulletin.Run(ctx) // now that it has their badges
	return nil
}

func (d *District) passOf(key protocol.Key, account int) gate.Pass {
	return *gate.NewPass(d.cluster.Chain, agencyKey, key, protocol.AccountIndex(account))
}

// Height returns the chain's, as the gates count it.
func (d *District) Height(_ struct{}, height *protocol.Height) error {
	*height = d.bulletin.Height(time.Now())
	return nil
}

// Bars reports whether the gates know that an account has no standing.
func (d *District) Bars(account int, barred *bool) error {
	*barred = !d.bulletin.InGoodStanding(protocol.AccountIndex(account))
	return nil
}

// News returns what has happened since it was last called.
func (d *District) News(_ struct{}, news *News) error {
	*news = d.tally.take()
	for _, p := range d.posts {
		news.Backlog += p.life.Load().gate.Status().Unsettled
	}
	return nil
}

// Rides returns how many each of its riders has had.
func (d *District) Rides(_ struct{}, rides *[]int32) error {
	for own := range d.phones {
		*rides = append(*rides, d.phones[own].rides.Load())
	}
	return nil
}

// dial returns a client of the gateways, over TLS, that begins with a different one for each number.
func dial(file *deploy.File, number int, options ...client.Option) *client.Gate {
	var urls []string
	for i := range file.Gateways {
		urls = append(urls, "https://"+file.Gateways[(number+i)%len(file.Gateways)])
	}
	return client.NewGate(urls, append(options, file.Trust(deploy.Gateway))...)
}
