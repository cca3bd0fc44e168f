//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// keptBlocks is the least that a base node may keep. The first follower keeps as many, and the second all.
	keptBlocks = deadline + 2*protocol.FinalityDepth
	// segmentBlocks is how many blocks a base node moves at once.
	segmentBlocks protocol.Height = 1024
	// firstPrune is the height at which the first segment may go.
	firstPrune = segmentBlocks + keptBlocks + protocol.MaxReorgDepth
)

func (w *world) archiveDirs() []string {
	return []string{filepath.Join(w.dir, "archive-a"), filepath.Join(w.dir, "archive-b")}
}

func (w *world) setUpPruning() {
	w.record.Title += ", with pruning"
	keep := []string{"--keep", w.blocks(int(keptBlocks)).String()}
	for _, dir := range w.archiveDirs() {
		must(os.Mkdir(dir, 0o755))
		for _, m := range w.base {
			m.flags = append(m.flags, "--archive", dir)
		}
	}
	for _, m := range slices.Concat(w.base, w.followers[:1]) {
		m.flags = append(m.flags, keep...)
		w.record.Pruners = append(w.record.Pruners, m.name)
	}
}

// awaitsPruning reports whether the faults must go on because some base node has pruned nothing yet.
// A node prunes only below a snapshot, so one that writes few is not waited for beyond another segment.
func (w *world) awaitsPruning() bool {
	return w.prune && w.tip() < firstPrune+segmentBlocks && slices.ContainsFunc(w.base, func(m *machine) bool {
		ctx, cancel := context.WithTimeout(w.living, patience)
		defer cancel()
		_, err := w.newBase(addresses(m)).Receipts(ctx, 0)
		return protocol.CodeOf(err) != protocol.Pruned
	})
}

// prunable returns the height below which a base node may have moved its blocks away.
func prunable(tip protocol.Height) protocol.Height {
	return tip.Minus(keptBlocks+protocol.MaxReorgDepth) / segmentBlocks * segmentBlocks
}

// auditEachReceipt asks for receipts one at a time, since a call that has any which is pruned gives none.
func (w *world) auditEachReceipt(m *machine, positions []protocol.Position) {
	base := w.newBase(addresses(m))
	for _, position := range positions {
		read := Read{Kind: "receipt", Node: m.name, Number: uint64(position), Answer: "missing"}
		start := w.now()
		ctx, cancel := context.WithTimeout(w.living, auditPatience)
		receipts, err := base.Receipts(ctx, position)
		cancel()
		if err == nil {
			read.describeReceipt(&receipts[0])
		} else if protocol.CodeOf(err) == protocol.Pruned {
			read.Answer = string(protocol.Pruned)
		}
		w.keepRead(read, start)
		if read.Answer == "missing" {
			return // one breaks the promise, and each may take all of the patience
		}
	}
}

// mayBePruned reports whether base nodes may by some time have moved away the block that holds a receipt's request.
func (c *court) mayBePruned(r *receipt, by time.Duration) bool {
	held := r.height
	if r.entry != nil {
		held = r.entry.height
	}
	return len(c.Pruners) > 0 && held < prunable(min(c.tips.ceiling(by).Height, c.final.header.Height))
}

// readFromEachArchive asks a base node for the first segment while all archives but one are away.
func (w *world) readFromEachArchive() {
	for i, away := range w.archiveDirs() {
		must(os.Rename(away, away+".away"))
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		start := w.now()
		hashes := w.downloadChain(ctx, w.base[i], min(w.tip(), segmentBlocks-1))
		cancel()
		w.say("one archive gave %d blocks in %.1fs", len(hashes), (w.now() - start).Seconds())
		w.record.Copies = append(w.record.Copies, hashes)
		must(os.Rename(away+".away", away))
	}
}

// judgePruned judges an answer of pruned, which must be about something older than its node keeps.
func (c *court) judgePruned(read *Read) {
	tip := min(c.tips.ceiling(read.End).Height, c.final.header.Height)
	prunes := slices.Contains(c.Pruners, read.Node)
	text := fmt.Sprintf("%v %s, asked for %s %s by block %d", read.Span, read.Node, read.Kind, read.subject(), tip)
	if !read.ofFollower() {
		old := read.Kind == "receipt" && int(read.Number) < len(c.final.receipts) && c.mayBePruned(c.final.receipts[read.Number], read.End)
		c.check(prunedBlocksAreKept, prunes && old, "a base node says pruned of a "+read.Kind+" that it must have", "%s", text)
		return
	}
	floor := tip.Minus(keptBlocks + protocol.FinalityDepth)
	old := floor > 0
	switch read.Kind {
	case "status":
		old = protocol.Height(read.Number) <= floor && !slices.ContainsFunc(c.final.receiptsOf(read.ID), func(r *receipt) bool {
			return r.failure == "" && protocol.Height(read.Number) < r.height && r.height+protocol.MaxReorgDepth <= read.To
		})
	case "statement", "history", "payments":
	default:
		old = false
	}
	c.check(prunedFollowerIsTrue, prunes && old, "a follower says pruned of a "+read.Kind+" that it must have", "%s", text)
}

func (c *court) judgePruning() {
	pruned := map[string]int{}
	for i := range c.Reads {
		if read := &c.Reads[i]; read.Answer == string(protocol.Pruned) {
			c.judgePruned(read)
			role, _, _ := strings.Cut(read.Node, ":")
			pruned[role]++
		}
	}
	for i, hashes := range c.Copies {
		whole := slices.Equal(hashes, c.final.hashes[:min(len(c.final.hashes), int(segmentBlocks))])
		c.check(prunedBlocksAreKept, whole, "one archive alone does not give the blocks", "without archive %d, a node gave %d", i, len(hashes))
	}
	if len(c.Pruners) > 0 {
		c.remark(prunedBlocksAreKept, "base nodes said pruned %d times", pruned["base"])
		c.remark(prunedFollowerIsTrue, "followers said pruned %d times", pruned["follower"])
	}
}
