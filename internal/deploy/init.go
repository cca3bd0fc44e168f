package deploy

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/base"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	genesisFile = "genesis.bin"
	secretsDir  = "secrets"
	dataDir     = "data"
)

// seeds are the private keys that Init makes.
type seeds struct {
	sequencer protocol.Hash
	fees      *protocol.Hash // nil unless Init made the fee account
	cold      *protocol.Hash // nil unless Init made the cold key
}

// Init starts a new chain in dir. It completes genesis in place, with a salt, a
// new sequencer key, a cold key, a fee account and a float unless it has them, and a
// default for each parameter left at zero, and seals it.
//
// It writes nothing unless all is safe, and never touches an earlier chain.
func Init(dir string, layout Layout, genesis *protocol.Genesis) (*File, error) {
	if !genesis.Version5 {
		if err := FundFloat(genesis, ""); err != nil {
			return nil, err
		}
	}
	var coldSeed *protocol.Hash
	if genesis.Params.Development {
		genesis.Owner = cmp.Or(genesis.Owner, devkeys.Cold().Key())
	} else if genesis.Owner == (protocol.Key{}) {
		seed := random()
		coldSeed = &seed
		genesis.Owner = protocol.NewSigner(seed).Key()
	}
	return initChain(dir, layout, genesis, coldSeed)
}

func initChain(dir string, layout Layout, genesis *protocol.Genesis, coldSeed *protocol.Hash) (*File, error) {
	if err := cmp.Or(layout.checkGroups(), layout.checkAddresses()); err != nil {
		return nil, err
	}
	feeSeed, err := completeFees(&genesis.Params)
	if err != nil {
		return nil, err
	}
	keys := seeds{sequencer: random(), fees: feeSeed, cold: coldSeed}
	if err := complete(genesis, protocol.NewSigner(keys.sequencer).Key()); err != nil {
		return nil, err
	}
	if err := reserveDir(dir); err != nil {
		return nil, err
	}
	file := &File{
		Chain:  genesis.Params.Chain(),
		Layout: layout,
		Paths:  Paths{Genesis: genesisFile, Secrets: secretsDir},
		dir:    dir,
		path:   filepath.Join(dir, FileName),
		added:  new(sync.Map),
	}
	if err := file.write(genesis, keys); err != nil {
		for _, name := range ownNames {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		return nil, err
	}
	return file, nil
}

func (l *Layout) checkGroups() error {
	for _, role := range []string{Base, Sequencer} {
		if size := len(l.Replicas(role)); size%2 == 0 {
			return protocol.Malformed.With("a %s group needs an odd number of nodes, not %d: an even one survives no more failures than the next smaller", role, size)
		}
	}
	return nil
}

func (l *Layout) checkAddresses() error {
	addresses := l.Addresses()
	for i, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		number, portErr := strconv.ParseUint(port, 10, 16)
		if err != nil || portErr != nil || number == 0 {
			return protocol.Malformed.With("%q is not an address such as 10.0.0.1:7400", address)
		}
		if host == "" || net.ParseIP(host).IsUnspecified() {
			return protocol.Malformed.With("other nodes cannot reach %q: name the machine here, and give the node --listen", address)
		}
		if slices.Contains(addresses[:i], address) {
			return protocol.Malformed.With("two listeners have the address %s", address)
		}
	}
	return nil
}

func complete(genesis *protocol.Genesis, sequencer protocol.Key) error {
	p := &genesis.Params
	p.Salt = random()
	p.Sequencer = sequencer
	p.Depths = protocol.StandardDepths
	p.BlockTime = cmp.Or(p.BlockTime, protocol.DefaultBlockTime)
	p.Deadline = cmp.Or(p.Deadline, protocol.DefaultDeadline)
	Expect(genesis, 0)
	p.Space = CompleteSpace(p.Space)
	if err := genesis.Validate(); err != nil {
		return err
	}
	if err := devkeys.Check(genesis); err != nil {
		return fmt.Errorf("checking the genesis: %w", err)
	}
	for _, again := range repeats(genesis.Keys) {
		return protocol.Malformed.With("the genesis lists key %v twice", genesis.Keys[again])
	}
	genesis.Seal()
	return nil
}

// ownNames is everything that Init puts in a directory.
var ownNames = []string{FileName, genesisFile, secretsDir, dataDir, authorityFile(Base), authorityFile(Operator)}

// reserveDir makes sure that dir holds no chain, nor any part of one.
func reserveDir(dir string) error {
	for _, name := range ownNames {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return protocol.DirectoryInUse.With("%s already exists, and a chain is never overwritten", filepath.Join(dir, name))
		}
	}
	if err := disk.MakeDirs(dir, 0o755); err != nil {
		return fmt.Errorf("making the chain's directory: %w", err)
	}
	return os.Mkdir(filepath.Join(dir, secretsDir), 0o700) // of two that race, only one gets past this
}

// write leaves the cluster file for last, so that Load finds only whole chains.
func (f *File) write(genesis *protocol.Genesis, keys seeds) error {
	if err := f.writeSecrets(keys); err != nil {
		return err
	}
	if err := writeGenesis(f.GenesisPath(), genesis); err != nil {
		return fmt.Errorf("writing the genesis: %w", err)
	}
	for number := range f.Base {
		if err := base.Create(f.DataDir(Base, number), f.Chain, MemberID(number), f.Members(Base)); err != nil {
			return fmt.Errorf("creating the data of base node %d: %w", number, err)
		}
	}
	if err := disk.SyncDir(filepath.Join(f.dir, dataDir)); err != nil {
		return fmt.Errorf("syncing the base nodes' data: %w", err)
	}
	return f.save()
}

func writeGenesis(path string, genesis *protocol.Genesis) error {
	err := disk.WriteFile(path, func(w io.Writer) error {
		for piece := range genesis.Pieces {
			if _, err := w.Write(piece); err != nil {
				return err // as it is: the caller says what it was writing
			}
		}
		return nil
	})
	if err != nil {
		return err // as it is: likewise
	}
	return os.Chmod(path, 0o644)
}

func (f *File) save() error {
	encoded, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return fmt.Errorf("encoding the cluster file: %w", err)
	}
	return disk.WriteBytes(f.path, append(encoded, '\n'), 0o644)
}

func random() (secret protocol.Hash) {
	_, _ = rand.Read(secret[:]) // never fails
	return secret
}
