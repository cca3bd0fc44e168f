package bridge

import (
	"errors"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Write writes everything that the genesis does not already say. The included
// requests come in no fixed order, so equal bridges may give different bytes.
func (b *Bridge) Write(w *codec.Writer) {
	w.Header(&b.head)
	b.keys.Write(w)
	b.funds.Write(w)
	b.opened.Write(w)
	w.Len(len(b.marks))
	for _, m := range b.marks {
		w.Uint(uint64(m.height))
		w.QueueMark(m.queue)
		w.Uint(uint64(m.locked))
	}
	w.Len(len(b.included))
	for id, inclusion := range b.included {
		w.Fixed(id[:])
		w.Uint(uint64(inclusion.Height))
		w.Uint(uint64(inclusion.QueueIndex))
	}
	w.Len(len(b.roots))
	for _, root := range b.roots {
		w.Uint(uint64(root.size))
		w.Fixed(root.root[:])
	}
	w.Len(len(b.payouts))
	for _, payout := range b.payouts {
		w.Uint(uint64(payout.Height))
		w.Uint(payout.Tag)
	}
}

// Read reads what Write wrote.
func Read(r *codec.Reader, genesis *account.Genesis) *Bridge {
	b := &Bridge{
		params: &genesis.Params, chain: genesis.Chain, head: r.Header(),
		keys: genesis.BaseDirectory(), opened: genesis.RollupDirectory(),
		included: map[protocol.Hash]Inclusion{},
	}
	b.keys.Read(r)
	b.funds = account.ReadTable(r)
	b.opened.Read(r)
	for range r.Each {
		b.marks = append(b.marks, mark{r.Height(), r.QueueMark(), r.Amount()})
	}
	for range r.Each {
		id := r.Hash()
		b.included[id] = Inclusion{r.Height(), protocol.QueueIndex(r.Uint())}
	}
	for range r.Each {
		b.roots = append(b.roots, burnRoot{protocol.BurnIndex(r.Uint()), r.Hash()})
	}
	for range r.Each {
		b.payouts = append(b.payouts, Payout{r.Height(), r.Uint()})
	}
	if b.funds.Len() != b.keys.Len() || len(b.marks) == 0 {
		r.Fail(errors.New("the bridge's parts do not fit together"))
	}
	return b
}
