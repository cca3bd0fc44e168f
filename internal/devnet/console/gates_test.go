package console

import (
	"maps"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheConsolesGatesAreAddedToEachListOnce(t *testing.T) {
	type gates = map[protocol.Key]string
	var listed gates
	all := withOwn(gates{{1}: "north"}, func() gates { return listed })
	for _, listed = range []gates{nil, {{2}: "east"}, {{3}: "west"}, {}, nil} {
		want := gates{{1}: "north"}
		maps.Copy(want, listed)
		if got := all(); !maps.Equal(got, want) {
			t.Errorf("it gives %v, want %v", got, want)
		}
		if copies := testing.AllocsPerRun(10, func() { all() }); copies > 0 {
			t.Errorf("a list that has not changed takes %v allocations", copies)
		}
	}
}
