package bridge

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// maxTerms is how many mandates the bridge remembers (P10). A block takes one appointment,
// so they cover at least that many blocks.
const maxTerms = 256

// term is a mandate, with the ID of the appointment that made it. That is zero if the genesis did.
type term struct {
	protocol.Mandate
	id protocol.Hash
}

// Mandate says whose batches, and whose appointment, the next block takes.
func (b *Bridge) Mandate() protocol.Mandate { return *b.mandate() }

func (b *Bridge) mandate() *protocol.Mandate { return &b.terms[len(b.terms)-1].Mandate }

func (b *Bridge) onVersion5(block protocol.Height) bool { return block >= b.mandate().Version5From }

// MandateAfter returns what Mandate was after one of the last 256 blocks of this fork.
func (b *Bridge) MandateAfter(height protocol.Height) protocol.Mandate {
	n := len(b.terms) - 1
	for n > 0 && b.terms[n].Height > height {
		n--
	}
	return b.terms[n].Mandate
}

// FindAppointment returns the block that holds one of the last 256 appointments.
func (b *Bridge) FindAppointment(id protocol.Hash) (block protocol.Height, found bool) {
	for i := range b.terms {
		if b.terms[i].id == id {
			return b.terms[i].Height, true
		}
	}
	return 0, false
}

func (b *Bridge) appoint(tx *protocol.Tx) error {
	if err := b.checkAppointment(tx.Appointment); err != nil {
		return err
	}
	kept := slices.Clip(b.terms[max(0, len(b.terms)+1-maxTerms):]) // clones share them
	b.terms = append(kept, term{Mandate: b.mandate().After(tx.Appointment, b.head.Height), id: tx.ID})
	return nil
}

func (b *Bridge) checkAppointment(a *protocol.Appointment) error {
	switch {
	case a.Epoch != b.mandate().Epoch+1:
		return protocol.WrongEpoch.With("the next epoch is %d, not %d", b.mandate().Epoch+1, a.Epoch)
	case !a.Verify(b.chain, b.mandate().Owner):
		return protocol.BadSignature.With("only the owner, %v, can begin epoch %d", b.mandate().Owner, a.Epoch)
	}
	return a.Check(b.params)
}

// checkSigner is the one check of a signature that the caller cannot make ahead, but for an
// appointment's: whose it must be depends on the fork and the block (journal/decisions/103).
func (b *Bridge) checkSigner(batch *protocol.Batch, sequencer protocol.Key) error {
	if !batch.Verify(b.chain, sequencer) {
		return protocol.BadSignature.With("the sequencer, %v, did not sign the batch", sequencer)
	}
	return nil
}
