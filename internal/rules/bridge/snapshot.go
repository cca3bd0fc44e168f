package bridge

import (
	"math"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// mandateMarker is more burns than were ever paid. In their place it says that the terms
// come first. So a bridge that has taken no appointment is written as protocol 3 wrote it.
const mandateMarker = math.MaxUint64

// version5Marker likewise says that the height of version 5 and the count of late blocks come first.
const version5Marker = mandateMarker - 1

// Write writes everything that the genesis does not already say, but for the nullifiers, as the first
// release did. Like the other ways to write a bridge, it counts as a Clone.
func (b *Bridge) Write(w *codec.Writer) {
	b.write(w, func(a *accounts) { a.writeListed(w, a.writeFunds) })
}

// WritePacked is Write for a node's own files and its Raft group only. Many cores can read it.
func (b *Bridge) WritePacked(w *codec.Writer) {
	b.write(w, func(a *accounts) { a.writeListed(w, a.writePackedFunds) })
}

// WriteRows is WritePacked in a few bytes for each account, which only programs that know version 5 can read.
// It leaves out the rollup accounts' keys, since the rollup's state after the same block has them.
func (b *Bridge) WriteRows(w *codec.Writer) {
	b.write(w, func(a *accounts) {
		w.Len(a.count)
		a.rows.write(w)
	})
}

func (b *Bridge) write(w *codec.Writer, writeAccounts func(packed *accounts)) {
	packed := b.over(b.rows.clone())
	packed.pack()
	w.Header(&b.head)
	writeAccounts(&packed)
	if b.mandate().Height > 0 {
		w.Uint(mandateMarker)
		writeTerms(w, b.terms)
	}
	if from := b.mandate().Version5From; from != protocol.Never {
		w.Uint(version5Marker)
		w.Uint(uint64(from))
		w.Uint(uint64(b.lateBlocks))
	}
	w.Uint(b.paidBurns)
	w.Len(len(b.marks))
	for _, m := range b.marks {
		w.Uint(uint64(m.height))
		w.QueueMark(m.queue)
		w.Uint(uint64(m.exits))
		w.Uint(uint64(m.locked))
	}
	w.Len(len(b.roots))
	for _, root := range b.roots {
		w.Uint(uint64(root.size))
		w.Fixed(root.root[:])
		w.Uint(uint64(root.since))
	}
}

// Read reads what Write wrote, given the nullifiers as they were then.
func Read(r *codec.Reader, genesis *account.Genesis, paid Nullifiers) *Bridge {
	return read(r, genesis, paid, func(a *accounts) { a.readListed(r, account.ReadTable) })
}

// ReadPacked reads what WritePacked wrote.
func ReadPacked(r *codec.Reader, genesis *account.Genesis, paid Nullifiers, run parallel.Runner) *Bridge {
	readFunds := func(r *codec.Reader) account.Table { return account.ReadPackedTable(r, run) }
	return read(r, genesis, paid, func(a *accounts) { a.readListed(r, readFunds) })
}

// ReadRows reads what WriteRows wrote, and takes over the keys that it left out.
func ReadRows(r *codec.Reader, genesis *account.Genesis, paid Nullifiers, opened account.Directory) *Bridge {
	return read(r, genesis, paid, func(a *accounts) {
		a.opened = opened
		a.count = int(r.Uint())
		a.rows.read(r, opened.Len())
	})
}

func read(r *codec.Reader, genesis *account.Genesis, paid Nullifiers, readAccounts func(*accounts)) *Bridge {
	b := &Bridge{
		params:   &genesis.Params,
		chain:    genesis.Chain,
		head:     r.Header(),
		terms:    []term{{Mandate: genesis.Mandate()}},
		accounts: newAccounts(genesis),
		paid:     paid,
	}
	readAccounts(&b.accounts)
	b.paidBurns = r.Uint()
	if b.paidBurns == mandateMarker {
		b.terms = readTerms(r, genesis.Mandate().Version5From)
		b.paidBurns = r.Uint()
	}
	if b.paidBurns == version5Marker {
		from := r.Height()
		for i := range b.terms {
			if t := &b.terms[i]; t.Height > 0 && t.Height+1 >= from {
				t.Version5From = from
			}
		}
		b.lateBlocks = r.Height()
		b.paidBurns = r.Uint()
	}
	for range r.Each {
		b.marks = append(b.marks, mark{
			height: r.Height(),
			queue:  r.QueueMark(),
			exits:  protocol.QueueIndex(r.Uint()),
			locked: r.Amount(),
		})
	}
	for range r.Each {
		b.roots = append(b.roots, burnRoot{size: protocol.BurnIndex(r.Uint()), root: r.Hash(), since: r.Height()})
	}
	if len(b.marks) == 0 || len(b.roots) == 0 || len(b.terms) == 0 {
		r.Fail(errMisfit)
	}
	return b
}

func writeTerms(w *codec.Writer, terms []term) {
	w.Len(len(terms))
	for _, t := range terms {
		w.Uint(t.Epoch)
		w.Fixed(t.Sequencer[:])
		w.Fixed(t.Owner[:])
		w.Uint(uint64(t.Height))
		w.Uint(uint64(t.OrdersFrom))
		w.Fixed(t.id[:])
	}
}

func readTerms(r *codec.Reader, version5From protocol.Height) (terms []term) {
	for range r.Each {
		mandate := protocol.Mandate{Epoch: r.Uint(), Sequencer: r.Key(), Owner: r.Key(), Height: r.Height(), OrdersFrom: r.Height()}
		mandate.Version5From = version5From
		terms = append(terms, term{Mandate: mandate, id: r.Hash()})
	}
	return terms
}
