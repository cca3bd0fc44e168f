package account

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// plainGaps holds the gaps among the plain nonces of a page. Each request that a full mempool turns away leaves one, so
// they are what grows in a flood. Packed, one takes about 2 bytes and not 16 (journal/decisions/262).
//
// Invariant: an account is in narrow if it has from 1 to wideWindow-1 gaps, and in wide if it has more.
type plainGaps struct {
	narrow map[protocol.AccountIndex]string // their count, and the distances between their edges from 0 up
	wide   gapLists
}

func (g *plainGaps) clone() plainGaps {
	return plainGaps{narrow: maps.Clone(g.narrow), wide: gapLists{gaps: maps.Clone(g.wide.gaps)}}
}

// isEmpty is true of nearly every page, and is quicker to ask than a map.
func (g *plainGaps) isEmpty() bool { return g.narrow == nil && g.wide.gaps == nil }

func (g *plainGaps) count(i protocol.AccountIndex) int {
	if g.isEmpty() {
		return 0
	}
	if record := g.narrow[i]; record != "" {
		return int(record[0])
	}
	return len(g.wide.gaps[i])
}

// get unpacks into the memory of scratch, if that has room. Wide gaps are returned
// as they are: the caller must not change them, and the next write may.
func (g *plainGaps) get(i protocol.AccountIndex, scratch []protocol.Gap) []protocol.Gap {
	if g.isEmpty() {
		return nil
	}
	record := g.narrow[i]
	if record == "" {
		return g.wide.gaps[i]
	}
	gaps := scratch[:0]
	var edge protocol.Nonce
	for rest := []byte(record[1:]); len(rest) > 0; {
		used, usedSize := binary.Uvarint(rest)
		unused, unusedSize := binary.Uvarint(rest[usedSize:])
		rest = rest[usedSize+unusedSize:]
		from := edge + protocol.Nonce(used)
		edge = from + protocol.Nonce(unused)
		gaps = append(gaps, protocol.Gap{From: from, To: edge})
	}
	return gaps
}

// set stores a copy of some gaps.
func (g *plainGaps) set(i protocol.AccountIndex, gaps []protocol.Gap) {
	if len(gaps) == 0 || len(gaps) >= wideWindow {
		delete(g.narrow, i)
		g.wide.set(i, append([]protocol.Gap(nil), gaps...))
		return
	}
	record := append(make([]byte, 0, maxRecord), byte(len(gaps)))
	var edge protocol.Nonce
	for _, gap := range gaps {
		record = binary.AppendUvarint(binary.AppendUvarint(record, uint64(gap.From-edge)), uint64(gap.To-gap.From))
		edge = gap.To
	}
	if g.narrow == nil {
		g.narrow = map[protocol.AccountIndex]string{}
	}
	g.narrow[i] = string(record)
	g.wide.set(i, nil)
}

// use takes an unused nonce from the window of account i, whose Next is given, and returns its new Next.
func (g *plainGaps) use(i protocol.AccountIndex, next, nonce protocol.Nonce, width int) protocol.Nonce {
	if nonce == next {
		return next + 1
	}
	if g.count(i) < wideWindow {
		var scratch gapScratch
		window := protocol.Nonces{Next: next, Gaps: g.get(i, scratch[:])}
		window.SpendInPlace(nonce)
		g.set(i, narrowInPlace(window.Gaps, width))
		return window.Next
	}
	window := protocol.Nonces{Next: next, Gaps: g.wide.edit(i)}
	window.SpendInPlace(nonce)
	if gaps := narrowInPlace(window.Gaps, width); len(gaps) < wideWindow {
		g.set(i, gaps)
	} else {
		g.wide.set(i, gaps)
	}
	return window.Next
}

// write is as for a gapLists that has them all.
func (g *plainGaps) write(w *codec.Writer) {
	accounts := slices.AppendSeq(slices.Collect(maps.Keys(g.narrow)), maps.Keys(g.wide.gaps))
	slices.Sort(accounts)
	w.Len(len(accounts))
	var scratch gapScratch
	for _, i := range accounts {
		w.Uint(uint64(i))
		writeGaps(w, g.get(i, scratch[:]))
	}
}

func (g *plainGaps) read(r *codec.Reader) {
	var gaps []protocol.Gap
	for range r.Each {
		i := protocol.AccountIndex(r.Uint())
		gaps = readGaps(r, gaps[:0])
		g.set(i, gaps)
	}
}
