package wallet

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"filippo.io/age"
	"github.com/gofrs/flock"

	"github.com/kestrel-transit/kestrel/internal/kit/datadir"
	"github.com/kestrel-transit/kestrel/internal/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

const keySuffix = ".key"

// validName keeps a name from being taken for a path or a key.
var validName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{0,39}$`)

// Store is a directory of keys and nonce counters, private to its owner. Any
// number of processes may use it at once.
type Store struct {
	Dir string
	// Passphrase is called when an encrypted key has to sign.
	Passphrase func(name string) (string, error)
}

// Seed is a private key.
type Seed = [32]byte

// ParseSeed reads a seed in hexadecimal. Its error never repeats the text.
func ParseSeed(text string) (Seed, error) {
	seed, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(seed) != len(Seed{}) {
		return Seed{}, protocol.Malformed.With("a private key is 64 hexadecimal digits")
	}
	return Seed(seed), nil
}

// Stored describes a key without giving it away.
type Stored struct {
	Name      string       `json:"name"`
	Key       protocol.Key `json:"key"`
	Encrypted bool         `json:"encrypted"`
	Path      string       `json:"path"`
}

// keyFile holds the address in the clear, so that looking needs no passphrase.
type keyFile struct {
	Key    protocol.Key `json:"key"`
	Seed   string       `json:"seed,omitempty"`
	Sealed []byte       `json:"sealed_seed,omitempty"` // an age file, encrypted to a passphrase
}

// Add stores a key under a new name, encrypted unless passphrase is empty.
func (s *Store) Add(name string, seed Seed, passphrase string) (Stored, error) {
	if !validName.MatchString(name) {
		return Stored{}, protocol.Malformed.With("a name is a letter and then up to 39 letters, digits, - and _, not %q", name)
	}
	file := keyFile{Key: protocol.NewSigner(seed).Key()}
	var err error
	if passphrase == "" {
		file.Seed = hex.EncodeToString(seed[:])
	} else if file.Sealed, err = seal(seed, passphrase); err != nil {
		return Stored{}, err
	}
	path := s.path(name)
	err = locked(filepath.Dir(path), func() error {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, NameTaken.With("there is already a key called %s, and a key is never overwritten", name))
		}
		return datadir.WriteFile(path, func(w io.Writer) error { return json.NewEncoder(w).Encode(file) })
	})
	return Stored{name, file.Key, file.Sealed != nil, path}, err
}

// List returns the stored keys, by name.
func (s *Store) List() ([]Stored, error) {
	files, err := os.ReadDir(filepath.Join(s.Dir, "keys"))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	list := []Stored{}
	for _, file := range files {
		if name, isKey := strings.CutSuffix(file.Name(), keySuffix); isKey {
			stored, showErr := s.Show(name)
			if err = errors.Join(err, showErr); showErr == nil {
				list = append(list, stored)
			}
		}
	}
	return list, err
}

// Show describes the key with a name, or at a path.
func (s *Store) Show(who string) (Stored, error) {
	file, err := s.read(who)
	return Stored{who, file.Key, file.Sealed != nil, s.path(who)}, err
}

// Address returns the public key with a name, or at a path.
func (s *Store) Address(who string) (protocol.Key, error) {
	file, err := s.read(who)
	return file.Key, err
}

// Seed returns the private key with a name, or at a path.
func (s *Store) Seed(who string) (seed Seed, err error) {
	file, err := s.read(who)
	if err != nil {
		return seed, err
	}
	if file.Sealed == nil {
		seed, err = ParseSeed(file.Seed)
	} else if passphrase, askErr := s.Passphrase(who); askErr != nil {
		return seed, askErr
	} else {
		seed, err = unseal(file.Sealed, passphrase)
	}
	if err == nil && protocol.NewSigner(seed).Key() != file.Key {
		return Seed{}, protocol.Malformed.With("the address in %s is not that of its private key", s.path(who))
	}
	return seed, err
}

func (s *Store) path(who string) string {
	if validName.MatchString(who) {
		return filepath.Join(s.Dir, "keys", who+keySuffix)
	}
	return who
}

// read reads a key file, or a file with nothing in it but a seed.
func (s *Store) read(who string) (file keyFile, err error) {
	path := s.path(who)
	text, err := pki.ReadSecret(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, unknownName(who)
	} else if err != nil {
		return file, err
	}
	if seed, err := ParseSeed(string(text)); err == nil {
		return keyFile{Key: protocol.NewSigner(seed).Key(), Seed: string(text)}, nil
	}
	if json.Unmarshal(text, &file) != nil || !file.Key.Usable() {
		return keyFile{}, protocol.Malformed.With("%s is not a key file", path)
	}
	return file, nil
}

func unknownName(who string) error {
	if _, err := ParseSeed(who); err == nil {
		return UnknownName.With("an address has 66 digits; if that was a private key, give the path of a file that holds it instead")
	}
	if _, err := protocol.ParseKey(who); err == nil {
		return UnknownName.With("an address cannot sign; give the name or the path of its key")
	}
	return UnknownName.With("there is no key called %s; see `kestrel key list`", who)
}

func seal(seed Seed, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, recipient)
	if err != nil {
		return nil, err
	}
	_, err = io.WriteString(w, hex.EncodeToString(seed[:]))
	if err := errors.Join(err, w.Close()); err != nil {
		return nil, err
	}
	return sealed.Bytes(), nil
}

func unseal(sealed []byte, passphrase string) (Seed, error) {
	wrong := BadPassphrase.With("the passphrase is wrong, or the key file is damaged")
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return Seed{}, wrong
	}
	r, err := age.Decrypt(bytes.NewReader(sealed), identity)
	if err != nil {
		return Seed{}, wrong
	}
	text, err := io.ReadAll(r)
	if err != nil {
		return Seed{}, wrong
	}
	return ParseSeed(string(text))
}

// locked creates dir if need be, and runs work while no other process does so there.
func locked(dir string, work func() error) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(work(), lock.Close())
}
