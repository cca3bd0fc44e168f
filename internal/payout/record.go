package payout

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	recordVersion = 2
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
	Anchor   anchor
}

func (r *record) write(path string) error {
	r.Version = recordVersion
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
	if r.Version < 1 || r.Version > recordVersion {
		return fmt.Errorf("it has version %d, and this program reads up to %d", r.Version, recordVersion)
	}
	if wantsRows(r.summary) {
		err = in.Decode(&r.rows)
	}
	for _, row := range r.rows {
		if r.Version == 1 && len(row.Signed) > 0 {
			row.Order = row.Signed[len(row.Signed)-1].Nonce.Order()
			row.Confirmed = row.Confirmed || r.Complete
		}
	}
	_, checksumErr := io.Copy(io.Discard, checked)
	return errors.Join(err, checksumErr)
}
