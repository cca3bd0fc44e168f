package payout

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	recordVersion = 1
	recordSuffix  = ".payout"
)

// record is what a wallet keeps of one payout. Its file is a summary and then the rows, as gobs. The gzip round them is for its checksum.
type record struct {
	summary
	rows []*Row
}

type summary struct {
	Version  int
	Lists    []protocol.Hash // the fingerprint of each that it has had
	SignedAt time.Time       // when it last gained a row
	Complete bool            // a run has succeeded, and no row has been refused since
	// Lowest and Highest bound the orders of its rows. Both are 0 in a record that does not say.
	Lowest, Highest protocol.Order
	Anchor          anchor
}

// Row is one payment or deposit. Its exported fields are stored.
type Row struct {
	To     protocol.Key
	Amount protocol.Amount
	Kind   protocol.Kind
	// Signed has each request that was made for it, of which at most one can be paid. The last is the one to send.
	// Ed25519 gives the same signature every time, so these terms are the bytes.
	Signed []terms
	Final  bool
	// Confirmed says that the operator took its last request. That outlives the nodes' receipts.
	Confirmed bool
	// PaidWith is the ID of the request that has paid it for good, if that was found by its order. It may be none of Signed.
	PaidWith *protocol.Hash
	// Idle says that no request of it is on its way: the last run has ended, and it was refused or has never left.
	Idle bool

	line     int
	isNew    bool            // this run drew its order, and has not sent it yet
	isPosted bool            // a block had paid it before this run, so it needs no money
	wasMined bool            // a block has held its deposit
	isClosed bool            // a base node shows its order closed, so sending it would tell nothing
	isIdle   bool            // what Idle will be if this run ends now
	isByHand bool            // another request has paid it, and a reorg could yet undo that
	paidBy   protocol.Height // it was paid in this block or before, beyond a reorg's reach
	looks    int             // how often its order was said to be closed while base nodes did not show why
	id       protocol.Hash
	encoded  []byte
	failure  error  // why it is not paid
	place    uint64 // where it is paid: a position of the rollup, or an index of the queue
}

type terms struct {
	Nonce  protocol.Nonce
	Expiry protocol.Height
}

func (r *Row) nonce() protocol.Nonce { return r.Signed[len(r.Signed)-1].Nonce }

func (r *record) write(path string) error {
	r.Version = recordVersion
	for _, row := range r.rows {
		r.Lowest = min(cmp.Or(r.Lowest, math.MaxUint64), row.Signed[0].Nonce.Order())
		r.Highest = max(r.Highest, row.nonce().Order())
	}
	err := disk.WriteFile(path, func(file io.Writer) error {
		checked, _ := gzip.NewWriterLevel(file, gzip.NoCompression) // the level exists
		out := gob.NewEncoder(checked)
		return errors.Join(out.Encode(r.summary), out.Encode(r.rows), checked.Close())
	})
	if err != nil {
		return fmt.Errorf("storing the payout: %w", err)
	}
	return nil
}

// readRecord leaves out the rows unless they are wanted.
func readRecord(path string, wantsRows func(summary) bool) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading a payout: %w", err)
	}
	defer file.Close()
	var r record
	if err := r.decode(file, wantsRows); err != nil {
		return nil, protocol.Malformed.With("%s cannot be read (%v); see in `kestrel history` what it paid, and then move it away", path, err)
	}
	return &r, nil
}

func (r *record) decode(file io.Reader, wantsRows func(summary) bool) error {
	checked, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("at its start: %w", err)
	}
	in := gob.NewDecoder(checked)
	if err := in.Decode(&r.summary); err != nil {
		return fmt.Errorf("in its summary: %w", err)
	}
	if r.Version != recordVersion {
		return fmt.Errorf("it has version %d, and this program reads %d", r.Version, recordVersion)
	}
	if wantsRows(r.summary) {
		err = in.Decode(&r.rows)
	}
	_, checksumErr := io.Copy(io.Discard, checked)
	return errors.Join(err, checksumErr)
}
