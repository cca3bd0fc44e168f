package drill

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/bench/workload"
	"github.com/kestrel-transit/kestrel/internal/drill/chaos"
	"github.com/kestrel-transit/kestrel/protocol"
)

// leastChaosRate keeps a small run busy enough that every fault finds rows in flight.
const leastChaosRate = 400

// chaosScript leaves the faults to the workload, so that `kestrel bench` can play it again.
func chaosScript(c Config) *script {
	plan := chaos.Plan{
		Seed: c.Seed, Accounts: uint64(c.scaled(fullAccounts)), Gates: uint32(c.scaled(fullGates)),
		Rate: float64(max(leastChaosRate, c.scaled(fullRate))), BlockTime: c.BlockTime,
	}
	return &script{
		story: fmt.Sprintf("For %v, every kind of row arrives at %.0f a second, from riders who can run out of money. Meanwhile nodes of every role are "+
			"killed, paused, cut off, wiped and put back on old disks, the chain reorganizes and the operator censors, all at random and on top of each other.",
			plan.Duration(), plan.Rate),
		spec: plan.Spec(), events: plan.Events(), judge: judgeChaos,
		// Every few seconds, or a node that comes back would only ever replay the log.
		snapshotAfterBytes: int64(plan.Rate) * int64(protocol.RequestSize) * int64(1+c.Seed%8),
	}
}

func judgeChaos(o *outcome) {
	o.promise(exactly("Confirmations that vanished", 0, o.Report.NotFinalBecause.Vanished))
	o.promise(exactly("Confirmations that the operator was not there to post", 0, o.Report.NotFinalBecause.OperatorGone))
	o.happened(atLeast("Faults and repairs, counted by node", 10, len(o.Faults)))
	for _, kind := range []workload.Kind{workload.Pay, workload.Burn, workload.Deposit, workload.ForcePay, workload.ForceBurn, workload.Claim} {
		o.happened(atLeast(fmt.Sprintf("Rows of kind %v that took effect", kind), 1, o.count(kind, applied)))
	}
	o.figure("Confirmations reported as dropped", commas(o.Report.NotFinalBecause.Dropped))
	o.figure("Confirmations lost with all of the sequencer's disks", commas(o.Report.NotFinalBecause.DisksLost))
}
