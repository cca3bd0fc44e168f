package bench

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-transit/kestrel/internal/deploy"
)

// Summary returns the report in a form for people.
func (r *Report) Summary() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(label, format string, args ...any) { fmt.Fprintf(table, label+"\t"+format+"\n", args...) }

	row("workload", "%s", r.Name)
	row("machine", "%d cores; IFMA: %t; standby lines: %t", r.Machine.Cores, r.Machine.IFMA, r.Standby)
	row("rows", "%d at %.0f/s, of which %d took effect and are final (%.0f/s)", r.Rows, r.Offered, r.Applied, r.Final)
	row("wait, ms", "p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f; p99 of the worst 5 s %.2f", r.Wait.P50, r.Wait.P99, r.Wait.P999, r.Wait.Max, r.Worst5sP99)
	row("  sent late by", "p50 %.2f, p99 %.2f, max %.2f", r.Late.P50, r.Late.P99, r.Late.Max)
	baseline := func(label string, f Baseline) {
		if f.Samples > 0 {
			row("  baseline: "+label, "p50 %.2f, p99 %.2f, in %d tries", f.P50, f.P99, f.Samples)
		}
	}
	baseline("echo", r.Baselines.Echo)
	baseline("append, sync", r.Baselines.Append)
	baseline("overwrite, sync", r.Baselines.Overwrite)
	if r.Unjudged > 0 {
		row("  for ever", "%d payments were neither confirmed nor declined", r.Unjudged)
	}
	if because := r.NotFinalBecause; r.ConfirmedNotFinal > 0 {
		row("not final", "%d confirmed: %d reported dropped, %d on lost disks, %d with an operator that is gone, %d vanished",
			r.ConfirmedNotFinal, because.Dropped, because.DisksLost, because.OperatorGone, because.Vanished)
	}
	if r.Float != nil {
		row("float", "%v at the end, having covered %d payments", *r.Float, r.Covered)
	}
	row("block gap, ms", "p50 %.0f, p99 %.0f, max %.0f", r.BlockP50, r.BlockP99, r.BlockMax)
	row("lag, blocks", "tap to batch p99 %d; settlement max %d, growing %+.1f; followers max %d, growing %+.1f; level: %t",
		r.PostLagP99, r.SettlementLag.Max, r.SettlementLag.Growth, r.FollowerLag.Max, r.FollowerLag.Growth, r.LagsLevel)
	row("posted", "%.1f bytes a payment", r.BytesPerPayment)
	row("bridge", "%v locked, %v claimed", r.Locked, r.Claimed)
	for _, role := range slices.Concat(deploy.Roles, []string{generatorRole}) {
		if cpu, measured := r.CPU[role]; measured {
			row(role, "%.1f CPU s, %.1f µs a payment, at most %.0f MiB a process", cpu, r.CPUPerPayment[role], r.PeakRSS[role])
		}
	}
	if len(r.WrittenPerPayment) > 0 {
		row("all servers", "%.1f µs, %.0f bytes written and %.0f bytes of memory a payment", ofServers(r.CPUPerPayment), ofServers(r.WrittenPerPayment), ofServers(r.MemoryPerPayment))
	}
	if steady := ofServers(r.SteadyCPU); steady > 0 {
		row("  once steady", "%.1f µs a row", steady)
	}
	_ = table.Flush() // a strings.Builder takes everything

	if r.OK {
		fmt.Fprintf(&text, "ok: P1-P9 and P11 held, and %d nodes agree with the replay at height %d", len(r.StateRoots), r.StateHeight)
		return text.String()
	}
	return text.String() + "NOT OK:\n  " + strings.Join(r.Violations, "\n  ")
}

func ofServers(byRole map[string]float64) (sum float64) {
	for _, role := range deploy.Roles {
		sum += byRole[role]
	}
	return sum
}
