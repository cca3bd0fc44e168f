package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// EncryptedAttempt is the attempt that admitted a payment, as a batch holds it, or 0 for none. No rule of
// the chain reads it. It lets a sequencer that has lost its disks tell which attempt has paid (journal/bugs/B10).
//
// It is the attempt itself and no hash of it, so no two attempts at one payment look alike. Without the
// sequencer's key it looks random, so it names no gate, even one whose attempts follow a pattern.
type EncryptedAttempt uint64

const attemptPadPrefix = "kestrel attempt "

// EncryptAttempt is for the sequencer. It takes a payment's ID.
func (s Signer) EncryptAttempt(id Hash, attempt uint64) EncryptedAttempt {
	return EncryptedAttempt(attempt ^ s.attemptPad(id))
}

// DecryptAttempt reverses EncryptAttempt.
func (s Signer) DecryptAttempt(id Hash, encrypted EncryptedAttempt) uint64 {
	return uint64(encrypted) ^ s.attemptPad(id)
}

// attemptPad hashes an input of fixed length, and reveals a quarter of the hash, so extending it gains nothing.
func (s Signer) attemptPad(id Hash) uint64 {
	input := make([]byte, 0, len(attemptPadPrefix)+ed25519.SeedSize+len(id))
	input = append(input, attemptPadPrefix...)
	input = append(input, s.private[:ed25519.SeedSize]...)
	hash := sha256.Sum256(append(input, id[:]...))
	return binary.BigEndian.Uint64(hash[:])
}
