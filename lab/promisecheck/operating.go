//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/protocol"
)

// These use the commands by which an operator or an auditor judges the system, and judge those.

// askVerdicts runs kestrel status --check throughout.
func (w *world) askVerdicts() {
	for sleep(w.loading, 500*time.Millisecond) {
		w.runCommand(w.living, time.Minute, Command{Name: "verdict"}, "status", "--check")
	}
}

// judgeVerdict judges what is beyond doubt: that nodes were dead throughout, or that all had been well for a while.
func (c *court) judgeVerdict(command *Command) {
	const healthy, failing = 0, 3
	const settling = 5 * time.Second
	var out struct {
		Problems []string `json:"problems"`
	}
	_ = json.Unmarshal([]byte(command.Output), &out) // they only describe a breach
	check := func(right bool, way string) {
		c.check(healthIsTrue, right, way, "%v ended with %d: %q %s", command.Span, command.Status, out.Problems, lazy(func() string { return c.during(command.Span) }))
	}
	dead := map[string]int{}
	for _, absence := range c.Absences {
		if absence.Start <= command.Start && command.End <= absence.End {
			dead[absence.Role]++
		}
	}
	switch {
	case dead["gateway"] == 2 || dead["base"] == 3:
		check(command.Status == failing, "it is not failing, with no gateway or no base node")
	case len(dead) > 0:
		check(command.Status != healthy, "it is healthy, with a dead node")
	}
	if lately := (Span{Start: command.Start - settling, End: command.End}); c.healthy(lately) && c.stalled(lately) == 0 {
		check(command.Status != failing, "it is failing, with no fault")
	}
}

// doctorings are changes to a block, each of which breaks a rule.
var doctorings = map[string]func(*protocol.Block){
	"parent":        func(b *protocol.Block) { b.Parent[0]++ },
	"locked":        func(b *protocol.Block) { b.Locked++ },
	"claimed":       func(b *protocol.Block) { b.Claimed++ },
	"queue":         func(b *protocol.Block) { b.Queue.Length++ },
	"batch":         func(b *protocol.Block) { b.Inbox.Batch.Number++ },
	"batch clock":   func(b *protocol.Block) { b.Inbox.BatchClock++ },
	"clock":         func(b *protocol.Block) { b.Inbox.Clock++ },
	"processed":     func(b *protocol.Block) { b.Inbox.Processed++ },
	"final height":  func(b *protocol.Block) { b.Settled.Height++ },
	"final batch":   func(b *protocol.Block) { b.Settled.Batch.Number++ },
	"final clock":   func(b *protocol.Block) { b.Settled.Clock++ },
	"position":      func(b *protocol.Block) { b.Settled.Position++ },
	"accounts":      func(b *protocol.Block) { b.Settled.Accounts++ },
	"state root":    func(b *protocol.Block) { b.Settled.StateRoot[0]++ },
	"burns":         func(b *protocol.Block) { b.Settled.Burns++ },
	"burn root":     func(b *protocol.Block) { b.Settled.BurnRoot[0]++ },
	"supply":        func(b *protocol.Block) { b.Settled.Supply++ },
	"burned":        func(b *protocol.Block) { b.Settled.Burned++ },
	"claim twice":   repeatTx(func(tx *protocol.Tx) bool { return tx.Claim != nil }),
	"deposit twice": repeatTx(func(tx *protocol.Tx) bool { return tx.Kind == protocol.KindDeposit }),
	// A transfer leaves no trace in the header, so only the rules can catch it.
	"transfer twice": repeatTx(func(tx *protocol.Tx) bool { return tx.Kind == protocol.KindTransfer }),
}

func repeatTx(which func(*protocol.Tx) bool) func(*protocol.Block) {
	return func(b *protocol.Block) {
		if i := slices.IndexFunc(b.Txs, which); i >= 0 {
			b.Txs = slices.Insert(b.Txs, i, b.Txs[i])
		}
	}
}

// replayDoctoredExports ends an export at the first block with a claim, and changes that block in each way.
// The hashes are made to fit. Each replay checks every signature, so a run under heavy load leaves this out.
func (w *world) replayDoctoredExports() {
	const heavyLoad = 4000
	if w.rate > heavyLoad || len(w.record.Archives["base:0"]) == 0 {
		return
	}
	frame := func(export, record []byte) []byte {
		return append(binary.BigEndian.AppendUint64(export, uint64(len(record))), record...)
	}
	decode := func(hash protocol.Hash) *protocol.Block {
		block, err := protocol.DecodeBlock(w.chain, w.record.Blocks[hash])
		must(err)
		return block
	}
	start := frame([]byte("kestrel export 1\n"), w.record.Genesis)
	replay := func(name string, last *protocol.Block) {
		hash := last.Hash()
		path := filepath.Join(w.dir, hash.String()+".export")
		must(os.WriteFile(path, frame(frame(frame(slices.Clone(start), last.Encode()), nil), hash[:]), 0o600))
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
		defer cancel()
		command := w.command(ctx, "replay", path, "--workers", "2")
		command.Env = append(command.Env, "KESTREL_DIR=") // with a cluster to compare, it would need no rule
		record := w.execute(command, Command{Name: name})
		w.note(func(r *Record) { r.Commands = append(r.Commands, record) })
		must(os.Remove(path))
	}
	for _, hash := range w.record.Archives["base:0"][1:] {
		if !slices.ContainsFunc(decode(hash).Txs, func(tx *protocol.Tx) bool { return tx.Claim != nil }) {
			start = frame(start, w.record.Blocks[hash])
			continue
		}
		replay("replay of the start", decode(hash))
		var replays errgroup.Group
		replays.SetLimit(3)
		for _, name := range slices.Sorted(maps.Keys(doctorings)) {
			block := decode(hash)
			doctorings[name](block)
			block.TxHash = protocol.TxHash(block.Txs)
			if block.Hash() != hash {
				replays.Go(func() error {
					replay(fmt.Sprintf("doctored (%s)", name), block)
					return nil
				})
			}
		}
		_ = replays.Wait() // the results are on record
		return
	}
}

// interruptExit kills a rider's exit at random moments. Each try has nothing of the last, as on another machine.
func (w *world) interruptExit(user *person, number int, arguments []string) {
	random := w.random(uint64(1000 + number))
	for try := range 2 + random.IntN(8) {
		limit := pick(random, []time.Duration{100 * time.Millisecond, w.blocks(10), w.blocks(80)})
		wallet := filepath.Join(w.dir, fmt.Sprintf("wallet-%d-%d", number, try))
		w.runCommand(w.living, time.Duration(1+random.Int64N(int64(limit))), Command{Name: "interrupted exit", Key: user.Key()},
			append(slices.Clone(arguments), "--wallet", wallet)...)
	}
}

// wasInterrupted reports whether an exit of this key was killed.
func (c *court) wasInterrupted(key protocol.Key) bool {
	return slices.ContainsFunc(c.Commands, func(command Command) bool {
		return strings.HasPrefix(command.Name, "interrupted") && command.Key == key && command.Status < 0
	})
}
