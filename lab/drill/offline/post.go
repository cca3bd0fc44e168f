package offline

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

// darkTime is how long a gate is without power.
const darkTime = time.Second

// post is one gate, through all its power cuts.
type post struct {
	district *District
	number   int
	life     atomic.Pointer[life]
}

// life is a gate from one start until its power fails.
type life struct {
	gate *gate.Gate
	line *client.Gate
	disk *flash
	next chan struct{} // closed once there is a later one
}

func gateKey(number int) protocol.Signer { return devkeys.Numbered(uint64(1<<40 + number)) }

func (p *post) boot(disk *flash) {
	l := &life{disk: disk, next: make(chan struct{})}
	connect := func(*gate.Agency) gate.Operator {
		l.line = dial(p.district.cluster, p.number/p.district.Districts, client.WithStandby())
		return l.line
	}
	var err error
	l.gate, err = gate.Open(gate.Config{Dir: disk, Key: gateKey(p.number), Bulletin: p.district.bulletin, Connect: connect})
	if err != nil {
		die(fmt.Errorf("starting gate %d: %w", p.number, err))
	}
	l.line.InService() // which begins to dial
	p.life.Store(l)
	go p.run(l)
}

func (p *post) run(l *life) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		if err := l.gate.Run(ctx); err != nil && l.disk.hasPower() {
			die(fmt.Errorf("gate %d: %w", p.number, err))
		}
	}()
	<-l.disk.dark
	p.district.tally.addPowerCut()
	stop()
	l.line.Close()
	time.Sleep(darkTime)
	p.boot(l.disk.survivor())
	close(l.next)
}

// show returns what the barrier did, and when. If the power fails first, the rider waits and shows her ticket again.
func (p *post) show(code func() string) (verdict gate.Verdict, at time.Time, interrupted bool) {
	for ; ; interrupted = true {
		l := p.life.Load()
		l.gate.Show(code(), func(v gate.Verdict) {
			if l.disk.hasPower() {
				verdict = v
				at = time.Now()
			}
		})
		if !at.IsZero() {
			return verdict, at, interrupted
		}
		<-l.next
	}
}

// repeatPassage is a barrier that answers until it is heard. Otherwise a gate that loses power as the
// barrier moves cannot know of the passage (N661), and no books could have a cheat's copy or debt.
func (p *post) repeatPassage(opening gate.OpeningID) {
	for {
		l := p.life.Load()
		if l.gate.Acknowledge(opening) == nil && l.disk.hasPower() {
			return
		}
		<-l.next
	}
}
