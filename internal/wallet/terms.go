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
	Params protocol.Params
	Height protocol.Height
	// HeardAt is zero unless no node answered. Then it is when one last did, and Height is a guess.
	HeardAt     time.Time
	HeardHeight protocol.Height // what was heard then

	state *client.ChainState // nil if they are the operator's word, or remembered
}

func (t *Terms) fromBase() bool { return t.state != nil }

// Until a chain's administrator takes it to version 5, its queue takes a tap's own kind, and no refund names its sale.

func (t *Terms) hasForcedKinds() bool { return t.state == nil || t.state.Mandate.TakesForcedKinds() }

func (t *Terms) hasRefunds() bool {
	return t.state != nil && t.state.Tip.Inbox.BatchClock >= t.state.FinalMandate.Version5From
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
	w.terms = &terms
	return w.terms, nil
}

// tapHeight returns the height at which to draw an order for the operator, and remembers it for a ticket with no network.
func (w *Wallet) tapHeight(ctx context.Context) protocol.Height {
	terms := w.terms
	height := terms.Height
	if terms.fromBase() && w.Gate != nil && !purchase.IsPosting(&terms.state.Tip) {
		ctx, cancel := context.WithTimeout(client.WithHedging(ctx), min(secondOpinionTime, shareOfTime(ctx, 4)))
		defer cancel()
		if said, err := w.Gate.SigningTerms(ctx); err == nil {
			height = purchase.TapHeight(&terms.state.Tip, said.Height)
		}
	}
	w.keepTerms(height)
	return height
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
			answers <- answer{terms: Terms{Params: state.Params, Height: state.Tip.Height, state: &state}, err: err}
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
			answers <- answer{terms: Terms{Params: terms.Params, Height: terms.Height}, err: err}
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
	w.terms = &Terms{Params: last.params, Height: height, HeardAt: last.At, HeardHeight: last.Height}
	return w.terms, nil
}

// heardTerms is the file with the last answer about one chain. Each replaces the one before, even by a
// lower height, so that a gateway's lie lasts only until the next answer.
type heardTerms struct {
	Params    []byte          `json:"params"`
	Height    protocol.Height `json:"height"`
	At        time.Time       `json:"at"`
	Addresses []string        `json:"addresses"`

	params protocol.Params
}

func (s *Store) heardPath(chain string) string { return filepath.Join(s.Dir, "chains", chain+".json") }

// keepTerms stores the terms that a node has just given. A failure costs only a later ticket with no network.
func (w *Wallet) keepTerms(height protocol.Height) {
	if !w.terms.HeardAt.IsZero() {
		return
	}
	heard := heardTerms{Params: w.terms.Params.Append(nil), Height: height, At: time.Now(), Addresses: w.Addresses}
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
