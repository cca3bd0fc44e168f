package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

// stretch is what one machine did between two of its samples.
type stretch struct{ first, last sample }

func table(arguments []string, out io.Writer) error {
	flags := flag.NewFlagSet("table", flag.ExitOnError)
	from := flags.Float64("from", 0, "the Unix `time` at which the stretch begins")
	seconds := flags.Float64("seconds", math.Inf(1), "its length")
	each := flags.Bool("each", false, "a row for each machine, and not for each role")
	_ = flags.Parse(arguments) // it exits
	groups := map[string][]stretch{}
	for _, path := range flags.Args() {
		s, err := readStretch(path, *from, *from+*seconds)
		if err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
		group, _, _ := strings.Cut(s.last.Name, ":")
		if *each {
			group = s.last.Name
		}
		groups[group] = append(groups[group], s)
	}
	writeSteps(out, groups)
	writeMachines(out, groups)
	return nil
}

func readStretch(path string, from, to float64) (s stretch, err error) {
	file, err := os.Open(path)
	if err != nil {
		return s, fmt.Errorf("opening it: %w", err)
	}
	defer file.Close()
	for lines := json.NewDecoder(file); s.last.Unix < to; {
		var next sample
		if lines.Decode(&next) != nil { // a copy of a file that is being written may end in mid-line
			break
		}
		if next.Unix >= from && s.first.Unix == 0 {
			s.first = next
		}
		if next.Unix > to {
			break
		}
		s.last = next
	}
	if s.first.Unix == 0 || s.last.Unix <= s.first.Unix {
		return s, fmt.Errorf("it has fewer than two lines between %.0f and %.0f", from, to)
	}
	return s, nil
}

// writeSteps gives each step's times on all of a role's machines together, and then how their own 99th percentiles differ.
func writeSteps(out io.Writer, groups map[string][]stretch) {
	fmt.Fprintln(out, "| Where | Step, ms | p50 | p90 | p99 | p99 of the middle machine | of the one at 90% | of the last | which is |")
	fmt.Fprintln(out, strings.Repeat("| --- ", 9)+"|")
	type machine struct {
		name string
		p99  float64
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		together := map[string]histogram{}
		machines := map[string][]machine{}
		for _, s := range groups[group] {
			for step, last := range s.last.Steps {
				if own := last.plus(s.first.Steps[step], -1); own.count() > 0 {
					together[step] = own.plus(together[step], 1)
					machines[step] = append(machines[step], machine{s.last.Name, own.ms(0.99)})
				}
			}
		}
		for _, step := range slices.Sorted(maps.Keys(together)) {
			all := together[step]
			ranked := slices.SortedFunc(slices.Values(machines[step]), func(a, b machine) int { return cmp.Compare(a.p99, b.p99) })
			at := func(share float64) machine { return ranked[int(math.Ceil(share*float64(len(ranked))))-1] }
			fmt.Fprintf(out, "| %s | %s | %.2f | %.2f | %.2f | %.2f | %.2f | %.2f | %s |\n",
				group, step, all.ms(0.5), all.ms(0.9), all.ms(0.99), at(0.5).p99, at(0.9).p99, at(1).p99, at(1).name)
		}
	}
}

func writeMachines(out io.Writer, groups map[string][]stretch) {
	fmt.Fprintln(out, "\n| Machines | Cores | Computing, % | Kernel | Disk wait | Taken by the host | Idle | Disk busy, % | MB/s written | sent | Packets dropped | Most GB |")
	fmt.Fprintln(out, strings.Repeat("| --- ", 12)+"|")
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		grew := func(counter func(sample) float64) (sum float64) {
			for _, s := range groups[group] {
				sum += counter(s.last) - counter(s.first)
			}
			return sum
		}
		seconds := grew(func(s sample) float64 { return s.Unix })
		coreSeconds := grew(func(s sample) float64 { return s.User + s.Kernel + s.DiskWait + s.Stolen + s.Idle })
		fmt.Fprintf(out, "| %s | %d × %d |", group, len(groups[group]), groups[group][0].last.Cores)
		for _, column := range []float64{
			100 * grew(func(s sample) float64 { return s.User }) / coreSeconds,
			100 * grew(func(s sample) float64 { return s.Kernel }) / coreSeconds,
			100 * grew(func(s sample) float64 { return s.DiskWait }) / coreSeconds,
			100 * grew(func(s sample) float64 { return s.Stolen }) / coreSeconds,
			100 * grew(func(s sample) float64 { return s.Idle }) / coreSeconds,
			100 * grew(func(s sample) float64 { return s.DiskBusy }) / seconds,
			grew(func(s sample) float64 { return s.Written }) / seconds / 1e6,
			grew(func(s sample) float64 { return s.Sent }) / seconds / 1e6,
			grew(func(s sample) float64 { return s.Dropped }),
			slices.MaxFunc(groups[group], func(a, b stretch) int { return cmp.Compare(a.last.Memory, b.last.Memory) }).last.Memory / 1e9,
		} {
			fmt.Fprintf(out, " %.0f |", column)
		}
		fmt.Fprintln(out)
	}
}

// plus returns h with so many times the counts of another, which has the same bounds or is empty.
func (h histogram) plus(other histogram, times float64) histogram {
	h.Counts = slices.Clone(h.Counts)
	for i, count := range other.Counts {
		h.Counts[i] += times * count
	}
	return h
}

func (h histogram) count() float64 { return h.Counts[len(h.Counts)-1] }

// ms returns a quantile, as though each bucket's times were spread evenly over it.
func (h histogram) ms(quantile float64) float64 {
	rank := quantile * h.count()
	var low, below float64
	for i, high := range h.Bounds {
		if h.Counts[i] >= rank {
			return 1000 * (low + (high-low)*(rank-below)/(h.Counts[i]-below))
		}
		low = high
		below = h.Counts[i]
	}
	return math.Inf(1)
}
