package gate

import (
	"context"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// sealReader is an office that keeps the last seal.
type sealReader struct {
	*world
	sealed *protocol.Height
}

func (r sealReader) Upload(ctx context.Context, signed []byte) ([]byte, error) {
	if upload := must(RereadUpload(protocol.Hash(signed), signed)); upload.Completes != 0 {
		*r.sealed = upload.Sealed
	}
	return r.world.Upload(ctx, signed)
}

// N1603.
func TestAGateSealsNoTicketThatItMayStillOpenFor(t *testing.T) {
	inWorld(t, func(w *world) {
		var sealed protocol.Height
		g := w.open(new(disktest.Disk), sealReader{w, &sealed})
		defer g.Close()
		report := func() protocol.Height {
			if err := g.Report(w.Context()); err != nil {
				w.Fatal(err)
			}
			return sealed
		}
		expiry := w.height() + 5
		expireSoon := func(r *protocol.Request) { r.Expiry = expiry }
		slow := w.ride(0, expireSoon)
		g.Show(slow.textAt(g.config.Now()), func(verdict Verdict) { // the barrier takes its time
			g.config.Bulletin.noteHeight(g.config.Now(), expiry+1_000)
			if !verdict.Open || report() >= expiry {
				w.Errorf("it has sealed %d, and has yet to note the passage of %+v, which expires at %d", sealed, verdict, expiry)
			}
		})
		if report() < expiry || w.countEvents(Passed) != 1 {
			w.Errorf("it has sealed %d, and handed in %d passages", sealed, w.countEvents(Passed))
		}
		g.expect(w.ride(1, expireSoon), protocol.Expired) // though the operator, which lags, would confirm it
	})
}
