package ordering

import (
	"errors"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Snapshot captures the machine. The function that it returns may be called
// later, from any goroutine. The soft state is left out: it follows from the rest.
func (m *Machine) Snapshot() func(io.Writer) error {
	anchor, tail, open := m.anchor.clone(), slices.Clone(m.tail), m.open.Ops()
	dropped, declined := m.dropped.History(), m.declined.History()
	known, seen, revision := m.known, m.seen, m.revision
	return func(out io.Writer) error {
		return codec.Write(out, func(w *codec.Writer) {
			anchor().Write(w)
			w.Uint(uint64(known))
			w.Uint(seen.Fork)
			w.Uint(uint64(seen.Height))
			w.Uint(revision)
			w.Len(len(tail))
			for _, b := range tail {
				writeBatch(w, b.tx, b.forged)
			}
			w.Bytes(open)
			w.Len(len(dropped))
			for _, d := range dropped {
				w.Fixed(d.Key[:])
				w.Bytes([]byte(d.Value.failure))
				w.Uint(d.Value.instead)
			}
			w.Len(len(declined))
			for _, d := range declined {
				w.Fixed(d.Key.request[:])
				w.Uint(d.Key.number)
				w.Bytes([]byte(d.Value))
			}
		})
	}
}

// Restore replaces the machine by a snapshot. After an error it must not be used.
func (m *Machine) Restore(in io.Reader) error {
	return codec.Read(in, func(r *codec.Reader) {
		anchor := settlement.ReadCheckpoint(r, m.genesis)
		m.known, m.seen, m.revision = r.Height(), Tip{r.Uint(), r.Height()}, r.Uint()
		if !r.OK() {
			return
		}
		m.forgetFailures()
		m.startFrom(anchor)
		for range r.Each {
			if b := readBatch(r, m.genesis.Chain); r.OK() {
				m.replay(b.Tx, b.Forged, m.record)
			}
		}
		open := protocol.Ops(r.Bytes())
		settlement.ExecuteOps(m.soft, open, nil, m.record)
		for _, op := range open.All() {
			m.open.Add(op)
		}
		for range r.Each {
			m.dropped.Push(r.Hash(), drop{protocol.Code(r.Bytes()), r.Uint()})
		}
		for range r.Each {
			m.declined.Push(attempt{r.Hash(), r.Uint()}, protocol.Code(r.Bytes()))
		}
	})
}

func writeBatch(w *codec.Writer, tx *protocol.Tx, forged []bool) {
	w.Bytes(tx.Encoded)
	var places []int
	for i := range forged {
		if forged[i] {
			places = append(places, i)
		}
	}
	w.Len(len(places))
	for _, i := range places {
		w.Uint(uint64(i))
	}
}

func readBatch(r *codec.Reader, chain protocol.Hash) Adopted {
	b := Adopted{Tx: r.Tx(chain)}
	if r.OK() && b.Tx.Batch == nil {
		r.Fail(errors.New("a batch was expected"))
	}
	for range r.Each {
		if b.Forged == nil {
			b.Forged = make([]bool, b.Tx.Batch.Shape.Requests)
		}
		if i := r.Uint(); i < uint64(len(b.Forged)) {
			b.Forged[i] = true
		} else {
			r.Fail(errors.New("a forgery lies outside its batch"))
		}
	}
	return b
}
