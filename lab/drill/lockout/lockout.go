package lockout

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The cast at full size.
const (
	fullRiders  = 4_000_000
	fullVictims = 10_000
	fullDusters = 4096
	fullBotnet  = 655_360

	// reorgAfter leaves the botnet's exits and the victims' among the 40 blocks that go.
	reorgAfter protocol.Height = 32
	// timeout is how many blocks the drill waits for something that should take a few.
	timeout protocol.Height = 200
)

// LockoutReport is what [Lockout] saw.
type LockoutReport struct {
	Run
	Botnet int
	// The victims were on their way from Began until Ended, when the attack stopped.
	Began, Ended protocol.Height
	// Siege holds every block that was mined in that time, on either fork.
	Siege []Block
	Reorg Reorg

	Journeys []Journey
	Balances []protocol.Amount // the victims', on the base chain at the end
	// ToolErrors holds each error that a victim's exit tool ended with.
	ToolErrors   []error
	CommandLines int // victims who ran the program, and knew of the liars
	CallsToLiars int

	Posted Posted // in Siege
	Reads  []ReadCount
}

func (c *Config) cast() cast {
	return cast{
		botnet:  c.scaled(fullBotnet, 16*leastShare),
		dusters: c.scaled(fullDusters, leastShare),
		riders:  c.scaled(fullRiders, 100*leastShare),
	}
}

// Lockout plays every known attack at once, while some riders leave. Only base nodes
// run. It returns an error only if the cluster could not be made.
func Lockout(ctx context.Context, config Config) (*LockoutReport, error) {
	cast := config.cast()
	cast.victims = config.scaled(fullVictims, 2*hauntedOneIn)
	// The attack lasts some D+170 blocks. The producer holds batches of forgeries well below their share.
	blockBytes := laneBytes(config.space()) + config.Scale*2*protocol.MaxBatchSize
	w, err := newWorld(ctx, config, cast, float64(config.Replicas)*float64(config.Deadline+200)*blockBytes)
	if err != nil {
		return nil, err
	}
	l := &lockout{world: w, victims: w.newVictims(), report: LockoutReport{Botnet: cast.botnet, CommandLines: commandLineVictims}}
	w.start(deploy.Base)
	if w.going() {
		l.play()
	}
	l.report.Run = w.finish()
	l.conclude()
	return &l.report, nil
}

type lockout struct {
	*world
	victims  *victims
	liars    *liars
	operator *operator
	readers  *readers
	report   LockoutReport
}

func (l *lockout) play() {
	attack, stopAttack := context.WithCancel(l.ctx)
	defer stopAttack()
	l.say("the attack begins; the first dust is final in %d blocks", protocol.FinalityDepth)
	l.liars = l.startLiars()
	operators := l.takeAddresses(1)
	l.operator = l.startOperator(attack, l.victims, operators)
	l.readers = l.floodReads(attack)
	l.fillLanes(attack)
	exiters := l.takeAddresses(3)
	l.exitEarly(attack, exiters)
	l.floodForgedExits(attack)
	l.floodFallbacks(attack, operators)
	claimer := l.floodClaims(attack, 2*int(l.params.Space.Claims), true)
	l.awaitFull(Claims)

	l.floodExits(attack, exiters)
	l.awaitFull(Exits)
	if !l.going() {
		return
	}
	l.report.Began = l.headers.tip().Height
	l.say("block %d: %d riders begin to leave", l.report.Began, l.people.victims)
	l.victims.leave(l.liars)

	// Twice the bound, so that the report can say by how much a rider was late.
	bounds := Bounds(&l.params, l.people.total())
	l.awaitRecord("any victim's exit to be queued", l.report.Began+2*bounds[Queued], func(r *record) bool {
		return slices.ContainsFunc(r.blocks, func(b Block) bool { return len(b.exits) > 0 })
	})
	l.awaitHeight(l.report.Began + reorgAfter)
	l.report.Reorg = l.reorg()

	limit := l.report.Reorg.Height + 2*bounds[Queued] + bounds[Processed] + bounds[Final] + 2*bounds[Paid]
	l.awaitRecord("the victims' exits to be final", limit, func(r *record) bool {
		const lead = 3 // blocks in which the botnet's claims can fill the pool
		settling := r.blocks[r.height().Minus(protocol.FinalityDepth-lead)].Inbox.Clock
		return slices.ContainsFunc(r.blocks[:settling+1], func(b Block) bool { return len(b.exits) > 0 })
	})
	l.say("the victims' burns are about to be final, and the botnet claims every other exit")
	claimer.releaseExits()
	l.awaitRecord("every victim to be paid", limit, func(r *record) bool { return r.victimsPaid() == l.people.victims })

	stopAttack()
	l.report.Ended = l.headers.tip().Height
	if !l.going() {
		return
	}
	l.say("block %d: every victim has been paid, and waits out any reorg", l.report.Ended)
	l.awaitRecord("the victims' tools to finish", l.report.Ended+timeout, func(*record) bool {
		return int(l.victims.done.Load()) == l.people.victims
	})
	accounts, err := l.base.Accounts(l.ctx, l.people.keys[l.people.firstVictim():]...)
	l.check("reading the victims' balances", err)
	for _, account := range accounts {
		l.report.Balances = append(l.report.Balances, account.Balance)
	}
}

// awaitFull waits for a new block in which a lane is full.
func (w *world) awaitFull(lane Lane) {
	tip := w.headers.tip().Height
	w.awaitRecord("a block full of "+lane.String(), tip+timeout, func(r *record) bool {
		return slices.ContainsFunc(r.blocks, func(b Block) bool { return b.Height > tip && b.Full(lane) })
	})
}

// victimsPaid needs the lock.
func (r *record) victimsPaid() int {
	paid := map[int]bool{}
	for i := range r.blocks {
		for _, claim := range r.blocks[i].claims {
			paid[claim.victim] = true
		}
	}
	return len(paid)
}

func (l *lockout) conclude() {
	report := &l.report
	l.victims.running.Wait()
	report.Journeys = journeys(l.record.blocks, l.record.orphaned, l.victims.started, report.Reorg.Height)
	for _, err := range l.victims.errs {
		if err != nil {
			report.ToolErrors = append(report.ToolErrors, err)
		}
	}
	if report.Began == 0 {
		return
	}
	if report.Ended == 0 {
		report.Ended = l.record.height()
	}
	for _, block := range slices.Concat(l.record.orphaned, l.record.blocks) {
		madeByReorg := block.Fork > 0 && block.Height <= report.Reorg.Height
		if report.Began < block.Height && block.Height <= report.Ended && !madeByReorg {
			report.Siege = append(report.Siege, block)
		}
	}
	report.Posted = l.operator.posted(report.Siege)
	report.Reads = l.readers.counts()
	report.CallsToLiars = int(l.liars.calls.Load())
}
