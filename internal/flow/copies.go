package flow

import (
	"cmp"
	"slices"
)

// tapCopy is a copy of a tap that a line has been sent, and has not answered.
type tapCopy struct {
	tap  *Tap
	line *Line
	tag  uint64
}

// copies are those of one tap, or of one line. Their tags ascend.
type copies []tapCopy

// tagOn returns the tag of a tap's copy on a line, or 0.
func (all copies) tagOn(l *Line) uint64 {
	for _, c := range all {
		if c.line == l {
			return c.tag
		}
	}
	return 0
}

// tapWith returns the tap whose copy has a tag, or nil.
func (all copies) tapWith(tag uint64) *Tap {
	if i, found := all.search(tag); found {
		return all[i].tap
	}
	return nil
}

func (all copies) search(tag uint64) (int, bool) {
	return slices.BinarySearchFunc(all, tag, func(c tapCopy, tag uint64) int { return cmp.Compare(c.tag, tag) })
}

// without removes a copy that is there. It moves the shorter side, so a backlog drains in linear time from either end.
func (all copies) without(tag uint64) copies {
	i, _ := all.search(tag)
	if i+1 >= len(all)/2 {
		return slices.Delete(all, i, i+1)
	}
	copy(all[1:], all[:i])
	clear(all[:1])
	return all[1:]
}
