package outbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Earlier releases kept a list of requests in one JSON file, of version 2 or 3. Once that has been taken in, the
// file holds only a higher version, so that those programs stop, and do not go on without what this one has signed.
const version = 4

func (o *Outbox) releasedPath() string { return filepath.Join(o.Dir, "requests.json") }

// MayHaveForgotten reports whether an earlier release has dropped requests from this outbox.
func (o *Outbox) MayHaveForgotten() bool {
	return mayExist(filepath.Join(o.Dir, "forgotten")) || mayExist(filepath.Join(o.Dir, "forgotten-base"))
}

// releasedRequest has the fields of both versions.
type releasedRequest struct {
	Encoded   []byte             `json:"request"`
	Position  *protocol.Position `json:"position"`
	PostedAt  protocol.Height    `json:"posted_at"`
	Retracted bool               `json:"retracted"`

	Told      string          `json:"told"` // only in version 3
	InBlock   bool            `json:"in_block"`
	Unsettled bool            `json:"unsettled"`
	Fee       protocol.Amount `json:"fee"`

	Declined   bool `json:"declined"` // this and the rest only in version 2
	Unfixed    bool `json:"unfixed"`
	SignedOnly bool `json:"signed_only"`
	Warned     bool `json:"warned"`
	Missed     bool `json:"missed"`
}

func (r *releasedRequest) state(toBase bool) purchase.State {
	isTaken := r.Told == "taken" || r.Told == "" && (r.Position != nil || r.Unfixed || r.PostedAt != 0)
	switch {
	case r.Unsettled, r.Missed, r.Retracted && !r.Declined:
		return purchase.Unanswered
	case r.Told == "unpaid", r.Told == "untaken", r.Declined:
		return purchase.Refused
	case r.Told == "closed", r.Warned:
		return purchase.Closed
	case r.Told == "handed_out", r.SignedOnly:
		return purchase.Issued
	case isTaken && toBase:
		return purchase.Included
	case isTaken:
		return purchase.Confirmed
	}
	return purchase.Unanswered
}

func (o *Outbox) takeInReleased() error {
	text, err := os.ReadFile(o.releasedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err // as it is: it names the file
	}
	var file struct {
		Version  int
		Requests []releasedRequest
		Runs     []*Run
	}
	err = json.Unmarshal(text, &file)
	switch {
	case file.Version > version:
		return fmt.Errorf("it has version %d, and this program reads up to %d; use a newer one", file.Version, version)
	case file.Version == version:
		return nil
	case err != nil || file.Version < 2 || slices.Contains(file.Runs, nil):
		return errDamaged
	}
	err = o.open(true, func(tx *Tx) {
		for _, request := range file.Requests {
			tx.takeIn(&request)
		}
		for _, run := range file.Runs {
			run.Ended = true
			tx.PutRun(*run)
		}
	})
	if err != nil {
		return err
	}
	return disk.WriteBytes(o.releasedPath(), fmt.Appendf(nil, `{"version":%d}`, version), 0o600) // as it is: it names the file
}

// takeIn adds a request to its order's record. They come oldest first, and one that was taken stays the newest, unless
// the order then went to the other layer: a release let it do that once it had failed on the first.
func (tx *Tx) takeIn(old *releasedRequest) {
	var chain protocol.Hash
	copy(chain[:], old.Encoded)
	request, err := protocol.DecodeRequest(chain, old.Encoded)
	if err != nil {
		tx.fail(errDamaged)
		return
	}
	forced := request.Kind.OnRollup() && (old.InBlock || old.Unfixed) && old.Position == nil
	taken := RecordOf(chain, &request, forced, old.state(forced || !request.Kind.OnRollup()))
	r := tx.Get(taken)
	hasMoved := r.Kind.OnRollup() != taken.Kind.OnRollup() && taken.State != purchase.Refused
	switch {
	case r == taken:
	case r.Index(request.ID(chain)) >= 0: // a crash has left both files
		return
	case (r.State.IsAccepted() || r.State.IsSettled()) && !hasMoved:
		r.Tries = slices.Insert(r.Tries, 0, taken.Tries...)
		r.Requests = slices.Insert(r.Requests, 0, taken.Requests...)
		tx.Put(r)
		return
	case r.State.IsInDoubt() && !taken.State.IsAccepted(): // what became of this try says nothing of an earlier one
		r.add(&request, forced, r.State)
	default:
		r.add(&request, forced, taken.State)
	}
	r.Position = old.Position
	r.Fee = old.Fee
	tx.Put(r)
}
