package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Audit is one whole replay, from the genesis.
type Audit struct {
	File    string          // an export to read; if empty, the blocks come from Base
	Base    light.Base      // may be nil if there is a File, which is then not anchored
	To      protocol.Height // the last block, if the chain is longer
	Export  string          // a file to write, which appears only if all is well
	Workers int
	Measure bool // also time the audit, and bare signature checks before and after it

	// Visit, if set, is called after each block. Last is 0 if it is not known.
	Visit func(roots Roots, last protocol.Height) error
}

// Roots is the rollup after one block.
type Roots struct {
	Height    protocol.Height    `json:"height"`
	StateRoot protocol.Hash      `json:"state_root"`
	BurnRoot  protocol.Hash      `json:"burn_root"`
	Position  protocol.Position  `json:"position"`
	Accounts  uint64             `json:"accounts"`
	Supply    protocol.Amount    `json:"supply"`
	Burns     protocol.BurnIndex `json:"burns"`
	Burned    protocol.Amount    `json:"burned"`
}

func rootsOf(c protocol.Commitment) Roots {
	return Roots{
		Height:    c.Height,
		StateRoot: c.StateRoot,
		BurnRoot:  c.BurnRoot,
		Position:  c.Position,
		Accounts:  c.Accounts,
		Supply:    c.Supply,
		Burns:     c.Burns,
		Burned:    c.Burned,
	}
}

// Report is the result of an audit that found nothing wrong.
type Report struct {
	Chain      protocol.Hash    `json:"chain"`
	Height     protocol.Height  `json:"height"`
	Hash       protocol.Hash    `json:"hash"`
	Final      Roots            `json:"final"`  // as the last header records, too
	Posted     Roots            `json:"posted"` // after the last block
	Signatures uint64           `json:"signatures"`
	Anchored   *protocol.Height `json:"anchored"` // the blocks up to here are the base chain's; nil if it was not asked
	Speed      *Speed           `json:"speed,omitempty"`
}

// source is a chain to be checked.
type source struct {
	genesis *account.Genesis
	blocks  iter.Seq[Load]
	last    protocol.Height
	file    *File
}

// Run returns Mismatch if anything fails to check out.
func (a *Audit) Run(ctx context.Context) (Report, error) {
	if !a.Measure {
		return a.run(ctx)
	}
	speed := Speed{Before: bareRate()}
	start := time.Now()
	report, err := a.run(ctx)
	if err == nil {
		speed.Took = time.Since(start)
		speed.Replay = float64(report.Signatures) / speed.Took.Seconds()
		speed.After = bareRate()
		report.Speed = &speed
	}
	return report, err
}

func (a *Audit) run(ctx context.Context) (report Report, err error) {
	var from source
	if a.File == "" {
		from, err = a.fromBase(ctx)
	} else {
		var handle *os.File
		handle, err = os.Open(a.File)
		if err == nil {
			defer handle.Close()
			from, err = a.fromFile(handle)
		}
	}
	if err != nil {
		return report, err
	}
	if a.Export == "" {
		return a.check(ctx, from, func(*protocol.Block) error { return nil })
	}
	err = disk.WriteOutput(a.Export, func(w io.Writer) (err error) {
		exporter := NewExporter(w, from.genesis.Genesis)
		report, err = a.check(ctx, from, exporter.Add)
		return errors.Join(err, exporter.Close(report.Hash))
	})
	return report, err // as it is: it is usually the audit's verdict, which the export is no part of
}

func (a *Audit) fromBase(ctx context.Context) (source, error) {
	params, _, err := a.Base.Chain(ctx)
	if err != nil {
		return source{}, fmt.Errorf("asking a base node for its chain: %w", err)
	}
	genesis, err := light.FetchGenesis(ctx, a.Base, params.Chain())
	if err != nil {
		return source{}, fmt.Errorf("fetching the genesis: %w", err)
	}
	blocks, last, err := BaseChain(ctx, a.Base, a.To)
	if err != nil {
		return source{}, err
	}
	return source{genesis: genesis, blocks: blocks, last: last}, nil
}

func (a *Audit) fromFile(r io.Reader) (source, error) {
	file, err := Open(r)
	if err != nil {
		return source{}, err
	}
	return source{genesis: file.Genesis, blocks: file.Blocks(a.To), file: file}, nil
}

func (a *Audit) check(ctx context.Context, from source, keep func(*protocol.Block) error) (Report, error) {
	r := New(from.genesis, a.Workers)
	err := r.Run(ctx, from.blocks, func(block *protocol.Block) error {
		if err := keep(block); err != nil || a.Visit == nil {
			return err
		}
		return a.Visit(rootsOf(r.Posted()), from.last)
	})
	head := r.Head()
	if err == nil && from.file != nil && head.Height < a.To {
		err = from.file.CheckEnd(head.Hash())
	}
	if err != nil {
		return Report{}, err
	}
	report := Report{
		Chain:      from.genesis.Chain,
		Height:     head.Height,
		Hash:       head.Hash(),
		Final:      rootsOf(head.Settled),
		Posted:     rootsOf(r.Posted()),
		Signatures: r.Signatures(),
	}
	if a.Base != nil {
		report.Anchored = new(protocol.Height)
		*report.Anchored, err = r.Anchor(ctx, a.Base)
	}
	return report, err
}
