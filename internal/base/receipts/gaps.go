package receipts

import "slices"

// maxGaps bounds a table's memory, and keeps its note within one sector of the disk.
const maxGaps = 24

// Range is the records from From up to To, which is not among them.
type Range struct{ From, To uint64 }

// Len returns how many records there are in r.
func (r Range) Len() uint64 { return r.To - min(r.From, r.To) }

func (r Range) overlaps(other Range) bool { return max(r.From, other.From) < min(r.To, other.To) }

// gaps is a set of records, which may grow by more than it is given but never shrinks by more.
// Its methods return a new set.
//
// Invariant: the ranges ascend, none is empty or touches the next, and there are at most maxGaps.
type gaps []Range

func (g gaps) with(added Range) gaps {
	if added.Len() == 0 {
		return g
	}
	var below, above gaps
	for _, gap := range g {
		switch {
		case gap.To < added.From:
			below = append(below, gap)
		case gap.From > added.To:
			above = append(above, gap)
		default:
			added = Range{min(gap.From, added.From), max(gap.To, added.To)}
		}
	}
	return slices.Concat(below, gaps{added}, above).bounded()
}

func (g gaps) without(removed Range) gaps {
	var left gaps
	for _, gap := range g {
		if !gap.overlaps(removed) {
			left = append(left, gap)
			continue
		}
		if gap.From < removed.From {
			left = append(left, Range{gap.From, removed.From})
		}
		if removed.To < gap.To {
			left = append(left, Range{removed.To, gap.To})
		}
	}
	return left.bounded()
}

// bounded joins the two nearest ranges, if there is one too many.
func (g gaps) bounded() gaps {
	if len(g) <= maxGaps {
		return g
	}
	nearest := 1
	for i := 2; i < len(g); i++ {
		if g[i].From-g[i-1].To < g[nearest].From-g[nearest-1].To {
			nearest = i
		}
	}
	g[nearest-1].To = g[nearest].To
	return slices.Delete(g, nearest, nearest+1)
}
