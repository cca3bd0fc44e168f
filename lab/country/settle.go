package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"

	"github.com/kestrel-transit/kestrel/internal/base/basepb"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/image"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Real deposits would take hours and 90 GB. So the snapshot is that of a chain of empty blocks, in whose first the
// genesis's first account has shared out its money. No node has that block, so others can join only by a checkpoint.

const (
	balance         protocol.Amount = 100_00
	accountsAtOnce                  = 1 << 20
	recordsInBucket                 = 64 // as in the bridge
)

func (c *country) settleIn(dir string) error {
	store, found, err := wal.Open(disk.Dir(dir), "base "+c.genesis.Chain.String(), 1, 1<<20)
	if err != nil {
		return fmt.Errorf("opening the base node's log: %w", err)
	}
	defer store.Close()
	if len(found.Entries) != 1 || found.Snapshot.Index > 0 {
		return errors.New("the base node has run already")
	}
	at := wire.Snapshot{Position: wire.Position{Term: 1, Index: 2}, Membership: found.Entries[0].Membership()}
	at.Membership.Index = 1
	return store.SaveSnapshot(at, c.writeSnapshot) // as it is: it says what it was writing
}

func (c *country) writeSnapshot(out io.Writer) error {
	if needed := balance * protocol.Amount(c.accounts); c.genesis.Balances[0] < needed {
		return fmt.Errorf("the first account needs %v", needed)
	}
	small := machine.NewInline(c.genesis, basefixture.NoArchive{}, slog.New(slog.DiscardHandler))
	for small.Fixed() == 0 {
		small.Apply(machine.MineOn(new(small.Bridge().Head()), 0))
	}
	var snapshot bytes.Buffer
	if err := cmp.Or(small.Err(), small.Snapshot()(&snapshot)); err != nil {
		return fmt.Errorf("making the empty blocks: %w", err)
	}
	checkpoint := settlement.Genesis(c.genesis)
	checkpoint.Height = 1
	engine := settlement.NewEngine(checkpoint, parallel.EveryCore())
	stored := image.New(engine, nil, image.Usual)
	front, back, found := bytes.Cut(snapshot.Bytes(), codec.Encode(stored.Whole().Write))
	if !found {
		return errors.New("the snapshot is not laid out as this program knows it")
	}
	for from := 0; from < c.accounts; from += accountsAtOnce {
		if err := c.open(engine, from, min(from+accountsAtOnce, c.accounts)); err != nil {
			return err
		}
	}
	settled := engine.Commit()
	capture := stored.Capture()
	if err := capture.Attach(out, nil); err != nil {
		return err // as it is: it says what it was storing
	}
	var reading error
	writing := codec.Write(out, func(w *codec.Writer) {
		w.Fixed(front)
		capture.Write(w)
		reading = codec.Decode(back, func(r *codec.Reader) { c.copyBack(r, w, &settled) })
	})
	return cmp.Or(reading, writing)
}

// open gives each account a past: two fares, with orders that were drawn at random.
func (c *country) open(engine *settlement.Engine, from, to int) error {
	keys, table := engine.State.Parts()
	encoded := make([]byte, (to-from)*protocol.KeySize)
	engine.Run.Chunks(to-from, account.PageSize, func(first, end int) {
		random := rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32d", from+first)))
		for n := first; n < end; n++ {
			key := (*protocol.Key)(encoded[n*protocol.KeySize:])
			if (from+n)%c.stride == 0 {
				_, signer := c.rider((from + n) / c.stride)
				*key = signer.Key()
			} else {
				key[0] = c.genesis.Keys[0][0]
				random.Read(key[1:])
			}
		}
	})
	keys.Reserve(c.accounts-from, engine.Run)
	if err := codec.Decode(encoded, func(r *codec.Reader) { keys.ReadKeys(r, uint64(to-from), engine.Run) }); err != nil {
		return fmt.Errorf("numbering the keys: %w", err)
	}
	had := table.Len()
	for range to - from {
		table.Credit(table.Open(), balance)
	}
	table.SetBalance(0, table.Balance(0)-balance*protocol.Amount(to-from))
	widths := c.genesis.Params.Fees.Widths(true)
	engine.Run.Chunks(table.Len(), account.PageSize, func(first, end int) {
		for i := max(first, had); i < end; i++ {
			for height := range protocol.Height(2) {
				table.Spend(protocol.AccountIndex(i), protocol.NewOrder(height, rand.Uint32()>>6).Try(0), 0, height, widths)
			}
		}
	})
	table.Pack(engine.Run)
	engine.Commit()
	return nil
}

// copyBack gives the last commitment its new root, and the bridge an empty record for each account, as a deposit leaves it.
func (c *country) copyBack(r *codec.Reader, w *codec.Writer, settled *protocol.Commitment) {
	var results basepb.Commitments
	r.Fail(versioned.Unmarshal(r.Bytes(), &results, 0))
	if !r.OK() {
		return
	}
	last := results.Commitments[len(results.Commitments)-1]
	last.Accounts = settled.Accounts
	last.StateRoot = settled.StateRoot[:]
	w.Bytes(versioned.Marshal(&results))
	w.Header(new(r.Header()))
	w.Uint(r.Uint() + uint64(c.accounts))
	riders := int(r.Uint())
	w.Len(riders + c.accounts)
	buckets := func(records int) int { return (records + recordsInBucket - 1) / recordsInBucket }
	for _, count := range []func(int) int{func(riders int) int { return buckets(buckets(riders)) }, buckets, buckets} {
		for range count(riders) {
			w.Bytes(r.Bytes())
		}
		w.Fixed(make([]byte, count(riders+c.accounts)-count(riders)))
	}
	r.CopyRest(w)
}
