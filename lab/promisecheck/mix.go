//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

func namesOf(kinds []faultKind) (names []string) {
	for _, kind := range kinds {
		names = append(names, kind.name)
	}
	return slices.Compact(names)
}

// mix is the faults to draw from, each as often as its weight.
type mix struct {
	kinds  []faultKind
	single bool
	opened map[string]int // the rounds that each kind has begun because it had not come
}

// sets are the names that stand for several faults.
var sets = map[string]func(faultKind) bool{
	"none":        func(faultKind) bool { return false },
	"single":      func(k faultKind) bool { return k.name == "kill" || k.name == "pause" || k.name == "isolate" },
	"sites":       func(k faultKind) bool { return k.name == siteFault },
	"all":         func(k faultKind) bool { return !k.byName },
	"usual":       func(k faultKind) bool { return !k.dire && !k.byName },
	"lone":        func(k faultKind) bool { return k.lone && !k.dire && !k.byName },
	"overlapping": func(k faultKind) bool { return !k.lone },
}

func parseMix(text string) (*mix, error) {
	m := &mix{single: text == "single" || text == "sites", opened: map[string]int{}}
	for name := range strings.SplitSeq(text, ",") {
		name = strings.TrimSpace(name)
		wanted := sets[name]
		if wanted == nil {
			wanted = func(kind faultKind) bool { return kind.name == name }
			if !slices.ContainsFunc(faultKinds, wanted) {
				return nil, fmt.Errorf("there is no fault %q", name)
			}
		}
		for _, kind := range faultKinds {
			if wanted(kind) {
				m.kinds = append(m.kinds, slices.Repeat([]faultKind{kind}, kind.weight)...)
			}
		}
	}
	return m, nil
}

func (m *mix) has(name string) bool {
	return slices.ContainsFunc(m.kinds, func(kind faultKind) bool { return kind.name == name })
}

// mostOpenings bounds the rounds that a fault begins in vain. Some do nothing unless they find the cluster as they need it.
const mostOpenings = 3

// owed returns the kinds that have not come and may begin another round. Small ones often come with others, so they wait for the rest.
func (m *mix) owed(came []Fault) []faultKind {
	isSmall := func(kind faultKind) bool { return !kind.large && !kind.lone }
	owed := slices.DeleteFunc(slices.Clone(m.kinds), func(kind faultKind) bool {
		return hasCome(came, kind.name) || m.opened[kind.name] == mostOpenings
	})
	if rest := slices.DeleteFunc(slices.Clone(owed), isSmall); len(rest) > 0 {
		return rest
	}
	return owed
}

func hasCome(came []Fault, name string) bool {
	return slices.ContainsFunc(came, func(fault Fault) bool { return fault.Name == name })
}

// draw returns the faults of a round, which begins with one that is owed, if any is. Lone faults take long, so in a mix of nothing else they go in turn.
func (m *mix) draw(random *rand.Rand, round int, owed []faultKind) (kinds []faultKind) {
	if len(m.kinds) == 0 {
		return nil
	}
	var first faultKind
	switch {
	case len(owed) > 0:
		first = pick(random, owed)
		m.opened[first.name]++
	case m.inTurn():
		first = m.kinds[round%len(m.kinds)]
	default:
		first = pick(random, m.kinds)
	}
	kinds = append(kinds, first)
	if m.single || first.lone {
		return kinds
	}
	largeTaken := first.large
	for range 1 + random.IntN(6) {
		if kind := pick(random, m.kinds); !kind.lone && (!kind.large || !largeTaken) {
			largeTaken = largeTaken || kind.large
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// inTurn reports whether the faults are all lone, and so each gets a round.
func (m *mix) inTurn() bool {
	return !slices.ContainsFunc(m.kinds, func(kind faultKind) bool { return !kind.lone })
}
