package legacy

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Every replica signs the batches and encrypts their attempts, so all must use the same key at the same entry.
// The log names that key and never holds it, or it would reach whoever has a copy of a disk or the place of a
// replica. A replica that lacks it has to wait at the first entry that needs it (journal/decisions/112).

// Keyring returns the private keys that a replica has by now. It never loses one.
type Keyring func() []protocol.Signer

// Find returns the private half of a key, or nil.
func (k Keyring) Find(key protocol.Key) *protocol.Signer {
	signers := k()
	for i := range signers {
		if signers[i].Key() == key {
			return &signers[i]
		}
	}
	return nil
}

// MissingKeyError is the result of an entry that needs a key which the Keyring lacks. Nothing has
// changed, but other replicas may have executed it. So apply it again, before any other, or call Stop.
type MissingKeyError struct{ Key protocol.Key }

func (e MissingKeyError) Error() string {
	return fmt.Sprintf("this replica lacks the sequencer's key %v", e.Key)
}

// Stop gives up on an entry that lacked its key. All that is asked of the machine afterwards fails with the cause.
func (m *Machine) Stop(cause error) { m.halted = cause }

// useKey changes the key that signs from now on.
func (m *Machine) useKey(key protocol.Key) {
	m.key = key
	m.signer = nil
}

// needSigner must succeed before anything that can seal a batch or encrypt an attempt.
func (m *Machine) needSigner() error {
	if m.signer == nil {
		m.signer = m.keyring.Find(m.key)
	}
	if m.signer == nil {
		return MissingKeyError{m.key}
	}
	return nil
}
