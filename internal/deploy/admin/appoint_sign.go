package admin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/textfile"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/protocol"
)

// signedAppointment is the file at [Appointer.Path].
type signedAppointment struct {
	Transaction []byte `json:"transaction"`
	// NewSequencerKey says that it replaces that key, which the chain no longer shows once it has.
	NewSequencerKey bool `json:"new_sequencer_key"`

	tx *protocol.Tx
}

func (a *Appointer) read(path string) (*signedAppointment, error) {
	encoded, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("reading the appointment: %w", err)
	}
	var stored signedAppointment
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return nil, protocol.Malformed.With("%s is not an appointment's file: %v", path, err)
	}
	stored.tx, err = protocol.DecodeTx(a.File.Chain, stored.Transaction)
	if err != nil {
		return nil, fmt.Errorf("decoding the appointment in %s: %w", path, err)
	}
	if stored.tx.Appointment == nil {
		return nil, protocol.WrongKind.With("%s holds a %v, and not an appointment", path, stored.tx.Kind)
	}
	return &stored, nil
}

// sign stores any new keys, and then the appointment that follows a mandate.
func (a *Appointer) sign(last protocol.Mandate, newSequencerKey bool) (*signedAppointment, error) {
	params, err := node.LoadParams(a.File.GenesisPath())
	if err != nil {
		return nil, err // as it is: it says that it was reading the genesis
	}
	lastOwner, err := a.owner(last)
	if err != nil {
		return nil, err
	}
	owner, err := a.nextOwner(last, params.Development)
	if err != nil {
		return nil, err
	}
	sequencer := last.Sequencer
	if newSequencerKey {
		sequencer, err = deploy.AddKey(a.File.SequencerKeyPath())
		if err != nil {
			return nil, fmt.Errorf("making the sequencer's key: %w", err)
		}
		how := "Copy that file to every replica"
		if held, _ := a.File.SequencerSigners(); !slices.ContainsFunc(held, hasKey(last.Sequencer)) { // it has just been written
			how = "That file lacks the present key, which replicas need for their logs, so append it to each replica's own"
		}
		a.Note("The new key is in %s. %s: once the appointment is sent, they stand still without it.", a.File.SequencerKeyPath(), how)
	}
	newAppointment := protocol.NewAppointment
	if a.upgrades(last) {
		newAppointment = protocol.NewUpgrade
	}
	tx := newAppointment(a.File.Chain, lastOwner, last.Epoch+1, sequencer, owner)
	stored := &signedAppointment{Transaction: tx.Encoded, NewSequencerKey: newSequencerKey, tx: tx}
	encoded, _ := json.Marshal(stored) // bytes and a bool always encode
	if err := disk.WriteBytes(a.Path(), append(encoded, '\n'), 0o644); err != nil {
		return nil, fmt.Errorf("storing the appointment: %w", err)
	}
	return stored, nil
}

// owner finds the private half of a mandate's owner.
func (a *Appointer) owner(last protocol.Mandate) (protocol.Signer, error) {
	if a.ColdKey == "" && last.Owner == devkeys.Cold().Key() {
		return devkeys.Cold(), nil
	}
	path := cmp.Or(a.ColdKey, a.File.ColdKeyPath())
	needed := "the cold key, whose file --cold-key names"
	if last.Epoch == 0 {
		path = a.File.SequencerKeyPath()
		needed = "the sequencer's key of the genesis"
	}
	signers, err := deploy.ReadKeys(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return protocol.Signer{}, fmt.Errorf("reading the key that signs the appointment: %w", err)
	}
	found := slices.IndexFunc(signers, hasKey(last.Owner))
	if found < 0 {
		return protocol.Signer{}, protocol.BadKey.With("epoch %d must be signed by %s. That is %v, and %s does not hold it", last.Epoch+1, needed, last.Owner, path)
	}
	return signers[found], nil
}

// nextOwner returns the cold key to name, once it is on disk.
func (a *Appointer) nextOwner(last protocol.Mandate, development bool) (protocol.Key, error) {
	path := a.NewColdKey
	if last.Epoch == 0 {
		path = cmp.Or(path, a.ColdKey) // there is no present one, so either flag can only mean the first
	}
	switch {
	case path != "":
	case last.Epoch > 0:
		return last.Owner, nil
	case development:
		return devkeys.Cold().Key(), nil
	default:
		path = a.File.ColdKeyPath()
	}
	signer, err := deploy.NewestKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		return deploy.AddKey(path)
	} else if err != nil {
		return protocol.Key{}, fmt.Errorf("reading the new cold key: %w", err)
	}
	key := signer.Key()
	online, _ := a.File.SequencerSigners() // the file need not be here
	if key == last.Sequencer || slices.ContainsFunc(online, hasKey(key)) {
		return protocol.Key{}, protocol.BadKey.With("%s holds a key of the sequencer's, which cannot be the cold key", path)
	}
	return key, devkeys.Check(&protocol.Genesis{Params: protocol.Params{Development: development}, Owner: key})
}

// replaces reports whether the run asks for another cold key than owner.
func (a *Appointer) replaces(owner protocol.Key) bool {
	if a.NewColdKey == "" {
		return false
	}
	signer, err := deploy.NewestKey(a.NewColdKey)
	return err != nil || signer.Key() != owner
}

func hasKey(key protocol.Key) func(protocol.Signer) bool {
	return func(signer protocol.Signer) bool { return signer.Key() == key }
}
