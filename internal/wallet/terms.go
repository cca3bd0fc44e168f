package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Terms are what a wallet must know of a chain in order to sign.
type Terms struct {
	client.SigningTerms
	// HeardAt is zero unless no node answered. Then it is when one last did, and Height is a guess.
	HeardAt     time.Time
	HeardHeight protocol.Height // what was heard then

	fromBase       bool // or else they are the operator's word, or remembered
	hasForcedKinds bool // the queue takes only requests that are signed for it
	hasRefunds     bool // batches take refunds that name their sales
}

// BlockTime returns the time between blocks, or the usual one until Terms has been called.
func (w *Wallet) BlockTime() time.Duration {
	if w.terms == nil {
		return protocol.DefaultBlockTime
	}
	return w.terms.Params.BlockTime
}

// Terms asks the base chain, or the operator if that is silent, and remembers the answer.
func (w *Wallet) Terms(ctx context.Context) (*Terms, error) {
	if w.terms != nil {
		return w.terms, nil
	}
	terms, err := w.askTerms(ctx)
	if err != nil {
		return nil, Unanswered("the chain", err)
	}
	chain := terms.Params.Chain()
	if w.Chain != (protocol.Hash{}) && chain != w.Chain {
		return nil, protocol.WrongChain.With("the cluster file is of chain %v, and the nodes at its addresses are of %v", w.Chain, chain)
	}
	proved := terms.Orders
	if !terms.fromBase { // the operator would gain by plain nonces, whose declines it can take back
		last := readHeard(w.Store.heardPath(chain.String()))
		proved = last != nil && last.OrdersProved
		terms.Orders = terms.Orders || proved
		terms.hasForcedKinds = last != nil && last.ForcedKinds
	}
	w.terms = &terms
	w.heard = &heardTerms{
		Params: terms.Params.Append(nil), Height: terms.Height, At: time.Now(),
		Orders: terms.Orders, OrdersProved: proved, ForcedKinds: terms.hasForcedKinds, Addresses: w.Addresses,
	}
	return w.terms, nil
}

// askTerms gives the base chain a head start, and goes on asking it while it asks the operator.
func (w *Wallet) askTerms(ctx context.Context) (Terms, error) {
	type answer struct {
		terms Terms
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	// Whatever needs the base chain asks it more than once, and could not finish with a node that takes half of the time.
	headStart, endHeadStart := context.WithTimeout(ctx, shareOfTime(ctx, 2))
	defer endHeadStart()
	defer cancel() // first, so that the operator is not asked once the base chain has answered
	answers := make(chan answer, 2)
	asked := 0
	if base := w.Base; base != nil {
		asked++
		go func() {
			state, err := base.State(client.WithHedging(ctx))
			terms := client.SigningTerms{Params: state.Params, Height: state.Tip.Height, Orders: state.FinalMandate.OrdersFrom != protocol.Never}
			answers <- answer{terms: Terms{SigningTerms: terms, fromBase: true, hasForcedKinds: state.Mandate.TakesForcedKinds(), hasRefunds: state.Tip.Inbox.BatchClock >= state.FinalMandate.Version5From}, err: err}
			if err != nil {
				endHeadStart()
			}
		}()
	} else {
		endHeadStart()
	}
	if gate := w.Gate; gate != nil {
		asked++
		go func() {
			<-headStart.Done()
			terms, err := gate.SigningTerms(client.WithHedging(ctx))
			answers <- answer{terms: Terms{SigningTerms: terms}, err: err}
		}()
	}
	last := answer{err: NoEndpoint.With("this needs the address of a base node (--base) or of a gateway (--gateway)")}
	for ; asked > 0 && last.err != nil; asked-- {
		last = <-answers
	}
	return last.terms, last.err
}

// TermsOrGuess is Terms for work that needs no node. If none answers soon, it goes by the last answer.
func (w *Wallet) TermsOrGuess(ctx context.Context) (*Terms, error) {
	last := w.lastHeard()
	briefly, cancel := optional(ctx, last != nil)
	defer cancel()
	terms, err := w.Terms(briefly)
	switch {
	case !errors.Is(err, protocol.Unavailable), errors.Is(ctx.Err(), context.Canceled):
		return terms, err
	case last == nil:
		return nil, fmt.Errorf("%w. A wallet signs without a node only once it has signed with one, or shown a balance", err)
	}
	height := purchase.GuessHeight(last.Height, time.Since(last.At), last.params.BlockTime)
	w.terms = &Terms{SigningTerms: client.SigningTerms{Params: last.params, Height: height, Orders: last.Orders}, HeardAt: last.At, HeardHeight: last.Height, hasForcedKinds: last.ForcedKinds}
	return w.terms, nil
}

// heardTerms is the file with the last answer about one chain. Each replaces the one before, even by a
// lower height, so that a gateway's lie lasts only until the next answer.
type heardTerms struct {
	Params       []byte          `json:"params"`
	Height       protocol.Height `json:"height"`
	At           time.Time       `json:"at"`
	Orders       bool            `json:"orders,omitempty"`
	OrdersProved bool            `json:"orders_proved,omitempty"` // by a base node
	ForcedKinds  bool            `json:"forced_kinds,omitempty"`  // likewise
	Addresses    []string        `json:"addresses"`

	params protocol.Params
}

func (s *Store) heardPath(chain string) string { return filepath.Join(s.Dir, "chains", chain+".json") }

// keepTerms stores the terms that a node has just given. A failure costs only a later ticket with no network.
func (w *Wallet) keepTerms() {
	heard := w.heard
	if heard == nil {
		return
	}
	w.heard = nil
	path := w.Store.heardPath(w.terms.Params.Chain().String())
	_ = disk.WhileLocked(filepath.Dir(path), func() error {
		return disk.WriteFile(path, func(out io.Writer) error { return json.NewEncoder(out).Encode(heard) })
	})
}

// readHeard returns nil for a file that is missing or damaged. The next answer replaces it.
func readHeard(path string) *heardTerms {
	var heard heardTerms
	text, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(text, &heard) != nil {
		return nil
	}
	heard.params, err = protocol.DecodeParams(heard.Params)
	if err != nil {
		return nil
	}
	return &heard
}

// lastHeard returns the terms of the cluster file's chain, or else the newest from any of these addresses, or nil.
func (w *Wallet) lastHeard() *heardTerms {
	if w.Chain != (protocol.Hash{}) {
		return readHeard(w.Store.heardPath(w.Chain.String()))
	}
	var newest *heardTerms
	dir := filepath.Dir(w.Store.heardPath(""))
	files, _ := os.ReadDir(dir) // with none, nothing is remembered
	isOurs := func(address string) bool { return slices.Contains(w.Addresses, address) }
	for _, file := range files {
		heard := readHeard(filepath.Join(dir, file.Name()))
		if heard != nil && slices.ContainsFunc(heard.Addresses, isOurs) && (newest == nil || heard.At.After(newest.At)) {
			newest = heard
		}
	}
	return newest
}
