package lanes

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	seed     = flag.Uint64("seed", 1, "the seed of the differential fuzzer")
	duration = flag.Duration("for", 0, "run it on every core for this long, and not for a fixed number of groups")
	ledger   = flag.String("ledger", "", "a file to which it adds a line with its counts")
)

// tally counts signatures, by what they were and by what judged them.
type tally map[string]int

// together returns what each of a method's ways says of a whole hashed group. Through verify a wrong
// refusal would go unseen, since each signature then gets its own verdict.
func (w *work) together(m *method, windows ...*window) (verdicts []bool) {
	if m.kernels == nil {
		return []bool{w.holdsOnLibraryCurve()}
	}
	for _, window := range windows {
		verdicts = append(verdicts, w.holdsInLanes(m, window))
	}
	return verdicts
}

// differential compares methods with the library, on groups that are all new.
type differential struct {
	*forge
	ours, theirs work
	tally        tally
}

// nextGroup returns cases with the library's verdicts. Most groups are wholly valid, where any slip in the
// arithmetic shows. Most others have a single forgery, since a second would hide a failure to see the first.
func (d *differential) nextGroup() (cases []signed, want []bool) {
	cases = d.valid(1 + d.IntN([]int{8, 8, 24, 24, 70, 70, 300, 300, 2100, 4200}[d.IntN(10)]))
	var spoiled []int
	switch kind := d.IntN(8); {
	case len(cases) > 300 && d.IntN(4) > 0:
	case kind == 0 && len(cases) > 1:
		spoiled = d.Perm(len(cases))[:2]
		d.offset(&cases[spoiled[0]], &cases[spoiled[1]])
	case kind < 4:
		spoiled = []int{d.IntN(len(cases))}
		if kind == 1 {
			spoiled = d.Perm(len(cases))[:1+d.IntN(min(len(cases), 200))]
		}
		for _, i := range spoiled {
			d.spoil(&cases[i])
		}
	}
	// The library judges the spoiled ones alone, and the others together, which costs a third as much.
	var others []signed
	for i := range cases {
		if !slices.Contains(spoiled, i) {
			others = append(others, cases[i])
		}
	}
	want = d.theirs.load(others).libraryVerify()
	for _, i := range slices.Sorted(slices.Values(spoiled)) {
		want = slices.Insert(want, i, cases[i].libraryVerdict())
	}
	return cases, want
}

func (d *differential) compareGroup() error {
	cases, want := d.nextGroup()
	allValid := !slices.Contains(want, false)
	for rank, m := range methods[:len(methods)-1] {
		// Each method is some three times slower than the one before, and gets a fifth as many groups.
		if rank > 0 && d.IntN(5) > 0 {
			break
		}
		w := d.ours.load(cases)
		w.hash(m)
		window := windowFor(len(cases))
		if d.IntN(8) == 0 {
			window = windows[d.IntN(len(windows))]
		}
		if holds := w.together(m, window)[0]; holds != allValid {
			return fmt.Errorf("%s says %v of %d signatures together, with %d-bit digits", m.name, holds, len(cases), window.bits)
		}
		d.tally[m.name] += len(cases)
		if allValid && len(cases) > 2*width {
			continue
		}
		way := "_each"
		verify := w.verifyEachInLanes
		if m.kernels == nil || len(cases) >= parts*m.leastPart && d.IntN(2) == 0 {
			way = "_search"
			verify = w.search
		}
		for i, valid := range verify(m) {
			if valid != want[i] {
				return fmt.Errorf("%s says %v of %x", m.name, valid, cases[i])
			}
		}
		d.tally[m.name+way] += len(cases)
	}
	d.tally["groups"]++
	d.tally["small_order"] = d.small
	d.tally["mixed_order"] = d.mixed
	if !allValid {
		d.tally["forged_groups"]++
	}
	d.tally["signatures"] += len(cases)
	d.tally["forgeries"] += len(slices.DeleteFunc(want, func(valid bool) bool { return valid }))
	return nil
}

func TestDifferential(t *testing.T) {
	const fixedGroups = 150
	streams := 1
	if *duration > 0 {
		streams = runtime.GOMAXPROCS(0)
	}
	start := time.Now()
	tallies := make([]tally, streams)
	var running sync.WaitGroup
	for stream := range tallies {
		tallies[stream] = tally{}
		running.Go(func() {
			d := differential{forge: newForge(*seed, uint64(stream)), tally: tallies[stream]}
			for group := 0; time.Since(start) < *duration || *duration == 0 && group < fixedGroups; group++ {
				if err := d.compareGroup(); err != nil {
					t.Errorf("seed %d, stream %d, group %d: %v", *seed, stream, group, err)
					return
				}
			}
		})
	}
	running.Wait()

	total := tally{}
	for _, part := range tallies {
		for name, count := range part {
			total[name] += count
		}
	}
	line := fmt.Sprintf("seed=%d agreed=%v", *seed, !t.Failed())
	for _, name := range slices.Sorted(maps.Keys(total)) {
		line += fmt.Sprintf(" %s=%d", name, total[name])
	}
	t.Log(line)
	if *duration == 0 && (total["forgeries"] == 0 || total[portable.name] == 0) {
		t.Error("there was no forgery, or some method had no turn")
	}
	if *ledger != "" {
		file := must(os.OpenFile(*ledger, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644))
		defer file.Close()
		must(fmt.Fprintln(file, line))
	}
}

// FuzzVerify lets Go's fuzzer choose every byte of one case, and its place among valid ones.
func FuzzVerify(f *testing.F) {
	company := newForge(1, 0).valid(11)
	f.Add(company[0].key[:], company[0].message, company[0].signature[:], uint8(3))
	f.Add(smallOrders[3].written[:], []byte("fare"), smallOrders[9].written[:], uint8(8))
	f.Fuzz(func(t *testing.T, key, message, signature []byte, place uint8) {
		c := signed{message: message}
		copy(c.key[:], key)
		copy(c.signature[:], signature)
		cases, want := among(company, int(place), c, c.libraryVerdict())
		checkEveryWay(t, new(work), cases, want)
	})
}
