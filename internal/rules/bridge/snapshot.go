package bridge

import (
	"errors"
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

// Write writes everything that the genesis does not already say, but for the nullifiers.
func (b *Bridge) Write(w *codec.Writer) { b.write(w, b.funds.Write) }

// WritePacked is Write for a node's own files and its Raft group only. Many cores can read it.
func (b *Bridge) WritePacked(w *codec.Writer) { b.write(w, b.funds.WritePacked) }

func (b *Bridge) write(w *codec.Writer, writeFunds func(*codec.Writer)) {
	w.Header(&b.head)
	b.keys.Write(w)
	writeFunds(w)
	b.opened.Write(w)
	b.activities.write(w)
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
	return read(r, genesis, paid, account.ReadTable)
}

// ReadPacked reads what WritePacked wrote.
func ReadPacked(r *codec.Reader, genesis *account.Genesis, paid Nullifiers, run parallel.Runner) *Bridge {
	return read(r, genesis, paid, func(r *codec.Reader) account.Table { return account.ReadPackedTable(r, run) })
}

func read(r *codec.Reader, genesis *account.Genesis, paid Nullifiers, readFunds func(*codec.Reader) account.Table) *Bridge {
	b := &Bridge{
		params: &genesis.Params,
		chain:  genesis.Chain,
		head:   r.Header(),
		terms:  []term{{Mandate: genesis.Mandate()}},
		keys:   genesis.BaseDirectory(),
		opened: genesis.RollupDirectory(),
		paid:   paid,
	}
	b.keys.Read(r)
	b.funds = readFunds(r)
	b.opened.Read(r)
	b.activities = readActivities(r, b.opened.Len())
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
	if b.funds.Len() != b.keys.Len() || len(b.marks) == 0 || len(b.roots) == 0 || len(b.terms) == 0 {
		r.Fail(errors.New("the bridge's parts do not fit together"))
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
