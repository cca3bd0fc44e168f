package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// One machine cannot offer three times what a cluster on that machine can take. So
// the overload is of a tenth of the city, whose ten nodes have to share two cores.
const (
	overloadCity  = 0.1
	overloadCores = 2
	floodRate     = 45_000 // payments a second, at any scale: a smaller flood is a shorter one
	calmRate      = 500
	leastCalmRate = 20

	// floodTime outlasts finality, so that settlement and the followers' checkpoints compete too.
	floodTime = 4 * time.Minute
	// riderTimeout is how long a rider stands at the gate. Were it for ever, the
	// flood would go on in the gates' retries long after it had ended.
	riderTimeout = 3 * time.Second

	// A gateway keeps nothing. The others keep what was confirmed, until it is final.
	gatewayMemoryMiB, nodeMemoryMiB = 256, 2048
)

// overload offers a whole cluster far more than it can take.
type overload struct {
	Config
	begin, end, over time.Duration // of the flood, and of all rows
	shed             int           // answers of busy, by the gateways' own count
}

func overloadScript(c Config) *script {
	town := c
	cores := c.scaled(overloadCores)
	calm := max(c.scaled(calmRate), leastCalmRate)
	town.Scale = max(c.Scale*overloadCity, 10*MinScale)
	o := &overload{Config: c, begin: max(c.blocks(5), time.Second)}
	o.end = o.begin + max(time.Duration(c.Scale*float64(floodTime)), 2*time.Second)
	o.over = o.end + riderTimeout + max(c.blocks(15), 5*time.Second)
	return &script{
		story: fmt.Sprintf("The whole cluster is confined to %d of the machine's cores. For %v riders tap %s times a second, and each gives up after %v. "+
			"Before and after, they tap %s times a second.", cores, o.end-o.begin, commas(floodRate), riderTimeout, commas(calm)),
		spec:       town.city(protocol.DefaultDeadline),
		events:     merged(town.faresAt(calm, 0, o.over), town.faresAt(floodRate-calm, o.begin, o.end)),
		cores:      cores,
		tapTimeout: riderTimeout,
		direct:     o.direct,
		judge:      o.judge,
	}
}

func (o *overload) direct(ctx context.Context, s *stage) error {
	if err := s.await(ctx, "the last answer", s.answered(o.over)); err != nil {
		return err
	}
	for _, address := range s.File.Gateways {
		busy, err := s.metric(ctx, deploy.Gateway, address, `kestrel_gateway_failures_total{code="busy"}`)
		if err != nil {
			return err
		}
		o.shed += busy
	}
	return s.finish(ctx)
}

// tally is what became of the taps that were due in some span.
type tally struct{ sent, confirmed, turnedAway, unknown, refused int }

func tallyOf(h *audit.History, from, to time.Duration) (t tally) {
	for _, answer := range h.Answers[firstRowAt(h.Rows, from):firstRowAt(h.Rows, to)] {
		t.sent++
		switch {
		case answer.Reply == audit.Confirmed:
			t.confirmed++
		case answer.Reply != audit.Refused:
			t.unknown++
		case h.Code(answer.Reason).Class() == protocol.TryAgain:
			t.turnedAway++
		default:
			t.refused++
		}
	}
	return t
}

func (o *overload) judge(out *outcome) {
	h := out.History
	seconds := (o.end - o.begin).Seconds()
	relief := o.end + riderTimeout // the flood's last rider has left
	flood := tallyOf(h, o.begin, o.end)
	after := tallyOf(h, relief, o.over)
	out.promise(exactly("Confirmed payments that did not become final", 0, out.Report.ConfirmedNotFinal))
	out.promise(exactly("Payments that were refused outright, and not told to try again", 0, tallyOf(h, 0, o.over).refused))
	out.promise(atLeast("Taps confirmed after the flood", 1, after.confirmed))
	out.happened(atLeast("Answers of busy", 1, o.shed))
	out.happened(atLeast("Taps of the flood that were not confirmed", 1, flood.sent-flood.confirmed))

	rate := int(float64(flood.confirmed) / seconds)
	out.speed(atLeast("Taps offered each second, against three times those confirmed", 3*rate, floodRate))
	out.speed(atLeast("Confirmed each second in the flood's worst 10 s, against a quarter of its mean", rate/4, o.worstRate(h)))
	out.figure("Taps of the flood that were confirmed", commas(flood.confirmed))
	out.figure("Told to try again, with no effect", commas(flood.turnedAway))
	out.figure("Of unknown outcome when the rider left", commas(flood.unknown))
	out.speed(exactly("Taps not confirmed once the flood's last rider had left", 0, after.sent-after.confirmed))
	out.figure("p99 in the next 5 s", fmt.Sprintf("%.1f ms", out.p99(relief, relief+5*time.Second)))
	for _, role := range deploy.Roles {
		limit := nodeMemoryMiB
		peak := int(out.Report.PeakRSS[role])
		if role == deploy.Gateway {
			limit = gatewayMemoryMiB
		}
		out.speed("The most memory in one "+role+" process", fmt.Sprintf("at most %s MiB", commas(limit)), commas(peak)+" MiB", peak <= limit)
	}
	out.figure("The longest time between blocks", fmt.Sprintf("%.0f ms", out.Report.BlockMax))
}

// worstRate would show a collapse: a cluster that works flat out, and answers everyone too late.
func (o *overload) worstRate(h *audit.History) int {
	window := min(10*time.Second, o.end-o.begin)
	var rates []int
	for from := o.begin; from+window <= o.end; from += time.Second {
		rates = append(rates, int(float64(tallyOf(h, from, from+window).confirmed)/window.Seconds()))
	}
	return slices.Min(rates)
}
