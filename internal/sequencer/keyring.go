package sequencer

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keyPause is how often a replica looks for new keys.
const keyPause = 100 * time.Millisecond

// keyring has every private key that this process has ever read. Any goroutine may use it.
type keyring struct {
	adding sync.Mutex
	held   watched[*[]protocol.Signer]
}

// all is a machine.Keyring.
func (k *keyring) all() []protocol.Signer {
	if held, _ := k.held.get(); held != nil {
		return *held
	}
	return nil
}

func (k *keyring) find(key protocol.Key) *protocol.Signer { return machine.Keyring(k.all).Find(key) }

func (k *keyring) add(signers ...protocol.Signer) {
	k.adding.Lock()
	defer k.adding.Unlock()
	for _, signer := range signers {
		if k.find(signer.Key()) == nil {
			k.held.set(new(append(slices.Clone(k.all()), signer)))
		}
	}
}

func (s *replica) readKeys() error {
	signers, err := s.Signers()
	if err != nil {
		return fmt.Errorf("reading the sequencer's keys: %w", err)
	}
	s.keys.add(signers...)
	return nil
}

func (s *replica) lookForKeys() {
	if err := s.readKeys(); err != nil {
		s.env.Log.Debug("found no new key", "error", err) // the file may be half copied
	}
}

// obtain reports whether the replica has a key, after reading its keys again if need be.
func (s *replica) obtain(key protocol.Key) bool {
	if s.keys.find(key) == nil {
		s.lookForKeys()
	}
	return s.keys.find(key) != nil
}

// lackedKey returns a key that this replica would need in order to post, and does not have.
func (s *replica) lackedKey() (key protocol.Key, lacked bool) {
	if heard, _ := s.mandate.get(); heard != nil && s.keys.find(heard.Sequencer) == nil {
		return heard.Sequencer, true
	}
	progress, _ := s.progress.get()
	return progress.Key, progress.Key != protocol.Key{} && s.keys.find(progress.Key) == nil
}

// keyFault says what an administrator must do about such a key, or is empty.
func (s *replica) keyFault() string {
	key, lacked := s.lackedKey()
	if awaited := s.awaitedKey.Load(); awaited != nil {
		key = *awaited
	} else if !lacked {
		return ""
	}
	return machine.MissingKeyError{Key: key}.Error() + ": give it the sequencer.key that holds it"
}

// checkKeys picks up a key that is copied to this machine, before or after it is appointed. It takes what it last returned.
func (s *replica) checkKeys(reported string) (fault string) {
	s.lookForKeys()
	fault = s.keyFault()
	if fault != "" && fault != reported {
		s.env.Log.Error("cannot sign", "why", fault)
	}
	return fault
}

// postingSigner returns the key by which base nodes know the sequencer, or nil if this replica lacks it.
func (s *replica) postingSigner() *protocol.Signer {
	progress, _ := s.progress.get()
	return s.keys.find(progress.Key)
}

// awaitKey holds up the log until the replica has a key, and reports false if the replica ends first.
func (s *replica) awaitKey(key protocol.Key) bool {
	s.awaitedKey.Store(&key)
	defer s.awaitedKey.Store(nil)
	for !s.obtain(key) {
		if !s.pauseForKey() {
			return false
		}
	}
	return true
}
