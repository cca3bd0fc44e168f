package replica

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// On a chain that began before protocol 5, the log begins with the entries of the earlier machine, which only that can replay.
// The first leader here commits an entry at which every replica converts it, once (journal/decisions/515).

var (
	errConverted = protocol.Unavailable.With("the sequencer has been upgraded since this was proposed")
	errEarlier   = protocol.Unavailable.With("the sequencer is being upgraded")
)

// newEarlier returns the earlier machine at genesis.
func newEarlier(cfg machine.Config) *ordering.Machine {
	earlier := ordering.New(cfg.Genesis, ordering.Keyring(cfg.Keyring), cfg.Cores, ordering.Audit(cfg.Audit))
	earlier.UseStorage(ordering.Storage{Keep: cfg.Keep, Start: func(job func() any) func(bool) any {
		outcome := job()
		return func(bool) any { return outcome }
	}})
	return earlier
}

// useMachine takes the configuration of both machines.
func (s *replica) useMachine(cfg machine.Config) {
	s.machine = machine.New(cfg)
	if !s.Genesis.Version5 {
		s.earlier = newEarlier(cfg)
	}
	s.publish()
}

func (s *replica) hasEarlier() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.earlier != nil
}

// applyEntry gives an entry to the machine whose turn it is. The caller holds the lock.
func (s *replica) applyEntry(entry []byte) any {
	isEarlier := len(entry) > 0 && entry[0] == ordering.FormatVersion && !s.Genesis.Version5
	switch {
	case s.earlier == nil && isEarlier:
		return errConverted
	case s.earlier == nil:
		return s.machine.Apply(entry)
	case bytes.Equal(entry, machine.InheritEntry()):
		return s.inherit()
	case len(entry) > 0 && entry[0] == machine.FormatVersion:
		return errEarlier
	}
	result := s.earlier.Apply(entry)
	if missing, lacksKey := result.(ordering.MissingKeyError); lacksKey {
		return machine.MissingKeyError(missing)
	}
	if err, _ := result.(error); errors.Is(err, ordering.ErrUnreadable) {
		return fmt.Errorf("%w: %v", machine.ErrUnreadable, err)
	}
	return result
}

func (s *replica) inherit() any {
	estate, err := s.earlier.Estate()
	if err == nil {
		err = s.machine.Inherit(estate)
	}
	if err != nil {
		s.stop(err)
		s.haltBecause(fmt.Errorf("converting the earlier machine: %w", err))
		return errEarlier
	}
	s.earlier = nil
	s.env.Log.Info("converted the earlier machine", "batches", len(estate.Batches))
	return nil
}

// stop has whichever machine is in use refuse all else. The caller holds the lock.
func (s *replica) stop(cause error) {
	s.machine.Stop(cause)
	if s.earlier != nil {
		s.earlier.Stop(cause)
	}
}

// detached is a snapshot whose blobs have been read.
type detached struct {
	*bufio.Reader
	blobs []blob.Blob
}

func (d detached) NamedBlobs() []blob.Blob { return d.blobs }

// restore takes either machine's snapshot. The caller holds the lock.
func (s *replica) restore(in io.Reader) error {
	blobs, rest, err := blob.Detach(in)
	if err != nil {
		return fmt.Errorf("detaching its blobs: %w", err)
	}
	snapshot := detached{bufio.NewReader(rest), blobs}
	if s.earlier != nil && !machine.IsSnapshot(snapshot.Reader) {
		return s.earlier.Restore(snapshot) // as it is: the caller says what it was doing
	}
	s.earlier = nil
	return s.machine.Restore(snapshot) // as it is: likewise
}
