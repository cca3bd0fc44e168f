package office

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// intake is what this run has heard from gates.
type intake struct {
	opened   time.Time
	calledAt atomic.Pointer[protocol.Height] // when an enrolled gate last did; nil if none has
	pieces   atomic.Uint64                   // how many have brought records
	entered  atomic.Uint64                   // how many of those the totals have
}

// Upload implements [gate.Office].
func (o *Office) Upload(ctx context.Context, signed []byte) ([]byte, error) {
	upload, err := gate.ReadUpload(o.chain, signed, func(key protocol.Key) bool { return o.config.Gates()[key] != "" })
	if err != nil {
		return nil, fmt.Errorf("reading a journal: %w", err)
	}
	if upload.File != nil {
		if err := o.learnTerms(ctx, upload.File); err != nil {
			return nil, err
		}
	}
	received, err := o.clerk.Upload(ctx, upload, o.Height())
	if !errors.Is(err, protocol.BadSignature) {
		o.intake.calledAt.Store(new(o.Height()))
	}
	if err != nil {
		return nil, fmt.Errorf("storing a journal: %w", err)
	}
	if len(upload.Records) > 0 {
		o.intake.pieces.Add(1)
	}
	return received.Sign(o.config.Key, signed), nil
}
